# Release 0.4.0 truncated the state file of an upgraded party

**Found by** a model testing the operator's tools.

**How it showed.** After one change of the parties and the upgrade, the banks started 0.4.0 once. Back on this release, every intact disk counted as damaged.

**Cause.** Every second epoch uses the second region of `party.state`, and the first was then empty. Release 0.4.0 reads only that, found no later version, and cut the file to its own size.

**Fix.** An unused first region keeps a header frame of the current version. It is written when a store is opened or erased.

**Test.** `the_state_file_starts_with_its_version_while_only_the_second_region_is_in_use`.

**Cost.** One write per change of the parties.

**Limit.** Release 0.4.0 deletes `party.state` without reading it if its `roster.toml` has two or more changes of the parties. No format can prevent that. `data/` stays whole, and `accept-data-loss` continues from it.
