# The bytes and hops of a burst at 11 parties

## Problem

On separate machines, whose network carries about 550 Mbit/s, 30 jobs took 5.0 s against a target of 3.2 s, and 300 jobs 61 s against 38 s.
The links were full in both. One host cannot time this, because its 32 cores are the limit.

## Method

The simulator gained one uplink and one downlink per organization. With 550 Mbit/s it reproduces the separate machines: 5.3 s and 9.0 MB per job. A run of 30 jobs takes 4 CPU minutes:

    cargo run --release -p quorate-sim --example burst_costs -- --timeline-ms 500

Rules were first compared in a throwaway *event model*: the same links, a report's 14 layer sizes, and the mean of four latency matrices. It runs in a second, and its waits are about 0.4 s longer than the simulator's.

## Where the bytes go

Received per party and job, in kB, in the simulator before any change:

| kind | preparation | lone job | one of 30 | the same with coded inputs |
| --- | --- | --- | --- | --- |
| dealers' bundles | 1,290 | | | |
| the preparation's result, for the four parties outside its committee | 1,670 | | | |
| inputs | | 3,250 | 3,120 | 1,060 |
| reduction of the coded sum | | | | 1,970 |
| direct layers | | 12,680 | 2,500 | 670 |
| coded layers, both hops | 6,630 | | 3,310 | 4,070 |
| registers, votes and progress | 25 | 60 | 55 | 40 |
| **all** | **9,630** | **15,990** | **9,030** | **7,820** |

A due job opens 320, then 146, 58, 212 and 19, then 195, 35 and 85, then about 120 and 40, 120 and 4, and 27 and 1 kB.
A lone job takes 1.45 s after its last submission, which is 16 hops of 91 ms: 14 layers, the last vote and the answer to the recipient. No timer or idle time is left in it, so only another circuit can shorten it.

## Thirty jobs

**Uploads had 35% of a connection, and openings 60%.** So the first jobs delayed the last input to 3.4 s, and the last job then ran its hops on idle links. Uploads now have 77% against openings.

| simulator, seed 1 | last submission, s | wait, s | MB |
| --- | --- | --- | --- |
| before | 3.43 | 5.31 | 9.0 |
| **uploads first** | 2.32 | 4.58 | 7.8 |
| that, with `layer_rank_ms` of 600 | 2.34 | 4.46 | 7.7 |
| coded inputs alone, before their reduction sent fewer copies | 1.36 | 4.66 | 7.8 |

The bytes fall because the jobs now run together, so that none takes the links for idle and sends direct layers. On one host with 550 Mbit/s, the wait fell from 6.13 to 5.65 s, in one run each.
The larger `layer_rank_ms` was not kept: it makes the jobs of a long queue advance in lockstep, and that was not measured. Coded inputs cost a lone job 0.04 to 0.09 s in three seeds.

| event model | wait, s | MB |
| --- | --- | --- |
| before | 5.73 | 9.0 |
| uploads get 60, 80, 90 and 100% | about 5.3, 5.11, 5.05, 5.12 | 8.2 |
| 77%, and a `layer_rank_ms` of 500: the base of the next rows | 4.98 | 7.9 |
| each party gets pieces from only its 9, 8 or 7 nearest peers | 4.90, 4.93, 5.04 | 7.7, 7.3, 7.0 |
| the same with equal loads of the senders | 4.94, 4.95, 5.08 | 7.7, 7.3, 7.0 |
| the first ten jobs have 8 members | 4.90 | 7.6 |
| the best size limits for direct layers, by a search for each quarter of the jobs | 4.79 | 8.3 |
| that search with coded inputs | 4.29 | 6.4 |
| the same if the reduction opened the masked totals itself | 3.81 | 6.0 |

Two guesses were wrong:

- **That spare copies are waste.** Without them each hop waits for a later sender, and the last job's 20 hops lose what the bytes gain. They stay.
- **That jobs should finish in turn, beside the later uploads.** The link is full from 0.6 s on either way, and overlap only delays the last input. The median job gains 0.1 s from it at most.

