# Dealt randomness

## Problem

PRSS has one key per t-subset: 120 per party at 11 parties, and about 10^26 at 100. Above 13 parties
the masks must be dealt, with no named party, and a dealer may die halfway or come back from a backup.

## What a dealing is

| option | outcome |
| --- | --- |
| A fresh nonce per dealing, with seeds sealed to the receivers. | Not built. The register must name 2t+1 nonces, a dealer must keep its dealings to deliver them late, and every restart of a dealer discards them. Relayed dealings need their own encryption. |
| A function of static pairwise keys and the segment's label. | Chosen. Nothing is stored, the register holds a set of parties, and a restored dealer repeats itself instead of forking. The keystream that replaces a seed also encrypts the explicit shares. |

The price is that there is no forward secrecy, which sealed PRSS seeds lack too.

A dealing is sized for 2t+1 dealers, the fewest that can be waited for, although all n deal. At 100
parties that is 2.9 dealt bytes per opened byte, against 1.5 if all 100 dealings were used.

## How much one register covers

One segment per stage. The report with the radix select has 5 stages, so it takes 5 registers beside
the 201 that close the job. Smaller segments would lower the memory peak of the largest stage, and were
not needed to stay within 640 MB per party on average.

Stock is not shared between jobs. A common stock needs agreement on which job uses which part, and a
lost part would stall several jobs.

## Dealing before due

A segment was first labelled with its plan and attempt. Nothing could be dealt before the plan was
decided, and an epoch change made every segment of the job worthless. A job waited 8 to 12 s at 100
parties, and the shuffle five hops after each reveal.

| option | outcome |
| --- | --- |
| Label with the job, and let a new epoch skip the stages that a quorum reports as started. | Not built. A reporter can restart, forget its report and continue the old epoch. |
| A second register per segment that names its consumer. | Not built; it doubles the registers. |
| Label with the job, the stage and a generation. The dealers' register also names the attempt, and is decided about one stage before use. | Chosen. Unclaimed dealings are known to be unused, and they cost up to twice the segment's memory. |

### One mask covers one value

1. A segment is a function of the pairwise keys, its ID (job digest, stage, generation, size) and its
   dealers. Different IDs give independent keystreams.
2. One write-once register per job, stage and generation fixes the size, the dealers and one attempt.
   No party extracts before it has learned the decision, and only that attempt consumes the segment.
   Dealings that are never claimed mask nothing.
3. A claim names no plan, but a party consumes only under a plan that it knows to be decided, from the
   registers or from a certificate. A tentative plan may deal and claim, and sends no shares. A job has one
   decided plan; its digest covers the signed definition and the occurrence, and a deleted job leaves a
   tombstone.
4. An attempt has one base, so its stage is one computation on one set of sharings. Every party takes
   the same generation for it: it passes a generation only on a decided claim of another attempt or of
   too small a size.
5. Steps 2 to 4 rest on the registers alone. A restarted or restored party has no record of use to lose:
   it learns the same claims, and repeats the same dealings and shares.

The simulator records the segment behind every share that is sent, and fails if one has two plans or
attempts. It also compares every correction with its repetitions. With the test of the attempt removed
from the code, the checker reported the reuse.

### Gains

`quorate-bench single --parties 16` on a machine shared with builds, so the waiting time is the
reliable column. One round each, three in the last row.

| after | waiting, 40,000 rows | sent after due | dealt in all | waiting, 1,000 rows |
| --- | --- | --- | --- | --- |
| (before) | 3.6 s | 173 MB | 115 MB | 1.2 s (`four-down`, 4 rounds) |
| dealing before due, and stages after a reveal at twice their typical size | 0.93 s | 138 MB | 164 MB | 0.49 s (the same) |
| open jobs fill their whole share | 0.57 s | 90 MB | 152 MB | 0.85 s |
| a margin of up to half the previous stage, and claims 5 layers ahead instead of 4 | 0.32 s | 95 MB | 155 MB | 0.28 s |

