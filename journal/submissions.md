# Submissions over a slow link

In 92075ae a client sent its bundle to every party. With one bank at 10 Mbit/s one job took 28.8 s against 4.3 s, and with
three jobs every submission of that bank timed out. [Ring inputs](ring-inputs.md) cut a bundle to 344 kB, of which 24 kB are
sealed seeds. Thirty of them take 8.3 s as one copy each, and 83 s as ten. `docs/design/jobs.md` describes the result.

Most times below are single runs of the optimized development build on a 32-core machine with a load average of 8 to 90.
They locate bottlenecks, and are not the manual's figures. "TCP" is real TCP with BBR on the loopback of a private network
namespace: the slow bank is behind an HTB class with a FIFO queue of 100 ms (240 ms at 1 Mbit/s), and there is no other latency.

## Options

| option | outcome |
| --- | --- |
| Reed-Solomon symbols | 11 s by counting, against 8.3 s. Not built. |
| stripes that each peer rebroadcasts | One copy, but every bundle then waits for every forwarder. Not built. |
| always one copy, through the nearest peer | About 20 to 50 ms more for one job. A peer that is nearest to three banks sends 280 MB in a burst, 2.2 s against 0.83 s. Not built. |
| direct copies first, cancelled on a slow link | Ten socket buffers hold about 1 MB that cannot be cancelled: 8 s at 1 Mbit/s. Not built. |
| lock files to order the uploads | They cover one machine only. A party sees all of a bank's processes. |
| **the own party sends, after a probe of two peers** | One round trip to the nearest peer, 35 to 130 ms in the logs. It replaces two round trips of handshakes to a quorum, and 3,000 of 3,300 connections. |

The receiver measures the rate between ranges, because the sender's socket buffers hide it. Two peers are probed, since one
cannot tell a slow sender from a slow receiver. Link emulation does share a cap between a bank's clients and its party: when
the clients sent for themselves, the party's share of 1.25 MB/s fell to 0.2 MB/s.

## Each change

| change | measured on | before | after |
| --- | --- | --- | --- |
| uploads and commits through the own party (other changes landed in between) | 11 machines, one job, wait | 4.49 s | 3.6 s |
| one copy through a forwarder | copies of 30 bundles at 10 Mbit/s, counted in a unit test | 300 | under 30.5 |
| A missing list is fetched first, and the party stands by meanwhile. | `slow-bank` at 1 Mbit/s, wait | 155 s with a lead of 8 s | 8.6 s in one run, no result after 75 s in another |
| The standby lasts up to 20 s longer, and a reserved link keeps one source for a blob. | the same | | 8.0 s; 8.2 s with a lead of 50 s |
| The transport holds back bulk data in both directions, and peers stay reachable for 4 s. | TCP, 30 jobs at 10 Mbit/s, wait | 17.2 s | 11.7 s |
| The silence timeout grows with the measured pause. | TCP, one job at 1 Mbit/s, submission | 8.9 s | 6.7 s |
| A slow party sends a vote only if its register stays undecided. | its uplink during 30 jobs, counted | 1.3 MB of votes | not measured alone |
| A fast sample counts only from the current forwarder, 1.5 s after the last slow one. | `hourly-faults`, last submission | 14.6 s, 2.5 s of it after a false switch | not comparable: 20 and 26 s at a load average of 70 |
| Four processes parse at a time. | `hourly`, median submission | 3.5, 5.0, 11.7 s | 2.6, 2.8, 9.9 s; alternating, at a load average of 30 to 120 |

`slow-bank` then gave 1.18x at 10 Mbit/s and 2.16x at 1 Mbit/s. A fast bank uploads 3.45 MB per job. With its own party
killed, the slow bank's 30 clients finished in turn between 2.5 and 14.2 s over TCP.

## Wrong guesses

- **The upload was not the slow bank's main problem.** At 1 Mbit/s the copy took 3.5 s, but the client first waited 148 s for
  the list, while ten peers pushed a preparation into the same link.
- **A standby in the engine was not enough over TCP.** On 11 machines 30 jobs took 46 s: the party offered twice its link's
  rate, lost heartbeats in the queue, and changed its forwarder every second. The emulator's fair queueing had hidden that.
