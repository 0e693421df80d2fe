# Parties that returned just before the retirement counted as lost disks

**Found by** a model testing the fix for [stopped parties](stopped-parties-counted-as-damaged.md).

**How it showed.** Three of 8 parties missed a key rotation. They returned as three others stopped, a few hops before the retirement. Five parties ran with intact disks, two were ready, and no job could be created.

**Cause.** The old parties had decided the absent parties' nonces as "none". A store that was provably its party's first one used that proof only after the retirement, and until then started as damaged.
Its sync lacked sources, and the retirement needed its vote. The model took both steps as one, and so had no such state.

**Fix.** Once its nonce register has any decision, a provably first store copies the old log and starts intact, like one with the decided nonce. The model now decides "none" in a step of its own.

**Rejected.**

- Starting without that decision. The store could vote and be lost, and the register would then admit its replacement as intact. The model finds that schedule.
- Starting empty, as after the retirement. A decision for a lost store's nonce, or a "none" that an altered party claims, does not prove that 2t'+1 parties have the log.

**Tests.** `parties_that_return_just_before_the_retirement_restore_a_quorum`, and the model's `first_stores_that_need_their_nonces_block_the_retirement` and `first_store_that_starts_before_its_nonce_decision_hides_a_lost_disk`.

**Cost.** Such a store now needs 2t+1 old parties to start before the retirement, like every other step of a change. As a damaged one it needed t+1.

**Follow-up.** Two models that read the fix noted that a marked store also started intact beside another store's decided nonce, which proves a rollback of its machine. It starts as damaged then, as it did
before the fix, now also if it learns the retirement at the same time. The model has no such rollback: `a_store_that_is_marked_as_the_first_is_damaged_if_another_nonce_is_decided`.
