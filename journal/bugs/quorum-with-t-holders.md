# A ready quorum can lack the inputs that a change has moved

**Found by** a model testing the fixes of the seal.

**How it showed.** Four of 11 parties missed a change, and returned as four others stopped. The cluster was ready, but a job with an earlier input stayed at layer 0 until one more party started.

**Cause.** The retirement needs 2t'+1 complete parties, of which a later quorum has only t' if n >= 3t+2. A moved input is a sharing of degree t', whereas an ordinary one under PRSS needs one holder.

**Fix.** None yet. Waiting for more holders would let absent parties block the retirement. Under PRSS, the new parties could turn a moved input into a masked one before they count as complete; that was not tried.

**Tests.** `a_bare_quorum_with_the_parties_that_missed_a_change_runs_a_job_with_moved_inputs` is an expected failure.

**Cost.** None.
