# The default committee size

## Problem

A committee has 7 to 11 of the 11 parties. A smaller one sends fewer bytes, but each hop waits for the 7th of fewer
members, and a fault needs a handoff before the job continues.

## Measurements

`quorate-bench SCENARIO --committee-size M` with seed 1, on 32 threads of a Zen 3, at commit `1512429`. Rounds in
the same position have the same links. Other tenants loaded the host during most of these runs: the default `single`
took 4.21 and 3.49 s, against 3.98 and 3.30 s on a quiet host. A `*` marks a figure from a quiet host, so it has an
advantage. Bytes are means over all parties, standbys included.

| committee | `single`, 2 rounds | sent | `four-down`, 2 rounds | slowest of `burst-faults`, 1 round | sent per job |
| --- | --- | --- | --- | --- | --- |
| 7 | 5.28, 5.03 s | 12.7 MB | 5.20, 5.84 s | | |
| 8 | 5.32, 4.78 s | 15.0 MB | 5.26, 6.06 s | 10.24 s | 15.8 MB |
| 9 | | | | 10.28 s | 16.0 MB |
| **11** | **4.21, 3.49 s** | 24.6 MB | 5.57, 5.13 s* (`cca4685`) | 9.72 s* | 15.8 MB |

Without faults, at `cca4685` on a quiet host, the slowest of 30 jobs took 8.39 s with a committee of 8 (one round),
and 8.24 to 9.18 s with 11 (ten rounds).

## Choice

All parties. One job is 1.1 to 1.5 s faster than with 7 or 8, and only that size comes near 4 s. In a burst, with or
without faults, these runs do not separate the sizes: the differences are within the noise of the host. Under the
faults of `burst-faults` a small committee saves no bytes, since it grows by handoff while the full one shrinks to
the parties that respond. A committee of 7 or 8 suits a consortium that pays for traffic: without faults it sends
52 or 61% of the bytes.

## Other defaults, in the same runs

| `single`, 2 rounds | job time | layers | sent | CPU after due | peak memory |
| --- | --- | --- | --- | --- | --- |
| **default: 3 shuffle stages** | 4.21, 3.49 s | 23 | 24.6 MB | 0.79 s | 113 MB |
| `--shuffle-stages 5` | 5.18, 4.33 s | 27 | 36.1 MB | 0.88 s | 91 MB |
| `--set engine.coding_threshold_bytes=8000000` | 3.08, 2.75 s | 23 | 74.5 MB | 0.96 s | 116 MB |

Five stages lose in everything but memory. Direct openings save 0.7 to 1.1 s for three times the bytes; see
[wire forms](wire-forms.md).
