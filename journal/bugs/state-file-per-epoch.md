# After a change of the parties, the procedures for `party.state` applied to the wrong file

**Found by** a model testing the operator's tools, and by a model testing everything that deletes.

**How it showed.** A backup that omitted `party.state` had `party.state.1`, and deleting `party.state` after a rollback did nothing. Both were
undetected rollbacks, and a job gave a second result. Moving the file damaged the store, and a leftover file blocked a new cluster's first change.

**Cause.** Each epoch had its own state file, while the released procedures name one.

**Fix.** `party.state` has two regions, which the epochs use in turn, and each slot names its store. The first start reads a `party.state.VERSION` of
0.4.0 as further slots, and deletes it. Such a file is ignored once `party.state` has that epoch or a later one, and if it is another cluster's. The
chain also has a copy in each store.

**Rejected.** Naming the other files in the manual leaves existing backup scripts unsafe. Renaming the live file to `party.state` at the retirement
leaves the time before it, which has no bound. A token in `party.state` that vouches for the other files does not survive the move of that one file,
and misses a restore within one incarnation.

**Tests.** `storage/tests/epochs.rs`, and `the_one_state_file_can_be_moved_and_deleted_after_a_change_of_the_parties` on processes.

**Cost.** Format version 4. During a change, both stores sync one file. A machine snapshot of 0.4.0 in a later epoch has no `party.state` to delete,
so its remedy must name the other file.
