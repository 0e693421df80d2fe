# Submissions of banks without a party

## Problem

A client without a party of its own dialed every party. With 1,500 banks that is 16,500 TLS handshakes at the top of the hour.
Each bank also had memory reserved for one bundle of any size, and a party without a free descriptor made the client exit.

## Choice

| choice | rejected | reason |
| --- | --- | --- |
| The client opens a TCP connection to every party, and keeps the first. | A party chosen by the bank's ID. | That costs a timeout whenever the party is down, and each hop takes the mean latency. The dropped connections cost no handshake. The load follows geography, and is not equal. |
| It leaves a party whose uploads together advance at less than 100 Mbit/s. | A timeout for its own upload. | A bank that waits behind a hundred others at a fast party would leave too, and add to the load. |
| These banks share one pool of memory, first come, first served. | A share per bank. | 1,500 shares are either smaller than a bundle or larger than the budget. |
| A party without a descriptor closes the connection silently. | A refusal. | The client redials, and so waits. |

The pool has one half for bundles that end at the party and one for those that it forwards, so two forwarders never wait for each other.

## Effect

`quorate-bench hourly --jobs 1 --rounds 1 --banks B`, three runs of each commit. The later one also has the [sums](input-sums.md), the changes below and a shorter circuit, which saves
about 0.6 s of the job time. No change was measured alone, or with only 2t+1 parties.

| | `8add8724` | `045723bf` |
| --- | --- | --- |
| 250 banks: last submission, s | 3.07 to 5.78 | 2.65 to 3.03 |
| 250 banks: peak memory, MB | 280 to 294 | 133 to 153 |
| 1,500 banks: last submission, s | 18.5, 23.7 and a timeout; no result | 12.9 to 14.8 |
| 1,500 banks: peak memory, MB | 1,250 | 263 to 379 |

## Measuring on one host

1,500 client processes share the cores of the parties, which real ones do not. With the link emulator's 50 wake-ups per second each, they starved the
parties of a loaded host, and one job had no result after 200 s. So the clients of a large roster poll rarely, and `hourly` runs them with a nice value of 19.
[Scaling](../docs/performance.md#many-banks) has the measurements.
