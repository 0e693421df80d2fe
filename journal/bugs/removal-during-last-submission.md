# A removal during the last submission failed the job

**Found by** a rerun of the case of a submission that overlaps a removal.

**How it showed.** In one of about ten trials, the job failed with "6 banks are included; the specification requires 7", and named the removed bank.
A test then showed the worse form: in a series, the report had the removed bank's carried input, and its total was 14 instead of 4.

**Cause.** The parties endorse the closing as soon as every input is proposed, with the roster of that time. The removal then permitted it, and they accepted
the endorsed value. So the permission came from one roster, and the plan from the previous one. That code is as in release 0.4.0.
The first guess, that the closing was decided before the removal, was wrong.

**Fix.** A party is not the first to accept an endorsed end that names an earlier roster than its own. It starts a classic ballot, whose free choice raises the version.
Any party may delay an acceptance or start a ballot, so the models cover these schedules, and no value or proof is new.

**Rejected.** Only ending the slot with `Excluded`. It covers only position 0, so a late input would stay in the plan, and `due_at` would precede the removal.
A closing that waits for the slots costs every job two hops.

**Found later** by a model of this rule. A party that has accepted the last input before it learns the removal can close the job under the earlier roster. If a ballot then drops that input,
the bank was absent or carried again. So the slot of a removed bank now ends with `Excluded` as well, which holds under either closing.
Letting that slot wait for the closing was rejected: under the earlier roster it would wait until the deadline, and then carry the input.

**Not covered.** If the dropped input was to replace a late one, that saved input stays in the plan, as stale. The job was then due before the removal.

**Tests.** `a_job_runs_without_a_bank_that_is_removed_while_its_input_is_proposed`, `no_input_is_carried_for_a_bank_that_is_removed_while_its_next_input_is_proposed`,
`no_input_is_carried_for_a_removed_bank_under_the_closing_of_the_earlier_roster`, and `register/tests/closing_model.rs`, which finds a counterexample without either rule.

**Cost.** A classic ballot for a job whose roster changes between the endorsement and the permission of its closing.
