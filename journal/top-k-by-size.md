# The top-k algorithm for each cluster size

From 14 parties, most reports now [filter first](filter-first.md#the-choice-of-the-algorithm). This model chooses for the others.

## Problem

The shuffle applies t+1 permutations, and with dealt randomness every shared bit of a mask or an input
takes a byte. The radix select opens 105 to 110 MB in 56 to 59 rounds at any size.

## Choice

The creator's client estimates a party's traffic for the radix select and for each shuffle network, and
takes the least. The choice is part of the specification. With PRSS it is always the shuffle
(`top-k.md`).

The estimate is `1.5 x input bytes + factor x opened bytes + 2 MiB x rounds`. The factor is 5.5 for
integers and 11 for bits, from the traffic below. Inputs weigh more than their size because they are
also written and retained.

Storage comes first: a candidate whose input shares exceed 40 KiB per counterparty on all parties together
is taken only if every candidate does. Thirty jobs of 40,000 rows then take under 50 GB, and a week of
hourly jobs at most 17 GB per party at 16 parties. For 40,000 rows the result is the shuffle with 5 stages
up to 16 parties, with 7 stages up to 20, and the radix select from 21. The choice is bold below.

## Measurements

One run each of `quorate-bench single --rounds 1 --parties N` with `--radix-select` or
`--shuffle-stages S`, on an otherwise idle Zen 3 virtual machine with 32 threads. The commit is `c6834f6`,
except in the row marked *, which is from `8a3d122`. Figures are per party. Traffic and CPU include the time
before due, but traffic excludes the upload of the party's own bank, which is most of the shuffle's disk
column.

| parties | algorithm | job time, s | from the first submission, s | sent, MB | CPU, s | disk, MB | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | **shuffle, 5 stages** | 7.3 | 11.7 | 171 | 3.0 | 108 | 348 |
| 16 | shuffle, 7 stages | 9.3 | 12.9 | 211 | 3.2 | 78 | 287 |
| 16 | radix select | 14.7 | 16.3 | 533 | 5.3 | 43 | 456 |
| 22 | shuffle, 5 stages | 8.9 | 15.1 | 239 | 4.2 | 144 | 369 |
| 22 | shuffle, 7 stages | 12.3 | 17.2 | 301 | 4.7 | 103 | 371 |
| 22 | **radix select** | 15.7 | 17.4 | 566 | 6.3 | 45 | 443 |
| 31 | shuffle, 5 stages | 11.5 | 20.5 | 332 | 6.2 | 198 | 428 |
| 31 | shuffle, 7 stages | 16.1 | 23.2 | 433 | 7.2 | 140 | 460 |
| 31 | **radix select** | 16.6 | 19.4 | 587 | 7.4 | 47 | 478 |
| 40 | shuffle, 5 stages * | 13.7 | 28.0 | 469 | 7.0 | 263 | 650 |
| 40 | shuffle, 7 stages | 18.6 | 29.5 | 561 | 8.4 | 187 | 526 |
| 40 | **radix select** | 16.6 | 21.7 | 607 | 8.3 | 50 | 513 |

Three jobs at once at 31 parties (`burst --rounds 1 --jobs 3`, `8a3d122`), with traffic and CPU per job:

| algorithm | median, s | slowest, s | from the first submission, s | sent, MB | CPU, s | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| shuffle, 5 stages | 13.7 | 16.2 | 38.4 | 358 | 4.7 | 883 |
| **radix select** | 23.2 | 30.6 | 27.9 | 586 | 5.3 | 911 |

From 22 to 31 parties the choice gives up speed for storage. The shuffle ends 5 to 7 s sooner after due, or
14 s for the slowest of three jobs, and sends less even with the upload. But at 31 each party would retain
about 190 MB of input shares per job against 8 MB: 31 GB for a week of hourly jobs, and 170 GB for the 30
jobs of `rolling-restart` on one machine. Commit `04a2299` chose by traffic alone, and so took the shuffle
up to 31 parties.

At 40 parties the shuffle ends 3 s sooner after due, but 6 s later from the first submission, and with the
upload it sends more. It was not measured at 64 or 100 parties, where it takes 75 and 107 rounds. Several
jobs at once were measured only at 31, and 17 to 21 parties not at all.

## Earlier estimates

The first estimate counted input bytes once, and the second three times. The second chose the shuffle with
7 stages at 16 parties (11.0 s), and the radix select at 31 (21.0 s, against 17.6 s for 7 stages). It had
not been compared with 5 stages there, and the shuffle then waited for the segment of every comparison
stage.

## One cost model for both modes of randomness

`--all-totals --round-to` took a party 15.6 CPU s at 40,000 rows, 27 at 60,000 and 3.6 at 66,000. With PRSS a report filtered first whenever it could,
and the filter's shuffle is a matrix product that grows with the square of its rows. The model counted no computation, and was not consulted with PRSS.

Those three times give 0.29 s per 10^9 multiplications and 0.04 s per opened MB, so 50 multiplications now count as one sent byte. These are counts of
typical runs with rounding, at 11 parties:

| rows | k | filter: opened MB, 10^9 multiplications, largest stage in MiB | full shuffle | chosen |
| --- | --- | --- | --- | --- |
| 2,000 | all | 3.2, 0.9, 13 | 2.0, 0.3, 9 | filter, for its 7 fewer rounds |
| 8,000 | all | 10, 2.9, 34 | 13, 0.3, 89 | shuffle |
| 40,000 | 2,000 | 12, 2.6, 38 | about 21, 1.4, 120 | filter |
| 40,000 | all | 65, 44, 198 | 43, 1.3, 120 | shuffle |
| 200,000 | 20,000 | 88, 39, **1,376** | about 80, 3.2, 139 | shuffle |

The last row is a second cliff, which nobody had reported. A stage above 600 MiB, or 250 MiB with dealt randomness, now ranks a candidate last.
Counting builds every stage, which takes 0.1 to 3 s. So reports of up to 1,024 rows and those in chunks are not counted, and the parties compare only the filter with the default network.

**The shuffle's comparisons.** At 16 parties the shuffle was chosen already, and a party still needed 1,522 MB. A stage had up to 2 million comparisons, to save rounds, and a party holds
several segments of 100 bytes per comparison. Fewer pivots per stage also need fewer comparisons in all. For all of 40,000 rows:

| limit per stage | parties | opened MB | rounds | largest stage, MiB |
| --- | --- | --- | --- | --- |
| 2,000,000 | 11; 16 | 54; 64 | 35; 46 | 240; 348 |
| 1,000,000 with PRSS; 400,000 with dealt randomness | 11; 16 | 43; 41 | 35; 50 | 120; 86 |

**Measured** for all totals with rounding, in single runs on a busy machine, per party:

| parties | rows | CPU s before | after | peak MB before | after |
| --- | --- | --- | --- | --- | --- |
| 11 | 40,000; 60,000; 66,000 | 15.6; 27; 3.6 | 3.1; 3.8; 3.5 | up to 1,180 | up to 355 |
| 16 | 40,000 | | 5.6 | 1,522 | 808 |

The 60,000 rows take a network of three stages and the 66,000 one of five, which has fewer multiplications and more rounds.

**Not built.** A sort still has all rows in its first stage and in its rounding stage, at 1.2 kB per row with PRSS and 2 kB with dealt randomness. So it exceeds the default budget from about
600,000 and 200,000 rows. It needs the shuffle, the comparisons and the rounding in chunks. A client cannot refuse such a job, because it does not know the parties' budgets.
