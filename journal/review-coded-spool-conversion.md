# Review of coded inputs, the spool, conversions and skip flags

## Problem and method

Release 0.6.0 adds masks, openings and agreement rules that random faults cannot test. This review is model-labelled: a model that wrote none of the code read it, and no cryptographer has.
For each value it asked what hides it, which two values could meet under one mask, which buffer has no redundancy at 2t+1 parties, and what one party's word decides. Every finding came from reading; the tests came afterwards.

No leak to t parties that follow the protocol was found.

## Findings

| | what went wrong | cause | test |
| --- | --- | --- | --- |
| wrong result | One flipped bit in a party's `MaskSummand::group_index` gave random comparison results, and every check passed. | A sharing of degree 2t has no degree check, and its witness covered only keys and label. The only member of a group in a quorum can change a summand to other valid bits. | `a_summand_of_another_group_fails_the_check` |
| loss | A backup with the last commit, copied into the existing directories, was not detected. A link in `results/` then counted as a corrupted result. | Only snapshots' change times were compared with the stamp, and the backup had no snapshot. | `an_early_copy_of_the_results_restores_the_last_snapshot_beside_the_current_log` |
| loss | One party and its bank had all honest coded inputs declared lost. A change of the parties would have erased them. | Enough parties had to report wrong seeds, but only one had to name the input. | `one_party_and_its_bank_get_no_other_input_declared_lost` |
| stall | With dealt randomness and one party down at a time, a series stopped for good. | Carried inputs give two jobs one sum. Its sharing was kept by sum, but decided by job. | `a_party_that_has_missed_a_job_joins_the_next_one_with_an_equal_sum` |
| stall | One flipped bit at party 0 stopped the opening of a sum at all parties. | A systematic piece verifies one of its d checksums, and receivers always took the first d pieces. | `a_piece_with_a_wrong_checksum_of_another_block_does_not_hide_the_correct_pieces` |
| stall | One corrupted dealing of the flag key blocked all submissions of its epoch, or else the retirement. | Slots waited for a valid key, and the next epoch for shares that match it. Neither could ever come. | `flag_keys.rs` in the simulator |
| panic, stall | An earlier version of a segment's spool file passed as the current one. | That file is rewritten under one name, so authenticity does not show that it is current. | `earlier_version_of_a_file_resets_its_entry` |
| delay | A restart after a job checked all files, as after a restore. | The replacement of a hard link sets the snapshot's change time after the last commit. | `the_write_of_a_result_file_is_no_restore` |

All are fixed, and so are three smaller ones. The spool's keys lacked the compiler version, which only a rolling upgrade would have shown.
One failed check released a coded piece. A signed piece with non-canonical words had a name that no repair reproduces.

For the flag key, a checksum on each dealing was rejected: it does not cover the proposer's memory or an altered party, and the two waits would have remained. Now a bad key only leaves flags unknown.

## What held

| area | tried |
| --- | --- |
| coded format | Tags without κ, under all seeds of a coalition; equal pads under two challenges; a copied ephemeral key; the key tree without pair hashes, which the tags of the mask shares replace. The client's choices do not multiply, because 2t+1 pieces determine one codeword. |
| the six breaks of the design | Each is repaired. The mask is named by the sum; d is small enough; replaced inputs are deleted by reference; every read checks hashes 1 to 4; the secret hash lasts until the mask is added; each range has its own pads. |
| reduction | The mask and the sharing of zero have one stream but independent keys. The mask's checksums follow from public values. In a resharing, the t+1 honest dealers give the lanes independent polynomials. |
| binding rounds | Recovery from holders in other rounds, votes during a recovery, a round that its only holder forgets, and a pool that returns to an earlier value. |
| spool | Swapped and truncated files, and a restored preparation. A spooled binding names the plan, the preparation and the keys, which determine every masked value. A segment's label covers its absent parties. |
| conversion | The guard columns, also for the largest value, which is zero modulo the prime. The witness is in its round's tag. Every operation before a publication is exact, and a row that a carried input lacks is within range, so a retry publishes the same bits. |
| skip flag | A copied ciphertext: bank IDs are never reused, and the ephemeral key signs its context. Sizes and requests do not depend on the file. |
| retirement | A stored preparation that outlives its withdrawn change, and quorums that mix complete and waiting parties. |
| backups | Copies that do not preserve links, and a link whose deletion a power loss undoes. |

**A wrong guess.** The continuity model groups votes by round itself, so two production rules seemed untested. Deleting either fails `no_value_binds_two_plans_under_random_rollbacks`.

**Changed tests** are as strict as before, with three remarks. The tests in `simulation/dealt` delete the spool at each restart, so only the spool's own and the random scenarios run the default.
The test of a binding conflict waits 5 s instead of 3, with one party cut off. No test with processes restores a result of this release from its link.

## What remains

- A client can give wrong seeds to n-(2t+1) parties. Its job then needs all the others: [known issue](../docs/known-issues.md). Recovering a share of degree 2t takes 2t+1 valid ones, so a fix must exclude such an input before the plan is decided.
- One altered party can substitute the flag key, as the threat model says. Two wrong shares among 2t+1 can leave a flag unknown, because only consecutive parties are tried.
- If a vector and its secret hash are both zeroed, and a client has cancelled its checksum, a coded sum is wrong. That takes two buffers and a crafted input; a constant term in the hash would close it.
- Not read: the scheduling of uploads, the segment files of inputs, and the circuits on bit planes beyond their exactness.
