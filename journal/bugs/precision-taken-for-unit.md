# `Amounts rounded to cents` was refused, with harmful advice

**Found by** a model testing the clients, and a model's second reading of the fix for [titles](titles-with-further-words-ignored.md).

**How it showed.** The refusal recommended `--scale 0.01`, which divides correct amounts by 100. `Counterparty data as of 2026-12-31` and `Counterparty currency: USD` were refused too,
and a list's `All limits in USD` was accepted in a job in EUR.

**Cause.** `cents` was a unit anywhere. `counterparty` counted as a name of the amounts, and only the first word of a title could name a list's column.

**Fix.** Cents after `rounded to`, `nearest`, `without` or `euros and` are a precision. A title about counterparties or currencies needs a word for the amounts. `All` and `Credit` may precede a column's name.

**Rejected.** The same for `rounded to thousands`, which banks also write above amounts in thousands.

**Tests.** `a_precision_is_no_unit`, `a_title_about_reference_data_states_nothing_about_the_amounts`.

**Cost.** None.

**Comparison with 0.4.0.** Of 500 new generated exports, with harmless forms of the newly read titles and columns, both releases gave 474 the right total and refused 21. Five small files are newly refused, each for a
column that looks like units or signs in its few rows: three have a `denomination` of 1000 and `NULL`, one a `factor` of 1.0, 0.0 and 0.01, and one a `Type` with `C` and `D` in all rows with an amount.
These are the kinds of [an earlier comparison](hidden-signs-and-units.md).
