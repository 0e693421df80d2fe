# One party with a slow clock let a due job be cancelled

**Found by** a model testing the core.

**How it showed.** A deadline passed during an outage, one of 4 parties started with a clock 2 hours slow, and a waiting `job cancel` succeeded in 15 of 17 trials.
For a series it cancelled the due occurrence, whose confirmed inputs were discarded.

**Cause.** A party can sync its registers before it has compared its clock. It then tested the deadline with its host's clock, and one proposal suffices.

**Fix.** While its clock is unconfirmed, a party answers `Busy` where it would act on that clock, and the client asks again after 250 ms. An outcome that is already decided is still answered.

| request | effect of an unconfirmed clock before |
| --- | --- |
| a cancellation | slow: a due job was cancelled |
| an amendment | slow: it applied to an occurrence that had opened; fast: the request waited 10 s for its repetition |
| a creation | fast: a final refusal of a restatement, so that exactly 2t+1 parties timed out |
| the slot of an occurrence that can still be amended | fast: the chain ended early, and the next amendment applied a period later |

The other uses of the wall time are unchanged:

| use | reason |
| --- | --- |
| `NotOpen` | It is transient, and needs a quorum. |
| the receipt of an input | The first receipt already needs a confirmed clock. A test with a fast clock at exactly 2t+1 parties passed. |
| a claimed end of a job | A peer would have to claim it early too. |
| deletion | It needs a grace period with a responsive quorum, whose heartbeats confirm the clock, and without a step. |
| the pin of a blob | A fast clock only delays the deletion at that party, at most until its next start unless the pin is durable. A slow one can cost an upload's copy, which the client stores again. |
| statuses and lists | The client merges the views of a quorum. |

**Test.** `scenarios/unconfirmed_clocks.rs`.

**Cost.** Just after a start, these requests can take another 250 ms.
