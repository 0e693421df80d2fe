# Old shares stayed beside `lost+found` and on full volumes, while the change counted as complete

**Found by** models testing the transport and reported problems.

**How it showed.** With a blob directory on its own volume, or with a full volume, a party kept its retired store and its replaced key, and a removed
party did not exit. `quorate_is_changing_parties` was 0.

**Cause.** The erasure removed whole directories, also with other people's files, and stopped at the first error. It ran only after the new store was
open and the chain was stored, which need space.

**Fix.** It deletes only the names that a party writes, continues after an error, and leaves directories that it cannot remove. It precedes the
opening of a store, and runs even if the chain cannot be stored. The metric stays 1 until the stores and the key are erased. A start likewise removes
only its own temporary files.

**Tests.** `an_erasure_follows_links_and_keeps_other_files_and_the_live_epoch`,
`a_file_that_cannot_be_deleted_fails_the_erasure_and_keeps_no_other_blob` and `the_disk_metrics_cover_the_stores_of_all_epochs`.

**Cost.** None.
