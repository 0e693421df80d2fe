# Yen counted as euros under `amount_currency`

**Found by** a model testing the clients.

**How it showed.** A bank assigned `--column exposure=EAD`, and its `EAD_CCY` had EUR, JPY and USD. The file was saved.

**Cause.** Only the readers of lists and scalars looked for a currency column that is named after the numbers.

**Fix.** The check that all readers share takes the currencies of such a column. Numbers there state nothing, because some ledgers have the amount in its original currency under that heading.

**Tests.** `a_currency_column_that_is_named_after_the_amounts_describes_them`.

**Cost.** None.
