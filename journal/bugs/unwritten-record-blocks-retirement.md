# A record that no new party has written blocks the retirement

**Found by** the simulator, in seed 140000027.

**How it showed.** The disks of all parties failed for 3 s across the seal of a change. All results were delivered and nothing was lost,
but the old parties had not retired 110 s later, and kept their stores.

**Cause.** A party writes the record of a job when it learns the plan. After a failed write it fetches that blob like any other, and the retirement waits for it.
No new party had it. The old parties had it, but served only the records of archived jobs, and neither served nor denied this one.
Only the archiving of the job would have written it again.

**Fix.** The old parties also serve the records of the jobs that are not archived. Those derive from the log, which the new parties have.

**Test.** `the_old_parties_retire_although_no_new_one_has_written_the_record_of_an_inherited_job`

**Cost.** None.
