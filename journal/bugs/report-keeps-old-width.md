# A running report set ignored added banks

**Found by** a model-labelled review, before any release.

**How it showed.** After six banks had joined five, a report failed with an overflow although every amount was within its limit.
With one added bank and a group of the largest allowed size, no recipient could decode the report, whatever the amounts.

**Cause.** An occurrence shared the decoded table of its predecessor, whose totals had the width for fewer banks. Only a restarted party and the client decoded it again,
and they refused a table whose groups no longer fitted. The existing test released all rows, so its circuit had no comparison that depends on the width.

**Fix.** Only occurrences with equal numbers of slots share a table. The totals widen as far as they can, and never narrow when the amount limit falls.

**Tests.** `the_totals_of_a_set_widen_for_added_banks`, `a_restarted_party_widens_the_totals_like_the_running_ones`, `a_report_with_the_largest_group_is_exact_or_overflows_after_an_addition`.
