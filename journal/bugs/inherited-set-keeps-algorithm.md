# A report set kept its algorithms when the cluster crossed 13 parties

**This bug stays open for a set that release 0.4.0 or an earlier one created, unless it is a series that has been amended since.**

**Found by** a model reading the code.

**How it showed.** A report of 300,000 rows filters all rows at once with PRSS. After a change to 14 parties, a single report switches to chunks, since dealt randomness
fits only 200,000 rows into the default budget. The same report in a set did not. Its rows stayed right.

**Cause.** `decode_table` adapted a report only to the present cluster, and did not select again as `adapt_program` does.

A single report had the same mistake after an amendment or in a restatement. Both can keep the earlier program, but name the present roster version, so the change was no longer seen.

**Fix.** The parties select again for the reports of a set. For an amendment or a restatement they do so if any earlier version of the roster had another cluster.

Both rules give other stages to the same plan. Labels of randomness cover the plan and the compiler version, so in a job that release 0.4.0 has run, the same masks would hide other values.
The rules therefore apply only to a specification with `has_signed_slots`. That field is signed, every party has it before it decodes a table, and no earlier release can read it.

**What remains.** The other specifications need a new `COMPILER_VERSION`. That restarts every running job at the upgrade, and needs a way to read the results that release 0.4.0 has only as snapshots.
A marker in the epoch's log would reach a wiped party too late, and a plan comes after the dealers' bundles, which already exceed the budget.

**Tests.** `a_report_of_an_inherited_set_gets_the_algorithm_of_a_new_one`, `an_amendment_or_a_restatement_after_a_change_gets_the_algorithm_of_a_new_report`, and
`the_new_parties_select_the_algorithms_of_an_inherited_set` in the simulator. `a_report_of_an_inherited_set_of_release_0_4_0_gets_the_algorithm_of_a_new_one` is expected to fail.

**Cost.** In those cases the parties also replace an algorithm that a Rust client has named, as they already did for a single report.
