# Report sets

## Problem

The 30 jobs of an hour are mostly one data set seen in several ways. As separate jobs they need 30 uploads per bank,
which take 7.7 s at 10 Mbit/s. Their plans can also differ by one bank, whose amounts are then the difference of two results.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| How do the reports run? | One derived job each. Scheduling, retries, handoff and repair apply unchanged. | One program with 30 outputs: every report would wait for the slowest, and one retry would repeat all. |
| Do they share a shuffle or a mask? | No. | Under one permutation, the revealed comparisons of two reports show how their rankings correlate. Under one mask, two published sums give their difference. |
| Where are the columns? | In one table per report, which the creator resolves. | In the list or the program: every bank's client would download about 4 MB for `hourly-set`, or 3 s at 10 Mbit/s. In the list, parties would also have to parse text. |
| How are rows below the limit hidden? | Select k by excess, then erase keys: one round of k x 72 bits. | Revealing their number, or leaving the filter to the recipient's client. |
| What about large groups? | The client checks them, and signs its limits: see [group bounds](group-bounds.md). | Refusing groups above 574 / B rows, as release 0.3.0 did. |

The radix select releases its rows in list order. Erased entries would there show between which released
rows the next largest ones lie. So it raises every excess to zero before the selection, and the filler rows are the first of the list.

## What a set discloses

This review is model-labelled, and by the author of the code. [The manual](../docs/threat-model.md#report-sets) has the current one.

| who | learns |
| --- | --- |
| every member | The definitions, and from the tables the subsets, the groups and the limits. These are public, like the list. Columns that no report names do not leave the creator. |
| up to t parties | Nothing about the amounts. Each report is an independent run of the single report on a linear function of the totals. Its stages and sizes do not depend on how many rows are above their limits. |
| a report's recipient | Its rows, at most k. With `above` and fewer than k rows, that every other row is at or below its limit, and nothing more about those. |
| a recipient that is a bank | The ranks. With `above`, also that each of these totals exceeds a public number: with two holders, that bounds the other's amount. |
| a recipient of several reports | Every linear combination of their totals: a group minus its released members is the sum of the others. There are at most `max_top_count` equations, all over the same banks, so none isolates a bank by its absence. |

Each of the three options lets the creator choose the rows: a subset of one row, a low limit, or a group. So the recipient can get the total of a small counterparty,
which may be one bank's exposure. A limit is also a test: rows that stay below it cost nothing of `max_top_count`, so one report can bound all totals
from above. A plain top k does that too, but with one bound for all. Hence the three permissions, which are off by default.

The policy is per job. A creator who may make many jobs, or change a series, can choose other rows each time.

## Measurements

`hourly-set` has 30 reports over 40,000 rows, and one of 11 banks at 10 Mbit/s. From the first byte to the last report it took
5.70, 4.97 and 4.41 s (`--seed 2`), against a target of 6 s. An earlier commit took 5.05 s, and 5.75 s without a slow bank.
These are dev builds on 32 cores that other work also used, and too few runs for a p99. The gain of sharing the input shares was not measured.

## What failed

All reports of a set are due at the same time. The preparations broke such ties by the job's digest, and the engine by the plan's.
With dealt randomness and memory for one report, a simulated set never ended. Report i now ranks i microseconds later in both.
