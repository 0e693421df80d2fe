# One job order and one memory budget

All runs here used the optimized development profile on a shared 32-core machine with a load average of 60 to 230, once each.
The bytes and the memory are usable, though load raises both. **The waits are not, so no gain or loss of time is established.**

## Problem

The engine admitted stages by a rank that grows with the layer, and the preparations were ordered by due time. Each had 512 MiB, and
masks, early input shares and the dealt stock came on top. Three exceptions kept the two orders from blocking each other, and
one of them left the bundles without a bound. `hourly` peaked at 1.04 to 1.23 GB, and a party received 38.9 to 40.6 MB per job.

## The order and the budget

| question | rejected | chosen |
| --- | --- | --- |
| Which order? | The rank of the layers. A job would fall behind the others after its first stage, lose its bundles and start again. | One that is fixed per plan: the due time plus a term for the size. The ranks still order tasks and messages. |
| One admission per job? | A job's stage and preparation together. Stages that grow when the jobs become due would then discard the preparations of later jobs. | Preparations get at most half, and stages what is left. |
| A stage above the budget? | Dropping all preparations for it. | It runs alone when it is first. |

The aim was less code. The three exceptions went, but the change added 85 lines outside the tests, because the budget now counts six uses. Its two
corrections added 26.

`burst --jobs 300` at 7 parties has 300 open jobs and then 300 due ones. All results were correct, and `budgeted_bytes` peaked at 1,073 of 1,074 MB.
While the jobs were open, a party's resident size was about 0.95 GB. **The 1,800 simultaneous uploads then raised it to 1.43 to 1.86 GB**: their buffers have
limits of their own, and the heap keeps those pages.

Two faults appeared only in these runs.

| fault | correction | before | after |
| --- | --- | --- | --- |
| Jobs became due in another order than that of their deadlines, and the first of them displaced the prepared ones. | A preparation is displaced only after 30 s. | 356 preparations for 300 jobs | 300 |
| The first layers of newly admitted jobs ranked before the last layers of earlier ones. | A job that has waited for memory ranks from its admission. | median 63.9 s, slowest 71.9 s | 38.8 s, 71.7 s |

The second row is 120 jobs at 4 parties, 300 Mbit/s and 400 MB, side by side. In the simulator, with links that are not
saturated, it costs a little: 100 jobs end after 10.2 s instead of 9.8 s. Jobs that are admitted together still end together, so the order holds between such groups:
no job of the 300 ended more than 52 positions after its position among the decided plans.

## The peak of `hourly`

A prepared job held 20.5 MB: 10.5 of bundles, 1.0 of their expanded integers, 3.4 of prepared values and 5.7 of masks. Every party peaked at 790 MB
of live buffers, but at 1,000 to 1,229 MB resident. The spread came from the dealers.

| change | its own gain |
| --- | --- |
| The chunks of a blob are not copied into their frames. A dealer's queues held ten copies of each bundle, and larger buffers could not reuse the holes. | up to 200 MB at the busiest dealer |
| The [memory reserve](scheduling.md#page-faults) is gone. The preparations already leave the heap resident. | 100 MB in the heap profile |
| A dealer's integers are not sent. | 29 MB, by count |
| these three together | 1,191 to 1,018 MB |
| Open jobs are prepared about 7 at a time, as before the single budget, instead of up to 15. Measured together with the rule for spare dealers. | 1,018 to 936 MB |

`burst` then peaked at 1,004 MB, and `hourly-cold` at 1,144 MB. The mask cache stays, because deriving it again costs about 0.3 s of the wait.

With dealt randomness, these were outside the budget: the blobs of opened bundles, which no peer can use; the blobs of spare dealers, one per
party each; the segments and checkpoints of waiting jobs; and the stock. The first are now freed, the second are rarer, and the others count.
Spare bundles still do not count.

## Bytes

Counting received frames by type gave 37.4 of 38.9 MB. The guess that direct layers made up the excess was wrong: they were about 1.1 MB.

| change | MB per party and job |
| --- | --- |
| Each `job create` uploaded the counterparty list to every party. Now one client does. | -1.1 |
| With PRSS, a dealer's integers are the secrets of its seeds. The checksums still tie them to the bit planes. | -0.87, by count |
| No spare dealer starts while the bundles of earlier jobs arrive. One loaded run had fetched 17.1 MB instead of 9.5. | -1.3 |

With uploads of 61 bits and coded preparations, `hourly` received 36.3 MB, and 36.1 MB at a peak of 986 MB with seed 2. **That still misses 36 MB.**
In the first run about 1.2 MB were large layers in the direct form, and in the second 1.0 MB were further blobs and snapshots. Both probably come from the load. A run in which 20 jobs became due unprepared, for
lack of CPU time, received 43.2 MB.

`hourly-cold` received 41.9 MB, of which 14.8 were fetched blobs instead of 8.7. The cause was not isolated. Starting no dealer while a claim is
being decided did not help (15.8 MB), and was dropped. The run with seed 2 had that change.

| counted, not built | why not |
| --- | --- |
| A matrix row as two one-hot digits, 36 bits instead of 314 | Their product must be opened, which costs 2.86 times the row. |
| Outer blocks of 64 rows instead of 128 | It halves the merged matrices and their masks, but adds 6% to their traffic and that of the bundles. |
| No merged matrices | It saves 1.6 MB, and adds a round after due. |
| Only 2t+1 senders for a preparation's layers | It saves 40% of their bytes, but a layer would wait for a timer. |
| A party that holds enough bundles never deals | If their dealers die, a restarted party cannot learn their offers, and no claim would reach a quorum. |
