# The hourly load at 100 parties

## Problem

On 100 machines of 2 cores, 3,000 submissions at once gave no result. With the tournament and uploads through the bank's own party,
one bank still had none of its 30 submissions saved after 70 s (development build). In 50 s its party received 890 MB and stored 8 MB.
Its event loop stalled for up to 1.5 s, so its clients dialed all parties, which added to the load.

## Causes

| cause, per party at n=100 (counted) | change | afterwards |
| --- | --- | --- |
| An offer named 100 blobs. A claim of 48 offers had 168 KB, and went to each peer at least twice: 33 MB per job. Every announcement repeated the offer. | An offer names the header. The dealer tells each party its own blob. Announcements are batched. | 1.7 KB per claim |
| 100 key agreements per opened bundle | The keys are derived once. | 1 per part |
| 67 receipt checks per input, on the event loop | 17 parties check a relayed input, and none checks one that it already votes for. | at most 11.4 |
| up to 198 vote messages per register | one batch per 67 ms, after a burst of 6 | 1,500 per second in all |
| Clients bypassed their party after 0.6 s: 300,000 connections, and every share twice. | Timeouts grow with n. | 15 s |
| Senders could have 3.2 GB in flight to a party that reserves 256 MiB and drops the rest. | a window of 128/n MiB | 128 MiB |
| A share that was 0.4 s late was repaired at 34 times its size. | Repair waits while uploads arrive. | |

The changes were measured together, one run each, so no time can be given to one alone. One job fell from 367 to 243 MB received,
which only the first row can explain. On the machine that was sampled, all 30 submissions were saved in 35 s. [That table](earlier-figures.md#100-separate-machines) has the waits.

In the run with the power loss most banks needed 28 to 40 s, but nine needed 50 to 110 s. Jobs were due by then, and probably took their parties' CPU time.

## A bank at 10 Mbit/s among 16

A link counted as slow by the rate of one copy, which says little when ten are sent at once. It is now the rate of all copies.
With that and the transport's reservation of the link, the submission of `slow-bank --parties 16` fell from 17.1 s (one run,
development build) to at most 3.7 s (two runs, release build). The floor for all copies is 2.8 s.

## Fewer dealers: built and reverted

All n parties deal a segment, and a claim uses 2t+1 dealings. Extracting from 90 of 100 dealers would save 40% of the dealt bytes, but each claim would
depend on 90 dealers, and the stock would be dealt again once 11 fail. It was built [later](dealing-parts.md).

Commit `29505db` instead let 74 parties deal, and the others after a timeout, for 26% on paper. A party then dealt 180 MB per job in the run
with the power loss, against 170 MB in the earlier run without faults. The runs are not comparable, but they show no gain. One of three `chaos` runs
at 16 parties with it stalled for 75 s after dealers failed. The cause was not found, and the commit was reverted.

## Ten times the capacity

`quorate-bench overload` compares the saved inputs per second of a burst with those of ten times as many within the same time.
The first three rows had 16 parties on 8 cores that compilers shared, at a load average of 180 to 270. Each row is one run.

| version | jobs | inputs per second: burst | tenfold load | failed submissions | CPU s per client |
| --- | --- | --- | --- | --- | --- |
| before | 5, then 50 | 22.2 | 10.0 | 0 | 0.46 |
| before, under `perf` | 4, then 40 | 14.3 | 1.8 | 365 of 600 | 0.59 |
| submission turns | 4, then 40 | 11.1 | 24.0 | 0 | 0.16 |
| the same, on a quiet machine of 32 cores | 10, then 100 | 90.0 | 115.0 | 0 | 0.08 |

The parsing turns gave up after 1.5 s, so all processes ran at once, and a party's event loop stalled for up to 4.8 s. Its clients then dialed
all parties. Handshakes and the timers of those connections, the link emulation's included, kept the parties starved: one received almost no range for 100 s.

A process now takes a turn before it connects, and sleeps without connections until then. A fixed limit would have to exceed the usual 30 jobs, so it
falls from 64 to 6 while four yields take over 25 ms. The price: a host that other programs saturate also submits only 6 at a time.
The third row also has the [adaptive silence timeout](slow-dealers.md), so the turns were not measured alone. The burst includes
the latency of one submission, so a ratio above 1 is no gain from overload.

The simulator's test compares the times of whole bursts. Its first version compared the time until the first 24 inputs of 4,000 rows were saved, and
failed: 7.04 s under tenfold load against 5.85 s. The cause was [a delay of votes](bugs/vote-delay-of-saturated-quorum.md). That load cannot run to its end there, because simulated clients time out after 10 s.

## Power loss at 33 of 100 machines

