# Allocator settings

## Problem

In a `perf` profile of the demo, the kernel's zeroing of new pages took 37% of all samples, and the
processes used 18.4 s of system time against 7.9 s of user time. The binary used mimalloc, which asks
for transparent huge pages and returns free memory to the kernel after 1 s.

## mimalloc's settings

Eleven local parties on 20-150 ms links ran waves of concurrent jobs of 40,000 counterparties. The
figures are CPU seconds per party and job, submission included, and the largest peak resident size of
a party. The settings alternated, three runs each. Other builds kept the load average of the 32 cores
between 40 and 85.

Two waves of 6 jobs:

| setting | first wave | second wave | peak, MiB |
| --- | --- | --- | --- |
| default | 0.81, 0.79, 1.11 | 0.71, 0.74, 0.71 | 603, 602, 607 |
| `MIMALLOC_ALLOW_THP=0` | 0.81, 0.89, 0.83 | 0.79, 0.82, 0.82 | 519, 535, 579 |

Three waves of 2 jobs, 3 s apart:

| setting | first wave | third wave | peak, MiB |
| --- | --- | --- | --- |
| default | 1.31, 0.94, 0.87 | 0.89, 0.83, 0.82 | 375, 365, 380 |
| `MIMALLOC_PURGE_DELAY=60000` | 1.08, 0.99, 0.91 | 0.81, 0.72, 0.77 | 470, 478, 520 |

Without huge pages the demo's system time fell to 6.2 s in one run, which suggested turning them off.
That holds only for one job on new processes: from the second wave on it costs about 12% more CPU.

The first choice was the defaults. With bursts measured, the variants ran side by side at a load average
of 140 to 190 (`quorate-bench single`, two runs; `burst --jobs 12`, one run). CPU is seconds per party and
job after due, and the peak is in MB.

| variant | single, CPU | single, peak | 12 jobs, CPU | 12 jobs, peak |
| --- | --- | --- | --- | --- |
| mimalloc, default | 0.80, 0.83 | 167, 180 | 0.55 | 663 |
| no huge pages | 0.57, 0.74 | 113, 111 | 0.56 | 586 |
| no purging | 0.59, 0.74 | 195, 218 | 0.43 | 804 |
| neither | 0.60, 0.69 | 144, 158 | 0.42 | 753 |
| glibc, default | 0.60, 0.73 | 104, 116 | 0.45 | 835 |

Purging costs about 0.12 s per job, so commit 55309e5 set the delay to 30 s. A burst then peaked at 1.26
to 1.30 GB on a quiet machine, against a target of 1 GB.

## Where the memory went

A counting wrapper showed at most 587 MB live in a running burst, with 1,167 MB resident. A party that
had run nothing held 49 MB for 3 MB live. The likely cause is that a mimalloc page belongs to one thread
and one size class, and that huge pages make all of it resident. Buffers here are allocated on one thread
and freed on another, and their sizes change with the stage.

## Choice

Allocations of 18 KiB or more go to glibc's heap, set to one arena, no separate mappings and no automatic
trimming, with huge pages requested as it grows. It coalesces free space across threads and sizes. Smaller
objects, TLS records included, stay with mimalloc, so they never take the arena's lock. A thread trims the
heap when the peak of 30 s falls below half of the earlier one.

| peak in MB | mimalloc, 30 s delay | two heaps |
| --- | --- | --- |
| single, side by side | 208, 203 | 120, 113 |
| 12 jobs | 909 | 645 |
| 30 jobs, quiet Zen 3 machine | 1,260 to 1,300 | 912, 1,066, 1,067 |
| hourly series, `scripts/soak-series`, in MiB | 341 to 411 (1 s delay) | 147 to 183 |

The series run ended in period 91 of 100: a benchmark at a higher priority started on the same machine,
and a submission missed its deadline.

The two peaks of 1,066 MB were first blamed on the memory reserve plus full upload buffers. Limiting the
reserve to three quarters of the budget lowered the size before due from 885 to 636 MB on a busy machine,
but one party still reached 1,074 MB while the jobs ran. So the default budget went from 600 to 512 MiB.
The next run on that machine peaked at 772 MB, with a p99 of 12.57 s against 12.62 s (one run each).

## Small objects

With the buffers gone, mimalloc had returned to its purge delay of 1 s. Compute threads then spent 11 ms of a single
job faulting its huge pages in again. The table has [paired runs](wake-ups.md#the-cost-of-a-wake-up) on a Zen 5
machine, in CPU ms per party, with two seeds for `single`.

| variant | `single` | resident, MB | `burst` |
| --- | --- | --- | --- |
| **purge delay of 30 s** | 285, 324 to 270, 313 | 117 to 119 | 5,016 to 4,932 |
| no huge pages in either heap | 277, 313 to 283, 333 | 118 to 98 | |

On a quiet Zen 3 machine, whose host never takes free pages back, three alternating jobs showed no gain: 0.33, 0.30 and
0.32 CPU s with the delay against 0.30, 0.29 and 0.28 s. Single jobs differ by that much, because the random sample
decides how many rows pass the filter.

jemalloc was not tried, because it needs `make` to build.

## Large bursts

One run of `burst --jobs 150` at 97b41b4, on a Zen 3 machine with a busy host, ended after 26.0 s with correct results.
Its floors were 21.5 s for CPU and 20.1 s for bytes. **A party peaked at 2.2 GB**, with a budget of 512 MiB and one
preemption per job; the cause was not isolated. 300 jobs of 40,000 rows would need over 110 GB of disk on one machine.
With 12,000 rows and two I/O threads they ended after 15.9 s, against a CPU floor of 13.8 s, and peaked at 2.0 GB.

## With the prepared filter

All runs are `hourly` on a loaded host, one each. A new page costs about 2 ms per MB there, nearly all of it in the kernel's zeroing.

| change | effect | kept |
| --- | --- | --- |
| mimalloc asks for no huge pages | page faults of an `input submit` process from 28 to 5 ms. It had zeroed huge pages before it could disable them | yes |
| preparations cache their masks in 4% of the budget instead of 17% | live buffers at the peak from 589 to 499 MB; deriving masks then takes 17 ms per due job | yes |
| buffers from 2 KiB on, instead of 18 KiB | small objects from 224 to 64 MB resident at one party, but the shared heap's lock and bins cost 35 ms per job | no |
| the same, with sizes rounded to classes | half of that cost | no |
| mimalloc purges within a second instead of 30 s | small objects from 224 to 187 MB | yes |

The largest party's peak fell from 900 MB to about 750 MB. **That misses 600 MB.** Small objects grow by 4 MB per prepared job, and the cause was not found.
At the peak, 30 due jobs also hold 109 MB of retained masks, 34 MB of scratch tiles, 28 MB of dealers' integers and 28 MB of index lists.
