# Work before a report is due

This preparation read the early inputs. [Ring inputs](ring-inputs.md) replaced its sum, and kept its work on the shuffle.

## Problem

A burst of 30 reports was bound by its bytes and its CPU time: 8.8 MB opened per job, of which the sum was 3.1 MB.
Banks submit over minutes, so the links and cores were idle just before. The first design had dismissed early
work, because masks are addressed by the plan's digest, which does not exist before the last input.

## Design

The early work is a job of its own, whose digest covers the early inputs. It therefore gets checks, catch-up,
admission and handoff from the engine. Three questions remained.

| question | rejected | chosen |
| --- | --- | --- |
| Which inputs are early? | A register: one more agreement on the path of every job. | A function of the plan: all but the last proposed or the late one. A party that lacks one input can predict it. |
| What if its check fails? | Retrying it. Parties could then hold results of different attempts, and would multiply shares of different polynomials under one mask. | One attempt. The due job's retries do not read it. |
| Where is the result kept? | On disk. A crash between a write and a replaced input would leave a blob that nothing names. | In memory, since it can be computed again. |

If all banks submit at once, a preparation only adds its 6 rounds to save 2. So a plan reads one only if its
early inputs were proposed 0.75 s before it became due. The timestamps are the banks' own, and wrong clocks
cost only time.

## Two steps

`quorate-bench burst`, seeds 1 to 3, alternately on a 32-thread Zen 3. Each step is measured against its parent
commit, and other work landed between the two.

| step | slowest job, s | sent after due, MB | CPU after due, s | sent before due, MB |
| --- | --- | --- | --- | --- |
| before (`a804330`) | 9.47, 8.29, 8.55 | 24.9 | 0.63, 0.57, 0.55 | 0.1 |
| sum the early inputs (`0f8838a`) | 7.00, 6.09, 6.38 | 18.4 | 0.48, 0.41, 0.44 | 9.9 |
| before (`0eb6667`) | 5.48, 5.35, 5.75 | 16.2 | 0.33, 0.30, 0.31 | 10.0 |
| mask products (`bd29b2e`) | 4.90, 4.18, 4.45 | 12.0 | 0.29, 0.25, 0.27 | 14.1 |

- **The sum.** The preparation adds 10 amounts completely. The due job adds two numbers in 4 rounds and 1.2 MB,
  instead of 6 rounds and 3.5 MB. The carry-save form would make the preparation 3 rounds shorter, but cost the
  due job a round and 0.3 MB (counted, not built).
- **Mask products.** Two shuffle layers per round need the product of a mask with the second layer's matrices,
  which was half of the shuffle's bytes. The preparation computes the four products. Its masks are shared by all
  tentative plans of the job, so a stage that reads them waits for the decided plan, and only attempt 0 has them.

The price is 0.55 MB more opened in all, four more expansions of matrices, and a first checkpoint of 1.8 MB instead
of 0.4 MB. The uploads of a burst share the links with the preparations, so the time from the first submission is
unchanged (24.1 against 24.3 s): the gain is for banks that submit early.

In `single` the last input follows the others by only 0.9 s, and the preparation is unfinished when the job is due.
That first made a lone job slower: up to 42 hops, and 4.23 s on a newly started machine. A preparation now starts on
probable inputs, two hops before they are decided, and a lone one opens its layers directly until its job is due.
Together (`e11e10d` against `e05208e`, seeds 1 to 3) the job went from 3.64, 3.22 and 3.47 s to 3.12, 2.84 and 3.06 s, and
its CPU time after due from 0.35, 0.33 and 0.34 s to 0.33, 0.30 and 0.32 s.

## Indices, published totals and merged matrices

After those steps the sum and the shuffle still had nine large rounds, and a burst was bound by their bytes.

| step | sum, KB per round | shuffle and sample, KB per round | preparation |
| --- | --- | --- | --- |
| before | 343, 219, 250, 361 | 397, 434, 412, 372, 363 | about 4.6 MB |
| 1: shuffled indices and published totals | 320, 100, 60, 275 | 332, 335, 292, 281, 283 | 5.0 MB |
| 2: a smaller third round | 355, 90, 35, 275 | the same | 5.0 MB |
| 3: merged matrices | the same | 332, 335, 292, 283 | 6.0 MB |

1. The preparation shuffles the two index bytes beside its sum, draws the sample's indices and compares them. The
   adder gets a seventh layer, whose opening publishes each bit plane under a prepared mask. That takes 151 opened bits
   per row instead of 162 + 72, and the PRSS permutation becomes a local layer. The preparation's own adder saves likewise.
   The two parts were timed only together; by count they save 0.5 and 0.3 MB.
