# Under a small memory budget a due job waits for more than 30 s

**This bug is open.**

**Found by** the simulator, with seed 500004224.

**Symptom.** All parties have a budget of 16 KiB. The third of three programs has a quorum for 31 s before it opens a layer.

**Cause.** The budget admits one job at a time, and the two earlier ones take that long. Nothing stalls.

**The attempt that failed.** In 595203c a budget was raised to 512 MiB once due jobs had waited for memory for 20 s, and the seed passed. It was undone
with [the other rule of that commit](bug-small-budget-paces-quorum.md), because a party then exceeded its configured budget, and simulated runs with a small
budget no longer exercised admission after 20 s.

**Test.** `jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume` in the simulator is expected to fail.
