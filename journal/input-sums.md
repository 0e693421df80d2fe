# Adding up inputs as they arrive

## Problem

The engine read each bank's input as a value of its own. A share of 40,000 amounts has 320 KB, so 1,500 banks took 480 MB per job,
and 250 banks with 400,000 rows took 800 MB. The shares that no cache held were expanded after the job was due.

## Choice

A report is linear in its inputs up to the totals. Each party therefore keeps one running sum per job and counterparty list
(`quorate-protocol/src/inputs/sums`). The engine reads it as the input of the first bank with that list, and applies the row map once per sum.

| case | handling | reason |
| --- | --- | --- |
| A bank replaces its input. | The old input is subtracted. If the plan is decided first, the sum starts again. | The decision deletes the old bundle. |
| An input is carried. | It is added when the job closes. | Most are replaced by a fresh one before that. |
| An input is missing or corrupted. | The party fetches or recovers that input, and adds it then. | A bundle has a digest. A sum has none, so one that peers helped to recover could be wrong without a trace. |
| A plan reads its inputs again. | It gets a new sum from the disk. | The attempt may have failed because the sum was corrupted in memory. |
| Release 0.2.0 or earlier saved the input. | The engine reads it alone. | It may have another encoding. |

The sums of open jobs take at most 10% of the memory budget. The inputs that are being read take 5%, and so do those that are being fetched.

## Rejected

- **Storing the sums.** That saves the expansion after a restart, but adds a write per input, and a stored value that no bank has signed.
- **Summing at the party that receives the upload.** The others would get one vector per party, but an input would be saved at one party only, which breaks P2.

## Costs

The cache of expanded inputs is gone, so a user's program expands its inputs when it is due. That was not measured.

A total must stay below 2^59 hundredths. So the limit of an amount is the largest power of ten that the banks leave room for, and at most 10^13.
A power of ten rarely changes when a bank joins. A set with groups leaves room for 5 rows per group.
