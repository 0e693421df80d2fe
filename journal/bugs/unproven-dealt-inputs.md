# Dealt inputs of release 0.1.0 were used unchecked

Found by a model's [privacy review](../privacy-review.md), whose fix covered only new uploads.

## How it showed

Such an input has no [proof](../sharing-proof.md). If a bank had crafted shares on no polynomial of degree t, the parties' products differed by
multiples of their shares of other banks' values. The inputs are saved, so they must still count, and their clients are gone.

## Options

| option | outcome |
| --- | --- |
| Refuse them. | It loses saved inputs. |
| The first layer's [tag](../../docs/design/evaluation.md#tags) covers the degree. | Too late: that layer's shares can be products already. |
| A layer or a stage before the first one. | It renumbers the layers of stored snapshots. |
| Every party publishes a masked hash. | The mask must be dealt and agreed, and a later party needs the certificate. |
| **Each party checks the input with 2t others.** | Chosen. Pairwise pads replace the mask, so nothing is agreed or stored. |

## Fix

Before a party gives such a share to its engine, it names 2t+1 holders. Their padded hashes add up to zero if their shares have degree t and the bits are bits
(`inputs/sharing_check.rs`). Two sets of 2t+1 have t+1 parties in common, so all parties that pass hold shares of one polynomial. If a member
does not answer, or the sum is not zero, the party names others.

A member with faulty memory looks like a crafted input, so a failed check never counts as a loss. A job whose input has no 2t+1 consistent shares waits, lists
the bank in `unavailable_banks`, and the parties log the cause.

## Tests

`a_stored_header_of_version_1_gives_no_share_of_another_polynomial`, and `inputs/dealt/tests/unproven.rs` with 7 parties and crafted shares. The
upgrade scenarios finish the jobs that release 0.1.0 left, whose inputs now pass this check.

## Cost

Two round trips and up to 8 hashes of the share, once per input and start of a party, and only for those inputs.
