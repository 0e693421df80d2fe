# Copies of t+1 data directories revealed every result

**Found by** a model testing privacy, which reconstructed the views from `data/results/`.

**How it showed.** The threat model says that a thief needs t+1 identity keys. One backup service that t+1 banks use could read all retained results without any.
A deleted key epoch also stayed in `records.log` for months.

**Cause.** Result files had the shares in plaintext, and their records the tag, which is a share of a hash of the result. So had the masks in a dealt snapshot.
The record log was compacted only by size.

**Fix.** All three are encrypted under the party's identity, with a synthetic nonce. Files of earlier releases still open, and are rewritten in the background.
A log with superseded records is compacted after a day.

**Rejected.** A nonce from the plan, because a file can be replaced by other shares of the same plan. Encrypting in the storage layer, which has no identity, and whose content blobs are named by their hashes.

**Tests.** `scenarios/results/encryption.rs`, `a_deleted_record_leaves_the_file_within_a_day`.

**Cost.** One hash and one AES pass per file, record and dealt snapshot, and 17 bytes. One rewrite of every result file after the upgrade, and one of the record log per day.
Earlier backups stay readable, and the unarchived dealt snapshots of 0.4.0 stay in plaintext until they are archived.
