# A set that release 0.4.0 had failed got a result after the upgrade

**Found by** a model that tried to break [the batches of holders](holder-rule-outgrown.md).

**How it showed.** A series of sets with `--min-holders` grew from 4 to 17 banks, and an occurrence failed. The cluster was upgraded before it was archived, and `job result` then printed its rows.

**Cause.** No register stores a failure that every party derives from the plan. Each start evaluates the plan again, now under a rule that lets it run.

**Fix.** The reports of such a set still fail if all inputs of the plan are of release 0.4.0, and no later release has carried any. Every party derives that from the plan alone.

**Rejected.** A party's own record of the failure. Parties that were down have none, and would run the job.

**Tests.** `a_set_that_release_0_4_0_has_failed_for_its_holder_rule_gets_no_result`.

**Cost.** A plan does not name the release that closed it. An occurrence that is open at the upgrade therefore also fails, as it would have in 0.4.0, if it gets no further input and carries none.
