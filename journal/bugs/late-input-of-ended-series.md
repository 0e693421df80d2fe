# A late input of an ended series was reported as carried

**Found by** a model testing the fixes of the clients.

**How it showed.** After `job cancel` of a series, repeating a late submission exited 0 and said that the input counts from the cancelled occurrence on.

**Cause.** The client returned the receipt of the last closed slot whenever no later occurrence could use the amounts, also if that slot's occurrence never ran.

**Fix.** It refuses the repetition if that occurrence and all later ones are cancelled.

**Test.** `a_late_input_that_the_end_of_its_series_has_discarded_cannot_be_repeated`.

**Cost.** One status request per such occurrence.
