# One party with a small memory budget slowed a bare quorum 4 to 5 times

**Found by** a model checking histories under faults.

**Symptom.** Of 7 parties one had a budget of 10 MiB. With two others down, the slowest of 8 jobs took 9.3 to 11.1 s against 2.0 to 2.4 s.

**Cause.** Admission is local. Once the quorum needed that party, it ran one job at a time, and so did the cluster.

**Fix.** Parties announce their budgets. While faults leave no quorum with the budget that a quorum has without faults, a smaller budget is raised
to that one, but to at most 512 MiB. The same jobs take 3.5 s against 2.4 s. Equal budgets, and any of 512 MiB or more, are never raised for this cause.

A job holds its bundles and its stage while it waits for each layer, so a fixed budget fixes the number of jobs in progress. The budget or the
bound on time has to give way. Every party already admits a first stage of up to 1.5 GiB, so 512 MiB is no new peak.

**Rejected without being built.**

- Running all parties at the smallest budget. It meets the bound by slowing the cluster without faults.
- Freeing a stage after each layer, and replaying it. The computation grows with the square of the depth, and the bundles stay.
- Raising the budget without a limit. A party that runs out of memory loses the quorum. If the others have more than 1.5 GiB and the jobs fill it,
  a party with 512 MiB or less can therefore still exceed the bound, as can any with less than a third of their budget.

**Tests.** `a_quorum_that_needs_a_party_with_a_small_budget_stays_within_three_times_the_job_time` in the scenarios, and the unit tests of `memory/limit.rs`.

**Cost.** A budget below 512 MiB is no longer a strict limit. One more field on the wire.
