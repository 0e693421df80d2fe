# Filling a slow bank's uplink from the first second

With one bank at 10 Mbit/s, 30 jobs took 15 s on [separate machines](where-the-time-goes.md), and 16 to 28 s with a kill and freezes. The link needs 8.

## Method

A temporary patch logged every message of the slow party with its kind, and every answer to a range with its delay and the estimated rate. One host reproduces the wait with
`slow-bank --jobs 30 --slow-bank-mbit 10 --loss-percent 0`, whose cap precedes the jobs, and with `hourly-faults --loss-percent 0`, whose cap comes 1 s before the submissions.
Those runs are single ones of a development build, with priority on a host that others kept at a load average of 60 to 90.

## What the log showed

| interval | uplink, kB/s of 1,200 | cause |
| --- | --- | --- |
| the lead time | idle | The party fetched the bundles of 30 preparations with windows of 12 MB per source. Heartbeats waited 100 to 900 ms, and packets were lost. |
| 20 s after its list had arrived | | It stopped counting as slow, and joined the committees of preparations, whose members then pushed pieces to it. |
| the first 2.6 s of the uploads | 300 | The first answers were late, so the rate started at 63 kB/s. It then grew by about 4% per 150 ms. |
| the next 8 s | 950 to 1,110 | A relay that was late once lost its uploads to another, whose connection was in TCP's slow start, and so late too. One run changed the relay 9 times without any fault. |

**My wrong guess** had been that the peers push data to the slow party. It requested nearly all of it.

A pacing gain of 1.25 hardly raises the rate, because the rate is a lower bound: a run of five ranges is divided by its duration plus its delay, which shows 83% of the pace.

## Changes

| change | wait, s | slowest submission, s |
| --- | --- | --- |
| before, with 20 and 12 s of lead time | 15.9, 14.0 | 13.7, 11.6 |
| **The downlink's queue limits the fetches that nobody waits for**, and keeps the party a standby while it fetches. 26 s of lead time | 13.0 | 10.9 |
| **The pacing gain follows the delay**, from 2 at an empty queue to 0.5 at a long one, and the shortest delay of all relays counts. With a kill and freezes | 13.5 | 10.7 |

After the second change the link carried 970 kB in the first second, against 165 to 430 before. A relay that still answers within a second now keeps its uploads:
after three retransmissions the model's link carries 12.3 copies of 12 inputs, where it carried 13.2.

| not built | reason |
| --- | --- |
| A slow party prepares nothing. | With an idle hour it can prepare all jobs, which the quorum needs once four others fail. |
| A party stays slow until it has proven the contrary. | A lack of CPU time also looks slow, and a traffic shaper's burst looks fast. The queue that its own fetches cause is evidence that renews itself. |
| A window of the measured rate times a fixed duration | It cannot grow if its two sources are further away than that duration, so a healed link would stay slow. |
| Uploads to two or three relays at once, each with its own window | It needs no detection of late relays, but gives up the order of the inputs. |
| Batching the control messages to a reserved link | About 700 packets per second arrive, whose acknowledgements take 2.5% of the uplink. Delaying them costs the last input as much as it saves. |
