# A short job waited for a slow dealer after a restart

**Found by** the simulator.

**How it showed.** One of 7 parties was down, one had a slow link, and two had restarted 6 s before a job was due. That job of 0.64 s took 3.3 times as long.

**Cause.** A party asks for no further corrections of an unclaimed segment while it has enough dealers. It counted the dead one, from which it needed no correction. So a restarted party
asked for the rest only once the job was due. The claim was decided meanwhile, with the slow party among its dealers and its holders.

**Fix.** Only responsive dealers count, as in a claim.

**Wrong guess.** That the claim had to leave out the slow dealer. Its correction does no harm if it arrives while the job is open.

**Tests.** `a_short_job_whose_claim_has_a_slow_dealer_takes_at_most_three_times_its_no_fault_time` and `an_open_job_asks_for_a_spare_correction_once_one_of_its_dealers_is_unresponsive`.

**Cost.** While a dealer is down, a spare dealer on a slow link can be asked for its dealing again.
