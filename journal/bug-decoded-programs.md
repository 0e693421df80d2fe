# Every job kept its own decoded program

**Found by** a model testing limits.

**Symptom.** Creating and cancelling 45 jobs with one program of 60,000 operations left each party at 1.6 GB, with `budgeted_bytes` at 0.
No bank had approved or submitted anything.

**Cause.** The directory decoded a copy for each job, 35 MiB here, and kept it until the job was archived. Nothing counted these copies.

**Fix.** Jobs share equal programs. The programs that no job needs yet are kept within an eighth of `memory_budget_bytes`. A further one is
validated, dropped, and decoded again when a bank uploads, a slot has an input or the plan can run. Sharing alone would have bounded only
equal programs. The same 45 jobs now leave 114 MiB.

A program that a bank has submitted to still stays until its job is archived, whatever the total is. The engine and the input store hold it
without a way to load it again, and that was not changed. `programs_of_jobs_with_inputs_stay_within_the_budget` shows this, and is expected to fail.

**Test.** `programs_of_open_jobs_are_shared_and_bounded_and_every_job_still_ends` in the scenarios.

**Cost.** The first upload to a job whose program was dropped waits for a read and a decoding, and nothing is prepared or dealt for that job before.
