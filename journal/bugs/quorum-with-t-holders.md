# A ready quorum can lack the inputs that a change has moved

**Found by** a model testing the fixes of the seal.

**How it showed.** Four of 11 parties missed a change, and returned as four others stopped. The cluster was ready, but a job with an earlier input stayed at layer 0 until one more party started.

**Cause.** The retirement needs 2t'+1 complete parties, of which a later quorum has only t' if n >= 3t+2. A moved input is a sharing of degree t', whereas an ordinary one under PRSS needs one holder.

**Fix.** None yet.

**Tried in the model.** A retirement that waits for n'-t' holders leaves t'+1 in every quorum. But with n' >= 3t'+2 a tolerated outage leaves fewer, so the epoch never retires, and the change that would remove the absent parties waits for that.
`retirement_that_needs_spare_holders_is_blocked_by_a_tolerated_outage` shows it. The wait alone would not help the job either: the input's register has decided a sharing of which the quorum has t' shares.

**What a fix needs.** The quorum consists of t' holders and of parties that have received nothing. Shares alone therefore cannot work, by P5: the holders must also keep something that only the absent parties can decrypt. Neither design below was built.

- Under PRSS, the new parties turn a moved input into a masked one before they count as complete. That does not cover results, which have this limit also without a change if their job was archived during the outage.
- The holders compute each absent party's share under pads from their pairwise keys with it, and store that. It covers both, at n'-(2t'+1) further shares per holder.

**Rejected without being built.** With unchanged t, such a quorum has at least t+1 parties that have missed the change, and they could reshare from their old stores. That covers only an input that was saved before their outage,
and no party that the change has added. Any t+1 shares also lie on a polynomial of degree t, so nothing would detect a corrupted one, and the input's register would need a second decision.

**Tests.** `a_bare_quorum_with_the_parties_that_missed_a_change_runs_a_job_with_moved_inputs` is an expected failure.

**Cost.** None.
