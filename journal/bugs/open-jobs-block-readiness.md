# An open job kept a restarted party unready

**Found by** a model that tested the [earlier fix](restarted-parties-lack-dealings.md) on real processes. That fix caused both cases.

| how it showed | cause |
| --- | --- |
| With one open dealt job and restarts in overlapping pairs, the time to `/readyz` went 2, 4, 8, 16 and 32 s. | The party waited for the job's epoch change, whose delay doubles with each attempt from the fifth on. |
| A party with a larger `memory_budget_bytes` than its peers and one cut link stayed unready until the link healed. | It waited for a dealer without a direct link. That dealer had evicted the job's segments, so it sent nothing. It was responsive through a relay, so no epoch replaced it. |

**Fix.** A job that is still open stops delaying readiness `OPEN_JOB_REJOIN_TIMEOUT` after the party's sync: 6 s per 16 parties, which exceeds an epoch change whose delay has not doubled.
A job that becomes due within that time is rejoined as before. Readiness only paces restarts, and no result or deletion depends on this timeout.

**Rejected.** A lower limit for the doubling: a long rolling restart would deal every open job again at each step, and the second case would remain.

**Tests.** `overlapping_restarts_do_not_prolong_the_wait_for_an_open_job` and `a_relayed_dealer_that_has_evicted_an_open_job_does_not_block_readiness`.

**Cost.** After the timeout, `/readyz` succeeds and `--safe-to-stop` counts the party although it can still lack a claimed correction, as before the earlier fix.
If the job becomes due in that state and its quorum needs the party, it changes its epoch once more.
