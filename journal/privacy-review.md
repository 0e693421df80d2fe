# Privacy review

## Problem

The promise checkers see histories, and a history cannot show P5. So the code was reviewed against it.
The review is model-labelled: a model that wrote none of the code read it, and no cryptographer has.
[The manual](../docs/design/privacy.md) has the arguments that hold today.

## Method

For every value that leaves a party or reaches its disk, the review asked what hides it, what names that
mask, and which path could use the name twice.

| path | what hides it | result |
| --- | --- | --- |
| opening | a mask and a sharing of zero, by plan, attempt, stage, opening and purpose | sound; a revealed opening keeps the sharing of zero |
| replay after a restart, a preemption or a handoff | the same label covers the same value | sound within one release; finding 4 |
| retry | the attempt is in the keys; the permutation repeats, and so do the revealed bits | sound |
| tentative plan | its own digest; reveals, votes and dealer proposals wait for the decision | sound |
| permutations | only an input of this occurrence supplies one; a replaced input never reaches a reveal | sound; finding 3 |
| sample, filter, partitions | functions of uniform ranks; ties and padding rows have distinct keys | sound |
| check shares, dealt state shares | a fresh degree-t mask, or a fresh sharing of zero | sound |
| comparison, truncation, decomposition | 61 random bits, drawn in the stage that uses them | sound; 2^-61 from uniform |
| radix select | the threshold is never opened; unselected rows are exactly zero | sound |
| release | t shares and the view determine the polynomial; the ranks view and rounded totals read no exact total | sound |
| users' programs | no operation lowers to a reveal; views are checked against the roster at every party | sound; finding 7 |
| key setup, bundles | a coalition lacks the seed of its own subset; for a permutation, only if the bank is outside it, which one of the t+1 is | sound |
| masks that are expanded in parts | the offset in the stream | sound; the rank tests use short masks, so a new test looks for repeats in long ones |
| dealing, extraction | any t+1 columns of the matrix are invertible; a register fixes the dealers | sound; findings 2 and 6 |
| share recovery, forwarded dealt messages | pads between helpers, and a keystream to the receiver | sound |
| slots | a keyed hash of the amounts | finding 1 |
| logs, metrics, errors | counts and digests; a file error quotes a cell only to the bank that owns it | sound |

Then amounts were planted. Every bank submits 731,942,658,103,577 hundredths or zero, in a pattern of 128
rows. The search covers the sums of 1 to n of them as decimal, hexadecimal and formatted text, as
fixed-width and variable-length integers, with each of the product's offsets and inside keys, and the
pattern as packed bits, as field elements and as runs in byte planes.

| searched | modes | matches |
| --- | --- | --- |
| every frame and disk write of 7 simulated parties, with a cut link and a lost disk; opened values are in the frames | PRSS and dealt; shuffle and radix select | 0 |
| files, logs and metrics of 4 real parties, and a bank's command output, with a lost disk; once more with `QUORATE_LOG=trace` | PRSS and dealt | 0 |

Both are tests now. To see whether the search can fail, the masks of the shuffled report's stage 0, and then
of stage 1, were set to zero. The simulator test failed in both modes each time. A search finds only
missing masks, not correlated ones; the rank tests and the `unique_mask` checker cover those.

## Findings

Finding 6 is the most serious. None let another organization compute an amount in a run without faults.

| | finding | effect | change |
| --- | --- | --- | --- |
| 1 | The tag of a bank's amounts was deterministic within a job. | Every party could see that a replacement restored earlier amounts, which the threat model denied. | The tag is salted. A repeated submission stays visible as such, and the threat model says so. |
| 2 | A dealt handoff target was not updated during a disk read, and so could outlive its attempt. | A party could continue a new epoch from another checkpoint than the decided one, and cover a second value with the epoch's masks. | The party compares the snapshot with the decided base. Found by reading: the path has no test, and none of 1,500 dealt simulator seeds reached it. |
| 3 | Permutations were sampled with a biased range function. | See the [dependency review](dependency-review.md). | |
| 4 | Nothing tied a label to the compiled stage. | A release with another compiler would reuse the masks of a job that runs across the upgrade. | Snapshot tests pin the stages. The threat model names the assumption. |
| 5 | The threat model excluded corrupted memory only at honest parties. | One wrong share from any party makes an honest one send `share + error * secret share` under the same mask. | The assumption covers all parties. Removing it needs verified products. |
| 6 | A dealt input was shared with keystreams from the bank's identity, which its party also holds. | That one party, or whoever took its host, could compute the bank's amounts from its disk. The docs said that t+1 identities are needed. | The client deals with an ephemeral key. |
| 7 | Integer inputs are range-checked only by their own client. | A bank that bypasses its client can make an output wrong. | Documented, with what approving a program means. |
| 8 | A dealt header with a corrupted signer index caused an arithmetic underflow. | A panic in debug builds, at a party with corrupted memory. | The header is refused. |

