# Under a small memory budget a due job waited for more than 30 s

**Found by** the simulator, with seed 500004224.

**Symptom.** All parties had a budget of 16 KiB. The third of three programs had a quorum for 31 s before it opened a layer.

**Cause.** The budget admitted one job at a time, and the two earlier ones took that long. Nothing stalled.

**Fix.** Once due jobs have waited for memory for 20 s, a [small budget is raised](bug-small-budget-paces-quorum.md) to 512 MiB until no job is due.
A minimum for the setting would also have passed the seed, but the simulator's small jobs would then never have to wait for memory.

Jobs that need more than that, or more than a larger budget, still wait in their order for as long as the earlier ones take. That is overload.

**Test.** `jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume` in the simulator.

**Cost.** A budget below 512 MiB is exceeded during a backlog. A simulated run with a small budget exercises admission only for the first 20 s of a backlog.
