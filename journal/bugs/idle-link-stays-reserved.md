# After an outage, small submissions kept a party's link reserved

**Found by** a model testing changes of the members.

**How it showed.** A `ready` party joined no job and fetched no result for as long as its bank submitted small inputs less than 10 s apart.

**Cause.** A link that was saturated before a freeze counts as saturated for a moment after it. The check asked whether the link had *ever* been saturated, and a pause
between two uploads looks like a freeze. A small input gives no sample that would end the state.

**Fix.** The link must have been saturated when the pause began.

**Test.** `small_inputs_do_not_renew_an_ended_saturation`.

**Cost.** None.
