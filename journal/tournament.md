# A top-k for dealt randomness

A [filter](filter-first.md) has replaced the maxima and the first selection. The conversion mask and the shuffle remain.

## Problem

A job of 40,000 rows and k=200 cost a party 277, 584 and 690 MB at 16, 31 and 100 parties. The shuffle applies t+1 permutations to
all rows, and the radix select opens 110 MB. The targets were 140, 200 and 250 MB in about 30 rounds.

## What an operation costs

A party receives about 6 bytes per opened byte: 2 for the mask, 1 for the sharing of zero and 3 for the coded opening. A mask bit
takes a whole byte. The kernel is the 34 x 67 matrix product of dealing and extraction at 100 parties, on one core of an EPYC with AVX-512.
The two for 127 were plain loops that the compiler optimized, so they are lower bounds. All four were timed after the counts had decided.

| domain | received per product, bytes | kernel, billion products per second |
| --- | --- | --- |
| bits in GF(2^8) | 2.5 | 109 |
| modulo 127 | 6 | 44 |
| modulo 2^61-1 | 48 | 9.0 |
| modulo 127^9 | 48 | 1.3 |

## Options

MB received per party and job, with inputs and dealing. Only the last row was built. The others are estimates on paper.

| design | 16 | 31 | 100 | rounds | why not |
| --- | --- | --- | --- | --- | --- |
| maxima and two radix selects, all modulo 2^61-1 | 240 | 260 | 295 | 95 to 130 | A comparison needs 61 random bits and about 35 products, of 48 bytes each. |
| filter and compaction, with masks modulo 127^9 and gates modulo 127 | 160 | 177 | 205 | 28 | Nine moduli in segments, openings, error decoding and the check, and another input encoding. Its mask kernel is the slowest. |
| tournament on bits, adding t+1 dealers' integers | 125 | 170 | 370 | 42 to 44 | 2,200 gates per row at t=33, and 94 MB of bundles. |
| **the same, extracting m masks from t+m dealers** | 123 | 150 | 231 | 42 to 47 | |

So bits win up to about 50 parties. The small prime would save a tenth of the bytes at 100, and its filter would save 19 rounds.

**Maxima instead of a filter.** Both compare each row about once. A filter also needs a sample, a count of secret flags and a compaction. Its
survivors vary from 200 to 2,900, and a segment must be dealt for the upper end. On bits, with adders as counters, it counted no fewer bytes
or rounds. The sizes of a tournament are fixed, and it never draws a second sample. It has two selections, which is why it misses 30 rounds.

**Extraction.** Segments extract linearly in one field, but the conversion mask must be the same integer in two, and on bits only additions
are affordable. Points 2^d are free rotations of the bits, and shrink the bundles, but each mask still adds t+m integers. Sharing
additions needs roots of unity of order 64, which the prime field lacks. Polynomials modulo y^32+1 have them, as in Schoenhage-Strassen
multiplication. At t=33 a mask then takes 13 additions and three summands instead of 33 additions. Limbs of 7 bits keep each carry chain short, for a fifth more gates.
At t=5 the transform saves nothing, so m is 1.

**Spare groups.** The first selection may keep more than k groups. With one spare per 48 groups, 8.6% of 1,000 runs needed a third
stage, and with one per 36, 6.9%. A seventh pivot, and a limit of 12,288 comparisons in the last stage, bring both selections under 6%.
They add about 2 MB to the figures on this page. A selection that ends after one stage repeats a comparison in the second, because every later
segment would otherwise have the wrong size.

## Measurements

`quorate-bench hourly`, in development builds with debug assertions, on a 32-thread EPYC that compilers shared, so the bytes mean more
than the times. Figures are per party and job.

| parties | jobs | runs | received, MB | counted, MB | retained, MB | wait, s | CPU during the wait, s | CPU in all, s | hops |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 1 | 3 | 129 | 123 | 5.5 | 5.8 to 7.3 | 0.95 | 2.3 | 52 |
| 31 | 1 | 3 | 166 | 150 | 8.7 | 9.2 to 10.9 | 1.6 | 3.4 | 76 |
| 31 | 4 | 1 | 170 | 150 | 7.8 | 12.1 | 1.1 | 2.7 | 75 |
| 31 | 30 | 1 | 166 | 150 | 7.6 | 96 | 1.6 | 1.85 | 76 |
| 64 | | | | 197 | | | | | 77 |
| 100 | | | | 231 | | | | | 76 to 82 |

