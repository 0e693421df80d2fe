# CPU time and memory of a party

## Problem

The targets are 0.3 CPU s per party and job after due, and 1 GB per party in `quorate-bench burst`. The
burst is bound by CPU. On a quiet Zen 3 machine (AVX2 and VAES) a party spent, per job: 215 ms in linear
combinations, 157 in AES, 24 in `memset`, 24 expanding bit planes, 20 reading blobs, 114 in the I/O threads
and 21 in the event loop. Its peak was 1.5 to 1.8 GB with a budget of 600 MiB, and touching a new page
costs about 3 s per GB in these virtual machines.

## Evaluation

`perf` samples of `evaluation_profile 11 40000 3`, in ms per party and job, with input preparation and page
faults included in the totals. The machine was an overloaded Zen 5, where one binary's wall time varied
from 317 to 494 ms, so all variants ran concurrently. Each cell has two runs.

| change, each on top of the last | symbols affected, `avx2-vaes` | total, `avx2-vaes` | total, `avx512` | stage peak |
| --- | --- | --- | --- | --- |
| before | | 615, 661 | 338, 354 | 33 MB |
| subfield kernels | combinations 190, 218 to 122, 164; products 24, 28 to 11, 15 | 510, 604 | 323, 373 | 33 MB |
| two shares of bits per byte | combinations to 99, 98; packing and unpacking 45, 45 | 507, 507 | 337, 338 | 21 MB |
| 84 keys for permutations | AES 204, 209 to 189, 177 | | | 21 MB |
| row and column sums during expansion | unpacking 38, 38 to 21, 27 | 467, 466 | 319, 321 | 21 MB |

- **Subfield kernels.** The XOR of the nibbles of a GF(16) element identifies it, so AVX2 needs one lookup
  per product. The kernels test each block and add a second pass for other bytes. They are therefore exact
  on corrupted shares too, and no type had to be passed down. Plain sums use XOR alone.
- **Two shares per byte** saves memory and no time. Unpacking took over the cache misses of the readers.
- **84 keys.** A subset that contains bank b hides nothing that b's coalition lacks. The permutation
  matrices were about 1.4 GB of 3.0 GB of AES output, and are now 1.0 GB. Amounts keep all 120 keys.

### Fewer bytes of AES, and no unpacking

Concurrent runs on different CPUs of that machine differed by 20% for one binary. So all variants of a
comparison were pinned to the same CPU, where they see the same interference, and three CPUs gave three
runs. The cells are user CPU ms per party and job of `evaluation_profile 11 40000 2`, input preparation
included, before and after the one change. Rows are not comparable with each other, because the load changed.

| change, each on top of the last | `avx2-vaes` | `avx512` |
| --- | --- | --- |
| [a permutation from a PRSS key, and fewer keys for banks 1 and 2](shuffle-privacy.md) | 412, 411, 420 to 347, 356, 356 | 240, 230, 249 to 206, 201, 214 |
| matrices written, multiplied, summed and hashed with two shares per byte | 347, 356, 356 to 307, 320, 309 | 206, 201, 214 to 188, 179, 189 |
| the last AES round adds the running sum; bits packed by transposition | 333, 332, 294 to 324, 326, 289 | 179, 204, 192 to 176, 203, 192 |
| matrices expanded inside their products, never stored | 324, 326, 289 to 335, 334, 299 | 176, 203, 192 to 181, 207, 194 |
| gates evaluated with two shares per byte | 310, 299, 296 to 289, 282, 279 | 204, 186, 158 to 202, 182, 156 |
| index lists copied in runs | 292, 297, 327 to 286, 292, 324 | 219, 214, 181 to 209, 205, 172 |
| rejected: hash a mask together with its opened value | 311, 320, 311 to 309, 318, 309 | 187, 180, 192 to 189, 180, 193 |
| rejected, on top of that: check every critical term before it is sent | 309, 318, 309 to 305, 316, 306 | 189, 180, 193 to 185, 178, 187 |

