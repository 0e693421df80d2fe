# One lost record made every export of its period fail

**Found by** a model testing the operator's tools.

**How it showed.** All banks restored backups of running parties. A cancelled job had been archived between the copy of `content/` and that of `records.log`.
`audit export` then exited with "the record of job mistake is lost", and wrote none of the intact results.

**Cause.** [Only a job that runs](hot-backups-lose-result.md) got its record before the archiving. The refusal for a lost record had no variant of its own, so the export could not tell it from an invalid request.

**Fix.** A cancelled job gets its record with its plan too. A proven loss is a `no_result` line that names it, like a lost result. That covers a job that closes after the backup has begun.

**Rejected.** Skipping every refused job: an export must not state that a result is absent because it was unavailable.

**Tests.** `a_cancelled_job_survives_backups_that_copy_the_content_before_the_log`, `an_export_names_a_lost_record_and_has_the_other_results`.

**Cost.** None.
