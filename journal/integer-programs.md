# Users' programs over the integers

## Problem

Organizations need computations other than the report, through the same engine. The targets at 11
parties were 4 s for 4 million multiplications in 60 layers, 12 s for 30 of those at once, and 2.5 s for
40,000 comparisons. Times below are three runs each on an otherwise idle AMD EPYC with 32 hardware
threads, old and new commits alternately.

## The format has only high-level operations

A format of stages would need a proof that every opening is masked. With high-level operations there is
no way to write an opening, and validation is shape and range inference. Validation also plans the
stages, so a program that decodes is within the cost limits. Planning a comparison or a top-k over
1,000,000 values took 0.06 and 0.17 ms, because a task is a closure and nothing is unrolled.

Stages are cut between operations, not at arbitrary layers. A cut inside a comparison would have to
keep its public values and its 61 mask bits per element, and a mask that outlives its stage could cover
two values when a stage is repeated.

## Random bits need no new randomness

The usual method opens the square of a random sharing without a mask, which would have needed a new kind
of random value from both PRSS and dealing. But an opening adds its own mask `r` to its terms. With the
single term `r * r` it opens `r*r + r`, which determines `(2r+1)^2`. Likewise `x + R` is opened by
listing the negated mask as a term. The stage format gained one operation, a function of a public
vector, and the protocol nothing.

A 54-bit comparison opens 127 integers in 5 rounds: 61 bits, `x + R`, 27 products of mask bit pairs, 37 in
the tree, and the result. The tree computes the absence of a borrow, so that the result has its last
product with the sign +1; the compiler can then merge it into the opening that stores the result.

## What each change gained

| change | scenario | before (s) | after (s) |
| --- | --- | --- | --- |
| direct openings up to 8 MiB of extra traffic, not 2 MiB | `multiply` | 6.35, 6.36, 6.45 | 3.32, 3.35, 3.36 |
| a squaring kernel for the inverse roots, with that threshold | `compare` | 1.56, 1.71, 1.80 | 1.41, 1.42, 1.47 |
| stages of 25 layers, not 33 | `multiply-burst`, p99 | 12.36, 12.61, 12.97 | 10.39, 10.64, 10.73 |
| the same | `multiply` | 3.32, 3.35, 3.36 (earlier run) | 3.43, 3.44, 3.47 |

**Threshold.** A round of `multiply` opens 1.07 MB, and the coded form doubled its hops. The direct form
sends 326 MB per party instead of 94 MB. Overlapping jobs divide the threshold, so the burst stays coded.
The report keeps the smaller threshold, because it has a traffic target.

**Stage depth.** The wrong guess was that the burst was bound only by CPU. In a typical run 27 jobs
ended within 1 s of each other, and the other 3 ended 2.5 s later. A party keeps the opened values of a whole
stage, so 30 stages of 17 rounds exceeded the memory budget. Stages of 13 rounds cost one more round.

The burst now takes 5 to 7% more than its CPU floor. In a profile of 6 jobs, 24% of all samples were PRSS
keystreams (1.2 KB of AES per opened integer), 14% linear combinations, and 6% copies.

## Rejected on paper

- **Statistical masks**, with fewer random bits for narrow values. With 40 bits of slack they save
  nothing above 20-bit operands.
- **Smaller openings.** A masked value is uniform in the field, so it shrinks only with a smaller field,
  and values would need limbs. Bit-level work is far cheaper in GF(2^8), but converting between the fields
  needs correlated bits in both, which dealing does not supply.
- **Rounds of the first bits in advance.** They do not depend on inputs, but the speculative start
  already overlaps part of them, and `compare` is 1 s below its target.

## Testing

10,000 random programs agreed with the reference evaluator in cleartext stages
(`QUORATE_SEED_COUNT=10000 cargo test -p quorate-circuit --test custom random`). In the simulator, 600
seeds with dealt randomness and 999 of 1,000 with PRSS passed. In seed 500,000,080 a program of over 60
rounds resumed about 6 s after its quorum returned and then advanced steadily, but ended after 31 s. The
checker of P4 requires a job without a measured no-fault time to end within 30 s.
