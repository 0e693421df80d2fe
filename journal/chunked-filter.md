# Long lists in chunks

## Problem

Every stage covered all rows. One run each of `quorate-bench hourly --jobs 1 --seed 7` at `184a4f78`, with 11 parties on a busy host:

| rows | received, MB | peak memory, MB | CPU, s | wait, s |
| --- | --- | --- | --- | --- |
| 400,000 | 157 | 427 | 4.8 | 6.8 |
| 1,000,000 | 548 | 1,152 | 15.8 | 24.9 |

By `report_costs`, a million rows opened 99 MB in the preparation, whose stage took 402 MB, and 26 MB after it. At 16 parties they opened 130 MB. There the conversion took
451 MB beside a segment of 557 MB, the compaction 611 MB, and the bundles 415 MB.

The floor of the traffic at 11 parties is about 430 bytes per row: 88 of inputs, 30 of bundles, and 2.86 for each of 108 opened bytes. That is 17 s for 5,000,000 rows at 1 Gbit/s.

## Options

Only the last row was built. The others were judged on paper.

| design | why not |
| --- | --- |
| one job per chunk, and one that merges their results | It would use several cores and overlap all hops. But the merge needs agreement on each chunk's attempt, and retention, repair and resharing would all see the hidden jobs. |
| prepared gadgets per chunk | A preparation for all chunks grows with the list. One per chunk takes 21 rounds each, and opens 125 bytes per row instead of about 100. |
| one pivot for the whole list, in two passes | All totals stay in the snapshots between the passes. |
| a pivot from a public sample, or from the earlier chunks | The number of survivors would depend on the amounts. |
| a whole top k per chunk | 12 more rounds per chunk, in stages of unknown size. |
| **a filter per chunk in a pipeline, and one selection among all survivors** | A chunk adds 6.25 rounds at t=3. |

A chunk never draws a second sample, so the sequence of the stages is fixed, and dealt segments can be forecast. That about doubles the candidates.
With PRSS there are t+1 dealers instead of t and a key, so both modes share one conversion. With dealt randomness the extraction takes the most dealers, which at 16 parties
shrinks a party's shares of the bundles from 415 to 184 bytes per row.

[Scaling](../docs/performance.md#job-size) has the result. Five million rows miss 45 s because a stage computes on one core, and its hops, transfers and computation hardly overlap.
Dealt chunks have 65,536 rows: with twice as many, 16 parties peaked at 1.6 GB for a million rows, in runs that failed as below.

## What failed

The circuit was exact in cleartext and with PRSS at once, but every dealt job failed its certificates. The hash of a snapshot's masks assumed that they all have the field of the last stage,
and the pipeline carries bits across a prime stage. Published variables now have no mask, and such a stage repeats the previous hash.

## Faults

A model-labelled review found no mask that covers two values, and no revealed value that depends on the amounts. On four processes with dealt randomness and 200,003 rows,
nine jobs were exact: without a fault, and with kills, a change of the quorum, a lost disk or a restart of all parties while they ran.
The same nine were exact in a build with a `RETRY_PROBABILITY` of 0.5, in which jobs took up to five retries. No test in the repository forces that retry with dealt randomness.
