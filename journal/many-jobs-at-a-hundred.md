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
