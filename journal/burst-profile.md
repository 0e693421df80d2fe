# The CPU time of a burst's wait

Release build of `190bb18f`, 11 parties, 30 jobs of 40,000 rows, on a shared 32-core machine with a load average of 60 to 140.
Up to [Timed variants](#timed-variants), each figure is from one run. **The load inflates the CPU times and makes the waits unusable.**

## Problem

`hourly` waits 5.7 s against a target of 3.6 s, although one job alone takes 2.2 s. The guess was that a few functions, or the
admission of 30 due jobs, cause the difference. The profile is flat instead.

## Profile

`perf record` covered all parties and clients from 1 s before the submissions to the last result, 13 s later. The cluster's directory
was on tmpfs. The parts of the compute threads and of the event loop come from the call graphs of one party.

| work | ms per party and job | largest parts, ms |
| --- | --- | --- |
| compute threads | 158 | PRSS 40; building and scheduling stages 18; `sum_rows` 6 |
| event loop | 100 | connections with TLS and link emulation 39; ticks 13; `advance_preparations` 5; signatures of check votes 4; admission 2 |
| clients | 79 | kernel 32; no function of the executable above 3 |
| storage threads | 17 | |

Across a party's threads, the two heaps' functions take 26 ms and Curve25519 takes 9. The sum of 354 ms is 3.6 s on 32 cores, so
10 ms are 0.1 s of the CPU floor. The ticks grow with the duration of the wait, and would cost less on an idle machine.

The development profile misleads here: `register_labels`, a debug assertion, adds about 10 ms per job.

## Timeline

In a run of `quorate-bench hourly --rounds 1 --seed 1` with a longest wait of 11.0 s, the parties' logs give these approximate times
from the start of the submissions:

| event | first | median | last |
| --- | --- | --- | --- |
| preparation complete | -16.4 s | -13.8 s | -9.1 s |
| plan decided | 3.9 s | 5.1 s | 5.7 s |
| job ended | 6.8 s | 9.5 s | 11.0 s |

Submissions take half of the wait, and no plan is decided in their first two thirds. So the hops of the due jobs hardly overlap the
CPU time of the submissions.

## Settings

The same command with `--set`. Each pair ran side by side.

| setting | hops | hop floor, s | CPU floor, s | total received, MB | peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| default | 21.2 | 2.64 | 3.80 | 18.6 | 745 |
| `engine.hop_bytes` of 32 MiB instead of 8 | 17.0 | 2.22 | 3.52 | 20.9 | 789 |
| default | 21.4 | 2.66 | 3.91 | 19.2 | 738 |
| `compute_thread_count` of 3 instead of 5 | 22.1 | 2.73 | 3.63 | 18.4 | 704 |

More direct layers save four hops, but exceed the target of 19 MB and raise the byte floor from 2.4 to 2.9 s. The gain of fewer
threads needs a confirmation on an idle machine, where they could leave cores unused.

## A quiet machine

Three runs of `184a4f78` on Zen 3, with seed 7 and a lead time of 10 s, waited 6.52, 5.51 and 5.33 s. About 27 of 32 threads were busy until the
last second. The median plan was decided after 2.1 to 2.8 s, and the median job then took 2.8 to 3.2 s. That lead time is too short: some parties
completed a preparation only after the submissions had started.

Sleeping clients (below) together with 30 instead of 6 submission turns on a saturated host, timed alternately, gave 5.95, 5.57 and 5.23 s.
**That is no gain in the wait**, so the turns were a wrong guess, and stay as they are. A client's CPU time fell from 105, 69 and 64 ms to 62, 62 and 59 ms.

## Each change

Unless a row says otherwise, the figures are `perf` samples in ms per party and job, from one run before and one after on the loaded machine.
Unchanged functions differ by 10 to 20% between such runs. None of the rows after the first has a timed wait.

| change | effect | kept |
| --- | --- | --- |
| Clients on emulated links sleep, instead of polling 50 times per second. | see above; no real link had this cost | yes |
| `sum_rows` groups its rows by key, and sums them in registers. | 5.9 with `avx512` before, and 5.4 with `avx2-vaes` after: unresolved | yes |
| A waiting stage frees its tiles. | up to 34 MB by count; the peak did not change | yes |
| Each thread reuses the blocks that it has freed last. | the heaps from 43 to 35, while AES fell by 13% through noise. The first run had the next row | yes |
| free lists for the buffers of shares alone | `_int_malloc` stayed near 10 | no |
| huge pages for mimalloc, at 2 parties of one cluster against 7 | both heaps 39, against 40 | no |
| the same, and mimalloc up to 80 KiB, at 1 party that kept up | 34, for about 70 MB | no |
| A command has one heap, keeps buffers of up to 4 MiB in it, and maps its growth at once. | `input check` of 40,000 rows, three alternating means of 20 runs: 47, 46 and 43 ms to 38, 33 and 36 ms, and 3,240 page faults to 510. Without the last part: 37, 39 and 30 ms, and 2,430 faults | yes |
| `spread_bits` with table lookups on AVX2 | 4.5 before; not measured alone | yes |
| All parties derive a preparation's masks ahead, within 25% of the budget. | A job's masks take 16 to 19 MB, so about 14 jobs fit. The peak rose from 746 to 914 MB, and the compute threads fell from 243 to 215, with the previous row | no |

## Timed variants

`quorate-bench hourly --rounds 1 --seed 7 --lead-time 15s` on two virtual machines of 32 threads that ran nothing else. The variants of one
machine took turns. All results were correct. CPU time and bytes are totals per party and job. Five further runs on B are in the last table.

| machine A | longest wait, s | slowest submission, s | median job, s | hops | CPU, s | MB |
| --- | --- | --- | --- | --- | --- | --- |
| `36ba1b72` | 6.04, 5.39, 5.39 | 3.20, 2.28, 2.29 | 2.67, 2.78, 2.84 | 23 | 0.54, 0.51, 0.52 | 18.5 |
| **thin link-time optimization, and the two changes of the machine below** | 5.14, 5.09, 5.12 | 2.19, 2.15, 2.30 | 2.77, 2.77, 2.72 | 23 | 0.51, 0.51, 0.50 | 18.2 |
| that, with a committee of 9 and no sums before the plan | 5.46, 5.31 | 2.26, 2.21 | 2.85, 2.85 | 20 | 0.47, 0.47 | 17.2 |
| the same with a committee of 8 | 5.12, 5.58 | 2.00, 2.05 | 2.87, 2.88 | 18 | 0.44, 0.45 | 17.0 |
| a committee of 8, with sums before the plan | 5.54 | 2.25 | 2.79 | 16 | 0.46 | 17.1 |
| the second row, with the data on tmpfs | 4.47 | 1.75 | 2.68 | 23 | 0.47 | 17.7 |

In all rows after the first, a party outside a committee fetched only the result, and no earlier snapshot. That was not kept. With all parties as members it should have no effect.

| machine B | longest wait, s | slowest submission, s | median job, s | hops | CPU, s | MB |
| --- | --- | --- | --- | --- | --- | --- |
| **`7b15028a`** | 5.18, 5.57 | 2.18, 2.38 | 2.74, 2.76 | 23 | 0.50, 0.52 | 18.5 |
| `ccae2121`: concurrent writes share the sync of their directory | 5.34, 5.31 | 2.07, 2.31 | 2.82, 3.07 | 23 | 0.51, 0.53 | 18.2 |
| that, with `engine.hop_bytes` of 14 MB instead of 8.4 | 4.92 | 2.12 | 2.68 | 20.6 | 0.50 | 18.8 |
| with 28 MB | 4.86 | 2.13 | 2.55 | 18.4 | 0.50 | 20.0 |
| with `engine.layer_rank_ms` of 500 instead of 200, as the first run | 5.66 | 2.31 | 2.87 | 23.5 | 0.51 | 18.5 |

| machine B, on a busy host | 14 MB | 28 MB | `7b15028a` | `ccae2121` | `layer_rank_ms` of 50 |
| --- | --- | --- | --- | --- | --- |
| the virtual CPUs waited for the host, s; under 9 in the other runs | 171 | 311 | 307 | 15 | 37 |
| longest wait, s | 10.6 | 12.3 | 12.7 | 6.08 | 5.82 |
| received, MB | 19.5 | 21.4 | 18.6 | 18.6 | 18.7 |

- **Only the submissions are bound by the CPU.** The guess was that the whole wait is. But a committee of 8 lowers the CPU floor from 3.9 to 3.2 s, and gains
  no wait: a job's 23 hops take 2.2 of its 2.7 s, and fewer members make each hop longer. That committee would meet the CPU target.
- **The one disk of all 11 parties costs 0.65 s**, and 35 ms of CPU time per party and job. A party creates about 25 files per job. In a profile on ext4 without a
  journal, allocating their inodes took 8.5 of the storage threads' 23 ms, mostly to skip recently deleted ones, and the directories' syncs about 1.
- **Shared directory syncs were reverted.** The submissions were about 0.1 s faster in two pairs, and the wait was not.
- **A larger `hop_bytes` probably gains 0.2 to 0.4 s**, but each figure is one run, and it reaches or passes the target of 19 MB. It also steers degraded committees and
  cold preparations, which were not timed. The default stays.

The changes of the second row were timed only together. A replay of one party with `avx2-vaes` on a loaded Zen 5 gave these ms per job, in one run before and two after:

| change | before | after | kept |
| --- | --- | --- | --- |
| A literal of bits lies in GF(16), so the filter's products stay packed. | 4.8 | 2.5, 3.2 | yes |
| `sum_rows` serves two lists per pass, by the pairs of their keys. | 4.4 | 2.8, 3.4 | yes |
| A translation exchanges whole rows for each bit, instead of gathering each element. | 1.2, 1.3 | 1.5 | no |

These are about 1% of the CPU time in the wait, so the link-time optimization must be most of the gain. Its build took 137 s against 141 s.

## Floors

| target | measured on A | floor of this design |
| --- | --- | --- |
| wait, 3.6 s | 5.1 s | 3.9 s of CPU time. The submissions and the hops of one job after them take 4.4 s. |
| CPU, 0.47 s | 0.51 s | No floor is known. It is met without the shared disk, or with a committee of 9. |
| memory, 600 MB | 770 to 810 MB | By count, 30 preparations hold about 270 MB, and the first binary stage of each job up to 15 MB. |

On Zen 5 with `avx2-vaes`, the input masks take 25 ms for 422 MB of keystream. That is about two thirds of the rate of the AES units, which the weights' six further
instructions per vector share. Multiplying 16-bit limbs of two keys at once would leave four, for about 1% of the wait's CPU time.

## The two memory peaks

`quorate-bench hourly --rounds 1 --seed 7 --lead-time 25s` with development builds of `6b6df34d`, once per row, at a load average above 130.
The longest waits were 13 to 28 s, so the jobs overlapped less than on an idle machine. The figures are the largest resident size of any party, sampled each second.

| variant | until the last preparation, MB | until the last result, MB |
| --- | --- | --- |
| default | 705 | 737 |
| Preparations cache no masks. | 564 | 727 |
| `engine.memory_budget_bytes` of 750 MB | 586 | 621 |
| both | 497 | 630 |

There are two peaks of about the same height, and the heap keeps the pages of the first for the second. The mask caches are 90 to 140 MB of the first.
Removing them leaves the second, which comes after the plans are decided. Only the budget lowered that one, presumably because fewer due stages run at once.
Its cost in the wait is unknown, and the peak stays above 600 MB. Neither was kept.

## Not built

| change | most that it could save |
| --- | --- |
| completing the submissions job by job, so that early jobs run during later uploads | the hops of the early jobs; the last job still needs its own |
| one client process for all jobs of a bank | part of the clients' 32 ms in the kernel; the benchmark prescribes a process per job |
| fewer frames and wake-ups | part of 39 ms |
| sharing stages between jobs of one shape, and keeping the parsed reveals between stages | about 6 of 16 ms; the other stages depend on the dealers or on revealed values |
| no mask cache in a preparation whose masks the budget will refuse | 19 MB per running preparation, but [hardly any of the peak](#the-two-memory-peaks) |
| input masks whose seeds are known before the submission, which needs a rule that each covers one input | 19 ms with `avx512`, and 45 ms with `avx2-vaes` |
| one file for a bundle's header and its amounts | 11 of a job's 25 files, and part of the disk's 0.65 s |
| explicit shares of an input on a fast link, as with dealt randomness | the input masks, and a fifth of the uploads; a party would need both forms of an input |
| input masks of degree 2t, from a few seeds that cover all t-subsets | nearly all of the input masks. It breaks P1, because 2t+1 such shares cannot show a corrupted one |
