# A valid setting stopped a party whose roster file was outdated

**Found by** a model testing the operator's tools.

**How it showed.** An address override for an added party, or the only valid `committee_size`, gave exit status 2, after which the unit does not
restart.

**Cause.** Both were validated before the stored chain was read.

**Fix.** The chain is read first. An address of an unknown party is a warning at a start, since a pending change may add that party. `config create`
still refuses it, except with `--join`.

**Tests.** `a_party_starts_with_an_unwritable_chain_file_and_settings_for_a_later_roster`.

**Cost.** A misspelled name that is added to a configuration later no longer stops a party or a client.
