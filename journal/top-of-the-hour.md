# The top of the hour

## Problem

Release 0.1.0 (`92075ae`) was timed from the last input, and took under 4 s for 30 jobs. When all banks submit at once, the risk desk
waited 18 to 26 s, mostly for uploads. The figure to improve is the wait from the first byte, together with the total cost,
so that work which only moves before the clock does not count as a saving. [Performance](../docs/performance.md) has the method and the targets.

## Runs at `5f41163`

[Scaling](../docs/performance.md#many-parties) has the single runs at other cluster sizes. Received bytes and CPU time are per party and job.

| scenario | seed | median wait, s | longest wait, s | longest job time, s | floor: hops | bytes | CPU | received, MB | CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 `hourly` | 1 | 17.5 | 18.2 | 7.54 | 4.82 | 16.0 | 12.7 | 60.7 | 0.90 | 1323 |
| 0.1.0 `hourly` | 2* | 24.1 | 26.4 | 5.90 | 4.48 | 19.7 | 15.0 | 79.0 | 1.02 | 1368 |
| 0.1.0 `hourly` | 3 | 18.2 | 19.3 | 7.21 | 4.80 | 17.0 | 13.1 | 67.8 | 0.86 | 1446 |
| `hourly` | 1* | 6.53 | 6.72 | 3.68 | 4.08 | 3.24 | 4.07 | 39.5 | 0.78 | 1172 |
| `hourly` | 2 | 5.88 | 6.00 | 3.42 | 3.64 | 3.33 | 3.83 | 39.3 | 0.81 | 1174 |
| `hourly` | 3 | 5.97 | 6.36 | 3.68 | 3.93 | 3.19 | 3.98 | 39.2 | 0.75 | 1206 |
| `hourly` | 4* | 6.91 | 7.26 | 3.56 | 3.76 | 3.32 | 4.18 | 39.9 | 0.76 | 1186 |
| `hourly` | 5* | 12.7 | 13.2 | 4.41 | 3.79 | 3.35 | 5.57 | 40.3 | 0.91 | 1092 |
| `hourly` | 6* | 7.06 | 7.42 | 3.71 | 4.00 | 3.23 | 4.15 | 39.6 | 0.79 | 1041 |
| `hourly` | 7 | 5.59 | 5.92 | 3.57 | 3.83 | 3.21 | 3.56 | 39.7 | 0.71 | 1166 |
| `hourly` | 8 | 5.49 | 5.79 | 3.45 | 3.59 | 3.39 | 3.66 | 40.6 | 0.70 | 1058 |
| `hourly` | 9 | 5.50 | 5.73 | 3.44 | 3.63 | 3.27 | 3.64 | 39.6 | 0.71 | 1173 |
| `hourly` | 10 | 5.39 | 5.61 | 3.18 | 3.40 | 3.21 | 3.58 | 39.3 | 0.69 | 1136 |
| `hourly-faults` | 1* | 9.48 | 14.0 | 3.85 | 3.43 | 6.05 | 3.92 | 43.7 | 0.85 | 1083 |
| `hourly-faults` | 2 | 10.6 | 14.3 | 4.51 | 2.88 | 6.76 | 3.07 | 45.1 | 0.68 | 1142 |
| `hourly-faults` | 3 | 12.1 | 16.6 | 4.25 | 2.97 | 7.26 | 3.31 | 45.3 | 0.71 | 1084 |
| `hourly-cold` | 1* | 17.2 | 17.9 | 11.9 | 5.47 | 10.9 | 9.80 | 44.3 | 0.89 | 1310 |
| `hourly-cold` | 2 | 11.1 | 12.1 | 9.26 | 4.84 | 10.3 | 8.24 | 42.2 | 0.76 | 1408 |
| `--series` | 1 | 6.05 | 6.27 | 3.89 | 4.14 | 4.45 | 4.17 | 38.2 | 0.73 | 1313 |
| `--spread 60s` | 1* | 3.63 | 3.95 | 3.36 | 3.67 | - | - | 43.2 | 0.83 | 1151 |
| `--parties 31` | 1 | 61.3 | 83.0 | 57.4 | 9.40 | 35.6 | 69.0 | 162 | 2.28 | 2112 |
| `hourly-set` | 1* | - | 5.09 | 4.04 | 3.69 | 1.51 | 1.39 | 445 | 10.6 | 660 |
| 0.1.0 one job | 1 | - | 4.97 | 3.58 | 4.23 | 0.53 | 0.39 | 64.4 | 1.39 | 115 |
| 0.1.0 one job | 2* | - | 4.47 | 3.38 | 3.74 | 0.57 | 0.29 | 64.5 | 1.11 | 113 |
| 0.1.0 one job | 3 | - | 4.75 | 3.62 | 4.27 | 0.51 | 0.33 | 63.4 | 1.27 | 113 |
| one job | 1* | - | 3.86 | 3.02 | 3.73 | 0.17 | 0.16 | 51.9 | 1.15 | 116 |
| one job | 2 | - | 3.43 | 2.72 | 3.30 | 0.20 | 0.18 | 47.4 | 1.27 | 122 |
| one job | 3 | - | 3.52 | 2.72 | 3.40 | 0.19 | 0.17 | 53.0 | 1.21 | 129 |
| 10 Mbit/s | 1* | - | 4.12 | 3.08 | 3.53 | 0.17 | 0.15 | 46.4 | 1.24 | 117 |
| 10 Mbit/s | 2 | - | 4.08 | 3.01 | 3.30 | 0.19 | 0.20 | 48.1 | 1.48 | 124 |
| 10 Mbit/s | 3 | - | 3.92 | 2.81 | 3.40 | 0.18 | 0.15 | 47.3 | 1.27 | 133 |
| 1 Mbit/s | 1* | - | 8.88 | 3.08 | 3.53 | 0.18 | 0.18 | 45.3 | 1.21 | 113 |
| 1 Mbit/s | 2 | - | 7.44 | 2.77 | 3.12 | 0.17 | 0.22 | 44.1 | 1.45 | 131 |
| 1 Mbit/s | 3 | - | 7.47 | 2.82 | 3.40 | 0.19 | 0.17 | 45.4 | 1.26 | 126 |

An asterisk marks the two batches in which the virtual CPUs waited for the host: 779 s in 341 s of wall time, and 241 s in 70 s for 0.1.0.
The other four batches lost 24 to 59 s each. That probably explains seed 5, whose clients used twice the usual CPU time, but the run
was not repeated, and it stays in the p99. The one-job runs of seed 1 at 4 to 16 parties ran side by side, during `--spread 60s`.

On 11 separate machines, the waits of 30 jobs were 7.78, 8.31 and 8.76 s (shortest, median, longest), and 6.0, 10.5 and 14.5 s with one bank at 10 Mbit/s.

## Roofline

| case | largest floor | longest wait over it | what would lower it |
| --- | --- | --- | --- |
| 0.1.0, 30 jobs | bytes, 17 s | 1.1 to 1.3 | [smaller inputs](ring-inputs.md), and preparation before them: 13 MB now arrive during the wait, against 67 MB |
| one job | hops, 3.4 s | 1.04 | only fewer hops |
| 30 jobs | CPU, 3.9 s, with hops at 3.8 s and bytes at 3.3 s | 1.6 | no single resource; the submissions take about 2.5 s, and a job cannot run until they end |
| 30 jobs with faults | the slow link, 7.7 s | 1.9 | fewer bytes per amount; a job time of over 3 s follows the last upload |
| 30 unprepared jobs | bytes, 10.6 s | 1.2 and 1.6 | a smaller preparation |
| 30 jobs at 31 parties | CPU, 69 s | 1.2 | more cores, or a longer lead time |

The wait for 30 jobs fell by a factor of 3, the received bytes by 1.7, and a party's CPU time by only 1.2: much of the gain is work that moved ahead.

## Last input late, at `23c5e43`

Slowest job time in seconds, by seed, timed alternately.

| scenario | 0.1.0 | `23c5e43` |
| --- | --- | --- |
| `single` | 3.33, 2.75, 2.80, 3.26, 2.93, 2.46 | 3.06, 2.69, 2.72, 2.63, 2.61, 2.41 |
| `burst` | 3.73, 3.50, 3.60 | 4.06, 3.76, 3.90 |
| `burst`, mean from the first submission | 23.8, 23.5, 23.6 | 7.74, 7.10, 7.12 |
| `burst-faults` | 4.39, 4.04, 5.16 | 4.94, 4.36, 5.31 |
| `four-down` | 3.49, 3.53, 3.28 | 3.12, 3.24, 3.12 |
| `late-bank` | 3.04, 2.43, 2.86 | 3.54, 2.82, 3.44 |
| `multiply` | 3.52, 3.13, 3.48 | 3.54, 3.10, 3.46 |
| `compare` | 1.51, 1.31, 1.43 | 1.52, 1.29, 1.47 |
| 400,000 rows | 6.57 | 7.20 |

The bursts and `late-bank` became slower on every seed, and the peak memory of `burst` rose from 832-893 to 1,115-1,130 MB. The causes were not isolated.

## Release 0.1.0 against the baseline

The tag [`baseline`](baseline.md) and commit `fd0c78a` ran alternately, with seeds 1, 2 and 3, on a Zen 5.

    mkdir target/baseline && git archive baseline | tar -x -C target/baseline
    (cd target/baseline && cargo build --release)
    scripts/measure.py baseline --baseline-directory target/baseline/target/release

|  | `baseline` | `fd0c78a` | ratio of medians |
| --- | --- | --- | --- |
| `single`: job time, s | 3.57, 3.24, 3.87 | 3.04, 2.55, 2.76 | 0.77 |
| `single`: sent after due, MB | 32.3, 32.1, 31.4 | 16.3, 19.4, 18.9 | 0.59 |
| `single`: CPU after due, s | 0.82, 0.82, 1.40 | 0.30, 0.28, 0.29 | 0.35 |
| `single`: peak memory, MB | 272, 272, 257 | 128, 127, 126 | 0.47 |
| `burst-faults`: slowest job, s | 13.2, 13.1, 14.0 | 4.25, 3.68, 4.54 | 0.32 |
| `burst-faults`: the same without faults, s | 10.9, 9.87, 10.5 | 3.52, 3.60, 3.30 | 0.34 |
| `burst-faults`: CPU after due, s | 0.76, 0.72, 0.75 | 0.12, 0.13, 0.11 | 0.16 |
| `burst-faults`: peak memory, MB | 1,652, 1,502, 1,492 | 904, 856, 895 | 0.60 |

## A second set of 300 jobs

`hourly --rounds 10 --lead-time 12s` at `b018ccb`, while the virtual CPUs waited 39 s in all for the host. The longest waits were
7.28, 6.46, 6.34, 6.46, 6.20, 6.25, 6.82, 6.60, 6.68 and 6.30 s: p50 6.09 s and p99 7.19 s, which misses 7 s. Only the first round,
on a newly started machine, exceeded it. The job time's p99 was 3.80 s. A party received 39.9 MB per job and peaked at 1,216 MB.

## The submissions wait for the disk

In `hourly` the clients have handed over all 330 bundles after 0.6 to 1.0 s, but the last receipts came after 1.9 to 2.5 s. The 11 parties
write 1.25 GB to the machine's one disk. A script that only writes these files took 1.5 to 1.8 s with 4, 16 or 64 threads per party, and also without
syncing the directory. Single runs on a quiet machine, with a lead time of 11 s:

| seconds: last commit, longest wait | seed 1 | seed 2 |
| --- | --- | --- |
| writes in order of arrival | 1.85, 6.07 | 2.22, 6.04 |
| **a bank's party and the next 2t write its bundles first** | 1.94, 6.08 | 1.68, 5.52 |
| order of arrival, with the data in memory | | 1.33, 5.10 |

By count the order gives every bank its receipts after 7/11 of the writes. It gained 0.5 s on one seed and nothing on the other.

Client commands now run without huge pages. That lowered a submission's anonymous memory from 15 to 5.5 MB when set through
the allocator's option. Zeroing pages was a third of the clients' CPU time on an overloaded machine. On a quiet one the
change gained nothing: 0.065 against 0.064 CPU s per submission.

## The hops of a lone job

After a deadline, the first opening follows two hops: one to endorse the closing, and one to accept it and bind the plan. Release 0.1.0 ran its first layers
during them. A prepared mask forbids that, and a decision in one hop would need a fast quorum and a new argument for recovery, so both hops stay.

A trace of `late-bank` showed 8 coded layers. Six of them had 275 to 335 kB, and each paid a hop of about 100 ms to save 18 ms on idle links.
A report that runs alone now has twice the [traffic limit](wire-forms.md), which costs about 14 MB per party. Bursts are unaffected.

| slowest job, s, seeds 1 to 3, alternately | 0.1.0 | `93270cf` | ratios |
| --- | --- | --- | --- |
| `late-bank`, lead time 1 s | 3.06, 2.64, 2.99 | 2.94, 2.37, 2.67 | 0.96, 0.90, 0.89 |
| `burst-faults`, lead time 8 s | 4.36, 3.83, 4.87 | 4.67, 4.20, 5.62 | 1.07, 1.10, **1.15** |

`burst-faults` is still slower on every seed. Its jobs count one to two more hops, and no layer overlaps the closing.

One run each on a busy host, with a lead time of 8 s for reports:

| median and slowest job, s | 0.1.0 | `93270cf` |
| --- | --- | --- |
| `handoff-storm` | 4.62, 4.78 | 4.79, 4.99 |
| `multiply-burst` | 11.8, 14.0 | 12.5, 12.6 |
| `mixed --jobs 90` | 1.88, 7.53 | **2.85**, 7.74 |
| `resume` | stopped by the run's time limit | 6.63, 7.05 |

The slowest small job of `mixed` rose from 3.16 to 4.26 s. The cause was not isolated. `rolling-restart` has no result.

## Runs at `7390c15`

The longest wait in seconds, by seed. `d3f1b9a` precedes the [components](components.md), and ran alternately too.

| scenario | machine | commit | seeds from 1 |
| --- | --- | --- | --- |
| `hourly` | A | 0.1.0 | 29.5, 24.1, 22.8 |
| | A | `d3f1b9a` | 9.74, 8.14, 8.06 |
| | A | `7390c15` | 9.59, 7.43, 7.03, 9.47, 7.58, 7.50, 9.31, 7.28, 7.22, 7.20 |
| | B | `7390c15` | 5.98, 6.35, 6.79, 6.91, 6.66, 6.46, 6.31, 5.47, 5.52, 5.83 |
| `hourly-faults` | A | `d3f1b9a` | 15.7, 19.4, 20.5 |
| | A | `7390c15` | 13.7, 13.7, 14.1, 14.1, 13.1, 14.6, 13.5, 14.0, 13.0, 13.6 |
| `burst-faults`, job time | A | 0.1.0 | 4.88, 4.09, 5.49 |
| | A | `d3f1b9a` | 5.23, 4.39, 5.69 |
| | A | `7390c15` | 5.12, 4.51, 5.69 |

On A the CPU floor of `hourly` is 5.0 to 5.7 s, against 3.3 to 4.1 s on B. Seeds 1, 4 and 7 ran in a batch in which A's virtual CPUs waited 822 s for the
host, against about 255 s in the other two. On B, four trials before the ten runs took 7.25, 7.19, 5.70 and 5.64 s. The first two directly followed a build
whose writes had not been flushed, and the last used a memory file system. `--series` and `hourly-cold` overlapped other benchmarks on B.

Over TCP, a slow bank's single job took 3.96 s and its 30 jobs 13.8 s just before this commit, and 4.69 and 19.2 s with it, on other machines. Each is one run, and the cause is not known.
