# What the fixes after 0.4.0 cost

Release 0.4.0 (`7d83431b`) and `3e644517` ran alternately, three times each, on an otherwise idle sandbox with 32 threads of a shared host:

    quorate-bench SCENARIO --seed 4127 --rounds 1 --skip-reference

The table has the longest wait from the start of the submissions, in seconds, in the order of the runs. Every result was right.

| scenario | 0.4.0 | with the fixes | ratio of the medians |
| --- | --- | --- | --- |
| `hourly --jobs 1` | 1.97, 1.95, 1.91 | 1.99, 1.99, 1.92 | 1.02 |
| `hourly` | 6.57, 6.50, 5.17 | 5.90, 6.62, 6.00 | 0.92 |
| `hourly-faults` | 12.68, 11.30, 11.50 | 11.90, 12.06, 12.92 | 1.05 |

The ranges overlap, and three runs cannot resolve less than about a tenth with 30 jobs. One job was 6 to 35 ms slower in each pair.
The parties received 1 to 2% more bytes. Each file in [bugs/](bugs/) has the cost of its own fix in availability.

`58a727d6` and `ad472a3c`, which adds signed inputs and the rules for slow links, ran the same way. Every result was right.

| scenario | `58a727d6` | `ad472a3c` | ratio of the medians |
| --- | --- | --- | --- |
| `hourly --jobs 1` | 1.91, 1.90, 2.82 | 1.98, 2.03, 3.33 | 1.06 |
| `hourly` | 5.94, 5.37, 6.57 | 5.56, 5.72, 12.36 | 0.96 |

The host was busy during the third pair, whose CPUs waited for 290 and 371 s. A limit of 100 s per run cut off `hourly-faults` for both commits, so that is not measured.

Release 0.4.0 and `f8e0c3f4` ran the same way. Every result was right.

| scenario | 0.4.0 | `f8e0c3f4` | ratio of the medians |
| --- | --- | --- | --- |
| `hourly --jobs 1` | 1.89, 2.00, 1.90 | 1.91, 1.93, 1.94 | 1.02 |
| `hourly` | 5.19, 5.37, 5.11 | 5.34, 5.49, 5.35 | 1.03 |
| `hourly-faults` | 11.45, 12.50, 11.63 | 12.48, 12.24, 12.80 | 1.07 |

Each later median is within the range of 0.4.0. The CPUs waited 7 to 13 s for the host in all three later runs, and in the second of 0.4.0.
