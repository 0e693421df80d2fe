# A late confirmation erased a kept store before the recovery

**Found by** a model reading the rules of the erasure.

**How it showed.** A party that had missed a change joined the new epoch without a [confirmation](../../docs/design/epochs.md#abandoned-changes), and repaired one of two results. A signer then returned, and the party erased its old store, with its share of the missing result.

**Cause.** The confirmation repeated the first attempt, which counts a later store with any result as a replacement.

**Fix.** That attempt no longer erases a store that the process has already kept. The store goes once the party holds all shares.

**Test.** `a_late_confirmation_erases_no_store_while_a_result_is_missing`.

**Cost.** With a lost result, such a party keeps its old store while a job names that result. A start applied a weaker test until [a later fix](start-erases-kept-store.md).