- **The permutations** were two changes, timed only together. By count, the PRSS permutation removes two of
  12 layers, a quarter of the matrices and 0.36 GB of AES, and the smaller key sets 0.41 GB. Converting the
  sample to bits one layer earlier let the stage drop from 6 rounds to 5. The sample's digits became an
  input part of their own, so the first stage no longer reads 11 MB of matrices.
- **Packed matrices.** On Zen 3 the product runs at 71 to 82 x 10^9 per second, against 35 to 36 for bytes.
  Rows must be whole bytes, so the network is 128 x 314 instead of 128 x 313.
- **The AES change is small**, because the kernel was at its roofline already. On Zen 3 it ran at 21.8 to
  23.2 GB/s before and 22.5 to 23.1 after. Packing went from 9.2 to 9.6 GB/s to 25.9 to 26.7.
- **Never storing a matrix costs time in this profile**, which has no preparation and so expands every other
  matrix twice (0.18 GB). It stays for memory: the shuffle's stage went from 20.7 to 9.6 MB without its
  inputs, and needs 15 MB with them. Its expansion and check are now on the critical path.
- **The two rejected changes** gain 1 to 3% together. The first complicates the identities, and the second
  puts the hash of every gate before the send.


| cause | change | effect |
| --- | --- | --- |
| tasks woke any idle thread, each with its own allocator pages | wake the lowest idle thread | single job, 258 to 272 MB down to 198 MB |
| the budget omitted the input parts, 12 MB per shuffle | count them, and drop each after its last use | with two shares per byte: live memory of a burst from 1,100 MB to 587 MB |
| resident size twice the live memory | [two heaps](allocator.md) | single job, 205 MB to 117 MB |

## Result and floor

One party's evaluation of a whole job, without a preparation, a network or page faults: the second job of
`evaluation_profile 11 40000` with `MIMALLOC_PURGE_DELAY=-1`, three alternating runs. The Zen 3 machine was quiet.
The Zen 5 machine had a load average near 100, which causes its spread.

| | Zen 3, `avx2-vaes` | Zen 5, `avx512` |
| --- | --- | --- |
| before the second table (0d0f8f5; Zen 5: 116dfcd) | 271, 261, 264 ms | 143, 190, 143 ms |
| after (6e27550; Zen 5: 91ef8f6) | 188, 187, 208 ms | 143, 130, 112 ms |
| the same: sum, shuffle, selection of the best run | 73, 91, 23 ms | |
| peak `vaesenc`, 12 independent states | 6.4 x 10^9 per s: 25 GB/s at 8 rounds | 6.1 x 10^9 per s: 49 GB/s |
| peak lookup or multiplication, with its XOR | 5.4 x 10^9 per s: 173 x 10^9 products | 5.3 x 10^9 per s: 340 x 10^9 products |
| floor of 2.0 GB of AES | 80 ms | 42 ms |
| floor of 3.0 x 10^9 products | 17 ms | 9 ms |
| **floor** | **97 ms** | **51 ms** |

The counts behind the floor: 7.7 MB of openings with 120 + 32 keys are 1.17 GB of AES, the amounts 0.34 GB,
and the matrices 0.34 GB plus 0.18 GB for second expansions. The matrices take 2.0 x 10^9 products, their check
included, and the hashes of the gates about 1.0 x 10^9. The evaluation is at about twice its floor. The rest is
spread over sums, conversions, gathers and `memset`.

A real party pays more than this profile: it also codes and hashes the openings and touches new pages, and in
a burst two threads share each core's AES units. Before the second table its compute tasks took 0.40 s on Zen 3
(commit 1d652c7). [Performance](../docs/performance.md) has the CPU time after due, which
the preparation shortens further.

