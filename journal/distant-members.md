# Committee members on slow links

## Problem

In a sweep of 40,000 seeds on `7390c15`, seeds 1000003702, 1500004594 and 1500005039 took 4.1, 3.3 and 3.5 times their no-fault time.
All three restart a party while the job is open, so the first guess was lost randomness. It was wrong: no epoch changed, and no claim was late.

Each had a committee of 2t+1, with a member whose links had been slow for 7 s. Only late pieces made a party suspect, and an idle cluster
sends none. The job therefore waited 0.8 s for a timeout and a handoff, and 2 s when the first standby was slow too.

## Options

| option | outcome |
| --- | --- |
| Suspect a peer because of its round-trip time. | Not built. It would also change the dealers, relays and wire forms of the default committee. |
| Use the round-trip times only to fill vacancies. | Chosen. It fixes the three seeds by itself. A party never finds itself distant, so different views only enlarge a committee. |
| Run a job of one stage on all parties, as with PRSS. | Chosen too. A real party measures a new round-trip time only after several samples, which is too late for such a job. |

The simulator reports a changed round-trip time at the next tick. It therefore understates the delay of a job with several stages whose member
becomes slow while it runs. On real links, the timeout for late pieces still covers that case.

## A queue that the checker reports as a stall

Seed 500004224 of the same sweep fails the check of P4, and is **not fixed**. Its memory budget of 16 KiB admits one job at a time. Three programs of 47, 26
and 10 layers run on a bare quorum at about 0.47 s per layer, and each starts within 0.2 s of the end of the previous one. The third opens its first
layer 31.4 s after the quorum returned. The checker extends its 30 s only for the progress of the job itself, and not for that of the jobs before it.
