# Where the time goes

## Question for separate machines

The runs of release 0.5.0 on separate machines timed the phases from logs. They had no usable disk counters, and could not say for what a job waited.
One host cannot answer that: its emulated links hide the slow bank's queueing, and its parties share cores. So, with `job trace` on otherwise unchanged code:
for what do 30 jobs wait, with and without the customer's faults, and for what do 300 jobs and 5,000,000 rows? Eleven parties and the risk desk suffice.

## Method

Each party had a virtual machine of 8 cores and 1 Gbit/s, at 8 sites with 20 to 146 ms one way, with real TCP and an MTU of 60,000. The network is a tunnel that
uses the machines' cores, and it carried at most about 700 Mbit/s in any run. The machines' speeds differ by up to 2x. Jobs were created 8 to 50 s ahead, and every bank then
started one `input submit` process per job at the same instant. Under *faults*, one bank has 10 Mbit/s from before the run, one party is killed for 5 s, and
the others freeze for 2 s at random. The three fault schedules ran in turn on one cluster. Every result was right.

The *wait* ends when the risk desk has the last result. The other times are those of `job trace`, which begin about 0.1 s later, or 2.8 s for the long list, whose files take that long to parse.

**The limit** is the time in which the busiest link carries what the design needs, plus the hops that cannot overlap it. A lone job's hops take 1.6 s. A party receives 8.4 MB
per prepared job, so 30 jobs take 2.0 s and the submissions' hops 0.6 s. The slow bank's 30 inputs of 311 kB take 7.5 s, and a lone job follows. The long list is 2.1 GB.

## Release 0.5.0

| run | wait, s | limit, s | inputs saved: half / 90% / last bank | results stored: half / 90% / last party | one submission: typical / slowest 1% |
| --- | --- | --- | --- | --- | --- |
| 1 job | 2.0 | 1.6 | 0.3 / 0.4 / 0.4 | 1.8 / 1.9 / 1.9 | 0.4 / 0.5 |
| 30 jobs, 15 s ahead | 5.0 | 2.6 | 1.6 / 1.7 / 2.0 | 4.8 / 4.8 / 4.8 | 1.4 / 2.1 |
| the same | 5.2 | 2.6 | 1.3 / 2.7 / 2.7 | 5.1 / 5.1 / 5.5 | 1.3 / 2.8 |
| 30 jobs, 25 s ahead | 5.5 | 2.6 | 1.4 / 1.8 / 3.1 | 5.4 / 5.4 / 5.4 | 1.4 / 3.1 |
| **30 jobs under faults** | **14.3** | 9.1 | 1.2 / 3.1 / **11.9** | 14.2 / 14.3 / 14.3 | 1.3 / 11.8 |
| second schedule | **15.8** | 9.1 | 1.4 / 2.2 / **13.6** | 15.6 / 16.8 / 16.9 | 1.3 / 13.5 |
| third schedule | **45.0** | 9.1 | 1.4 / 3.7 / **43.1** | 44.9 / 44.9 / 44.9 | 1.5 / 40.3 |
| 300 jobs | 83 | 21 | 16 / 23 / 38 | 83 / 83 / 83 | 1.5 / 7.3 |
| 5,000,000 rows | 68 | 18 | 5.8 / 8.6 / 9.4 | 65 / 65 / 65 | 8.6 / 12.2 |

Under faults the slow party had not stored all results 8 s after the end, and is not counted.

The median party's load. "Disk" is the time with any operation in progress, and "sending" the time in which messages waited for a peer's link.

| run | until 90% of the banks had saved: % of cores, event loop, disk, sending; Mbit/s in | afterwards | seconds per job from its start |
| --- | --- | --- | --- |
| 1 job | 5, 8, 23, 5; 72 | 3, 4, 2, 1; 77 | others' pieces 1.22, computing 0.11, agreement 0.11, votes 0.08 |
| 30 jobs, first run | 20, 28, 73, 53; 550 | 20, 23, 23, 12; 384 | pieces 2.06, computing 0.31, votes 0.08, agreement 0.08, disk 0.01 |
| faults, first schedule | 10, 17, 38, 31; 257 | 8, 12, 12, 15; 210 | pieces 1.63, standby 1.09, randomness 0.38, computing 0.20 |
| faults, third schedule | 8, 13, 34, 17; 207 | 3, 6, 4, 7; 65 | pieces 1.33, standby 1.31, randomness 0.97, computing 0.12 |
| 300 jobs | 24, 48, 54, 47; 607 | 21, 35, 16, 29; 630 | **memory 12.4, randomness 6.9**, pieces 4.2, computing 0.5 |
| 5,000,000 rows | 9, 8, 14, 30; 394 | 8, 3, 2, 8; 234 | **pieces 35.4, computing 17.9**, inputs 2.7 |

