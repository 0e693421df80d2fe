# A party believed any value that one peer claimed

**Found by** a model reading the registers. Two expected failures already showed the cancellation.

**How it showed.** One altered party could cancel a job, end a series, close a job or an empty slot early, occupy a job ID or seal an epoch without any
change. One invalid value in a register of a roster change blocked an approval or all later changes. It could also decide an approved change of the parties
before the previous retirement. All parties signed that change, which proves the retirement, and so erased stores whose results had not moved.

**Cause.** The registers tolerate crashes: a party copies any endorsement and acceptance, and learns any reported decision. Only the proposer checked a value.
Three smaller causes had the same effect. A party proposed no roster value while the register had any vote, even an empty one. A promise of the highest round had no successor.
A bank's client took one party's word that its slot was closed.

**Fix.** A [claimed value](../../docs/design/registers.md#claimed-values) counts once the party has verified it, or has t+1 witnesses. A party signs a change of the parties only after it
knows the previous retirement. It proposes unless it has a value itself. Rounds have a limit that rises with time. A client needs t+1 answers for a closed, empty slot.
The model got the restricted votes first. It shows that a sync must not count a peer whose acceptance is deferred.
The first version still gave two decisions in one of 400 random runs, at three parties. A sync now adopts the promise of a deferred vote, and counts witnesses again as soon as it finds a damaged peer. 4,000 runs then passed.

**Rejected.**

- A callback that returns "invalid". Most checks depend on what a party has yet to learn, and a cancellation of release 0.3.0 has no signature. One rule, "not proven yet", covers all.
- t+1 witnesses for every value. At 11 parties a quorum can have only t, so a job would wait although 2t+1 parties run.
- Deferring endorsements as a whole. They carry receipts and promises, which a bare quorum needs.
- Naming the signer in a cancellation. Trying the few members that may cancel keeps the stored format.

**What remained**, until [later](unwitnessed-claims.md). A false input: its record has no signature, and the signed header is a blob that a lagging party fetches only after it has believed the record. A false
but plausible decision for a party that lacks the true one, which takes signed votes. [Endless ballots](endless-ballots.md), which take a view change.

**Tests.** `scenarios/forgery/claimed_values.rs`, `scenarios/forgery/roster_changes.rs`, `register/tests/proof_model.rs`, and the randomized test with delayed proofs.

**Cost.** No further hop without faults. Each party verifies the signatures of the definitions and roster values that it learns from peers. A party that cannot verify a value reads
further peers' logs. A change of the parties needs t+1 old parties that see the new ones ready, not one. An unsigned cancellation needs t+1 holders.
Three of these checks [deadlocked a bare quorum](verification-needed-a-synced-quorum.md), and were changed.
