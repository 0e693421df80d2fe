# A retry after corrupted memory breaks P3 and P4 (open)

**Found by** a model that compared the threat model and the checkers with the promises.

**How it showed.** A party corrupts its pieces. The job can take over 3 times its no-fault time, and fall behind its committed layer. The design allows neither exception, so both are bugs.

**Cause.** A wrong value ends the attempt, and the retry starts from the inputs. A retry that meets a wrong value pauses twice for 1 s.

**What cannot be fixed.** With exactly 2t+1 responsive parties, the 2t right shares of an opening of degree 2t do not determine its value, so the job must wait while the fault lasts.

**What could be, and was not attempted.** With a spare party, a layer could be opened from other subsets of its shares until the tag matches. A retry could also continue from the last certified
snapshot. But PRSS masks are addressed by attempt, and parties that continued from different snapshots would use one mask for two values. That needs an agreement on the base, as dealt epochs have.

**What changed.** The threat model lists no exception. The checker skipped the committed layer for every job that overlapped corrupted memory, and now does so only from an observed retry of that job on.
Two tests that ignored all violations of P4 now declare their fault to the checkers, and ignore none.

**Tests.** Expected to fail: `a_job_that_locates_a_faulty_party_takes_at_most_three_times_its_no_fault_time`, which measures 4.8 to 5.9 times with 8 of 10 parties on links of 10 to 20 ms.
The fall behind the committed layer, [seen in 4 of 1,200 seeds](strict-tests.md), has no test: with corruption from the first reported commit on, no status showed it.