### Why the last ones were last

- **Under faults it is one tail: the slow bank.** Its link needs 7.5 s and took 12 to 43 s, while every other machine idled. The result follows 1.8 to 2.2 s after its last input.
  The third run on one cluster was the worst, as in the earlier measurement (30.8 s). The slow party then has the repair of two earlier hours behind it; that cause is a guess.
- **Without faults the links are busy, and one slower machine is last.** The same bank was last in all three runs, by up to 1.3 s: its 30 clients share its cores with its party.
  No job starts before about half of the wait, because all inputs advance together, so uploads and computation do not overlap. At 600 Mbit/s the 9 MB of a job take 3.6 s for 30.
- **Thirty preparations take 13 s.** With 15 s of lead time, which includes the creation, the last ones ended 1.6 to 1.9 s after the submissions had begun.
- **300 jobs keep the links full with 22 MB per job**, because few preparations fit the memory. Only fewer bytes in the wait can help.
- **The long list alternates between one core and the link.** Computing takes 18 s, the bytes 19 s at the tunnel's rate, and 179 hops the other 18 s. A perfect overlap of all three would
  still give 31 s with the uploads, so the target of 28 s also needs fewer bytes per row.
- No job waits for a disk for more than 0.02 s, although the disks have an operation in progress for most of the uploads.

A wrong guess: that the event loop limits 30 jobs. It is busy for a quarter of the time at the median party, and for half at the slowest.

### Larger runs

These were measured on the same kind of machines before the trace existed, once each, and were not repeated. Parties have 2 cores at 100, and banks without a party share 24 hosts.

| run | wait, s | limit, s | inputs saved: half / 90% / last | % busy until 90%: cores, event loop, link | why |
| --- | --- | --- | --- | --- | --- |
| 250 banks, 30 jobs | 211 | 23; 11 with coded inputs | 202 / 205 / 209 | 37, 44, 20 | More offered work lowers the throughput: two processes per bank take 43 s. |
| 1,500 banks, one process each at a time | 233 | 120; 49 coded | 191 / 217 / 230 | 41, 60, 54 | Every party receives every input. |
| 100 parties, 30 jobs | 251 | 27 | 47 / 64 / 243 | 76, 59, 21 | One slow machine's bank waited behind its own party. |
| the same with 33 killed | no result in 480 | 43 | 1,679 of 3,000 timed out | 77, 8, 2 | Parties hold parts of different inputs. |

### What follows

| finding | remedy |
| --- | --- |
| a tail: the slow bank, and the slowest host's bank | uploads that the receivers schedule, with a party's own bank first |
| waiting: no overlap of uploads and jobs; collapse under many banks | one order of the inputs at all parties |
| busy links: many banks and parties | coded inputs |
| busy links: 300 jobs | preparations on disk |
| waiting: the long list | concurrent chunks |

## Question for separate machines, after the scheduler and the spool

One host hid the slow bank's tail and misattributed the collapse under many banks, and it is too loaded to time anything. With uploads that the receivers schedule, and
preparations on disk: what do the faults, 300 jobs, and 250 and 1,500 banks take, with full and with coded inputs, and what is the limit then? That needs the 12 machines
from above, and 24 more for the banks while those run. Whether 100 parties still collapse, also with 33 down, needs 101 machines of 2 cores.

## After the scheduler, the spool and coded inputs

Commit `4a50ba3c`, driven by `quorate-bench hosts`, on new machines of the same kind. Its banks hold 30 to 90% of the rows, and its fault schedules follow the same rules
with other draws. At 11 parties every result was right, and no submission failed. The limits with coded inputs are counted: a party receives 0.127 MB per further bank and job.

| run | wait, s | 0.5.0, s | limit, s | inputs saved: half / 90% / last bank | results stored: half / 90% / last party |
| --- | --- | --- | --- | --- | --- |
| 30 jobs | 5.0, 5.3 | 5.0 on these machines | 2.6 | 1.8 / 2.0 / 2.1 | 4.9 / 4.9 / 4.9 |
| one bank at 10 Mbit/s | 15.2, 14.7 | 16.6, 18.3 | 9.1 | 1.7 / 1.9 / **13.4** | 15.1 / 15.1 / 15.1 |
| **all faults, five schedules** | **16.3, 19.8, 28.0, 18.0, 15.9** | 14.3, 15.8, 45.0 | 9.1 | 2.9 / 5.5 / **14.4** | 16.1 / 16.1 / 16.1 |
| 300 jobs, 50 s ahead | 61 | 83 | 21 | 23 / 33 / 47 | 61 / 61 / 61 |
| 250 banks, a process per job, coded | **21.7** | 211 | 11 | 15.1 / 16.6 / 19.2 | 21.6 / 21.6 / 22.2 |
| 1,500 banks, a manifest each, coded | 139 | 233, paced | 49 | 104 / 130 / 136 | 138 / 138 / 138 |
| 100 parties, coded | **2 of 30 jobs after 157 s** | 251 | | 64 / 90 / unfinished | |
| the same, 33 down | **1 of 30 jobs after 220 s** | no result | | 132 / 152 / 186 | |

