# The simulator expected a result below a series' signed minimum

**Found by** the simulator, with seed 125000784.

**How it showed.** `DurableInput` reported an occurrence that failed with three saved inputs at t = 1. All three were included.

**Cause.** The checker was wrong. The series had been signed at t = 2, with a minimum of four inputs, and no change of the parties may lower a signed minimum.
The checker took t+2 from the occurrence's own lifetime.

**Fix.** The workload records the signed minimum of a series; a second reader had it omitted for single jobs. It excuses a failure only up to t+2 for the highest t before the job's creation.

**Test.** `a_signed_minimum_excuses_a_failure_only_if_an_earlier_threshold_explains_it`. **Cost.** None.
