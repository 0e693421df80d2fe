# The top-k algorithm for each cluster size

## Problem

The shuffle applies t+1 permutations, and with dealt randomness every shared bit of a mask or an input
takes a byte. The radix select opens 104 MB in 80 rounds at any size.

## Choice

The creator's client estimates a party's traffic for the radix select and for each shuffle network, and
takes the least. The choice is part of the specification. With PRSS it is always the shuffle
(`top-k.md`).

The estimate is `3 x input bytes + factor x opened bytes + 2 MiB x rounds`. The factor is 6 for integers
(counted) and 12 for bits (143 MB sent for 11.8 MB opened at 16 parties).

The first estimate counted input bytes once. It kept the shuffle at 31 parties, where a party would
store about 190 MB of input shares per job against 7 MB, so 30 jobs would not fit the test machine's
disk. Inputs are uploaded by one client, written and retained, hence the weight of 3.

## Measurements

One run each of `quorate-bench single --parties N`, with `--radix-select` or `--shuffle-stages 7` for
the option that was not chosen. Those two ran on a shared machine. Figures are per party.

| parties | algorithm | job time | input shares | sent after due | CPU after due |
| --- | --- | --- | --- | --- | --- |
| 16 | shuffle with 3 stages (the PRSS default; loaded machine) | 9.3 s | 275 MB | 143 MB | 2.1 s |
| 16 | **shuffle, network chosen** | 11.0 s | 69 MB | 184 MB | 2.5 s |
| 16 | radix select | 18.0 s | 5 MB | 507 MB | 4.6 s |
| 31 | shuffle with 7 stages | 17.6 s | 131 MB | 346 MB | 5.2 s |
| 31 | **radix select** | 21.0 s | 8 MB | 563 MB | 6.8 s |

At 31 parties the choice is a trade-off. The shuffle is 3.4 s faster after due, but each bank uploads
131 MB per job, and a week of hourly jobs keeps 22 GB at each party against 1.4 GB. The shuffle was not
measured at 64 or 100 parties.
