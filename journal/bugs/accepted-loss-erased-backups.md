# An accepted data loss erased backups from before a retirement

**Found by** a model that tested the procedure for more than 2t damaged disks around a change of the parties.

**How it showed.** Every `data/` was lost after a completed change. With backups from between the seal and the retirement,
`accept-data-loss` succeeded, and all copies of a result were erased. With earlier backups it succeeded at the added parties, which had none.
They started an empty epoch, and the others erased their restored stores.

**Cause.** An active store of the new epoch counted as a replacement of the old one, although it is active before any result has moved.
The command looked only for a backup on the bank's own disk. Any sync, or the lack of a role, allowed the erasure.

**Fix.** The evidence is now the register of the retirement in the new epoch's log, which follows the completeness of 2t'+1 parties.
Without it the command is refused and names the steps that repeat the change, and no restored store is erased. A party without a backup
learns the register from any peer that has it. A removed party erases only a store that its state file counts as intact.

**Rejected.** Asking the peers for their backups needs a new message, and a silent peer proves nothing. A refusal without
`--discard-retired-epochs` would leave a cluster without any backup unable to continue.

**Tests.** `backups_from_between_the_seal_and_the_retirement_are_refused_and_recovered` and
`a_party_without_a_backup_is_refused_and_its_empty_epoch_erases_no_restored_store`.

**Cost.** A removed party with a damaged store does not exit by itself. An epoch that continues with the option needs it again after a further loss.

**Limit.** The register proves only that the epoch once held the data. [Mixed backups](mixed-backups-lose-results.md) need more.
