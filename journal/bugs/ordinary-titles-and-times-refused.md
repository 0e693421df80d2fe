# Ordinary titles, columns and times were refused

**Found by** a model testing the clients.

**How it showed.** `EUR M&A loans`, `Money market (MM)`, `NACE section (K)` and `not in thousands` stated a unit. `short` under `loan_type` and `Credit` under `position_type` stated a sign.
Correct times with `CET`, or as SAS writes them, did not match the job.

**Cause.** The checks ignored the words that give a letter or a value another meaning. Only titles knew time zones.

**Fix.** An acronym, the codes of these two terms and a negated unit state nothing. [Wider rules](unit-taken-for-code-or-negation.md) hid units. `short` is a term under a heading for a period or the type of a loan.
Titles and cells share one parser of zones, and the formats include those of SAS and Oracle. `Retail segment (M)` is still refused, since it may be a unit.

**Tests.** `an_acronym_a_code_or_a_negation_is_no_unit`, `a_term_or_a_product_is_no_sign`, `an_as_of_time_may_have_a_zone_or_the_format_of_a_database`.

**Cost.** Times in these formats now count as timestamps in which copies of an export may differ.
