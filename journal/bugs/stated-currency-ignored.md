# Pence counted as pounds, and a currency in a heading was ignored

**Found by** a model that tried public bug reports of other systems, and by a model following up other models' findings.

**How it showed.** Rows in `GBp` counted a hundredfold. Amounts under `Exposure (JPY)` or `All amounts in JPY` were added to a report in euros.

**Cause.** Currencies were compared without letter case. Only columns and cell formats were compared with the job.

**Fix.** Two capitals and a small letter state the unit 0.01, which `--scale 0.01` applies, and differ from the currency in capitals. The heading of the
amounts must name the job's currency if it names any. So must a title that introduces a currency for the amounts, unless the heading has one.

**Rejected.** Refusing every title with another currency's code: `USD swaps desk` and a row of exchange rates are ordinary. Reading `GBp` as a unit in any column: it is
also the currency of a price.

**Tests.** `a_minor_unit_is_not_its_currency`, `a_currency_in_a_heading_or_a_title_must_be_that_of_the_job`.

**Cost.** A heading such as `usd_loans` over converted amounts needs `--column currency=`.
