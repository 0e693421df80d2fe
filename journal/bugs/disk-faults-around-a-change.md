# With a change of the parties, one disk fault stopped a party

**Found by** a model testing the operator's tools.

**How it showed.** One failed write left a recovered store damaged, so a restart of all never became ready. A full volume prevented a start. A hung
disk blocked the event loop.

**Cause.** The record that ends a recovery was written once. Every start rewrote the chain file, and failed if it could not. Probes, openings and the
chain's write ran on the event loop.

**Fix.** The write is repeated until it succeeds. An unchanged chain is not written, and no error of it is fatal. All those operations run on one
thread of their own.

**Tests.** `a_store_counts_as_damaged_until_the_repeated_write_of_its_state_succeeds`,
`a_party_starts_with_an_unwritable_chain_file_and_settings_for_a_later_roster` and `a_party_whose_new_store_hangs_keeps_running_the_previous_epoch`.

**Cost.** A start erases retired stores before it opens the live one.