The counts omit control messages, spare dealers and further stages. The 30 jobs ran at a low priority under a load of 80, and a party
peaked at 2.4 GB. In a profile of one job at 31 parties, 45% of all CPU time was the kernel's zeroing of new pages.

One run each of `quorate-bench single --parties 16` with one build:

| algorithm | job time, s | received before due, MB | CPU after due, s | peak memory, MB |
| --- | --- | --- | --- | --- |
| tournament | 6.2 | 101 | 0.87 | 314 |
| shuffle, 5 stages | 7.3 | 152 | 0.92 | 599 |
| radix select | 13.0 | 250 | 1.97 | 617 |

## Privacy

Let T be a coalition of t parties.

- **The published value** is `x - R`. Dealer d has a distinct power `w_d` of y in `F_p[y] / (y^h + 1)`, with h a power of two. The difference of two
  such powers divides 2, and so is a unit. At least m dealers are outside T, and their columns of the matrix `w_d^i` form an invertible Vandermonde
  matrix. So R is uniform for any vectors of the others. The constants of the complements only shift it. The checksums, the
  product with their residual, and the rule that only a decided plan publishes are those of [ring inputs](ring-inputs.md#privacy).
- **Random bits** are the mask of an opening of `r * r + r`, which is zero. T sees only a fresh sharing of zero.
- **Tags.** The draws and the table of tags are uniform, secret and independent of the inputs. Their joint distribution is invariant under any
  permutation of the cells, and so are the revealed tags. Distinct tags imply distinct cells. So given the tags, the cells of the rows are a
  uniform sequence of distinct cells. A collision of two cells' tags only discards a draw.
- **Occupied cells** are the set of that sequence. Given the set, every order is equally likely.
- **Comparisons.** The bits of a total are some bits for any field element, and depend on the dealers but not on the cells. A key ends in its
  row's or its group's index, so the keys of a list are distinct. The selected groups are distinct, so their rows are too. Each list has its own draws,
  so the ranks of the second are uniform given the first and the amounts. Pivots, sizes and stage counts are functions of these ranks.
- **Attempts.** Stage 1 fixes the keys and both shuffles together. An attempt from a later snapshot reveals the same values again, and one from an
  earlier snapshot draws both anew. So no cells ever serve two different lists.
- **Faults.** Tags and occupied cells are revealed before the check of their own stage, but no input enters them. A comparison is revealed only after the checks
  of all earlier stages.

This argument is model-labelled, and was written by the model that wrote the circuit.

## Why the full shuffle stays at 11 parties

With PRSS a mask costs no traffic, so a party receives 2.9 bytes per opened byte in the coded form. These are counts.

| | MB per party and job | rounds after due |
| --- | --- | --- |
| full shuffle: 8.0 MB opened, 10.5 MB of bundles, 3.5 MB of inputs | 37 | 19 |
| tournament with a preparation: 6.3 MB opened, 1.9 MB of bundles | 24 | 35 to 39 |
| filter and compaction, from a cleartext prototype that does not decompose the totals first | 21 | 23 or more |

Both would reach 24 MB, and shorten a cold start. But the bytes that they save travel before the job is due, and their rounds follow it.
At about 0.13 s per round, the tournament adds over 2 s to a job of 2.6 s, and the filter at least 0.5 s. Jobs are normally known ahead, and
users wait for the rounds. The filter remains the candidate if cold starts come to matter more.

## Not built

| idea | gain | why not |
| --- | --- | --- |
| the extraction and the cells before due | 5 to 7 coded rounds and half of the opened bytes after due at 100 parties | Dealt randomness has no preparation that computes: segments and mask shares belong to one attempt of one plan. |
| three levels of 2, 2 and 3 candidates | 5 MB | 3 more rounds |
| the tournament in users' programs | about a third of the bytes of a top-k remain | Their stages are static and have one field, and nothing converts bits back to integers. Their stored results are read through those stages. |
| dropping the shuffle and the radix select from the choice | | The shuffle is cheaper for a few hundred rows and for k=5,000 at 16 parties, and the radix select for k=20,000 at 100. |
