# After a rise in latency, packet loss never enabled the datagrams

**Found by** a model testing the transport.

**How it showed.** After established connections changed to a longer route, jobs at 1% of loss stayed on TCP, and took 2 to 3 times as long.

**Cause.** The loss detector compared the round-trip time with a minimum that never expired, so every later retransmission counted as congestion.

**Fix.** The minimum covers the last 5 to 10 s.

**Test.** `a_loss_counts_after_a_lasting_rise_of_the_latency`.

**Cost.** A queue that stays full for 10 s looks like a longer path. The share of retransmissions [tells them apart](slow-link-collapses-over-tcp.md) on a slow link.
