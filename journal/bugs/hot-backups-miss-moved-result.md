# Backups of running parties missed a result that moved between two directories

**Found by** a model testing the operator's tools.

**How it showed.** All banks copied `results/`, and later `checkpoints/`. After an accepted data loss, requests failed with "its result is lost". Right after an upgrade
from 0.3.0 that hit 136 of 200 archived results, with 15 s between the directories. Without an upgrade it hit a released result whose file was written behind other jobs.

**Cause.** A result moves from `checkpoints/PLAN` to `results/PLAN`. A converted snapshot was deleted at once, and so was that of a job whose file came later than `archive_delay` after its end.

**Fix, for copies of a bounded duration.**

- The storage defers the deletion of a converted PRSS snapshot until 24 hours after the write of its file, unless it needs the space or the result is deleted. The party
  keeps its copy of the PRSS keys for as long, since the log may be copied last. The party itself treats the snapshot as deleted, so its repair and status are unchanged.
- A party signs a job's archive entry only `archive_delay` after it wrote the files. Either the 2t+1 signers had them before the backups began, or the snapshots outlast backups that are shorter than that.

**What remains.** A longer backup that begins before the files exist can miss the result. So can any backup during the conversion of a [dealt snapshot](backups-reveal-dealt-totals.md). An exact fix needs one path that has the whole result from its release on.

| design | why it was not kept |
| --- | --- |
| The result's file replaces `checkpoints/PLAN`. | A snapshot that is copied early still needs its keys, which a late log lacks. Backups would have each result twice, and a start would have to tell 270,000 such files from snapshots. Not built. |
| `results/PLAN` is a link to the snapshot until the shares replace it. | It needs the keys too, so no key epoch could be deleted during the retention, and no code derives shares for an archived job of the current compiler. Not built. |
| A party releases its share only once it has its file. | Built, and it keeps the result. But a result that only t+1 parties can store is then not served, which `a_job_keeps_its_snapshot_and_inputs_until_a_quorum_has_stored_its_shares` requires. |
| A party releases its share once it has its file, or knows of t+1 peers that have theirs. | Built, and the most promising. Every release then waits for the derivation of all views, which runs behind all running jobs, for the check of the tags and for a disk sync. In the simulator three expected failures of the time limit passed only because the jobs without faults became slower: one slowdown fell from 8.2 to 2.3. No other simulation failed, but 18 of 316 had no time to finish, and no test with real processes ran. |

Neither of the last two helps results that 0.3.0 has released.

**Tests.** `a_result_with_a_late_file_survives_backups_that_are_shorter_than_the_archive_delay`, `scenarios/upgrade/hot_backups.rs` and `storage/tests/converted_snapshots.rs`.
`a_result_with_a_late_file_survives_backups_of_any_duration` is an expected failure.

**Cost.** For a day after the conversion, the disk has the old snapshots beside the new files, and the log has the key epochs from before the upgrade. A change of the parties
in that day needs space for them. A job whose file is late keeps its inputs for that much longer.

[One path per result](../one-path-per-result.md) has since replaced the deferred deletion, and closed what remained.
