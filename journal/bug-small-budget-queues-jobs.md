# Under a small memory budget a due job waits for more than 30 s

**This bug is open.**

**Found by** the simulator, with seed 500004224.

**Symptom.** All parties have a budget of 16 KiB. The third of three programs has a quorum for 31 s before it opens a layer.

**Cause.** The budget admits one job at a time, and the two earlier ones take that long. Nothing stalls.

**The attempt that failed.** In 595203c a budget was raised to 512 MiB once due jobs had waited for memory for 20 s, and the seed passed. It was undone
with [the other rule of that commit](bug-small-budget-paces-quorum.md), because a party then exceeded its configured budget, and simulated runs with a small
budget no longer exercised admission after 20 s.

The [other bug's numbers](bug-small-budget-paces-quorum.md) apply here too. A budget below one job admits one job, so the last of k due jobs cannot start before k-1 job
times. Taking turns would need the state of the waiting jobs on disk, since even their checkpoints count toward the budget.

For the same cause, a6c2140 cut the simulator's scenarios under such a budget from 12 reports to 3. With 12, one job ends 55 s after it became due.

**Tests.** `jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume` in the simulator is expected to fail.
