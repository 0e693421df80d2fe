# Stalls and slow jobs with dealt randomness

## Problem

On `e289a75`, two simulator seeds missed P4, `chaos` at 16 parties stood still for 75 s on a bare quorum, and a small job took
3.3 to 3.7 times its no-fault time with five of 16 parties faulty. The guess was that an epoch change costs too much. It was mostly wrong.

## The stalls

| symptom | cause | rule |
| --- | --- | --- |
| Seed 1000000766 never ended. | A restored party got too few answers about a job, expected to fetch its result, and left its inputs out of the repair. | A share that a job waits for is always repaired. |
| Seed 1000005514 went through 7 attempts in 17 s. | A delayed duplicate of an announcement made bundles look lost. A bare quorum has to follow the one party that believes so. | Progress and bundle announcements carry their send time, and an overtaken one is dropped. |
| `chaos --parties 16`: all jobs slowed down and then stopped, at the same layer at all 11 parties. | The transport held back bulk data for reserved links unless 37% of the parties had one. It did not count dead parties. The simulator has no transport, so it could not show this. PRSS had the same rule. | Reservations hold only while the responsive parties without one are a quorum. |
| By reading: a party whose snapshot differed from the decided base waited for good. | It counted itself as a holder. | It deletes that snapshot. It then fetches the base, or reports itself blocked. |

The cause of the third was inferred from a dump of all jobs' states, in which every party had its segments and was admitted. The reservations
themselves were not logged. Seed 101 stalled in two of two runs before the change.

## The slow jobs

A new fault schedule reproduces them: parties fail while a job is open, others restart, and the rest fail while it runs.
Four of 16 seeds took 3.4 to 3.5 times as long at 16 parties. **None of the four changed its epoch.** A restarted party lacked a dead
dealer's correction. The others were still a quorum, but only with the parties on slow links, so every layer of two stages waited for those.

| option | outcome |
| --- | --- |
| Start an epoch when the quorum needs a slow party. | Not built. A party at 400 ms is never suspected, and under overload many are. |
| Recover the segment from t+1 holders. | Impossible for the zero sharings, which have degree 2t. |
| Let a new attempt inherit the claims that were not consumed. | Not built. A party can consume a segment, restart and forget that. |
| Replace an open job's randomness once no quorum can obtain it. | Too late for the cases above. |
| Replace it once *any* responsive party cannot obtain it. | Chosen. |

The price is that the first two segments, and the bundles if they are affected, are dealt again. The delay doubles from the fifth
attempt on, so that a rolling restart does not keep the cluster dealing. A party with a congested link finds live dealers unresponsive,
so t+1 parties must ask for new segments, and 2t+1 must fetch new bundles.

Invariant 3 needs no new argument: claims still name one attempt, and its base is still a register. P4 does, because that base is the inputs.
It is proposed only after 2t+1 parties have left the earlier attempts without knowing a plan, so none of those can commit a layer.

Simulated time relative to the same seed without faults, on links of 60 to 120 ms. Both columns are of a report of 24 rows; the later
code also has the changes of the next section, and unrelated ones.

| parties | before: seeds, median, worst | after: seeds, median, worst |
| --- | --- | --- |
| 7 | 60, 1.41, 3.44 | 124, 1.19, 1.52 |
| 16 | 16, 1.71, 3.47 | 40, 1.32, 2.20 |

## A shorter epoch change

These were not measured one by one.

- A party that could not name the base's digest still had a turn to propose it, at 0.3 s each. Only holders have one now.
- A party that lacks the base fetches it and recovers its masks during the decision, which saves up to 4 hops by count.
- The timeout for blocked parties runs from their report, and no longer from the failure that makes them matter.

## Competing claims

The worst remaining seed waited 1.4 s for one claim. Two parties had proposed different dealers, and the register waited for the
endorsement of a slow party. A party's turn depended on the number of announcements that it had seen, and several turns ended together
with the wait for spare holders. The order is now fixed, and the turns start after that wait.

| 16 parties, worst ratio | before | after |
| --- | --- | --- |
| 24 rows, the schedule above, 20 seeds | 2.20 | 1.40 |
| 1 row, five parties fail as the job becomes due, 24 seeds | 1.77 | 1.50 |
| 1 row, they fail while it is dealt | 2.15 | 1.79 |
| 1 row, others restart in the last 4 s before it is due | 2.42 | 1.47 |

The medians did not change. Unrelated commits lie between the columns, among them another top-k for the first row.

## Parties that followed each other

With the new schedule, seed 1000000047 never got new bundles. One party had found them lost for a moment, and the others joined its next
generation. Each left when its predecessor did, and joined again on the echo. Only a party that finds the bundles lost itself is followed now.

## The reference times of `chaos`

A job is now compared with those that became due in the same way. The first version reported false misses twice. A report whose k covers all rows has
one layer, and was the only sample for others with 16 or more. And a short job can end before its last submission returns, which gave a
no-fault time of zero. Such a sample now counts as three hops, or as the time after a deadline if that is less.

## Runs on real processes

One run each, of development builds, on a shared machine at a load average of 100 to 200. No result was wrong, and no run stalled.

| run | outcome |
| --- | --- |
| `chaos`, 7 parties, before the change of the proposers | One of 596 jobs missed P3, at 3.8 times: one row, due 1.5 s after two parties returned. |
| the same seed afterwards | none of 588 |
| `chaos`, 16 parties, seed 101, `--jobs 15 --duration 45s`, before that change | One of 144 missed P3, at 3.1 times. It was not explained. |
| seed 103, afterwards | none of 138 |
| `chaos`, 31 parties, `--scale 0.1 --jobs 6 --duration 40s` | none of 64 |
| `hundred`, with the tournament | 23.7 s without faults, and 28.2 s with 33 parties down after a third of that |
