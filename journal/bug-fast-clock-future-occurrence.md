# A client with a fast clock could not read a future occurrence

**Found by** a model testing the fixes of series.

**How it showed.** On a host that was an hour fast, `job show hourly@2` timed out before that occurrence had opened.

**Cause.** The client compared its clock with the parties' time only for a plain ID. By its own clock the amendment deadline had passed, so it
waited for a final definition.

**Attempt, undone.** If no final definition arrived within 0.5 s, the client compared the clocks, and before the deadline read the latest
definition from a quorum. With parties 2 s behind it, a submitting client then got a list that an amendment still replaced: 2 of 2,800
simulator seeds saw one occurrence with two lists. A timeout is the lesser fault. A fix must tell a read for display from one for a submission.

**Test.** `a_client_with_a_fast_clock_reads_a_future_occurrence` in `scenarios/series/clocks.rs`, which is expected to fail.
