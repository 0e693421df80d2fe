# A missing result file kept the old store of a paused party

**Found by** a model testing [an earlier fix](witness-of-retirement.md), of which this was a regression.

**How it showed.** A party was paused across a retirement, and lost one result file that all peers had. Its erasure failed twice a second until the scrub, which reads one result per 10 s, reached that file.

**Cause.** The check of the files before the erasure did not tell the party which were missing, so no repair started.

**Fix.** The failed erasure reports up to 256 missing files, and the party reads them, even if their shares are in memory. The conditions of the erasure are unchanged.

**Test.** `a_party_that_was_paused_at_the_retirement_repairs_missing_files_and_erases_its_store`.

**Cost.** One failed read per missing file.
