# One faulty party

## Problem

Every party followed the highest attempt in any message, so one flipped bit failed a job everywhere. The failure was
only in memory, and after a restart the same job gave a result. A party with faulty memory failed 13 of 20 simulated
jobs, because each retry used it again.

## Fields

| option | outcome |
| --- | --- |
| a checksum per frame | Kept, for all message types. It covers send queues and relays, but not a field that is wrong before it is encoded. |
| follow t+1 reports only | A bare quorum stalls when one party leaves the attempt. |
| also follow the parties that the quorum needs | Chosen. One flipped message then restarted a bare quorum, so such a report must arrive twice. |

The same rule applies to reported snapshots: a wrong mark had suspended every party's computation.

Two wrong guesses, both found by the simulator:

- Three of ten parties left an attempt, and the other seven counted as a quorum, although one could not read its
  inputs. The job never ended (1 of 320 seeds). A party whose layer or certificate times out now follows any peer.
- With dealt randomness, the first parties with a result report that they are blocked. They then seemed to be missing
  from the quorum, and one wrong report restarted a job that was about to end.

## Final failures

| option | outcome |
| --- | --- |
| each party stores its failure | A party that was cut off with a certified result contradicts it. |
| a party that has failed never releases | With 5 failed parties and 6 results, the job never ends. |
| a register decides every outcome | It adds two hops to every job. |
| a register that only parties with a failure use | Chosen. A job without faults pays nothing. |

## Locating the party

| option | outcome |
| --- | --- |
| keep all pieces until the stage is certified | It takes 3 to 11 times the stage's opened bytes. In the coded form only one party sees a wrong share, and then looks faulty itself. |
| wait for spare shares and correct each layer | A layer would wait although it has 2t+1 shares. |
| decode direct layers afterwards, and make retries direct | Chosen. |

Simulated jobs of 100 rows at 10 parties, 9 or 10 of them running. One party flips a bit in 3% of its messages and 30% of its reads:

| | jobs | failed or stalled | an intact party was named | most attempts lost |
| --- | --- | --- | --- | --- |
| first version | 320 | 1 | 19, all with dealt randomness | 5 |
| with the timeout above, checksums of corrections and rotating dealers | 200 | 0 | 0 | 4 |

A wrong correction makes its receiver send wrong shares. The checksum is computed with the correction, so it does
not cover a fault inside that computation. Telling that dealer from its receiver would need the dealing to be opened.
