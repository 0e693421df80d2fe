# Renumbered copies and outdated formulas were accepted

**Found by** a model's review of the readers. They were known issues, together with unknown words.

**How it showed.** An export that was written twice with other row numbers counted twice. A formula whose operand a program had edited gave its old value.

**Cause.** Copies had to be equal in every cell, and no formula was compared with its operands.

**Fix.** If every pair of an ID and an amount recurs, the file is read again to find what tells the copies apart. Row numbers and timestamps do not. Nothing does if five distinct
amounts recur in the same order. A column such as `facility_id` or `tranche` always does, since a second export would repeat it. A number's formula of plain arithmetic is computed
from the saved numbers of its row and of the first rows, and so are the formulas of that row that it reads. Another result refuses the file, and is never used as the amount.

**Rejected.** Refusing every file whose pairs all recur, which is also a small book of equal tranches.

**What stays undetected.**

- A unit or a sign in unknown words. `Tuhandetes` above the header is, byte for byte, a title with a bank's name, and a column with two unknown words is any category. What does not depend on the
  language is detected: factors such as `'000` and `x 1000`, `+` and `-`, unknown values under the heading of a sign, and sums that close the groups.
- An unknown footer of a list, or an unknown word for a missing group. Both are valid IDs.
- Some [outdated formulas](outdated-lookups-accepted.md).

**Tests.** `a_doubled_export_with_row_numbers_is_refused`, `a_saved_value_that_contradicts_its_operands_is_refused`.

**Cost.** Up to two more passes over a file whose pairs all recur, and one evaluation per formula.
