# Allocator settings

## Problem

In a `perf` profile of the demo, the kernel's zeroing of new pages took 37% of all samples, and the
processes used 18.4 s of system time against 7.9 s of user time. The binary uses mimalloc, which asks
for transparent huge pages and returns free memory to the kernel after 1 s.

## Options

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

## Choice

The defaults. The longer purge delay saves about 10% of the CPU time of later jobs, and raises the peak
by about 30%. Set it in the party's environment where memory is plentiful and jobs are less than a
minute apart.
