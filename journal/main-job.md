# The main job

## Problem

The product needs one job to optimize. It is the concentration report: 11 banks, 40,000
counterparties, the exact top 200. A round costs about 92 ms on the target links and one job may take
4 s, so rounds come first. Thirty jobs at 1 Gbit/s are bound by bytes, so opened bytes come second.

The starting estimate, on paper, was 28 rounds and 10.5 MB opened. The result is 23 rounds and 8.49 MB.

## The domain

The job runs on bits. The sum then needs an adder, which is free in a prime field, but a 71-bit
comparison opens 85 bits, and a key crosses a shuffle layer as 9 bytes.

## The sum

Counted with `cargo run --example report_costs`, one option changed at a time. The figures are for
stage 0, which also holds the first shuffle layer (360,576 bytes) and the sample indices (39,980).

| option | rounds | opened bytes |
| --- | --- | --- |
| **full adders on the three earliest bits; Brent-Kung nodes where 10 layers allow, else Sklansky** | **6** | **3,465,556** |
| Sklansky nodes only | 6 | 3,550,556 |
| two more layers for the prefix network | 7 | 3,290,556 |
| full adders in queue order, ignoring layers | 29 | 3,275,556 |

The queue order makes carries ripple through the columns. It shows that the depth costs only 0.19 MB:
the full adders, one opened bit each, dominate. Two more layers would save 2% of the job's bytes for 4%
of its rounds.

The carry chain has no generate bits. With `p = a + b`, the state `h = a + carry` obeys
`h' = p * h + (a + a')`, whose coefficients are linear. The usual form has degree m+1 over m bits, so
aligned blocks of 32 bits would need a seventh layer. It was not built.

The sum ends in layer 10, and a checkpoint can only follow an odd layer. So the first shuffle layer
goes into stage 0, and the other 11 fill the 6 rounds of stage 1.

## The comparator

A comparison is the last state of the same chain. A composition opens its factor, and the offset of its
first operand unless that is a single bit, so left-leaning trees are cheaper than balanced ones. A
dynamic program finds the cheapest tree of 7 layers.

| tree for 71 bits | opened bits | filter stage |
| --- | --- | --- |
| **cheapest** | **85** | **425,680 bytes** |
| balanced | 97 | 485,776 bytes |

## Options of the report

| option | design | rounds | mean opened |
| --- | --- | --- | --- |
| none | the recipient sorts | 23 | 8.49 MB |
| ranks view | the parties sort all buckets above rank k | 23 | 8.52 MB |
| rounded to 1,000.00 | also multiply k totals by a reciprocal | 30 | 8.56 MB |
| floored | the input has no sign bit | 23 | 8.39 MB |
| all totals | only the sum | 6 | 3.43 MB |

Flooring inside the circuit would open 50 more bits per bank and row (2.75 MB), and enforce nothing
more than an unsigned encoding does. Rounding at the recipient would release the exact totals.
