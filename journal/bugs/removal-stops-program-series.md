# A removal stopped a program's series, or its amendments

**Found by** a model testing the clients.

**How it showed.** After a bank's removal, every occurrence failed with "4 banks are included; the specification requires 5", although the program had defaults. After a recipient's removal, every amendment was refused.

**Cause.** Only a report's minimum followed removals. An amendment looked up all recipients of the program in the current roster.

**Fix.** A program's minimum follows removals as a report's does, and its minimum of fresh inputs stays. A job or an amendment omits the removed recipients of its program, unless none is left.

**Tests.** `a_series_of_a_program_continues_after_the_removal_of_a_bank_and_of_a_recipient`.

**Cost.** An occurrence that failed for this reason, and is not yet archived at the upgrade, then runs.
