# Direct or coded openings

## Problem

The direct form takes one hop and sends 10 bytes per opened byte at 11 parties. The coded form takes two hops
and sends 2.86. A hop is 92 ms, which is 11.5 MB at 1 Gbit/s. A report should take at most 4 s and send at most
30 MB.

## The layers of a report

One run at 40,000 rows, in KB:

| stage | layers |
| --- | --- |
| sum | 1806, 549, 330, 170, 250, 361 |
| shuffle | 756, 748, 769, 761, 732, 362 |
| three comparison stages | 225, 160, 35, 5; 299, 286, 38, 5; 134, 24, 3 |

Counted from these sizes, with two hops for the check and the release:

| coded above | hops | sent | hops x 92 ms + bytes / bandwidth |
| --- | --- | --- | --- |
| never | 25 | 88 MB | 3.0 s |
| 1,170 KB | 26 | 75 MB | 3.0 s |
| 294 KB (the baseline) | 36 | 35 MB | 3.6 s |
| 196 KB (chosen) | 39 | 29 MB | 3.8 s |
| 154 KB | 41 | 27 MB | 4.0 s |
| always | 48 | 25 MB | 4.6 s |

About three hops run before the last submission returns, so measured times are lower. The baseline measured
3.3 to 3.9 s and 33 to 35 MB. With 196 KB, two early jobs sent 31.3 MB, so the limit went down to 154 KB. That was
a wrong conclusion from two jobs: five more took up to 4.05 s with 4.4 MB to spare. Three seeds, alternately, on
one 8-core machine:

| coded above | job time | sent after due |
| --- | --- | --- |
| 154 KB | 4.00, 3.75 and 4.02 s | 25.1 to 27.0 MB |
| 196 KB | 4.02, 3.28 and 3.86 s | 27.4 to 28.2 MB |
| 238 KB | 3.73, 3.03 and 3.58 s | 30.2 to 30.3 MB |

The two targets pull against each other, and the default spends time to meet the one on bytes. A
consortium that does not pay for traffic should raise `coding_threshold_bytes` to 8,000,000.

## Under load

The first rule divided the threshold by the number of running jobs. With 30 jobs it coded every layer above
10 KB, although saving 70 KB for each job is worth far less than a hop. The rule now compares the saving of all
running jobs with `hop_bytes`. On quarter-size bursts on two noisy 8-core machines, raising the loaded threshold
about fourfold gave 8.55 and 9.29 s, against 10.3 and 11.9 s on two others. The machines differ by more than
that, so this is a direction, not a figure.

## With few responsive parties

With 7 of 11 parties a hop waits for the slowest link, about 150 ms, and the direct form has 6 receivers instead of 10.
The rule now counts the responsive parties, and ignores `coding_threshold_bytes` while at most 2t+2 remain. Quiet
Zen 3 machine, seeds 1 to 3, commits b0610d6 and a0b0841 alternately:

| | before | after |
| --- | --- | --- |
| `four-down` | 5.12, 5.72 and 5.32 s | 3.42, 3.95 and 3.86 s |
| sent after due | 16 to 20 MB | 43 to 46 MB |
| `burst-faults`, slowest job | 6.11, 5.50 and 7.27 s | 6.30, 5.41 and 7.32 s |

The burst did not gain, because 30 jobs share `hop_bytes`, although its links were idle for most of the time. So with
PRSS `hop_bytes` counts threefold in this state. On commit fffa3d4 the same seeds took 5.77, 5.10 and 6.78 s with a
factor of 1, and 5.93, 4.72 and 6.48 s with 3. That is a small mean gain and one loss, from one run each. No other factor was
measured on a quiet machine, and the `four-down` figures above predate the factor.

## Not built

- **Fewer senders and openers, with hedging.** With 8 of each among 11 members a party would send 1.77 bytes per
  opened byte. That lowers the burst's byte floor from 5.8 to 3.6 s, but its hops from the 7th of 11 to the 7th of
  8, and 46 such hops are 5.5 s. Under the faults of the main benchmark only 7 to 9 parties respond, and they
  already send 15 MB per job instead of 25. The gain would be about 12% of the bytes in the case that counts, at
  the cost of a timeout whenever two of the chosen parties stall.
  Skipping each party's two slowest links would cost almost no latency, but a layer with 2t+1 responsive members
  could then wait for a timer, which the first invariant forbids.

## After the preparation

With the [preparation](preparation.md), a lone report opens 4 MB after due. Three rounds each, on a loaded machine:

| `coding_threshold_bytes` | direct up to | job time, s | sent after due |
| --- | --- | --- | --- |
| 1,400,000 | 196 KB | 3.80, 3.10, 3.79 | 18.7 MB |
| 2,000,000 | 280 KB | 3.41, 2.97, 3.35 | 28.2 MB |
| 2,400,000 | 336 KB | 3.34, 2.73, 3.25 | 27.5 MB |
| 2,700,000 | 378 KB | 2.87, 2.47, 2.87 | 37.4 MB |

The default is 1,700,000 (238 KB), because a report whose banks submit together has no preparation. By count, that
is the largest value at which it still sends under 30 MB.

## Spare bandwidth, and substitutes

With 7 parties, both hops of a coded layer wait for the slowest link, about 145 ms each, and the links are half idle. I
compared rules in an event model of 30 jobs, with one send queue per party and a fixed set of absent parties. The cells are the
mean time of the slowest job over 10 latency matrices, in seconds.

| rule | 11 parties | 8 | 7 |
| --- | --- | --- | --- |
| one size threshold for all jobs (before) | 3.49 | 4.29 | 4.80 |
| a pseudorandom fraction of the layers is direct, as far as the bandwidth allows | 3.46 | 4.25 | 4.67 |
| the first jobs in the order get that bandwidth | 3.40 | 4.18 | 4.64 |
| the same, and arbitrary members also open the absent parties' symbols | | 4.00 | 4.35 |
| the same, but the two best-connected members share those symbols | | 4.21 | 4.44 |
| **the same, but the best-connected members open one more symbol each** | | **3.93** | **4.20** |

Real runs gain less, because exactly 7 parties respond for only part of a run, and a freeze takes 0.4 s to detect. **My first
version (`824c611`) gained nothing**: on a quiet Zen 3, seeds 3, 14 and 16 took 5.83, 5.44 and 4.83 s against 5.82, 5.23 and 4.73 s. It
used substitutes from the first absence on, when they saturate their own links, and it had dropped the larger threshold of a
degraded cluster. The senders do agree: in a traced run, a quorum chose the same form and substitutes in all but 9 of 560 layers.

With both faults corrected, the third slowest job of 30, which omits the rare jobs with an extra stage:

| seconds | `burst-faults`, Zen 3, seeds 3, 14, 16 | shared Zen 5, seeds 11, 15 | `burst`, seeds 11, 15 |
| --- | --- | --- | --- |
| one threshold | 5.32, 4.41, 4.40 | 4.30, 4.17 | 3.27, 3.26 |
| with substitutes while at most 2t+2 members keep up | 5.17, 4.33, 4.31 | 4.05, 4.36 | |
| **and spare bandwidth for the first jobs** | **4.91, 4.29, 4.27** | **3.90, 4.11** | 3.27, 3.32 |

The host was busy during the 5.32 s. Without faults the rule gains nothing measurable.

Not built: passing an opened value on to peers that still wait for a share. It helps only where latencies violate the triangle
inequality, as the benchmark's random ones do and real ones rarely do.
