# One restart hid the missing quorum of the old parties

**Found by** a model verifying [the report of that quorum](old-quorum-loss-unreported.md).

**How it showed.** While the old parties lacked their quorum, `cluster status --wait` exited 0 for 5 s after the restart of one new party.

**Cause.** A party reports 0 until the first statuses of the old parties can have arrived, and the client took the minimum.

**Fix.** The client takes the largest count that t+1 ready parties report.

**Rejected.** With the maximum, one party with a cut link would fail the status. Without the initial 0, every change would briefly fail it.

**Test.** `the_restart_of_a_new_party_does_not_hide_the_missing_quorum_of_the_old_parties`.

**Cost.** The status also fails if only t+1 new parties are cut off from the old ones. If at most t ready parties have run for 5 s, the report
still takes that long, as after the loss itself.
