# A bank's downloads showed which group exceeded its limit

**Found by** a model testing privacy.

**How it showed.** The serving party sent 1, 4 and 8 tables to banks that exceeded the group limit in report 0, 3 and 7. By derivation, an altered creator could choose that limit through the limits of a report.

**Cause.** The client stopped at the first refusal. Only the creator's file reader bounded a report's limits by that of an amount.

**Fix.** The client downloads every table before it refuses. Parties and banks refuse a table with a limit of 10^13 or more.

**Tests.** `a_bank_downloads_the_same_tables_whichever_limit_it_exceeds`, `a_limit_beyond_that_of_an_amount_is_refused`.

**Cost.** A refusal takes all downloads.
