# The field for shared bits, and its representation

## Problem

The concentration report is Boolean: adders, one-hot permutation matrices and comparisons. Shamir
sharing needs a field with more elements than there are parties, up to 100. The choice decides the
cost of a local product, of PRSS, and of packing eight gates into one opened byte.

## Options

Figures are from `cargo bench -p quorate-math` on one vCPU of an AMD EPYC virtual machine that other
work shared (load average 17 to 41). Ranges cover all runs.

| representation | element-wise multiply-add, 10^9 shares/s | memory per share |
| --- | --- | --- |
| GF(2^8) bytes, AVX-512 with GFNI | 45 to 70 | 8 bits |
| GF(2^8) bytes, AVX2 (8 shift-and-add steps) | 3.5 to 5.4 | 8 bits |
| GF(2^8) bytes, portable | 1.5 to 2.5 | 8 bits |
| GF(2^4) as four bit planes, compiled for SSE2 (`multiply/planes`) | 14 to 28 | 4 bits |
| integers modulo 2^61-1, AVX-512 | 1.4 to 2.0 | 64 bits |

Bit planes are about four times faster than bytes without GFNI, and with 512-bit registers they
would probably match or beat GFNI; that variant was not built. They lose elsewhere. GF(2^4) stops at
15 parties, so a second representation would be needed anyway. Every opening and every strided
access would convert between planes and bytes. The shuffle multiplies a row by one share, which for
bytes is a broadcast: 113 to 167 x 10^9 products/s with GFNI, and 27 to 46 with AVX2 nibble tables.

Products are also not the bottleneck. One shuffle stage is 72 million products
(200 matrices of 9 x 200 by 200 x 200), which is under 1 ms with GFNI and under 3 ms with AVX2. The
3.4 GB of AES estimated for a job take about 100 ms.

## Choice

Shares are GF(2^8) bytes. The subfield and the bit planes are used where they gain most, inside
PRSS: the first 15 evaluation points are the nonzero elements of GF(16), so keystreams accumulate
into four planes by XOR alone and expand to bytes once ([randomness.md](randomness.md)).

One register-blocked kernel computes several linear combinations of several rows. It serves
reconstruction, Reed-Solomon coding, matrix products and the hash of the integrity check, in both
fields. The hash reads a vector as rows of 256 bytes and keeps six weighted sums of the rows, so it
needs 6 bytes of AES per 256 bytes of input rather than 1,536, and runs at 20 to 28 GB/s.

The prime field multiplies in 31-bit limbs, which AVX2 can do too. AVX-512 IFMA was not tried: one
product takes under 1 ns, against about 35 ns of PRSS for its masks.

Summing rows of 200 bytes as 64-bit words took 1.1 us per 40,000 bytes, against 0.9 to 2.0 us for the
compiler's vectorization of a byte loop. That is within the noise, so the byte loop stays.
