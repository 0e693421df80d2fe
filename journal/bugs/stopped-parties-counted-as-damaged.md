# Parties that were stopped during a change counted as lost disks

**Found by** a model testing changes of the parties.

**How it showed.** Four of 11 parties were stopped during a key rotation. After the retirement three others crashed, and the four started again. They never became ready, although 8 parties ran with intact disks.

**Cause.** After the retirement every new store started as damaged. Its sync needs n-2t sources, but only t+1 of the complete parties survive t crashes.

**Fix.** A store that has forgotten no vote is a source like any party that has missed decisions. It knows that if the state file has never named it, and the
party's previous store is intact and has no vote for the seal. No new store votes before the seal, so any old store that replaces a lost one after such a vote learns the seal in its sync.
The new store records the proof with its nonce. A party whose roster file is several changes ahead reads its retired store once before it erases it.

**Rejected.**

- Any intact previous store as the proof. A party can vote, lose its volume, recover the old epoch and crash before it opens the new one. The model finds that schedule.
- The previous store alone, without the state file. It misses the loss of `data/epochs/`.

An added party that first starts after the retirement cannot be told from one that has lost its disk, and stays damaged until its sync.

**Tests.** `parties_that_were_stopped_during_changes_restore_a_quorum`, `parties_that_were_stopped_after_opening_their_new_stores_restore_a_quorum`,
`a_party_that_was_stopped_during_two_changes_is_intact_until_it_loses_its_store`, and three counterexamples in the model `activation.rs`.

**Cost.** The rollback of a whole machine to a time before the change used to be detected by accident. It now counts like any other undetected rollback.
