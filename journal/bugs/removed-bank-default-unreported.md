# A program computed with a removed bank's default, and named no absent bank

**Found by** a model testing programs.

**How it showed.** The lowest of three capital ratios of 12 and more was 0, and `absent_banks` was empty.

**Cause.** A plan counts a removed bank as neither included nor absent. That is right for a report, but a user's program keeps its banks, and gives the default to each that is not included.

**Fix.** The result names as absent every removed bank that has an input in the program.

**Rejected.** Failing would end a series that its creator has explicitly allowed to run with fewer banks.

**Tests.** `a_result_names_the_removed_bank_whose_default_it_has`.

**Cost.** None.
