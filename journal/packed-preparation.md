# The conversion mask in a packed preparation

## Problem

With dealt randomness a gate costs each party about 1.54 bytes: 1.04 for its mask, 0.37 for its opening, and its zero. At 100 parties the conversion
has 1,463 gates per row, about half of the job's traffic. About 1,150 of them only add up the dealers' integers.

## Where the packed stage gets its randomness

| option | outcome |
| --- | --- |
| Packed layers in the due job. | Not built: a layer would need 81 parties, and could not use the lead time. |
| A pool of packed segments for the preparation. | Not built. It needs a second claim, epochs, and checkpoints with private packed masks. |
| **In the dealers' bundles.** | Chosen. The one claim fixes every opened value and the result is public, so the stage runs like a preparation with PRSS. The price is a dealer for each member of the packed quorum. |

The machine needs no notion of lanes: it gets the party's share of the opened lanes in place of an opened value. The compiler's second layer per round
multiplies a sharing by such a value, which adds k-1 to the degree each time. So the stage takes 10 to 13 rounds.

## Counts

Gates per row of 40,000, from the compiled stages. The packed ones include the 122 unpacked bits.

| parties, lanes | unpacked conversion | packed stage | bytes per packed gate | conversion after it |
| --- | --- | --- | --- | --- |
| 16, 2 | 585 | 494 | 0.82 | 226 |
| 31, 4 | 925 | 783 | 0.46 | 226 |
| 100, 8 | 1,463 | 1,145 | 0.33 | 226 |

The conversion first had 311 gates, because it opened each total's bit in the adder and again to store it. The sample's indices take six rounds anyway,
so the adder now takes five and opens each bit once. That alone took 31 parties from 94.7 to 90.9 MB.

## Traffic

`quorate-bench hourly --jobs 1 --parties N --seed 7 --set engine.packed_lane_count=K` at `ac2a2893`: single runs of a development build on a shared machine, so the waits are rough.

| parties | lanes | received, MB | peak memory, MB | wait, s |
| --- | --- | --- | --- | --- |
| 16 | 1, 2, 3 | 102, 101, 92 | 236, 187, 178 | 4.5, 4.5, 4.5 |
| 22 | 1, 3 | 111, 94 | 301, 176 | 5.6, 4.9 |
| 31 | 1, 4 | 111, 91 | 255, 189 | 7.3, 6.4 |
| 31, `hourly-cold` | 1, 4 | 110, 92 | 276, 191 | 7.4, **9.6** |

At 16 parties two lanes save nothing, and three need 15 parties, so that size stays unpacked.

## Release builds

The same commit on an idle machine with 32 cores, alternately with and without packing. One job at 100 parties, three runs each:

| lanes | wait, s | received, MB | CPU, s | peak memory, MB |
| --- | --- | --- | --- | --- |
| 1 | 19.2, 14.0, 14.3 | 193, 187, 187 | 7.2, 5.6, 5.7 | 356, 379, 379 |
| 8 | 11.6, 11.7, 11.6 | 127, 127, 128 | 4.8, 4.8, 4.7 | 296, 288, 296 |

The aim was 112 MB, 0.55 times the wait and 0.45 times the CPU time. All three are missed.

Thirty jobs at 31 parties followed in each run, within a limit of 130 s for both. Only one packed run ended in time, with a wait of 42.7 s, 106 MB per job
and a peak of 1,481 MB. The limit cut off the other five, so that load has no comparison. [Overload](overload.md#mass-suspicion-on-real-processes) has later runs and likely causes of the further bytes.

## Faults

At `36ba1b72`, 22 processes ran 14 reports of 16,400 rows. In 12 of them, seven parties were killed, frozen or wiped before, during or after the preparation, or all were restarted.
All results were exact, 3 to 10 s after the last submission started. The two runs without a fault took 5 and 7 s.

`quorate-bench chaos --parties 16 --jobs 3 --seed 3` ran twice with and without packing, side by side. Other work saturated the host's cores, and no result was wrong.

| `--duration` | episodes | violations of Timeliness and Resumption, one lane | two lanes |
| --- | --- | --- | --- |
| 150s | the packed run had a rolling wipe more | 27 | 47 |
| 200s | equal | 1 | 0 |

So such violations occur without packing too. These runs do not show whether packing adds to them on an overloaded host.

## What failed

- **A lone cold job on idle links waited longer**, for the 12 rounds of its preparation. The first open job now waits up to 2 s for a submission, and stays unpacked if one arrives.
  `hourly-cold --jobs 1 --parties 31` fell from 10.1, 10.5 and 10.2 s to 7.8, 7.7 and 7.4 s, and rose from 94 to 114 MB (release builds of `36ba1b72` and `26c3895c`, alternately).
- Leaving a started packed generation at the first submission avoids that delay, but races with the claim. One such run dealt the conversion's segment twice, and took 214 MB.
- In a simulated run, 12 due reports had memory for one preparation, and each waited for its packed rounds in turn. The first due job in the order no longer starts a packed generation.

## Counted, not built

| idea | gain at 100 parties | why not |
| --- | --- | --- |
| Propagate the carries in the packed stage, and unpack 61 bits. | about 2 MB | 7 to 10 more rounds. |
| 11 lanes | about 3 MB | It leaves a slack of 13 parties instead of 19. |
| A fixed timeout for the fallback | | Overload would make every queued job fall back, which adds load. The timer runs only while 2t+1 parties wait for the others. |
