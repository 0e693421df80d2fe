# A test read a series' metrics before the party had its outcome

**Found by** the project's CI, in one run.

**How it showed.** `parties_in_containers_report_the_samples_through_a_lost_volume` did not find `quorate_consecutive_failure_count`.

**Cause.** By reading: the metrics of a series exist once a party has recorded one outcome. The test read them as soon as the recipient had the result, which precedes the commit and needs only 3 of the 4 parties.

**Fix.** The test waits for that party's outcome, and then checks the same names. The product is unchanged.
