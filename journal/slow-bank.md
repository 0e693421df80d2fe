# The slow bank's link

In `hourly-faults`, one bank uploads 30 inputs over 10 Mbit/s, and the last report follows its last input. [Submissions](submissions.md) has the earlier work.
A temporary patch logged every message of that bank's party. Times are single runs of release builds on 32 hardware threads.

## Every byte

Seeds 1 and 2, after the [key tree](seed-tree.md) and before [receipts became votes](receipt-votes.md). The slowest submission took 9.2 and 9.4 s.

| queued on the uplink | kB | s at 10 Mbit/s |
| --- | --- | --- |
| amounts, 61 bits each | 9,150 | 7.32 |
| headers; 815 before the key tree | 195 | 0.16 |
| the probe's second copy, of which about half is cancelled | 312 | 0.12 |
| fields and frames of the ranges, and queries | 150 | 0.12 |
| relayed commits and their answers; about 100 once receipts are votes | 193, 182 | 0.15 |
| heartbeats | 96, 114 | 0.08 |
| holdings of preparations | 80, 230 | 0.06, 0.18 |
| progress | 59, 96 | 0.06 |
| votes, and answers to the restarted party | 47, 391 | 0.04, 0.31 |
| TLS records, counted | about 120 | 0.10 |

The rows include the second after the last range. A restarted party also requested 9.5 MB of blobs, which the reservation held back.

## Each change

| change | gain by itself |
| --- | --- |
| seeds sealed through a key tree | 0.50 s, counted |
| The party probes its link with 128 KiB of padding while the client parses its file. | In a unit test, 32 ms with 30 ms of lead, 55 ms with 200 ms, and 77 ms at 10 Mbit/s; without any lead, a slow link loses 22 ms. The slowest submission of one job changed by -50, -40 and +10 ms, and its wait by no more than the noise. |
| A fetch asks a party that reports itself as slow last. | None measured. The requests above remained, probably because a restarted party does not yet know the other holders. |

With all of these, the 14-round circuit and receipts as votes, seeds 1 and 2 waited 11.6 and 11.5 s at a lead time of 9 s, and their slowest submissions took 9.3 and 9.6 s.
Seed 3 took 13.4 s on a disturbed host. **The target of 10 s is missed.** The floor of this design is about 9.9 s: 0.2 s to the first byte, 7.6 s of ranges, 0.3 s to close, and a job of 1.8 s.

An emulated sender stays only 3 ms ahead of its cap, where a kernel holds 32 KiB. So the link idles whenever the party waits for a core: at a load average of 90 it carried
0.6 to 1.1 MB/s with a full window. The emulation was left as it is, to keep the figures comparable.

| not built | reason |
| --- | --- |
| reuse a fast route of an earlier hour without a probe | It gains one round trip. If the link has become slow, TCP has ten copies in flight, which take 2.5 s at 10 Mbit/s. That is this scenario. |
| fewer bits per amount, by dropping low bits of the masked value | The total of 11 banks and the rounding errors need 59 of the 61 bits. |
| rarer heartbeats and announcements | Under 0.1 s, counted, for a slower failure detector. |

A client's profile is flat: no function of its own takes over 3%.

## Over real TCP

`hourly-faults --loss-percent 0` puts the [links below TCP](packet-loss.md#method), with a first-in, first-out queue. Release 0.3.0 took 39 s on a busy host.
The emulation's fair queueing had hidden the cause: the other banks send their copies with the windows of a 1 Gbit/s link, and TCP retransmits those megabytes into
the slow downlink. Confirmations and heartbeats are lost. The sender then replaces one forwarder after another, loses its reservation, and sends a copy to every party.

| version | longest wait, s |
| --- | --- |
| before | 29.0 for seed 1; 33 on a busy host |
| peers reset a connection as soon as it retransmits into a reserved link | 35 and 45 on a busy host. It also reset fast links that were reserved for a moment. |
| **reset after 0.8 s of retransmissions, and blame the own link while most heartbeats are late** | 21.5, 22.8 and 17.9 for seeds 1 to 3, on a disturbed host |

The last row also has the faster circuit, which accounts for 1 to 2 s, and its two changes were not timed separately. It is still twice the emulated wait.
Seed 2 changed its route 16 times, and seed 3 only twice, so something else also keeps the uplink below its rate. That was not isolated.

A later release build took 17.4 s for its slowest submission, against a floor of 7.7 s (one run, 10 cores). A model sampled the slow party's sockets once a second.
Its uploads moved to another connection about eight times. In the first seconds, each of those retransmitted up to 1.3 MB per second, often more than it delivered.
The sender hands a new forwarder's socket 1 MiB at once, and BBR's window of 200 to 400 segments exceeds the path and its queue of 125 kB.
How many of the changes were due to the scenario's freezes is not known.

`a_bank_at_10_mbit_sends_no_more_at_once_than_a_queue_of_100_ms_holds` counts that backlog, and passes since [the scheduler](upload-scheduling.md). It does not model the drops.
