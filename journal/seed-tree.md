# Sealing seeds through a key tree

## Problem

A bundle at 11 parties has 165 seeds, and each has 8 holders. Encrypting every seed to every holder took 21.7 kB, and a 32-byte hash of each
took 5.3 kB. The amounts of 40,000 rows take 305 kB, and those of 300 rows 2.3 kB. For 30 jobs, the seeds occupied a link of 10 Mbit/s for 0.65 s.

## Options

All sizes are counted, for n=11 and t=3.

| option | kB | assessment |
| --- | --- | --- |
| every seed to every holder | 27.0 | |
| one holder derives each seed from its HPKE secret | 24.3 | Not built. |
| one set of seeds for all bundles of a bank | 0.9 for 30 jobs | Whoever holds the set can unmask all of them. Not built. |
| a public key per subset | under 2 | Each party needs 120 key exchanges per bundle, and inputs would depend on a key epoch. Not built. |
| a key tree | 9.8 | |
| **a key tree, and a hash per pair of parties** | 6.3 | The 30 bundles take 0.50 s less at 10 Mbit/s: 0.41 s from the tree, and 0.09 s from the hashes. |

## The tree

The sender seals one key to each party. A group of parties splits into two halves, and its key is a PRF of the left half's key. The sender publishes the XOR of
that with the PRF of the right half's key. A seed is the key of the group of its holders. The 165 seeds share 74 inner groups, so there are 239 corrections
of 16 bytes instead of 1,320 encrypted seeds.

**Privacy.** Take a coalition, and the groups that contain none of its parties, smallest first. Both halves of such a group have keys that are pseudorandom to the
coalition, and the group's label is used nowhere else. The right half's PRF value is therefore a one-time pad on the group's key. Each group with a party of the
coalition reveals only PRF values under other labels. The seed of the coalition's own subset is of the first kind.

**Agreement.** A bank's client may publish any corrections. Shares are consistent if every two parties that accept a bundle have the same common seeds,
which is exactly what the hash of their pair states. There are 55 pairs, against 165 seeds.

Key contributions use the same format. The earlier one is only read, from the data of releases up to 0.3.0.
