# The last attempt stranded a needed party, and two smaller faults

**Found by** a model that read the engine. None was seen on real processes.

| fault | effect | fix | test |
| --- | --- | --- | --- |
| With no party absent, a failed check or wrong masks in the eighth attempt were final at the party that saw them. | With fewer than 3t+1 parties the others can need that party, and a failure needs t+1 reports. So the job neither finished nor failed, also after the fault. | The party [repeats the attempt](needed-faulty-party-stops-attempts.md), and reports that it is contradicted. If all parties see the error, t+1 reports fail the job as before. | `failed_check_of_one_of_2t_plus_1_parties_is_final_only_after_t_plus_1_reports` |
| That report was never withdrawn. | Transient faults of t+1 parties, at different times, failed the job. | A later snapshot withdraws it. An error of the program has none, so it still fails the job. | `party_is_no_longer_contradicted_once_it_has_a_later_snapshot` |
| The timer that replaces an open job's randomness counted the party's own freeze. | After a freeze, the party asked at once for an epoch or a generation. | It shares the pausing stopwatch of the timer for slow dealers. | `timer_pauses_during_a_freeze_of_this_party` |

**Rejected.** Restarting the timer after a freeze: on an overloaded host it might never expire.

**Cost.** With fewer than 3t+1 parties, a job whose checks always fail ends one announcement later.
