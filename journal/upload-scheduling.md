# Uploads that the receivers schedule

In 0.5.0 senders pushed, and answered slowness with further connections and copies. On [separate machines](where-the-time-goes.md), 30 jobs with one bank at 10 Mbit/s
took 15 to 31 s where the links need 9.1, 250 banks took 211 s, and a bare quorum of 67 collapsed. [The manual](../docs/design/uploads.md) has the rules that replaced that.

"Shared host" below is a machine of 32 cores with a load average of 50 to 110, and the optimized development build. Its single runs locate causes, and are not the manual's figures.

## Two small fixes first

Each offers the same submissions two per bank at a time, and then all at once. The *bare quorum* has 16 parties of which 5 are down, 26 banks, 16 jobs, 32 MiB of memory and 4 cores.
*Many banks* has 7 parties, 31 banks, 20 jobs and 24 MiB, here on all cores. One run each on the shared host; in the first four rows, other programs took over half of the 4 cores.

| version | bare quorum, s: two per bank; at once | many banks, s |
| --- | --- | --- |
| 0.5.0 | 22; 11 of 416 inputs saved after 142 | 13.4; 15.4 |
| memory by role, and no abandoned entries | 20; 44 saved | 17.0; 17.6 |
| a gateway is left only on silence or a stall | 31; 2 saved | 13.0; 16.8 |
| both | 22; 18 saved | 14.3; 23.8 |
| the scheduler, with [one gateway per client](../docs/design/transport.md#connections) | 13.4; 15.5 | |

Neither fix has a gain above the noise. Clients that timed out for lack of CPU time still dialed every party.

## The design

| part | file | replaces |
| --- | --- | --- |
| the common order | `quorate-api/src/transfer/rank.rs` | the order of arrival |
| grants, a window, a cap per source, memory | `quorate-transfer/src/transfer/grants.rs` | a share per bank, the pool, admission |
| one estimator of the uplink | `quorate-api/src/transfer/link.rs` | four route modes, the probe's padding, forwarder samples, uplink samples, the share rate |
| relays and copies | `quorate-api/src/transfer/sender/` | two senders per party, the share order |
| the client's gateway | `quorate-client/src/input/gateway.rs` | the client's own routes |

A party is a receiver of its own sender, so its disk obeys the same grants as any other and cannot hold an upload.
There are 12 durations in place of 41. One probe remains: an unmeasured link repeats 24 KiB to two peers. Without it a sender cannot tell its own link from a slow relay's,
and a relay learns of its slow uplink only after a whole upload.

| option | outcome |
| --- | --- |
| a grant before every copy | A lone job loses a round trip to the sixth peer. So a small or lone copy leaves unscheduled, within 4 MiB for all senders. |
| unscheduled first copies also under a backlog | By count, 3 MB reach a party whose link has just become slow, which is 2.5 s of it. |
| a fixed receiver window | 1 Gbit/s needs 37 MB, which is 12 s of a link of 25 Mbit/s. The window covers a fixed time at the arrival rate, and so has no feedback from queues. |
| saved inputs' copies go last at a receiver | Not built. Under lasting load every party would drop its last four elevenths and repair them, at 3 to 34 times the size. |
| the same order of banks for large inputs | By count, four senders fill every receiver's window, so six of ten uplinks idle. |
| direct copies after the first 80 KiB are fast | A traffic shaper's burst passes that. Only a lone upload relies on it; several wait for 512 KiB, which a relay forwards. |
| forwarding ranges as they arrive | Coded and dealt uploads can be split only when they are whole. |

## The slow link over real TCP

`hourly-faults --loss-percent 0`, longest wait. "Quiet" is a machine of 32 cores that ran nothing else, with seeds 1 to 3.

| version | quiet, s | shared host, s |
| --- | --- | --- |
| the small fixes | 14.3, 25.4, 18.1 | |
| a window of one round trip and 80 ms, clocked by the answers | 26.1, 25.6, 25.4 | 76.5 |
| the receiver's clock, a long-term round trip, and pacing while answers are late | | 18.5, 23.0 |
| and every range paced, without bursts | not measured | 84.3 at a load average of 150 to 190, which starved the process that forwards the packets |

**The first version passed every test of the model, and was slower than 0.5.0.** A trace of each range showed why.

- **The slow link's other direction is congested too.** Answers wait for seconds behind votes and retransmissions, so a window that they clock leaves the uplink idle, and the rate that they measure falls with it.
- **The measured round trip includes that queue.** Subtracting it made a range seem to take no time: the sender measured 152 Mbit/s, and sent 6 MB of direct copies into 10 Mbit/s.
- **Every change of the relay was a burst.** A late relay's bytes left the window, and the next connection sent a whole window at the old rate. That overflowed the queue, and made the next relay late.
- **Falling back to direct copies after several timeouts** multiplied the load on the link that had caused them. Only relays that declare themselves unfit count now.

The model in `quorate-transfer/src/transfer/tests` loses no packet and delays no answer, so it shows none of these.

With the first version on the quiet machine, `hourly` took 5.4, 5.3 and 6.1 s against 6.1, 6.5 and 6.2 s, and one job 2.36, 2.25 and 2.32 s against 2.37, 2.21 and 2.27 s.

At 1 Mbit/s on the shared host, one submission took 3.4 to 3.7 s on emulated links, 5.2 s with three equally slow neighbours, and 4.7 to 5.0 s over real TCP, against 5.5 to 9.5 s [before](bugs/slow-link-collapses-over-tcp.md).
The simulator ran 200 seeds each with PRSS, dealt and coded inputs. Seeds 1000000028, with a small memory budget, and 10000000135, whose inputs were all saved, failed; neither was traced to an upload.

**A saved input's copies first ended as soon as every reachable party had one.** A party that returned a second later then had to repair it, and one job of `tail.rs` took 3.17 times its time. They now wait 3 s.

## Memory and the window

A model that wrote none of the first version read it, and found regressions against 0.5.0. The first repair left the largest bank's memory out of the limit, so two stalled banks still blocked the others.
A second reading of that repair found no further fault in it, but no test of two of its rules. The present rules are in `ledger.rs`.

| regression | cause | rule now |
| --- | --- | --- |
| A limit of 3 MiB was exceeded by 7%, and a party without memory held three copies. | Each of three fixed parts admitted one transfer too many, and an upload counted twice although its copies share its buffer. | A transfer must fit, and a queue may use what the others leave. |
| Two stalled banks blocked those without a party, and three all large copies. | A reservation was final, and the rank gave a stalled bank the memory again. | Three banks get one transfer at any size. A bank that has exceeded a turn loses that right for 10 s, and the last quarter of the memory. |
| A copy for an unknown job stayed while its sender asked. | It was complete, and so had no turn. | It moves to the memory of slow transfers after a turn. |
| A bank's partial copies were either unbounded or evicted while their sender waited. | | The bank starts no further one until it has completed some. Eviction starts at 64 MiB. |
| Four slow senders filled the smallest window. | A receiver cannot tell them from its own slow link. | Below 64 Mbit/s, a source without a grant gets one of 32 KiB, which doubles as it delivers. |

**Such a grant at every rate was rejected by count.** Started transfers go first, so each source's head would overtake the common order, and at 100 parties these grants alone would be most of the traffic.
The bound that remains: more than four banks that each trickle 64 MiB fill the memory of slow transfers, and then keep their reservations.

## Job by job

On separate machines all 30 inputs of a bank advanced together. **The wrong guess was the window.** In the model, with all 330 inputs, the jobs were saved in order from 0.8 to 1.4 s, where the
bytes take 0.8 s, and a window of 64 MiB from the start changed that by 20 ms. The order was lost at the banks' hosts:

- A waiting process knows only its job's name, and the parties ordered by the deadline, which differs by milliseconds among jobs that are created together.
- A bank's few turns could all belong to late jobs. The parties serve those last, so every early job waited for that bank.

| option | outcome |
| --- | --- |
| a cache of all open jobs' deadlines at the bank | Not built. It needs a new request, and the first wave still has no order. |
| the name alone | A job that is due in seconds would wait for one that is due in an hour. |
| the deadline rounded up by at most an eighth of the time for inputs, then the name | Built, as `compute_rank_time`. Jobs that are created within 2 s straddle a step of 67 s in 3% of the cases, and then have two orders. |
| a hash of the name | Shell loops and `xargs -P` start jobs by their numbers, which this would reorder. So the last number counts. |

With 120 banks, ten jobs and 25 Mbit/s on every link, the jobs now get their last inputs after 5.6, 7.4, 11.4, 12.5, 14.0, 16.6, 18.7, 18.8, 20.5 and 21.5 s, with full links.

## Ramp and faults

One host with emulated links of 20 to 150 ms, with priority over its other load. One bank saves 30 inputs of 40,000 rows, once each, in seconds. Release 0.5.0 is a release build, and the others are development builds.

| case | 0.5.0 | before | after |
| --- | --- | --- | --- |
| two banks with a party, each alone | 1.2, 1.3 | 1.8, 2.0 | 1.3, 1.6 |
| its party is frozen for 2 s, from -0.2, 0.2 or 0.5 s | 2.6, 3.2, 3.1 | 2.6, 3.2, 3.7 | 2.6, 2.8, 3.3 |
| its party is killed | 1.9 | 2.2 | 2.1 |
| one of 600 banks, without a party; with a manifest | 1.7 | 4.2; 2.9 | 1.9; 1.8 |
| the last of ten banks without faults, which the host's cores limit | 2.2 | 3.3 | 2.9 |
| the same with a kill and five freezes, two schedules | 4.6, 5.5 | 4.8, 5.8 | 5.1, 5.2 |

- **A source's cap was what it had delivered**, and so only doubled per round trip. It is now the rate of the current burst. In the model that alone saves a lone bank up to 0.2 s, and 11 banks nothing.
- **A proposal was relayed through the connected party with the lowest index**, which could be the frozen one that its upload had just left. It now follows the upload. A silent gateway is also asked again.
  The last row shows no gain above the noise: each of 30 processes picks another gateway, so the next freeze hits one of them. One gateway for all would avoid that, and by count cost 0.7 s on its uplink.
- **A host without CPU time kept its clients.** At 100 parties one bank took 150 s, against 20 s in the median. Its party answered in time, and reported the other banks' copies as progress. It now declines
  once its event loop is 40% busy and heartbeats are 0.5 s late; at an ordinary party of 100 they were 0.2 s late in the 99th percentile. With one of 31 parties on a twentieth of a core,
  its bank took 10.4 and 10.7 s against 15.0 s, and the others 5 to 6 s. A link that only looks full was no usable trigger, because it did at an ordinary party for a third of the time.

## Overload

Once each, on the same host. While other programs took most of its cores, the third row had 42.8 and 88.6 s, and every client changed its gateway once.

| scenario | two per bank, s | all at once, s |
| --- | --- | --- |
| bare quorum, on 4 cores | 16.4 | 15.8 |
| many banks | 13.1 | 14.4 |
| 120 banks on 25 Mbit/s | 24.7 | 23.0 |
| `quorate-bench uneven`, whose bytes take 47 s | | 66 |

At 16 parties, a bank at 10 Mbit/s saves 12 coded inputs in 7.8 s, within their deadline of 25 s. New receipts and signatures now also extend a progress timeout.

## Tests that differ from 0.5.0

The first version had loosened several fault tests. Those of memory, eviction and frozen senders have their limits again, and `tests/routes.rs` has the cases of the deleted routing rules.
One of them found that dealt shares which left before the link was measured never counted as filling it.

| test | difference |
| --- | --- |
| `a_fast_link_gives_each_party_its_own_copy` | **A relay may forward two of 30 uploads**, where it forwarded none. The design proves the link with them. |
| `overlapping_small_bundles…` | Only the case of a constant delay has a test. A growing one is a slow link, which ranges with data measure. |
| `an_upload_that_two_parties_store_before_the_deadline_…` | It delays the third share from any sender, since another gateway delivered it in time. Its assertion is unchanged. |
| `denials_from_before_the_decision_…` | It keeps the copy from the fourth party until it has read the status, and drops the packets in transit at the restart. Those had delivered the bundle that the test needs to be lost. |
| `two_alternating_outcomes…` | Removed: outcomes now travel only toward the bank. |
| `saturated_host_has_few_turns…` | Removed with [its rule](client-connections.md#turns). |

## What remains

- **Inputs should precede the jobs' traffic.** Ranges get 35% of a connection and jobs 60%. Now that jobs start early, they delay the last input, which a whole job must follow. By count, a strict
  priority saves 0.5 s of the main job at 600 Mbit/s. It needs a bound, so that a due job does not wait for 1,500 banks. Not measured.
- **Proving the link costs 0.4 s before the first copy**, and 4 to 5 s at 100 parties, where a busy relay looks like a slow link. The party's own sending rate could prove it, but is outdated just when a link has become slow.
- **A client waits 15 s for a silent own party at 100 parties**, because `compute_fallback_deadline` scales its timeout twice.
- **Repair keeps its own scheduler.** `GrantQueue` fixes a transfer's source, and reserves its whole size. A fetch chooses a source per request, takes chunks from several, and proves losses. Sharing the queue
  would delete only `lane.rs`, since catch-up and share recovery also use `RequestWindow`. The useful step is one window for both, so that a slow downlink has one limit.
- **The estimators are not one yet:** `Link`, `ArrivalRate`, the sources' rates, `HostLoad`, `RequestWindow`, and those of the own link in the service.
- **A gateway with a fast link keeps all banks that chose it.** Its report could name its backlog, so that the last clients of a long queue move.
