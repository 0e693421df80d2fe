# A set with one failed report lost its other results in a change of the parties

**Found by** a model following up other models' findings.

**How it showed.** The program of an unarchived set reached the new parties more than `archive_delay` after its outcome. They archived the set as
wholly failed, moved none of its results, and the retirement erased them.

**Cause.** A set has the failure of its first failed report. The old parties signed that as the set's outcome, although their signature states
that a job has no result. The new parties took a job with such a failure for one whose program never runs, and so for one without reports.

**Fix.** Old parties sign a set's failure only if no report has finished. Otherwise the set ends with its reports, as in their own epoch. Release 0.4.0
may have decided such a failure, so new parties apply it only once they have decoded, rejected or lost the program.

**Rejected.** Listing the reports in the outcome would not cover the outcomes that are decided already.

**Test.** `a_set_with_a_failed_report_keeps_its_other_result_although_its_program_moves_late`.

**Cost.** The new parties report a failed inherited job as failed only once its program has moved.
