# A process misjudged whether it had witnessed a retirement

**Found by** a model testing [an earlier fix](start-erases-kept-store.md). The first case was a regression of it.

**How it showed.**

1. With one lost result, the first change of the parties completed at no party. All kept their old stores and keys, although they ran throughout.
2. A party was paused across the retirement, and the new epoch lost a result meanwhile. When it resumed, it erased its old store, with its share of that result.

**Cause.** One field per process named the last epoch whose party was in contact and lacked the retirement of a predecessor. The party of the first epoch always lacks it, and overwrote the field. No interruption cleared it.

**Fix.** Each hosted epoch has its own state. An interruption of the contact for over 5 s voids it, until the party has caught up with 2t peers and still finds the retirement undecided.

**Tests.** `running_parties_complete_the_first_change_although_a_result_is_lost`, and the one in `host/witness.rs`.

**Cost.** A party that was paused or cut off at the retirement keeps its old store while a job names a lost item, like one that was stopped.
