# Which coalition must not know which permutation

The permutations first came from the banks' inputs. [With dealers](#with-dealers) says what changed, and [the manual](../docs/design/privacy.md#the-shuffle) has the current argument.

## Problem

The shuffle applied the permutations of t+1 banks, each hidden from every coalition that excludes its
bank. At 11 parties that was 12 layers, 91 million matrix elements and 1.0 GB of AES per party, and more
than half of a job's compute time. But a coalition needs only one permutation that it does not know, and
most coalitions had four.

## What must hold

Every revealed bit is a function of the ranks of the shuffled rows and of the drawn rows. It is independent
of the amounts if, for each coalition T of t parties, the shuffle contains one uniform permutation that is
independent of T's view. A smaller coalition is part of such a T. A bank's client is assumed to collude only
if its party does.

## The last bank is replaced by a PRSS key

Let P be the parties of t permuting banks. Every T other than P excludes one of them. P itself lacks exactly
one PRSS key, its own, and a permutation derived from that key serves it. All other parties know this
permutation, which harms nobody, because no other coalition relies on it.

With `f` the polynomial of degree t that is 0 on P and 1 at 0, party i sends its share of
`f(i) * x[source[j]] + r + Z`. That is an ordinary product of two sharings, opened with the ordinary masks
by any 2t+1 parties. It needs no matrices and no network, so it is one layer instead of three.

- **The check.** A party's share of the permutation is `f(i)` times the bytes of `1, source[0], ..`, a
  sharing of degree t. The product reads its indices from that share, and check A hashes it and the
  unpermuted `x` afterwards, like any operands. B recomputes the product.
  `corrupted_permutation_or_permuted_operand_is_caught` corrupts each element while only t+1 of the
  2t+1 parties know the permutation.
- **Attempts.** The key is derived per plan, or from its preparation's digest, and not per attempt. The banks' permutations are the same in every
  attempt. If the first permutation changed, a coalition that knows it would see the ranks under two orders
  that differ by a known permutation, and their relation depends on the amounts.
  `the_permutation_depends_on_the_plan_and_not_on_the_attempt` pins this.
