# With 16 open sets, no party was safe to stop

**Found by** a model testing up to 13 parties under all faults.

**How it showed.** With 16 open sets of 64 reports, every party reported 16 missing blobs, and `--safe-to-stop --wait` timed out.

**Cause.** The repair scans 1,024 unended jobs, and counted each further one as missing. Its queue also has an entry for each set and
each occurrence, which the limit of active jobs does not count. Open jobs came first, so they could also keep due ones from the detection of lost inputs.

**Fix.** The count examines every job with a plan, and an open job has no result to miss. The bound applies to open and to planned jobs separately.

**Rejected.** A higher bound would only move the limit.

**Test.** `no_blob_counts_as_missing_while_open_sets_fill_the_limit`.

**Cost.** A status takes time linear in the unended jobs.
