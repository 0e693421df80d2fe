# A dealt result with at most t responsive holders is not computed again

Found by a model testing recovery from lost disks. **Still open.**

**How it shows.** All inputs are intact and a quorum responds, but `job result` times out: with fewer than 3t+1 parties and t remaining holders, and with 3t+1
parties while some are stopped.

**Cause.** At most t holders cannot pass on a dealt result. A holder that knows the result as committed joins no epoch, and the other parties are no quorum.

**Attempt.** Such a holder joins the next epoch once its peers' reports show that at most t responsive parties can hold the result. That passed 21 cases. A test that adds
14 parties and a read from returned holders never ended, for an unknown reason. The reverted commit "Try to compute a stranded dealt result again" has it.

**Test.** `a_dealt_job_with_intact_inputs_and_at_most_t_results_is_computed_again` is expected to fail.
