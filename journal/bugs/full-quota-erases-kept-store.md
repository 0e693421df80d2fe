# A full quota erased the store of a party that had missed a change

**Found by** a model reading the rules of the erasure.

**How it showed.** A party that had missed a change started with a `quota_bytes` too small for the data. It erased its old store, which may have the last shares, and still could not recover.

**Cause.** A full volume is the [exception](../../docs/design/retention.md#erasure) to keeping that store, and a full quota gives the same write error. The quota applies to each store, so the erasure frees none of it.

**Fix.** The probe of the disk records whether only the quota is full. The store is then kept.

**Test.** `a_party_that_missed_a_change_keeps_its_store_if_only_its_quota_is_full`. **Cost.** None.
