# Short jobs miss P3 at the seal of a change of the parties

This bug is open.

**Found by** the project's fault run, `quorate-bench chaos --change-parties`. A model compared each miss with the parties' logs.

**How it shows.** With `--seed 27182 --jobs 9`, a run with ten changes had five misses, and each of them met a seal. So did all six misses of three runs with the options of CI's short run.

| the job at the seal | what it waits for | from due to the result, s | no-fault time, s | test |
| --- | --- | --- | --- | --- |
| Its deadline is near, and a bank is absent. | The new parties postpone the first deadlines, so that interrupted uploads can be repeated. A deadline at their start passes 5 s later. | 3.7 to 7.0 | 0.5 to 2.2 | `a_job_whose_deadline_meets_a_change_takes_at_most_three_times_its_no_fault_time` |
| Its last input follows. | The new parties have their PRSS keys about 1.5 s after the old ones report. The earlier inputs then have to be reshared. | 1.9 to 2.8 | 0.5 | `a_job_whose_last_input_meets_a_change_takes_at_most_three_times_its_no_fault_time` |
| It runs, or has just ended. | It ends on time at the old parties, but they answer `Moved`. The new ones decide its outcome and reshare its result, which took 2.1 to 4.5 s. | 4.3 to 6.3 | 0.5 to 2.0 | `a_job_that_runs_at_the_seal_takes_at_most_three_times_its_no_fault_time` |

**The misses of over 20 s** are from an earlier run of that seed on a saturated host. Two jobs of 0.45 s were due less than a second before a seal. The last storage outage
took the quorum 4 s later, for 10 s. Two report sets took 21 s, among four slow links and stalled event loops, and then met a seal. Those were not isolated further, and did not recur.

**Why it is open.** No fix was built. The shortest jobs of that run may take 1.35 s, and the handover alone takes about as long, so shortening one of the three waits removes no class of misses.

| option | objection |
| --- | --- |
| The old parties keep releasing the results of their jobs. | Only the next epoch knows which keys are still valid. A client also has the connections of one epoch only. |
| Postpone only the deadlines of jobs with an interrupted upload. | The new parties learn of one only when its client has followed the change, about a second after their start. Deciding earlier refuses timely inputs. |
| Seal only while no job is nearly due. | Under continuous load there is no such time, and a last input is unpredictable. |
| Let every job end in the epoch that created it, and use both epochs at once. | This would remove the pause, but replaces the handover, and series still have to move. |

Until then, CI's second `chaos` run changes the parties with `--expect-seal-pause`. That accepts a miss of P3 only if the job has its result, exceeds its limit by at most 10 s,
and was running at a seal or became due within 10 s after it. The run takes about 100 s, of which 40 are references, and uses 1.5 cores, so it runs beside the first one. Seeds 1 to 4 passed on an idle machine, each with two changes and no miss.
