# Processes without files to restore confirmed an abandoned retirement

**Found by** a model testing the [confirmations of a retirement](abandoned-retirement-needs-confirmation.md).

**How it showed.**

1. After a `--rekey`, the whole cluster returned to earlier copies, and the new process kept its files. The restored parties moved to the abandoned epoch, and lost their later jobs.
2. The cluster abandoned two changes, and repeated the first. The party that this had added kept its files. All others took the second change from it, and erased the only shares.
3. A party missed one change, and a second one removed it. While that was incomplete, the party refused the earlier live epoch, whose quorum needed it. This was a regression.

**Cause.** The rule assumed that each party of the retired epoch is restored. The code tested the member instead of the process, and a repeated change starts an epoch with the same digest, whose added parties have no copy.
In the third case, the test for a quorum without a signer looked only at the latest of two live epochs.

**Fix.** A process stores and serves a confirmation only if it gets that while it has the key of the retired epoch. Without the key it keeps it in memory, for a store of its own.
One answer suffices if it confirms all earlier retirements too: that process has existed at any time to which the cluster can return. Otherwise n-2t parties of the retired epoch must confirm.
The repeated epoch has started with 2t+1 others, so one of those is among them. A party leaves for a quorum of any live epoch, and asks the parties of both.

**Rejected.**

- Ignoring every party whose key has changed: the roster does not tell a rotation from a `--rekey`, and after a rotation of all keys no party could confirm.
- Trusting any party that is as old as the receiver: a party that the repetition adds would pass on the false confirmation.
- A random value in each proposal separates the two epochs, but changes the signed format, and a repeated `roster propose` would no longer be idempotent.

**Tests.** The model `retirement.rs` has a counterexample to each earlier rule. `host/tests.rs` has one test per case, and `restored_parties_keep_their_epoch_although_a_rekeyed_one_has_an_abandoned_change` runs the first on processes.

**Cost.** A party that has missed a change keeps its old store while at most n-(2t+1) parties can confirm, and earlier changes have added or rekeyed them all. It still joins the new epoch. A rekeyed process fetches its confirmation at every start.
`a_removed_party_erases_its_store_if_an_earlier_change_has_added_the_only_remaining_signer` is the expected failure for this. The one answer that such a party gets is also that of the second case, where it is false,
and the parties that could have confirmed it have exited.

**Limit.** A client still follows such a process to the abandoned roster, which is a [known issue](../../docs/known-issues.md). A chain file of release 0.4.0 confirmed by the member until [a later fix](old-chain-file-confirms-by-member.md).

**Why the client follows.** The same answers reach it after a [restore of all backups](../../docs/deployment.md#more-than-2t-damaged-disks), where the change must hold: one process has the signed change, and the others are in the earlier epoch.
Each of these options would there let it upload to the replaced key, so none was built:

| option | in that restore |
| --- | --- |
| Store a change of the parties only once a quorum of the new epoch answers. | The next command starts with the retired roster, and uses it while the one process is unreachable. |
| Return to the earlier epoch if 2t+1 of its parties answer unsealed. | The restored parties do, and so can the holder of the replaced key. |
| A process without a confirmation serves no chain, or none once the earlier epoch contradicts it. | It can be the only one that knows that the key was replaced. |
