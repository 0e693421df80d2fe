# Every job kept its own decoded program

**Found by** a model testing limits.

**Symptom.** Creating and cancelling 45 jobs with one program of 60,000 operations left each party at 1.6 GB, with `budgeted_bytes` at 0.
No bank had approved or submitted anything.

**Cause.** The directory decoded a copy for each job, 35 MiB here, and kept it until the job was archived. Nothing counted these copies.

**Fix.** Jobs share equal programs. The programs that no job needs yet are kept within an eighth of `memory_budget_bytes`. A further one is
validated, dropped, and decoded again when a bank uploads, a slot has an input or the plan can run. Sharing alone would have bounded only
equal programs. The same 45 jobs now leave 114 MiB.

That left every program with an input in memory until its job was archived. A second change bounds those too. An upload is checked against the
input layouts, which a job keeps without its program, so a collecting job gets its program only within half of the budget. The engine reads a program
almost only in tasks. An ended job therefore keeps the encoding, and a task that releases its result decodes its own copy.

**Rejected.** Unloading ended jobs like archived ones. Status, repair and archiving all ask the engine about an unarchived job.

**Still open.** Every due job holds its decoded program, also while it waits for memory. The job order depends on the program, and the engine
reads it on the event loop while a job runs. `programs_of_due_jobs_stay_within_the_budget` is expected to fail. The encodings of ended jobs, at most an
eighth of the estimate, are counted but not limited.

**Tests.** `scenarios/limits/decoded_programs.rs`.

**Cost.** Nothing is prepared or dealt for a job whose program was dropped, and it waits for a decoding when it becomes due. So does a request for its result.
