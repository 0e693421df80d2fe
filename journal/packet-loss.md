# Packet loss

## Problem

With [BBR](congestion-control.md), 1% of loss no longer limits TCP's throughput, but every lost packet still delays its stream by a round trip.
A piece of 300 kB has 210 packets, so 88% of them lose one, and waiting for only 2t+1 pieces hides nothing. A hop took about three times as long.

## Method

`quorate-bench lossy` runs the cluster in a network namespace of its own. Each organization has a TUN device, whose thread delays each packet, drops 1% at random, and
applies the bandwidth caps with first-in, first-out queues of 100 ms. The MTU is 1,500. The kernel of the test machines has no `netem`.
The reference is the same network without loss. `--block-udp both` gives the figures for TCP alone.

All figures are longest waits of release builds on 32 hardware threads. Each is one run, and up to four single-job runs shared the machine. Every result was correct.

## Results

| one job, 14 rounds, lead time 8 s | seeds 1 to 3, s | CPU of a party, s |
| --- | --- | --- |
| no loss | 3.13, 3.11, 3.96 | 1.2 to 1.4 |
| **1%, datagrams with parity** | 2.44, 3.48, 3.64 | 2.2 to 2.6 |
| 3%, datagrams with parity | 4.94*, 3.01*, 3.86* | 2.7 to 3.2 |
| 1%, TCP with BBR | 10.1*, 7.12*, 6.11* | 1.5 to 1.9 |
| 1%, UDP blocked 1 s after the submissions start | 9.63*, 4.51*, 6.09* | |
| the same in one direction | 9.40*, 4.31*, 6.50* | |

A star marks a run in which the virtual CPUs waited noticeably for the host, as they did for all of seed 3. Losing UDP in mid-job costs about what TCP alone costs.
That is up to 3.1 times the wait without loss, and 3.9 times that with datagrams, when all links lose UDP at once.

| 30 jobs, 19 rounds, seed 1 | s | CPU of a party per job, s | share of UDP |
| --- | --- | --- | --- |
| no loss | 8.43 | 0.99 | 2% |
| **1%, datagrams with parity** | 9.95 | 1.29 | 96% |
| the same with quinn's BBR | 10.1 | 1.27 | 94% |
| 1%, TCP with BBR | 18.2 | 0.85 | |

Without loss the wait is longer than on emulated links, because TCP's windows have to grow, and the forwarding threads take a quarter of all CPU time.

## When to use datagrams

They cost about 0.4 CPU s per 40 MB sent and received. The profile is flat: 35% is system calls, 3% AES and 1% the erasure code.

| option | assessment |
| --- | --- |
| always | Adds about half to a party's CPU time on clean links. Not built. |
| keep a QUIC connection, and measure the loss of heartbeats | Sees one loss in 10 s at 1%, and costs idle traffic everywhere. Not built. |
| **after a retransmission in `TCP_INFO`** | A clean link has no UDP traffic. The preparation reveals a lossy one before the job is due. |

## How they relate to TCP

| option | assessment |
| --- | --- |
| QUIC as a second transport, with its own handshake | Repeats the admission, fencing and dispatch by roster, and a switch loses the messages in flight. Not built. |
| only live pieces as datagrams | Votes and uploads would keep stalling behind losses. Not built. |
| data on QUIC streams, and only parity as datagrams | Packets and shards do not align, so one loss costs two shards. Not built. |
| **numbered batches of the one frame stream, on either carrier** | The send queue, its limits and the reader stay as they are, and a switch loses nothing. |

QUIC puts consecutive small datagrams into one packet, which would defeat the parity of a small block. Its copy therefore leaves 1 ms later.

## Congestion control

One job of 19 rounds at 50 Mbit/s per party and 1% of loss, where bandwidth limits the wait, on a busy host:

| carrier | s | packets that a full queue dropped |
| --- | --- | --- |
| TCP with BBR | 12.7 | 2.2% |
| datagrams, quinn's CUBIC | 14.6 | 2.4%; so many blocks timed out that 69% of the packets were TCP |
| datagrams, quinn's BBR | 22.7 | 12.6% |
| **datagrams, a window that follows delay and heavy loss** | 14.9 | 3.6% |

So parity costs 17% where the link is full anyway. The chosen controller's reductions were made faster afterwards, against a simulated bottleneck, and this table was not repeated.

## A collapsed window

The controller compares each round trip with a minimum that never expires. A lasting increase of over 40 ms therefore kept its window at the minimum, and the
losses kept the connection open. Now a window below 60 kB ends the connection, TCP takes over, and a later dial measures the path anew.

| 4 parties, 8 jobs, 1% of loss, from the first submission on | before, s | after, s |
| --- | --- | --- |
| no other fault | 3.44 | 3.49 |
| each round trip takes 50 ms longer | 6.24 | 3.97 |
| a firewall passes 10 Mbit/s of each party's UDP | 15.0 | 12.0 |
| a firewall passes no UDP | | 10.6 |

These are single runs of development builds on a shared host. The tables above precede this change, which can also end a connection on a full link.

## Not covered

- Losses in the benchmark are independent. A burst beyond the parity costs one round trip, which only a unit test shows.
- A path that slows UDP without dropping it keeps the datagrams while each block leaves within its timeout, and the window stays above 60 kB.
- Clients use TCP, so a bank without a party uploads at TCP's speed. That is slower, but no stall. With `lossy --parties 4 --banks 12 --lead-time 6s` on a busy host,
  the median submission of three rounds took 4.0 s at 1% of loss and 3.7 s without. The longest took 10.5 and 6.6 s.
