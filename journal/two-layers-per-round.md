# Two layers per round

## Problem

The report has 41 layers of products (11, 11, 7, 7 and 5 in its five stages). At one layer per round
and 92 ms per round, latency alone would take 3.8 s of the 4 s target.

## Design

After a round, a value is `new + old`: the public result of that round, plus a sharing held before it. So

    a * b = a_new * b + a_old * b_new + a_old * b_old

has two local terms, and one that the same round can open. The compiler
(`crates/quorate-circuit/src/compiler/lowering.rs`) does this for every even layer, in both fields and for
matrix products, and carries the split through sums, gathers and concatenations. The stage format and
the protocol know nothing of it. The report takes 23 rounds instead of 41, with the same openings. The
price is up to two local products per product in an even layer.

A value of an even layer is not of the form `opened - mask`, so no checkpoint can keep it. A stage of r
rounds therefore has 2r-1 layers. The report's stages all have an odd number of layers, and the adder and
the comparator spend any spare layer on fewer openings.

## Fusion

A sum with one reader is merged into it. A short sum of products with several readers is copied into
them if each has an opening anyway. Circuits are thus written gate by gate, and a value that is only ever
added is never opened. Bit products are not merged into a sum of bytes, which would open a byte per bit.

One run of `cargo run --example report_costs`, with the same revealed bits:

| | rounds | opened bytes | openings per comparison | nodes in stage 0 |
| --- | --- | --- | --- | --- |
| **with fusion** | 23 | **8,809,568** | **85** | **3,959** |
| without | 23 | 9,731,177 | 135 | 4,506 |

Building a stage took 0.4 to 1.8 ms in that job, so stages are built on demand and not cached.

## Rejected on paper

- **More layers per round, from products of masks.** A local product of d fresh values needs
  2^d - d - 1 mask products, against d - 1 gates. For the filter, 3 rounds would need digits of 5 bits
  for all 40,000 rows, 3.6 MB. The idea pays only where many comparisons share few keys: see the one-hot
  digits in `top-k.md`.
- **Public parts that outlive a checkpoint.** Sum and shuffle have 22 layers, which take 12 rounds in
  one stage as in two. After a [preparation](preparation.md) they do save a round, so `PublicVariable` reads the
  published totals.
