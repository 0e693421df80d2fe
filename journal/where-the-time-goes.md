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
