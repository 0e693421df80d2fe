# A displaced job kept a restarted party from becoming ready

**Found by** a model that repeated an earlier test of wiped disks after [another fix](rolling-restart-repeats-layers.md).

**How it showed.** Sixty dealt reports were due under a small memory budget. After a restart, a party stayed at `recovering_job_count` 3 for minutes. Meanwhile `/readyz`
failed, and `--safe-to-stop` refused every other party.

**Cause.** The parties learn plans in another order than that of the jobs. A job can therefore start, consume its first segment, and then yield its memory to many earlier ones.
The peers reported it as joined from then on. The restarted party gets segments and bundles only for an admitted job, so it waited for the whole queue.

**Fix.** A party no longer reports a job as joined once that has waited for memory for the delay after which jobs share it in turns, 10 s.

| rejected | objection |
| --- | --- |
| Count only admitted jobs | Jobs that share memory in turns, or that are preempted briefly, would drop out of the list for good. |
| Count a queued job again when it is admitted | Readiness would come and go under load. |

**Test.** `a_job_that_has_started_and_is_queued_again_does_not_delay_readiness`.

**Cost.** Restarts while a job is queued can make it repeat the layers that it has not committed. A job that was displaced just before a restart delays readiness by up to 10 s.
