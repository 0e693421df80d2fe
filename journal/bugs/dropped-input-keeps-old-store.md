# A party that had missed a change kept its old store if the change dropped an input

**Found by** two models, one testing the core and one the operator's tools.

**How it showed.** A change erased an expired input, or one under `--drop-unapproved-inputs`. A party that had been down returned and became `ready`, but kept all old shares and its replaced key while a job named that input.

**Cause.** The [wait for all shares](missed-change-erases-last-shares.md) takes a lost input as a sign that the old store may have the only copy. After the retirement, every input that has not moved counts as lost.

**Fix.** An unmoved input does not count if its bank has not approved, or if the retirement did not have to wait for it.

**Rejected.** Excusing every unmoved input: after an accepted loss, a log can have the retirement and lack the move of an approved input, whose shares only the old stores have.

**Test.** `a_dropped_input_keeps_no_party_that_missed_the_change_from_erasing_its_store`. On real processes, the erasure often precedes the proof of the loss.

**Cost.** None.
