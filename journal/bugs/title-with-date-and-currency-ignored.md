# A title with both a date and a currency stated neither

**Found by** a model testing the clients.

**How it showed.** `Exposures in EUR as of 2027-01-05` and `Exposures as of 2027-01-06 (JPY)` passed for a job in euros of 2027-01-06. So did `Net exposures as of` the day before, and `Unit: JPY`.

**Cause.** Any unknown word before the label or after the date discarded the date, and a currency had to adjoin its subject.

**Fix.** The label is found anywhere in the title. A currency or a unit around it is neutral, and any words may precede `exposures`, unless they name rates, ratings, limits, a comparison or [something related](notes-about-other-numbers-refused.md).
A title with such further words yields to one about all amounts. A currency counts after a dated title and after a label such as `Unit:`.

A date after only unknown words, as in `Acme Bank, as of`, stays unread, since they may name reference data. So does one on another sheet.

**Tests.** `the_date_of_a_title_is_found_beside_other_statements`, `the_currency_of_a_title_is_found_after_a_date_or_a_label`.

**Cost.** A file with such a title about other data needs `--column as_of=` or `--column currency=`.
