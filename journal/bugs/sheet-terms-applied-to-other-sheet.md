# One sheet's unit or currency was applied to an input on another

**Found by** a model testing the clients.

**How it showed.** With `Amounts in EUR thousands` above the loans and `Amounts in EUR` above the swaps, `--scale 1000` multiplied both. A sheet `Swaps in USD` counted as euros.
So did `swap_currency` with `--column currency=loan_currency`.

**Cause.** The titles of every other sheet counted like a cover sheet's, and a sheet's name could name no input.

**Fix.** For a program with several inputs, the title of a sheet with a table of its own yields to the input's own sheet. A sheet's name is read as a title. Each input takes its own column of currencies.

**Tests.** `each_sheet_has_its_own_unit_and_currency`, `an_assigned_currency_of_one_input_hides_none_of_another`. **Cost.** None.
