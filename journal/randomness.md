# Pseudorandom secret sharing at the AES roofline

## Problem

Every opening needs a random degree-t sharing and a degree-2t sharing of zero. A stock of
preprocessed sharings can run out or be lost in a handoff. PRSS has no stock, but at n=11, t=3 each
byte of mask costs 120 bytes of AES output, which gives an estimate of 3.4 GB per party for one job. That
makes AES the largest CPU cost.

All figures are for one vCPU of an AMD EPYC virtual machine that other work shared (load average 17
to 41), from `cargo bench -p quorate-math`, in GB/s of AES output. Ranges cover all runs.

## Roofline

A loop of 12 independent 512-bit `vaesenc` runs 6.02 x 10^9 instructions/s (6.01 to 6.03). That is
38.5 GB/s at 10 rounds per block, and 48.2 GB/s at 8. The first version of that loop reported 2.0,
because the compiler kept the states in memory.

## Binary sharings

| implementation | elements | sharings of zero |
| --- | --- | --- |
| `aes` crate into a buffer, then XOR (the portable level) | 2.9 to 4.4 | 2.3 to 4.0 |
| fused AES-NI, 8 rounds | 8.8 to 11.6 | 6.9 to 10.8 |
| fused 256-bit VAES | 18.3 | 15.2 |
| fused 512-bit VAES, a separate pass per plane update (one run) | 36.9 | 26.4 |
| fused 512-bit VAES, plane update fused into the last key | 28.0 to 43.2 | 23.4 to 35.9 |

The best run reaches 90% of the 8-round roofline, and exceeds the 10-round one. The noise is larger
than the gain of the last row. Three ideas contribute; they were built together, so their separate
gains are instruction counts, not measurements.

- **Two of ten rounds are shared between blocks.** This is the counter-mode caching of Bernstein and
  Schwabe. The block index sits alone on one diagonal of the AES input, so the state after two
  rounds is a per-key table XOR a value per 32 blocks. The output is plain AES-128, and a test
  compares it with the `aes` crate.
- **No multiplication per key.** Evaluation points lie in GF(16), so there are 15 coefficients. Keys
  are visited in Gray code order with one running XOR, which is added to one of four planes when the
  coefficient changes.
- **Bits cost one bit of keystream.** The four planes expand to byte shares once, after all keys.

Small requests amortize less: 4,096 bits run at 16 to 21 GB/s, and 32,768 bits at 27 to 37. Deriving
and expanding the keys for a plan takes 43 to 56 us.

Not adopted: computing the last round's S-box with `gf2p8affineinv` to unload the AES units. Adding 4
of those to the 12 `vaesenc` slowed the loop from 1.99 to 2.33 ns, so they compete in part. The gain
is at most one round in eight, and would need a deferred ShiftRows.

## Prime sharings

The usual polynomials are normalized to 1 at 0, which makes each coefficient a full field element.
Without normalization the secret is still uniform, and with points 1..n the coefficients are small
integers. Each 32-bit half of a keystream word then costs one signed multiply and one add, with one
reduction per batch of keys. This runs at 21 to 34 GB/s, against 1.7 to 3.1 for the portable level.

## Sharings of zero

The classic construction uses t keystreams per subset: 360 per party at n=11. Instead each
(2t-1)-subset V in a family contributes `x * prod(v - x)`, with a key hashed from the seeds of its
t-subsets. Every coalition must miss keys whose polynomials have rank t.

| n, t | classic, per party | all (2t-1)-subsets | searched family | searched, mean per party |
| --- | --- | --- | --- | --- |
| 7, 2 | 30 | 35 | 14 | 8.0 |
| 11, 3 | 360 | 462 | 59 | 32.2 |
| 13, 4 | 1,980 | 1,716 | 115 | 53.1 |
| 13, 6 | 5,544 | 78 | 46 | 7.1 |

At n=11 counting gives a lower bound of 50, and an earlier prototype had 58. The search (simulated
annealing, `examples/search_zero_family.rs`) took 321 CPU seconds for all 21 allowed pairs, so its
result is a table in the source. A test checks the rank for every coalition, in both fields.
