# A record that all disks refused was never written, and a written one outlived its job

**How it showed.** After all disks were full for 5 s at a deadline, with one party down, `missing blobs` stayed 1 and `--safe-to-stop` failed until the job was archived.
With full disks at the seal of a change as well, the old parties did not retire. Separately, a script that looks for dealt shares after their job's deletion found a file in two of four runs.

**Cause.** A party wrote the record once, and after a failure only fetched it, from peers that all lacked it. The proof of its loss needs an answer from every party.

The remaining file was no share. It had the same digest at all parties: it was the record, which the archiver pinned for an hour. The script saw it
only if the record was written before it listed the inputs' files, hence the dependence on the load. A delay of 1 s there made it show.

**Fix.** The content store keeps the data of a derived blob in memory, serves it, and writes it every 5 s until the disk accepts it.
The pin is gone, because the job needs its record from the plan on.

**Tests.** `a_record_that_all_disks_have_refused_is_written_while_a_party_is_down`, `the_old_parties_retire_although_all_disks_of_both_epochs_have_refused_a_record`,
`deleted_job_leaves_neither_shares_nor_its_record`.
