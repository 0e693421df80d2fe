# Minimum holders, and breaches by utilization

Both change the order of the rows, and a report has five implementations of that order. Each option was therefore built as a function of the converted total.

## Minimum holders

In a trial, 11 rows of a top 200 had one holder, so their totals were one bank's amounts.

| option | cost for the main job | outcome |
| --- | --- | --- |
| a second input column, and a polynomial in the count | twice the input, and about 2 sqrt(banks) openings of 8 bytes per row | estimated, not built: the inputs alone exceed the target of 15% |
| the count below the amount, and eligibility as a function of the low digit | 11 prepared products per row, and other gadgets for dealt randomness | estimated, not built |
| **the count above the amount, with an offset that makes eligibility its carry** | no product; the conversion clears the count's bits | chosen |

The chosen form costs the same bits as the second: 4 of the count and the carry leave 55 for the totals of 16 banks. With prepared gadgets, clearing a bit
selects other monomials of a digit, and zeroes a row of the draws.

The selected rows that do not qualify must be erased with their indices, and a release is linear, so one round remains. The first version took two,
like the erasure for limits: it concatenated 71 products, and storing that needed another opening. One product of concatenated planes takes one round, also for limits.
The main job then opens 7,424,250 bytes instead of 7,420,700, with its preparation.

`quorate-bench hourly --jobs 1 --seed 7`, without and with `--min-holders 2`, alternately in a development build on a loaded host, waited 2.34, 2.30 and 2.41 s against
2.54, 2.38 and 2.54 s. A party received 28.7, 27.1 and 26.9 MB against 27.1, 27.3 and 28.1 MB.

The width of the count is stored in the job, and not derived from each occurrence's banks, because carried inputs have it in their encoding.
An input is carried only under an equal rule. Allowing a higher minimum would let a creator count the holders of a silent bank's rows by amendments.

## Utilization

The top 200 by excess and by percentage of the limit shared 35 rows. An exact key for `total / limit` needs up to 54 + 2 * 50 bits, and a field element has 61.

| option | products per row | outcome |
| --- | --- | --- |
| the recipient sorts all breaches | none | discloses more than k rows |
| a rounded key in the prime field, then an exact order of 2k rows | few | any number of rows can share a rounded key, so it is not exact |
| the division of users' programs, once per limb | several comparisons of about 1 kB each | estimated, not built |
| a binary product with a public reciprocal | 5,000 to 7,000 | estimated, not built |
| **a public multiple of the reciprocal per 3-bit digit, on the limits divided by their gcd** | about 2,000 to 2,500 | chosen |

Digits of 4 bits would save about 15% of the products and double the local work, by estimate. [The manual](../docs/report-sets.md#breaches-by-utilization) has the counted costs.
The prepared gadgets read a total as the difference of a published value and a mask, which a quotient is not. So PRSS uses the gadgets of dealt randomness.

Single runs on real processes, in a development build on a loaded host, all equal to a sort by exact fractions:

| cluster | rows | by excess, or without limits | by utilization | peak memory of a party |
| --- | --- | --- | --- | --- |
| 11 parties, links of 20 to 150 ms | 40,000 | 1.8 s | 5.5 s with round limits, 6.2 s with any | 197 MB |
| 7 parties | 200,000 | 1.2 s | 6.5 s | 577 MB |
| 4 parties, dealt | 200,000 | 1.6 s | 16.3 s | 1.8 GB |
| 22 parties, packed | 40,000 | 2.8 s | 3.1 s | 451 MB |

The first version never finished at 22 parties and 40,000 rows. The wrong guess was the host's load, until the parties turned out to be idle: the report has no phases with PRSS,
and the same predicate started the packed stage. No test had combined it with packing.

One stage computes all quotients, which is why the rows are limited. Dividing that stage by rows would bound its segment, at 8 more rounds per part.
