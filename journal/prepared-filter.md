# Filter first with PRSS: from the inputs to the flags in seven rounds

## Problem

With PRSS, release 0.3.0 shuffled all 40,000 rows to find 200. That took 19 rounds after due, 10.5 MB of bundles, and 5.6 + 3.1 MB of openings before and after due.
A round costs about 96 ms, and computation between rounds was 2% of the wait, so faster kernels could not help.

Sizes are for t=3, 40,000 rows and k=200. They are counted from compiled stages, or marked as estimates.

## Whole circuits

| circuit | rounds after due | bundles, MB | opened before due, MB | after due, MB |
| --- | --- | --- | --- | --- |
| the full shuffle with its preparation | 19 | 10.5 | 5.6 | 3.1 |
| [filter first](filter-first.md) with the gadgets of dealt randomness | 26 | 2.5 | 0 | 5.7 |
| the same with the shuffle's prepared conversion, estimated from the stages of both | 23 | 1.9 | 2.0 | 3.7 |
| **prepared gadgets** | 14 | 2.2 | 6.1 | 1.3 |

The third row opens 1.7 MB less in all, but was not built: it waits nine rounds longer, and a prepared byte travels to 2t+1 parties only, outside the wait.
Dealt randomness keeps its gadgets, because there a prepared product must be dealt and opened like any other.

## What each gadget gains

| gadget | rounds before | after | due bits per row before | after | prepared bits per row |
| --- | --- | --- | --- | --- | --- |
| conversion without opening the totals' bits | 3 | 0, beside the sample | 96 | 43 | 220 instead of 148 |
| sample fetched from `c`, beside the conversion; pairs in two rounds | 4 | 4 | | | |
| filter by local chains | 3 | 2 | about 94 | 46 | 64 |

[The selection among the survivors](survivors.md) saves the other five rounds.

**Conversion.** The first plan published all 61 bits of each total, and prepared 80 products of their masks for the filter. Publishing only the borrows takes 60 more prepared bits per row,
and about 50 fewer after due. Digits of 2 bits would save 100 prepared bits and cost 50 due ones; digits of 4 bits would cost 170 and save 15 (estimates). The borrow network publishes
about ten states that it also opens. A network built for publication was estimated to save 1% of the traffic, and was not built.

**Sample.** Fetching `c` first and converting the draws afterwards needs five rounds instead of four. Doing both in one sum of products needs, for each digit value of `c`, the sum of the
offset vectors of the rows that have it. As a matrix product that is 4 billion multiplications, an estimated 40 ms of the 96 ms gained. The rows' digits are public, so the machine got an
operation that adds each row to its bucket: 126 million bytes of XOR. A 4-bit digit has exactly eight wires, so one byte-wide sum computes them all.

The pivot's digits for the filter come from a table of their own, 8 kB. So the digits of the pairs need no alignment with the filter's.

**A second sample.** With 256 draws and rank 6, 0.3% of jobs would repeat, which is one burst of 30 in twelve. A repetition needs a new preparation. The limit is therefore one in a million, for which
the cost model chooses 384 draws, rank 12 and a capacity of 3,915. The indices come from prepared masks, so the dealers no longer supply them.

**Short lists.** PRSS generates at least 4,096 bits per opening. Below that length, the digits and the carry-save adders share their openings, which removes 330 of the 744 openings of a preparation for 300 rows.

## Measurements

`quorate-bench hourly --rounds 1 --seed 5`, three alternating runs of 7cb18be2 and b018b84d on an idle 32-core EPYC. The later commit also computes preparations on 2t+1 parties, and adds inputs as they arrive.

| | before | after |
| --- | --- | --- |
| wait for one job, s | 3.10, 3.09, 3.04 | 2.46, 2.53, 2.46 |
| wait for 30 jobs, s | 6.24, 6.25, 6.13 | 5.88, 6.33, 5.82 |
| received per party and job, MB | 39.1, 38.6, 38.7 | 18.4, 18.0, 18.2 |
| CPU per party and job, s | 0.84, 0.77, 0.75 | 0.56, 0.56, 0.53 |

The burst gained much less than its due bytes suggested. It is bound by CPU on one machine, and the due job's evaluation fell only from 139 to 124 ms in a loaded development build:
local polynomials replace openings, but read five times as many planes.

The top 200 of a program take 20 rounds after due instead of 37.

## What was deleted

The full shuffle lost its preparation and its sample. It remains for reports that would shuffle over 65,536 rows, which needs a k in the tens of thousands; the default policy allows 1,000.
There the deleted parts did win: the top 60,000 of 400,000 took 27 rounds and 89 MB after a preparation of 41 MB, and now take 30 rounds and 130 MB without one.
That did not justify a second sample, a second prepared conversion and their privacy arguments.

## Not built

Stages cover all rows, so the preparation of five million rows would need 2 GB. Chunks within a stage would not help, because the masks of one round are read in the next.
That size needs a preparation of several stages, and a bound on the cached masks.
