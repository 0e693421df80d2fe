# The burst on separate machines

## Problem

With faults, the slowest of 30 jobs took 6.67, 5.36 and 7.62 s on 11 machines, against 5.2 s on emulated links, and
one party forwarded 30 to 73 MB. Those runs had other latencies and fault schedules than the emulated ones, and
capped the slow party before the uploads.

## Method

Three testbeds ran the same latency matrix (8 sites, 20 to 146 ms one way), 1 Gbit/s caps and fault schedules. The
schedules follow the rules of `burst-faults` and start when the jobs become due. The scripts are not in the repository.

| testbed | network | processors |
| --- | --- | --- |
| emulated | the product's emulation: fair queueing, no loss, no congestion control | 32 shared cores |
| namespaces | the kernel's TCP through a delay program with drop-tail queues of 50 ms | the same 32 cores |
| machines | the kernel's TCP through tunnels | 11 virtual machines of 4 cores, and one for all clients |

Both TCP testbeds have an MTU of 60,000 bytes. Each set of machines was new, and their processors differed by a
factor of 2 or more. Every figure is one burst, so differences below about 0.5 s are noise. No result was wrong.

## Runs

Seconds from due to the slowest job. A star marks a run whose due time was delayed by 8 s, so that all uploads had ended.

| code | testbed | no faults | schedule 1 | schedule 2 | schedule 3 |
| --- | --- | --- | --- | --- | --- |
| `f4b2c76` | machines A, BBR | 5.72 | 7.59 | | 6.44 |
| | machines A, CUBIC | 4.75 | | | |
| | machines A, BBR, no 1 Gbit/s cap | 4.06 | | | |
| `52b308a` and the fixes below | emulated | 3.64 | 6.11, 5.91* | 4.45 | 4.51 |
| | namespaces, BBR, busy host | 4.07 | 6.51 | 4.71 | 5.02 |
| | machines B, BBR | 4.00 | 6.07 | | 5.02 |
| | machines B, CUBIC | 4.20, 3.93* | 6.34, 5.96, 5.94* | 4.95 | 4.85, 5.46* |
| `677566b` and the fixes | emulated | 3.38 | 4.70 | 4.02 | 4.11 |
| | machines C, CUBIC | 4.40 | 7.33 | 5.61 | 6.36 |
| `9f30bda` | namespaces, BBR | 4.20 | 5.90 | | 5.86 |
| | machines D, BBR | 4.11 | 6.20, 6.56* | | 5.01 |
| | machines D, CUBIC | | 6.54 | | |

On machines B the uploads took 40 to 95 s instead of about 22 s, so they did not fill the parties' links.

## TCP behind a FIFO queue

**The gap is not closed.** At `677566b` and `9f30bda` it is 0.7 to 1.0 s without faults and 0.9 to 2.6 s with them.

