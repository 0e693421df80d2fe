# With random loss, a connection changed to Reno for good

**Found by** a model that tried to break the [fix for slow links](slow-link-collapses-over-tcp.md). It was in no release.

**How it showed.** At 1% loss with 40 ms of jitter, or after a rise in latency, a job of 14 s took over 120 s.

**Causes.** One lost segment during the brief reservation of a fast link counted as an overflow. Neither way back was reachable then: the round trip stayed above the kernel's
five-minute minimum, and Reno sends about 0.1 MB/s at that loss.

**Fix.** On a reserved link, an overflow needs a tenth of the segments in flight to be lost, and at least two. Any overflow ends after data has waited for 8 s, since only BBR shows whether the link is still slow.

**Rejected.** A baseline from the connection's idle round trips, which on a slow link include the queue of the others.

**Tests.** `random_loss_on_a_reserved_link_is_no_overflow`, `an_overflow_ends_without_new_evidence_and_returns_with_it`. Three earlier tests expected the bug: Reno after one lost byte, and for 40 s without evidence.
They now lose a tenth, and last 7.6 s. The finder's jobs took 19.1 and 5.8 s, in one run each.

**Cost.** A connection that is busy on a slow link overflows its queue again every 8 s.
