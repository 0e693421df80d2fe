# Clients lost a healthy cluster

**Found by** models testing changes of the parties, slow links and the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A client followed a decided change whose new parties never started, stored it, and reached nobody while the old parties ran. | The chain service gave every certified link to everybody. | A dialer says whether it is a party. Clients and roster files get a change of the parties only from a process that has seen the seal, a synced new party, a later version or the retirement. |
| The new party of an existing bank left `roster.toml` outdated, so its own client knew no live address. | It wrote the file only if its key was new. | It writes the file if that gives its key no party. |
| On 1 Mbit/s, a client that lacked 200 kB of the chain never got it. | It fetched the chain from all parties at once, each within 5 s. A party also ended all transfers whenever it looked at its layout. | The timeout applies to each 8 KiB. One large download runs at a time, and another may start after 5 s, so a slow party does not block the rest. Parties fetch in the same way, and restart the service only for another chain. |
| After a change that gave two parties one address, every command exited 1. | The wrong key at an address counted as a refusal by the expected party. | It counts as no connection, so the client uses relays, and warns. `roster propose` refuses such an address. |

**Rejected.** A flag for the seal in the fetched chain: nothing certifies it, so one altered party could spread it to all others.

**Tests.** `a_change_of_the_parties_is_effective_only_after_its_own_seal`, `end_to_end/roster_following.rs`,
`a_large_answer_arrives_over_a_slow_link_and_defers_its_copies`.

**Cost.** One more round trip for a chain above 8 KiB. A client with only wrong addresses times out instead of failing at once.
