# A report set keeps its algorithms when the cluster crosses 13 parties

**This bug is open.**

**Found by** a model reading the code.

**How it shows.** A report of 300,000 rows filters all rows at once with PRSS. After a change to 14 parties, a single report switches to chunks, since dealt randomness
fits only 200,000 rows into the default budget. The same report in a set does not. Its rows stay right.

**Cause.** `decode_table` adapts a report only to the present cluster, and does not select again as `adapt_program` does.

**Why it was not changed.** Calling `adapt_program` there is a small change, but it gives other stages to the same plan. A set that release 0.4.0 has inherited can be running at the upgrade, or be
computed again later. Its labels cover the plan and the compiler version, so the same masks would hide other values. The change therefore needs a new `COMPILER_VERSION`,
which restarts every running job at the upgrade. It should be made with the next one. That one also needs a way to read the results that release 0.4.0 has only as snapshots.

Selecting again only where release 0.4.0 cannot have run the report was considered too. That needs a marker which every party has before it decodes the table.
An epoch's log reaches a wiped party too late for that, and a plan comes after the dealers' bundles, which already exceed the budget.

**Test.** `a_report_of_an_inherited_set_gets_the_algorithm_of_a_new_one` is expected to fail.
