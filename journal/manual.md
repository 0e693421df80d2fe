# Following the shortened manual

The manual went from 88,700 to 49,700 words. A model that had written none of it followed its procedures on real processes, and compared the old text with the new one.
This review is model-labelled. It used the pages of commit df2f2096, the executables of b505bc62 and of release 0.5.0, loopback addresses, and the 20 counterparties of `quorate samples`.
The two largest totals of a report were compared with sums of the files.

## What was followed

| procedure | parties | outcome |
| --- | --- | --- |
| the README's job | 11 | works |
| keys to a first report; a start without the bootstrap; a key in a secrets store and its rotation; a new cluster, also after a change | 4 | works |
| a backup restored over the existing `data/`; a lost host, also after a key rotation; a failover to a new address while the old process runs | 4 | works |
| more than 2t damaged disks: with one intact disk, with none, and repeating a change from earlier backups | 4 | lost data, see below |
| adding a bank and a party, rotating a client's and a party's key, replacing a lost key, removing a party and a bank, with an open job and a series | 7 to 8 | works |
| a restatement, an amendment, a late input, a report set, minimum holders, an export and a proof | 4 | works |
| the common stop from 0.5.0 with an open job and a running series, the way back, and a second upgrade, in both randomness modes | 4 | works |
| with dealt randomness: that upgrade, a new key, a new bank, then three restored disks | 4 | works; an input that only the intact disk had is in `lost_banks`, and can be submitted again |

Not followed: the systemd unit, containers, `deploy/install`, rolling upgrades from 0.6.0, and the Python, HTTP and program pages.

## What the pages got wrong

No run showed a wrong result, or a loss that the program caused. The first two errors were in the long manual too.

- **The recovery from more than 2t damaged disks destroyed saved data.** Its first step had every bank restore its backup, also one with an intact disk.
  With three damaged disks of four, that lost two saved inputs and a finished job. When the fourth bank kept its `data/`, all three survived, whether the others had backups or empty disks.
- **"Back up the new key" saved the old one.** After a party's `key rotate`, and even after `roster status --wait`, `identity.key` is the old key until the old store is erased.
  A host that was lost later could be restored only from a copy of `identity.key.next`.
- A fifth party raises t from 1 to 2, so the slack falls from 1 to 0. Replacing a lost key then waits without end, because it needs all five old parties.
- After a repeated change of the parties, a job stayed `running` until the banks approved again.
- `accept-data-loss` after a change is refused unless the other parties run.
- Nothing told an operator to make a backup after deleting those from before a change, or to delete `party.state` on the old host of a failover.

## What the cut had dropped

The threat model, deployment, operations, failover, and the design pages on registers, jobs, continuity and privacy were compared. These statements were restored or weakened again:

- A party verifies only that *some* member without a party has signed a definition or an amendment. The creator's role is checked where a request arrives.
  An amendment now needs the signer of the first definition (`a_claimed_amendment_counts_only_with_the_signature_of_the_creator`).
- Beyond t damaged disks, and after `accept-data-loss`, a removal needs fewer than t+1 holders.
- A rolled-back party counts toward the limit until it has verified what it has learned. The argument for two processes needs a common peer that has kept its disk.
- A party's identity yields what it has dealt. Message sizes depend only on the plan and the revealed comparisons.
- `--wait-for-deadline` prevents an early closing, and a safe stop needs the other parties to have rejoined their jobs.

## Remaining work

- `job status` should name the banks whose approval a job's inputs wait for. It shows `running` and no cause.
- `roster status` ends with the current `roster fingerprint` directly below a pending change, while `roster propose` prints the pending one under the same label.