- **The sample** was first drawn after this layer, with the digits of the same t banks. It now has
  [its own argument](#with-a-preparation).

Dealt randomness has no such key, and keeps t+1 banks.

## Later banks serve fewer coalitions

Order the permuting banks, and let each T rely on the first one that it excludes. The second bank then serves
only the coalitions that contain the first, and the third those that contain both. A bank masks its input
before it knows which banks will be fresh, so the rule is fixed by index:

| bank | usable if | its mask has the keys of the T that | keys at n=11 | mean per party |
| --- | --- | --- | --- | --- |
| 0, and 3 and up | it is fresh | exclude it | 120 | 87 |
| 1 | banks 0 and 1 are fresh | exclude it and contain party 0 | 36 | 26 |
| 2 | banks 0 to 2 are fresh | exclude it and contain parties 0 and 1 | 8 | 6 |

A plan takes the first t usable banks. If T excludes one of them, take the first, b. If b is 1 or 2, the banks
before it are in the plan's list too and so in T, and b's mask has T's key. A plan has t+2 fresh banks and at
most two are unusable, so t remain. That is why no third bank is treated so.
`every_coalition_lacks_a_permutation_for_every_set_of_fresh_banks` tries every coalition against every set of
fresh banks, and finds the keys of each mask by changing one seed at a time.

The price: a coalition that does not rely on bank 1 or 2 can compute that bank's permutation.
It is random, and serves one plan. If bank 0 is absent, all three masks have 120 keys.
At t=1 no coalition contains two parties, so bank 2 keeps all of its keys.

The first version applied the rule at t=1 too, where no coalition contains two parties. The permutation of bank 2
then had no mask at all. No plan used it, but 0.6% of the simulator's seeds reported two equal "masked" parts. The
rule now covers only banks up to index t.

## With a preparation

The preparation reveals nothing, and all its openings have masks of their own. The due job reveals the same bits as its
retry, which reads no preparation; `run_prepared` in the report's tests asserts this. So the argument above carries
over, given these points.

- **The sample** is drawn from the unshuffled rows, in every mode, with the digits of the first t+1 fresh banks. Their
  input part is masked with all keys. T excludes one of these banks, whose digits are uniform and independent of its
  permutation and of T's view. The indices, and so the ranks of the draws, are then uniform and independent of each other
  and of the shuffle. The prepared order of the drawn indices stays secret; it only breaks ties of the totals.
- **The PRSS permutation** is named by the preparation's digest, because the preparation applies it to the indices and to
  the totals' mask. Several tentative plans can share it, as they share the banks' permutations. Only the decided plan
  reveals anything, and all its attempts name the same preparation
  (`a_preparation_and_every_attempt_of_its_plan_have_one_permutation`). The digest covers the job.
- **The published totals** are `c = x + r`, with one prepared mask of bits per plane. Two tentative plans would publish
  the difference of their totals. All these openings are therefore in the last round of stage 0, and no party sends that
  round before the plan is decided (`a_tentative_plan_sends_no_layer_with_a_prepared_mask`). Earlier rounds have
  the plan's own masks. A retry has no prepared mask. Each mask occurs in one opening of the due job
  (`each_prepared_mask_covers_one_value`). The shuffle and the sample both read `c`, which opens nothing more.
- **Merged matrices and shuffled indices** are ordinary secret variables. The composed permutation is unchanged.
- **The check.** The preparation's check covers all its products, and passes before a due job reads them. It also asserts the
  parities of the sample's digits and, if it shuffles the indices, of all matrices; otherwise the due job asserts the
  latter. The local products with `c` are linear. Their results are operands of the next opening, where check A finds a wrong copy of
  `c` or of the permutation (`corrupted_public_variable_or_its_local_permutation_is_caught_or_harmless`).

## With dealers

With [ring inputs](ring-inputs.md), any t parties P deal the permutations, and the key of P supplies the last one as before.

- **Every set of dealers is usable.** A dealer does not know the others when it deals, so the rule for banks 1 and 2 is gone.
  Every part of a bundle is masked with the keys of all coalitions that exclude its dealer: 120 at n=11. Each T other than P
  excludes a dealer, and lacks its own key of that dealer's mask.
  `every_coalition_lacks_a_contribution_for_every_set_of_dealers` replaces the test for fresh banks.
  A party expands 261 keys per matrix bit of the three dealers instead of 119.
- **The sample** takes its last digits from the key of P too, instead of from a further bank. They are derived under another
  context than the permutation, so the two are independent. For every T, one contributor's digits and permutation are hidden.
- **Attempts.** With PRSS a retry has new dealers and a new preparation, whose digest names the key's contribution. So all
  permutations change together, and each attempt reveals ranks under an independent order. A retry that keeps its bundles
  keeps all of them and the conversion mask, and reveals the same bits.
- **Tentative plans** send nothing: the first round already has the conversion mask.
- **The check.** The preparation asserts that all matrices are permutations, whether or not it shuffles the indices.
  `verify_result` in the report's tests asserts that a run with a preparation reveals the same bits as one without.

## Evidence

| removed | failing tests |
| --- | --- |
| the permutation's share in check A | `corrupted_permutation_or_permuted_operand_is_caught` |
| packed matrices in check A | `corrupted_share_of_a_packed_matrix_is_caught` |
| the plan's keys, replaced by the attempt's | `the_permutation_depends_on_the_plan_and_not_on_the_attempt` |

## Rejected on paper

| option | why |
| --- | --- |
| PRSS permutations for the third bank too | one layer per coalition: 8 layers instead of 3 |
| a second permutation in each input, for the case that earlier banks are absent | 2.9 MB more per input; the rule above needs none |
| fewer keys for the masks of the shuffle's openings | the multiset of the keys must stay hidden from every coalition in every layer |

The gains are in [cpu.md](cpu.md#evaluation).
