# Amounts formatted as another currency were accepted

**Found by** a model testing the clients.

**How it showed.** A workbook whose amounts had the format `[$JPY] #,##0` was submitted to a job in EUR. Its CSV export, with `JPY 5`, was refused.

**Cause.** Formats were read only for dates and IDs.

**Fix.** The code or the symbol in the format of each nonzero exposure must fit the job and the other rows. A symbol such as `$` fits each currency that has it.
Built-in formats, whose symbol depends on the reader's locale, state nothing.

**Test.** `the_currency_in_the_format_of_an_amount_must_be_that_of_the_job` in `exports/qualifiers.rs`.

**Cost.** Euro amounts that display `$` need a `currency` column, another format or `--column currency=`.
