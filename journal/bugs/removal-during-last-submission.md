# A removal during the last submission fails the job

**Found by** a rerun of the case of a submission that overlaps a removal.

**How it showed.** In one of about ten trials, the job failed with "6 banks are included; the specification requires 7", and named the removed bank.

**Cause.** The closing is decided as soon as every input is proposed, and names the roster of that time. The removal then closes the slot without its input, so the plan has an absent bank and not a removed one. That code is as in release 0.4.0.

**Fix.** None yet. The slot's end would have to say that the bank was removed, which is a new value of the register, or the closing would have to wait for the slots, which costs every job two hops.

**Tests.** `a_job_runs_without_a_bank_that_is_removed_while_its_input_is_proposed` is an expected failure.

**Cost.** None.
