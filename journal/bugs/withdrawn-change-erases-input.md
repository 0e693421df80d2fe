# A change that never took effect erased a confirmed input

**Found by** a model reading [an earlier fix](unapproved-input-blocked-changes.md).

**How it showed.** A retirement waited for the approval of a rekeyed bank. 2t+1 operators approved a further change with `--drop-unapproved-inputs`, whose added party never started, and its proposer withdrew it.
The old stores were erased meanwhile, with that bank's input.

**Cause.** A change was decided only after the previous retirement, so the retirement had to act on approvals, which bind nobody.

**Fix.** The retirement stops waiting only for a decided change. A party permits that decision early if it holds everything else, hears the old quorum, and the change erases every awaited input.
The signatures on the change still follow the retirement, so at most two epochs are live.

**Rejected.** Only making the proposal final: a rival proposal could still win the version.

**Tests.** `a_withdrawn_change_erases_no_unapproved_input` and `a_change_that_drops_an_unapproved_input_ends_the_wait_of_the_previous_one`.

**Cost.** If the old quorum stops between that decision and the retirement, no further version of the roster was decided until it returned. [A later fix](early-decision-freezes-roster.md) stores the certificate first.
One altered party can have an approved and prepared change that drops inputs decided as early.
