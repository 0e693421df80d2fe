# Agreement without a leader

## Problem

A job is due when its last input slot is decided, so the registers are on the critical path, and no
step may wait for a named party. The usual load is the worst case for plain Paxos: a client sends its
request to all parties, or all parties reach a deadline together, and eleven proposers compete with
the same value.

## Options

Only the last was built. The hop counts of the others come from reading the protocols.

| option | hops until all know | why not |
| --- | --- | --- |
| Raft or Multi-Paxos | 2 from the leader, 3 from another party | A stalled leader delays every job by an election timeout. |
| classic Paxos, everyone proposes | 4 | Equal proposals still preempt each other. |
| one reserved ballot for *absent* | 2 for *absent*, 4 for an input | It fixes the deadline only, and is a second path to verify. |
| Fast Paxos | 1 | It needs 8 of 11 votes, so it is unavailable with 4 parties down, and lost disks shrink its margin further. |
| **endorsements for a shared ballot 0** | 2 | |

The endorsement round generalizes the reserved ballot to any value: 2t+1 endorsements make a value
unique, which is all that an owner and a promise phase provide at the lowest ballot. The deadline is
then one flag on a proposal. Speculation on the probable value can hide the two hops, which lowers
what Fast Paxos could add.

A contested register has no preferred proposer either. Every party starts round 1 as soon as ballot 0
cannot succeed, and the highest ballot wins. Only a timeout starts round 2, so parties do not duel.

## Measurements

These are in the fake time of the test cluster (`register/tests/cluster.rs`), with 2 ms per write.
They count hops and bytes, and include no CPU time.

Eleven parties, each message delayed by a uniform 20 to 150 ms, 200 seeds, until all parties know:

| proposals | median | maximum |
| --- | --- | --- |
| all propose one value | 210 ms | 236 ms |
| one party proposes | 274 ms | 327 ms |
| 5 propose an input, 6 pass the deadline | 487 ms | 594 ms |

Cost at one party when all propose at once, with 20-byte groups, 33-byte values and 50 ms links:

| parties | registers | time | messages sent | bytes sent | writes |
| --- | --- | --- | --- | --- | --- |
| 11 | 1 | 104 ms | 20 | 1,680 | 3 |
| 11 | 330 | 104 ms | 20 | 407,120 | 3 |
| 100 | 1 | 104 ms | 198 | 16,632 | 3 |
| 100 | 100 | 104 ms | 198 | 1,212,354 | 3 |

Group commit does the batching: one write is in flight, and the next holds all changes since. The
third write stores the decisions and is off the critical path.

## Wrong guess

Values were limited to 16 KiB, on the assumption that they are digests. Key setup stores its
contributions in the register, 72 KB at 11 parties and 833 KB at 13 parties with t=6, so no cluster
above 8 parties got keys. The limit is now 1 MiB. Long values use the bulk connection, and extend the
timeouts by their broadcast time at 20 Mbit/s, so that a slow link is not filled with retransmissions.
