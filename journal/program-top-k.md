# A cheaper top-k in users' programs

## Problem

The top 200 of 40,000 elements took a program 83 rounds and 138 MB of openings, against 26 rounds and 5.6 MB in a [report](filter-first.md).

## Options

For that size, with values and indices. The first and the last row are counted from stages, and the second on paper.

| design | rounds | opened, MB | why not |
| --- | --- | --- | --- |
| radix select | 83 | 138 | |
| maxima of groups of 8, and two radix selects | about 165 | about 95 | A comparison modulo p takes 61 random bits, and a lone job waits for rounds. |
| **filter first on bits, and convert the result back** | 37, with a comparison stage that rarely runs | 5.2 at t=1 | |

Releasing the bits directly would save the 6 rounds of the conversion back, but only for programs that output their top-k unchanged, and with a second form of the result.

**Back to integers.** A dealt snapshot has masks of one field, so no integer survives the binary stages. The later stages compute what they need from the inputs again.
For the result, the conversion mask has 2k further rows. The parties add them to the totals and the indices on bits, reveal the sums modulo p, and subtract the mask from the
bundles. So the bundles are needed until then, and no earlier snapshot is written. Losing them costs at most these 37 rounds.

**Where the choice is recorded.** A bank approves the digest of the encoded program, and specifications, policies and input terms name it. A new operation or a new variant would change
it, and would leave existing files slow. So the specification has the flag, in a new variant of its encoding. Stored specifications lack it, and keep their digests and stages.

## Measurements

The sum of 11 banks' heavy-tailed inputs and its top 200, on local clusters with links of 20 to 150 ms and 1 Gbit/s, on a machine under load. From the start of all submissions to the
result, release 0.1.0 took 21.6, 17.9 and 18.6 s, and alternating runs with the filter 4.9, 4.7 and 4.9 s. The comparison includes all other changes since that release. Both printed the
same digest for the program. After an upgrade of the first cluster, its stored result and a job with three saved inputs were correct.

## Privacy

The selection reveals what a [report](filter-first.md#privacy) does. The parties always sort the top elements, and only the masked sums leave the table, so a recipient
cannot connect an output to a cell.

- **The sums** have uniform masks that hide nothing else. They are reduced modulo p, so they carry no bit of the masks' representation, except that zero may appear as p, with probability 2^-61.
- **One value per mask.** An epoch change keeps the bundles, so every epoch must publish the same operand and reveal the same sums. A comparison or a division of values outside their
  declared ranges depends on its random mask. A client could then make two epochs publish `x - R` and `x' - R`. So the operand must be a polynomial of the inputs. The sums are then a function of
  it and of the bundles, because the elements are sorted. An unsorted selection would order them by a shuffle that each epoch draws anew.
- **Faults.** The sums are revealed after the checks of all earlier stages. A failed check takes new bundles.

This argument is model-labelled, and was written by the model that wrote the circuit.

Range proofs [later made every operand deterministic](programs-on-bits.md#the-circuits).

## Not built

| case | what it needs |
| --- | --- |
| selections among several operands | stages that several adaptive selections share |
