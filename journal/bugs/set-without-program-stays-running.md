# A set without its program stayed `running`

**Found by** a model that fixed [a lost table](lost-table-blocks-status.md).

**How it showed.** Every party lost the program of a set within seconds of its end, while some of its reports ran, or after one had failed. The set stayed `running`, with `has_quorum` false, and never expired.

**Cause.** Only the program tells how many reports a set has. So stored results proved no success, and a failure would have let the archive delete them.

**Fix.** A party also ends the set by its own record of the set's success, which it writes within a tick. Without any record, it supports the failure even if it has results of reports.
That failure is provisional in one respect: the set is not archived, and is handed over like a finished one, so its results stay. When the program returns, the reports with a result keep it, and the others stay failed.

**Rejected.** A stored number of reports, which would be one more record per set for a window of one tick.

**Tests.** `a_set_that_loses_its_program_before_its_end_time_is_decided_ends`, `a_set_that_loses_its_program_with_some_results_fails_and_keeps_them` and
`the_result_of_a_failed_set_with_a_lost_program_stays_with_the_old_parties`.

**Cost.** If all parties stop within that tick and lose the program, a complete set is `failed`, and becomes `finished` when the program returns. A set with a failed report names the lost program as its cause until then.
