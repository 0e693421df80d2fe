# A change of the parties reset the counters of a running process

**Found by** a model testing the operator's tools.

**How it showed.** `quorate_finished_jobs_total` fell from 5 to 0 at every change of the parties, and so did the other counters of the protocol and the network.

**Cause.** Each roster epoch has its own party and endpoint, and the metrics read only the newest. Only the disk counters covered all epochs.

**Fix.** The counters are sums over the running and the stopped parties of the process, and over its open and closed endpoints.

**Test.** `no_counter_decreases_during_a_change_of_the_parties` in `end_to_end/monitoring.rs`.

**Cost.** About 300 bytes of memory per change.
