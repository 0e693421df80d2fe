# Parties that had missed a rotation ended a member's commands

**Found by** a model testing the core under faults.

**How it showed.** While the quorum was lost, n-2t running parties lacked the version with a member's rotated key. Its commands exited 1 with "does not accept this identity key", and `--follow` ended.

**Cause.** The chain service admits only keys that its chain has, and the client took that refusal for final. A party that is behind cannot know that a key is invalid.

**Fix.** A refused client passes its certified versions to the party, as the recovery from old backups also requires. The refusal of a party that was behind does not count.

**Test.** `parties_that_have_missed_a_rotation_do_not_end_a_command`.

**Cost.** One more connection per refusal.
