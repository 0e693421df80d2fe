# A party that was starting an epoch made commands exit 1

**Found by** a model testing the core.

**How it showed.** With n = 2t+1, a party was restored to before a change of the parties. As it caught up, a status and a submission exited 1 with "different roster fingerprints".

**Cause.** A party serves a change before it has opened the store and the endpoint of the new epoch. The client took the second refusal by a party with its own roster version as final,
and one such party blocks a quorum of 2t+1 parties.

**Fix.** Before it counts a refused hello, the client fetches the change that began its epoch. The refusal is final only if the party has another change there, or also refuses that fetch, as with another wire version.

**Test.** `a_refused_hello_is_final_only_if_the_chain_of_the_party_lacks_the_epoch` in `roster/fetcher.rs` of `quorate-client`.

**Cost.** One more handshake per repeated refusal. A party that never opens the epoch causes a timeout, like one that is down.
