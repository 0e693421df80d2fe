# A lost table made the status of a finished set time out

**Found by** a model testing clients.

**How it showed.** One report's table was deleted at every party. For the occurrence that had finished, `job status` and
`job result --last-finished` timed out, `job list` said `running`, and `--follow` ended with an error at that report.
A single job or a set whose own program was lost had the same fault.

**Cause.** After a start, a job ended only once the engine had its program. Until then its stored result counted as being restored, and the party answered `Busy`.

**Fix.** A party ends such a job by its committed result once no responsive peer has the program. It needs no proof of loss, which a stopped
party would prevent. Only the program tells how many reports a set has, so a set without it ends by the register of its end time.
The outcome is provisional: a decided failure replaces it, and the job starts as usual when the program returns.
A follower yields a failed job for lost content, and `--changes` skips such an occurrence as it skips a lost result.

A change of the status alone was rejected: the job would never have ended, and so never have expired.

A set that loses its program before its end time is decided has [its own entry](set-without-program-stays-running.md).

**Tests.** `a_finished_set_keeps_its_status_after_a_table_is_lost`, `a_finished_job_keeps_its_status_while_only_a_stopped_party_has_its_program`
and `a_follower_continues_after_a_report_whose_table_is_lost`.
