# A party on a slow link, with dealt randomness

## Problem

At 31 parties and 1 Mbit/s, a bank's submissions took over 30 s, and a few seconds with its own party stopped. The guess was that dealing filled the link.
A count by message type showed more. The transport already held new bulk data back, but two other things remained:

- Each bulk connection had committed a batch of 65 kB, which cannot be overtaken: 10 s for 20 receivers.
- Heartbeats came later than the silence timeout, so peers flapped. Each return repeated votes, pulls and dealings, and a peer that missed the party
  put 30 reports into every heartbeat. Control messages alone then exceeded 1 Mbit/s in both directions, until the cap was removed.

## Each change

The longest submission of `slow-bank --parties 31 --counterparties 1000 --slow-bank-mbit 1`, with a lead time of 5 to 6 s. These are single runs at a load average of 60 to 160,
and other changes landed between them. The bank's own bytes take 2.3 s.

| changes, each on top of the last | s |
| --- | --- |
| before | 29.7, 28.0 |
| The silence timeout grows with the queueing delay of the heartbeats. | 15.3 |
| Batches restart at 4 KiB. A late dealer cancels its unclaimed corrections, and nobody asks a spare dealer again. | 7.2 |
| A standby gets short heartbeats and no new votes, and repeats its own votes later. | 5.9 |

Two submissions of 300 rows, alternately, 6 s after the jobs were created:

| | s |
| --- | --- |
| before | 33.6, 37.0, 36.4 |
| afterwards | 4.4, 4.7, 5.2 |
| afterwards, with the bank's party stopped | 5.5, 5.3, 5.6 |

## Not built

- Dropping all control messages to and from a reserved link. The repetitions at the end of the reservation would saturate it again.
- A smaller `TCP_NOTSENT_LOWAT` in large clusters. All figures here are from emulated links. Over real TCP, each connection can hold 32 KiB more that cannot be cancelled.
