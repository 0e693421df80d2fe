# An exposure that is the sum of its neighbours is refused (open)

**Found by** two models testing the clients.

**How it shows.** An overdue instalment after its principal and interest is refused as a subtotal, also if only 5 of 5,000 counterparties have one.
So are loans of 1, 1 and 2 million, if only the last has an empty cell or a word such as `Group`. Release 0.2.0 has no such check. `--expect-total` accepts them.

**Cause.** These rows have the amounts and the form of [unlabelled subtotals](bug-unlabelled-subtotals.md).

**Why it is open.** Only the meaning of a label tells the two apart. Accepting sums that few counterparties have would silently double a subtotal that
someone has inserted for a few large ones. The refusal names its cause and the option, so it stays. No fix was written.

**Test.** `an_exposure_that_looks_like_a_subtotal_is_accepted` is expected to fail.
