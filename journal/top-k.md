# The top-k algorithm

## Problem

The parties must find the 200 largest of 40,000 keys and learn nothing about them. Comparisons may be
revealed once the rows are in secret, uniformly random order, and each adaptive stage then costs about
4 rounds. Unless stated, figures are from `print_simulated_costs` (see `docs/design/report.md`): 2,000 random
runs of the compiled stages, 11 banks, t=3.

## Each option by itself

| option | rounds p50 | opened |
| --- | --- | --- |
| **chosen** | **23** | **8.49 MB** |
| no one-hot digits for the last bucket | 24 | 8.42 MB |
| no sample and no filter: partition all rows (one run) | 23 | 28.5 MB |
| sample taken from the shuffled rows (not built; one more stage of 4 rounds) | 27 | |

**The sample beside the shuffle.** The first design sampled after the shuffle. But a sample needs only
secret uniform indices, not a whole permutation. Banks supply them, and the sample's 10 layers fit beside
the shuffle's 11. Indices, lookup and all pairs open 201,590 bytes together. Random bits would be
simpler than one-hot digits from banks, but uniform only below a power of two: at 40,000 rows, 39% of the
draws would miss. Public indices would leak the ranks of known counterparties.

**One-hot digits.** The partition stage has spare layers, and it knows all rows of the next stage. With
15 one-hot digits per key, a matrix product orders each digit for all pairs, and 5 layers replace 7. A
pair costs 48 bits instead of 85, and a survivor 90 bytes.

## The shuffle

| network stages | rounds | opened | input per bank | CPU per party, three alternating runs |
| --- | --- | --- | --- | --- |
| **3 (128 x 313)** | **23** | **8.49 MB** | **3.11 MB** | 186, 194, 250 ms |
| 5 | 27 | 11.52 MB | 1.12 MB | 167, 238, 200 ms |
| 7 (one run) | 31 | 14.17 MB | 0.77 MB | |

CPU is from the `evaluation_profile` example on a loaded machine, and shows no clear difference. The
first cost model charged input bytes like opened bytes and chose 5 stages. That was wrong for job time,
because inputs travel before the job is due.

Every radix but the middle one is a power of two. Routing then needs only Euler splits and no matching
algorithm, and encoding an input takes 9 ms. The middle stage occurs once and the outer stage twice, so
128 x 313 also has smaller matrices than 200 x 200: 569 against 600 bits per row.

## Sample size and pivot rank

| sample | rank | runs above 23 rounds | mean opened bytes |
| --- | --- | --- | --- |
| 96 | 4 | 24 | 8,541,218 |
| 128 | 4 | 18 | 8,443,969 |
| 128 | 5 | 15 | 8,555,618 |
| 160 | 4 | 21 | 8,436,439 |
| **160** | **5** | **4** | **8,488,864** |
| 160 | 6 | 10 | 8,578,426 |
| 192 | 5 | 7 | 8,500,151 |
| 256 | 6 | 2 | 8,630,547 |
| 320 | 7 | 2 | 8,819,573 |

A run is slow if too few rows survive, or if the last bucket is too large for all pairs. The cost model
picks 160 and 5 by itself.

## Pivots

S survivors get `cbrt(c * S)` pivots. All pairs replace a further partition unless they cost `STAGE_COST`
comparisons more.

| c | `STAGE_COST` | runs above 23 rounds | mean opened bytes |
| --- | --- | --- | --- |
| 2 | 100,000 | 31 | 8,438,189 |
| 3 | 100,000 | 17 | 8,453,714 |
| **6** | **100,000** | **4** | **8,488,864** |
| 12 | 100,000 | 2 | 8,541,168 |
| 6 | 50,000 | 39 | 8,463,493 |

### For a burst

In a burst of 30, a round of b KB takes about `min(max(92, 2.4 b), max(184, 0.69 b))` ms. These are 40,000 draws from a model
of the rounds that depend on the tuning: three of the shuffle, the partition and the last bucket. The tuning stays, because the
alternatives with a lower mean need a further stage more often, and none with fewer such stages has a lower mean.

| sample | rank | c | further stage | mean, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| **160** | **5** | **10** | **0.18%** | **1,539** | **2,057** |
| 160 | 5 | 4 | 0.61% | 1,524 | 1,962 |
| 160 | 5 | 20 | 0.18% | 1,567 | 2,212 |
| 128 | 4 | 10 | 0.53% | 1,515 | 2,204 |
| 192 | 5 | 10 | 0.33% | 1,543 | 1,926 |
| 256 | 6 | 10 | 0.17% | 1,619 | 1,828 |

## Rejected on paper

- **Filter before the shuffle**, compact the survivors obliviously within publicly permuted blocks, and
  shuffle only those. Estimate: 5 MB opened and inputs a tenth as large, but about 36 rounds, and a
  block overflow that depends on the data. It is the candidate if bursts turn out to be bound by bytes.
- **Multiply adjacent banks' outer matrices in advance.** Two such products remove one round, but open
  0.56 MB more and take 1.3 billion multiplications. Only a [preparation](preparation.md) does it.
- **A partition from monomials of 4 or 5 key bits.** Its first round would open about 45 KB instead of 190 KB, and save a hop
  in a burst. But that needs fewer than 1,600 survivors, which the slowest jobs exceed, and a second comparison circuit.
- **A cheaper filter.** The equality of 71 bits alone takes 70 opened bits, and the filter opens 85.
- **All pairs of the survivors**, without a partition stage: 780,000 comparisons, over 8 MB.

The shuffle grows with t: at 100 banks and t=33, one run counted 72 rounds and 67.7 MB.

## Shuffle against radix select at 11 parties

`quorate-bench single` and `single --radix-select`: 40,000 counterparties, k=200, 20-150 ms links of
1 Gbit/s, three runs each on an idle AMD EPYC with 32 hardware threads, at commit c19a2d6.

| | shuffle | radix select |
| --- | --- | --- |
| job time (s) | **3.62, 3.63, 3.65** | 15.31, 15.39, 15.41 |
| rounds | 23 | 76 |
| opened | 8.4 MB | 99.4 MB |
| sent per party after due | 32 to 34 MB | 287 MB |
| CPU per party after due | 0.71 to 0.76 s | 3.75 to 4.13 s |
| peak memory per party | 171 to 180 MB | 283 to 292 MB |
| input per bank | 3.11 MB | 0.32 MB |
| counted at 100 banks, t=33 | 72 rounds, 67.7 MB | 81 rounds, 104 MB |

The shuffle stays the algorithm with PRSS. The radix select grows only with the width of the totals,
and its inputs are a tenth as large, which matters when every party gets explicit shares.

The first design of the radix select added a secret offset and revealed the threshold's digits, for a
counted 57 rounds and 92 MB. The one that was built keeps the digits secret, at three more openings per
element and digit. Its stages are then static, so randomness is dealt ahead, no round waits for an
integrity check, and no offset has to survive a repeated stage. The bit decomposition lets the borrow
ripple through two bits per layer. On paper a prefix circuit saves 9 rounds and opens 12% more.

With a ranks view the radix select counts 95 rounds and 132 MB. With 1,000,000 counterparties and
4 parties on a loaded machine, one run was correct after 151 s: 386 rounds, 2.5 GB opened, 2.4 GB of
memory and 7.2 GB written per party, since every checkpoint holds the remaining bit planes.
