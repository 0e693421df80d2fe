# Proving that explicit shares are a sharing

## Problem

With dealt randomness a client chooses each party's share. If the shares lie on no polynomial of degree t, parties open different
values, and their next products differ by multiples of secret shares under the same masks. A bit that is no bit makes check B
open a function of other banks' bits. A [privacy review](privacy-review.md) found this in every program whose first stage multiplies.

## Options

Only the last two were built. The costs are counted, at 100 parties and 40,000 rows.

| option | cost | why not |
| --- | --- | --- |
| A first stage opens every input under a mask. | a round, and up to 190 MB per party unless the program only sums its inputs | It also renumbers the stages of stored jobs. |
| The parties exchange masked hashes before layer 0. | a hop after due, a dealt mask and a new message | A party that joins later needs that certificate too. |
| Stage 1 waits for the check of a linear stage 0. | a hop after due | It covers only the shuffle and the tournament. It is removed. |
| **The client proves the degree in the header.** | 6.4 KB per input, and four linear hashes of each share | |

The client deals a mask per claim, derives the hash from a digest of all shares and masks, and publishes every party's masked hash. The 2t+1 parties
that sign a receipt check that these tags form a sharing, and every party checks its own tag before it computes. A party whose
share fails takes no part in that stage, and catches up like a slow one.

One hash of 48 bits is not enough. A client can send n arbitrary shares, and then look for any t+2 whose tags happen to
agree: there are up to 2^100 such sets. Four hashes leave 2^-92 per attempt. [The manual](../docs/design/privacy.md#crafted-inputs) has the current argument.

## Inputs without a proof

An input of release 0.1.0 has none, and must still count. The parties [check it among themselves](bugs/unproven-dealt-inputs.md).
