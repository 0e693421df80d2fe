# A client with a fast clock could not read a future occurrence

**Found by** a model testing the fixes of series.

**How it showed.** On a host that was an hour fast, `job show hourly@2` timed out before that occurrence had opened.

**Cause.** The client compared its clock with the parties' time only for a plain ID. By its own clock the amendment deadline had passed, so it
waited for a final definition.

**Fix.** If no final definition arrives within 0.5 s, the client compares the clocks. Before the deadline it then reads the latest definition
from a quorum.

**Test.** `a_client_with_a_fast_clock_reads_a_future_occurrence` in `scenarios/series/clocks.rs`.

**Cost.** One small request per party for a read that takes over 0.5 s.
