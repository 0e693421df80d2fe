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

## First attempt: a window for the fetches

| change | wait, s | slowest submission, s |
| --- | --- | --- |
| before, with 20 and 12 s of lead time | 15.9, 14.0 | 13.7, 11.6 |
| **The downlink's queue limits the fetches that nobody waits for**, and keeps the party a standby while it fetches. 26 s of lead time | 13.0 | 10.9 |
| **The pacing gain follows the delay**, from 2 at an empty queue to 0.5 at a long one, and the shortest delay of all relays counts. With a kill and freezes | 13.5 | 10.7 |

After the second change the link carried 970 kB in the first second, against 165 to 430 before. A relay that still answers within a second now keeps its uploads:
after three retransmissions the model's link carries 12.3 copies of 12 inputs, where it carried 13.2.

## Second attempt: one rate limit for all bulk data

On separate machines, four schedules in turn then took **12.2, 18.6, 13.9 and 16.5 s**. The window had limited one of five ways to fill the link. After an hour's jobs the party also grants 330 spare copies,
and fetches 30 results, 30 snapshots and its repairs, each under a window of its own. That started a collapse, which lasted into the next submissions:

1. Heartbeats waited for up to 4 s, and the party heard 0 to 3 of its 10 peers.
2. By its own view the quorum then needed it. It joined 18 committees, and queued 30 to 60 MB per second on its uplink.
3. Its peers stopped hearing it, lost their connections, and sent to it through relays.

So the fetcher's window is deleted. The party announces a rate to each peer in its keepalives, and the peer's send queue holds all bulk data to it, whichever component has sent it. A reservation is the same hold at a rate of 0.
Pacing in the queue, and not by `SO_MAX_PACING_RATE`, keeps the priorities and the cancellations, and makes small packets at any MTU.

| version | waits on separate machines, s |
| --- | --- |
| before (`4a50ba3c`, five schedules) | 16.3, 19.8, 28.0, 18.0, 15.9 |
| the fetcher's window, and the pacing gain | 12.2, 18.6, 13.9, 16.5 |
| the rate limit, which ends 20 s after the last queue; a slow party believes its peers' reports | 14.7, 16.5, 12.6, 12.5 |

**The limit worked so well that it removed its own evidence.** With it the downlink had no queue, so it expired after 20 s, which in both slow runs was just before the submissions.
The party then joined 11 and 30 committees at once. I had rejected a lasting limit for fear of false alarms, and that was wrong: it now lasts until over 25 Mbit/s arrive, or for 2 hours.
An upload's fast sample does not end it, because the machines' shaper passes a burst. The same rate limits what the party sends, besides its uploads.

| not built | reason |
| --- | --- |
| A slow party prepares nothing. | With an idle hour it can prepare all jobs, which the quorum needs once four others fail. |
| The receiver reads its sockets slowly. | It needs no message, but Linux does not shrink a window that it has advertised, and data that a client waits for would queue behind the rest. |
| Uploads to two or three relays at once, each with its own window | It needs no detection of late relays, but gives up the order of the inputs. |
| Batching the control messages to a reserved link | About 700 packets per second arrive, whose acknowledgements take 2.5% of the uplink. Delaying them costs the last input as much as it saves. |

## A fast link that took itself for slow

With 4 parties down, one bank's input of 3,000,000 rows took 58 s where the others took 5 to 17. Its party's estimate of a link of 1 Gbit/s fell steadily from 871 to 194 kB/s.
The shortest round trip to a peer is kept for up to 2 minutes, and the initial estimate of 200 ms had counted as one. Toward a peer further away than that, every range then seemed to have waited, which no lower rate removes.
A measurement now replaces the estimate: 30 inputs in the model take under 3 s instead of 14. **All runs on separate machines precede this fix**, and most began within those 2 minutes.
A route that really becomes longer still has that effect. The rate should not fall while the delay stays constant.

## Result, and what stands in the way

| version | waits of five schedules on separate machines, s | last input saved, s |
| --- | --- | --- |
| the lasting limit (`712337aa`) | **14.0, 13.8, 13.6, 13.1, 13.5** | 12.1, 11.7, 11.5, 10.7, 11.1 |
| with an uplink queue of 50 ms in place of 60 to 120; other machines | 14.8, 12.5, 13.8, 13.9, 12.6 | 12.6, 10.6, 11.5, 11.9, 10.6 |

The second has no gain and was dropped. Its guess was that the queue overflows: ranges waited 110 to 130 ms just before each stall. The stalls were not traced again after it.
In all these runs the slow party also logged every message. **The targets of 11 s in the median and 13 s at worst are missed.** By the log of the first row:

| part of the wait | s | floor of this design, s |
| --- | --- | --- |
| the clients start, and the first range leaves | 0.2 | 0.2 |
| 9.52 MB of uploads at the 1.1 MB/s that the other traffic leaves | 8.6 | 8.3 |
| stalls of 0.3 to 0.4 s about every 1.3 s, slow starts at new relays, and repeated ranges | 1.5 to 2.5 | 0 |
| the last input is saved | 0.4 | 0.3 |
| its job, under freezes | 1.8 to 2.4 | 1.6 |

So 11 s needs a link without any stall. The next steps, by their size:

1. Find the stalls with the socket's own counters. A lost segment of 22 kB with few behind it probably waits for TCP's timeout. Parity over UDP, or smaller segments, would then end them.
2. Keep a slow party's other uplink traffic for later. It answers a restarted peer's sync with 230 kB at once, and sends 15 to 40 kB/s of relayed proposals and 10 to 50 kB/s of progress.
3. The limit grows only while half of it is used, so a false alarm at a party with little traffic lasts 2 hours. That party still joins a job that needs it, a second later.
4. The rate limit should replace the fetcher's two sources, the throttled sockets and the change to Reno. Each has a test from a real collapse, and none was removed yet.
