# Repair rarely drew t+1 good helpers

**Found by** a model that read the [journal of stored results](../stored-results.md#what-failed).

**How it showed.** In a test of the result stores, 10 of 31 parties flipped a bit in each piece. Two minutes later the result was still not checked and repaired.

**Cause.** The pieces are padded, so a wrong sum implicates all t+1 helpers, and the next set was random. At 31 parties one set in 300 has no faulty helper, and at 100 practically none.

**Fix.** A helper computes each piece twice and appends its CRC-32, like a dealer. The receiver replaces only the helper whose piece lacks a valid one. The repair of inputs does the same.

**Rejected.** Ignoring the piece until its timeout: a party that had begun with only t+1 holders then did not use one that returned. Group testing gains nothing while almost every set of t+1 is bad. Pieces that the receiver can decode with errors need a fresh shared polynomial for each recovery.

**Not covered.** A fault that changes both runs alike, such as one in a share that stays in memory, still leads to a random draw. So does the recovery of a running job's masks, which is on the job's
critical path and falls back to an epoch.

**Test.** `shares_are_checked_and_repaired_although_t_helpers_send_corrupted_pieces`. For the masks,
`masks_are_recovered_in_three_attempts_although_t_helpers_send_corrupted_pieces` is an expected failure: at 10 parties, 3 faulty helpers made a party recover its masks 6 times.

**Cost.** Twice the CPU time for a piece, and 4 bytes.
