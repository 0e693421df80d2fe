# The dashboard omitted a stale input's missing rows, and showed `NaN s`

**Found by** a model testing the clients.

**How it showed.** The command line warned that a carried input lacks rows, which may keep them out of the report. The page said so only for rows that had reached the top.
If the quorum was lost just after a job had finished, its job time was `NaN s`.

**Cause.** The page read neither the new `missing_row_count` nor the newly nullable `finished_at`.

**Fix.** It shows the count if that exceeds the rows that it names, and a dash for an undecided time.

**Tests.** `test_a_stale_input_that_lacks_rows_beyond_the_top_is_named`, `test_a_job_without_a_decided_end_time_has_no_job_time`.

**Cost.** None.
