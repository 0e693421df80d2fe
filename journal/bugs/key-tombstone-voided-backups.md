# One backup from after the upgrade made the results in all earlier backups unreadable

**Found by** a model testing the operator's tools.

**How it showed.** Three parties restored backups of 0.3.0, and one a later backup. The results were lost, although three snapshots of each existed.

**Cause.** The later backup had the tombstone of the key epoch, which rested on share files that were gone. It reached the other parties before they
had converted their snapshots.

**Fix.** A party that starts with such a snapshot copies the key registers into records of its own, before it hears a peer. The conversion uses a copy
once the register is deleted. Each copy is deleted when none of the party's jobs and unsettled results needs it.

**Rejected.** Refusing the tombstone would let a register of the restored parties outlive its deletion, and would block their sync.

**Tests.** `a_backup_from_after_the_deletion_of_the_keys_leaves_earlier_backups_readable`.

**Cost.** A party that was away during the upgrade keeps its old keys until it has converted its results.
