# Currencies under `EAD_CCY_CODE` were ignored

**Found by** a model testing the clients.

**How it showed.** Euros and yen were added under `exposure_currency_code`, `EAD_CCY_CD` or `amount_currency`.

**Cause.** A column was the amounts' own only if their heading was followed by `currency` or `ccy` alone.

**Fix.** `code` or `cd` may follow. `amount_currency` describes the amounts unless another column is named `amount`, or the file has other numbers and states the currency of the amounts.

**Test.** `a_currency_column_that_is_named_after_the_amounts_describes_them`.

**Cost.** If such a column has the original currency of converted amounts, the bank passes `--column currency=`.
