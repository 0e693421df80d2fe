# A backup of release 0.4.0 from a later epoch was imported as an intact state

**Found by** a model verifying the fix that gave all epochs one state file.

**How it showed.** Banks backed up their parties under 0.4.0 after a key rotation, and omitted only `party.state`, as its manual said. After the upgrade, two of four parties
restored those backups on new volumes. With a party that had missed a job, they accepted other inputs for it and released a second result.

**Cause.** Such a backup has `party.state.VERSION`. A start imported that file whenever `party.state` lacked the epoch, and so took a new volume for the first start after the upgrade.

**Fix.** If the stamp in the imported file names another directory, the import commits a record with the file's incarnation and marks the store as damaged. The party is held
back like one after a bootstrap, and asks its peers for the latest incarnation that they have recorded of it. A later one leaves the store damaged. Otherwise it is intact once n-2t intact peers
have answered, of which one would have recorded a later run, or once all peers have, which is how a copied cluster starts.

**Rejected.** Treating every copy as damaged stops a cluster that moved to new volumes before its upgrade, whose files are the same. With any 2t answers, two restored parties and one that had missed the upgrade
would confirm each other. The party status cannot carry the answer, because a party refuses it once its epoch has moved.

**Tests.** `a_backup_of_0_4_0_from_a_later_epoch_is_damaged_on_a_new_volume`. The fixtures of a change under 0.4.0 are copied clusters.

**Cost.** Once, a copied party needs direct connections to its peers, and a cluster that was copied whole needs all parties. The backups that this check
misses have [their own entry](last-run-backup-undetected.md).
