# Programs on bits, without dealers

## Problem

A comparison of 41 bits in a program opened 890 bytes, and a party sent 2.8 kB for it. A whole row of the report costs 0.5 kB. The cause is the mask: 61 random bits of the prime field, at 8 bytes
each. No circuit in that field can open less than those 488 bytes, so the work has to move to the binary field. That needs a mask in both fields.

## Options for the mask

Opened bytes per comparison at 11 parties. Only the last row was built; the others are counted on paper.

| source | bytes | why not |
| --- | --- | --- |
| 61 bits that are random in both fields | over 488 | as before |
| one summand per PRSS key | 1,000 | 165 summands |
| the dealers' bundles of the report | about 60, and 48 in bundles | No snapshot is written while a bundle is needed, and a failure starts again from the inputs. A party holds 63 bytes per conversion for the whole job, or 184 to 437 at 16 parties: 4 million conversions exceed the budget. |
| **one summand per group of n-2t key holders** | **151** | needs PRSS |

The first plan was the report's bundles. What replaced it: an opening may have degree 2t, so a value that n-2t parties know can be shared without any message. Every t-subset must miss one
such group, which is a covering design C(n, 2t, t). It has 11 blocks at 11 parties, from the biplane. Coded inputs use the same table, and a test checks every size.

A second simplification followed. The mask of an ordinary stored variable is already such a sum, so the conversion to bits needs no new mask, label or publication.

**Guard columns.** An exact sum modulo the prime takes all 61 columns. Scaling the value to the top of the field first leaves its own columns and 4 more: 46 instead of 61 for a comparison of 41 bits.

**Back to integers.** A reveal of `y + r` modulo the prime would cost about 220 bytes per integer. A random bit in both fields costs 11.4: one opening for the bit, and a 56th of a conversion.
It is cheaper up to 19 bits, and one mechanism serves both cases. The checkpoint keeps the opening that sampled the bit, and not the bit, which saves 8 bytes for one more inverse square root.

**The check.** The first design derived the summand twice, for the shares and for the check. A corrupted key or label gives both the same wrong value, and at a bare quorum nothing contradicts it.
Hence the witness. A model-labelled review then flipped a bit of the group's index, which the witness did not depend on, and got a wrong result past the check. It now depends on every parameter of the summand.

## The circuits

| operation | design | rejected |
| --- | --- | --- |
| division by secrets | Restoring long division on planes, two bits per step of 4 rounds. | A converted comparison in each step of the reciprocal: 0.2 times the bytes, but 600 rounds. |
| top-k of rows, maximum, sort | The existing merge network, with bit planes as its wires. An exchange opens 20 bytes. | |
| several quantiles | One radix select in the prime field, where counting is free. The elements' bits and the indicators of 4-bit digits are shared, and a quantile adds 2 integers per digit. | On bits, a population count takes 15 rounds per digit, 150 in all. A sort opens half as much, in 554 rounds. |
| square root | Written once, on the planner's comparisons. | |

**A top-k after any operation.** The filter required a polynomial operand, because a comparison of values outside their ranges depends on its mask, and two epochs could then publish two operands under one
conversion mask. Inputs have had range proofs since, so that condition was dropped.

**A top-k at any length.** Over 500,000 elements, the filter ranks the maxima of groups, and the candidates of the k best groups are ranked in the prime field. The report's chunks would save about 60 rounds,
but they read a report's inputs and have no way back to integers.

## Measurements

Per party, at 11 parties with links of 20 to 150 ms and no bandwidth cap, from `scripts/time-programs.py`. The two short examples alternated with 0.5.0 three times on an idle machine with 32 threads. The other
rows ran once, against earlier figures of 0.5.0.

| program | 0.5.0: s, MB sent, CPU s | on bits | target | met |
| --- | --- | --- | --- | --- |
| 10^6 comparisons | 2,822 MB | 15.3, 494, 6.3 | 0.2 times the bytes | 0.18 |
| 10^4 secret divisions | 1,345 MB | 11.2, 93, 1.5 | the same | 0.07 |
| nine quantiles of 40,000 | 2,337 MB | 12.9, 382, 4.3 | the same | 0.16 |
| `herfindahl_index` | 17.7 to 20.4, 724, 7.2 | 10.4 to 10.9, 323, 2.9 | 0.35 times the time | **no: 0.58** |
| `capital_ratios` | 15.1 to 16.6, 720, 7.0 | 11.4 to 12.1, 353, 3.3 | 0.5 times | **no: 0.76** |
| `worst_scenarios` | 159 | 62, 3,027, 50 | 0.25 times | **no: 0.39** |
| `compare` | 9 hops, 119 MB, 1.2 | 10 hops, 39 MB, 0.37 | no regression | |

The wrong guess was that these examples were bound by bytes. The two short ones wait for 76 to 79 rounds, of which 40 are the ten steps of long division. Wider steps would take the coded form and two hops per round.
What would help is a reciprocal of the few divisors, computed while the dividends are converted, and one multiplication on bits. `worst_scenarios` is bound by one thread: its stages run one after another,
and a quarter of a party's CPU time is PRSS keystream. Independent chunks would have to run concurrently.

Two later changes, by count. A quantile of quotients reads the bits that the division has converted back, which saves 9 rounds. The test for an overflow of a limited quotient runs beside the division, which saves about 3.
With both, single runs under load took 10.5 s for `herfindahl_index` and 10.2 s for `capital_ratios`.

**Expected shortfall** over 40,000 counterparties and 250 scenarios has 10 million losses. It opens 2.5 GB in 652 rounds and a party sends 7.7 GB, so its limit at 1 Gbit/s is 62 s.
On a machine under heavy load it took 382 s and 143 CPU s, and a party peaked at 1,260 MB. The random bits for the way back were 96 MB of every checkpoint, so over 4 million of them are now sampled after the selection.
That run took 205 s and 125 CPU s under a lighter load, and the whole process peaked at 1,038 MiB.
The banks supply sensitivities, and the scenarios are public. A bank's own matrix of 10 million losses is still refused: a stage holds all inputs that it adds up, which would be 880 MB.

## What stays in the prime field

The prime-field comparison was not deleted. It takes 5 rounds instead of 9, which is what a short vector waits for. It is also the only one with dealt randomness, and the range tests of old
inputs and the numbering of old snapshots depend on it. The operations above the primitives of `integer/arithmetic.rs` are written once for both.

With dealt randomness a mask is a combination of at least 2t+1 dealers' secrets, each known to one party. Converting there needs the bundles, with the drawbacks above. By count it would send 0.3 times today's
bytes at 16 parties and 0.65 times at 100, before the way back.
