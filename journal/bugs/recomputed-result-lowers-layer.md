# A result that is computed again can have a lower `committed_layer`

**Open.** No fix was built; these designs were considered.

**Cause.** The number of layers depends on an attempt's randomness. The holders of the earlier result keep its number in memory only.

| design | objection |
| --- | --- |
| The holders store the earlier number in the job's summary. | That passes the test, but they are at most t, so a status of the other 2t+1 still falls. So does every status once the job is archived. |
| They also announce it, and it moves into the result files. | Three stored formats and the resharing change, and nobody knows the number if all holders are lost. |

**Test.** `a_result_that_is_computed_again_keeps_its_committed_layer`, an expected failure.
