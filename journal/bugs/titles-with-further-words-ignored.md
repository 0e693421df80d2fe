# Usual titles with another day, currency or unit were ignored

**Found by** a model testing the clients.

**How it showed.** `Exposures as of 2027-01-05`, `As of: 5 January 2027`, `COB date: ...`, `Base currency: USD`, `Exposure (KZT)` and `Amounts in 100 millions` were accepted for a job in euros of the next day.

**Cause.** A title had to be exactly a label and a date. Headings knew fewer currency codes than titles, an exchange rate named the job's currency too, and every number before a unit made it a quantity.

**Fix.** A label may follow words for the amounts, and a date may have a month's name, a usual zone and a further label. A rarer code counts in a heading's brackets, and beside a known one in a column of units. A rate in brackets is skipped. A power of ten between `in` and a unit multiplies it.

`EUR 100k` in every row of `unit` stays unread: it is also the size of a bond.

**Tests.** `a_title_states_its_day_currency_or_unit_among_other_words`.

**Cost.** A file whose `COB date` or `Business date` title is not the job's day needs `--column as_of=`, as one with such a column does.

**Follow-up.** `EOD`, `(final)` and `ET` may follow the date too.
