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

## Memory

| cause | change | effect |
| --- | --- | --- |
| tasks woke any idle thread, each with its own allocator pages | wake the lowest idle thread | single job, 258 to 272 MB down to 198 MB |
| the budget omitted the input parts, 12 MB per shuffle | count them, and drop each after its last use | with two shares per byte: live memory of a burst from 1,100 MB to 587 MB |
| resident size twice the live memory | [two heaps](allocator.md) | single job, 205 MB to 117 MB |

## Result and floor

Quiet Zen 3 machine, commit 1d652c7, three runs: 0.63, 0.65 and 0.68 CPU s per party and job in a burst,
and 0.68, 0.68 and 0.67 s for a single job, of which 0.40 s are compute tasks. **The target of 0.3 s is missed.**
The 2.6 GB of AES take about 0.14 s there at the measured rate, and sending and receiving 24 MB each over
emulated links about 0.1 s ([transport.md](transport.md)). That leaves 0.06 s for 2 x 10^9 products in the
shuffle, the check and everything else.

Five shuffle stages cut the matrices from 91 to 27 million elements, and were slower
([committee size](committee-size.md#other-defaults-in-the-same-runs)).

Not tried:

- Never storing a matrix would put its AES on the critical path, twice for every other layer.
- Buffers are zeroed when allocated and erased when dropped. A pool could save part of about 18 ms.
- Link-time optimization. The hot loops are already inlined into their kernels.
