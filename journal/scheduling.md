# Scheduling a burst, with and without faults

## Problem

The slowest of 30 jobs took 10.2 to 12.0 s at the [baseline](baseline.md), against a byte floor of 5.8 s. On
separate machines with faults it took 18 to 19 s. [CPU](cpu.md) covers the arithmetic and the allocator; this
entry covers the engine. Unless a row says otherwise, a figure is one burst, so differences below about 0.5 s are
noise.

## The order of layers

In strict job order the last job starts its large layers when the links are nearly done, and then needs its whole
chain of hops. Ranking each layer by a virtual deadline, `due + 200 ms per layer + 200 ms per MB of its stage`,
moves the jobs together and overlaps all their tails. The rank still depends only on the plan.

| 32 cores, emulated links | strict order, p50 / slowest | virtual deadlines |
| --- | --- | --- |
| no faults, CPU-bound | 7.18 / 10.24 s | 9.14 / 9.94 s |
| faults, later commit | 6.76 / 9.58 s | 7.88 / 8.79 s |

The p99 is the goal, so virtual deadlines are the default, at the cost of the median. `layer_rank_ms = 0` gives
the strict order. The size term keeps a 400,000-row job from delaying small ones, and the absolute deadline keeps
it from starving.

## Other settings, on the CPU-bound version

| change from 9.94 s, 1.77 GB | slowest | sent per job | peak memory |
| --- | --- | --- | --- |
| 5 shuffle stages instead of 3 | 10.04 s | 33 MB | 1.20 GB |
| committee of 9 | 9.23 s | 19.6 MB | 1.68 GB |
| memory budget of 400 MB instead of 600 MiB | 11.04 s | 24 MB | 1.25 GB |
| no transparent huge pages | 10.09 s | 24 MB | 1.76 GB |

Throughput is concurrency over latency: about 20 jobs must be in flight to fill 1 Gbit/s. A job is therefore
admitted by the peak of its remaining rounds, not of its whole stage, which halves its demand in the second half
of the sum. That change has no measurement of its own. Doubling the budget and tripling the catch-up window under
faults gained nothing (8.84 against 8.79 s).

## Page faults

On separate machines the links were nearly idle for the first 2 s of a burst, with 75% system time. The first
write to a page costs about 4 s per GB in these virtual machines. Keeping freed memory for longer gave 8.9 against
9.9 s. Touching memory while the jobs collect their inputs, and freeing it when they become due, gave 8.9 against
9.4 s, and 12.4 against 15.9 s of compute time.

## The storm after a thaw

The same faults cost 10 to 25% on emulated links and over 100% on separate machines, where a party sent 1,050 to
1,200 MB instead of the expected 560.

A thawed party is heard again by its nearest peer first. For up to 300 ms that peer was its only route, so it sent
everything through it. Each of the following changes of route repeated all its pieces, for layers that the others had
long opened. Three changes went in together: a relay is used only after 600 ms without a direct link; no piece goes
to a peer that has opened its layer; and none is relayed to a peer that lags. The same fault schedule then took
14.4 s instead of 19.2 s, with 573 MB instead of 1,203 MB.

Two smaller changes have no measurement of their own: first-hop pieces are dropped once their layer is open, and a
party's own freeze no longer inflates its hop time or expires its requests.

## The first runs on separate machines

| slowest of 30 | no faults | faults |
| --- | --- | --- |
| one 32-core machine, emulated links | 8.55 s | 8.79 and 8.85 s |
| 11 machines of 4 cores, real TCP | 9.3 s | 15.1 and 14.0 s |

Without faults the two agree. With faults exactly 7 parties respond for much of the time, and then every layer waits
for the slowest of them.

- **The machines were unequal.** The same work took 12 s of compute time on the fastest and 28 s on the slowest, which is
  7 s on its 4 cores. Without faults the slow ones are the four that nobody waits for. On one machine, the cores of the
  absent parties go to the others. Quarter-size bursts with emulated links on the same kind of machine took 11.7 to
  14.3 s with faults, which supports this as the main cause.
