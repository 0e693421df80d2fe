# Figures of earlier commits

These figures left the manual when it was measured again for release 0.4.0, whose [full tables](#release-040) are at the end. [Performance](../docs/performance.md) has the method and the current figures.
Each table names its commit, or else has that of the next paragraph.

The commit is `7390c15` unless a section names another. Release 0.1.0 (`92075ae`) ran alternately with the same seeds.
All parties and clients share one virtual machine and its disk, on a shared host: 32 hardware threads of an AMD EPYC, 125 GiB and Linux.
The machines called A ran nothing else. Machine B needs about 55% of their CPU time for `hourly`, but ran other work beside some measurements, and small
scenarios side by side.

## The top of the hour

Commit `190bb18` and release 0.3.0 (`df592d0`) ran alternately on a machine that ran nothing else, with seeds 41 to 43. The single job had a lead time of 8 s.
Ratios are those of the medians.

| scenario | longest wait of a run, s | 0.3.0 | floors: hops, bytes, CPU, s | ratio | target | met |
| --- | --- | --- | --- | --- | --- | --- |
| `hourly --jobs 1` | 2.13 (1.98-2.22) | 3.01 (2.58-3.08) | 1.7, 0.2, 0.2 | 0.71 | 0.7 | **no** |
| `hourly` | 6.22 (5.79-6.41) | 6.31 (6.12-6.64) | 2.5, 2.1, 4.5 | 0.99 | 0.55 | **no** |
| `hourly-faults` | 11.9 (11.1-12.3) | 13.6 (13.0-14.3) | 1.8, 7.7, 3.5 | 0.87 | 0.7 | **no** |
| `hourly-cold` | 10.8 (9.5-11.6) | 12.3 (11.6-12.4) | 3.8, 6.2, 7.6 | 0.88 | 0.55 | **no** |
| `hourly-set` | 3.73 (3.42-4.00) | 4.79 (4.42-4.94) | 2.1, 1.0, 1.6 | 0.78 | 0.8 | yes |

With a slow bank, the byte floor is the time in which its link carries 8 bytes per counterparty and job.
A burst is bound by the CPU, which 11 parties and 330 clients share.

| scenario, at `7390c15` on B | runs | longest wait of a run, s | floors: hops, bytes, CPU, s | target | met |
| --- | --- | --- | --- | --- | --- |
| `slow-bank`, 10 Mbit/s | 3 | 3.66 (3.53-3.70) | 2.8, 0.3, 0.2 | 1.3x one job | yes: 1.04 to 1.17 |
| `slow-bank`, 1 Mbit/s | 3 | 6.78 (6.68-6.94) | 2.8, 2.6, 0.2 | 2.5x one job | yes: 1.97 to 2.15 |
| `hourly --series` | 1 | 7.59 | 4.2, 4.8, 3.2 | 7 s | **no** |
| `hourly --spread 60s` | 1 | 5.01 | 3.6 for hops | 7 s | yes |

### Total cost

| `hourly` in the runs of the first table, per party and job | measured | 0.3.0 | target | met |
| --- | --- | --- | --- | --- |
| received, MB | 18.2 (18.1-19.0) | 39.0 (38.9-39.0) | 19 | yes |
| CPU, s | 0.56 (0.54-0.56) | 0.78 (0.76-0.84) | 0.47 | **no** |
| peak memory for all 30 jobs, MB | 746 (743-760) | 1,002 (993-1,035) | 600 | **no** |

## Last input late

Here the last bank submits after the others. The limit is 10% above 0.1.0, or 20% for a lone report whose wait is shorter.
`burst-faults` ran on A and the others on B, where other work disturbed single runs of both versions.

| scenario | runs | slowest job time, s | 0.1.0 | ratio of medians | largest floor, s | within the limit |
| --- | --- | --- | --- | --- | --- | --- |
| `single`: one job | 3 | 2.30 (2.10-2.30) | 3.14 (3.10-3.29) | 0.73 | 1.8 | yes |
| `burst`: 30 jobs due at once | 3 | 3.94 (3.66-5.07) | 3.70 (3.26-3.80) | 1.06 | 3.0 | yes; by seed 1.06, 1.33 and 1.12 |
| `burst-faults` | 3 | 5.12 (4.51-5.69) | 4.88 (4.09-5.49) | 1.05 | 2.8 | yes |
| `four-down`: 4 parties fail | 3 | 3.00 (2.59-3.12) | 3.47 (2.69-3.85) | 0.86 | 1.6 | yes |
| `late-bank`: a bank and its party miss the deadline | 3 | 2.62 (2.40-2.89) | 2.69 (2.40-3.02) | 0.97 | 1.8 | yes |
| `handoff-storm`: two members of a committee of 8 die | 3 | 4.88 (4.56-4.92) | 4.43 (4.34-4.71) | 1.10 | 2.6 | at the limit |
| `resume`: all parties die, and 7 restart | 3 | 7.15 (6.94-7.30) | 6.14 (5.81-8.89) | 1.16 | | **no**: a total restart repeats the preparation |
| `mixed`: 300 jobs of all sizes | 3 | 12.3 (8.24-12.7) | 32.1 (8.77-32.9) | | | **unknown**: the other work dominates |
| `single` with 400,000 rows | 3 | 5.63 (5.52-6.37) | 6.68 (6.15-7.07) | 0.84 | 3.5 | yes |
| `rolling-restart`: 30 jobs at 31 parties | 1 | 88.0 | 216, timed later | 0.41 | | yes |

In `burst-faults`, one party is capped at 10 Mbit/s, one is killed after 2 s and restarted 5 s later, and each other party is frozen
for 2 s with probability 1% per 100 ms. At most 4 are unresponsive at once.
`scripts/measure.py burst | scripts/plot-job-times.py` plots both distributions.

### Job size

| counterparties | job time, s | layers | received before due, MB | sent after due, MB | peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 2.30 | 19 | 29.5 | 29.9 | 111 |
| 400,000 | 5.63 | 23 | 215 | 183 | 444 |

### Programs

Three runs each on B, without a bandwidth cap and with `--lead-time 1s`. `multiply` computes 4 million products in 60 layers, and `compare` 40,000 comparisons of 54-bit integers.

| scenario | slowest job time, s | 0.1.0 | floor: hops, s | sent after due, MB | target, s |
| --- | --- | --- | --- | --- | --- |
| `multiply` | 3.25 (3.03-3.42) | 3.23 (3.00-3.36) | 3.01 | 332 | 4 |
| `multiply-burst`: 30 of those | 8.53 (7.44-8.75) | 11.4 (10.7-13.2) | 6.11 | 93 | |
| `compare` | 1.27 (1.19-1.35) | 1.16 (1.11-2.00) | 0.78 | 119 | 2.5 |

The [Python examples](../docs/python.md) have 11 banks and 40,000 counterparties, and time all submissions and the job. Each ran once, as `python python/examples/NAME.py c`
after `quorate cluster up c --parties 11`: a dev build without emulated latency, on a shared AMD EPYC with 32 hardware threads. So they show only the order of the time.

| example | time, s |
| --- | --- |
| `herfindahl_index`: 11 sectors | 7.9 |
| `capital_ratios`, with the 99th percentile | 6.6 |
| `worst_scenarios`: 4 million losses per bank | 130 |

## Separate machines

11 virtual machines of 4 cores, each with one party and its bank's clients, over real TCP. The traffic goes through tunnels that use the
machines' cores, and their processors differ by up to a factor of 2. The MTU was 1,500 bytes, and 60,000 for 0.1.0, which ran on other machines.

| longest wait of each run, s | measured | 0.1.0 | target |
| --- | --- | --- | --- |
| one job | 2.92 | 6.0 | |
| one job, one bank at 10 Mbit/s | 4.69 | 58.6 | 1.5x one job: **missed**, 1.61 |
| 30 jobs | 7.77, 7.55, 7.24 | 21.4 | 9 s: met |
| 30 jobs, one bank at 10 Mbit/s | 19.2 | | |
| one job, 1% packet loss (commit `b84075a`) | 7.6 | | |
| 30 jobs, 1% packet loss (commit `b84075a`) | 23.1 | | |

## Commands

`scripts/measure.py commands` at commit `fd0c78a` (0.1.0), the median of 3 runs on a Zen 5; it needs `pip install ./python`. The command line's time is that
of the whole process, which first connects to the parties. The HTTP server and the Python client are already
connected. They keep their last counterparty list, so only `job show` and the first `job result` download it.
A bank's client reads from its own party, without latency. `job result` fetches a finished report.

| command line / HTTP / Python, s | 10 rows | 70,000 rows | 1,000,000 rows |
| --- | --- | --- | --- |
| `job create` | 1.05 / 0.59 / 0.58 | 1.12 / 0.66 / 0.65 | 2.13 / 1.79 / 1.87 |
| `job show` | 0.01 / 0.00 / - | 0.04 / 0.02 / - | 0.37 / 0.31 / - |
| `input check` | 0.01 / 0.00 / - | 0.06 / 0.05 / - | 0.76 / 0.68 / - |
| `job status` | 0.69 / 0.23 / 0.23 | 0.69 / 0.23 / 0.23 | 0.69 / 0.23 / 0.23 |
| `job list` | 0.69 / 0.23 / 0.23 | 0.69 / 0.23 / 0.23 | 0.69 / 0.23 / 0.23 |
| `cluster status` | 0.89 / 0.30 / 0.29 | 0.89 / 0.30 / 0.29 | 0.89 / 0.30 / 0.29 |
| `job cancel` | 0.69 / 0.36 / 0.36 | 0.69 / 0.36 / 0.36 | 0.69 / 0.36 / 0.36 |
| `job result` | 0.69 / 0.27 / 0.27 | 0.70 / 0.28 / 0.27 | 0.79 / 0.33 / 0.32 |

## Kernels

`scripts/measure.py kernels` at commit `a235614`, on one core, with n=11, t=3 and operands in the cache, at each
[SIMD level](../docs/design/evaluation.md#kernels) that the processor supports. PRSS counts AES output, the matrix product counts
multiplications, and the others count one operand.

| GB/s | `avx2-vaes` | `avx2` | `portable` |
| --- | --- | --- | --- |
| PRSS, GF(2^8) | 22.1 | 11.3 | 4.74 |
| PRSS, prime field | 14.1 | 8.86 | 2.89 |
| multiply-add, GF(2^8) | 4.55 | 4.34 | 1.97 |
| multiply-add, prime field | 8.72 | 8.78 | 1.05 |
| matrix product, GF(2^8) | 36.6 | 35.9 | 3.59 |
| linear hash, GF(2^8) | 5.32 | 4.53 | 0.67 |
| linear hash, prime field | 12.5 | 12.2 | 1.25 |
| Reed-Solomon encoding, GF(2^8) | 12.1 | 10.3 | 0.84 |
| decoding with 4 stripes missing | 6.25 | 9.57 | 0.79 |

## One job

`quorate-bench hourly --jobs 1 --parties N` on machine B, **one run** each. Up to 31 parties they ran side by side.
Bytes and CPU time are totals per party, from the job's creation on.

| parties | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | retained, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3.58 | 3.8, 0.1, 0.0 | 2.76 | 16.3 | 2.85 | 0.63 | 74 | |
| 11 | 3.21 | 2.9, 0.3, 0.2 | 2.33 | 55.7 | 5.36 | 1.30 | 107 | |
| 13 | 3.79 | 3.4, 0.4, 0.3 | 2.75 | 72.8 | 7.24 | 1.87 | 135 | |
| 14 | 5.67 | 5.4, 0.3, 0.4 | 4.66 | 90.7 | 4.50 | 1.47 | 219 | |
| 16 | 5.09 | 4.8, 0.4, 0.4 | 4.21 | 100 | 5.14 | 1.62 | 212 | 140 MB received, 8 MB retained: met |
| 31 | 6.98 | 6.4, 0.3, 1.2 | 5.71 | 106 | 8.42 | 2.51 | 225 | 200 MB received: met |
| 64 | 9.00 | 6.5, 0.6, 4.4 | 6.29 | 150 | 15.8 | 3.81 | 318 | |
| 100 | 13.9 | 6.3, 0.7, 10.2 | 7.17 | 189 | 24.3 | 4.99 | 389 | 250 MB received: met |

A job usually takes [26 to 30 rounds](../docs/design/filter-first.md#stages) from 14 parties on.

## Larger loads on one machine

Three runs each on machine A. During the third, other tenants of the host delayed the machine.

| scenario | by seed, s | floors: hops, CPU, s | MB per party and job | peak memory, MB | target | met |
| --- | --- | --- | --- | --- | --- | --- |
| `hundred`: job time of one job with t=33 | 8.48, 8.23, 10.7 | 5.5, 6.8 | 193 | 378 | 10 s | **in 2 of 3 runs** |
| the same with 33 parties down | 12.4, 12.2, 15.5 | | | | 2x | yes: 1.5x |
| `hourly --parties 31`: longest wait | 56.5, 51.5, 75.6 | 6.3, 46.1 | 104 | 1,590 | 60 s | **in 2 of 3 runs** |

The bytes of `hundred` are those received before due and sent after it.

## Many banks

`quorate-bench hourly --jobs 1 --banks B` with 11 parties, at commit `045723bf`: the median and range of three runs on an idle machine with 32 cores.
All banks start at once, and their clients share those cores. The wait counts from that start.

| banks | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | 4.48 (4.35 to 4.75) | 2.4, 1.1, 1.9 | 1.73 | 103 | 4.1 | 150 | 4 s: **missed** |
| 1,500 | 16.3 (14.8 to 16.8) | 2.4, 6.3, 12.0 | 2.18 | 548 | 19.7 | 364 | 1.5 GB: met |

A further bank costs each party about 0.36 MB of traffic and 12 ms of CPU time per job, and 0.33 MB of disk until the job is archived.
The parties [add up the inputs](../docs/design/jobs.md#closing-and-the-plan) as they arrive, so the job time hardly grows.

These are **single runs on a busy host**. Commit `81af19bf` saves an input in fewer hops. Thirty jobs of 250 banks, whose target is 45 s, were not measured.

| options | commit | result | peak memory, MB | target |
| --- | --- | --- | --- | --- |
| `--banks 250` | `81af19bf` | wait 3.7 s | 183 | 4 s |
| `--banks 250 --dealt --parties 10` | `81af19bf` | wait 6.7 s | 352 | |
| `--banks 1500 --series --late-percent 5` | `81af19bf` | 2.3 s beyond the deadline; the submissions took 16 s | 382 | 20 s |
| `--banks 250 --counterparties 400000` | `045723bf` | wait 23 s | 840 | 30 s |

## Many rows

`quorate-bench hourly --jobs 1 --counterparties N --seed 7` with 11 parties, on a machine with 32 cores. These are **single runs on a busy host**.
Above 600,000 rows the job runs [in chunks](../docs/design/chunked-filter.md).

| rows | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 6.8 | 2.6, 0.9, 0.9 | 4.4 | 157 | 4.8 | 427 | |
| 1,000,000 | 19.5 | 11.3, 4.2, 3.3 | 16.3 | 496 | 9.5 | 404 | 500 MB received, 1 GiB of memory: met |
| 5,000,000 | 52.2 | 17.5, 18.5, 12.7 | 44.1 | 2,315 | 35.6 | 1,429 | 2 GB of memory: met. 45 s: **missed** |

## 100 separate machines

The load of `hourly`, with one party and its bank's clients per virtual machine of 2 cores and 8 GB, at three sites with round trips of 80 to 288 ms.
The jobs were created 25 s ahead. Tunnels take about half of each machine's CPU time. Release 0.1.0 had no result after 500 s.

| faults | correct results | longest wait, s | target |
| --- | --- | --- | --- |
| none | 30 of 30 | 137 | 180 s: met. Two sampled parties received 163 and 184 MB per job |
| 33 machines lose power after their submissions, at 106 s | 30 of 30 | 240 | 2x: met, although no job ended for 63 s |
| the same at about 138 s | 30 of 30 | 159 | met |
| the same at 60 s, whether they had submitted or not | **none after 360 s** | | [probably a required bank that had not submitted](bugs/hundred-parties-without-result.md) |
| that schedule again, on new machines | 30 of 30 | 255 | met |

## Archived jobs

The cost at one party.

| archived jobs | memory, MB | disk, MB | restart until ready, s | lost disk until ready, s | until repaired, s |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 60 | 43 | 0.4 | 0.4 | 4.7 |
| 50,000 | 208 | 426 | 4.1 | 3.3 | 84 |
| 270,000 | 661 | 2,300 | 14 | 17 | not measured |

These are single runs of `quorate-bench retention --retained-jobs 5000,50000` before results were stored as shares: 4 parties and reports of 2 counterparties, on loopback
and a memory file system. The build was an optimized debug build, on 32 cores with a load average of 110 to 190. The last row adds 220,000
copies of one job's entry and files.

## Range proofs

`cargo run -p quorate-api --example measure_range_proof`, on one core of a heavily loaded AMD EPYC. Each time is the least of three,
and the figure in parentheses is that without the proof. Times are with PRSS at 11 parties, and with dealt randomness at 16.

| elements | upload to a party, MB | client with PRSS, s | party with PRSS, ms | dealt client, s | dealt party, ms |
| --- | --- | --- | --- | --- | --- |
| 40,000 Booleans | 0.40 (0.35) | 0.05 (0.005) | 11 (0.2) | 0.03 (0.004) | 2 (0.4) |
| 40,000 of 51 bits | 1.58 (0.35) | 0.24 (0.005) | 30 (0.2) | 0.11 (0.005) | 10 (0.4) |
| 4,194,304 of 60 bits | 126 (34) | 17 (0.6) | 1,900 (6) | 11 (1.1) | 740 (44) |

In one run on a local cluster with links of 20 to 150 ms, `input submit` of the largest input took 27 s (3.8) at 11 parties, and 34 s (6.1) at 16.

## Input resharing

A new party receives 2t+1 times the size of its shares. With 11 parties, 4 of them down, 30 series and 40,000 rows, that is 740 MB, and the old stores are erased 19 s after the proposal.
That is virtual time in the simulator. The test takes 12 minutes and 11 GB:

```sh
cargo test -p quorate-sim --test simulation -- --ignored --nocapture exhaustive_the_inputs
```

## Release 0.4.0

The manual repeats the main figures of this section, without the targets and the comparisons.
Unless a section says otherwise, a figure has three runs of commit `8bc52f7a` with seeds 41 to 43, and release 0.3.0 (`df592d0`) ran alternately with the same seeds.
Ratios are those of the medians. All parties and clients share one virtual machine and its disk, which ran nothing else: 32 hardware threads of an AMD EPYC on a shared host, 128 GiB and Linux.
The series of runs had different machines of that kind, so compare only figures that ran alternately. Scenarios with one job ran side by side, with lead times of 3 to 26 s that stagger their waits.

### The top of the hour

| scenario | longest wait of a run, s | 0.3.0 | floors: hops, bytes, CPU, s | ratio | target | met |
| --- | --- | --- | --- | --- | --- | --- |
| `hourly --jobs 1` | 2.12 (1.96-2.22) | 2.76 (2.70-3.10) | 1.7, 0.2, 0.2 | 0.77 | 0.7 | **no** |
| `hourly` | 5.90 (5.34-5.95) | 6.14 (6.14-6.33) | 2.5, 2.1, 4.1 | 0.96 | 0.55 | **no** |
| `hourly-faults` | 12.0 (11.8-13.1) | 13.1 (12.8-13.8) | 1.8, 7.7, 3.5 | 0.92 | 0.7 | **no** |
| `hourly-cold` | 9.22 (8.89-10.4) | 12.7 (12.3-13.1) | 3.6, 5.7, 6.4 | 0.73 | 0.55 | **no** |
| `hourly-set` | 3.88 (3.82-4.15) | 4.70 (4.42-4.97) | 2.1, 1.0, 1.5 | 0.83 | 0.8 | **no** |

With a slow bank, the byte floor is the time in which its link carries 8 bytes per counterparty and job.
A burst is bound by the CPU, which 11 parties and 330 clients share.

#### Total cost

| per party and job | measured | 0.3.0 | target | met |
| --- | --- | --- | --- | --- |
| `hourly`: received, MB | 18.2 (18.1-18.6) | 38.5 (38.4-38.7) | 19 | yes |
| `hourly`: CPU, s | 0.52 (0.52-0.55) | 0.75 (0.73-0.78) | 0.6x | **no**: 0.69x |
| `hourly`: peak memory for all 30 jobs, MB | 777 (772-796) | 1,035 (1,018-1,042) | 600 | **no** |
| `hourly-set`: received, MB | 244 (244-256) | 437 (433-445) | 0.6x | yes: 0.56x |

#### Job size

`hourly --jobs 1 --counterparties N`. The figures in brackets are the medians of 0.3.0. The CPU time includes that of an idle party during the lead time.

| counterparties | wait, s | ratio | floor: hops, s | received, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 1.45 (1.31-1.51) [1.82] | 0.80 | 1.3 | 0.79 [5.61] | 0.40 [0.40] | 43 | a third of the bytes: met. A third of the CPU time: **missed** |
| 5,000 | 2.04 (1.85-2.14) [2.74] | 0.75 | 1.7 | 6.34 [11.9] | 0.55 [0.53] | 59 | 0.8x the wait and 0.6x the bytes: met |
| 40,000 | above | | | 27.6 [62.6] | 0.84 [1.10] | 101 | |
| 100,000 | 2.66 (2.28-2.92) [4.35] | 0.61 | 2.0 | 55.6 [100] | 1.38 [1.87] | 144 | as for 5,000: met |
| 400,000 | 4.12 (3.91-4.39) [7.54] | 0.55 | 2.4 | 155 [403] | 3.45 [6.31] | 446 | as for 5,000: met |

#### Slow links, slow disks and minimum holders

Commit `b864922f`. Each ratio is to the row without options, with the same seed. `lossy` is instead compared with its own round without loss, which took 3.76 s (3.26-4.57).
The rows with 30 jobs have two runs each and a lead time of 14 s.

| scenario | longest wait of a run, s | ratios | received, MB | target |
| --- | --- | --- | --- | --- |
| `hourly --jobs 1` | 2.15 (2.00-2.22) | | 29.5 | |
| with `--min-holders 2` | 2.23 (2.07-2.35) | 1.04 to 1.06 | 27.3 | 1.15: met |
| `slow-bank`, 1 Mbit/s; the link needs 2.6 s | 6.19 (6.18-6.36) | 2.79 to 3.09 | 25.8 | |
| `slow-disk` | 5.72 (5.53-5.75) | 2.58 to 2.77 | 24.8 | 2.5: **missed** |
| `lossy` | 2.40 (2.39-3.27) | 0.52 to 0.87 | 31.2 | 1.5: met |
| `hourly` | 5.07, 4.92 | | 17.8, 17.9 | |
| with `--min-holders 2` | 5.48, 5.13 | 1.08, 1.04 | 17.7, 18.1 | 1.15: met |

### Last input late

Here the last bank submits after the others. The limit is 10% above 0.3.0. The first two rows are of `8bc52f7a`. The others are of `36ba1b72`,
an earlier commit of this release, with lead times of 14 s for bursts, 8 s for one report and 1 s for programs.

| scenario | slowest job time, s | 0.3.0 | ratio | largest floor, s | within the limit |
| --- | --- | --- | --- | --- | --- |
| `single`: one job | 1.55 (1.45-1.64) | 2.17 (2.06-2.33) | 0.72 | 1.4 | yes |
| `four-down`: 4 parties fail | 2.22 (2.20-2.35) | 3.00 (2.96-3.16) | 0.74 | 1.4 | yes |
| `late-bank`: a bank and its party miss the deadline | 2.07 (1.96-2.08) | 2.70 (2.41-2.72) | 0.77 | 1.4 | yes |
| `slow-bank`, 10 Mbit/s: the wait | 2.66 (2.35-2.92) | 3.45 (3.13-3.54) | 0.77 | 1.9 | yes |
| `burst`: 30 jobs due at once | 3.60 (3.58-3.69) | 4.06 (3.78-4.10) | 0.89 | 2.5 | yes |
| `burst-faults` | 3.67 (3.17-4.10) | 4.46 (4.15-4.82) | 0.82 | 2.0 | yes |
| `handoff-storm`: two members of a committee of 8 die | 3.77 (3.64-3.90) | 4.69 (4.42-4.84) | 0.80 | 1.7 | yes |
| `resume`: all parties die, and 7 restart | 10.0 (9.88-10.1) | 6.75 (6.61-6.75) | 1.48 | | **no**: a total restart repeats the preparation |

In `burst-faults`, one party is capped at 10 Mbit/s, one is killed after 2 s and restarted 5 s later, and each other party is frozen
for 2 s with probability 1% per 100 ms. At most 4 are unresponsive at once.
`scripts/measure.py burst | scripts/plot-job-times.py` plots both distributions. `mixed` and `rolling-restart` were not measured for this release.

The first version, `8d8b36f`, took 3.57 and 3.25 s in `single`, and 10.6 and 10.1 s in `burst`, with seeds 41 and 42 on the machine of `b864922f`.
It did not run alternately with `8bc52f7a`, whose `burst` took 3.20 and 3.00 s with those seeds, and 3.35 s with seed 43.

#### Programs

Commit `36ba1b72`, without a bandwidth cap. `multiply` computes 4 million products in 60 layers, and `compare` 40,000 comparisons of 54-bit integers.

| scenario | slowest job time, s | 0.3.0 | ratio | largest floor, s | sent after due, MB |
| --- | --- | --- | --- | --- | --- |
| `multiply` | 3.31 (3.11-3.49) | 3.36 (3.07-3.42) | 0.99 | 3.0 | 332 |
| `multiply-burst`: 30 of those | 10.4 (10.4-10.6) | 10.4 (10.1-11.6) | 1.00 | 9.2 | 95 |
| `compare` | 1.47 (1.37-1.49) | 1.43 (1.32-1.54) | 1.03 | 0.9 | 119 |

`scripts/time-programs.py c` times all submissions and the job, and checks the result, after `quorate cluster up c --parties 11 --latency-ms 20-150`.
The [Python examples](../docs/python.md) have 11 banks and 40,000 counterparties. The cost is per party, at commit `767274ba`.

| program | time, s | sent, MB | CPU, s |
| --- | --- | --- | --- |
| a million comparisons of 41 bits | 15.3 | 494 | 6.3 |
| `herfindahl_index`: 11 sectors | 10.5 | 323 | 2.9 |
| `capital_ratios`, with the 99th percentile | 11.6 | 353 | 3.3 |
| `worst_scenarios`: 4 million losses per bank | 62 | 3,027 | 50 |
| `expected_shortfall`: 10 million losses, at `cfeba8cf` on a busy machine | 205 | 8,030 | 125 |

### Changes of the members

One run of `quorate-bench roster-change` at `b864922f`, on the other 16 hardware threads. Under 30 series and with 4 parties down, it makes
six changes of members without a party, and three of the parties. No occurrence failed, and the slowest job time was 13.3 s.

| figure | median, s | longest, s | target |
| --- | --- | --- | --- |
| a member without a party: from the last approval until the change is in effect | 2.71 | 3.03 | 5 s: met |
| a party joins, leaves or changes its key: from the proposal until it is in effect | 9.17 | 9.31 | |
| the submissions to a job during which the parties change | 2.62 | 3.98 | 5 s: met |
| from that proposal until the carried inputs have moved and the old stores are erased | 24.8 | 26.1 | 30 s: met |

`roster-change-results`, which moves retained results, was not measured.

### MP-SPDZ

MP-SPDZ 0.4.2 took 49.8 s on other latencies, 71 s with ties hidden, 10.4 s for `multiply` and 7.8 s for `compare`.

### Kernels

`scripts/measure.py kernels` at commit `b864922f`, in one run on one core of a busy machine, with n=11, t=3 and operands in the cache, at each
[SIMD level](../docs/design/evaluation.md#kernels) that the processor supports. PRSS counts AES output, the matrix product counts
multiplications, and the others count one operand.

| GB/s | `avx2-vaes` | `avx2` | `portable` |
| --- | --- | --- | --- |
| PRSS, GF(2^8) | 22.9 | 11.9 | 2.79 |
| PRSS, prime field | 13.9 | 8.81 | 1.96 |
| multiply-add, GF(2^8) | 4.60 | 3.55 | 1.41 |
| multiply-add, prime field | 8.88 | 8.60 | 1.01 |
| matrix product, GF(2^8) | 36.8 | 36.8 | 3.58 |
| linear hash, GF(2^8) | 5.63 | 5.36 | 0.69 |
| linear hash, prime field | 12.4 | 12.4 | 0.97 |
| Reed-Solomon encoding, GF(2^8) | 12.0 | 9.47 | 1.07 |
| decoding with 4 stripes missing | 9.23 | 9.59 | 1.16 |

### Other cluster sizes

The commit is `b864922f` unless a section names another, and a single run has seed 41.

`quorate-bench hourly --jobs 1 --parties N`. Up to 16 parties there are three runs each, side by side. The rows from 31 parties on have **one run** of `8bc52f7a`, those of 31 and 64 side by side.
Bytes and CPU time are totals per party, from the job's creation on.

| parties | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | retained, MB | CPU, s | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 1.70 (1.46-1.91) | 1.5, 0.1, 0.0 | 1.31 | 14.5 | 2.60 | 0.56 | 89 |
| 13 | 2.44 (2.09-2.52) | 2.0, 0.2, 0.3 | 1.87 | 33.4 | 5.72 | 1.48 | 108 |
| 14 | 5.19 (4.51-5.37) | 4.6, 0.4, 0.4 | 4.49 | 97.9 | 4.54 | 1.72 | 227 |
| 16 | 4.67 (4.14-4.96) | 3.9, 0.4, 0.5 | 4.02 | 101 | 5.19 | 1.94 | 228 |
| 31 | 5.74 | 4.8, 0.3, 1.2 | 4.71 | 88.7 | 8.48 | 2.09 | 184 |
| 64 | 7.56 | 5.0, 0.4, 4.0 | 5.22 | 107 | 15.8 | 3.50 | 228 |
| 100 | 11.9 | 5.2, 0.6, 9.3 | 6.16 | 126 | 24.1 | 4.89 | 285 |

A job usually takes [26 to 30 rounds](../docs/design/filter-first.md#stages) from 14 parties on.

At 100 parties, `b864922f` had a wait of 13.0 s on another machine. Release 0.3.0, run just before the last row while other tenants delayed the machine, took 16.7 s, 191 MB and 6.08 CPU seconds.
So all three targets are **missed**: the wait is 0.71 times that of 0.3.0 against 0.55, the CPU time 0.80 times against 0.45, and the bytes exceed 75 MB.

### Larger loads

**One run** each of `8bc52f7a`.

| scenario | time, s | floors: hops, CPU, s | received per party and job, MB | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- |
| `hundred`: job time of one job with t=33 | 6.33 | 4.8, 4.8 | | 268 | |
| the same with 33 parties down | 8.10 | | | | P3: met, at 1.28 times |
| `hourly --parties 31`: longest wait of 30 jobs | 39.8 | 5.3, 34.7 | 87.4 | 1,252 | 30 s and 65 MB: **missed** |

The last row has no ratio to 0.3.0, whose run reached its timeout of 130 s, set-up included, while other tenants delayed the machine.

### Many banks

`quorate-bench hourly --jobs 1` with 11 parties. All banks start at once, and their clients share the parties' 32 hardware threads.
The first row has three runs and a lead time of 6 s. The others have **one run**, the last with a lead time of 10 s.

| options | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--banks 250` | 3.94 (3.68-4.15) | 1.7, 1.2, 1.5 | 1.57 | 102 | 3.3 | 157 | 4 s: met **in 2 of 3 runs** |
| `--banks 1500 --series --period 30s --late-percent 5` | 2.13 beyond the deadline; the submissions took 15.0 | 3.2, 4.8, 10.3 | 2.13 | 552 | 16.7 | 402 | 20 s and 1.5 GB: met |
| `--banks 250 --counterparties 400000` | 17.5 | 2.6, 11.5, 9.9 | 3.24 | 1,097 | 18.7 | 692 | 30 s: met |

A further bank costs each party about 0.36 MB of traffic and 11 ms of CPU time per job, and 0.3 MB of disk until the job is archived.
The parties [add up the inputs](../docs/design/jobs.md#closing-and-the-plan) as they arrive, so the job time hardly grows.

Thirty jobs of 250 banks start 7,500 client processes. Two runs had **not finished** at their timeouts, which include the set-up: 150 s at `b864922f`,
and 211 s at `8bc52f7a` while other tenants delayed the machine. Their CPU floor alone is 45 s, and [smaller bursts follow that floor](overload.md#many-banks-at-one-instant). The target, a wait of 45 s, is **missed**.

### Many rows

`quorate-bench hourly --jobs 1 --counterparties N --parties P`, **one run** each. The second is of release 0.5.0, whose chunks took [a third more hops](concurrent-chunks.md).
The last two run [in chunks](../docs/design/chunked-filter.md).

| rows | parties | wait, s | floors: hops, bytes, CPU, s | job time, s | received, MB | CPU, s | peak memory, MB | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000,000 | 11 | 7.4 | 3.1, 1.8, 1.7 | 4.8 | 357 | 8.1 | 671 | 500 MB received, 1 GiB of memory: met |
| 1,000,000 | 16 | 50.6 | 32.4, 15.0, 11.9 | 47.4 | 2,049 | 24.5 | 1,079 | 500 MB: **missed**. 1 GiB (1,074 MB): **missed** |
| 5,000,000 | 11 | 65.4 | 18.6, 18.4, 17.6 | 51.2 | 2,301 | 46.7 | 1,230 | 2 GB of memory: met. 45 s: **missed** |
