# A restatement omitted a bank that had joined

**Found by** a model that ran the simulator after another change, before a release had this bug.

**How it showed.** A client whose roster lacked an added bank was refused with "the job differs from" the occurrence.

**Cause.** Since the requests of a restatement run concurrently, it read the banks' names before it had followed the chain.

**Fix.** It looks up each name in the roster of that time.

**Test.** `amended_and_restated_series_keep_the_promises_in_both_modes`.