- **A real 10 Mbit/s link delays heartbeats**, so its party looked reachable only through relays. Each party spent 40
  to 85 MB on forwarding, about 0.5 s, against 0.4 MB on emulated links. The fix is [below](#relays-to-a-congested-party).
- **Congestion control was a wrong guess.** BBR gave 14.4 s and CUBIC 13.9 s.

[Later runs](separate-machines.md) with equal fault schedules on both testbeds found other main causes.

## Relays to a congested party

A queue or a retransmission delays a heartbeat as a cut does, so no timeout separates the two. Counting a peer
without progress as lagging would not help either: the first layers of a burst are the largest, and are sent before
any party has announced one. The rule therefore asks whether the job needs the peer. Each party finds a clique of
the link graph greedily, and relays pieces only while fewer than 2t+1 healthy members are in it. Catch-up prefers
sources that are heard directly.

In the simulator, with the links among 4 of 11 parties cut and 2,000 rows, the parties forward 0.13 MB, against 7.2 MB
when four others are dead and the relays are needed. The runs on a real 10 Mbit/s link [have their own entry](separate-machines.md#forwarding-to-a-congested-party). Dealt jobs
still relay, because a serving member may lack the shares of the current segment.

## The tail under faults

Method: every party logs when it sends its shares of a layer and when it opens one. A party counts toward the
quorum again when its shares leave before anyone has opened the layer. The machine was shared, at a load average of
30 to 100.

| cause | observation |
| --- | --- |
| slow hops | 7 parties open about 100 layers a second in 30 jobs, which is two hops of 150 ms per layer. The links are idle for more than half of the time |
| late admission | before the work ahead of the due time, the last jobs opened their first layer after 3 s and ended the burst |
| a thaw | 0.1 to 0.7 s until the party counts. It stalls the jobs only while exactly 6 others respond |
| a restart | 0.5 to 1.1 s |

The longest stall was 0.7 s. Its party had missed the shuffles of all 30 jobs, and pulled about 7 values per 50 ms,
which is near the rate of its link. Only a smaller state would shorten that.

Hops are the largest cause, and [the choice of the wire form](wire-forms.md#with-few-responsive-parties) now follows
the number of responsive parties. Three changes to catch-up have no gain of their own beyond the noise:

- A thawed party pulls the newest values at once. It used to wait 0.3 s plus three hops for pieces that its peers had dropped.
- A reconnect made every party pull all values for 1 s, although only the pieces of one peer were in doubt.
- A party that adopted a snapshot did the same, while the pieces of those layers were arriving.

The claim that only a smaller state would help was wrong; see [catch-up after a freeze](catch-up.md).

## The burst against its floors

The target is a p99 of 1.3 times the largest floor. At `a235614` it was 1.45.
The p99 had fallen from 8.87 to 4.37 s, but each step lowered the floors as well. They nearly coincided: hops 2.99 s,
bytes 3.00 s and CPU 2.77 s.

The three bind at different times. The five shuffle layers are bound by bytes (1.36 s against 0.92 s of hops), and the
selection by its 15 hops, with nearly idle links. Taking the larger of bytes and hops for each layer gives 3.5 s, which is
1.17 times the largest floor. The last job loses about 0.25 s more where the shuffle stage starts, which is bound by CPU.

| design | result |
| --- | --- |
| memory for all 30 jobs at once, before the matrices were streamed | 5.36 against 5.51 s, with 1.8 GB (one run each) |
| compute tasks ranked by layer instead of by stage, and the costliest permutation applied second; measured together, seeds 1 to 3 | the last job opened layer 19 at 4.14, 4.01 and 4.10 s, against 4.37, 4.01 and 4.24 s. The slowest job's time is within the noise |
| a fifth more pivots | a further comparison stage, which costs 0.4 s, in 0.23% of the jobs instead of 0.40% (40,000 sampled runs) |
| reading the next stage's inputs early | not built: the reads are 3 of the 44 ms per job at that point |
| direct openings in the selection | not built: 1.7 s of bytes to save 0.4 s of hops |
| not sending over each party's two slowest links | not built: it would save a fifth of the bytes, but [breaks an invariant](wire-forms.md#not-built) |

[Fewer bytes and rounds](preparation.md#indices-published-totals-and-merged-matrices) and [less CPU time](cpu.md#the-compute-tasks-after-due)
then left the hops as the largest floor. At `fd0c78a`, over 300 jobs:

| machine | p99 | ratio to the largest floor | mean of that floor | CPU floor |
| --- | --- | --- | --- | --- |
| Zen 5 | 3.40 s | **1.27** | 2.70 s | about 1.5 s, in other runs |
| Zen 3, whose processors waited 167 s in all for a busy host | 3.76 s | **1.36** | 2.71 s | 2.10 s |

**The target is still missed on Zen 3, and no floor rules it out there.** The shuffle stage has 60% of the evaluation, and all 330
of them run at once. Their CPU time, about 1 s of all cores, in place of the 6 hops that it overlaps gives an estimated bound
of 3.2 s, or 1.18 times the floor. A deployment does not share cores between parties.

| design | result |
| --- | --- |
| a third of the memory reserve, since jobs are smaller now | the same peak, and 3.99 and 4.14 s instead of about 3.3 s, on a busy machine. The shuffle's first round took 1 s |
| the shuffle's checks after its last round, when the cores are idle | not built: its operands would stay in memory, an estimated 400 MB for 30 jobs |
| sending over the slowest links last, without a timer | not built: it needs one queue across connections, and the large layers now take about as long in bytes as in hops |
| fetching each shuffled row by a prepared secret index, in one round | not built: 11 x 10^9 products per party, which grows with the square of the rows |
