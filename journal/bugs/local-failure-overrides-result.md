# A lost list or program turned a released result into a failure

**Found by** a model testing series, and by a model testing everything that deletes.

**How it showed.** All parties restarted without the list for which a carried input had been made. The finished occurrence became `failed`,
was archived so, and lost its shares. Later occurrences failed too, although the creator had restored the list. With a change of the parties,
the old parties signed that failure and the retirement erased the result. The same happened to a finished job whose program was lost.

**Cause.** Every start evaluates the unarchived plans again, and recorded any failure as the outcome without asking for a stored result.
The loss of a list was cached in a comparison that successive occurrences shared. New parties failed an inherited job for a lost program,
because they had no result of it yet.

**Fix.**

- A lost list is treated like a lost program. A job with a result stays `finished`, the comparison waits, and a job without one fails through its outcome register.
- If the evaluation fails for another reason, such as a stricter rule of a later release, a stored result becomes final, and the result store serves it.
  The party proposes `Finished`, and a party that has failed the job revokes that once this or the end time is decided.
- The same holds if the inputs and the snapshots are lost, but the files of shares are not.
- Only `InheritedOutcome` ends an inherited job. Its new variant `OwnResult` says that the job is no set, so that its result can move without the program.

A job that still has no such outcome after the retirement gets `Finished`, so that the parties look for its result and it blocks no later change.
The first version of this fix also revoked the failure that an archived job loads from its entry, so a request for its result hung. The simulator's seeds found that.

**Rejected.** Agreeing on every failure would cost a round for each of thousands of skipped occurrences. Running the engine despite the failed
evaluation would let one party's forged `Finished` bypass a bank's policy. A party does that only for the counts of inputs, and only while
it has its own committed snapshot and no file of shares.

**Tests.** `simulation/lost_content.rs`, `lost_lists.rs` and `result_files.rs` in `scenarios/completeness`, and
`a_plan_that_fails_its_evaluation_keeps_a_result_that_the_party_or_a_peer_has`.

**Cost.** A job with a lost list fails about a second later. If every party has lost the program of a finished, unarchived set, the old epoch
retires only after the creator has repeated `job create`.
