# `EAD_sign` beside `EAD` was ignored

**Found by** a model testing the clients.

**How it showed.** With `--column exposure=EAD`, a column `EAD_sign` of 1 and -1, or `MtM D/C`, was ignored. A short position ranked first in the report.

**Cause.** The check of signs did not know the heading of the amounts, unlike those of units and currencies.

**Fix.** It examines a heading without the words that name the amounts. `EAD_cd` stays a code, and `EAD_type` a category.

**Test.** `a_column_of_signs_may_be_named_after_the_amounts_of_a_report`. The same rule failed for a program in `each_input_has_the_signs_and_units_of_its_own_column`. **Cost.** None.
