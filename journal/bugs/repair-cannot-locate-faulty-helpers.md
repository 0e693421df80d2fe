# Repair rarely drew t+1 good helpers

**Found by** a model that read the [journal of stored results](../stored-results.md#what-failed).

**How it showed.** In a test of the result stores, 10 of 31 parties flipped a bit in each piece. Two minutes later the result was still not checked and repaired.

**Cause.** The pieces are padded, so a wrong sum implicates all t+1 helpers, and the next set was random. At 31 parties one set in 300 has no faulty helper, and at 100 practically none.

**Fix.** A helper computes each piece twice and appends its CRC-32, like a dealer. A corrupted piece is not sent or not accepted, so its helper times out and is replaced alone. The repair of inputs does the same.

**Rejected.** Group testing gains nothing while almost every set of t+1 is bad. Pieces that the receiver can decode with errors need a fresh shared polynomial for each recovery.

**Not covered.** A fault that changes both runs alike, such as one in a share that stays in memory, still leads to a random draw. So does the recovery of a running job's masks, where a timeout would
take longer than the next draw, and the job can be computed again.

**Test.** `shares_are_checked_and_repaired_although_t_helpers_send_corrupted_pieces`.

**Cost.** Twice the CPU time for a piece, and 4 bytes.
