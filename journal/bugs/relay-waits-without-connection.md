# A relay waited although the peer had no connection

**Found by** a simulated fault test, after an unrelated change had shifted its random delays.

**How it showed.** A party returned from a partition, four others died and a link was cut. One of twelve seeds took 3.10 times its no-fault time.

**Cause.** The returned party knew a path to three peers that had not reconnected yet. It asked two of them for an input, but held the relay back for 0.6 s, as for any peer that returns, so the requests were lost.

**Fix.** If the quorum needs relays, a peer without a connection gets one at once.

**Tests.** `link_of_a_bare_quorum_is_cut_soon_after_a_partition_heals`, whose worst seed now takes 2.91 times, and whose median fell from 2.32 to 2.12.

**Cost.** Some messages are relayed during the first 0.6 s of a return.
