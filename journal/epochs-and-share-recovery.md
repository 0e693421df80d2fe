# Epochs and share recovery

## Problem

With PRSS a snapshot is public, and any party derives its shares from it. With dealt masks a party that
missed a segment, restarted or lost its disk has no shares, and the same holds for inputs and results.

## Options

| | resharing in a new epoch | share recovery |
| --- | --- | --- |
| how | holders open `x + rho` with `rho` from a new segment | t+1 holders give one party its share of the same polynomial |
| traffic for a state of size S | about 6 S at every party, however few join | (t+1) S per joining party, at that party |
| break-even at 100 parties | | about 18 joining parties |
| a running job | stops for an epoch change | goes on |
| a stored result or input | changes polynomial, so all parties rewrite it | stays as it is; an input is checked against the bank's digest |

These are counts; only share recovery was built. The common case is one party that restarts, and an
epoch change usually needs no new holder at all. One mechanism also repairs inputs and results in the
background. An epoch is then only an attempt with its own segments and an agreed base.

The weakness is the receiver's link when many bytes are missing. A party therefore first asks the
dealers to repeat the segment, and puts a large recovery off while the job has slack. Summing the pieces
among the helpers would remove the factor t+1 at the receiver; it was not built.

## A wrong helper

If one helper's share is wrong, the t+1 helpers define another polynomial, and t parties that recover
from them land on it too. That makes 2t+1 consistent shares of a wrong result. So each vote carries a
share of a hash of the masks, and a party checks its masks against the certificate. Asking 2t+1 helpers
instead would not work, since only t+1 holders are guaranteed.

## Why the base needs a register

Two parties that continue from different snapshots would cover different values with one segment. A
model-labelled review found one such path after all, a stale target after a disk read, and added a
guard at the point of adoption.

## A shorter epoch change

An epoch change took about 12 hops, because dealing began after the base was decided, and it dropped all
of the job's segments. Now only [claimed](dealt-randomness.md#dealing-before-due) segments are lost: a
claim is the only proof that the old epoch cannot use a segment, whoever still holds it. A claim does not
depend on the base, so both registers run together.

Simulated time from the start of an epoch to its first share; 7 parties, hops of 60 to 120 ms, and 12
seeds in which two parties without state replace two of a bare quorum:

| who deals during the decision of the base | median | range |
| --- | --- | --- |
| parties that were admitted, from their latest snapshot | 1.47 s | 0.63 to 1.71 s |
| also parties that lack the base, for the segments that their peers deal | 0.73 s | 0.63 to 1.09 s |

The larger gain is that fewer epochs start. In the simulator's test with one party cut off and two
dealers killed just after due, some of the 12 runs need an epoch without dealing before due, and none
with it.

`quorate-bench four-down --parties 16 --counterparties 1000 --rounds 8` took 1.26 to 1.37 times the
no-fault time with t parties down from the start, and 0.93 to 1.21 times with t failing 0.5 to 3 s after
due, which can be after the job's last layer. No round had an epoch change. The longest job took 3.5 s,
against 4.7 s in four rounds before these changes.

A rolling restart of 16 parties with 30 jobs of 8,000 rows took 44.1 s against 38.4 s without faults. It
was not free of epoch changes. In a second run three jobs started one at the same moment, when six
parties had restarted within 7 s. Every discard belonged to the job that changed its epoch.

## Two slots

With one slot, the 2t+1 holders of a committed snapshot can move on to different later ones, none of
which keeps t+1 holders in the next quorum. The job would then start from its inputs.

## What the simulator showed

- Two of the first 1,500 seeds never ended. With t=1, an input was saved at 3 parties, one lost its
  disk and another became unresponsive for good, which leaves t shares. No Shamir sharing survives
  that; a PRSS bundle does, because one copy is enough. The dealt seeds now keep damaged and
  permanently absent parties at t together, and `docs/design/dealing.md` states the limit.
- Two of 6,000 seeds missed P3's factor of 3, at 3.6 and 3.2, both with a committee of 2t+1. A standby
  had no segment, and the member that it replaced was a dealer: a dead one forced an epoch change of
  about 12 hops, and a slow one had to be waited for. Dealing during the decision of the base did not
  help. Dealing to standbys too fixed both, at the traffic of a full committee.
- After a total restart, a party reported layer 0 until it had read its disk. It now answers "busy".
- The 15 s stall timer hid two bugs, which showed only as slow jobs. A joining party waited for helpers
  that had its snapshot on disk but served only their latest one. And a party over its buffer budget
  dropped the very corrections that it had asked for. Running the seeds with that timer disabled exposes
  such bugs.
- Seed 1000014944 missed P4. Copies for a relay could not be cancelled, so each repeated request queued
  another 1.6 MB correction on a 5 Mbit/s link. With cancellation on the first hop, the last job ends at
  25.9 s instead of 41.8 s. The seed still has one unnecessary epoch: progress reports have no sequence
  number, so a delayed duplicate of a `Blocked` report replaces a newer report.
