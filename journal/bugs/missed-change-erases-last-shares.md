# A party that had missed a change erased the last shares during a disaster recovery

**Found by** a model testing the recovery procedures.

**How it showed.** One of 4 parties was down during a key rotation. The others then lost `data/`, and one had a backup from before the change, so t+1 shares of each result existed.
In step 1 of [the procedure](../../docs/deployment.md#more-than-2t-damaged-disks), the first party erased its intact store, and the results were lost.

**Cause.** A process that had opened the old store before it fetched the certificate counted as a witness of the retirement. The certificate proves only that the new epoch held the data once, and it survives in the chain files.

**Fix.** A party with a role in the latest epoch erases an intact store at once only if it is running in that epoch when it learns the retirement. Otherwise it waits for all inputs and results, as for a restored store.
At a start, a later store that has the retirement but no result, as after learning it from a peer's backup, replaces nothing.
While it keeps the store, the party reports it as an earlier backup, so that `accept-data-loss` is refused. The steps in that refusal keep its `data/`.

**Rejected.** Erasing at once if the process has seen the seal: a party that stopped between the seal and the retirement has the same last shares. Waiting only for the later epoch's log:
the party's own new store counts as intact, so one further intact disk recovers that log without any result.

**Tests.** `a_party_that_missed_a_change_*` in `end_to_end/restored_epochs.rs`, and the two tests in `end_to_end/abandoned_changes.rs` that keep a store.

**Cost.** A party that was away keeps its old store and its replaced key until its repair ends. With a lost result, it keeps them until it restarts with another result.

**Limit.** The store goes without that wait if the party is removed, or if its volume is full. `a_party_that_missed_a_change_erases_its_store_if_its_volume_is_full` tests the second exception.
The kept store does not block `key rotate`, whose client replaces the key file itself: `a_bank_rotates_its_key_twice_while_its_party_keeps_a_retired_store`. The key of the kept store is [retained](second-rotation-erases-kept-key.md).
The rule at a start was [tightened later](start-erases-kept-store.md).
