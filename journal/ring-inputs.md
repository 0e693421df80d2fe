# Ring inputs

## Problem

A bank's input was 3.1 MB for 0.26 MB of amounts, because it carried a permutation of all rows. Only 3 of the 11 permutations
were used. The preparation summed ten inputs in binary, so it helped only if the eleventh came late.

## Design

An input is the amounts modulo p = 2^61-1, whose sum is local. Dealers supply the permutations, the sample and a conversion
mask R, shared both modulo p and as bits. The due job publishes `c = total + R` and subtracts R in binary.

| question | rejected | chosen |
| --- | --- | --- |
| How do the two fields meet? | A stage with both. Openings, checks and dealt segments all have one field. | A prime stage of one round. The next stage reads the bit planes of its public result. |
| How is R reduced? | A cyclic prefix adder, which gives R below p. | A carry-save tree with end-around carries, a half adder on the top bits, and one guard bit. The wrap-around is then `R_61 + R_60 * (1 + c_60)`, which is local. |
| Which products of R's bits are prepared? | Digits of 2 bits: 27 products, and about 78 bits per row opened in the subtraction. Digits of 7 bits save a round, with 960 products. | 16 digits of 3 or 4 bits: 106 products, and 35 bits per row in two rounds. The third round publishes the totals. |
| Without a preparation? | Adding R, then subtracting it: two prefix adders. | One carry-save tree over c and the complemented summands. The total is small, so the OR of the two top bits is the end-around carry. |
| All exact totals, from inputs in both encodings? | Releasing the two sums separately, which tells the recipient a partial sum. | Such a plan gets dealers. With ring inputs only, it needs none. |

## Counts

11 parties, t=3, 40,000 rows, from `report_costs`. CPU is one party's evaluation, from a release build of `evaluation_profile`:
the median and the range of six jobs, with the variants side by side on a busy 32-thread EPYC with AVX-512.

| | input, MB | preparation: rounds, MB | CPU, ms | after due: rounds, MB | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| `92075ae`, last input late | 3.12 | 6, 6.01 | 162 (148 to 201) | 19, 2.83 | 58 (44 to 104) |
| ring inputs (`3361287`) | 0.32 | 7, 5.32 | 245 (196 to 313) | 19, 2.85 | 95 (83 to 104) |
| each matrix expanded once (`e3aa2ba`) | 0.32 | 7, 5.15 | 177 (162 to 192) | 19, 2.85 | 96 (92 to 107) |
| bit inputs (`7392611`) | 0.26 | 7, 5.15 | 178 (119 to 210) | 21, 5.12 | 124 (88 to 136) |
| ring inputs, 5 network stages | 0.32 | 7, 5.56 | | 22, 3.70 | |

