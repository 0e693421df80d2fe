# A creator's wrong clock dated its job

**Found by** a model testing the clients.

**How it showed.** With the risk desk's clock 30 s slow, a job was in neither of two adjacent exports. A series that was created just after a boundary had the as-of time of the next period in every report, and a job with a short deadline was closed at its creation.

**Cause.** Only a restatement was dated by the parties' time.

**Fix.** Every creation reads the parties' time beside its upload and its reservation, and uses it.

**Tests.** `a_creator_with_a_wrong_clock_dates_its_job_by_the_time_of_the_parties`.

**Cost.** One more request, which overlaps the others.
