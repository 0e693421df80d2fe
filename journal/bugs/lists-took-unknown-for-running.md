# Lists, exports and `--last-finished` took unknown progress for "running" or "absent"

**Found by** a model testing changes of the parties, and a model testing the connectors.

**How it showed.** Just after a seal, a finished job was listed as running, `--last-finished` returned an older report, and an export signed
that the job had no result. Parties that could not reach each other omitted opened occurrences from a list with `has_quorum`.
`--last-finished --report` and `--changes` skipped a finished report because another report of its set had failed.

**Cause.** Only the status of one job asked the old parties for an inherited job's progress. A page was confirmed by the jobs that it had,
not by those that it lacked. The filters of a list knew only the state of a whole set.

**Fix.** A page asks the old parties as a status does, and has unknown progress until their quorum has answered, or while they report a
failure that the new parties have yet to decide. A party that lacks a scheduled occurrence answers provisionally. A set is listed if any
report has a result, and the client reads the status of the report that it needs.

**Rejected.** Treating every inherited job as unknown until its outcome is decided would block lists and exports for as long as a job runs
at the old parties.

**Tests.** `simulation/status.rs`, `scenarios/results/provisional_answers.rs`, and
`the_last_result_of_a_report_ignores_the_failure_of_another`. Every simulated seed now ends with a list, which the checker `status` compares
with the earlier statuses.

**Cost.** Until the old epoch retires, a list takes up to a round trip and 100 ms longer. While one series lags, a list of all jobs waits 5
s and has `has_quorum` false.
