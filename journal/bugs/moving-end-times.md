# `finished_at` and `due_at` moved

**Found by** models testing the registers, restores and changes of the members.

**How it showed.** After a crash of all parties at a job's end, `finished_at` was the time of the restart. A change of the parties moved
that of failed, cancelled and repaired jobs. It also varied with the parties that answered. A job that a removal had made due had the
`due_at` of its last input.

**Cause.** A status showed the earliest of the answering parties' own times. A party stored its time only with the commit of the result,
which can follow the release. The register with the end time was not handed over. The plan has no time of a removal.

**Fix.** A client shows only the decided time, and asks the parties to decide the earliest one if the register is open. The register is
handed over, and the archive entry takes its value. A party records its own time when it stores the result, and its turn to propose counts
from that time, so a party that gets the result after an outage proposes last. `due_at` is raised to the (2t+1)-th approval of the removal
that the closing names.

With a short `archive_delay`, the simulator then showed an entry that was signed before the register was decided. Archiving now waits for
that decision; `archiving_is_supported_only_if_all_conditions_are_met` covers it.

**Rejected.** The minimum of all known times can only be stable if every party learns every other's. Proposing at every party at once would
contest a ballot for each job.

**Tests.** `simulation/status.rs`, `a_crash_between_the_release_and_the_commit_of_a_result_keeps_its_time`,
`a_change_keeps_the_end_time_of_a_job_that_its_parties_have_recovered`, `scenarios/members/due_time.rs`.

**Cost.** One more record per job until it is archived. A status within about a second of the end takes a round trip and two or three hops
longer, and below quorum it can have no `finished_at`. Without such a status, the time is that of the party whose turn comes first, not the
earliest.
