# Prepared chunks, on several cores

## Problem

5,000,000 rows took 65 s on one machine and 68 s on separate ones, against a target of 28: 179 hops, 2.1 GB and 18 s of computing on one core followed each other.
[The earlier entry](concurrent-chunks.md) chose prepared chunks, with a preparation, a spool file and a sub-job per chunk.

## Options

Only the last row was built. The others are estimates for the time after the inputs.

| design | job time, s | why not |
| --- | --- | --- |
| a sub-job per chunk, each with its own preparation | 11 | It overlaps hops, bytes and computing. But claims, the spool, the input sums, progress and the memory budget all assume one preparation and one plan per job, and the binding would need a new model. |
| one job, with a pipeline of prepared steps | 24 | Three chunks in flight take the memory of a batch, and `chunks + 2` stages of four rounds have more hops than three batches of nine. |
| one pivot for all chunks, from a sample in each | | The survivors per chunk would show where the large totals are. One sample over all rows costs `rows * draws`: 160 GB of additions. |
| a shuffle of all survivors, without a second filter | | It saves 7 rounds, but is quadratic in about 80,000 survivors. |
| **one preparation of several stages, batches of chunks, and a thread per chunk** | **17** | |

What decided it: all prepared values of 5,000,000 rows are only 318 MB, so nothing has to be streamed from the spool. The claim, the binding and the spool file stay as they are, and so does their model.

## What was built, and what each part gains

The counts are from `report_costs -- 5000000 200 11 3 0 1 0 3 1`.

| change | before | after |
| --- | --- | --- |
| prepared chunks: rounds and MB opened in the wait | 77; 530 | 28; 136, and 35 rounds with 482 MB ahead |
| a prepared selection, whose keys are published under a mask of bits | 28; 10.5 | 15; 5.5 |
| subgraphs on threads: seconds of the due job before a round's shares can leave, one party alone | 12 s of CPU time | about 4.5 |
| the dealers' integers are derived by the due job: MB of the preparation | 554 | 436, for 0.9 CPU s in the wait |
| a long input's keystream on up to 8 threads: seconds that the job waits for its inputs | 2.7 | 0.9, on separate machines |
| a preparation's result is a slice of its encoding and of its spool file: copies at a load, by count | 3 | 1 |

The machine finds the subgraphs itself, as the connected components of a stage, so the unprepared pipeline gets them too. Each has its own check accumulator, and their sums equal the serial ones.

`quorate-bench SCENARIO --jobs 1 --counterparties 5000000 --rounds 1`, release profile, 11 parties on 32 otherwise idle hardware threads, **one run each**. The first row is from the earlier entry, on a machine of the same kind.

| run | wait, s | job time, s | hops | MB received in the wait; in all | CPU s in the wait; in all | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 65.4 | 51.2 | 180 | about 2,100; 2,301 | 43.1; 46.7 | 1,230 |
| `hourly --lead-time 55s` | **30.4** | 17.1 | 70 | 858; 1,788 | 26.7; 43.7 | 1,539 |
| `hourly-cold` | 44.8 | 31.3 | 139 | 2,109; 2,267 | 40.5; 41.0 | 1,421 |
| `slow-disk --sync-delay 0s`: exactly 2t+1 parties | 84.1 | 16.6 | 50 | 943 | 26.8 | 1,412 |
| `hourly-faults --slow-bank-mbit 1000`: a kill and freezes | 71.0 | 20.6 | 57 | 862 | 23.1 | 1,514 |

Under faults the job keeps its time, but **about 65 and 50 s pass before it is due**. The earlier code was not run under these faults.
The cause was a false alarm of the link's rate limit (slow-downlink.md): with 5e03767e, 3 million rows at exactly 2t+1 parties take 29.5 s and not 71.5, one run each. These two rows were not measured again.
A million rows took 8.0 s and 851 MB at 11 parties (7.4 and 671 before), and 45.7 s with 244 hops at 16 (47.4 before).

On separate machines, one run each: **32.0 s** with 70 s of lead time, and 58.2 s with 4 s, against 68 before. The first had 3.4 s before its first request, 11.4 s of uploads, 10.0 of pieces,
6.1 of computing (9.5 on the slowest host) and 0.9 for the inputs' sum. Its preparation took 36 s. **The target of 28 s is missed.**

On one machine the preparation takes 24 to 28 s. Of the 30.4 s, 4.0 precede the first upload, 9.3 are uploads, 9.1 pieces and 7.7 computing.

## What failed, and wrong guesses

- **The first version was never prepared ahead.** Its 554 MB exceeded half of the memory budget, so it waited for the first input. A test now bounds the size.
- **A large k fell off a cliff.** The prepared compaction tests every group against every survivor. With k=5,000 one chunk took 220 to 580 MB, and ran alone in its stages.
  So the unprepared pipeline, which was to be deleted for PRSS, stays for a k above 2,048. Between 200 and that, a batch shrinks from 7 chunks to about 3.
  I also blamed it for the shuffle of all rows at k=10,000. That has an older cause: a specification may name chunks only if they also have a shape with dealt randomness.
- **Scoping the variables was not enough.** Prepared masks and the PRSS key's summand had no scope, so all chunks would have shared them. Two tests check each: the rank of all published masks, and the totals that the dealers' coalition sees.
- I expected the peak memory in the due job. It was first at the end of the preparation, 1,630 MB, where two buffers of over 300 MB fit no gap of the heap. The allocator now releases free pages before such a buffer, and that phase stayed near 1,000 MB in samples 2 s apart.
- The client's 4 s are flat: 35% are cache misses in the table of IDs, and nothing else exceeds 4%. They were not changed, apart from the mask's keystream.

The dealt step `Extract` was attacked with corrupted summands and planes, equal amounts in all chunks, and overflowing totals. Nothing was found.

## Remaining steps

1. Find what delays inputs of 40 MB while parties are down.
2. **The resident size exceeds the budget by up to 470 MB**, in the due job. The counted uses stay within it. The likely excess is the previous stage with its index lists, 40 MB layers in pieces, and free pages; they were not separated.
   `MAX_STAGE_BYTES` trades about 130 MB for 18 hops.
3. A band in `select_groups`, or indices that the machine computes, would make the compaction subquadratic. That removes the unprepared steps for PRSS, and 0.2 s of building per batch.
4. Derive the masks of a stage's first round while the previous stage's last round travels: 1.7 s.
5. Nothing overlaps the 5 s of bytes and 7 s of hops with each other. That needs sub-jobs, or two layers in flight.
6. Match the IDs on several threads, and read the list while the file is parsed: about 1 s each.
7. **16 parties still miss their target.** Prepared gadgets with dealt randomness would need 700 mask bits per row as bytes in the spool. Smaller steps: the sixth round of a cycle serves only the sample, and
   four of the five prime stages exist only to bound their memory.
