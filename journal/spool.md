# Prepared randomness on disk

## Problem

Preparations and dealt segments lived in memory, which holds about 50 preparations at 11 parties and 3 to 5 jobs' segments at 31. With 300 open jobs
on separate machines, a job took 22 MB in the wait instead of 8.4, and the links were the limit. With dealt randomness the wait had 54 MB per job at 31 parties.
One conflicting endorsement discarded the randomness of all jobs. And 1,000 open jobs kept the event loop busy, because every pass built and hashed all their demands.

## Design

[The manual](../docs/design/spool.md) has the rules. The choices behind them:

| question | chosen | rejected |
| --- | --- | --- |
| unit of a preparation | one file, written when it is complete | A file per blob as it arrives would also store spare bundles, and a packed preparation would be extracted and unpacked again in the wait. |
| unit of the segments | one file per stage, with the extracted segment if it is claimed | Corrections alone are smaller, but move the extraction into the wait. |
| a peer that lacks a spooled preparation | The holder loads it as for a due job, within 6% of the memory. | Serving from the file needs a second path in the content store and in catch-up. Without a share of its own, one slow peer keeps the whole window of jobs in memory. |
| when to load | when the job is due and has memory | Loading by deadline guesses wrong, because the banks' order decides which jobs become due. |
| what is evicted | only what another job needs the memory of | So 30 jobs at 11 parties never read the disk. |
| a binding conflict | a round per job, which derives that job's continuity value | A round in every ID would change claims, segments and generations. The derived value changes none. |
| rounds in messages | all rounds above 0 in every vote and answer, and a renewal after 512 | With rounds only beside endorsements, the model finds two plans in one round. |
| a dead dealer | It counts if it was responsive when this party had all dealings. | "Held here" fails: a third of the dealers send a party nothing, so one that was down from the start would count too. |
| who decides the absent parties | the first preparation claim | A set per dealer needs a message to every seeded party, and the claim would have to name each set. |

## Measurements

**The spool alone**, against the same commit (4fa750e3) with `engine.spool_budget_bytes=0`. These are single runs of `quorate-bench` on one idle machine of 32 cores, whose CPU is the limit.
MB and CPU seconds are per party and job.

| run | MB in the wait | MB in all | CPU s in the wait | CPU s in all | median submission, s | median; longest wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| `hourly --jobs 150 --manifest --lead-time 30s`, without | 18.2 | 22.7 | 0.56 | 0.66 | 6.2 | 26.1; 39.3 |
| with | 9.0 | 18.7 | 0.47 | 0.77 | 11.6 | 28.7; 35.4 |
| `hourly --parties 31 --manifest --lead-time 35s`, without | 79.4 | 107 | 1.23 | 1.65 | 7.8 | 31.9; 43.9 |
| with | 30.7 | 89.9 | 0.95 | 1.85 | 18.9 | 38.0; 43.8 |

In `resume`, the slowest job took 7.8 s with the spool and 10.2 s without.

So the bytes in the wait fall by half or more, but **on one machine the median wait rises**, and the total CPU time by 12 to 16%. The submissions take twice as long. Two causes are likely, and were not separated:
prepared jobs compute at once and take the submissions' cores, and the kernel writes up to 70 GB of spool files back to the shared disk about 30 s after they were written, while the inputs sync.
A `sync_data` after each file would test the second. It is not in the code, because it could slow the submissions to jobs without lead time, and that was not measured.

**Further counts** are from one loaded host, development builds, emulated links of 20 to 150 ms, and 40,000 rows unless stated. They are single runs, per party and job.

| case | before | after |
| --- | --- | --- |
| 11 parties, 120 jobs: MB received in the wait | 22 with 300 jobs on separate machines | 8.9, and 12.3 before it |
| 31 parties, 8 jobs: MB of corrections dealt in the wait | | 0, and 67.6 before it |
| 16 parties with 5 down, 4 jobs: MB received before the wait, without and with responsive seeds | 96.8 | 85.6 |
| the same in the simulator with every third party down and 1,024 rows: MB that one party deals | 4.15 | 1.93 |
| 4 parties, 1,000 open jobs of 2,000 rows: prepared jobs | 863 | 1,000 |
| there, the event loop's share of a core while idle; during a small job | 0.14; 0.27 | 0.05; 0.08 |

The last row includes an index of the directory's timers, and precedes the removal of two scans that were half of what remained. Alone, the small job takes 0.03 to 0.04.

## What failed

- **A segment's file is not a function of its name.** It is rewritten as parts arrive, so a restored one is authentic but lacks a correction that the entry counts on.
  The extraction would have panicked. A model-labelled review found this, and that the spool's key did not cover the compiler version.
- **A restarted party that trusts its files** finds a torn one only when the job is due. It now loads each once in the background.
- **Two forecasts of one stage shared a slot**, and would have replaced each other's file without end. Only the segments of the current window are written.
- **Three copies per file** made loading 23% of the CPU time of the wait at 31 parties, mostly in page faults. Files are now decrypted in place, and segments are slices of them.
- **The model of two rounds and two restarts** did not end in 25 minutes on a loaded host. One restart has 555,336 states. The randomized test of the production code covers more, and
  catches the two mutations of the round checks that the model misses, because the model groups votes by their derived value.

## What remains

- **A total restart** keeps only the PRSS preparations of bound plans. Dealt segments could do the same, but a claim's attempt would have to outlive its continuity value.
- **Bundles and inputs still seed absent parties**, and so do the segments of programs without dealers and of jobs that have an input at their first claim.
- **Disk.** A report of 40,000 rows takes 5.6 MB at 11 parties, 94 MB at 16 with 5 down, and 78 MB at 31. So 8 GiB hold about 100 dealt jobs, and 31 parties on one machine write 2.4 GB per job.
- **A party that lacks a complete preparation asks before it can fetch**, which costs a round trip. Sending a returning peer all holdings changed no time in the fault tests, and was dropped.
- **A read of the spool has no timeout.** A party whose spool volume hangs counts as one of the slow parties.
- **At 100 parties** the protocol's handlers take 0.43 CPU s per party and job in the simulator, with 256 rows and 100 banks. Almost half is the registers: 20,000 votes per job, each with
  five lookups of its key in `Registers`. Plans, votes and progress are 70 broadcasts per job. [The later work](many-jobs-at-a-hundred.md) skips most evaluations.
- **The simulator** passed 600 new dealt seeds. Of about 1,100 with PRSS, three (50707, 51029 and 51127) ended late, each only under its small memory budget, which is a known issue.
- **A party with a small budget still paces a bare quorum.** The spool does not change that, because stages, not preparations, fill its memory.
