# Fewer rounds for dealt randomness

## Problem

The [tournament](tournament.md) took 42, 47 and 47 rounds at 16, 31 and 100 parties, against a target of 30. Most rounds are coded and take two
hops. One job at 100 parties took 11.8 s, with floors of 8.4 s for hops and 8.5 s for CPU. Its last commit is `6691d0b`.

## Options

Rounds after the bits of the totals are known, which takes 7 to 12 more. Only the last row was built.

| design | rounds | why not |
| --- | --- | --- |
| the tournament | 35 | |
| one level of maxima, of 6 rows | 31 | 21 MB more, mostly for a shuffle of twice the rows |
| comparisons in 3 rounds, from products of masks, and a fetch in 3 | 26 | It reaches 30 only if the conversion mask is also prepared. |
| filter, with a masked count for every row and one-hot masks of 8 flags | 18 | 5 MB more for one round |
| **filter, with a masked count for every 4 rows** | 19 | |

The tournament's entry had counted a filter with binary adders as counters, and found no gain. Counting in the exponent of GF(2^16) takes one
layer instead, and needs no new operation: the public side runs between two stages, and tests a prefix sum by two index lists.

## What each change gained

Counted with the `report_costs` example, for 40,000 rows and k=200. A gate is one dealt mask bit, or about 2.5 received bytes.

| change | rounds at 16, 31, 100 | opened, MB | gates in stage 1, millions |
| --- | --- | --- | --- |
| the tournament | 42, 47, 47 | 6.7, 8.6, 11.5 | 24.1, 39.2, 60.9 |
| the filter | 26, 32, 31 | 5.6, 7.2, 10.2 | 21.0, 35.5, 58.9 |
| half adders first in the carry-save tree | 26, 29, 30 | | 21.0, 35.5, 58.2 |
| the transform's last additions in that tree | 26, 29, 30 | | 21.0, 34.7, 57.2 |
| *not kept:* limbs of 8 bits | 26, 30, 31 | | 21.0, 33.2, 54.9 |
| *not kept:* limbs of 6 bits, before the previous change | 26, 29, 30 | | 21.0, 35.7, 59.5 |

Within the filter, each of these saves one round:

- The end-around carry is one more column of the adder instead of a layer before it. The sample's candidates take the freed layer.
- The sample's indices are compared in stage 1, and a row's index is public. So ties cost a comparison 1 or 3 positions instead of 16, and it fits in 6 layers.
- The first comparison stage stores one-hot digits for the second, as in the [full shuffle](top-k.md), for about 4 MB.

The carry-save tree had added three planes whenever a column had them. A column of two then waited for a late carry, and passed the delay on to its neighbour.

**The sample.** All its pairs are compared, so its cost is quadratic, while the bound of the survivors falls linearly. The model takes 256 draws.
The mean number of survivors is under 40% of the bound that the segments are dealt for, so the first comparison stage usually affords about 30 pivots. In 2,000 simulated selections, 194
took at most one stage, 1,721 two, 84 three and one four.

## Measurements

On a 32-thread EPYC that compilers and tests kept at a load of over 100 for the release builds, so the counts mean more than the times. Figures are per party.
Up to 31 parties they are from three runs of `quorate-bench hourly --jobs 1`, and at 100 from single runs of `hundred --variants healthy`.

| parties | build | median job time, s | hops | CPU after due, s | traffic, MB |
| --- | --- | --- | --- | --- | --- |
| 16 | tournament, development | 6.27 | 52 | 0.85 | 133 |
| 16 | filter, development | 4.85 | 40 | 0.72 | 113 |
| 16 | filter, release | 4.41 | 40 | 0.82 | 123 |
| 31 | tournament, release, idle machine | 9.19 | 76 | | 165 |
| 31 | filter, release | 6.05 | 45 | 0.93 | 107 |
| 100 | tournament, release, idle machine | 11.8 | about 80 | 2.7 | 266 |
| 100 | filter, release, load 200 | 14.1 | 52 | 1.46 | 257 |
| 100 | filter, release, load 240 | 30.2 | 53 | 1.80 | 258 |
| 100 | the same build, load 130, with a third comparison stage | 15.9 | 59 | 1.44 | 204 |

The first two rows show the filter's own gain. Its release builds also extract segments from more dealers. One of their runs at 16 parties waited 9.5 s instead of 5.3 s, for an unknown
reason. At 100 parties the floors fell to 5.5 to 6.2 s for hops and 4.5 to 5.6 s for CPU, but the job was not timed on an idle machine.

