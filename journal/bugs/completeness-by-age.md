# The old stores were erased while the new parties did not know what they needed

**Found by** three models: one testing changes of the parties, one testing everything that deletes, and one following their leads.

**How it showed.** A change of the parties destroyed confirmed data in four ways, none of which needed a lost disk.

| trigger | loss |
| --- | --- |
| The seal dropped the closing of an occurrence whose last slot was undecided. | The inputs or the result of the next occurrence, which opened only after the retirement. |
| The manifest of a long list reached the new parties more than 6 s after their start. | Its chunks. `--safe-to-stop --wait` overlooked them too. |
| Old parties restarted, and were asked for a table before they had decoded its program. | They denied the table, which then counted as lost. |
| New parties restarted, and had not decoded the program of an open set. | They missed nothing, so its tables were erased. |

**Cause.** A party derives its references from the jobs in memory, their decoded programs and their manifests. Completeness, denials, the sweep
and the age in a party's status each guarded against a different subset of those delays. Completeness also ignored whatever had got its
reference after the inherited jobs had ended, and dated a chunk by the arrival of its manifest.

**Fix.** `Directory::has_unknown_needs` says whether the log names a job that has not opened, or whether a program or a manifest is unread.
It guards all four, and the deletion of orphaned results. A new party is complete only without unknown needs, and if it lacks no public blob,
inherited input or inherited result of any age. It scans its inherited inputs again before it says so.

The old parties' reports listed the incomplete plans among the jobs in memory, so they could differ during a catch-up. They now read the slots of
unopened jobs from the log. A skipped occurrence opens beyond the limits of the catch-up if a later one is closed, because a sealed epoch
would never admit it, and nobody would report its outcome. Neither case was seen on real processes.

**Rejected.**

- A marker in place of the dropped closing would open the successor at once. It needs a new register and rules for cancellations, and does
  not help a cluster that is upgraded in the middle of a change.
- A marker of a complete handover in each new log would keep such a cluster from ever retiring.
- Undoing denials. One now needs all references, so it can become wrong only if the old parties have lost a blob and regain it. A restart of the new party asks again.

**Tests.** `simulation/retirement.rs`, `scenarios/completeness/unknown_needs.rs`, and those in `directory/unknown_needs.rs`. The simulator now copies the new
stores at each erasure, and compares them with every input, public blob and result that turns out to be needed.

**Cost.** After a seal that reopens an occurrence, the retirement waits up to 10 s for its closing. It also waits while too many new parties lack or
decode the program or the list of a job of their own epoch. A status counts one missing blob while a program is decoded.
