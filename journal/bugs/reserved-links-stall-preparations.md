# All parties reserved their links, and due jobs never got a preparation

**Found by** the project's fault run, `quorate-bench chaos --seed 880217`. A model isolated the causes.

**How it showed.** After a split of the network, four links became slow. Jobs of 2 s then waited for about 80 s, until the slow links were healed.
Every party reported itself as slow, and the waiting jobs had no preparation claim. A copy of the harness that started at the split, and logged
the state of each due job twice a second, repeated it in 4 minutes. On a saturated host all parties reported themselves even without a fault.

**Causes and fixes.**

| cause | fix | test |
| --- | --- | --- |
| A party took its link for congested when most peers were not *punctual*, which included being healthy. A congested party suspects itself, so a majority of suspects congested all others, for as long as banks submitted. | Only the delay of the heartbeats counts. | `peers_that_reserve_their_links_do_not_congest_this_one` |
| A reserved link paused the spare bundles of a due job, like those of open jobs. The job then waited for a dealer on a slow link, whose bundle never reached 2t+1 holders. | Spare bundles of a due job have an urgency of their own, which only a standby pauses. | `a_due_job_fetches_its_spare_bundles_over_a_reserved_link_that_the_quorum_needs` |
| The silence of a cut counted as congestion, so a split reserved fast links for 20 s beyond its end. | A peer that falls silent without a queueing delay is not counted. | `a_cut_counts_as_congestion_only_until_the_peers_are_silent` |
| Without a quorum, every near forwarder fails. The sender remembered that, later probed only the slow peers, and took their rate for its own. | The route is chosen anew when a quorum returns. | `no_failure_during_an_outage_affects_the_route_after_it` |
| A blob was fetched from any holder that did not report itself, also from a distant one, or one that the others had found slow. | Healthy, near holders come first. | `a_needed_blob_is_requested_from_a_healthy_and_near_peer` |
| A party whose link had recovered stayed a standby for up to 20 s, and a party with 0.6 s of latency computed in its place. That is just below the timeout for a late piece. | A distant party replaces no standby, and an upload that measures a fast link ends the reservation. | `a_distant_party_does_not_replace_a_near_one_that_reports_itself`, `a_party_computes_again_once_an_upload_shows_that_its_link_has_recovered` |

The split and the four slow links of that seed, on 8 cores, in one run each:

| fixes | concurrent jobs | late jobs | longest job, s |
| --- | --- | --- | --- |
| none | 30, which saturate the cores | 6 | 91 |
| the first two | 9 | 5 | 9.8 |
| the first five | 9 | 0 | 7.1, which includes the split |

With those five, six rounds of slow links with another seed had two late jobs, which showed the last cause.

**Wrong guesses.** The late jobs ended just after a storage outage, but only because that follows the healing of the links. The job that "never ended" at layer 0
was a [wrong status](status-behind-its-commit.md), after which the harness no longer asked for its result.

**Rejected.** A shorter reservation, which would let one job's traffic delay a slow bank's next submission.

**Cost.** A reserved link that the quorum needs also carries spare bundles. A slow bank's party joins jobs between its uploads if the quorum would otherwise need a party
that is over 3 times as far away. The request for a blob has one more urgency.

## What remains

Whole runs with all fixes, on a shared host. The default load of 30 jobs saturated it, so that run says little about P3, and ended before the split. No result was wrong.

| options | cores | longest no-fault time, s | violations |
| --- | --- | --- | --- |
| `--seed 880217` | 18 | 25 | 3; the harness took 35 s to start its faults, and meanwhile did not ask for jobs that had failed on time |
| `--seed 880217 --jobs 9` | 9 | 4.7 | 3 of P3: two jobs that had failed on time while the harness did not ask, and one at 3.7 times, just after four restarts. None in the split or with slow links |
| `--seed 31415 --jobs 9` | 8 | 8.6 | none |
| `--seed 27182 --jobs 9 --change-parties` | 9 | 5.3 | 19 of P3; two jobs of 0.45 s took 19 and 22 s, in the last storage outage |

Later runs found [a contested closing](contested-register-waits-for-slow-party.md), which is fixed, and [the pause at the seal](pause-at-the-seal.md). They also showed two faults of the harness.
It did not ask for the outcome of a job while it held that job's submissions, and it could miss a wipe that started while it counted an input's copies.
All had 12 cores, and a release build with debug logs and without LTO. No result was wrong.

| options | closing fixed | cores shared | longest no-fault time, s | violations |
| --- | --- | --- | --- | --- |
| `--seed 27182 --jobs 9 --change-parties`, with LTO | no | yes | 4.3 | 5 of P3, each at a seal |
| `--seed 880217` | no | yes | 7.3 | 2 of P3 at 3.1 times: one among 28 due jobs, and one whose closing met a repeated submission |
| `--seed 16180` | no | at a load of 250 | 33 | 10 of P3, 110 s after the last fault |
| `--seed 880217` | yes | at a load of 500 | 13 | 26 of P3, also long after the last fault; not examined |
| `--seed 880217` | yes | no | 5.1 | 1 of P3 at 3.7 times: a submission met the deadline 2 s after four restarts, and its ballot took 1.5 s. 1 input with 6 copies, counted 0.3 s after the wipe of one of 7 running parties, which fits the second fault of the harness |
| `--seed 57721` | yes | no | 5.9 | 3 of P3 at 3.1 to 3.4 times, after a total restart, with stalled event loops and up to 64 due jobs and preparations at a party |
| `--seed 14142 --change-parties` | yes | only during the references | 12 | 15 of P3, of up to 11 s, each within a few seconds of one of 12 changes |

A profile then showed that [the harness itself](input-with-six-copies.md) took up to 3 cores while parties were down. The next miss was [a needless reservation](healthy-party-reserves-its-link.md).
These runs had 10 cores, debug logs, and a development build of the harness. No result was wrong.

| options | fixed | parties' build | violations |
| --- | --- | --- | --- |
| `--seed 880217`, with a release build of the harness, and a build on the same cores | nothing | release | 3 of P3, after a total restart; two had a submission that competed with the closing |
| `--seed 880217` | the harness | release | 1 of P3, from that reservation |
| `--seed 57721` | the harness | release | none |
| `--seed 16180` | all | development | none |
| `--seed 880217` | all | development | 1 of P3 at 3.3 times, 6 s after an outage of all parties |

The last one remains. All 30 jobs continue together after such an outage, and 11 parties then left 0.4 of the 10 cores idle. Half of the CPU time was the jobs' evaluation,
and the median layer took 205 ms in place of 95 ms. No timer, sync or catch-up showed.
`a_short_job_behind_a_backlog_on_shared_cores_takes_at_most_three_times_its_no_fault_time` is an expected failure that models the cores as one queue. With idle cores the same backlog delays nothing.
No fix was built: running the short job first would delay the older ones, which must resume within 30 s.
