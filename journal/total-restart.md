# Resuming after a total restart

Development builds of `6b6df34d`, 11 parties, on a shared 32-core machine with a load average above 130. Each real run was made once.
**The load inflates all durations of work, but not those of timers.**

## Problem

`quorate-bench resume` took 10.0 s against 6.75 s for `df592d0`, timed alternately. The limit is a factor of 1.1. The guess was that the
restarted parties wait for dead dealers or dead committee members.

## Timeline

One party's debug log of `resume --rounds 1 --seed 7`, in seconds from its restart. The first committed layer is layer 10 of 14, so the kill
came when most of the work was done.

| jobs | count | started | claim decided | prepared | ended |
| --- | --- | --- | --- | --- | --- |
| All 7 parties had a snapshot. | 10 | 0.1 | | | 1.4 to 1.7 |
| Some had one. | 8 | up to 2.5 | | | 3.4 to 6.0 |
| None had one. | 12 | about 2.5 | 3.3 to 3.9 | 8.5 to 10.1 | 13.1 to 13.6 |

The guess was wrong. All 12 claims were decided within 0.6 s of each other, and the preparations ran side by side without a gap.

## A timeout of 2 s

A restarted party that has stored nothing of a job older than 10 s queries its peers. It runs the job once 2t of them have reported no
result, or after 2 s. Its query is also its own report, and was sent once. So the parties that started later never received it,
and waited for the timeout. A party now repeats its pending queries to each peer that connects.

In the simulator, one party keeps running, and six restart one after the other after 15 s. The figure is the time from the last restart
until all seven run the job.

| interval between restarts, ms | 30 | 150 | 300 | 600 |
| --- | --- | --- | --- | --- |
| before, s | 2.31 | 2.26 | 2.16 | 1.86 |
| after, s | 0.47 | 0.47 | 0.46 | 0.46 |

The first version of the test killed the parties as soon as they had started the job. It took 0.57 s with and without the change, probably
because the plan was still tentative.

**This is probably not the regression.** The logged run met the timeout only because the load had aged its jobs beyond 10 s. In a run with 6 jobs,
which were younger, a party requested its missing snapshots after 0.6 s. The change was not timed on an idle machine.

## What remains

A job without a snapshot loses its preparation, which exists only in memory. It then needs a claim, the 7 layers of the preparation and
all 14 of its own, among exactly 2t+1 parties. The claim and the preparation took about 6 of its 11 s after the timeout. No further timer showed.

| not built | obstacle |
| --- | --- |
| storing preparations | A restored disk could use a mask for two values. |
| a snapshot before the end of the shuffle | It contains prepared values, so the same applies. |
