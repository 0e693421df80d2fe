# Wrong clocks

## Problem

One clock served both timers and deadlines. It followed a forward step at once and went back at an eighth of real time, so
reading +8 days for 3 s left a party wrong for 64 days. Two of four parties with such an error, a minute apart, deleted a fresh
result and failed an hourly series 8 days ahead. Requiring t+1 parties did not help, because their errors accumulated.

## Options

| option | result |
| --- | --- |
| step back as fast as forward | every timer stalls or fires |
| monotonic timers, and the host's wall clock for deadlines | a default proposal is a durable vote, so errors at different times still add up to t+1 |
| that, and default proposals that expire | an endorsement in ballot 0 cannot be withdrawn; it would need a phase before the vote, and so a hop at every deadline |
| **monotonic timers, and a wall time that t+1 clocks support** | chosen: a party with a wrong clock proposes nothing wrong, and keeps serving clients |

Heartbeats carry the host's reading. Their latency makes a peer's clock look late, never early, so it can only delay a deadline.

If more than t clocks are wrong together, jobs still close early. Two effects are limited anyway: nothing is deleted for a minute
after a step, and a key epoch from the future is replaced after one rotation period.

Monotonic and wall times share one type. The simulator gives them origins that are decades apart, so that mixing them fails its tests.
