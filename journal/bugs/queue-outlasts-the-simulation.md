# A queue under a small budget outlasts the simulation

This is the open [known issue](../../docs/known-issues.md) of reports that exceed the memory budget. No fix was attempted.

**Found by** the simulator, in seed 140000167, which it does not mark with "(small memory budget)".

**Cause.** A budget of 16 KiB admits one of 40 reports at a time, and each takes about 5 s. Four sets end 53 to 75 s after they are due.
The last set is still advancing when the simulator stops waiting for the clients after 120 s, so the checker says that it "never ended".
With a longer timeout it ends after 92 s. The mark requires that every late job ends. With the default budget the seed passes, and no set takes more than 21 s.

**Tests.** `ten_sets_under_a_small_budget_advance_within_the_time_to_resume` is an expected failure, and `ten_sets_within_the_budget_advance_within_the_time_to_resume` passes.