**What stands in the way of 3.2 s.** At 550 Mbit/s the inputs and the coded layers alone are 7.1 MB per job, or 3.1 s after a start of 0.55 s. Only the model's last row comes near the target.
The reduction of a coded sum already publishes the totals under a mask. If that were the conversion mask of the bound plan, stage 0 would vanish: 0.9 MB and up to two hops.
It would need the bound plan before its first fragment, the dealers' checksum term `e * m`, and a transcript for a value that no layer has opened. It was not built.

## Three hundred jobs

**Preparations were limited by memory, and mostly by their own.** Open jobs filled 44% of the budget with 62 preparations of 7.5 MB, which left room for 14 stages of 31 MB at a party. Those advanced in lockstep.
This is the time from the first to the last of 110 preparations, on an idle host with 800 Mbit/s, once each:

| rule | s | per second |
| --- | --- | --- |
| before | 16.4 | 6.3 |
| background layers rank strictly by job | 13.7 | 7.6 |
| behind a queue, preparations start within 32% | 12.6 | 8.6 |
| **both** | 12.2 | 8.6 |

At 9.6 MB each, 490 Mbit/s allow 6.4 per second. The earlier figure of 2.3 had divided the jobs by a time that included the wait, in which preparations yield to everything.

**Behind a backlog only bytes count.** The *backlog* is the sum of the due jobs' size delays, each at most 1 s.

| backlog above | rule | reason |
| --- | --- | --- |
| 6 s, or 8 reports | An awaited preparation keeps its 2t+1 members. | With all parties it takes 17 MB instead of 6.6. The earlier test looked only at the party's own layers, and not at uploads. |
| 32 s, or 40 reports | A new job gets 2t+2 members, and its layers are coded. | That is 1.45 bytes per opened byte instead of 2.86, and one member may still freeze. |
| | Late pieces make no member suspect. | Members admit a job at different times. A suspect opens a vacancy in every queued job. |

The first version had only the small committee, and made things worse. Of 150 jobs with 22 s of lead time, the last ended after 36.7 s instead of 35.8 s, and a job took 20.6 MB in all instead of 18.9:
uploads starved the preparations, whose committees then grew. With all the rules, and without those above 32 s, once each:

| `hourly --jobs 150 --manifest --lead-time 22s --bandwidth-mbit 550` | longest wait, s | MB in the wait | openings of a due job, MB | committees that grew |
| --- | --- | --- | --- | --- |
| without | 33.1 | 11.3 | 4.1 | 94 |
| **with** | 31.9 | 8.9 | 2.6 | 1 |

No backlog was timed under faults, and no test has two slow members in a committee of 2t+2 behind one.

## On separate machines

At `3b307543`, **300 jobs took 43.2 s instead of 61 s**, with the first result after 11.5 s and the median after 28.4 s, at 595 Mbit/s. The last preparation still ended 41 s into the wait.
**Thirty jobs gained nothing beyond the noise**: 4.93, 4.60 and 4.43 s, alternately with 4.71, 4.62 and 5.08 s. Their inputs had been saved after about 2 s before too, against 3.4 s in the simulator,
so the simulator's gain does not carry over. With four parties down they took 8.4 s. On one host, coded inputs took 5.87 s against 5.61 s, once each.

## Open jobs and exports

`quorate-bench many-jobs --jobs 600` on an idle host: a job of 2,000 rows takes 3.9 s from its creation, 0.95 times that beside the prepared open jobs, and 1.37 times while they are being prepared.
The export wrote 156 results per second, of which five of its six steps were the growth of the pages. They now grow fourfold after a step of under 1 s, which was not timed.

## What remains

- `advance_preparations` reviews every admitted preparation at every tick. That was 28% of the event loop with 62 of them, or about a tenth of a core.
- Each of the four parties outside a preparation's committee fetches 4.4 MB. Behind a backlog, only one of them will compute the job.
- A due job without a preparation starts four spare dealers, even behind a backlog.
- With packed preparations and a small budget, one job in about ten gets a correction or a larger segment after it is due. The cause was not found. So
  `every_open_job_is_prepared_once_and_its_files_end_with_it`, which watches one dealer in one seed, can fail after any change of the simulator's timing.
- Dealt preparations keep the order of the deadlines. In the order of the uploads, a restarted party of `restarts_and_failures_discard_no_preparation` dealt 42 kB in the wait. That may be the same defect.
- `hop_bytes` assumes 1 Gbit/s, and nothing measures it.
