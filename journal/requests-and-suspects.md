# One request table and one failure detector

## Problem

Catch-up, the recovery of masks and the repair of input shares each had a window, a backoff and an order of sources. Suspects
travelled in progress reports, so an idle party sent empty reports to announce a reserved link, and the set of healthy parties
was a parameter of nine functions. Three limits said when a member lags, and three fields recorded a freeze.

## Requests

| option | outcome |
| --- | --- |
| one window for all sources, as in the old catch-up | Not built. While the other sources deliver, the window extends a slow source's request forever, so it needs a second timeout rule. |
| a window and a backoff per source, as for blobs | Not built. A value is not chunked, and its request cannot be withdrawn. At 1 Mbit/s, each of 10 sources would start with a timeout of 1 s and add a copy to the link. |
| **a window per source, and one backoff that grows while no source delivers** | `RequestTable`. It passes the unchanged tests of share repair: at most 1.25 copies over 30 KB/s to 2.5 MB/s, and a slow helper replaced within 2 s. |

A source that has failed ranks last, so a party whose own link is slow soon has one request in flight. My first version also had a
limit on the number of slow sources, which a unit test showed to be unreachable.

Copies are striped over the sources, and shares are not: a wrong share implicates every helper of any of its chunks, and
striping would make that all of them.

The blob fetcher shares `RequestWindow` but not the table, because its requests are ranges of chunks that complete in parts.

## Suspects

Heartbeats now carry the suspects, and the router alone derives the healthy parties and the standbys.

| deleted | replaced by | cost |
| --- | --- | --- |
| the test for congestion, and its relay delay of 10 s | the delay of 0.6 s for every relay that the quorum does not need | [Over TCP](separate-machines.md#forwarding-to-a-congested-party) it saved up to 61 MB of forwarded bytes and no job time, when inputs were ten times as large. I did not repeat that measurement. |
| lag limits of 2, 2 and 3 layers | 2 layers, and a handoff one layer later | none; see below |
| a standby for a reserved link, but not for a slow disk | A party that reports itself is a standby while the others are a quorum. | |
| a preparation's share of `hop_bytes` | It is coded until a job waits for it, unless that saves under 64 KiB. | more hops before due |
| a test for a peer's result in each mode | the mode's one target snapshot | |

I kept the arithmetic of the [wire form](wire-forms.md). Each of its terms has a measured gain, and the one rule that I found
(the first jobs share one hop of extra traffic) would add 30% to the bytes of 30 saturating jobs, by count.

The two commits removed 273 and 159 lines of non-test code. Moving the other timeouts into the table changed no value.

## Job times

`burst-faults` took 5.5 to 20 s on a host with a load average of 150, which says nothing. In the simulator, 7 parties on 30 Mbit/s links ran
12 reports of 8,000 rows. One party was away for 1.2 s from the due time, and two others froze as it returned. The cells are the
mean job time in seconds, for seeds 0 to 3.

| commit | the party was frozen | it was killed |
| --- | --- | --- |
| before the table (`76219ae`) | 3.84, 3.95, 3.73, 3.74 | 5.03, 5.31, 5.40, 4.06 |
| the table (`37450d5`) | 3.85, 3.96, 3.73, 3.74 | 4.98, 5.44, 5.43, 4.06 |
| before the detector (`ed332d2`) | | 5.04, 5.29, 5.34, 4.29 |
| the detector, with one lag limit of 3 layers (`2730889`) | 3.83, 3.86, 3.78, 3.79 | **5.44, 5.75, 5.47, 4.83** |
| the same with 2 layers, seeds 0 and 3 | | 5.25, 4.16 |

**I had assumed that the third layer makes no difference.** With it, a committee counts as degraded later, and sends coded layers for longer.
