# The integrity check

## Problem

A round completes on the first 2t+1 shares of a degree-2t polynomial. There is no redundancy, so one
flipped bit at one party gives every party the same wrong value. A result must be right or withheld
when up to t parties have corrupted memory, disks or shares, even if only 2t+1 parties respond.

## Options

| option | outcome |
| --- | --- |
| Wait for more than 2t+1 shares and compare | Not built: it stalls when only a quorum is up. |
| A alone: all sharings have degree t | Passes a corrupted sent share. `opened - mask` is then a valid sharing of a wrong value. |
| B alone: every `xy - z` opens to zero | Passes a corrupted operand, because the same wrong product enters the share and the check. |
| A and B, with B taken from the sent share | Not built: an error in the product buffer enters both and cancels. |
| A and B, with B recomputed from the operands | Chosen. |

`each_half_of_the_check_alone_passes_a_wrong_result` shows the second and third rows on real shares,
in both fields.

## Details that matter

- **Order.** An operand is hashed for A from the same tile that B multiplied, and after it. If A
  hashed it once, when it was first computed, a later corruption would enter the share and B alike and
  pass both.
- **The linear part is hashed once.** `h(linear terms + mask - opened)` goes into A and B. The two may
  share weights, because the union bound needs no independence. This covers masks, results and
  checkpoint outputs with no separate pass.
- **The opened value belongs in A too.** If several parties hold the same wrong copy, their Lagrange
  coefficients can sum to zero in GF(2^8), and B misses it.
- **Padding.** A corrupted share can change only the unused bits of a packed opening's last byte. No
  element is wrong, but a revealed output and the checkpoint digest are. Padding is an assertion.
- **Retained variables** are public bytes under the checkpoint digest. A corrupted copy that a stage
  reads fails A, and one that is sent or stored fails its digest.

## Evidence

`crates/quorate-protocol/tests/evaluation/integrity.rs` corrupts sent shares, opened values, every
node and every mask at 1 to t of exactly 2t+1 parties, for n = 3, 7 and 11 in both fields, and flips
a bit in each byte of a checkpoint at n = 11.

`privacy.rs` changes the one seed that a coalition lacks, and takes the rank of the change in the shares
that honest parties' evaluators send. It passes for every coalition of every allowed (n, t) up to 13
parties. All thresholds took 13 CPU seconds at n = 11, 35 at n = 12 and 180 at n = 13, so the default
run has only the default threshold at 12 and 13. The rank in GF(2^8) is taken over GF(2): a mask of one
random bit per byte has full rank over GF(2^8).

Each of these was removed from the evaluator in turn:

| removed | failing tests |
| --- | --- |
| `Z` of the openings | mask rank; independence of plans, attempts and stages |
| `Z` of check B | mask rank |
| the mask of check A | mask rank |
| the operands in check A | corrupted operand; corrupted checkpoint; each half alone |

## Cost

In a profile of the 11-party report that totalled 366 ms per party, hashing took about 15 ms, the row and
column sums of the permutation matrices 14 ms, and recomputation about half of the 32 ms of secret
products. Freivalds' method would replace the recomputed matrix products, about 13 ms. It was not built:
it needs weights with a tensor structure that follows each matrix.