## Changes to fault tests

A fault test may be replaced only if it was wrong, and only by one as strict.

| change | was the original wrong? | is the replacement as strict? |
| --- | --- | --- |
| The simulator drops a task that panics over a reused label at a party with corrupted memory. | Yes. The party read one input with two different bit flips, so the report is true, and P5 excludes the case. Release builds have no such check. | Yes. Only that message, at that party, during that fault is tolerated. The party then stalls, which is no easier for the others. |
| Different input seeds give different amounts. | Yes. Equal amounts are a repeated submission, so both must succeed. | Stricter: the oracle can tell the inputs apart. Equal seeds still repeat. |
| The workload sets `min_bank_count` to 0. | Yes. The default of a series became all banks, and the checker requires a result from t+2 inputs. | Yes: more jobs must succeed. The default is left to the client's tests. |
| The rolling wipe waits for full repair, and runs a longer job. | Yes. Wiping unrepaired parties destroys more than t copies, which P2 excludes. | It asserts that the job outlasts all 11 wipes. It did not show that any state was handed off, and now requires 11 handoffs. |
| Rollbacks are drawn only if they and the damaged disks are at most 4t+1-n. | For this register, yes. At n=11, two rollbacks, one lost disk and four parties that missed a decision form a quorum without it. | It is the register's limit, but that is a real narrowing of "4t+1-n rollbacks at a time": lost disks now count too. Recovery from 2t+1 sources would restore the wider limit, but then a wiped party could not join a bare quorum. The simulator also counts over the whole run; only the register's own test has successive rollbacks. |
| With dealt randomness, damaged disks and parties that never return are together at most t, not 2t. | Yes. An input saved at 2t+1 parties then kept only t shares, and P2 covers t such faults. | It is the limit of P2. PRSS tolerates more because every party stores the whole bundle; dealt inputs could too, at n times the size. |
| `chaos` bounds a random program's no-fault time from below by that of a shorter program that its deadline made due. | Yes. A no-fault time of zero measured the client's return, not the job. | Not quite. A class with no such shorter program is not checked for P3 at all, even if its own sample was sound. Reports are unaffected. |

## Second review: 116dfcd to 46a8bf5

This review is model-labelled too, by a model that wrote none of the changes. It found no path that reveals
an amount within the threat model.

### Method

Each new opening was traced to its mask, and that mask's name through tentative plans, retries, handoffs,
restarts, replaced and carried inputs, and key rotation.

| change | why it is sound |
| --- | --- |
| permutation from a PRSS key | an ordinary product under the plan's masks; its key depends on the plan and not on the attempt; check A hashes its share |
| t permuting banks, with fewer keys | the coalition of their parties knows the sample's indices, but the sample is drawn after the permutation that it lacks; the order of the banks is irrelevant; amounts keep every key |
| preparation | its digest has its own domain and covers its inputs and key epoch; it reveals nothing, has no view and takes no carried input, so it may start on undecided inputs |
| prepared masks | each is published once, by attempt 0 of the decided plan; a retry keeps the preparation's permuting banks |
| dealing before due | one register per stage and generation names the attempt; only the decided plan consumes; a handoff tests its shares against the certificate |
| `MaskedCounts`, decomposition | `x + r/2` and `x + r` with 61 fresh bits, 2^-61 from uniform |
| publication without its own mask | the removed term cancelled; the sharing of zero remains |
| packed shares, streamed matrices | a tile is hashed after both of its products; packed element-wise tiles end at a multiple of 8 elements, so no spare nibble is sent |
| fused last AES round | the last key adds the deferred round keys; counter blocks and the limit of 2^41 bytes per stream are unchanged |
| new kernels | each enables only features that its dispatch level detects |
| transport, storage | no change to TLS verification, `fsync` or renames; new log lines hold digests and counts |