2. In each group of four bits the adder opens a factor in its first round instead of a carry in a later one. The
   third round then takes the direct form. The same commit moved the mask products back to the preparation's first
   round, and stopped asserting the matrices' parities a second time.
3. A bank's last matrices and the next bank's first have the same blocks, so the preparation multiplies them. Two such
   products leave 8 layers. The sample fits these 4 rounds because its indices are compared already.

Seeds 1 to 3, alternately on 32 threads. Each pair of rows had an otherwise idle machine of its own.

| step | `burst`: slowest job, s | CPU after due, s | CPU before due, s | peak, MB | `single`, s |
| --- | --- | --- | --- | --- | --- |
| before (`f4b2c76`) | 4.46, 4.11, 4.61 | 0.28, 0.26, 0.27 | 0.56, 0.40, 0.41 | 1,010, 783, 771 | 3.18, 2.68, 3.11 |
| 1 (`52b308a`) | 4.13, 3.81, 4.08 | 0.24, 0.24, 0.23 | 0.48, 0.47, 0.48 | 817, 802, 786 | 3.07, 2.83, 3.06 |
| 2 (`48e2818`) | 4.15, 3.83, 3.98 | 0.25, 0.24, 0.23 | 0.64, 0.47, 0.46 | 907, 876, 831 | 3.10, 2.93, 3.06 |
| 3, with one share per byte | 4.23, 3.81, 3.83 | 0.25, 0.25, 0.23 | 0.56, 0.55, 0.54 | 996, 978, 986 | 2.94, 2.67, 2.87 |
| 2, with packed variables (`677566b`) | 3.99, 3.65, 3.80 | 0.20, 0.19, 0.21 | 0.63, 0.44, 0.45 | 840, 866, 837 | |
| 3, with packed variables | 3.89, 3.53, 3.66 | 0.21, 0.21, 0.19 | 0.54, 0.54, 0.54 | 926, 921, 931 | |

Step 2 was not timed against step 1. It saves one hop of 33, and the two machines show no gain in time. Under
`burst-faults`, on a shared machine, step 3 took 4.32, 3.87 and 4.69 s against 4.85, 3.95 and 5.05 s, with peaks of 914 to
954 MB. It costs about 90 MB, 0.09 CPU s before due, and 0.2 to 0.7 s from a burst's first submission.
`MAX_MERGE_MULTIPLICATION_COUNT` of 2^29 would exclude the main job from it.

| counted, not built | why not |
| --- | --- |
| an adder of 5 layers | A carry has degree 51 in the last input, whatever is prepared of the other operand. |
| the last shuffle layer local in the filter, instead of merged matrices | Also 8 rounds, but 51 more bits per row, and no variable would hold the shuffled keys for the later stages and the release. |
| prepared digits of the indices for the filter | It reads 44 prepared bits per row to open 11 fewer. |
| shuffled indices for longer shuffles | The preparation would take more rounds. So with t=3 and 5 stages, as for 400,000 rows, the bytes after due stay about the same. |

## Mistakes

- Preparations at first used the whole memory budget, on top of the memory reserve and the uploads. The peak was
  1.0 to 1.1 GB. They now get half the budget, and the reserve leaves room for them.
- Their pieces wait behind uploads, so healthy parties were suspected of being late. On separate machines the jobs
  then saw no direct quorum, and each party relayed 46 to 89 MB to a slow party. Without that suspicion it is 4 MB.
- Step 1 spread the mask products over the preparation's rounds, to compute them while waiting. A lone preparation then
  sent them in the direct form: 35 MB before due, against 26 MB with all of them in the first round.
- Step 3 first merged the matrices of one-stage networks too, where a bank's first matrices are also its last. The keys and
  the prepared indices then had different permutations, which no integrity check sees. The simulator reported wrong
  results in 4 of 600 seeds before the change was committed to the main branch.

## Filtering before the shuffle, not built

Comparing all rows with a secret pivot first would let the shuffle carry one bit per row. The survivors' keys would
then be fetched by secret index, at about 450 bytes each. Counted: 3.2 MB opened after due instead of 4.0 MB, but
27 to 30 rounds instead of 20, because the sample, the filter and the shuffle become sequential. A burst is now bound
by its hops about as much as by its bytes, and more so under faults, so this would be slower.
