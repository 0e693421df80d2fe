//! Finds the subtotals of a file whose marked rows are regularly the sums of the unmarked rows beside them.
//!
//! A *block* is the unmarked rows between two marked ones. This needs no evidence from the digits of the
//! amounts, and ignores the higher levels of a rollup, which have no block.

use foldhash::{HashMap, HashSet};

use crate::sum_rows::{RowAmounts, is_rounded_sum};

/// A total scores 1 if it covers its whole block, and 1 if its summands differ. Equal totals score once.
const MIN_SCORE: usize = 4;

/// The number of distinct totals that must be sums for each one that is not.
const MIN_SUMS_PER_MISMATCH: usize = 10;

/// A marked row that is the sum of several adjacent rows of its block.
#[derive(Clone, Copy)]
pub(crate) struct BlockTotal {
    /// The index among all rows of the file.
    pub(crate) index: usize,
    pub(crate) summand_count: usize,
    /// Whether a summand has the ID of this row.
    pub(crate) has_own_summand: bool,
}

/// Returns the totals that follow their blocks in `rows`, or none if chance explains them. Each of `rows`
/// is an index and whether that row is marked.
pub(crate) fn find_block_totals(
    amounts: &RowAmounts,
    rows: impl Iterator<Item = (usize, bool)>,
) -> Vec<BlockTotal> {
    let (mut block, mut totals) = (Vec::new(), Vec::new());
    let (mut scores, mut mismatches) = (HashMap::<i64, usize>::default(), HashSet::default());
    let mut has_evidence = false;
    for (index, is_marked) in rows {
        if !is_marked {
            block.push(index);
            continue;
        }
        let total = amounts.hundredths[index];
        let neighbors = block.iter().rev().map(|&other| amounts.hundredths[other]);
        let (mut sum, mut summand_count) = (0, 0);
        for (amount, count) in neighbors.clone().zip(1..) {
            sum += i128::from(amount);
            if is_rounded_sum(total, sum, count) {
                summand_count = count;
            }
        }
        if summand_count > 0 {
            let mut summands = neighbors.take(summand_count);
            let first_summand = summands.clone().next();
            let has_unequal_summands = summands.clone().all(|amount| amount != total)
                && summands.any(|amount| Some(amount) != first_summand);
            has_evidence |= has_unequal_summands;
            let score = scores.entry(total).or_default();
            *score = (*score)
                .max(usize::from(has_unequal_summands) + usize::from(summand_count == block.len()));
        } else if !block.is_empty() {
            mismatches.insert(total);
        }
        if summand_count > 1 {
            totals.push(BlockTotal {
                index,
                summand_count,
                has_own_summand: (block.iter().rev().take(summand_count))
                    .any(|&other| amounts.id_hashes[other] == amounts.id_hashes[index]),
            });
        }
        block.clear();
    }
    let is_regular = has_evidence
        && scores.values().sum::<usize>() >= MIN_SCORE
        && scores.len() >= MIN_SUMS_PER_MISMATCH * mismatches.len();
    if is_regular { totals } else { Vec::new() }
}