At about d40d93f, the planted amounts of the first review had no match in the files, logs, metrics and command output of real
clusters: 4 and 11 parties with a late bank and a preparation, and 4 and 14 parties that dealt before due. Each also ran with
`QUORATE_LOG=trace`. They had none in the frames and writes of 7 simulated parties with a preparation. All but
the run with 11 parties are tests now.

### Findings

| | finding | effect | change |
| --- | --- | --- | --- |
| 9 | A dealing no longer depended on any input, and neither the job's digest nor the pairwise secrets covered the roster. | A job definition that was submitted again to a new roster with the same identities got the same dealt shares. The client never does this, because it signs the current time. | Pairwise keystreams depend on the roster's fingerprint. |
| 10 | No test targeted the rules that keep a job's randomness to one value. | With the rules for tentative plans, the index of a prepared mask and the preparation's permuting banks removed, the earlier tests of evaluation, preparation and dealing still passed. | `tentative_plan.rs`, `prepared_mask.rs` and a simulator test with a late permuting bank; each removal fails one of them. Two more tests pin the choice of a preparation and compare a retry's reveals. |
| 11 | A rollback beyond the limit now reuses masks across different inputs, where the plan's digest used to separate them. | A party that saw both runs can compute differences of amounts. | The threat model says so, and what to do after such a rollback. It is the price of masks that exist before the plan. |
| 12 | At t=1 the permutation of bank 2 had no mask. The simulator found this, not the review. | None: no plan used that permutation. | See [shuffle privacy](shuffle-privacy.md). |

The integrity check does not relate a prepared product `rM` to the matrices that the plan reads. They agree
because both sides choose the permuting banks from the same list, which only tests enforce.

### Not covered

- The arithmetic of the new SIMD kernels was not read; their tests compare them with the portable ones.
- Traffic was searched only in the simulator, because a real cluster's is encrypted.
- The rank tests do not include a prepared stage, and the claims of dealt segments are not model-checked.
- The HTTP server, the Python package and the link emulation.

## Third review: 46a8bf5 to d0546db

This review is model-labelled too, by a model that wrote none of the changes. It found no violation of P1, P5 or
the rules for opened values and masks within the threat model.

### Method

Each change was traced through tentative plans that share a preparation, retries, replaced and carried inputs,
key rotation, t=1 and dealt randomness.

| change | why it is sound |
| --- | --- |
| totals under prepared masks of bits | each plane has its own keystream, distinct from the masks of bytes, and the sharing of zero remains; the one call of `send_shares` is behind the wait for the decision, and only shares that were sent are resent |
| that wait per round | it is computed from the compiled stage, so it does not rely on where the compiler puts a publication |
| sample from unshuffled rows | the digits are an input part with its own keystream and all seeds; a carried input supplies none; a retry takes the preparation's t+1 banks |
| PRSS permutation from the preparation's digest | the digest covers the job, the early inputs and the key epoch; the plan and the program alone determine whether there is one |
| prepared indices, merged matrices | ordinary products under the preparation's own masks, certified before a due job reads them |
| cached masks | they stay in the party's memory, keyed by preparation, label, type and length; check A hashes them like derived ones |
| substitutes | a share of any symbol is a linear function of the shares that the direct form sends to everyone; check B finds a wrong symbol |
| snapshots without prepared variables | the receiver encodes its own copies, decodes them and hashes them again, so the certificate covers them |
| uploads after the plan | only a header that the job already references is taken, and it is verified as before; the plan names inputs by digest |
| one stage on all parties | with PRSS every party can derive its shares anyway |

Three experiments ran on shares. The first two are in `prepared_report.rs`, the second with fewer corruptions.

