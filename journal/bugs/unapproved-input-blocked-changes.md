# An unapproved input blocked every further change of the parties

**Found by** a model reading the manual, and an expected failure of the project.

**How it showed.** A bank saved an input between the decision of a change and the seal, and did not approve. While a job could read that input, no further change was decided, not even one that
removed the bank or dropped unapproved inputs.

**Cause.** A change is decided only after the previous epoch has retired, and the retirement waited for the bank's approval whatever the next change said.

**Fix.** A new party stops waiting for an input that an approved next change would erase. That takes the approvals of 2t+1 operators, as dropping it in the first change does.

**What stays.** The job that has such an input fails at its deadline and names the bank, unless the bank approves first. The input is not lost: the old parties keep it, and `roster approve` moves it.
Moving it without the approval would give it to parties that the bank has not accepted, and running without it would omit a confirmed input. Refusing such submissions from the decision on
would fail the same reports, also those that the old parties can still finish, and would not cover an upload that is under way.

**Test.** `an_unapproved_input_of_the_previous_change_blocks_no_change_that_drops_it`.

**Cost.** If that next change is withdrawn after its approvals, the input was already erased, until [a later fix](withdrawn-change-erases-input.md).
