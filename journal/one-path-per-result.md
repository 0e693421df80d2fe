# One path per result

## Problem

A result moved from `checkpoints/` to `results/`. Backups that copied `results/` before the move lacked it if they copied `checkpoints/` after it.
If they copied the log after it, they had a snapshot whose keys were deleted, and whose job no engine runs. [Delays](bugs/hot-backups-miss-moved-result.md) only bounded the duration of a safe backup.

A copy lists a directory first and reads its files later, so a second name in the same directory does not help either. One path must have the result at all times, in a form that needs nothing else.

## Options

| option | why not |
| --- | --- |
| Release a result only after its checked file. | Built earlier. Every release waits for the check and a second sync. |
| The log carries the shares. | The log is in memory, and all totals have 8 bytes per row. It also fails if the log is copied early and `checkpoints/` late. |
| Every result also stays in `checkpoints/`. | Backups have each result twice, and an early snapshot still needs its keys. |
| The snapshot carries the job's 2 kB of PRSS keys. | It saves the derivation of the views that nobody requests. But only the same compiler version could restore such a backup. |
| An unchecked file in `results/`, written beside the snapshot. | One more sync per job, and one more state in the result store. |
| **The last snapshot carries the party's shares, and `results/PLAN` is a hard link to it until the file replaces the link.** | Built. It adds no sync and no message, and the party's logic does not see the link. |

The views are now derived before the snapshot's write instead of after it, and the first release of each view takes them from memory. The release so has as many tasks and syncs as before.
It also waits for the derivation of the other views, and for their sealing and write. That was not timed.

Results of releases up to 0.3.0 cannot use the link: their snapshots start with the same bytes as result files, so a start could not tell a restored link from a file.
Their path is the snapshot's. The conversion replaces the snapshot with a copy of the encrypted file, so no plaintext mask stays. The PRSS keys of that release stay as long as a copy does.

## Tests

`storage/tests/result_aliases.rs` has the links and copies, and `a_result_with_a_late_file_survives_backups_of_any_duration` the recovery from a snapshot beside a later log.
The simulated disks have no links, so only the storage's tests and one test with processes cover them.

## What remains

- A start reads the first bytes of each file in `checkpoints/`, and after a restore also of each in `results/`.
- If only t+1 parties have a snapshot, each checks its shares by deriving them twice. From a restored snapshot that reads the same shares twice, so a memory fault during their one derivation is not detected.
- A result that 0.5.0 has released, and whose files are still unwritten at the upgrade, has no link. It is computed again from its inputs.
