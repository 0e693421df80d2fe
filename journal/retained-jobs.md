# Recovery of many retained jobs

A wiped party started every decided job in the engine at once. Admission, write dispatch and the early-message
queue each scan the started jobs, so recovery was quadratic, and the old jobs counted toward the limit of active jobs.

The party now queries its peers about a window of jobs, and starts each with their answers (`directory/backlog.rs`).

Single runs on loopback and a memory file system, on a 32-core machine with a load average of 35 to 100. The jobs are real
reports over 2 counterparties. "Before" is a release build of 0.1.0, and "after" an optimized debug build. Times count from the start.

| parties, jobs | case | version | ready | all results | peak memory |
| --- | --- | --- | --- | --- | --- |
| 4, 50,000 | wiped | before | not after 203 s | 6,327 after 203 s | 4,254 MiB |
| | | after | 17.1 s | 79.7 s | 1,030 MiB |
| | restart | before | 22.2 s | | 1,189 MiB |
| | | after | 17.0 s | | 985 MiB |
| 11, 5,000 | wiped | before | 6.9 s | 11.3 s | 652 MiB |
| | | after | 3.7 s | 12.4 s | 304 MiB |
| | restart | before | 2.8 s | | 313 MiB |
| | | after | 1.8 s | | 233 MiB |
| 4, 5,000 | wiped | after | 1.5 s | 4.1 s | 134 MiB |
| | restart | after | 0.7 s | | 114 MiB |

Release 0.1.0 wrote the first two data sets, and the current version the third.

- The window alone was slower than no window at 11 parties: 24.8 s for all results. A fetched result stayed
  active for the 3 s of its cache, and every completed write scanned the active jobs. Evicting it once it is stored gave 12.4 s.
- A first design released a job on any peer's report. Two wiped parties would then release each other's jobs without
  bound, so a job leaves the window early only when 2t peers report it as unfinished.
- What remains is linear and has a flat profile: every retained job keeps its registers, plan, blob entries and an idle engine
  job in memory, and a party is ready only after it has read all registers. A year of results needs an archive on disk.
