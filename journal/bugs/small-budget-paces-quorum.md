# One party with a small memory budget slows a bare quorum 4 to 5 times

**This bug is open.**

**Found by** a model checking histories under faults.

**Symptom.** Of 7 parties one has a budget of 10 MiB. With two others down, the slowest of 8 jobs takes 9.3 to 11.1 s against 2.0 to 2.4 s.

**Cause.** Admission is local. Once the quorum needs that party, it runs one job at a time, and so does the cluster. A job holds its bundles and
its stage while it waits for each layer, so a fixed budget fixes the number of jobs in progress.

**The attempt that failed.** In 595203c parties announced their budgets. While faults left no quorum with the budget that a quorum has without faults,
a smaller budget was raised to that one, but to at most 512 MiB. The same jobs took 3.5 s against 2.4 s. It was undone, because it broke the promise that a party
stays within `memory_budget_bytes`. A party that runs out of memory loses the quorum, which is worse than a slow one.

**Rejected without being built.**

- Running all parties at the smallest budget. It meets the bound by slowing the cluster without faults.

Freeing a stage after each layer, and replaying it, [exists for small stages](small-budget-queues-jobs.md). It does not fix this bug: it starts after 10 s, and the bundles stay in memory.

**A second investigation** looked for waste in the admission, and found too little.

| question | finding |
| --- | --- |
| Is the estimate too high? | No. `memory_estimate_is_close_to_the_peak` holds it within 10% plus 1 MiB of the allocator's peak, and it falls with each round. |
| Do the parties admit in different orders? | No. The order depends only on the plan. |
| Does the small party leave memory unused? | No. In a real run it held 6 to 10.5 MB for most of the time, with one to four stages admitted. |
| Is memory held while a job waits for the network? | Yes, and that is nearly all of a job's time. It is the live state of the stage. |

A job of that script needs up to 4.8 MB, and 8 need 38.6 MB. In the real run the party spent about 100 MB s on them. Three times the no-fault time of 2.2 s, at 10.5 MB,
allows 68 MB s. Five of the jobs also have to be prepared after they are due, because only three preparations fit. With a fake clock, links of 20 ms and no
computing time, the same jobs give:

| budget of the needed party | slowest job | ratio to 0.68 s without a fault |
| --- | --- | --- |
| 10 MiB | 1.94 s | 2.9 |
| 20 MiB | 1.02 s | 1.5 |
| 40 MiB | 0.68 s | 1.0 |

So while a job's state stays in memory, the bound needs about a third of what the overlapping jobs hold, and any fixed budget misses it with enough jobs.
The test's budget admits exactly one of 16 jobs.

Keeping the state of waiting jobs on disk is the only design left, and was not built. It needs an encoding of the evaluator, and writes shares that never reach a disk today.
It would not always suffice: a job of 40,000 rows at 11 parties holds up to 30 MB. Writing and reading that for each of 13 layers of 30 jobs is, by count, up to 23 GB, within a bound of 21 s.

In that real run the last job also stood still for 1.7 s, and was then prepared again. The cause was not found. The other seven had taken 10.3 s.

**A third attempt** shared the stages' memory from the first moment: while a due stage waited, every small admitted stage was freed as soon as it had sent its shares, and replayed when their layer was open.
It was measured in the simulator, with the same 7 parties and jobs, links of 20 to 150 ms, and one seed. Each cell has the slowest job, and the peak of `budgeted_bytes` at the party with 10.5 MB.

| version | 8 jobs | 16 jobs | 32 jobs |
| --- | --- | --- | --- |
| no fault | 1.9 s, 12.2 MB | 2.0 s, 13.7 MB | 2.3 s, 12.1 MB |
| two parties down | 8.3 s, 12.0 MB | 17.7 s, 14.4 MB | 27.4 s, 12.9 MB |
| stages share their memory | 5.7 s, 11.0 MB | 10.4 s, 16.0 MB | 18.4 s, 14.5 MB |
| and preparations get 70% of the budget, not 50% | 4.2 s, 12.0 MB | 8.9 s, 18.6 MB | 12.8 s, 14.7 MB |
| stages share their memory, and preparations are not counted | 2.7 s | 4.4 s | 7.9 s |

The peaks exceed the budget because the first stage is admitted at any size. Neither version was kept:

- Sharing alone misses the bound. With two further seeds and 8 jobs it took 3.0 and 3.3 times the no-fault time, against 3.4 and 4.6. On real processes, on an overloaded machine, it took 7.9, 9.4 and 8.1 s, against 14.4, 10.2 and 9.5 s.
- It buys time with memory, because more jobs hold a checkpoint. In one of those seeds the peak rose from 12.8 to 15.6 MB, and with dealt randomness, 500 rows and a budget of 6.1 MB from 10.6 to 14.8 MB, for a gain of 1%.
- The larger share for preparations meets the bound for 8 jobs, misses it for 16, and there exceeds the budget by 78%.

The last row is what writing preparations to disk could reach if that took no time. It misses the bound at 32 jobs.

With dealt randomness no scheduling helps. One job of 9,000 rows takes up to 43 MB, so the party runs one at a time, and 8 took 30.4 s against 2.8 s, with and without sharing.

**A fourth attempt** shared the stages' memory without the delay of 10 s, and then also without the limit on checkpoints, under a budget that admits one job. Neither changed any time:
16 rankings with PRSS took 4.36 s against 0.40 s, and 16 short dealt jobs 2.98 s against 0.38 s. Such a budget also admits only one preparation, so a freed stage has no successor that could run.

**Tests.** `a_quorum_that_needs_a_party_with_a_small_budget_stays_within_three_times_the_job_time` in the scenarios is expected to fail, but does so only with dealt randomness.
`rankings_with_prss_stay_within_three_times_the_job_time_despite_a_small_budget` is the expected failure for PRSS.

**Why no admission rule fixes it.** A job of no-fault time T holds its state, on average m bytes, while it waits for its layers, and a bare quorum does not shorten that wait. So k jobs
need k·m·T byte seconds at each party of the quorum, and a party with the budget B takes at least k·m·T/B for them. Without a fault, the other parties run them together in T.
The ratio is thus at least k·m/B for every order and every division of the budget, and exceeds 3 whenever B < k·m/3. A budget below one job runs them one by one, which gives k.
Only the terms can change: a larger B breaks the setting, a larger T slows a healthy cluster, and a smaller m is the design on disk above, which misses the bound at 32 jobs.

That argument covers every rule that keeps a waiting job in memory. It does not show that no fix exists. With the stages and the preparations on disk, k jobs that take c seconds of computing
and d seconds of writing and reading each need k·(c+d) at that party, against at least k·c without a fault. The ratio then tends to 1 + d/c, and is within 3 on a disk with d <= 2c. That design remains unbuilt.
