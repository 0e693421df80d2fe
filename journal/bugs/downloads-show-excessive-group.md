# A bank's downloads showed which group exceeded its limit

**Found by** a model testing privacy.

**How it showed.** The serving party sent 1, 4 and 8 tables to banks that exceeded the group limit in report 0, 3 and 7. By derivation, an altered creator could choose that limit through the limits of a report.

**Cause.** The client stopped at the first refusal. Only the creator's file reader bounded a report's limits.

**Fix.** The client downloads every table before it refuses. Parties and banks refuse a table with a limit of 10^15 or more, as the file reader does. The group limit is then at least 4.7 × 10^15 divided by the banks.

**What failed.** My first bound was that of an amount, 10^13. A model testing the fix showed that it made the stored reports of lists with higher limits unreadable.

**Tests.** `a_bank_downloads_the_same_tables_whichever_limit_it_exceeds`, `only_a_limit_that_no_list_can_have_is_refused`.

**Cost.** A refusal takes all downloads.
