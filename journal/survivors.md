# From the filter's flags to the top k in seven rounds

## Problem

With the gadgets of [dealt randomness](filter-first.md), the count, the compaction, the shuffle and two comparison stages take 12 rounds, and open
over 1.1 MB after due. A round costs about 96 ms. PRSS has a preparation, so products of masks can be computed before the inputs arrive.

All sizes are for 40,000 rows, k=200 and 1,250 survivors. They are counted from compiled stages, or marked as estimates. Only the chosen options were built.

## What each gadget gains

| gadget | rounds before | after | prepared, kB | due, kB |
| --- | --- | --- | --- | --- |
| count per row | 2 | 1 | 180 | 90 |
| compaction and shuffle | 3 | 2 | 900 | 130 |
| partition | 4 | 2 | 670 | 70 |
| last bucket | 3 | 2 | 170 | 130 |

## Nonzero masks

The counter needs 40,000 uniform nonzero elements of GF(2^16) with their inverses. In 70% of jobs a draw or its cofactor is zero.

| option | cost, estimated | verdict |
| --- | --- | --- |
| a preparation of two stages, with a reveal between them | one more check before due; snapshots, handoff and catch-up inside a preparation | not needed |
| reveal the products in the due job | 160 kB move from the preparation to the wait | rejected |
| the dealers supply the masks | 0.45 MB more received | rejected |
| add 1 to a zero mask | a bias of 2^-16 per row | not sound |
| **publish the products, invert them locally, and patch the zeros when due** | 5 kB | built |

A spare draw replaces a zero one in place. Skipping it would shift all later draws, and the one-hot bytes are prepared only at fixed boundaries.

## Slots

The plan was a prepared one-hot vector of each mask's logarithm modulo 51, rotated by the public prefix: 80 prepared bits and 51 gathered elements per row.
Its Fourier transform has one byte per cyclotomic coset, so it takes 64 bits, and the rotation is 7 products with public bytes.

The plan also moved differences of adjacent keys, and ended in a prefix sum. Differences of the codes are the same sum by parts. They take 7 planes instead
of 77, and the cells hold the keys themselves.

A modulus of 17 would save 160 kB in the preparation. Its groups hold one survivor on average, which costs an estimated 350 kB more after due.

The groups' starts were to be prepared one-hot vectors modulo 3,855. Testing both bytes of the mask in the compaction's first layer opens 17 kB instead of 130 kB,
has no limit of 3,855 survivors, and lets the group size follow the revealed count.

## Shuffle

| option | rounds | estimated cost | verdict |
| --- | --- | --- | --- |
| the dealers' networks on the keys | 6 | 190 kB due | too slow |
| publish the compacted keys, then gather by one-hot digits | 2 | 410 kB prepared for the mask | no better than the last row |
| expand the matrix when due | 1 | 300 kB due | a prepared byte costs half as much, and is outside the wait |
| **a prepared matrix for the typical count** | 1 | 520 kB prepared | built |
| **scatter by two one-hot digits** | 2 | 70 kB prepared; about 1 MB due with the digits | built, for more survivors and for long lists |

Publishing only the occupied cells would need a reveal in the compaction's round, and a stage boundary that the compacted keys cannot cross without an opening.
Publishing all cells costs 7 kB more, and 120 kB of unused digits. So no new kind of reveal was needed.

## Pairs

The low half of a comparison needs the sum of `E_d * g_d`. Storing one coefficient per monomial of the public bits, instead of every product of masks, takes 25 bits
for five positions instead of 37.

The last bucket's size is known only one round before its results, and a round multiplies four masks at most. Preparing all products for a bucket that 99.5% of jobs
stay below would take 1.7 MB. Four products of two masks per pair take 80 kB, and bring every other product within that round.

Reordering the one-hot digits by the published key takes 1.7 ms as an operation of the machine. Index lists or conditional swaps were estimated at 5 to 8 ms.

## A second attempt

A build that rejected a quarter of all survivor counts, and failed the overflow check of another quarter, ran 6 jobs on real processes. All results were right.
The median wait was 3.0 s and the longest 16 s, and a job took 86 MB on average, because a retry sends every layer in the direct form. So retries must stay near one per million jobs.

## CPU

Milliseconds per party for the whole circuit on shares, at 11 parties, on a loaded Zen 5. Repeated runs differ by up to 20%, and none was timed on an idle machine.
The evaluation first took 118 ms, of which AES had about 50.

| change | before | after | kept |
| --- | --- | --- | --- |
| one gather per plane instead of one per chunk, and an overflow test without transpositions: the shuffle's stage | 13.3 | 6.8 to 8.9 | yes |
| GFNI for packed shares: their products, conversions and spreading | 14.2 | about 9 | yes |
| one schedule for the memory estimate and the evaluation | 9.4 | 4.7, by omitting one of two equal calls | yes |
| views read in their packed form | | no measurable change | yes |
| sums by key in registers, or in blocks of rows | 4.3 | 4.2; 4.8 | no |

In real parties, building and scheduling the stages took 48 ms against 17 ms in a loop, because of page faults and cold caches. Page faults in the compute threads took 82 ms per job
over the first 10 jobs. In a later burst of 30, those threads took 121 ms per job during the wait, three times the due stages' time in one process with cached masks.
