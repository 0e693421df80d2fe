# A party was ready after a restart, but lacked a job's dealings

**Found by** a model that searched for stalls. Another isolated it from the parties' debug logs and in the simulator.

**How it showed.** Five of 16 parties restarted in turn, each a second after `/readyz`. After the [earlier fix](rolling-restart-repeats-layers.md), about one job in ten still had four epochs, and took 3.3 to 3.8 times its no-fault time.

**Causes.** Each left a ready party unable to compute, so the next stop took the quorum.

| cause | fix |
| --- | --- |
| A party that synced just before the job was due had no running job to rejoin, although it lacked the claimed segments and bundles. The job started again from its inputs. | It also rejoins the jobs that were open: while it lacks a claimed correction of a dealer that it does not hear, or any in the job's first 3 s. |
| A restarted party asked only for the parts that it had activated. A claim of further parts then had too few holders among the ready parties. | A lost correction is requested with its later parts. |
| It asked for nothing of a segment if one correction had just arrived, as from another restarted party. The timeout that repairs this starts anew with any dealing of the job. | After one known loss, it queries every segment once, and again at its claim. |
| A party that was past an epoch's base dropped the first corrections for it, and waited for the same timeout. | After an epoch change, it queries the missing dealers at each claim. |

No timeout was added. In 40 simulated schedules, the mean time of a job of 4.4 s fell from 7.8 s to 6.0 s.

**Rejected.** Waiting for all corrections of open jobs: a busy cluster postpones those on purpose, so a restart could stay unready until their deadlines.

**Tests.** `a_party_that_restarts_around_the_deadline_is_ready_only_once_it_can_compute`, and the tests of losses and queries in `pool/corrections.rs`.

**Cost.** A party that restarts while a dealer of an open job is down becomes ready only after that job's epoch change, about 3 s later at 16 parties. That wait is [limited](open-jobs-block-readiness.md) to 6 s per 16 parties.
After a lost correction, a later part can be sent twice.

**Still open.** Only its dealer can repeat a claimed correction, so a stop that does not wait for the previous party's `/readyz` can cost an epoch each time.
`a_job_continues_while_restarts_do_not_wait_for_readiness` is an expected failure, with 24 restarts. Storing the segments was [rejected](rolling-restart-repeats-layers.md) for bundles, and the same objections apply.
A paced stop can still cost one epoch, if it hits a dealer just as a claim without the restarted party is decided.
