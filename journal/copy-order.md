# The order of a layer's copies

## Problem

Ten connections wrote a direct layer at once. All copies of 300 kB then left after 24 ms, although the first could leave after 2.4 ms.
A receiver needs only its six nearest senders.

## Options

An event model has 14 layers of 1.6 MB in all, 11 parties, 20 to 150 ms and 1 Gbit/s. The cells are the mean milliseconds until the last job ends,
over 100 latency matrices for one job and 6 for 30 jobs. A *margin* is the time by which a link is shorter than the one that completes its receiver's quorum.

| order | one job, direct | 30 jobs, coded | direct up to 95 kB | all direct |
| --- | --- | --- | --- | --- |
| all at once | 1,448 | 3,210 | 2,667 | 3,988 |
| by index | 1,391 | 3,193 | 2,653 | 3,981 |
| nearest first | 1,397 | 3,193 | 2,652 | 3,981 |
| by absolute margin | 1,355 | 3,182 | 2,641 | 3,975 |
| **by margin, with spare copies behind all other jobs** | 1,364 | 3,186 | 2,564 | 3,339 |

The product lets a spare copy yield for only two layers, because a party that freezes makes it necessary before anyone knows.

## Sequencing

A fixed rate would slow faster links, and waiting for each connection would let a stalled one block all others. So a message follows as soon as
the previous one is written, or would have been at 1 Gbit/s. With dealt randomness the copies leave by index, since ranks there have no room for an offset.

## Result

`hourly` on an idle machine of 32 hardware threads, with and without the order, alternately. The three single jobs ran side by side.

| longest wait, s | all at once | ordered |
| --- | --- | --- |
| one job, seed 1 | 2.45, 2.40, 2.39 | 2.37, 2.38, 2.38 |
| one job, seed 2 | 2.18, 2.14, and 2.28 with 15 hops | 2.12, 2.10, 2.14 |
| one job, seed 3 | 2.33, 2.34, and 2.13 with 12 hops | 2.28, 2.26, 2.28 |
| 30 jobs, seed 1 | 6.31, 5.61, 6.04 | 5.84, 5.82, 5.73 |

A job of 14 hops gains about 0.05 s, against the model's 0.08 s. **The burst gains nothing measurable**: its CPU floor was 4.2 to 4.8 s.