| experiment | result |
| --- | --- |
| Two plans with equal inputs read one preparation, at t=1, 2 and 3, with 20,000 rows. Equal blocks of 16 opened bytes show a shared or missing mask. | In every stage, the first round with such a block is the first that waits for the decision. |
| One element of each input, variable, prepared mask and permutation is corrupted at 1 to t of 2t+1 parties, at t=2, in the preparation and stages 0 to 2. | The check failed in 509 of 512 runs. The other 3 gave the correct checkpoint at every party. |
| All parties run the due job with other permuting banks than its preparation's. | Every check passes; finding 14. |

### Findings

| | finding | effect | change |
| --- | --- | --- | --- |
| 13 | The published totals are unshuffled, and are stored in the first checkpoint. | Finding 11 is more severe: after a rollback beyond the limit, two checkpoints give the XOR of each counterparty's totals, without any key. | The threat model says so. |
| 14 | The check shows that the parties agree, not that a preparation and its due job apply one permutation. This now includes the indices. | None found: `assign_plan` and `derive_randomness` give both the same banks and key, and check A finds a difference at up to t parties. A bug at all parties would give wrong rows. The recipient refused those of the experiment as malformed, which nothing guarantees. | None. Tests pin both functions. |

### Not covered

- Dealt randomness, key rotation, series, substitutes, short snapshots and late uploads were only read; they got no new experiment.
- Equal blocks show identical masks, not correlated ones. The rank tests still include no prepared stage.
- The arithmetic of the adder, the packed gathers and the AVX2 kernel is left to their tests.
- Routing, catch-up timing, client frames, the file parser and the allocator were skimmed or not read.

## Fourth review: 92075ae to 5f41163

This review is model-labelled too, by a model that wrote none of the changes. Finding 16 is open, and violates the rule that
what parties see is independent of the amounts for any submitted bytes.

### Method

Each new opening, label and policy rule was traced in the code, with a client and a creator that choose their bytes freely.

| change | why it is sound |
| --- | --- |
| published sum | the dealers of a claim are distinct, and one of them or their key is outside any coalition; no share of layer 0 leaves before the plan is bound; the labels cover the plan and the preparation |
| continuity value | no rule reads a disk; claims, segments and the pads of mask recovery all name it |
| tournament | the index field covers the padding rows, so the keys of both lists are distinct; each list has its own draws, which are made in the stage that fixes the totals |
| uploads | a forwarded correction is encrypted under an ephemeral key; masks depend on the amounts; the cache holds only seeds and lists |
| share recovery | the pads are named by header, part, chunk, receiver and helpers |
| faulty parties | a report is a function of the errors in shares that were sent anyway |
| report sets | each report has its own job and plan digest; rows below their limits are erased by a product, so parties do not learn their number |
| amendments, restatements | the job's digest covers the amended definition; parties check the signed policy of each input before the plan starts |

### Findings

| | finding | effect | change |
| --- | --- | --- | --- |
| 15 | With dealt randomness, a client's shares may have a degree above t, and a report's stage 1 did not wait for the check of stage 0. | With one altered share, parties sent layer 1 for two transcripts under the same masks. That is finding 5 without faulty memory. No amount was actually reconstructed. | Stage 1 waits for that check. The added time was not measured. |
| 16 | The same holds for a radix select, a user's program and a bit input, whose first stage already multiplies. `92075ae` has it too. | The same. Found by reading. | The threat model says so. A fix needs a first stage that only checks the inputs, and so new labels for stored jobs. |
| 17 | A set's table could have fewer input rows than the set. | The parties released a report over a prefix of the list, which the banks approved as having no subset. | A report declares its input rows, which must be the set's. |
| 18 | An amendment could replace a user's program by a report. | An input that was approved for one digest was summed and released. Found by reading. | `67adb59` refuses it. |
| 19 | A cached upload seed gave the same masks in two rosters with one job definition. | One coalition could get all seeds of an input, from its two positions. Found by reading. | The masks depend on the roster. |
| 20 | Restatements are not counted, and a new counterparty is zero in a carried input. | With a window, a creator and one bank can read all totals. A new row can omit a bank despite `min_bank_count`. | The threat model says so. |

### Pitfalls of ring inputs

