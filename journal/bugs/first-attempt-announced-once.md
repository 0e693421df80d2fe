# Parties followed a stopped attempt a second late

**Found by** the model that added [signed inputs](needed-party-believed.md). The new encoding of a definition changed the simulator's random choices, and a test of P3 failed.

**How it showed.** With a corrupted party among 8 of 10, a job of 0.4 s took 1.7 s in 2 of 40 seeds, and in 3 of 200 with the earlier encoding.

**Cause.** Three parties found a wrong value, and left the attempt before their first report of that job. The others, who were no quorum, follow up to t parties only after a second report.
A party repeated a report at once only if an earlier one had named another attempt, so the others waited for the full announcement.

**Fix.** A first report that names a later attempt is repeated too, and so is a change that follows another one at once.

**Tests.** `attempt_that_starts_before_the_previous_one_is_announced_twice_is_repeated`, and `a_job_that_locates_a_faulty_party_takes_at_most_three_times_its_no_fault_time`.

**Cost.** One more report for a job that is loaded or released in a later attempt.
