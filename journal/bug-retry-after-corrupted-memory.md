# A retry after corrupted memory fell behind the committed layer (fixed), and is slow (open)

**Found by** a model that compared the threat model and the checkers with the promises.

**How it showed.** A party corrupts its pieces. The job started again from its inputs, at layer 3 after layer 9 was committed, and the `resumption` checker skipped every job
that had retried. Such a job can also take over 3 times its no-fault time.

**Cause.** A wrong value ended the attempt, and the retry discarded its snapshot. That was thought necessary, but a committed snapshot is certified: no corrupted share has reached it.

**Fix.** A retry keeps a snapshot that is written to disk, and verifies its copy in memory again.

| mode | how one mask still covers one value |
| --- | --- |
| dealt | The retry has new segments, and the register decides its base, as for an epoch. |
| PRSS | The retry keeps the masks of the snapshot's attempt, as a restarted party does. It opens the same values from whichever snapshot a party continues, so it needs no agreement and no new format. |

Fresh PRSS masks were rejected: parties that continued from different snapshots would use one mask for two values, unless a further register decided the base.

**What cannot be fixed.** A snapshot contains secret randomness that fails a later check with a probability below 2^-40, such as the samples of a filter. The parties cannot tell that from
a faulty voter, and every retry from that snapshot would fail too. So the eighth and last attempt starts from the inputs, and its committed layer is lower. The alternative is a failed job.

**Tests.** `a_retry_after_corrupted_memory_continues_from_the_committed_layer`, `only_the_last_retry_discards_a_snapshot_that_needs_no_dealers` and
`retry_discards_a_snapshot_that_does_not_match_its_certificate`. The checker has no exception any more, and without the fix two earlier tests of faulty memory fail too.
It now also checks that the committed layer of a status with `has_quorum` never falls.

**Cost.** Each retry hashes one snapshot. A dealt retry waits for the decision of its base.

## The time of a retry (open)

A retry that meets a wrong value pauses twice for 1 s, so that all parties send the shares that locate the fault. With exactly 2t+1 responsive parties, the 2t right shares of an opening
of degree 2t do not determine its value, so the job must wait while the fault lasts. With a spare party, a layer could be opened from other subsets of its shares until the tag matches. That was not attempted.

`a_job_that_locates_a_faulty_party_takes_at_most_three_times_its_no_fault_time` is expected to fail. It measures about 5 times with 8 of 10 parties on links of 10 to 20 ms.
