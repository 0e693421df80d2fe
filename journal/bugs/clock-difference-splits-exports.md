# A result was in neither of two adjacent exports

**Found by** two models, testing the clients and the operator's tools.

**How it showed.** With an exporter's clock 0.8 s fast, 24 of 129 results were omitted under load. One party's slow clock did the same, and once cut links did.

**Cause.** `until` was the client's time, and the next export selects by `finished_at`, which is the earliest party's time. A job that the first export saw unfinished could so end before `until`.

**Fix.** An export reads the jobs only once every tolerated clock has passed `until`, and waits for those that became due before it. Starting the next export earlier would have no bound for a party that finished a job and was then cut off.

**Test.** `adjacent_exports_with_a_slightly_fast_clock_omit_no_result` and `an_export_waits_for_a_job_that_became_due_in_its_period`.

**Cost.** An export up to the present takes 5 s longer. A due job that outlasts the timeout ends it with status 3, where it had a `no_result` line.