In a profile of the first run at 100 parties, the circuit crate had 6% of the samples after due, and the kernel that combines vectors, which openings and dealing share, another 6%. Most of the rest was messages
and allocation. The circuit's largest function, at 1.5%, built the compaction's index lists. It now reads slices of a table, which was not measured alone.

## Privacy

Let T be a coalition of t parties. The published value, the random bits, the tags and the occupied cells are those of the [tournament](tournament.md#privacy).

- **Keys.** The bits of a total are some bits for any field element, and a key ends in its row's index. So the N keys are distinct. An index from N up has the total
  zero, so these keys rank below all rows, in a fixed order.
- **The sample's order.** Each index is drawn from secret random bits, and hits every row with the same probability. So the ranks of the draws are independent, with a
  distribution that depends only on N. The revealed results are a function of these ranks, and so is the choice of the pivot.
- **The products** `w[i] = r[i] * s[i]` depend on no input. Draws with `w[i] = 0` are discarded. Given the other products, the `r[i]` are independent and uniform among
  the nonzero elements, and determine the `s[i]`.
- **The masked counts** are `z[i] = w[i] * g^c[i] * r[i+1] / r[i]`, with `r` equal to 1 at both ends. Each but the last has its own uniform factor `r[i+1]`, so they are
  independent and uniform. The last is determined by them and by M, the sum of the counts. M is the pivot's rank, or N.
- **The public order** is a function of the products. Nothing that is revealed depends on both it and the amounts, except a failed check: for any set of M survivors,
  some prefix sum leaves its band with probability below 2^-40. The seed is revealed after the plan has fixed the inputs.
- **Comparisons.** The survivors are the M best keys, in an order that depends on the amounts. Their cells are a uniform sequence that is independent of it, so the ranks by cell are uniform.
- **A second sample** is a function of M. It draws new indices, masks and cells.
- **Attempts.** The snapshot after stage 1 fixes the keys, the indices and the counter's masks together. An attempt from it or from a later one reveals the same order and the same `z`. One from
  an earlier snapshot draws all of them anew. The cells are drawn in stage 3, whose snapshot fixes the survivors. So no mask covers two counts, and no cells serve two lists.
- **Faults.** Stages 2 and 3 reveal after the checks of all earlier stages, but before their own. A wrong share in stage 3 multiplies the revealed `g^M` by a factor that
  depends on the counts that it touches. So T may learn how many of 4 known rows rank above the secret pivot, per wrong element, before the check fails the attempt.
  P5 [excludes](../docs/threat-model.md#assumptions) corrupted memory, which can expose a secret in any product.

This argument is model-labelled, and was written by the model that wrote the circuit.

## The choice of the algorithm

Estimated MB per party and rounds of all dealt stages, at 14 parties. The shuffle grows with t and the others barely.

| rows, k | filter first | full shuffle | radix select |
| --- | --- | --- | --- |
| 150, 10 | 2, 12 | 1, 14 | 4, 54 |
| 1,000, 20 | 6, 23 | 11, 20 | 17, 54 |
| 40,000, 5,000 | 228, 31 | 291, 34 | 575, 56 |
| 40,000, 20,000 | 913, 20 | 421, 35 | 575, 56 |
| 400,000, 200 | 1,085, 31 | 3,088, 40 | 5,795, 130 |

The cost model had preferred the full shuffle for some short lists, because it counts a third comparison stage that rarely runs. The client now consults it only where the filter does
not apply to a long list, or where one stage cannot hold the conversion. The other two algorithms remain for those cases, and for stored jobs.

With PRSS the prepared full shuffle stays, because it takes 19 rounds after due against 26.

## Not built

| idea | gain | why not |
| --- | --- | --- |
| the extraction, the indices and the cells before due | 3, 6 and 7 rounds, and 60% of the opened bytes after due at 100 parties | A dealt preparation would need its own pool, claims and epochs, and a party that lacks its result would recover t+1 times 7 MB. A cold start would run two jobs in a row, and 30 jobs do not fit the memory budget ahead. The target is met without it. |
| the masks' additions beside stage 0 | 1 round | A stage, its segment and its check have one field. |
| the sample from the carry-save pair, and a deeper adder for all rows | none | Storing the pair costs the 60 gates per row that the adder saves. |
