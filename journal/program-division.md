# Division and selection along an axis

## Problem

A sum of squared exposures overflowed, a percentage of secret capital had no operator, and 11 banks' losses for 40,000 counterparties in 100 scenarios exceeded the limit of one array.

## Division

Comparisons for a 54-bit dividend and a factor of 10,000, counted on paper. Only the last option was built.

| option | per element | per secret divisor | why not |
| --- | --- | --- | --- |
| long division of each dividend | about 70, or 23 with a limit of 1,000% | 0 | Most ratios share one divisor. |
| normalization and Newton's iteration | about 3 per 26 bits of the quotient | about 10 | A product has 60 bits, so a wide quotient needs secret shifts. |
| **long division of the reciprocal, in three limbs** | 4 | about 68 | |

The first two would be cheaper where every element has its own secret divisor.

The Herfindahl index sums squared shares of six decimal places. The exact ratio of the sum of squares to the squared sum would need about 110 bits.

## Rows

A radix select has its own tasks for each row, so it serves at most 64 rows. A bitonic network needs only regular gathers, so planning takes no time per element,
unlike a pruned odd-even network. The thresholds between the two are estimates, and were not measured.

The worst of 100 scenarios takes 4 million comparisons of 61 random bits each. Comparing on bits, as a report does, was not tried.
