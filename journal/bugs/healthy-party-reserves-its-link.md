# A party on a fast link reserved it, and jobs waited for a distant one

**Found by** the project's fault run, `quorate-bench chaos --seed 880217`. A model isolated the causes from its debug logs.

**How it showed.** Four parties had slow links, and a job of 0.97 s took 3.3 s. One of the seven others changed its upload route 12 times in 5 s, twice to a party with a narrow link.
For 2 s it got no piece, so every layer waited for a party with 360 ms of latency. The logs do not record a reservation, so that step is inferred.

| cause | fix | test |
| --- | --- | --- |
| Direct copies ended after 1.2 s in which most peers always had unconfirmed bytes. With four slow or absent peers, a stream of small bundles does that on any link. The party then tried forwarders, and took the rate of a slow one for its own. | The 1.2 s count from the start of each peer's oldest unconfirmed copy, so only a growing delay ends direct copies. | `overlapping_small_bundles_end_direct_copies_only_if_their_delay_grows` |
| The transport held back bulk data for a reserved link while the other parties were a quorum, however distant. The committees already followed another rule. | A distant party does not count. | `a_distant_party_does_not_replace_a_near_one_that_reserves_its_link` |

In that episode the healthy parties changed their routes 35 times before, and twice after.

**Cost.** A slow link keeps direct copies of small bundles while each arrives within 1.2 s. A reserved link carries the traffic of jobs if the quorum would otherwise need a party that is over 3 times as far away.
