# A lost table made the status of a finished set time out

**Found by** a model testing clients.

**How it showed.** One report's table was deleted at every party. For the occurrence that had finished, `job status` and
`job result --last-finished` timed out, `job list` said `running`, and `--follow` ended with an error at that report.

**Cause.** After a start, a job ends only once the engine has its program. Until then its stored result counts as being restored, and the party answers `Busy`.

**Fix.** None yet.

**Test.** `a_finished_set_keeps_its_status_after_a_table_is_lost`, an expected failure.
