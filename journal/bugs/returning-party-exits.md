# The new party of a bank whose party had been removed exited at once

**Found by** a model testing the operator's tools.

**How it showed.** After `--remove-party`, the bank started a new party on an empty disk. Before any proposal, it logged "the party has been removed" and exited 0.

**Cause.** A roster file has no certificate of a retirement. So the process started an empty party of the previous epoch, learned that this had retired, and took that for its own removal.

**Fix.** A process counts as having run a party only if that had an intact store, or has synced.

**Test.** `the_new_party_of_an_existing_bank_waits_for_the_change_and_adds_it_to_the_roster_file`.

**Cost.** A removed party that starts with a damaged disk after the retirement erases it and keeps running, until it is stopped.
