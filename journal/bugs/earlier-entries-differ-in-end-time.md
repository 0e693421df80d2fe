# `finished_at` of a job that release 0.4.0 archived can vary (open)

**Found by** a model testing the core.

**How it showed.** After an upgrade, `finished_at` of 3 jobs alternated between two values, 0.015 to 4.5 ms apart. Other jobs of 0.4.0 moved once, at the upgrade.

**Cause.** Release 0.4.0 showed the earliest time of the answering parties, which varied from one status to the next. The decided time replaces it at the upgrade.
That release also archived a job whose supporters had different times. Each party stored the (t+1)-th earliest time of its own certificate, and deleted the register.

**Options.** None was built.

| option | result |
| --- | --- |
| the median or the maximum of a quorum's times | It also depends on the quorum. |
| a time that derives from the plan, for all such entries | It is stable, but wrong by the job's duration, or by that of an outage. |
| a further agreement for each such entry | An archived group takes no votes, so this needs a new kind of register, with its own deletion and handover. |

**Test.** `differing_end_times_of_an_entry_give_one_finished_at` in `scenarios/earlier_archive_entries.rs`, which is expected to fail.
