# A process misjudged whether it had witnessed a retirement

**Found by** a model testing [an earlier fix](start-erases-kept-store.md). The first case was a regression of it.

**How it showed.**

1. With one lost result, the first change of the parties completed at no party. All kept their old stores and keys, although they ran throughout.
2. A party was paused across the retirement, and the new epoch lost a result meanwhile. When it resumed, it erased its old store, with its share of that result.

**Cause.** One field per process named the last epoch whose party was in contact and lacked the retirement of a predecessor. The party of the first epoch always lacks it, and overwrote the field. No interruption cleared it.
The other rule, that the party holds all shares, trusted its memory, which does not know of a file that was deleted meanwhile.

**Fix.** Each hosted epoch has its own state. An interruption of the contact for over 5 s voids it, until the party has caught up with 2t peers and still finds the retirement undecided.
A party that is no witness first verifies that the files of its results and reshared inputs exist. A missing one fails the erasure, which is repeated.

**Tests.** `running_parties_complete_the_first_change_although_a_result_is_lost`,
`a_party_that_was_paused_at_the_retirement_keeps_its_store_while_a_result_is_missing`, and the one in `host/witness.rs`.

**Cost.** A party that was paused or cut off at the retirement keeps its old store while a job names a lost item, like one that was stopped. It reads the metadata of each such file, but not the content.
