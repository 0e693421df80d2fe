# A submission that overlapped an amendment was refused as invalid

**Found by** a model testing the core.

**How it showed.** A submission shortly before an occurrence opened exited 1 with an error about its terms or its signature, although the file fitted both lists.

**Cause.** The client read a definition that was not final yet. Only the path of late inputs compared it with the final one.

**Fix.** After a refusal the client reads the definition again. If it has a later amendment, the client reads the file for it, checks the policy, and submits again. A first version did so only with `--carry-if-late`.

**Test.** `a_submission_that_an_amendment_overtakes_uses_the_new_list`.

**Cost.** A refused submission to a series takes one more round trip.
