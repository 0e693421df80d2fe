# Checkpoints, certificates and handoff

## Problem

A party must be able to take over a job from one copy of a checkpoint, after a freeze, a restart or a lost
disk, without trusting the copy and without a round of agreement.

## Decisions

These were made by argument. The simulator and `chaos` test them; the alternatives were not built.

**Checkpoints are stage boundaries.** A checkpoint that reshares the state in a layer of its own costs a
hop and its bytes. It cannot overlap the next layer, because shares from before and after it lie on different
polynomials. The compiler instead ends a stage on a layer that opens the whole live state anyway. The report
has five stages, and its snapshot is about 360 KB.

**The certificate is the check.** The plan was a digest that t+1 parties sign after their check has passed,
which is one more hop after the check. Signing the check shares makes any 2t+1 of them a proof that everyone
can verify, with no further message. It also survives a restart with a different quorum. Two quorums of 7
among 11 share only 3 parties, fewer than t+1, so asking peers for the digest would not do.

**The last checkpoint is the result.** Release is a local function of it, so a result needs no opening of its
own. A party releases after its own fsync, and the recipient needs 2t+1 shares. That makes the result durable
at 2t+1 without a round of acknowledgements. A recipient could interpolate t+1 shares earlier, which is
harmless, because the result is a function of the plan.

**A failed check restarts from the inputs.** A retry from the last checkpoint would save time in a case that
needs corrupted memory. The cost is that a party with permanently bad memory fails the job after 8 attempts.
It is not identified and excluded.

**Membership is declared, not agreed.** With PRSS a party needs nobody's consent to hold shares. Differing
views then only enlarge a committee, and never split it.

**Forwarding is below all modules.** The plan was for a blocked party to ask peers for other parties' shares.
That does nothing for registers or clients, and costs a timeout per layer. With exactly 7 parties and one cut
link, the coded form has only 5 symbols, so every layer would pay it. Routing on the heartbeats' link reports
serves every message.

## What failed

- Suspected parties were never recruited, so a small committee could stay one short
  ([promise check](promise-check.md), finding 2).
- Over the buffer budget, the pieces of the next layer were dropped ([simulator](simulator.md)).
- Forwarding caused a storm after every thaw ([scheduling](scheduling.md)).

## Power loss and a silent partition on separate machines

Eleven machines with round trips of 40 to 292 ms ran a burst of 30 full-size jobs, at about `24d2bf1`. A power
loss killed the processes without closing their connections and dropped all unsynced writes.

| time | event |
| --- | --- |
| 16 s | all 11 lose power during the uploads, and restart 2 s later |
| 35 s | the jobs become due |
| 44 s | all 11 lose power again, with some jobs unfinished |
| 47 s | only 7 restart |
| 51 s | the 7 are silently partitioned into 3 and 4 |
| 66 s | the partition heals |

All 30 results were correct. The last arrived 1.7 s after the partition healed. No saved input was lost, and
no client had to be restarted.
