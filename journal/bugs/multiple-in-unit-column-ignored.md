# A column of units with `EUR 100k` was ignored

**Found by** a model testing the clients.

**How it showed.** With `EUR 100k` in every row of `unit`, the amounts counted as euros.

**Cause.** A cell of such a column could have only one word besides its currency. A number before a unit made it a quantity, which is right in a title.

**Fix.** In a column of units, a power of ten before a unit multiplies it. The file is refused until `--column scale=` applies or dismisses that column.

**Rejected.** The same under `denomination`, where `EUR 100k` is the usual size of a bond.

**Test.** `a_column_of_units_may_have_a_multiple_of_a_unit`. **Cost.** None.
