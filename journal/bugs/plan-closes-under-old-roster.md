# Parties that had missed a removal closed a plan with the removed bank

**Found by** a scenario test, before any release.

**How it showed.** A removal was in effect. Then t+1 parties that had missed it closed an occurrence, whose total was 504 instead of 404.

**Cause.** They proposed the closing values under their own roster version, and the other parties copied their endorsements.

**Fix.** Register messages carry the sender's roster version. A promise counts for no value of an earlier version, and a party that is free to choose raises the value's version to its own (`value_versions.rs`).

**Test.** `parties_that_have_missed_a_change_cannot_close_an_occurrence_under_the_old_roster`.

**Cost.** One byte per register message.
