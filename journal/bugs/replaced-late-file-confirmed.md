# A replaced late file was confirmed

**Found by** a model testing the clients.

**How it showed.** A late file was used by `@2`, and `--replace` saved another for `@3`. Submitting the first again exited 0 with "counts from @2 on", while the other stayed carried.

**Cause.** Only a replacement looked beyond a closed slot with equal amounts.

**Fix.** Every late input does. Other amounts in a later slot refuse it without `--replace`, and a later slot with its own amounts confirms it. The receipt of a timely input speaks only of its own occurrence, and stays.

**Tests.** `a_late_file_that_a_later_occurrence_has_replaced_is_not_confirmed`.

**Cost.** The repetition of a late file that has been used reads one more definition and slot.

**Follow-up.** A model that tried to break the fix found that the replaced file then had no proof for the result that includes it. With `--proof`, the repetition confirms that use. `--receipt` alone is still refused then.
The message of a repetition with `--proof` no longer says that the input "counts from" that occurrence on.
