# An occurrence that waited for an added bank was due before it closed

**Found by** a model testing the clients.

**How it showed.** A bank had joined and not yet submitted. Each occurrence collected until its deadline, and then reported the time of the last input as `due_at`, so its job time included the whole wait.

**Cause.** A plan excludes such a bank as it does a removed one, and the due time ignored both. The job waits only for the former.

**Fix.** The due time takes the roster, and is the deadline if an excluded submitter is a bank of the version that the plan runs under. Scheduling, retention and the ages of carried inputs use the same time.

**Rejected.** Counting every excluded bank that the definition lacks puts the due time into the future once an added bank is removed again.

**Test.** `an_occurrence_that_waits_for_an_added_bank_is_due_at_its_deadline`.

**Cost.** None. An archive entry keeps the time that it was written with.
