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
