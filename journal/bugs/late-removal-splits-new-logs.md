# New parties started from logs that differed by an archive entry

**Found by** the simulator's seeds with slow reads, and explained by a model. It was not seen on real processes.

**How it showed.** One of five new parties had the archive entry of a job, and the other four had its registers. The quorum needed all five, so the job's
outcome was never decided. Requests for its result hung, and the old epoch never retired.

**Cause.** An old party completed the removal just after a quorum had reported without it. The reports then changed, and the last new party started from the
second digest. The handover drops certificates, and one holder is no proof, so the others could never apply the entry, while its holder no longer voted in that job.

**Fix.** Until the retirement, a new party asks the old ones about each removal for which it has no proof, and applies it once t+1 of them hold it.
That is the proof by holders that the registers already accept, and 2t+1 old parties have reported any removal with which a new party starts.

**Rejected.** A report that never changes would keep the old parties from ever agreeing on one digest. Deciding the digest in a register would require them to
keep a log whose registers the removal has deleted.

**Test.** `a_removal_that_one_new_party_has_inherited_is_proven_by_t_plus_one_old_parties`.

**Cost.** One further query and answer between the epochs, only while a removal lacks its proof.
