# A backup of a party's last run under 0.4.0 was an undetected rollback

**Found by** a model that fixed [the import of such backups](released-backup-imported-as-intact.md), as the cases that remained.

**How it showed.** Two of four parties were backed up while they ran 0.4.0 in a later epoch, and then finished a job. They restored the backups on new volumes, and upgraded.
With a party that had missed the job, they accepted other inputs for it. So did parties that lost `party.state` after the upgrade, and restored such a backup into the existing directories.

**Cause.** The check asks the peers for a later start of the party, and there was none. It began only if `checkpoints/` was another directory.

**Fix.** A copied store keeps the record `u`, 6 until its register sync. It counts as a source, also for itself, only in a sync that has read all parties. So a few copies recover like damaged disks,
and a cluster that was moved whole starts once all its parties run, with every vote that any of them has. A separate state file that is younger than its last commit counts as a copy too.

**Rejected.** Treating every imported state file as a copy would stop an upgrade in place while one party is down. The file's change time proves nothing, because the disk probe sets it.

**What no fix can detect.** If more than 2t parties restore such backups, and no other party knows a later decision, all files equal those of a cluster that was moved before that decision.
Refusing that state would refuse every moved cluster. The same holds if the only witnesses of a later run have lost their disks too. Both are the
[limit on rollbacks](../../docs/threat-model.md#inherent-limits), whose test is an expected failure. A backup that overwrites the existing `party.state.VERSION` before the upgrade is a rollback of the state file under 0.4.0.

**Tests.** `restored_copies_wait_for_the_only_party_that_has_the_decision`, `a_moved_cluster_syncs_with_all_parties_and_then_with_any_quorum`,
`a_separate_state_file_that_is_restored_beside_the_original_directories_is_a_copy`.

**Cost.** The parties of a moved cluster must all stay up until their first sync, and not only until the check. One more byte in each answer to a sync.

**Model.** `copies.rs` confirms that a sync finds a decision while one of its 2t+1 acceptors has kept it, and that both exclusions are needed. It refutes the stronger claim that a sync with all parties finds
every vote that any party still has: a peer can recover the vote after its answer, and the last acceptor can then lose it. That takes more than 2t lost or restored disks.
