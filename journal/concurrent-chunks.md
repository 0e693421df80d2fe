# Shortening the wait for a long list

## Problem

On separate machines 5,000,000 rows take 68 s, against a limit of 18 and a target of 28 ([the trace](where-the-time-goes.md)). After 12 s of uploads, 179 hops follow each other:
18 s of computing on one core of 8, 19 s of bytes and 18 s of latency. A million rows took 20 s at 11 parties and 51 s at 16, and should take 0.45 times that.

Counted by `report_costs` for a million rows, k=200:

| design | rounds in the wait | opened in the wait, MB | largest stage, MB |
| --- | --- | --- | --- |
| 11 parties, 5 chunks | 74 | 111 | 213 |
| 2 chunks | 54 | 108 | 237 |
| 1 chunk | 44 | 110 | 498 |
| **prepared, without chunks** | **17**, and 7 ahead | **26**, and 99 ahead | 240, and 402 ahead |
| 16 parties, 16 chunks | 190 | 136 | 169 |
| **the same with a fifth step** | **147** | 147 | 169 |

`perf` of 11 parties at a million rows in 5 chunks, as shares of the compute threads: keystreams in the prime field 27%, binary keystreams 16%, linear combinations (the check, the code and sums) 10%,
matrix products 5%, gathers by index lists and building those lists 6%. Nothing else exceeds 3%. In the prepared job, 90% of the computing precedes the first round of a stage, where no transfer overlaps it.

## Options for 5,000,000 rows

The times are estimates from the trace's rates: 700 Mbit/s, 0.1 s per hop, and 12 s of uploads before the job.

| option | what it removes | estimated wait, s | cost |
| --- | --- | --- | --- |
| a. groups of chunks as sub-jobs | Computing, bytes and latency overlap. Committees of 8 cut the 309 bytes per row to 157. | 34; 24 with committees | Two groups double the stage memory, or halve the chunks and keep the hops. The merge needs agreement on each group's attempt, and a committee of 8 hands off at the second freeze. |
| b. a window of layers in one stage | the same overlap, without sub-jobs | 34 | Transcripts, tags, progress, catch-up and replay all assume one sequence of layers. It removes no byte. |
| c. several cores, and layers in slices | up to 13 s of computing; one latency per coded layer, 7 s | 48 | Half of the computing is in instructions of under 0.1 ms. The second latency stays, because a round needs the whole previous one. |
| **d. prepared chunks** | 85 of the 111 opened bytes per row, and the conversion's rounds | 12 + 5 × (2.0 of hops + 0.9 of bytes + 1.5 of computing) + 2 = 36 in turn; **about 26** in a pipeline | 500 MB of spool, and a minute of lead time. Without that time it opens 13% more than today. |

**Only d removes bytes without giving up spare parties**, and it needs no new agreement beyond the binding of a preparation. So it is the design.
At a million rows d needs no chunks at all: they had been chosen there for memory alone.

## What was built

- **A list of up to 2^20 rows is prepared**, if t is at most 3. Its preparation had cached 236 MB of masks, which the memory budget then refused to keep. It now stops at 40 MiB, and the peak is 670 to 850 MB, against 1,152 when the chunks were introduced. The limit was not measured alone.
- **Dealt chunks have a fifth step.** The extraction from 8 dealers made the conversion 9 rounds long, while the other steps took 5 at most. The new step stores the two summands under fresh masks, which opens 12 more bytes per row.
- A list has as few chunks as their size allows, instead of at least five. At 1,100,000 rows that saves two cycles and a prime stage, by count.

`quorate-bench hourly --jobs 1 --counterparties 1000000` on 32 otherwise idle hardware threads, one run each, before and after. Both builds had `lto = "off"` (see below), which slows the prepared job most.

| run | wait, s | hops | received in the wait, MB | CPU in the wait, s | peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| 11 parties | 21.3 → 16.4 | 111 → 28 | 430 → 169 | 10.7 → 12.9 | 516 → 849 |
| the same, `hourly-cold` | 20.5 → 21.9 | 106 → 37 | 461 → 466 | 11.1 → 18.6 | 498 → 758 |
| 16 parties | 55.4 → 47.4 | 322 → 239 | 1,757 → 1,799 | 23.6 → 25.1 | 1,248 → 1,280 |

With the release profile, after the change, one run each at 11 parties. Release 0.5.0 took 19.6 s for a million rows, and 61.4 s for five.

| run | wait, s | job time, s | hops | CPU in the wait, s | peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 rows | **7.4** | 4.8 | 26 | 4.0 | 671 |
| the same, `hourly-cold` | 12.2 | 9.6 | 37 | 7.7 | 833 |
| 5,000,000 rows, whose stages are unchanged | 65.4 | 51.2 | 180 | 43.1 | 1,230 |

With exactly 2t+1 parties (`slow-disk --sync-delay 0s`, on a busy host), a million rows waited 13.9 s against 7.8 s without faults, a ratio of 1.8.

## What failed, and wrong guesses

- **Keystreams on several cores gained nothing.** The commit "Derive the randomness of a large stage on several cores" divides each PRSS vector of a stage of 64 MiB or more among up to 8 threads.
  The job times of the three runs above became 4.6, 9.6 and 51.5 s, for 6 to 21% more CPU time, so the next commit removes it. The likely causes: eleven parties shared 32 hardware threads, and the keystreams of
  later rounds already overlap the transfers. It may gain on separate machines with idle cores; try it there before building any more of option c.
- One chunk of a million rows would have 44 rounds, but its compaction takes 498 MB. I blamed the selectors, which the schedule stores a round ahead, and stored them late. The estimate did not
  move. The memory is the index lists of `test_prefixes`: 8 bytes per group and slot of the band, which grows as `rows^1.5`. So chunks stay at 2^19 rows.
- A first comparison was built with `lto = "off"` to save time. That also turns off inlining between a crate's own code units, and the iterators of `sum_rows` and `Translation` became calls.

## What followed

[Prepared chunks](prepared-chunks.md) were built, as one preparation instead of one per chunk. That entry has the remaining steps.
Not tried: sending the 3 spare copies of each piece only after a delay, which would cut 2.86 bytes per opened byte toward 2.0.
