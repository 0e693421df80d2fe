# Slow dealers were claimed again after each epoch change

**Found by** a model that searched for stalls. Another isolated it from the parties' debug logs.

**How it showed.** Five of 16 uplinks dropped to 1 Mbit/s, first toward five parties and then toward all. After the [earlier fixes](slow-dealers-taken-for-overload.md), a job of 4.7 s still took 20.7 s.

| seconds after the plan | wait |
| --- | --- |
| 0 to 3.5 | The bundles and the first segment are replaced. |
| 6.5 to 10.0 | Five fast parties lack the segment of stage 2. Second epoch. |
| 12.2 to 17.7 | The same in stage 4, with a doubled timeout. Third epoch. |

**Cause.** An epoch keeps the unclaimed dealings. Those of the later stages had reached six fast parties and the five slow ones, which are a quorum of holders, so they were claimed with 15 dealers.
A claim of the 11 fast dealers needs each of them to deal all three parts. But the six lacked nothing, and the number of suspects at the epoch change differed between parties, and could be zero.

**Fix.** After an epoch change, a due job deals as many parts as any of its claims has needed since. A register decides the claims, so all parties agree on that number.
While those parts are being dealt, no party proposes a claim of fewer parts that some announcing party lacks. That wait ends when dealing has stalled for the existing timeout for spare holders.

**Test.** `earlier_dealings_of_slow_dealers_cost_only_one_epoch` had 2 or 3 epochs. On real processes the job now takes about 10 s.

**Cost.** After an epoch change, a job may deal all parts of its remaining segments: up to two thirds more corrections at 16 parties.