| run | until 90% of the banks had saved: % of cores, event loop, disk, sending; Mbit/s in | afterwards | seconds per job from its start |
| --- | --- | --- | --- |
| 30 jobs | 23, 31, 65, 27; 464 | 28, 27, 23, 10; 399 | pieces 2.21, computing 0.26, inputs 0.13 |
| all faults | 8, 11, 24, 11; 151 | 9, 13, 11, 15; 225 | pieces 1.43, standby 0.58, computing 0.15 |
| 300 jobs | 28, 47, 43, 46; 480 | 32, 39, 23, 30; 492 | pieces 4.05, memory 3.02, randomness 1.86, computing 0.91 |
| 250 banks | 25, **56**, 63, 41; 476 | 22, 34, 21, 12; 318 | pieces 1.95, computing 0.67, inputs 0.42 |
| 1,500 banks | 25, **60**, 47, 41; 372 | 14, 37, 23, 9; 137 | pieces 2.51, computing 1.31, inputs 0.71 |
| 100 parties | 33, 53, 12, 49; 128 | 35, 53, 6, 63; 166 | pieces 16.0, inputs 7.8, computing 4.8, randomness 4.1 |
| 33 down | 35, 50, 6, 21; 86 | 25, 29, 2, 8; 78 | **memory 52.5**, inputs 4.1, pieces 3.5 |

**No default selects coded inputs yet.** Each step alone, at 250 banks, once each:

| commit | change | wait, s |
| --- | --- | --- |
| `310266d3` | | 211 |
| `d0f4041e`, built without link-time optimization | the scheduler and the clients' connection rules, with full inputs; the links are full | 39 |
| `767274ba` | coded inputs that every party still receives whole; with a manifest per bank | 51; 42 |
| `4a50ba3c` | the gateway cuts them into pieces, and further work on the scheduler | 21.7 |

### What stands in the way

**The slow bank, the customer's own case, has not improved.** The counters of its host's interface show why, in both runs without other faults:

| interval | its link in, Mbit/s | out |
| --- | --- | --- |
| the 20 s of lead time | **10, saturated** | 1 to 10, with 4 to 117 retransmissions per 1.5 s |
| the first 4 s of the submissions | **10, saturated** | 2 to 5 |
| the next 9 s | 2 to 7 | 8 to 10.7 |

The peers fill its downlink as soon as the jobs exist, by their timing with the jobs' preparations, which it cannot use in time. Its uploads reach the link's rate only once that
downlink has drained. Its log has 117 lost connections and 37 changes of relay in the five hours with faults, and it joins 90 running jobs. So the next steps are:

1. Send a party that is known to be slow nothing that it has not asked for, **before** its bank submits. That is 4 s of the 6 above the limit. Today its link counts as reserved only from the first upload on.
2. Find what the 2 to 7 Mbit/s toward it are during its uploads. They cost about 1.5 s.
3. With a kill and freezes, 90% of the banks need 4.4 to 8.2 s, against 2.2 to 3.7 s in 0.5.0. A bank seems to wait longer for its own frozen party.

An MTU of 60,000 makes one packet 48 ms of that link, which may exaggerate all of this.

**A slow host can be as bad as a slow link.** At `d0f4041e`, on a cluster whose first host was about 1.5 times as slow, 30 jobs without faults took 10.8, 12.8 and 10.2 s, all waiting for that
host's bank. Minutes later, with the earlier driver, they took 5.8 and 7.2 s, and 6.8 and 6.4 s with 0.5.0. That party received 430 Mbit/s of jobs while its own inputs were unsaved. Five schedules with faults took 19 to 26 s there.
This was not repeated on the later commit. A wrong guess: that the code had become 50% more expensive. That build had `lto = "off"`, which also turns off the inlining within a crate.

**Thirty jobs still do not overlap with their uploads.** The inputs take 2 s and the jobs 2.9 s, both at about 450 Mbit/s.