Five shuffle stages cut the matrices to less than a third, and were slower
([committee size](committee-size.md#other-defaults-in-the-same-runs)).

Not tried:

- Freivalds' method in check B needs 6 rows of weights for 48 bits, where recomputation needs 9. That saves a
  tenth of the matrices' products, about 3 ms.
- Hashing the packed bytes of an opening instead of its bits would save three of a gate's five hashes. It is
  unsound for dealt bits, which need not be bits.

Link-time optimization with one code generation unit gained nothing: 0.35, 0.34 and 0.36 CPU s after due in `single`
against 0.36, 0.35 and 0.35 s, for a build of 220 s instead of 68 s.

At `a235614`, `single` took 0.30 CPU s after due over 10 runs on Zen 3, and 0.35 s in the three runs above on another such
machine. The Zen 5 machine took 0.41 to 0.45 s, although its kernels are faster; the cause was not isolated. So the
target of 0.3 s is reached only on a good machine, and the floor does not explain the rest.

## The compute tasks after due

`perf` samples of the compute threads of real parties after due, at `f4b2c76` on Zen 5 with `avx2-vaes`, gave 185 ms per
party and job in `burst` and 180 ms in `single`. In the burst, AES took 68 ms, products and hashes of packed shares 21,
byte-wide arithmetic 28, page faults 8, `memset` 6 and `memmove` 4. Interpolation and BLAKE3, which I had suspected, took
less than 1 ms each.

The cells below are ms of one party's replay of a prepared job, stage building included, as the mean of 20 replays. The two
variants of a row shared one CPU, and three CPUs gave three runs. Rows are not comparable with each other, because the
load changed.

| change, each on top of the last | `avx2-vaes` | `avx512` |
| --- | --- | --- |
| variables and gathers of bits with two shares per byte | 148, 145, 169 to 138, 138, 160 | 95 to 93 |
| the due job takes its preparation's masks from a cache | 112, 156, 127 to 95, 131, 107 | 71 to 61 |
| the six rows of the hash in one block, and pointers instead of indices | 142, 153, 139 to 138, 151, 139 | 90 to 90 |
| gathers read large sources without unpacking them | 138, 151, 139 to 137, 149, 138 | 90 to 88 |
| operand lists without allocations | 137, 149, 138 to 136, 148, 137 | 88 to 87 |
| rejected: omit the additions to a PRSS plane that cancel | 93.1, 91.7, 93.5 to 92.5, 91.5, 93.4 | 62.1 to 61.8 |
| rejected: keystream chunks of 4 KiB | 92.5, 91.5, 93.4 to 93.1, 92.0, 94.2 | 61.8 to 64.6 |
| rejected, instead of that: tiles of 8 KiB | 92.5, 91.5, 93.4 to 93.5, 91.9, 94.0 | 61.8 to 62.2 |

- **Packed variables** also lowered the memory of the sum from 8.3 to 6.1 MB, of the filter from 11.4 to 8.3 MB and of the
  partition from 11.4 to 7.5 MB.
- **The cache** removes nearly a third of the AES time after due. It holds 5.2 MB per job, so the default budget covers 34
  jobs. Later ones, and a party that fetched the preparation or restarted, derive the masks as before.
- **The last three kept changes** gain 1 to 2% each, which only this method resolves.

All five together, against `52b308a` with seeds 1 to 3, alternately on a Zen 3 machine. Its host was overloaded, more so
in the runs of the earlier version, so the job times and the peaks show no gain with certainty.

| | before | after |
| --- | --- | --- |
| `burst`, CPU after due, s | 0.265, 0.264, 0.261 | 0.225, 0.213, 0.195 |
| `burst`, slowest job, s | 5.50, 4.70, 4.94 | 5.14, 4.78, 4.38 |
| `burst`, peak memory, MB | 1,335, 1,015, 975 | 805, 780, 932 |
| `single`, CPU after due, s | 0.310, 0.388, 0.343 | 0.323, 0.282, 0.298 |
| `single`, duration of the compute tasks, s | 0.177, 0.264, 0.200 | 0.172, 0.148, 0.152 |

Of the remaining 93 ms of a replay, AES takes 39 and packed products and hashes 15.
No other function takes more than 6 ms.

| not built | most that it could save |
| --- | --- |
| keeping the expanded matrices of the bank with 84 keys from the preparation | about 10 ms, for 11 MB per job |
| a buffer pool across stages, or no erasure | 3 ms of `memset` |
| a hash kernel for public bits, with one lookup for four rows | about 3 ms |
| one schedule for the memory estimate and the evaluator | about 2 ms |
