# False alerts for a cancelled series and for a party that waits to join

**Found by** a model that compared the manual with the alert rules.

**Symptom.** `QuorateReportFailed` and `QuorateBankNotSubmitting` kept firing for a cancelled series, until its last occurrence was deleted.
`QuoratePartyDown` fired for a party that waits to join.

**Cause.** The outcome metrics ignored cancellations. `/metrics` answered 503 whenever the process ran no party.

**Fix.** The history records the occurrence that ends a series, also from its archive entry. Such a series has no consecutive failures,
and no stale or absent banks. A process whose key has no party in the roster answers 200, with only `quorate_is_waiting_to_join 1`.

**Rejected.** Answering 200 whenever no party runs. A first start that never reaches its peers must raise an alert.

**Tests.** `a_cancellation_ends_the_alerts_of_a_series_also_after_a_restart`, `a_party_that_waits_to_join_serves_metrics_that_raise_no_alert`,
`a_first_start_without_peers_raises_an_alert`.

**Cost.** No rule alerts on a process that waits to join for good, such as one with a wrong key. The new metric shows it.
