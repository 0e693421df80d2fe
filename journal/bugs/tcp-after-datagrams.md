# Without UDP, loss on all links slows a job several times

**This bug is open.**

**Found by** a model running `quorate-bench lossy` and `hourly-faults` with `--block-udp both`.

**How it shows.** With 16 parties, two jobs of 4,000 rows, 1% of loss and random freezes, the wait was 11.4 s with UDP. If UDP stopped after 2 s, it was 45.0 and 23.8 s with the same seed.
These are single runs of a release build on 10 cores.

**Causes.** A model sampled every socket once a second in the run of 23.8 s.

- A lost segment delays its stream by a round trip, and [nearly every piece loses one](../packet-loss.md).
- While datagrams carry the data, the TCP connections stay in BBR's start-up, at about 0.2 Mbit/s. They leave it long before they reach the link's 1 Gbit/s:
  for 15 s, 40 to 90 connections had unsent data, and BBR's estimate for most of them was below 10 Mbit/s, for about half below 4 Mbit/s.
- One job then changed its epoch. A party received 39 MB per job during that wait and 66 MB during the longer one, against 20 MB with UDP. Why the epoch changed was not isolated.

**Fix.** None was built. Parity on one TCP stream cannot pass a gap, so it would take several connections per link.

**Tests.** Both are expected failures in the simulator, which has no congestion control.

| test | models | slowdown |
| --- | --- | --- |
| `loss_on_all_links_does_not_delay_a_job_over_tcp` | the first cause, at one round trip per loss | 1.8 |
| `a_dealt_job_with_freezes_takes_at_most_three_times_as_long_once_udp_stops` | also the second, as a fixed rate of 2 Mbit/s | 3.7 |

So they bound what the protocol makes of such links, and would not notice a fix in the transport. The second needs both jobs: with one it stayed below 3.
