# The baseline

The tag `baseline` is commit `8d8b36f`. It is the first commit on which a fresh clone was seen to pass
`cargo test --workspace` and to run the full-size demo correctly. Speed work is measured against it.

The figures below were taken nine minutes earlier, at `7a11421`, on an otherwise idle 32-core EPYC virtual
machine, three runs each with different seeds. The commits between the two leave the engine alone, and speed up
the machine's gathers. [A later entry](top-of-the-hour.md) times the tag itself,
alternately with the current code.

| scenario | job time | sent after due | CPU after due | peak memory |
| --- | --- | --- | --- | --- |
| `single`, 2 jobs per run | 3.29 to 3.91 s | 33 to 35 MB | 0.79 to 1.11 s | 258 to 272 MB |
| `burst`, slowest of 30 | 11.98, 10.40 and 10.18 s | 24 MB per job | 0.78 to 1.05 s per job | 1.46 to 1.50 GB |

The floors of the burst were 5.75 s of coded bytes, 8.1 to 10.8 s of CPU and 1.9 to 2.6 s of hops. So the
first bottleneck was the CPU, and not, as had been expected, the links.