- **The CPU time after due rose**, against the aim. About 25 ms is the PRSS expansion of 11 inputs and three dealers' integers.
  `e23520a` moves that before the due time for inputs that arrive early; the profile does not include this step, and it was
  not timed alone. About 10 ms is the matrices: [any dealers must be usable](shuffle-privacy.md#with-dealers), which takes
  261 keys instead of 119.
- **Each matrix once.** Its check, its mask product and the shuffle of the indices each expanded it. Holding all nine for the
  whole preparation would take 34 MB, so each has a round of its own. The indices now pass through the merged matrices.
- **A bundle** is 3.49 MB, or 1.49 MB with 5 network stages. That would save a party about 2 MB per job in all, for 3 more rounds after due.
- **With dealt randomness** at 16 parties, the job takes 34 rounds and 14.6 MB instead of 33 and 16.4 MB.

## Bit inputs against ring inputs

`7392611` makes clients submit only the bit planes of their amounts. `quorate-bench burst --jobs 4`, seeds 1 to 3, alternately. These were
development builds on a machine with a load of 90, so the counts mean more than the times.

| | median job, s | hops | opened after due, MB | sent after due, MB | CPU after due, s |
| --- | --- | --- | --- | --- | --- |
| ring | 3.17, 3.29, 3.13 | 25.5, 26.0, 25.3 | 3.0, 3.0, 3.3 | 16.1, 15.0, 14.8 | 0.39, 0.38, 0.35 |
| bits | 4.08, 4.28, 3.61 | 30.5, 29.5, 30.0 | 5.4, 5.2, 5.5 | 21.1, 20.4, 21.6 | 0.56, 0.53, 0.54 |

That variant still prepares a conversion mask that it does not read. Without it, the preparation would open 2.0 MB less and
each bundle would be 0.63 MB smaller, so that a party would receive about 1.6 MB less per job than with ring inputs. Bits also
enforce the range of an amount. Ring inputs won because they move 2.3 MB and 2 rounds out of the time that users wait for.

## Privacy

Let T be a coalition of t parties. One contributor is hidden from it: a dealer outside T, or the PRSS key of the dealers if T is that set.

- **The published sum** is `c = x + r + (terms independent of r)` modulo p, where r is the hidden contributor's integer. A dealer's is uniform
  modulo p, and the key's is uniform on 61 bits, which is within 2^-61 of that. So c is uniform for any x. Its shares carry a fresh sharing of zero.
- **One value per mask.** Two plans would publish the difference of their totals. This round is layer 0, and only
  a decided plan sends it. The key's summand is derived under the preparation's digest, so it changes with the dealers.
- **The bits of R** appear only in openings under masks of their own: the adder, the monomials and the borrows. The bits of the totals are
  published under prepared masks, as before.
- **Any field element.** For x of 2^60 or more the wrap-around can be misjudged, and the high bits are dropped anyway. The result is then
  a function of x and of the summands, which are independent of the permutations and the sample. It is still a vector of bits above a distinct index. So
  the keys have a total order, and the ranks of the shuffled rows are uniform. No assertion depends on x.
- **The checksums** are shared like the other parts. Only the masked hash of the integrity check depends on them.
- **A corrupted summand.** If a page of a dealer's integers is erased before it is masked, T knows the whole mask of those rows, and the check would come after c.
  So the parties publish `c + e * m`, where e is the secret residual of the checksum and m is a fresh mask. That costs no round.

This argument is model-labelled, and was written by the model that wrote the circuit.

## Guards

Each was removed once, and these tests failed.

| removed | failing test |
| --- | --- |
| bit 60 of a dealer's summand, or of the key's | `every_summand_of_the_mask_is_uniform_on_all_61_bits` |
| the guard bit | `both_conversions_remove_the_mask_at_every_wrap_around` |
| either checksum | `every_bit_of_a_summand_is_tied_to_its_integer` |
| the product `e * m` | `erased_summands_fail_the_check_and_leave_the_totals_masked` |
| the inner products of the matrices | `four_flipped_bits_that_preserve_every_parity_of_a_matrix_fail_the_check` |
| the test for a second bit in a digit | `a_sample_digit_with_three_bits_fails_the_check` |
| room for the last bank in a total | `a_preparation_has_room_for_every_bank_at_the_limit` |
| the conversion mask in `has_prepared_mask` | `two_plans_of_one_preparation_share_masks_only_in_rounds_that_require_a_decided_plan` |

The decomposition cannot be removed, since no comparison in the prime field exists.
`arbitrary_elements_from_a_client_reveal_only_a_total_order` pins what it provides.

The dealer computes the checksum of each form of its summand from the other form, so a fault in either is caught whenever it happens.
A dealer that crafts both forms and both checksums is not. Opening random sums of the masks in both fields would catch that too, for 3 MB.
Likewise the matrices are tested for odd lines and orthogonality, which a crafted matrix such as the 4 by 4 complement of the identity has too.

## Mistakes

- The first tests on shares passed although every real report would have failed its check. They gave each stage all inputs, and one integer input
  turned the packed form of bits off. A profile without any packed kernel showed it. The evaluator now drops the inputs that a stage does not read.
- The first comparison showed equal CPU times after due, because the old profile did not keep the preparation's masks and the new one did.

## Counted, not built

| idea | gain | why not |
| --- | --- | --- |
| a dealer names the earlier dealers that its mask relies on | 119 keys again, about 20 ms per job | Its bundle is useless if one of them is absent. |
| a tentative plan opens c under a mask of its own, whose seeds follow the decision | one hop | The old sum ran beside the decision, and now no round does. It needs a new kind of opening. |
