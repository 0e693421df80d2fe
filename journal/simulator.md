# The simulator

## Problem

Real-process fault tests cover a few hundred interleavings an hour, and a failure cannot be replayed.
The parties and the client were written without sockets or clocks so that one thread can run them.

## Choices

| question | choice | why |
| --- | --- | --- |
| Fake or real cryptography? | real | Key setup, bundles and certificates are then under test. A seed costs 0.34 CPU seconds. In a profile of 30 jobs at 11 parties no function stood out but the PRSS keystream, at 21%. |
| An async runtime with a paused clock, or an executor of its own? | a small executor | One event queue orders everything, and dropping a future is a dying client. |
| Planted bugs behind a cargo feature, or in the environment? | environment | The product gets no hooks. Mutations of the real code were run once, below. |
| How to check P3? | run the seed twice | The first run, without faults, gives each job its own no-fault time. |

## Bugs found

Seeds refer to the generator of their time.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 28 | A finished job was reported as running for good. | After a restart the engine restored the result without an event. | The directory reads the status when it starts a plan. |
| 640 | A bare quorum could not serve a result. | A party got the result before it learned the plan's decision, marked the job as ended, and never made the plan final. | Only a decided plan can end a job. |
| 273 | The client waited for good. | A party with corrupted memory answered "failed" alone, was restarted, and was never asked again. | The client repeats the request. |
| 1961 | A job never closed. | Around a key rotation, parties proposed different defaults. After a total power loss none of them reached t+1 endorsements. | Different defaults count together. |
| 5442, 6019 | Jobs ended over 30 s after quorum returned. | Over its buffer budget a party dropped pieces that arrived one layer early, and those layers waited for a retry. | It keeps the next layer too. |
| named scenario | Wiping one party after another took 5 s each. | A wiped party waited for uploads that could not be in flight. | It repairs at once. |

Three failures were the test's:

- Two input seeds gave equal amounts for one counterparty, so two "conflicting" submissions both
  rightly succeeded. Different seeds now give different amounts.
- The rolling wipe first waited only until a party was ready, and destroyed every copy of the inputs.
  Ready does not mean repaired; `cluster status` waits for both, and now so does the test.
- In seed 1386 a party with corrupted memory read one input twice with different bit flips, and the
  debug check for reused labels panicked. That is the case that P5 excludes. The simulator now drops
  that one task at such a party; any other panic fails the seed.

## How sensitive is it?

The first schedule drew up to 7 uniformly random faults. It failed 13 of 2,500 seeds, and none of
5,000 after the first three fixes. To see what such a pass means, the production code was mutated, and
400 seeds were run per mutation. The first column is for a uniform schedule of up to 39 faults.

| mutation | failing seeds, uniform | with focused seeds and jitter | reported as |
| --- | --- | --- | --- |
| storage receipt before the write is durable | 39 | 19 | `DurableInput` |
| masks do not depend on the plan | 20 | 23 | `UniqueMask` |
| masks do not depend on the attempt | 1 | 2 | `UniqueMask` |
| the integrity check always passes | 0 | 3 | `CorrectOutput` |
| the client reconstructs from t+1 unchecked shares | 1 | 1 | `CorrectOutput` |
| registers decide with 2t votes | 0 | 2 | `SingleResult`, `DurableInput` |
| a starting party votes without a sync | 0 | 0 (of 2,000) | |

The uniform column leaves out 14 seeds that failed without a mutation, because the workload did not
yet set the fewest banks of a series.

Uniform faults rarely meet a contested slot, or a wrong share in a quorum with no spare party. So a
quarter of the seeds now make submissions compete with each other and with the deadline, and a tenth
corrupt memory while the jobs run. Some jobs are copies of another, because only equal inputs show a
mask that two plans share.

Random seeds still miss the last mutation: it needs a quorum in which every party that knew a decision
was wiped. The named scenario `wiped_parties_do_not_help_to_forget_a_job` builds that quorum and fails
under the mutation. The low counts also say that 100 seeds are a smoke test, and that a protocol change
needs thousands.

## 10,000 seeds per mode at `b018ccb`

Four sweeps of 40,000 seeds had 53, 25, 17 and 14 failures, with fixes between them. The last broke no safety promise. These still fail:

| promise | seeds | symptom |
| --- | --- | --- |
| P3 | 2518, 4286, 5376, 5769, 6562, 9070, 500001149, 500002893, 500003074, 500004371, 500005030, 500005429 | Jobs of 0.1 to 0.3 s take 0.5 to 1.1 s. |
| P4 | 1000000766 | A dealt job never opens its first layer, with one party cut off in one direction and another restored. The cause is unknown. |
| P4 | 1000005514 | A dealt job ends 34 s after the quorum returns. |
