# Catch-up after a freeze

## Problem

The p99 of `burst-faults` was 6.26 s, and its median 4.76 s. The slow runs have one pattern: a party thaws, another
stops at once, and the 7 that remain include one that is 2 s behind in 30 jobs. In seed 3 the last job resumed 1.35 s
after the thaw. Its values and snapshots would take 0.4 s at the link's rate, plus one round trip.

I logged each request, each answer and each received byte of the thawed party.

| cause | evidence | change |
| --- | --- | --- |
| The first snapshot repeats the preparation, which the party has. | 45 MB of the 86 MB that it received | The request says so, and the answer omits those variables. |
| Peers' reports from the time of the freeze omit the party, while those of dead peers still name it. | 30 ms after its first requests, it cancelled them and asked the dead. 10 MB came twice. | It keeps its routes for 0.4 s after a thaw. |
| Old heartbeats make a peer that has stopped look responsive. | Requests waited 0.4 s for two frozen peers. | Prefer peers that t+1 others do not suspect, and move a request once when a heartbeat is 50 ms overdue. |
| The window of 16 MiB | 55 MB/s at response times of 0.3 s | 64 MiB. A later snapshot cancels queued answers, so a slow party's backlog stays bounded. |
| A peer opened a layer with the last pieces of a party that then died. | The thawed party waited 0.4 s before it pulled that value. | With at most 2t+2 senders it waits 0.1 s plus a hop. |
| Queued pieces arrive beside the pulled values. | Two layers were opened both ways. | Senders drop them. |
| A frozen party's socket buffers keep accepting data. | They took up to 100 MB, from links that were the bottleneck. I had assumed a few MB. | An unresponsive member gets only each sender's own symbol. |

## Results

Slowest job of `burst-faults`, in seconds. Seed 3 is the one that I traced.

| change | machine | seeds | before | after |
| --- | --- | --- | --- | --- |
| the first six rows (`824c611` to `f2bc032`) | quiet Zen 3, alternately | 3, 14, 16 | 5.84, 5.46, 4.79 | 5.51, 4.94, 4.79 |
| the last row (`2fe21c8`) | shared Zen 5, not alternately | 11, 14, 15, 16 | 4.29, 4.97, 4.36, 4.69 | 4.23, 4.69, 4.21, 4.53 |

Seed 16 has no such thaw, and the 4.97 s was a job with an extra stage. The steps within the first row have only one to three
runs each, on seed 3 and a shared machine: from 6.0 s, the window and the timers gave 6.26 s, dropping pieces and moving
requests 5.6 to 5.9 s (with a smaller circuit), and the short snapshot and the routes 5.46 s. **The larger window alone
was no gain**, because the party's link was already full of data that it did not need.

A thawed party now receives at about the rate of its link until it has caught up.

## The first checkpoint

With [merged matrices](preparation.md), the prepared variables are about 3 MB per job. They were held three times: as
variables, in the preparation's encoding, and in that of the first checkpoint, which every party wrote just as its
shuffles started. Neither is encoded now unless a peer asks, and that checkpoint is not written. The peak memory of `burst`
went from 941 to 968 MB (four runs) to 908 MB without the first copy (one run), and to 839 and 896 MB without both. A total restart
before the second checkpoint now repeats the preparation.

## Not built

- A checkpoint after every round of the shuffle would halve the values to fetch, about 0.15 s in the worst runs. It needs
  prepared masks across stages, and three more certificates per job.
- Pushing the missed symbols would save the request's round trip. But in the case that counts, only 6 peers are left to send them.
