# A start with the configuration of another cluster erased the store

**Found by** a model testing everything that deletes.

**How it showed.** A bank started the `party.toml` of a retired cluster once, and the process deleted the new cluster's log, blobs and state file. A
joining party did the same to a running one.

**Cause.** Every start deleted the paths of the chain's retired epochs, without the checks of an opening: no owner, and no lock.

**Fix.** A process locks the state file from its start, also without a role, and refuses one of another member or cluster. The erasure locks the
store's directory and checks the owner in its log, which it deletes last. The owner follows from the member's name, since the key of a retired epoch
may be gone. A process whose key is in no version of the roster erases nothing.

**Tests.** `a_store_of_another_owner_or_of_a_running_party_is_not_erased`, and `the_files_of_a_retired_cluster_neither_erase_nor_block_a_new_one` on
processes.

**Cost.** A joining party creates an empty `party.state` at its start.
