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

## The job times of `mixed`

The slowest job of `mixed` took 12.7 s, against 8.8 s in 0.1.0. The first guess was that the budget left jobs unprepared. The evidence
points to CPU contention on the host instead. **No 11-party run had the host to itself, so the 10% limit is neither confirmed nor refuted.**

Each cell is one run of `quorate-bench mixed --skip-reference --rounds 1`, with release builds unless noted. Builds, simulator
sweeps or other benchmarks shared the 32 cores.

| median and slowest job, s | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| seed 1 | 2.13, 8.77 | 4.53, 12.72 |
| seed 2 | 12.44, 32.89 | 3.86, 12.34 |
| seed 3 | 10.30, 32.12 | 3.03, 8.24 |
| seed 1 again; 0.2.0 in the development profile, with the changes below | 7.83, 26.42 | 9.22, 26.67 |
| seed 1 with `--parties 4`, side by side | 1.48, 4.53 | 2.05, 4.46 |

### Causes

| cause | evidence |
| --- | --- |
| The host had no idle core. | By `/proc/PID/task/*/schedstat`, one party's event loop ran for 23 s and waited 23 s in the run queue with seed 2, and 21 s and 20 s with seed 3. In the latter run, the bursts' medians were 3.1 to 3.5 s without an idle core, and 1.8 to 2.3 s with three or more. `nice -n -12` did not prevent it: with `kernel.sched_autogroup_enabled=1`, it acts only within one autogroup. |
| The event loop works per prepared job. | 0.1.0 prepares a job at its first input, and 0.2.0 at its creation, so about 180 jobs have a preparation at once. At 4 parties the loop used 12.4 CPU s against 7.0 s. |
| No layer overlaps the [closing](top-of-the-hour.md#the-hops-of-a-lone-job). | At 4 parties, small jobs take 1.70 s instead of 1.42 s, even in the last burst. That matches two hops, but was not traced. At 11 parties they have 13 layers instead of 15, and `burst --jobs 6 --counterparties 800` takes 1.53 s in both versions. |

| guess | finding |
| --- | --- |
| A burst gets less than 20 s of lead time. | Wrong. Every job waits 20 s between its creation and its first submission. |
| Jobs become due unprepared. | Not the main cause. With `--jobs 150`, all preparations were complete by about the first due time, and the median was still 4.2 s. With seed 3, the first bursts were the slowest. |

Preparations do pause under load, as the 20% limit demands while due stages fill it. With seed 2, the count of complete preparations stayed at 208 for at least 9 s,
and was 268 of 300 when the last burst became due. Its median was 4.0 s, against 2.9 to 5.0 s for the seven bursts before it. Counting only the
stages of open jobs toward that limit was not tried: it would add work while due jobs lack CPU time.

### Changes

The shares are from `perf record` on one of 11 parties, with `--jobs 150`.

| change | share of the event loop before |
| --- | --- |
| A mask cache keeps its size as a running total. Every admission pass had summed every mask of every prepared job. | 11% |
| A pass looks up the holders of a claim once instead of twice, unless a peer leaves it. | 3% in `find_holders`, and up to 5% in key comparisons |

At 4 parties, side by side in the development profile, both together lowered the loop's CPU time from 14.5 to 10.9 s, and a party's from 0.138 to 0.125 s per job.
**The job times did not change**: median 1.84 and 1.82 s, slowest 4.89 and 4.91 s. That host mostly had idle cores.
`Preparations::advance_jobs` still visits every prepared job in each pass. Visiting only the changed ones is the next saving.

## A quorum that needs a small budget

Eight reports of 9,000 rows at 7 parties took 1.9 s, and 12.7 s once the quorum needed a party with 10 MiB. That is about 1.6 s per report, one after another.

| attempt | result | why it was dropped |
| --- | --- | --- |
| A budget of 512 MiB while any peer is unhealthy (`e38c4f03`) | 2.7 s | The host may lack that memory exactly when the quorum needs its party. |
| At least 32 MiB once due jobs have waited 15 s | the simulator's queued jobs end in time | It hides the issue only at the sizes of the tests. |

Both exceed what the operator has set. Within the budget, the floor is the no-fault time multiplied by the number of groups of jobs that fit.
