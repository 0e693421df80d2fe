# A kept store was erased although the moved files were corrupted or gone

**Found by** reading, and confirmed on real processes.

**How it showed.** A party was paused during a retirement. Its moved results were then truncated, or its `content/` was emptied. On resuming it erased its old store within seconds.
In the second case 21 files were still absent.

**Cause.** The check before the erasure only asked whether files exist, and only for results and reshared inputs. A lost program or list did not keep the store either.

**Fix.** The inventory lists every held file that an earlier epoch may have had, and the erasure verifies each checksum. The party repairs what fails, and keeps the store while any item is lost.

**Tests.** `a_party_that_was_paused_at_the_retirement_repairs_truncated_files_and_erases_its_store`, `a_party_that_was_paused_at_the_retirement_repairs_its_public_blobs_and_erases_its_store`.

**Cost.** Such a party reads its whole new store once, on the thread that also opens the store of a further epoch. A party that has witnessed the retirement still erases its old store without
that check: 2t+1 new parties were complete then, and its own damage counts as one lost disk.
