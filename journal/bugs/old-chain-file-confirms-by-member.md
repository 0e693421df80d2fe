# A rekeyed party confirmed an abandoned retirement from a chain file of 0.4.0

**Found by** a model reading [an earlier fix](confirmations-of-unrestored-processes.md).

**How it showed.** A bank was rekeyed under release 0.4.0, and the whole cluster then returned to earlier copies. After the upgrade, the new process confirmed the retirement, and the restored parties left their epoch.

**Cause.** Release 0.4.0 stores no confirmations, so its chain file counted as one for every retired epoch in which the member had a party. The rekeyed process had no files to restore.

**Fix.** Such a file confirms only the epochs whose party key the process has, like a fetched confirmation.

**Test.** `restored_parties_keep_their_epoch_although_a_rekeyed_one_has_a_chain_file_of_0_4_0`.

**Cost.** The files of 0.4.0 do not tell a rotation from a `--rekey`, so a party that has rotated its key under that release confirms no earlier retirement. If all have, a party that has missed
one of those changes keeps its old store, later retirements need the answers of n-2t parties, and each party asks one peer every 12 s.

**What stays.** `a_party_that_missed_a_change_erases_its_store_after_all_peers_have_rotated_under_0_4_0` is the expected failure for that cost. Counting n-2t such files as one confirmation is unsafe,
because one abandoned change can rekey that many parties, and the restored ones would erase the only shares. The party therefore has to complete its changes before the upgrade.