**Many banks are limited by the event loop and the link together.** The loop is busy for 60% of the time at the median party and for 71% at the busiest, while the link carries 372 Mbit/s.
That is 1.7 ms of the loop per input. Receipts are still signed on it.

**Of 300 jobs, the last is prepared 59 s after the submissions begin.** At about 2.3 preparations per second, 50 s of lead time cover fewer than half, so the spool's gain needs a longer lead time or cheaper preparations.

### A hundred parties

One run each, with 2 cores per party, coded inputs and 60 s of lead time. The driver's time limit ended both runs, so **no result of them was compared** with the expected one.

- With all parties, the preparations ended only about 122 s after the submissions began, and competed with them. After 157 s, 20 jobs still lacked 1 to 5 of their 100 inputs.
  Some submissions had probably timed out, which was not verified. The median bank needed 64 s, against 47 s in 0.5.0.
- With 33 down, all 3,000 inputs were saved, but at 16 per second, with no resource of the median party above 50%. The jobs got their inputs together instead of one by one.
  No party had prepared them all. From 187 s on, each party ran 1 to 4 jobs and the others waited for memory. A bare quorum advances only the jobs that all its parties have admitted.

The next questions need no separate machines: what a coded input waits for at a bare quorum, and how much memory a dealt job reserves at 100 parties.

## Question for separate machines: the profile of one party among a hundred

One host cannot run 100 parties with 30 full jobs, and the simulator has no sockets, TLS or kernel. So what do the two cores of one party do, and which messages does it get,
while 30 jobs are prepared and their inputs arrive? That needs the 101 machines once, for four minutes, on the unchanged code, with `perf` on one of them.

## Question for separate machines: the slow bank after its downlink is limited

On one host the slow bank's uplink [is now full from its first second](slow-downlink.md). Separate machines have another queue, packets of 60,000 bytes and cores of their own, and gave the worse waits.
Does the gain hold there, over five schedules in turn, and what delays the last job? That needs the 12 machines, for about a quarter of an hour.

## Question for separate machines: a hundred parties without their own remedies

The profile showed [what collapses](many-jobs-at-a-hundred.md). With those causes removed, do 30 jobs end, with all parties and with 33 down, and what is the limit then? That needs the 101 machines again.

## Question for separate machines: prepared chunks, and the lasting rate limit

One host cannot time 5,000,000 rows, because its parties share the cores that a job now uses. And only these machines showed the slow party's collapse. So on the 12 machines:
what do five schedules take with the lasting limit, and what does the long list take with and without lead time?

## Question for separate machines: many banks by default

Coded inputs are now the default, receipts are signed off the event loop, and the connections have their own threads. What do 250 and 1,500 banks take without any option? That needs 24 hosts for the banks beside the 12,
on which the slow bank's shorter queue is timed first.

## Question for separate machines: a hundred parties with bounded repetitions

One starved host held up the last run, and repeated votes collapsed the bare quorum. Both causes have changed, and neither change has run at this size. Do both runs end now? That needs the 101 machines a third time.

## After the rate limit, coded inputs by default and prepared chunks

The machines and the driver are those above; each row had its own cluster or shared one with its neighbour. The builds had a patch that can log messages, which was off except at the slow party. Every result was right, and no submission failed.
Rows with one wait are single runs.

| run | commit | wait, s | before, s | limit, s | inputs saved: half / 90% / last bank | results stored: half / 90% / last party |
| --- | --- | --- | --- | --- | --- | --- |
| 30 jobs, alternately with `b505bc62` | `3b307543` | 4.9, 4.6, 4.4 | 4.7, 4.6, 5.1 | 2.6 | 1.8 / 2.0 / 2.0 | |
| the same with 4 down | `3b307543` | 8.4 | | | 1.6 / 3.4 / 4.3 | 8.2 / 8.2 / 8.2 |
| **all faults, five schedules** | `712337aa` | **14.0, 13.8, 13.6, 13.1, 13.5** | 16 to 28 | 9.1 | 2.8 / 7.0 / **12.1** | 13.8 / 13.8 / 13.8 |
| 300 jobs, 50 s ahead | `3b307543` | 43 | 61 | 21 | 19 / 23 / 33 | 43 / 43 / 43 |
| 5,000,000 rows, 70 s ahead | `712337aa` | 32 | 68 | 18 | 7.5 / 9.5 / 11.4 | 28.6 / 28.6 / 28.6 |
| the same, 4 s ahead | `712337aa` | 58 | 68 | | 10 / 12 / 16 | 55 / 55 / 55 |
| 250 banks, a process per job | `7b2d0269` | **16.9** | 39; 21.7 coded | 11 | 12.0 / 13.8 / 14.8 | 16.5 / 16.5 / 16.5 |
| 1,500 banks, a manifest each | `7b2d0269` | 145 | 139 coded | 49 | 93 / 114 / 142 | 143 / 144 / 144 |
| 100 parties | `cae5c860` | 156 | unfinished | 17 | 20 / 33 / **150** | 156 / 156 / 156 |
| 100 parties | `3b307543` | **61** | | 17 | 16 / 23 / **42** | 61 / 61 / 61 |
| the same, 33 down | `dc7a9a96` | no plan in 175 s | unfinished | 21 | 38% of the inputs | |
| the same, 33 down | `3b307543` | **175**, 2.9 times the healthy wait | | 21 | 34 / 39 / 42 | 175 / 175 / 175 |

