# A change of the parties renamed a finished job's committee

**Found by** a model testing changes of the parties.

**How it showed.** `committee` named other banks after a change, even ones that had joined later.

**Cause.** It is stored as party indices of the epoch that ran the job, and the client read them with the current roster.

**Fix.** A view names that epoch, which the job's closing determines. The client reads the committee and the handoffs with its roster. Translating the indices when a result moves was rejected, since it would drop the removed parties.

**Tests.** `the_committee_of_a_finished_job_keeps_its_names_after_a_change_of_the_parties`.

**Cost.** One more field of a view on the wire.