- **A thawed forwarder looks fast.** It reads 1 MB from its socket at once. The sender switched to direct copies and lost 2.5 s.
- **Clients that all give up on their party at once** put 60 flows on the link: 19.1 s in `hourly-faults`. Each now waits for the
  bundles ahead of its own, and returns when the party answers.
- Allocator settings did not lower a command's 0.06 CPU s by more than the noise. Zeroing new pages takes 28% of it, and the masks 8%.

## Every byte on the slow link

At `e289a75`, `hourly-faults` took 14.0 to 16.6 s, and the slow bank's uploads about 11.8 s. A temporary patch logged every message
of its party. The times below are single runs of release builds with that patch, on a quiet machine of 32 threads, with a lead time of 11 or 12 s.

| queued on the uplink, kB, seed 2 | `e289a75` | after | change |
| --- | --- | --- | --- |
| ranges, cancelled ones included; the amounts have 9,600 | 12,995 | 10,875 | 61 bits per amount (450 kB by count), and the handling of a frozen forwarder |
| holdings of preparations | 420 | 144 | A standby repeats them every 5 s instead of 0.5 s. |
| progress and latencies | 205 | about 85 | A standby repeats them every 5 s instead of 1 s. |
| votes and answers to pulls | 65 | under 5 | Retries are delayed like first votes, for 2 s. A standby leaves pulls to its peers. On an overloaded machine this row was 2,000 kB. |
| relayed commits and their answers | 226 | 219 | |
| heartbeats | 120 | 107 | |

**A frozen forwarder** cost a timeout of 0.55 s, a probe, and a second copy of every bundle without receipts. But it
keeps what is in its socket, and forwards that after the freeze. So the sender now moves on after 0.25 s, without a probe, and sends *new*
bundles. It repeats the others only once the link is idle, or after 3 s. In a unit test, three freezes cost under two copies in all.

| longest wait (slowest submission), s | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| `e289a75` | | 14.6 (11.7) | 16.2 (12.7) |
| 61 bits, the frozen forwarder, votes and pulls | | 13.1 (9.9) | 16.9 (14.1) |
| and no foreign copies, rarer announcements, a reservation that survives short silences | 12.5 (9.5) | 12.9 (9.7) | 13.7 (10.5) |

The changes of one row were not timed separately, and other changes landed between the rows. The first two runs of seed 3 had a busy host.

- **The short timeout first made seed 3 worse.** Two parties were frozen at the start, so their 60 clients sent a copy to every party.
  The slow party then changed its forwarder five times, probably because the confirmations waited in its downlink. Clients now omit
  a party that reports a saturated link, and the same seed had one change, at a real freeze.
- **Leaving all pulls unanswered was a fault.** With dealt randomness and two parties down, every party counted its link as saturated,
  and a returning party never learned the job. Now only a standby does so, and unreachable receivers do not count as saturation.

On 11 separate machines over TCP, with the optimized development build and one run each, one job took 3.37 s, and 3.96 s with a bank at
10 Mbit/s. Thirty jobs with that bank took 13.8 s. An earlier release build had taken 3.44, 4.49 and 14.5 s on other machines.

## What remains

The link now carries 1.2 to 1.25 MB/s for most of the upload. Of 12.5 s, the bundles take 7.9 s, of which the sealed seeds are 0.6 s. The start, other traffic and the
last receipts take 1.2 s, the commit 0.3 s, and the last job 3.1 s. With dealt randomness a slow link still carries a share for each party.

| counted, not built | gain | why not |
| --- | --- | --- |
| one set of sealed seeds for all bundles of a bank | 0.55 s | Whoever holds the set can unmask all of the bank's stored inputs. |
| receipts broadcast to all parties, with the commit sent ahead | one hop | A submission that timed out during its upload could still be saved. |
| the commit relayed through the forwarder | 0.1 s of bytes | It adds a hop to the last commit. |

## The upload limit

64 uploads per bank and job locked a bank out after retries during a full disk. Not counting failed writes was not enough,
because the parties with free space counted every retry. A retry now builds the same bundle, which counts once, and the
limit is the same 12 GiB in bytes. Evicting old bundles instead was rejected: a pending commit may still name one.
