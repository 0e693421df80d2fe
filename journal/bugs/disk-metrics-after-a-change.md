# After a change of the parties, the metrics hid a lost disk and corrupted blobs

**Found by** a model testing the operator's tools, and by a model testing everything that deletes.

**How it showed.** `quorate_is_disk_damaged` was 0 at a wiped party, and corrupted blobs of the previous store were not counted.

**Cause.** In a later epoch the damage is a record, which the metric did not read. All disk metrics came from the last store.

**Fix.** The gauges cover all open stores and that record. The counters also keep the erased stores, so they never decrease.

**Tests.** `the_disk_metrics_cover_the_stores_of_all_epochs`, and `a_store_counts_as_damaged_until_the_repeated_write_of_its_state_succeeds`.

**Cost.** None.
