# A new key took the bank's saved input for other amounts

**Found by** a model that checked a record of clients' requests.

**How it showed.** After a key rotation, repeating a saved submission exited 1 with "already submitted other amounts" or "closed", although its input was in the result.

**Cause.** The tag by which a bank recognizes its amounts is keyed with its identity.

**Fix.** A party says whether a replaced key may have saved the input. The command then exits 3, and says that the input is saved and cannot be compared.

The repetition does not succeed. That would take the replaced secret, which a rotation must erase and a `--rekey` has lost, or a tag that the parties could test guesses against.

The same record had `job create` exit 1 at once on full disks. That stays: nothing was proposed, so it never takes effect.

**Tests.** `a_new_key_does_not_call_the_amounts_of_the_replaced_one_refused`.

**Cost.** Other amounts also exit 3 then, as they do for any input of a single job that is older than the key.

**Follow-up.** A model that tried to break the fix found that `--replace` to a closed job still exited 1. It exits 3 too, and the fault run no longer excuses that refusal.

**Second follow-up.** Exit 3 was wrong as well, because [no repetition can end it](refusal-after-rotation-never-ends.md).
