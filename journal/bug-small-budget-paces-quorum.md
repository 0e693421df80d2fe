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
- Freeing a stage after each layer, and replaying it. The computation grows with the square of the depth, and the bundles stay in memory.

Keeping the state of waiting jobs on disk could meet both promises, and was not tried.

**Test.** `a_quorum_that_needs_a_party_with_a_small_budget_stays_within_three_times_the_job_time` in the scenarios is expected to fail.