The long list's phases begin 3 s after its wait, because its files take that long to parse. The runs of `3b307543` and `7b2d0269` also had the [shorter uplink queue](slow-downlink.md#result-and-what-stands-in-the-way) that was dropped.

| run | until 90% of the banks had saved: % of cores, event loop, disk, sending; Mbit/s in | afterwards | seconds per job from its start |
| --- | --- | --- | --- |
| 4 down | 14, 18, 43, 9; 337 | 13, 15, 9, 5; 324 | pieces 3.69, votes 0.17, computing 0.14, agreement 0.14 |
| all faults | 9, 17, 38, 19; 243 | 7, 10, 25, 12; 201 | pieces 1.62, standby 0.66, computing 0.17 |
| 300 jobs | 29, 52, 46, 53; **595** | 28, 44, 31, 21; 426 | pieces 3.99, memory 2.68, standby 1.93, randomness 0.73 |
| 5,000,000 rows | 10, 8, 15, 13; 332 | 13, 4, 3, 7; 211 | **pieces 10.0, computing 6.1**, inputs 0.9 |
| 250 banks | 32, 69, 75, 24; **609** | 25, 37, 31, 9; 467 | pieces 1.78, inputs 0.23, computing 0.18 |
| 1,500 banks | 29, **84**, 51, 22; 431 | 9, 21, 15, 5; 91 | pieces 3.39, computing 1.61, inputs 1.47 |
| 100 parties | 30, 51, 30, 41; 108 | 34, 47, 13, 61; 94 | **pieces 14.0**, computing 4.6, inputs 3.1, randomness 2.3, memory 1.7 |
| 33 down | 28, 40, 16, 24; 98 | 22, 20, 4, 15; 123 | **memory 44.0, pieces 35.8**, inputs 7.3, randomness 2.0 |

### Why the last ones were last

- **Under faults, the slow bank.** Its uplink [stalls for a fifth of the time](slow-downlink.md#result-and-what-stands-in-the-way). The banks of the killed and the frozen parties make the 90% late, and are not last.
- **Thirty jobs have not gained.** The inputs still take 2 s, of which 0.3 s prove the link, and no job ends before 3.7 s. The tunnel carries about 450 Mbit/s, at which the bytes alone take over 4 s. Only fewer bytes can help.
- **300 jobs and 250 banks fill the tunnel.** The last of the 300 is prepared 41 s after the submissions begin, and one slower host's bank is 10 s behind the others.
- **At 1,500 banks the event loop is the limit**, and in the last 30 s that of one gateway, which keeps the banks that chose it.
- **At 100 parties the slowest host's bank is last**, by 19 s, and the jobs then end together. A party gets about 0.7 of its 2 cores there, because the tunnel takes the rest. [That entry](many-jobs-at-a-hundred.md) has the profile.
- **With 33 down nobody is last.** All inputs are saved after 42 s. The jobs then wait for memory, and every round for the slowest of the 67, with no resource above a third.
- **The long list** waits for hops and for its slowest member's computing, with [idle links](prepared-chunks.md).

### On one machine, beside 0.5.0

One pair of `quorate-bench` runs per scenario, 0.5.0 and `3b307543`, so differences of a tenth prove nothing. The rate limit gains only on the slowest link here.

| scenario | 0.5.0, s | `3b307543`, s |
| --- | --- | --- |
| `single` | 1.75 | 1.75 |
| `burst-faults` | 3.98 | 3.76 |
| `slow-bank` at 10 Mbit/s | 2.64 | 2.87 |
| `slow-bank` at 1 Mbit/s | 6.53 | 5.65 |
| `lossy` | 2.83 | 3.09 |
| `hourly-faults` | 12.1 | 13.8; 12.4 with `5e03767e` |
