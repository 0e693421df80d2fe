# Backups of running parties lost a result although they had all its shares

**Found by** a model testing the operator's tools.

**How it showed.** All banks copied `data/` while a finished job was archived, and later accepted a data loss. If `content/` was copied before
`records.log`, every request said that the job's record was lost. In the opposite order the job failed for lost inputs.

**Cause.** The record was written just before the archive entry, which deletes the registers that it derives from. In the opposite order the log
had no entry, and the snapshot and the inputs were gone. A restored file of shares is read only once its result is required, and the
proof of lost inputs counted only files that had been read.

**Fix.** A party writes and references the record when the plan of a job that runs is decided. A job with lost inputs also keeps its result if the
file is unread, which makes the result store read it.

**Rejected.** A documented order of the copy: operators already follow the released procedure. The record in the log: it would stay in memory for the
whole retention. Writing it a fixed time before the entry: a copy can take any time.

**Tests.** `scenarios/archive/hot_backups.rs` tries all 14 ways to divide the four entries around the archiving, in both randomness modes.

**Cost.** The write of the record now overlaps the run of its job, which does not wait for it. Backups that 0.4.0 has made can still lack the record.
