# One backup from after a retirement made the parties erase the earlier ones

**Found by** a model that fixed [the erasure of earlier backups](accepted-loss-erased-backups.md), as the case that remained.

**How it showed.** All disks were lost after a change of the parties. One bank restored a backup from after the retirement, and the others earlier ones.
`accept-data-loss` succeeded at that bank. The others synced with it and erased their restored stores, and every result was lost.

**Cause.** The register of the retirement counted as proof that the new epoch holds the data. It proves that the epoch held it once. A log needs one copy, but a result needs t+1 shares.

**Fix.** There are two rules.

- The command asks the running peers what they hold. With at most t stores from after the retirement, it is refused if a peer has a retired store, or if more than t old parties
  cannot say. The refusal names the steps that repeat the change. A restored store from between the seal and the retirement becomes "recovering" before it can learn the retirement, so it never counts as a later one.
- A restored retired store is erased only when its party lacks no input and no result, and none is proven lost. That also covers a later backup of a party that was still incomplete.

**Rejected.** Resharing the old stores into the running epoch would keep both sets of backups, but needs a retired epoch to run again from a log that may precede its seal.
The at most t later stores add no result to it. Refusing whenever at most t stores are later would demand the option from clusters that have no other backup.

**Tests.** `one_backup_from_after_the_retirement_erases_no_earlier_one` and the three tests after it.

**Cost.** After a change of the parties the command needs running peers, and waits up to 20 s for those that could matter. A party that restores a retired store needs space for both stores
until its repair ends, and keeps that store while any result of the cluster is lost. Repeating the change forgets the jobs that only the later backups know.
