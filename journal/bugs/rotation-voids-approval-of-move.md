# A rotation replaced the only key that could let a bank's inputs move

**Found by** a model testing the operator's tools.

**How it showed.** A change of the parties gave a bank a new key. The bank ran `key rotate` and then `roster approve`, which exited 0. Its saved input never moved, and the old epoch never retired.

**Cause.** Only the key that the old parties have certified can approve, since the new ones could otherwise approve in the bank's name. The rotation replaced that key.

**Fix.** The rotation waits until the bank has approved or the old epoch has retired, and then names `roster approve`. Counting a rotation as an approval was rejected: a bank can rotate its key and still object to the new parties.

A second `--rekey` of that bank before its approval has the same effect, and takes `--drop-unapproved-inputs` in the next change.

**Tests.** `a_rotation_keeps_the_only_key_that_can_approve_the_move_of_an_input`.

**Cost.** A bank without a party that has not approved a change cannot rotate its key until the retirement.
