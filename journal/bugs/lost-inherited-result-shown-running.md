# A finished job whose result was lost became `running` again

**Found by** a model that tried to break the fixes of the statuses.

**How it showed.** The job was unarchived at a change of the parties, and all parties then lost their result files. `job result` said so, but the status was `running`, so `audit export` and `--last-finished` timed out.

**Cause.** An ended job counted as finished only while the party had its result. A job of an earlier epoch is not computed again, so that never changed.

**Fix.** A proven loss counts too, since only a final result can have one.

**Test.** `an_unarchived_job_from_before_a_change_stays_finished_without_its_result`. **Cost.** None.
