# Under a small memory budget a due job waits for more than 30 s

**This bug is fixed for programs with small stages, and open for reports and large stages.**

**Found by** the simulator, with seed 500004224.

**Symptom.** All parties have a budget of 16 KiB. The third of three programs has a quorum for 31 s before it opens a layer.

**Cause.** The budget admits one job at a time, and the two earlier ones take that long. Nothing stalls.

**The attempt that failed.** In 595203c a budget was raised to 512 MiB once due jobs had waited for memory for 20 s, and the seed passed. It was undone
with [the other rule of that commit](bug-small-budget-paces-quorum.md), because a party then exceeded its configured budget, and simulated runs with a small
budget no longer exercised admission after 20 s.

**The partial fix.** After 10 s of contention, the only admitted stage is freed whenever it has sent its shares, and replayed when their layer is open.
The decision is local, and the jobs overlap their hops. The seed passes. It costs a replay per layer, so it applies only to stages of at most 8 MiB, and only
while the checkpoints leave room in the budget.

**What remains.** A report also holds its preparation, which cannot be replayed, so under such a budget the last of k reports still starts late.
Writing preparations to disk was not built.

a6c2140 had cut the simulator's scenarios under such a budget from 12 reports to 3. They have 12 again.

**Tests.** `programs_that_wait_for_memory_advance_within_the_time_to_resume` runs the seed.
`jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume` in the simulator is expected to fail.
