# Thirty jobs at a hundred parties

## Problem

On separate machines of 2 cores, 100 parties finished 2 of 30 jobs in 157 s, and 1 in 220 s with 33 down. No resource seemed above 55% busy.
A repetition at `b505bc62` with `perf`, the kernel's counters and a debug log finished 4 jobs in 160 s, and showed why.

**The machines were saturated.** The "event loop" figure leaves out the sockets and TLS, which share its thread. That thread ran for 40% of the time, and waited for a core for 50%.
Of the 200% of a machine, the network tunnel took 60 to 80, the hypervisor 20, and the party only 65 to 75: 40 for that thread, 15 for computing and 10 for datagrams.

| cause | evidence |
| --- | --- |
| Every pass over the preparations searched 100 announcements for each of 81 bundles, four times per job. | 29% of the main thread during the lead time |
| Every tick searched for the claim of each segment, also among parts that nobody had dealt. | 4% then, and 10% on one machine |
| Each small message took a write, a packet and a wake-up. | 45% of the main thread, at 34 microseconds per message |
| A busy host retransmits, which the transport took for a lossy link. | up to 85 Mbit/s of datagrams, and three times the packets |
| A lagging party read all unproven votes of a job again for each message. | 31% of its main thread, so it never caught up |
| While logs grew, each background pull read all that its peer had learned in the last 50 s. | 0.7 MB per job |
| The segments of 19 jobs competed with their packed preparations. | 3 preparations were complete after 60 s |
| One slow party made the open jobs discard their claimed segments. | 8 epoch changes before due |
| The pieces of later jobs yield to earlier ones, and that made their senders suspects. The last resort fired after 15 s. | 14 epoch changes of due jobs |

With a third of the parties down, the simulator (22 parties, 30 jobs) admitted only 1 or 2 jobs. The parties agreed on the order. But later jobs held the memory with
their preparations and segments, and each reveal discarded the segments that had been dealt for the later stages.

## Changes

- **Transport.** Above 16 parties, a connection collects small messages for 0.5 ms per further party, which is 42 ms at 100. Above 32, it sends no datagrams.
- **Scans.** The holders of bundles have an index. `VoteTally` skips the evaluation of a register that a vote cannot change. Ticks get at most a twelfth of the event loop.
- **Order.** A later open job deals its segments after its packed preparation. A due job that waits for memory keeps its segments only in the spool.
- **Reveals.** A stage may use any unclaimed segment that was dealt for it and is large enough.
- **Timeouts** of the last resort and of pulls grow with the number of parties, and an open job tolerates (n-16)/6 excluded parties.
- **Overload.** More than 16 suspects count as overload. Before, 34 to 49 did not, and one blocked party then started an epoch in which everyone dealt three parts.

## Results

| 100 machines, 30 jobs, none down | `b505bc62` | with the first of these changes |
| --- | --- | --- |
| preparations complete after 60 s | 3 | 27 |
| finished jobs | 4 in 160 s | 30 in 156 s, median 110 s |
| epoch changes | 22 | 5, all from the overload rule |

The second run includes changes to uploads and coded sums. In it, 90% of the banks had saved after 33 s, and the slowest machine's after 150 s. 22 jobs ran in 45 s.
In the simulator with 7 of 22 down, 9 or 10 jobs are admitted, and 9 finish in the first 36 s, up from 1. The link is then saturated, and the 30 jobs take over 2 minutes. Before, 28 took 171 s.

## The collapse with 33 down

With these changes except the overload rule, and 33 machines down, no plan was decided in 175 s. A message log of one party showed a feedback loop.

| step | evidence | change |
| --- | --- | --- |
| About 2,000 input registers waited for the slowest of 67 parties, and every party repeated those votes in full. | 8 to 16 MB/s at each party | Above 16 parties, the timeout grows with the number of open registers, up to 30 s. |
| The heartbeats of that party were up to 6 s apart, so everyone lost the quorum. | every 5 to 6 s | Above 32 parties, a peer may be silent for longer: 6.4 s at 100. |
| On regaining it, each party sent all its votes to every peer again. | 460 kB per pair | During a backlog, only a returning peer gets them, by digest. |
| Lagging parties passed on the last reports of crashed ones, which counted as new after 5 s. | up to 75 responsive peers of 66 | Above 32 parties, such a report is never accepted again. |

## Wrong guesses

- The parties do not disagree on the order of admission.
- Page faults are first touches, so reusing buffers saves little.

## Tests

The three tests that ran with a spool budget of 0 now use the default spool. That exposed a race in which a spooled preparation was dropped while it was being loaded.
The restart tests of `simulation/dealt` run with and without a spool. Six others assert that shares are lost, so the module's default still deletes it.

## What remains

- **A slow machine delays every job**, because its bank uploads through its own party, and that party was 60 s behind on register votes. A lagging party should skip to the decisions.
- **Dealing for open jobs does not yield to uploads.** After the 33 crashes, each party dealt 490 MB of further parts. Parties that pause at different times would look like slow dealers to each other.
- **CPU.** While jobs run, a party spends 24% on the transport, 6% on forecasts that rebuild all later stages, and 3% on the signatures of stage votes.
- **Slower machines fall behind** while 17 jobs run. There were 16 takeovers from checkpoints per job, most of them by 12 parties.
- **17 to 33 slow parties of 100** count as overload, so suspicion alone neither adds dealers nor starts an epoch. Nobody has measured that case.
- **A lost vote** can wait 30 s for its repetition while thousands of registers are open, and a frozen party counts as responsive for 6.4 s.
- **A lossy link** in a cluster of over 32 parties stays on TCP.
- **A party with a small budget** still paces a bare quorum. The jobs that do not fit together run in turns, and each turn takes the full number of rounds.
