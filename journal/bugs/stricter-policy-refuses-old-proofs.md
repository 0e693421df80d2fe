# A stricter policy refused the proofs of all earlier occurrences

**Found by** a model testing the clients. It came with the rule that a stricter policy reaches a saved input.

**How it showed.** After a bank had tightened any key, `input submit series@1 --proof` exited 1 for good, although a newer input had replaced that one.

**Cause.** The client compared the policies of every closed input, also of one that no job can carry any more.

**Fix.** A party reports the saved policy only until the series has ended or has a newer input of the bank.

**Tests.** `a_stricter_policy_refuses_a_repetition_only_while_the_series_can_carry_its_input`.

**Cost.** Reading a slot with an input also finds the series' newest inputs.

**Follow-up.** A model testing the clients found that `--proof` still failed if the new policy refused the finished job itself. With `--proof`, that refusal now waits for the slot,
and is dropped if the slot is closed and its input can stand for this one. The same test covers it.
