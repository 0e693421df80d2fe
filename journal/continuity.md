# Masks after a rollback of all disks

## Problem

Prepared masks and dealt segments are made before a job's plan is known, and only the registers tied them to one plan.
After all disks were restored, a series closed again with other inputs, and one party got the XOR of all totals. Cancelling the
jobs did not help, because they close before anyone can cancel them. [docs/design/continuity.md](../docs/design/continuity.md) has the chosen rule.

## Options

| rule | result |
| --- | --- |
| a counter or a "used" flag on disk | restored with the disk |
| each party uses a preparation once | unsafe: 8 parties can split 4 and 4 between two plans |
| a value in memory that names the randomness; any decided plan may use it while the value is unchanged | unsafe in the two cases below |
| that, and a holder drops the value when it sees two decisions | it sees them after the shares are sent |
| the value in every register message, so that only its holders vote | needs a merge of the founders' logs, and makes every decision wait for the value; not built |
| votes in memory that bind a preparation to a plan, without recovery | safe, but one restart and four outages discard the preparation: a modelled P3 ratio of 3.1 |
| **a value in memory, with recovered endorsements** | chosen |

The third rule was the first design. Both counterexamples were found by reading:

1. One party keeps running with plan P decided, while ten are restored and draw a new value. It joins that value, and
   the ten decide Q before they pull P from it. All eleven then use the new masks. A series makes this the likely order.
2. Five of 11 parties keep the value. One of them decided P with the other six, which are then restored, decide Q with
   another of the five, and adopt the value again.

Endorsements remove both, because their safety does not depend on the registers at all.

## Cost

Endorsing after the decision would add a hop, about 3% of the main job. Endorsing the probable plan is free, but wrong
whenever a submission races the deadline. Parties therefore endorse once they have *accepted* every register, one hop before the
decision. In the simulated job that asserts no wait for dealt randomness, the wait stayed at 0 ms with the binding counted in.

## Failures

- The first version called an attempt outdated if its claims named a *smaller* value. Rounds start at 0 again after all parties
  restart, so the new value was smaller half of the time, and each job then waited for the 15 s stall timeout. The simulator found it
  with three jobs, which together exceeded P4's 30 s.
- Share recovery derived its pads from the mask's label, which a rollback repeats for another mask. The request now names the value.
- An open dealt job whose claims name an old value begins with an epoch change. It could claim for that epoch while it is open.
  That was left out, since it follows only an outage below quorum.
