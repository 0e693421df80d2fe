# A start on a full volume after a power loss marked an intact disk as damaged

**Found by** a model testing the core.

**How it showed.** A power loss kept the copy of a commit in `party.state` and lost its frame in the log, and the volume filled up before the start.
The party stayed damaged after space was freed. With 3 of 4 such parties, only `accept-data-loss` helped.

**Cause.** The start raised the write counter before it appended the copy, only logged the error, and then cleared the copies.

**Fix.** The counter stays at the log's position, and copies that the log refuses stay in the state file. The party starts with their records, and
each commit first appends them. Since such a copy is of an earlier incarnation, a log at the position of a copy also counts as complete.

**Rejected.** Failing the start: a party with a full disk must still serve its results. Dropping the copy: after a restore of the log it can be an
acknowledged commit.

**Test.** `a_start_that_cannot_append_a_copy_keeps_the_disk_intact`.

**Cost.** None.
