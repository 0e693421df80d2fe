# Parties with slow disks preempted each other's ballots

**Found by** a model testing the core, which guessed the cause.

**How it showed.** On a bare quorum whose disks all took 3 to 6 s per sync, jobs with partial uploads took 77 to 270 s. Some ended only when the disks recovered.

**Cause.** A party [waits](slow-disk-livelocks-ballots.md) while fewer than 2t+1 have answered its vote. Once all had promised a ballot, nobody waited any longer, although its owner still had to write
its acceptance. The others started a higher ballot after 1 to 10 s. One slow disk does no harm, since a fast party wins. After n+8 ballots the register rotated, at 3 s per ballot, which is less than one write.

**Fix.** After a new vote, a party starts no ballot for four times the duration of its own last write, up to 25 s. The owner's acceptance can wait for two writes. If the disks differ, the fastest party preempts the others once, and wins.
The voting rules are unchanged.

**Rejected.** Waiting 25 s for any responsive owner. One whose disk has failed, or that lacks a value, would stall a healthy quorum.

**Test.** `slow_disks_do_not_preempt_the_owner_of_a_ballot`, whose first register took 30 s at up to 3 s per write.

**Cost.** None below 250 ms per write. After a single slow write, a party starts its ballots later until its next write.
