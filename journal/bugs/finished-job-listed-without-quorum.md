# Just after a seal, a finished job was listed without a quorum

**Found by** a model's earlier reproduction of wrong lists during a change of the parties. It was in no release.

**How it showed.** For about a second, `job list` had `finished` with `has_quorum` false, although every party ran.

**Cause.** A page marks the progress of an inherited job as unknown until the old parties have answered that request. Clients had just begun to take that mark on a finished job for an unknown number of layers.

**Fix.** A job that the old parties have reported as finished is not marked.

**Test.** `a_finished_job_is_listed_with_a_quorum_during_a_change_of_the_parties`. **Cost.** None.
