# A bank on a link with a long delay changed its forwarder without end

**Found by** a model isolating the misses of P3 and P4 in the episode `SlowSubmissions` of `quorate-bench chaos`.

**How it showed.** With 1.5 s of latency on one party's links, its bank's submissions took 8 to 17 s, or missed a deadline of 20 s. The log had a new route about every second.

**Cause.** The timeouts of the route assumed a round trip of about 0.3 s. Every probed party and forwarder counted as silent before its answer could arrive, and each late
confirmation of a whole copy reset the backoff. The pause in the heartbeats while the latency rose counted as congestion, which replaces the fallback to direct copies with another probe.
An input that is already proposed makes its job wait for that upload.

**Fix.** Those timeouts grow with the median round trip to the peers, once it exceeds 0.3 s. The median is due to the party's own link, so a single distant peer is still replaced.
A probed party keeps the bundle for two round trips, since the request to forward it follows by one. With the longer timeouts alone, the test's first bundle took 28 s.

**Test.** `a_long_round_trip_is_not_taken_for_silence`.

**Cost.** A party on such a link notices a failed forwarder that much later.
