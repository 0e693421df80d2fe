# A power loss counted as a damaged disk, or as a restore

**Found by** a model testing power losses.

**How it showed.** After a torn commit and one failed start, the next start found an intact disk damaged. After an undone rename of a last snapshot,
the party read all its files.

**Cause.** The start wrote the torn frame again, which made a stale frame behind it valid for the next start. The start's own rename set the change
time by which restores are detected.

**Fix.** The log is truncated after its last valid frame. A renamed last snapshot cannot be outdated, any other renamed file is judged by its
earlier change time, and the start renews the stamp.

**Tests.** `storage/tests/power_loss.rs`.

**Cost.** One more sync in a start that has renamed a snapshot.