| cause | evidence |
| --- | --- |
| TCP and its queues: most of the gap | With the same processors, namespaces add 0.8 s without faults, and 1.2 and 1.75 s with them. Machines D add 0.7, 1.5 and 0.9 s. Removing the caps, and so their queues, took machines A from 5.72 to 4.06 s. |
| the schedule | On one testbed, schedules differ by up to 1.7 s, which is the whole of the gap that was first reported. |
| processors: no measurable share | Machines D are within 0.3 s of the namespaces, or faster. |
| uploads that continue after due: no measurable share, after the fix below | The starred runs are no faster. This was my main guess, and it [holds for the later code](#unfinished-uploads-and-preparations). |

The emulation lets a small message pass a backlog, and never loses data. A saturated real link added about 55 ms to
every round trip, control connections included. Under BBR, the sampled connections of machines A were still in their
start-up phase, and most parties retransmitted over 1,000 segments per burst. Under CUBIC they retransmitted 10 to 55,
but some long connections had windows for only 60 to 100 Mbit/s while data waited. On machines C one party sent a
steady 170 Mbit/s with mostly idle processors. Neither algorithm won consistently, so the deployment prescribes none.

The engine changes after `52b308a` took schedule 1 from 6.11 to 4.70 s on emulated links, and gained nothing on machines.
A change to catch-up or to the bytes on the wire therefore needs a run over TCP as well.

Not tested: fair queueing on the hosts, and an MTU of 1,500 bytes.

## Unfinished uploads and preparations

The [merged matrices](preparation.md) then made a preparation a fifth larger. A trace of schedule 1 in namespaces showed 23 of 30
jobs prepared at due. One party that had no fault yet received about 700 MB more than the others, and sent no useful share for 5 s. So
five parties were out, not four. On emulated links every party has prepared all 30.

| code | testbed | no faults | schedule 1 | schedule 2 | schedule 3 |
| --- | --- | --- | --- | --- | --- |
| `12fdccc` | namespaces | 4.43 | about 7.7 | | 5.72 |
| | the same without merged matrices | 4.47 | 7.47 | | 4.90 |
| | namespaces, with a third of the memory reserve | 4.42* | 5.37* | | 4.93* |
| `fd0c78a` | emulated | 3.21 | 4.24 | 3.81 | 3.97 |
| | machines E, BBR | 5.05 | 7.33 | 4.39 | 5.37 |
| | machines E, BBR | 3.61* | 5.92* | 4.29* | 4.57* |

Without the delay, the parties of machines E had prepared 21 to 30 jobs, and one received up to 912 MB against a median of
283 MB. With it, all had prepared 30 and none received over 296 MB. The median party's retransmissions fell from 408-1,962 to
18-199. The undelayed runs came first, so the 5.05 s also had the coldest machines.

The merged matrices stay, because real banks submit over minutes. They are a loss when 330 uploads end just before the due time.
Not built: dropping the part of an upload that holds a permutation which no plan will use. That is nine tenths of the bytes of 8 of 11 banks.

## Forwarding to a congested party

With the cap from the due time, no machine forwarded more than 1.2 MB. The large figures need a party that is slow
during the uploads. Loss then silences each of its connections in turn, for retransmission timeouts of 0.6 to 2.6 s, and each
silence looked like a cut. In namespaces, the worst party relayed 43 MB of directory messages, which by their sizes were
the blobs that the slow party fetched, and 22 MB of pieces. The rule that pieces need no relay while 2t+1 healthy members hear each
other does not help when three further parties are down or catching up.

A party now reports itself as congested when more of its links are intermittent than steady. Messages to and from it take
a relay only after 10 s without a direct link, so a real cut is still bypassed.

| most MB that one party forwarded after due, cap before the uploads | before | after |
| --- | --- | --- |
| namespaces, schedules 1 and 3 | 61 and 7.7 | 0.0 and 0.1 |
| machines B, schedule 1 | 35.5 | 0.0 |

The job time did not change: 6.08 s before and 6.22 s after on machines B. A second pair of runs was void, because my script
let new parties sync from one of the previous round.

## Late uploads were refused

A submission ends at 2t+1 receipts, so the four farthest parties of machines A lacked 90 to 250 MB when the jobs became
due. They refused those uploads, because the plan was decided, and fetched the same bytes from their peers, mostly 5 s
later. A party now stores an upload that is in the plan. Without faults, such a party received 530 to 780 MB after due before
the change, against about 330 MB for the others. On machines C and D it received at most 450 MB, against about 290 MB.
The change has no timing of its own.

## Left: repair over a lossy 10 Mbit/s link

A party that repairs 3 MB blobs behind such a link stored 1 and 8 MB of the 77 MB that it received in about 70 s (namespaces).
It withdraws a request whenever its source falls silent or times out, and the partial blob is lost. Waiting exponentially
longer after each silence stored 17 and 5 MB, which is no clear gain, so I dropped it. The likely fix is to fetch
blobs in ranges.
