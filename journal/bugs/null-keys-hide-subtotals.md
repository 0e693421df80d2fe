# Subtotals with the key `NULL` counted as exposures

**Found by** a model testing the clients.

**How it showed.** An export of `GROUP BY ROLLUP` that wrote the missing `facility_id` as `NULL`, `\N` or `NA` doubled every total, unless the subtotals started or ended their groups.

**Cause.** Only an empty cell marked a row as a possible total.

**Fix.** A placeholder is a mark of its own. Counting it as an empty cell would let the placeholders of ordinary rows hide the empty cells of subtotals. Beside another key of the row, such as `facility_id`, it takes three sums, since a key such as `collateral_id` is optional.

**Test.** `a_placeholder_marks_a_subtotal_as_an_empty_cell_does`.

**Cost.** 8 bytes of memory per row.
