# A result of 0.3.0 with at most t snapshots was lost by the upgrade

**Found by** a model reading the manual, and confirmed on the recorded data of 0.3.0.

**How it showed.** With one snapshot of an archived result left, 0.3.0 repaired the others from it. After the upgrade the result was lost.

**Cause.** Each party converted only its own snapshot, and shares are recovered from t+1 parties.

**Fix.** Under PRSS, a party that has proven too few holders of a result first asks its peers for the snapshot. It verifies the 2t+1 signatures, and
derives its shares. With dealt randomness a snapshot has its party's shares, and is never sent.

**Tests.** `one_snapshot_gives_all_parties_their_shares_under_prss`.

**Cost.** One more round trip before a result of the first epoch counts as lost.
