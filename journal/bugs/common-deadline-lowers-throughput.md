# Jobs with one deadline closed five times slower, and flooded the log

**Found by** a model testing 1,500 banks.

**How it showed.** At 4 parties, 300 jobs had one deadline. After twice the CPU time that they need one by one, 9 to 125 had ended. Each party had up to 1.8 GB of memory, and logged about 1 GB a minute.

**Cause.** Every due job opened one register per bank at once, up to the limit of 262,144. One pass over them outlasted the voting timers, which then repeated every vote and started ballots.
Each proposal beyond the limit was refused, logged and repeated on every tick.

**Fix.** A job opens registers only within a window of 8,192 undecided ones. The others wait in the order of their deadlines. A refusal is logged once per job and attempt, and the window paces its retries.

- The fast ballot needs each party's own permission, and the windows of two parties can differ. A party therefore proposes the end of every register that is already open, also outside its window.
- The first job in the order never waits, because an end that peers cannot verify needs their own proposals.
- The window counts registers, not jobs, so a job that waits for its predecessor's plan takes none of it.

The first version admitted two windows: one when the party's own clock had passed the deadline, and another when its peers' had, before the next count. The test found that.

| run, development build, load average above 100 | jobs ended | CPU s per party and job | one job alone | peak memory | log |
| --- | --- | --- | --- | --- | --- |
| first version, stopped after 210 s | 268 | 0.20 | 0.15 | 332 MB | under 1 MB |
| final version | 300 in 135 s | 0.15 | 0.09 | 580 MB | under 1 MB |

The tester had measured 0.12 for 300 jobs, four at a time. The rest of the gap was not isolated, and no smaller window was tried. A saturated host may still outlast the timers with one window.

**Rejected.** One register for all absent banks of a job would remove the work, but changes the agreement and the stored registers. Longer timers would delay every contested closing.

**Tests.** `jobs_with_one_deadline_wait_for_a_window_of_registers_and_all_close` saw 30,060 undecided votes without the fix. `a_bare_quorum_closes_the_waiting_jobs_after_a_restart_with_a_full_window`
guards against a deadlock of the windows. They replace a test that only compared two constants.

**Cost.** A job beyond the window waits for an agreement on earlier ones. With 11 banks, that takes over 680 jobs that close at once.
