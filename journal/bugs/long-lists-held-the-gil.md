# Returning a long list held the GIL

**Found by** a model testing the connectors.

**How it showed.** `get_counterparties` of 2,000,000 rows stopped all other threads and Ctrl-C for 0.7 to 1.1 s.

**Cause.** The native method returned a `Vec`, which is converted in one step. Reports did the same.

**Fix.** They return an iterator that converts one row per call. Python switches threads between two rows.
The garbage collector still paused them for 0.45 s, since it keeps visiting a named tuple, unlike a plain one. The rows have only strings and numbers, so they are now untracked.

**Rejected.** `gc.disable` or `gc.freeze` would change the caller's process. Batches would need a second loop in Python, and a batch size.

**Test.** `test_a_long_list_is_returned_without_a_conversion_that_holds_the_gil`, `test_the_garbage_collector_does_not_visit_the_rows_of_a_list_or_a_report`. **Cost.** Two calls per row.
