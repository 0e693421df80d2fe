# After a key rotation, a submission to a closed job exited 3 for good

**Found by** a model testing the clients. It came with [the previous fix](new-key-calls-saved-input-refused.md).

**How it showed.** A bank rotated its key and submitted other amounts to a closed job. A script that repeats a command after exit 3 never ended.

**Cause.** The client reported "the saved amounts are unknown" as "the outcome of this command is unknown". The outcome is known and final: nothing was saved.

**Fix.** It is a refusal: exit 1, HTTP 409 and `RefusedError`. The message still does not call the amounts different, and says that the earlier input stays saved.

**Still open.** Repeating the same amounts under a new key does not succeed. Each of these would let it:

| option | why not |
| --- | --- |
| Keep a tag key that is derived from the replaced secret. | It tests guesses of the earlier amounts, so it is a secret of the replaced key. A `--rekey` after a loss has none, and stored tags hash the secret itself. |
| One tag key that outlives rotations. | The thief of a replaced configuration could, with one party, test guesses of all later inputs. |
| Convert the tags during the rotation. | The client does not keep the amounts, and decided registers cannot change. |
| Exit 0 without a comparison. | Other amounts would be reported as saved. |
| Compare the amounts under sharing. | It needs a new computation for a closed job, whose inputs may be erased. |
| Use a tag that can be converted without the amounts, such as a hash of them to the power of the key. | It needs both keys, so it fails after a `--rekey`, and for all stored tags. Each rotation would have to convert every retained input. |
| Seal shares of a random tag key to the parties, who release them to the bank's current key. | The record grows by a share per party, and is in every plan and receipt. With t+1 identity keys it tests guesses even after the input's deletion. It does not survive a replacement of the parties. |

After a `--rekey` the bank has no secret of the earlier key, so only the parties could tell it whether the amounts are equal. They would have to keep a test of guesses beyond the deletion of the input. None of these options was built.

**Tests.** `a_new_key_does_not_call_the_amounts_of_the_replaced_one_refused`, and the expected failure `a_new_key_repeats_a_submission_of_the_replaced_one`.

**Cost.** The repetition of a saved submission exits 1 after a rotation, as in release 0.4.0.
