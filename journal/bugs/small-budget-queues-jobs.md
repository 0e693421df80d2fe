# Under a small memory budget a due job waits for more than 30 s

**This bug is fixed for programs with small stages, and open for reports and large stages.**

**Found by** the simulator, with seed 500004224.

**Symptom.** All parties have a budget of 16 KiB. The third of three programs has a quorum for 31 s before it opens a layer.

**Cause.** The budget admits one job at a time, and the two earlier ones take that long. Nothing stalls.

**The attempt that failed.** In 595203c a budget was raised to 512 MiB once due jobs had waited for memory for 20 s, and the seed passed. It was undone
with [the other rule of that commit](small-budget-paces-quorum.md), because a party then exceeded its configured budget, and simulated runs with a small
budget no longer exercised admission after 20 s.

**The partial fix.** After 10 s of contention, the only admitted stage is freed whenever it has sent its shares, and replayed when their layer is open.
The decision is local, and the jobs overlap their hops. The seed passes. It costs a replay per layer, so it applies only to stages of at most 8 MiB, and only
while the checkpoints leave room in the budget.

**What remains.** A report also holds its preparation, which cannot be replayed, so under such a budget the last of k reports still starts late.
Writing preparations to disk was not built.

Seeds 286 and 2722 show this with report sets and a budget of 16 KiB. Their 12 and 8 reports run one after another, in 10 s and 6.6 s each, and the last set stands still for 34 s and 29 s. Nothing stalls.
Three changes were tried on them:

| change | seed 286 | seed 2722 |
| --- | --- | --- |
| none | fails; ends at 85.9 s | fails; ends at 44.2 s |
| stages share their memory at once, and not only the sole admitted one | fails; 84.3 s | fails; 43.0 s |
| and checkpoints do not limit the sharing | fails; 84.3 s | fails; 43.0 s |
| and every preparation is admitted | passes | passes |

So only the preparations decide. A report holds its own from its dealing to the end of its shuffle, which is its first committed layer. While the budget has room for one, the last of k reports
cannot advance before k-1 such periods have passed. The last change ignores the budget, and was not kept. A minimum size for the preparations' share would pass these seeds, whose reports have 17 and 204 rows,
and leave the bug for every real size. Seed 1000000805 looked alike, but had [another cause](dropped-corrections-wait.md).

a6c2140 had cut the simulator's scenarios under such a budget from 12 reports to 3. They have 12 again.

**Tests.** `programs_that_wait_for_memory_advance_within_the_time_to_resume` runs the seed.
`jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume` in the simulator is expected to fail. So are
`the_last_of_three_sets_under_a_small_budget_advances_within_the_time_to_resume`, which runs seed 286, and `the_second_of_two_sets_under_a_small_budget_advances_within_the_time_to_resume`.

**Seed 2722 stopped failing without a fix**, when the job digests changed. Its smaller set then ran first and ended after 16 s, so the larger one advanced in time. With the same workload and
12 seeds for the keys and latencies, the larger set was ahead in 5 runs, and 3 of those failed. The seed is now the ordinary test `a_set_that_waits_for_a_smaller_one_advances_within_the_time_to_resume`.
Two equal sets with one deadline passed with 1 of 7 seeds, because their reports alternate. The expected failure therefore has a set of 32 reports, and one of 4 that is due 1 s later.
It fails with each of 8 seeds. `two_sets_within_the_budget_advance_within_the_time_to_resume` shows that only the budget makes it fail.

**Why no admission rule fixes it.** While the budget holds one preparation, a report that has started must either keep it or lose it. If each keeps it for p seconds, the last of k
starts after (k-1)·p in every order. If each loses it after one layer, no report ends, and the last still starts after k-1 layers: at 0.3 s each, that is over 30 s from 102 reports on,
and 1,024 jobs may be active. So under such a budget, a bound on the wait excludes a throughput that overload does not lower. The product keeps the throughput.

**Seed 1000000028** was suspected of showing a regression in admission, because it had passed before f108f251. Its replay shows the same queue, and no idle time.
The budget is 16 KiB, and each of three sets has four reports.

| set | rows | layers | first layer | last layer |
| --- | --- | --- | --- | --- |
| job-2 | 190 | 68 | 6.1 s | 31.3 s |
| job-1 | 4 | 28 | 32.9 s | 41.2 s |
| job-0 | 38 | 37 | 42.2 s | 55.1 s |

The sets are due within a second of each other, so the times of their creations under the seed's faults decide the order. By these durations, the last set waits for 23 s if it is job-2, and
for over 35 s otherwise. A different order would therefore explain the earlier passes without any change of the admission. So would the raised budget of e38c4f03, which 80139dc7 removed ten minutes
before f108f251. The commits were not bisected. Running small sets first would pass the seed, but not with three sets like job-2.
