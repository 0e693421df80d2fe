# New backups revealed all totals of the dealt reports of 0.3.0

**Found by** a model checking the fix of [backups that missed a result](hot-backups-miss-moved-result.md). No release had it.

**How it showed.** After an upgrade from 0.3.0 with dealt randomness, copies of `data/` of t+1 parties gave all 64 totals of a top-5 report, without any key.

**Cause.** That fix kept each converted snapshot on the disk for 24 hours. A dealt snapshot of 0.3.0 has its masks in plaintext.

**Fix.** The storage defers no deletion in an epoch with dealt randomness. A PRSS snapshot has only masked values, which all parties know, and the retained
keys are the register's value, whose seeds are sealed to the parties' identities. Both still stay for a day.

**What remains.** Backups that copy `results/` before a dealt result's conversion, and `checkpoints/` after it, lack that result. Replacing the snapshot with an encrypted one would keep it.
That needs a new snapshot version, which the engine's start and the conversion both read, and a write that precedes the deletion, since the storage has no identity key. It was not built.

**Tests.** `a_dealt_snapshot_of_0_3_0_leaves_the_disk_after_its_conversion` and `a_converted_dealt_snapshot_is_deleted_at_once`.
`a_dealt_result_survives_backups_during_its_conversion` is an expected failure.

**Cost.** With dealt randomness, a backup during the conversion must copy `results/` last.

[One path per result](../one-path-per-result.md) has since replaced the deferred deletion, and closed what remained.
