# A quorum that had restarted or missed jobs admitted too many

**Found by** a model that reviewed the reservations of capacity.

**How it showed.** With 1,024 active reports, a further job was created in three cases: the quorum had restarted and lacked the programs, each member had missed another set
in a partition, or all had restarted between a set's reservation and its proposal.

**Cause.** A set without its program counted as one job, a party counted only the decisions that it had, and a proposal without a reservation counted as one job.

**Fix.** A party reserves only provisionally until it has read the logs of 2t peers, and while the unknown programs could exceed the limit. A client needs one
reservation that is not provisional. A party without a reservation for a proposal needs room for the largest set.

**Not chosen.** Refusing to answer while uncertain would block creations on a bare quorum with one lagging member.

**Tests.** `scenarios/creation/active_jobs.rs`.

**Cost.** One more answer on the wire. A creation is retried until one member is certain. Within 64 jobs of the limit, one whose reservations were all forgotten times out, and
can be repeated. [Due jobs](bug-due-jobs-uncounted-after-restart.md) needed another fix. The count is still not exact: different parties can each admit another
forgotten proposal. That is open, and `forgotten_proposals_at_different_parties_fit_the_limit_together` is its expected failure.
Left to try: a party refuses a proposal without a reservation, and the client reserves again.
