# A set dropped or misplaced the group totals of a carried input

**Found by** a model testing the clients.

**How it showed.** A report by group was amended into a set with the same list, and one bank missed the next deadline. The occurrence failed as regrouped.
With `allow_regrouping`, the bank's amounts counted as zero, which hid a breach, or went to a counterparty that had the group's ID.

**Cause.** The input has a row per group and the set a row per counterparty. The comparison of the lists matched those rows by ID alone.

**Fix.** A group of one maps to its member. A larger group maps to its first member's row, which is exact for a report that adds up whole groups.
A set with any other report refuses that input under every policy, and names the cause.

**What cannot be fixed.** The members' amounts never left the bank, so no report by counterparty or with a filter can use the total.

**Tests.** `amendments/group_totals.rs`. All four failed without the fix.

**Cost.** Such an occurrence now fails also under `allow_regrouping`. The rows of one that an earlier release computed keep their totals, and their `missing_banks` follow the new comparison.

## The new map reused the old masks

**Found by** a model that read the fix. It was never released.

**Cause.** The map is not part of the plan, whose digest labels the PRSS masks of a report without a preparation. A run that had opened layer 0 under 0.2.0
and started again from its inputs after the upgrade would mask another value with the same mask, and the parties could subtract the two.

**Fix.** A run from the inputs with any map takes the labels and the snapshot format of the [overflow check](bug-amount-beyond-limit.md), which 0.2.0 never used.
That check alone omitted reports of all exact totals. Preparations and dealt segments follow the continuity value, which the upgrade changes.
A snapshot of 0.2.0 keeps its labels, and the later stages of a shuffle read no input.

**Test.** `a_run_with_input_maps_has_other_masks_than_that_of_an_earlier_release`. **Cost.** None.
