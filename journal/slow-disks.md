# Slow disks

## Problem

With four parties down and 500 ms per sync at a fifth, one report took 13.6 s in `quorate-bench slow-disk`.

| write | sequential syncs before | now |
| --- | --- | --- |
| 11 bundles | 6: the file and then its directory, on 4 threads | 1 |
| each vote | 2 to 4: the log and then the state file, behind the commit in progress | 1, after at most an eighth of another |
| the result | 2 to 4, behind the previous snapshot | 1 |

## Records

| option | verdict |
| --- | --- |
| Sync the log and the counter at once. | A power loss can leave the counter ahead, which looks like damage at all parties. |
| Acknowledge before the counter is synced. | A power loss together with a corrupted last frame hides a lost vote. |
| **Sync the log and a copy of the commit at once.** | The counter trails the log, and a start completes the log from the copies. |

- My first count of the ring's slots was one more than the pending commits. That is too few: the counter of the newest durable slot can be 8 commits
  old, and all copies since must survive the torn writes of the next 8.
- Copies alone would also complete the log of a recent backup, whose blobs may be missing. So each acknowledgement first writes the counter without a sync.
- Linux reports a write error once per open file. Commits that overlap therefore open the files again, and a failed one fails those after it.

## Blobs

Renaming before the sync would let a start list a torn file as held. The file instead stays temporary until it and its directory
are synced, and a start renames it if its checksum is valid. This assumes that two renames onto one name persist in their order.

## Result

The three changes together lowered the wait from 13.6 to 7.0 s, and the slowest submission from 9.1 to 3.4 s. That is one run each, side by side on a
loaded host, with the full shuffle and before receipts were votes. They were not timed separately.

The scenario delays each call independently, like a distant volume. A disk that serializes its syncs gains less.

With the prepared filter and receipts as votes, one run on an idle machine took 6.2 s, against 2.4 s without faults. **That factor of 2.6 misses the
target of 2.5.** The slowest submission took 2.9 s. Writing a bundle and its vote at once would save one more sync.
