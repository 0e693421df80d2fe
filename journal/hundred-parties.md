# Time and memory of 100 parties on one machine

## Problem

`quorate-bench hundred` must end within 40 s and 64 GB. It took 32 to 40 s on a machine that had run
before, 47 s on a fresh Zen 3 one, and 61 to 64.4 GB. A profile with the AVX2 kernels gave 23% to the
kernel's zeroing of new pages, 22% to the prime-field matrix kernel, and most of the rest to the I/O of
messages.

## Result

Single runs with seed 3, each the first run of a fresh Zen 3 machine with 32 threads:

| commit | changes | job time | from the first submission | summed peak memory |
| --- | --- | --- | --- | --- |
| `6893a9c` | | 47.0 s | not recorded | not recorded |
| `c6834f6` | matrix kernel, 59 rounds, segments as rows, dealing before due | 33.5 s | 66.2 s | 49.6 GB |
| `8a3d122` | one more stage dealt before due, delayed products, snapshot buffers, rotations | 26.4 s | 51.4 s | 45.2 GB |

At `8a3d122` the job then took 27.0 s with 33 parties down and 25.6 s with stalls. The commits also
contain changes to the transport. Much of the gain in job time comes from moving work before due
(`dealt-randomness.md`): a party now uses 6.4 CPU s before due and 6.6 s after it. The machine's host was
busy, more so in the second row: its virtual CPUs waited 632 and 244 s in all.

## What each change gained

These were measured on a Zen 5 machine with `QUORATE_SIMD=avx2-vaes`, which builds and tests shared, so
wall times are left out.

| change | measure | before | after |
| --- | --- | --- | --- |
| three limb products, and one reduction per 8 products | 34 x 67 matrix, billion products per second | 1.5 | 3.7 |
| rounds of the radix select (next section) | rounds; opened MB | 81; 104 | 59; 110 |
| a segment as t+1 rows | summed peak at 31 parties | 15.6 GB | 14.5 GB |
| products of a digit's bits opened just before their use | first round of a selection stage | 9.7 MB | 1.7 MB |
| snapshots encoded into one buffer of the exact size | not measured alone | | |
| rotations for coefficients that are signed powers of two | vector addition with AVX-512, GB/s | 12.6 | 19.0 |

The first matrix kernel reached only 2.3 billion: with 64-bit factors, the compiler sign-extended each one
in a general register before it broadcast it.

**Memory.** A histogram of live buffers by size showed at most 350 MB live in a party with 536 MB
resident. The two 57 MB buffers of the largest segment could not reuse the 1.7 and 3.3 MB blocks that its
corrections had freed. Rows of the size of one dealing can. Two peaks remain: about 400 MB while a party
holds its outgoing and its incoming corrections of that segment, and 460 MB when the 37 MB snapshot of the
decomposition is encoded.

## Rounds of the radix select

A coded round takes two hops, at least 0.22 s. That was estimated to equal the CPU time of about 6 opened
vectors of 40,000 elements, so rounds were bought with bytes.

| part | rounds before | rounds after | change |
| --- | --- | --- | --- |
| sum | 1 | 1 | |
| decomposition | 17 | 8 | The borrow skips 8 bits per layer, and is linear in the stored bits within 4. 12 more vectors. |
| 12 digits | 53 | 40 | Counts are compared in one layer with one-hot masks, so a digit takes 3 rounds. A stage has 6 digits instead of 3. 5 more vectors. |
| ties | 10 | 10 | |

Every mask is still uniform in the field, and every new product is an ordinary checked opening.

The delay of a digit's products first used the builder's estimate of the current layer. That is an upper
bound, taken before sums are fused, and added 6 rounds. The round now follows from the digit's index.

## Rejected on paper

- **A public threshold behind a secret offset** saves 3 of 12 vectors per digit. Parties would see a value
  that is neither masked per opening nor shuffled, and spans of 60 bits leave no room for the offset.
- **Maxima of groups first, or a sampled pivot.** Both need one comparison per element (127 openings against
  342) and then two selections, which doubles the rounds.
- **Two chunks of the decomposition** halve its segment and add 8 coded rounds. The second chunk would be
  dealt while the first runs, so the peak would fall by much less than half.
- **Dealing to a few receivers at a time** lowers only the first memory peak, and would move page faults
  from before due to after it.
- **Extraction from more than 2t+1 dealers** saves up to 40% of the dealt bytes. The size of a dealing would
  depend on how many dealers are alive, and a segment on more of them.
