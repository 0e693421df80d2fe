# The vector machine

## Problem

The 11-party report opens 8.5 MB, expands 118 million input bits and keeps one
byte per shared bit. The goals per party and job were 0.2 CPU seconds, 40 ms of it between an opened value
and the next shares, and 40 MB, so that 30 jobs fit in about 1 GB. AES takes about 0.1 s of that.

## Design

- **A static schedule**, not lazy evaluation with run-time reference counts. One instruction list gives
  the order, the memory estimate and the bound of the buffer pool. The estimate is within 10% + 1 MiB of
  the allocator's peak in every stage (`tests/evaluation_memory.rs`).
- **Early and critical terms.** Each opening is split by whether a term depends on the previous round.
  Early terms, `Z` and the mask are summed into the packed wire buffer while the party waits, and checked
  in the same pass, so their operands are freed at once. Critical terms are checked after the send.
- **Fusion.** Opened bits stay packed, and sums with one reader exist only as tiles.

These three were in the first version and have no separate measurement. With the split, 103 ms of 189 ms
are deferred.

## Measurements

`evaluation_profile 11 40000 2` with `MIMALLOC_PURGE_DELAY=-1`, second job, median over the parties. The
binaries of one table ran concurrently, five times; each figure sums the minima per stage and phase. The
load average was 70 to 85 on 32 cores, and whole jobs varied from 199 to 337 ms, so the totals resolve
nothing below about 10%. The critical path of the selection stages varied less.

| change, each on top of the last | selection, critical | job |
| --- | --- | --- |
| first version, 8 KiB tiles | 15.6 ms | 226 ms |
| transposition kernel; broadcast and stride-8 loops | 12.9 ms | 223 ms |
| one scan per shared index list in validation | 14.3 ms | 222 ms |
| no copy for a single summand; packing adds into the wire buffer | 11.4 ms | 229 ms |
| masks of checkpoint variables kept between stages | 10.6 ms | 233 ms |

The gather change also took the shuffle's critical path from 44 ms to 36 ms. The validation change is
lost in the noise here; the profile had shown 3.3 ms in that scan.

| tile size | job |
| --- | --- |
| 4 KiB | 212 ms |
| 8 KiB | 228 ms |
| 16 KiB (chosen) | 197 ms |
| 32 KiB | 204 ms |

Expanding inputs and masks in one write pass gave 187 ms against 190 ms, also within the noise.

## Wrong guesses

- Arithmetic was expected to come second after AES. Page faults did: over 60 ms per party, averaged over
  four jobs. mimalloc returns idle memory after one second, and fresh pages are slow in this virtual machine.
  Jobs that started on returned memory took 316 and 348 ms, against 189 to 271 ms without purging. The buffer
  pool does not help, because the cost follows the peak and not the number of allocations.
- The 40 ms goal holds only from the second round of each stage on (28 ms). First rounds add 59 ms: 30 ms to
  expand the amounts and the first masks, which a speculative start can hide, and 20 ms in the shuffle,
  mostly for its first two matrices.

## Not built

- Deferring the check of a stage's first round. It would keep every operand of the sum's first round in
  memory, to save a few milliseconds of hashing.
- Expanding the next stage's inputs during the last round of this one, at most 20 ms of latency. The next
  stage is not known until this one's outputs are.
