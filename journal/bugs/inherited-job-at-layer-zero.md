# An inherited job shows layer 0 after a restart

**Found by** the simulator's `resumption` checker, in two seeds where all parties restart during a change of the parties.

**Symptom.** One status showed layer 0 for a job with a committed layer. The job itself resumed correctly.

**Causes.** There were three.

1. An old party knows the reports of a set only after it has decoded the program, and answers with unknown progress until then.
   A new party counted such answers toward its quorum and reported a known layer 0, so the status had `has_quorum`.
2. The client kept each party's latest answer. In seed 140625148, three parties answered with layer 5, restarted, and
   replaced those answers with unknown progress. The status, without a quorum, had layer 0.
3. A new party that has restarted knows no layer of an inherited job until the old parties answer, and gives a provisional answer before that.

**Fix.** A new party reports unknown progress if the old parties that gave no known answer could be a quorum. The client keeps
a party's earlier layers when its next answer has unknown progress. No message between parties has changed.
The third cause is [open](../../docs/known-issues.md), and affects only a status without a quorum.

**Rejected.** Withholding the answers with unknown progress. A status would then time out if the program is lost, or below quorum.

**Tests.** `the_status_of_an_inherited_set_has_no_quorum_until_the_old_parties_know_its_layer`,
`an_answer_with_unknown_progress_keeps_the_layers_of_the_earlier_answer`. The other seed, 125000304, had stopped failing
before the fix, so its cause is not confirmed.

**Cost.** A status of such a set waits for up to 5 s, as it does without a change of the parties.
