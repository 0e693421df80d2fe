# A dropped input counted as lost in every later epoch

**Found by** a model testing the erasure of retired stores.

**How it showed.** One change dropped an unapproved input. A party that was stopped during the next change kept its old store and its replaced key while a job named that input.

**Cause.** Only the flag of the current epoch's first version told a dropped input from a lost one.

**Fix.** After a retirement, a register records each input that it has erased on purpose. Later epochs inherit that register while a slot has the input. It never ends a wait for an approval.

**Rejected.** Testing the flags of all earlier changes: an input that has moved in such a change, and is lost later, would count as dropped, and its last shares would be erased.

**Test.** `a_dropped_input_does_not_count_as_lost_in_later_epochs`.

**Cost.** One register per dropped input. If the next epoch starts before that is decided, or has started under release 0.4.0, the input counts as lost as before.
