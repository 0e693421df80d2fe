# A party that was killed before it wrote its nonce counted as damaged

**Found by** a model testing missed changes of the parties.

**How it showed.** Parties were killed just after they had opened their new stores. After the retirement they returned as damaged disks, and a quorum that needed them never synced.

**Cause.** The proof of a first store required that `party.state` had never named it. Opening the store names it, before the first write records the proof. A full disk prolongs that window.

**Fix.** A store counts as new while `party.state` counts no commit for it. That counter never falls, also after the loss of the log, and a new store syncs it before it acknowledges a commit.
The model `activation.rs` already had this rule: only a store that could vote counts as named.

**Tests.** `parties_that_were_stopped_before_writing_their_nonces_restore_a_quorum` in the simulator, whose disk has the same rule, and on real files
`a_store_is_new_until_its_first_commit_and_not_after_its_loss` and `a_store_is_not_new_beside_another_of_its_epoch_or_a_later_one`.

**Cost.** None.

**Follow-up.** With the kill just after the opening, on a loaded host, the finder's script still stalled in 8 of 55 trials, and in none of 40 after this change. The proof is written one commit before the damage flag ends, and a nonce in a damaged store is void.
A store now also counts as new while it has only that proof, and `party.state` counts no later commit: `a_store_is_new_between_its_first_mark_and_the_end_of_its_damage_flag`.
A plain nonce does not qualify, since the replacement of a lost store writes one too. The simulator's disk lacks this case.