| pitfall | test |
| --- | --- |
| a summand lacks a bit | `every_summand_of_the_mask_is_uniform_on_all_61_bits` |
| a dealer's two forms differ | `every_bit_of_a_summand_is_tied_to_its_integer` |
| parity proves no permutation | `four_flipped_bits_that_preserve_every_parity_of_a_matrix_fail_the_check` |
| two generations or plans share a label | `second_plan_gets_its_own_randomness`, and the observer in every seed with a rollback |
| comparisons of arbitrary elements | `arbitrary_elements_from_a_client_reveal_only_a_total_order`, `the_revealed_order_is_uniform_for_ties_and_for_arbitrary_elements` |
| a group overflows | `a_group_that_could_overflow_is_refused` |
| a preparation is lost | the tests of replaced inputs, absent banks, rolling restarts and key rotations in the simulator's `preparation.rs` |

### Changes to fault tests

| change | is it as strict? |
| --- | --- |
| The first opened value is labelled by plan and preparation. | No: a retry could reuse a mask unnoticed. The label now has the retry. |
| Second decisions are tolerated after a rollback of a quorum. | That error hid the invariants of the runs. It is now checked last. |
| After such a rollback, a transcript is labelled by its randomness. | Yes: those runs are new. They do not check PRSS jobs without a preparation. |
| The link gate replaces slow links. | Yes: it asserts that the job has not ended, and the fault hits before it can. |
| The standbys start after the members have failed. | Not on real processes: only the simulator now recruits a running standby. The original depended on the machine's load. |
| The first job of each size in `chaos` lacks a bank. | The rule is unchanged, but the reference is now always a job that its deadline made due. That is about 3 hops more for a job that its last input makes due. The simulator still compares each job with itself. |
| Disk errors stay within the slack; at most three serial reports. | Yes: both limit only new workloads. |
| `durable_input` excuses a failure only while a faulty party cannot be located. | Stricter, as are `single_result` and `correct_output`. |
| Another seed for too few survivors; other nonces in the register snapshot. | Yes: the test still asserts both filter counts, and only the nonces differ. |
| The slack below quorum; `1 / 3` for `0.1 + 0.2`. | Yes: both follow intended changes, and have more cases. |

### Not covered

- The arithmetic of the adders and of the extraction is left to their tests. The guards of the pitfalls were not removed again.
- The fixes of findings 15, 17 and 19, which the reviewing model wrote.
- The client's half of amendments, the transfer's sender, the HTTP server, the Python package and the file parser.

## Fifth review: 5f41163 to 33708dd

This review is model-labelled too, by a model that wrote none of the changes. It found one leak, which needs a rollback of many disks, and fixed it.

### Method

Each new opening, label and register was traced in the code, with a client and a creator that choose their bytes freely, through retries, epochs and restored disks.

| change | why it is sound |
| --- | --- |
| the sample's order | keys end in their index and padding ranks last, so the ranks of the draws depend only on N, for ties and for any field elements |
| mask products, masked counts | each count but the last has its own uniform factor; their product gives only the pivot's rank |
| a second sample | that rank alone causes it, and it draws new indices, masks and cells |
| a failed band check | its hash depends on the survivors' positions, but it fails with probability 2^-40; a count that wraps around misses every band but the first, whichever rows survive |
| an attempt from any snapshot | the stage that fixes the keys and the indices also fixes the counter's masks, and the one that fixes the survivors draws the cells |
| top-k in programs | each operation of a polynomial operand lowers to sums, products and public gathers; sorted results are a function of it and of the bundles; all of stage 0 waits for the binding, in both modes |
| `is_filtered_first` | the job's digest and the cache of decoded programs cover it; each party refuses it for any other program |
| segments in parts | each part has its own streams; d dealers yield d-t outputs of an MDS code; one register fixes the dealers, and with them the parts |
| epochs of open jobs, probable bases | only a decided base is adopted, and only the bound plan consumes |
| sharing proof | the challenge covers all shares and masks; 2t+1 receipts suffice for the claim about bits; the masks have their own streams and make the tags uniform; a header with proofs is larger than any of version 1 |
| dealers' integers from seeds | a coalition without the dealer lacks its own subset's seed; the bits and the checksum have other keystream positions |
| 61 bits per amount | only masked bytes are packed, so the length says nothing |
| archive | the entry ends voting in the job's group and its reports' groups, so no ID, claim or restatement is decided again; a loaded job checks its recipients as before |
| the pool's components, `ShareSource` | the rules for claims, binding and keys moved unchanged |
| four restatements | the source must equal the occurrence's own ID, so a report's ID gives no further registers; a set discloses up to 5k rows per report |

