# After a return to an earlier release, the next upgrade erased every store

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was upgraded, changed its parties, and went back by restoring `data/`, `party.state` and its configuration.
The earlier release ran and released results. At the next upgrade every party erased `data/`. A return from this release to 0.4.0 would
have erased the restored stores at once.

**Cause.** `party.state.chain` stayed behind, with the retirement of an epoch that the restored cluster had never left.

**Fix.** Chain files have version 2, which 0.4.0 ignores. A chain file of a later release than the state file is ignored, and is deleted
before the state file is converted. Until that conversion a party writes version 1, so that a crash does not make its own chain look abandoned.
As a second guard, a process that has not itself closed a retired store erases it only if a later store is intact and active, or once it has recovered the current epoch.
That covers a state file that is restored within one release, and a `roster.toml` that was not restored. Such a store must
not prove that the next one is its party's first either: by reading, all parties would form an empty epoch as intact disks.

**Rejected.** A further step in the changelog: operators follow the released one. The version of the log as evidence: it is also earlier after an
ordinary restore, where the chain must outrank the backup. The second guard alone: it keeps the data, but no party runs.
The damage flag of the later store alone: an empty store is marked intact with its nonce, so the second start erased the data.

**Tests.** `a_second_upgrade_ignores_the_retirement_that_followed_the_first` and `a_retired_store_that_is_restored_with_its_state_file_is_kept`.

**Cost.** A party that restarts between a retirement and the erasure, with no intact later store, counts as damaged and holds both stores until it has synced.
A return to 0.4.0 in a later epoch needs copies of `party.state.chain` and `party.state.VERSION`. Without them nothing is erased, but the
parties need the latest `roster.toml` and count as damaged.
