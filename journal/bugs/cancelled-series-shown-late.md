# The end of a cancelled series was shown late

**Found by** a model testing the dashboard.

**How it showed.** After `job cancel` between two occurrences, the dashboard and `job list` showed nothing until the next one would have opened.

**Cause.** The cancellation is the closing of that next occurrence, and a page had only opened ones.

**Fix.** A page also has the occurrence that has ended its series. An audit export stops at the present, so its periods are unchanged. The ID of a series still names the occurrence that opened last, so `job status` keeps showing the last result.

**Tests.** `a_series_that_is_cancelled_between_occurrences_is_listed_as_ended`, `test_a_series_that_is_cancelled_between_occurrences_is_shown_as_ended`.

**Cost.** None.