### Findings

| | finding | effect | change |
| --- | --- | --- | --- |
| 21 | After a rollback of many disks, two dealt snapshots can have one position and equal labels. A mask recovery could mix helpers of both, and their pads cancelled. | t parties that saw both runs get the difference of the two masks, and so of two values, such as two shuffled tables. Found by reading; no amount was reconstructed. | Each helper's pads depend on its own masked value. Two masked values of b bits still coincide with probability 2^-b. |
| 22 | A party that had missed the plan could follow a claim into a retry, and propose the failed attempt's bundles for it. | A conversion mask was used again after a failed check, which needs corrupted data. Found by reading. | Open jobs reuse bundles only within one retry. |
| 23 | The threat model said that no operation of a program opens an unmasked value, and that 2t+1 parties deal. | Both were outdated. | Corrected. |

Findings 21 and 22 have unit tests. The simulator's observer does not inspect the pieces of a recovery, so it cannot find the first.

### Changes to fault tests

| change | is it as strict? |
| --- | --- |
| P3 starts two hops after the deadline if only a fault made the job wait for it. | Two hops looser, and the original was wrong. Three times the no-fault time of a job with the same inputs would allow at least six. |
| `chaos` compares jobs by their due cause. | Stricter, unless a size has no sample that was due by its deadline. Such jobs are then not checked. |
| Its first two reports of a size have the largest k below that size. | Yes: the reference was the slowest of the size already. A report of all rows is still compared with longer ones. |
| Its reference is at least 450 ms, or the time after a deadline. | No looser than before the due causes. A shorter job may take 1.35 s, which is more than three times its own time; only the simulator checks those exactly. |
| It ignores a sample that ended before its deadline. | Yes: that sample was zero, and could only cause a false miss. |
| Its programs filter first. | No: their class counted the rounds of the radix select. It now counts their own. |
| A carried input does not count as saved; an amendable job may have a closing. | Yes: both states are correct, and only new workloads reach them. Such a job must now be collecting. |
| `hundred` starts its outages after a third of the healthy time. | Stricter: a job could end before them. Without a healthy round they start at due. |
| Seeds draw amendments, archiving and changing outages. | No: seven pinned seeds got other workloads, and half of the timed dealt seeds other faults. The pinned seeds run their old workloads again. 120 of the others passed once with their old faults. |
| A forwarded piece is not attributed to its sender after a rollback. | Yes: only if its transcript was checked at a party that sent its own shares. The check of the keys is new. |
| `is_repaired` does not require the inputs of an archived job. | Yes: it still requires the result, and a carry or a restatement without its input fails `durable_input`. |
| A party with an inconsistent input share sends no share. | Stricter: it covers layer 0, the radix select and the result. |
| The job whose program is lost keeps its other blobs. | No. The original test is restored beside it. |
| Two tests of prepared masks no longer call `has_prepared_mask`. | Yes: the engine did not use it. They pin the same rounds, and `tentative_plan.rs` tests the wait. |
| Two stall tests inject their faults at events and by message filters. | Yes: the assertions are unchanged. That they now fail without their fixes was not checked again. |
| The stock of open jobs has a quarter of twice the budget. | Yes: the limit is 100 KiB as before. |
| The snapshots of a dealt header and of the filter's stages. | Yes: the header gained its proofs, the digest of a dealing is unchanged, and the tournament was never released. |

### Not covered

- The arithmetic of the adders, the compaction and the extraction is left to their tests. No new statistical experiment ran.
- The reviewing model wrote the fixes of findings 21 and 22, and the three changes that restore tests.
- Routing, timeouts, scheduling, status, the transfer's sender, the HTTP server and the Python package were skimmed or not read.