Four runs of `7390c15`; [That table](earlier-figures.md#100-separate-machines) has their waits. Most banks had saved their inputs after 27 to 50 s,
but the slowest of a run needed 77 to 136 s.

- **One run had no result.** Its parties had been killed and set up again on machines that had run two loads, and its logs were not kept. The
  deployed defaults need every bank, so one bank that never submitted would explain it. So would a stall. The same schedule on new machines gave all 30 results.
- **One run paused for 63 s.** The bare quorum needed a party that had received only 60% of the uploads. It recovered those shares at 34 times their size,
  6.7 GB in all. The first job should have needed only its own shares, and why it waited about as long as for all of them is not known.

[Later runs](bugs/hundred-parties-without-result.md) give likely causes of both.

## Dealt bytes under overload

Thirty jobs at 31 parties took 146 to 230 MB each, and one job about 110 MB. The simulator showed two causes. A receiver's timeout made the dealer
repeat a correction that was still queued. Load also made most parties suspect, so every dealer dealt all parts.

The table has the MB that 16 simulated parties together deal per job of 1,000 rows, with one seed. One job without load takes 34.2 MB. Corrections that
are cancelled in the queue count too.

| changes, each on top of the last | 6 jobs, links of 1 Mbit/s, tasks up to 0.1 s | 6 jobs, tasks up to 0.6 s |
| --- | --- | --- |
| every query repeats the correction, which approximates the earlier code | 107.1 | 42.7 |
| A query is answered behind the correction. | 67.0 | 42.3 |
| Suspicions count only if the others are a quorum. | 38.7 | 36.5 |

The last two rows also waited for spare dealers while jobs competed. That was dropped, because it puts a timer into a due job, and without it the last row has 39.7 and 36.5 MB.

The test runs four jobs on the slow links. Repeating on every query, they repeat 891 of 4,476 corrections and deal 43.9 MB each. They now repeat none, and deal 34.2 to 34.5 MB with five seeds, like one job alone.

## Mass suspicion on real processes

Twelve jobs at 31 parties on a host with a load average of about 160 still took 204 MB each (one run, development build). The parties' logs often counted only 2 to 12 healthy parties.
One blocked party then started an epoch, preparations were replaced up to seven times, and new jobs skipped packing. All three now ignore suspicions if most responsive parties are suspected.

`quorate-bench hourly --parties 31 --seed 7`, release builds on 32 cores without other work. The second commit has all changes of this section and the last, which were not timed separately.

| commit | wait, s | CPU floor, s | MB per party and job | CPU s per party and job | virtual CPUs' wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| `36ba1b72`, one run | 56.6 | 52.1 | 115 | 2.07 | 26 |
| `26c3895c` | 42.4, 59.7, 44.0 | 37.6, 51.3, 39.0 | 87, 110, 86 | 1.65, 2.11, 1.69 | 51, 114, 29 |

An earlier run of the packed preparation took 42.7 s and 106 MB, so the gain in time is not established. **The targets of 30 s and 65 MB are missed**, and a disturbed host still raises the cost.
The wait is bound by CPU time, whose profile is flat: the largest computation has 6%, and the kernel 32%. So the bytes have to fall. One party's messages in a lone job of 88 MB:

| part | MB | floor of this design |
| --- | --- | --- |
| corrections of the due job | 32.2 | the same: one byte per gate's mask |
| bundles and openings of the packed preparation | 18.9 | the same |
| inputs, and the own client's upload with the list | 14.4 | the same, unless the inputs are packed |
| openings of the due job | 21.3 | about 12, if every layer is coded |
| heartbeats, progress, registers | 1.3 | |

That floor is about 79 MB. Batching messages could save at most 1.3 MB, so it was not built. Neither were packed inputs or a cheaper path for 2t+1 parties.

With 10 of 31 parties down, one job took 1.12 times its no-fault wait if they failed before its creation (`slow-disk --sync-delay 0s`), and 1.41 times its job time if they failed during it (`hundred`).
These are single runs of a development build on a busy host, before the change above. In the first case a party received 253 MB.

## Pauses of whole processes

The simulator has one cause of the further bytes on a disturbed host. A job of 1,000 rows at 16 parties deals 34.2 MB, also if every task takes up to 0.3 s.
If each process also pauses for up to 1 s, about a third of the time, it deals 40.7 MB. The first parts are the same, and the other 19% are all [further parts](../docs/design/dealing.md#parts).

Until it resumes, a paused dealer looks like a failed one. Saving those bytes means waiting for it, which makes a failure cost that much longer.
`pauses_of_all_parties_add_no_dealt_bytes` is the expected failure. It has no packed preparation, which 31 parties can also repeat.

## Many banks at one instant

Thirty jobs of 250 banks [had not finished](../docs/performance.md#many-banks) on one machine. Neither the simulator nor smaller runs show a cause in the protocol.

| 250 banks, one run each | jobs | wait, s | CPU floor, s | per job |
| --- | --- | --- | --- | --- |
| simulator, 4 parties, 8 rows | 1 | 3.50 | | 3,430 messages |
| | 30 | 3.54 | | 2,251 messages |
| release build on 10 cores, 11 parties, 4,000 rows | 1 | 3.8 | 1.7 | 14.1 MB and 1.2 CPU s per party |
| | 8 | 15.6 | 12.8 | 14.7 MB and 0.9 CPU s per party |

No simulated submission was repeated. `hundreds_of_banks_submit_to_six_jobs_in_the_time_of_one` keeps it so. The real wait follows the CPU floor, which is 45 s for 30 jobs of 40,000 rows on 32 threads.
The run with 7,500 client processes was not repeated, so a limit of the transport that only so many connections reach is not excluded.

## Still open

- Only the command line takes turns. `hourly --parties 31` once failed at a load average of 280, and was not repeated at that load.
- The [promise check](promise-check.md) found a miss of P3 at 16 parties, and submissions that a slow link delays for minutes at 31.