The second row's two changes were not measured apart. The shuffle now deals a third more, which includes
the margins. Twice the typical size was too small for the last comparison
stage: at 40,000 rows it typically opens 17 KB, but 35 KB at the median and 141 KB at the 90th percentile
of 60 simulated runs.

At 100 parties the waiting time fell to 0. With the first two stages dealt before due, the job took
28.5 s with 50.5 GB of summed peak memory; with the third too, 23.4 s and 50.9 GB. These are single runs
on a shared machine, with other changes between them.

## Dealt against PRSS

Dealing needs `n <= 3t+1`, so the comparison at 11 parties uses t=4. One run each of
`quorate-bench single --rounds 1 --parties 11 --threshold 4 [--dealt]` at `6893a9c`; figures per party.

| | PRSS | dealt |
| --- | --- | --- |
| job time | 5.9 s | 11.9 s |
| layers | 25 | 35 |
| waiting for segments | 0 | 3.3 s |
| received before due | 39 MB | 44 MB |
| sent after due | 23 MB | 101 MB |
| CPU after due | 0.97 s | 1.81 s |
| peak memory | 113 MB | 226 MB |

The dealt job has more layers because its client picks a deeper shuffle network, whose inputs are
smaller. PRSS wins on every line, so it stays the default up to 13 parties.

## CPU at 100 parties

The first run took 49.3 s with 13.6 CPU s per party after due, so the machine's 32 cores were the
bound. A profile gave 59% to the I/O threads (36% in the kernel), 17% to the prime-field matrix kernel
and 9% to the event loop.

| change | effect by itself |
| --- | --- |
| IFMA kernel with one reduction per output | dealing 3.2 to 6.5, extraction 3.1 to 5.7, Reed-Solomon encoding 2.9 to 4.7 billion products per second on one thread of a busy machine |
| Announce a change of only the layer at most every 5 ms per party | not measured alone |
| Select the handoff target only when snapshots change | it was 1% of a profile |

The first IFMA kernel was slower than the old one, at 1.7 billion: it loaded "no addend" through an
empty mask at a dangling pointer, which costs a microcode assist per vector.

The same first run on a fresh machine then still took 47.0 s. On a machine that had run before, with
the new allocator too, it took 32.2 and 34.2 s with 7.8 and 8.8 CPU s per party. During a first run of
39.8 s there, one sample showed 70% system time, so touching 60 GB of fresh virtual-machine memory is
the likely cause. The peak comes from the 57 MB decomposition stage, which splitting would lower.
`hundred-parties.md` has the later work.

Not built: dealing by finite differences, which needs only additions but consecutive evaluation points;
and letting only some parties deal at first, which saves at most a third of the dealing and makes every
segment depend on fewer parties.

## Failures

- A dealer that served a segment that it had passed recreated its entry, and then asked its own peers
  for that segment. The requests circulated for good and kept the stall timer from firing. One
  simulator seed in 1,600 found it.
- On a starved machine the 15 s stall timer started an epoch while the parties were still computing
  their dealings. Own dealing and the peers' announcements now count as progress.
- The check of a mask that turns bytes into bits covered only the packed byte, so a dealer with
  corrupted memory could have dealt a non-bit unnoticed. The check now includes `r * r = r` for them.
- A party drops early corrections when it restarts or its share of the budget shrinks. It then waited
  out a request timeout per stage, and one simulator seed in 1,100, with three serialized jobs, missed P4.
  It now asks at admission, and a dealer answers only if its dealing is too old to be in flight.
- A claim ages: a restarted party cannot refill the segment while one dealer is down. In two `chaos` runs
  at 16 parties, a one-row report that had been claimed 10 s before due began with an epoch change, and
  took 1.8 and 2.1 s against 0.29 s, which broke P3. Jobs of fewer than 8 layers now only deal while they are
  open, and choose their dealers when they close.
- An occurrence of a series was dealt as soon as its predecessor closed. In two of 20,000 seeds, corrupted
  memory that was replaced before the occurrence opened made it fail a check and fall behind its committed
  layer. Dealing now starts at the opening time. A third seed missed P3 with a short job, and passes since
  such jobs claim late.
