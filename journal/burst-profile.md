# The CPU time of a burst's wait

Release build of `190bb18f`, 11 parties, 30 jobs of 40,000 rows, on a shared 32-core machine with a load average of 60 to 140.
Each figure is from one run. **The load inflates the CPU times and makes the waits unusable.** No code or default changed as a result.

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

## Not built

| change | most that it could save |
| --- | --- |
| completing the submissions job by job, so that early jobs run during later uploads | the hops of the early jobs; the last job still needs its own |
| one client process for all jobs of a bank | part of the clients' 32 ms in the kernel; the benchmark prescribes a process per job |
| fewer frames and wake-ups | part of 39 ms |
| reusing buffers across stages and jobs | part of 26 ms |
| sharing stages between jobs of one shape, and keeping the parsed reveals between stages | part of 18 ms |
| [caching the masks of all jobs](allocator.md#with-the-prepared-filter) | 17 ms, for 90 MB |
| a vector kernel for `sum_rows` | part of 6 ms |
