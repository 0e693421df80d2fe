# A change that was decided before the retirement froze the roster

**Found by** a model testing [an earlier fix](withdrawn-change-erases-input.md), of which this was a regression.

**How it showed.** The old epoch had a bare quorum, and one of its parties stopped just before the last approval of a change that drops inputs. The change was decided and could not be signed.
No further version was decided, not even the removal of a member, although all current parties ran.

**Cause.** A party permitted the decision if it had heard the old quorum within 5 s. That does not prove that the quorum will sign the retirement.

**Fix.** Once such a change is ready, the new parties announce that they are complete, and a register stores the certificate of the old ones. Only then is the change decided, so the retirement needs no further signature.
A certificate can now outlast a withdrawn change. So only a party that is complete itself proposes the retirement.

**Rejected.**

- Retiring for an approved or final proposal, and keeping the old stores: a retired epoch deals no shares, so a withdrawal or a rival still loses the input.
- Keeping the certificate in memory: a restart after the decision loses it.

**Tests.** The model `dropping_change.rs` has a counterexample to the earlier rule, to the second option, and to a proposal by any party.
`a_change_that_drops_inputs_stays_undecided_if_the_old_quorum_has_just_stopped` runs on processes.

**Cost.** One more register before such a change. If the change is withdrawn after the old parties have signed, one altered new party can still have the retirement decided, and the unapproved input erased.

**What stays.** If the bank approves while the change is being decided, the retirement waits for the move of its input. If the old quorum stops before that move, the roster is frozen until it returns.
Retiring then would erase an approved input. `a_concurrent_approval_freezes_no_roster` is the expected failure.

The roster is also frozen until the old quorum returns if all new parties restart between the decision and the retirement, while a job names an input that an earlier change has dropped.
The old parties' denial of that input is in memory only, so no new party is complete after the restart. A lost result should act alike. A model testing this fix found it, and `a_restart_that_forgets_a_denial_freezes_no_roster` is the expected failure.
Counting an input with a [record of its drop](dropped-input-counts-as-lost.md) as denied was rejected: that register needs no proof, so one altered party could have an approved input erased before it has moved.

[A later fix](retirement-signed-in-advance.md) has removed the erasure and the freeze after a restart.
