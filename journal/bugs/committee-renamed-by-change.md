# A change of the parties renames the committee of a finished job

**Found by** a model verifying changes of the parties. It is an open [known issue](../../docs/known-issues.md).

**How it shows.** `committee` was `[bank-01, bank-02, bank-04]` before a change, and `[bank-01, bank-02, bank-06]` after it.

**Cause.** A reshared result keeps the party indices of the epoch that ran the job, and the client names them by the current roster.

**Considered, not built.** A party could translate the indices to its own epoch, but that omits the removed banks. The complete fix adds the roster
version of the plan to `JobView`, so that the client names the indices by that roster. Both change the size of status messages, and with it the
simulator's schedules.

**Test.** `the_committee_of_a_finished_job_keeps_its_names_after_a_change_of_the_parties` is an expected failure.
