# A committee of 2t+1 for each preparation

## Problem

A preparation opened 5.6 MB, two thirds of a report's values. All 11 parties computed it in the coded form, and each received
2.86 bytes per opened byte. That redundancy shortens hops, for which nobody waits while a job is open.

## Options

| option | received per opened byte, mean of 11 | parties that compute |
| --- | --- | --- |
| all send | 2.86 | 11 |
| 7 send, and broadcast their symbols to all | 1.45 | 11 |
| **7 compute, and 4 fetch the certified result** | 1.09, plus 0.36 for the values that the result keeps | 7 |

The second needs a new rule for pulling the pieces of a frozen sender, and was only counted. The third is the existing committee with another
size, so handoffs already replace a failed member.

`hourly` with the full shuffle then received 29.8 MB per party and job in one run. The previous figure, from another machine, is 36.6 MB.
The CPU time was not isolated, because the host was loaded. With exactly 2t+1 parties, the same seven compute as before.

## Costs

- Every hop waits for the slowest of six links. The 30 preparations of `hourly` take 10 to 13 s of their 20 s.
- A party outside the committee has no cached masks, and derives them when the job is due.
- A frozen member stops the preparation until it is suspected. In the simulator, one with four frozen members ends within 3 s.

A due job therefore widens the committee, unless the current layers of all jobs exceed two hops of bandwidth. More senders would then only add traffic.

## What failed

The first version ignored cut links. A committee with a cut link inside it relayed 1.7 MB, although another quorum needed no relay. Any cut link now widens it.
