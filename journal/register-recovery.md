# Register recovery

## Problem

Paxos assumes that an acceptor never forgets. Here a party may return with an empty disk or a backup,
while its old votes are still in the network. It must also vote again quickly, because it counts as
unresponsive until then. The starting sketch: take a new incarnation, sync from a quorum, tag votes
with the incarnation, and let a damaged party recover from n-2t intact ones.

## Corrections to the sketch

| correction | reason | found by |
| --- | --- | --- |
| A vote implies the sender's whole incarnation vector, not only its own entry. | A learner that has not heard of the restart would count the old vote together with votes cast after the sync. | argument; the model finds two decisions when old votes count |
| A peer makes the new incarnation durable before it answers. | Otherwise its own restart forgets the incarnation, and the old vote counts again. | argument |
| Recovery needs 2t+1 responders as well as n-2t sources. | The incarnation is itself state that a later recovery must find, and two sets of n-2t need not intersect. | argument |
| Sync answers of a superseded incarnation are discarded. | The peer may have lost its record of the request. | argument |
| A recovered party may endorse only its sources' value, and abstains if they differ. | It cannot know which one it endorsed. | argument |
| An adopted value is an acceptance only if no higher ballot was promised. | Recovery merges the promise of one source with the value of another. | argument; the model finds two decisions without the rule |

With the third row, intact and damaged parties run the same sync. The price of the second is that a
peer whose disk refuses even small writes does not help a restart.

## Model

Two quorums of an allowed cluster share at least two parties, so at n=4 a single lost disk cannot
expose a missing sync. Most checks therefore use three parties with a quorum of two.

| parties, quorum | proposals | classic ballots | faults | states | result |
| --- | --- | --- | --- | --- | --- |
| 3, 2 | two inputs | 2 | none | 2,087,624 | safe |
| 3, 2 | two inputs | 1 | lost disk | 831,826 | safe |
| 3, 2 | two inputs | 0 | two lost disks | 83,084 | safe |
| 3, 2 | one input, two deadlines | 1 | lost disk | 659,843 | safe |
| 3, 2 | two inputs, one deadline | 1 | restart | 692,535 | safe |
| 4, 3 | two inputs | 1 | none | 202,174 | safe |
| 4, 3 | two inputs | 0 | rollback | 37,672 | safe |

The model finds two decisions with one rollback more than 4t+1-n, no sync, one source too few, a quorum of 2t, or old votes
counted, and an early *absent* when one clock suffices.

## The randomized test is weak on rare interleavings

It passed 10,000 seeds at once, so six defects were planted in the production code. Its 50 CI seeds
caught none of them, not even a sync that ignores the sources' votes: broadcasts usually restore a
recovered party's state before it matters. Scenario tests caught two. Four more were written, with a
network that can drop votes selectively, and now each planted defect fails a test.

It also missed a real hang, because all its parties proposed the same default. The whole-system
simulator found it: during a key rotation, parties close a job with different key epochs. Defaults were
counted per value, and a party restricted to another default never showed that its clock had passed,
so no ballot had a value. Defaults now count together, and such a party abstains visibly. With
different defaults, the randomized test fails on the old rules at its first seed.

## The rollback limit applies to a whole sync

The sketch allows 4t+1-n undetected rollbacks "at a time", and the randomized test first read that as
"at any instant". Seed 7201 of 10,000 then decided a register twice, at n=3 with a limit of 2:

1. Party 0 is rolled back, and party 2 loses its disk. Party 0 answers party 2's sync.
2. Party 0 recovers from party 1, which is then rolled back and answers party 2 as well.
3. Party 2 completes its sync from two answers that lack the decision, and later spreads the gap.

No instant had more than two faulty parties, but one sync saw three. Party 2 cannot tell this from a
restart of all parties in which only its own disk was lost, where it must recover. More rounds only
move the problem, since the two sources can be rolled back in turn for each answer. So the guarantee
counts every party that is rolled back or damaged in the course of one sync. The protocol is unchanged;
the test now injects faults up to that limit. Detected damage alone has no such limit.

## Catching up in one round trip

A party must learn all decisions that it missed before it votes, because its peers have deleted their
votes on those. The target was 100,000 decided registers.

| option | assessment |
| --- | --- |
| send everything | Megabytes from each peer at every restart. Not built. |
| Merkle tree | A round trip per level. Not built. |
| hashed buckets | A few hundred missed decisions touch a large share of the buckets. Not built. |
| **a cursor into each peer's log, and a digest of the whole set** | One round trip, and bytes in proportion to what is unread. |

A crash or a rollback reuses sequence numbers, so each start opens a log segment with a random ID, and
a cursor is cut back to the end of its segment.

With four parties and 100,000 entries of about 14 bytes, a restart that missed one decision took one
round trip and 608 bytes in the whole cluster. Recovering an empty disk took 2.07 MB, because the party
streams one peer's log and the digest settles the others.

The first version moved 3.57 MB for a log of about 1.1 MB. It repeated its requests for every
incarnation that it learned, and it let peers pull its own partial log, whose digest matches nobody's.
A recovering party now answers only syncs. The two fixes were not measured separately.
