//! Finds the subtotals of a bank's file by their amounts, whatever their labels are.
//!
//! A *sum row* has the sum of the adjacent rows of its counterparty or of the file. Among round amounts
//! that is usual, so it is refused only if chance does not explain the file's sum rows, if most
//! counterparties have one, or if [`crate::sum_row_markers`] finds that it differs from all other rows.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use num_integer::Integer;
use zeroize::Zeroizing;

use crate::counterparties::{CounterpartyList, normalize_id};
use crate::error::{FileErrorKind, LineError};
use crate::sum_row_blocks::BlockTotal;

/// A longer run of rows must start at the first row, or at the previous sum row.
const MAX_RUN_LENGTH: usize = 32;

/// The odds against chance at which sum rows are refused are 100 times the squared row count, within
/// this range. A large file has more ways to produce them, and its subtotals give more evidence.
const MIN_REQUIRED_ODDS: f64 = 1e3;
const MAX_REQUIRED_ODDS: f64 = 1e6;

/// Two amounts count as rounded multiples of one unit only if at most 1 in this many random pairs fits as well.
const MIN_RATIO_ODDS: u128 = 50;

/// The rows of a file, in its order.
#[derive(Default)]
pub(crate) struct RowAmounts {
    lines: Vec<u32>,
    pub(crate) id_hashes: Vec<u64>,
    pub(crate) hundredths: Zeroizing<Vec<i64>>,
}

#[derive(Clone, Copy)]
pub(crate) struct SumRow {
    /// The index among all rows of the file.
    pub(crate) index: usize,
    line: usize,
    id_hash: u64,
    pub(crate) summand_count: usize,
    /// Whether the summands are all other rows of the counterparty, or of the file.
    pub(crate) is_complete: bool,
    /// Whether a summand has the ID of this row.
    pub(crate) has_own_summand: bool,
    /// Whether the summands differ from each other and from this row.
    has_unequal_summands: bool,
    /// Whether another sum row has the same amount, so that this one is no further evidence.
    is_repetition: bool,
    /// The odds against such a sum by chance, in one comparison.
    odds: f64,
}

/// The sum rows that one kind of comparison has found.
#[derive(Default)]
pub(crate) struct SumSearch {
    pub(crate) rows: Vec<SumRow>,
    /// The number of rows that could have been the sum of several others.
    comparison_count: usize,
}

/// The sum rows of a file.
#[derive(Default)]
pub(crate) struct SumRows {
    /// Among the rows of each counterparty: below their summands, and above them.
    pub(crate) by_counterparty: [SumSearch; 2],
    /// The same among all rows.
    pub(crate) by_file: [SumSearch; 2],
    /// The number of counterparties with 2 nonzero rows, and with more.
    repeated_id_counts: [usize; 2],
    /// The ID hash, line and summand count of each marked total over other counterparties.
    block_totals: Vec<(u64, usize, usize)>,
    row_count: usize,
}

/// Consecutive amounts.
#[derive(Clone, Copy, Default)]
struct Run {
    count: usize,
    sum: i128,
    /// The amount with the largest absolute value.
    largest: i64,
    common_divisor: i64,
}

pub(crate) fn hash_id(id: &str) -> u64 {
    FixedState::default().hash_one(&*normalize_id(id))
}

impl RowAmounts {
    pub(crate) fn with_capacity(row_count: usize) -> Self {
        Self {
            lines: Vec::with_capacity(row_count),
            id_hashes: Vec::with_capacity(row_count),
            hundredths: Vec::with_capacity(row_count).into(),
        }
    }

    /// Appends a row with the amount 0, and returns its index.
    pub(crate) fn push_row(&mut self, line: usize, id: &str) -> usize {
        self.lines.push(line as u32);
        self.id_hashes.push(hash_id(id));
        self.hundredths.push(0);
        self.lines.len() - 1
    }

    pub(crate) fn find_sum_rows(&self, has_repeated_ids: bool) -> SumRows {
        let indices = (0..self.lines.len()).filter(|&index| self.hundredths[index] != 0);
        let mut indices = Vec::from_iter(indices);
        let mut sums = SumRows {
            row_count: indices.len(),
            ..SumRows::default()
        };
        self.search_both_directions(&mut indices, &mut sums.by_file);
        if has_repeated_ids {
            indices.sort_unstable_by_key(|&index| (self.id_hashes[index], index));
            let has_same_id =
                |&left: &usize, &right: &usize| self.id_hashes[left] == self.id_hashes[right];
            for indices in indices.chunk_by_mut(has_same_id) {
                sums.repeated_id_counts[usize::from(indices.len() > 2)] +=
                    usize::from(indices.len() > 1);
                self.search_both_directions(indices, &mut sums.by_counterparty);
            }
        }
        for search in sums.by_file.iter_mut().chain(&mut sums.by_counterparty) {
            self.limit_odds_of_usual_amounts(&mut search.rows);
            search
                .rows
                .sort_by(|left, right| right.odds.total_cmp(&left.odds));
            let mut totals = HashSet::default();
            for row in &mut search.rows {
                row.is_repetition = !totals.insert((self.hundredths[row.index], row.is_complete));
            }
        }
        sums
    }

    /// An amount that other rows have too, such as a standard facility, is as likely as it is frequent.
    fn limit_odds_of_usual_amounts(&self, rows: &mut [SumRow]) {
        let mut other_counts = HashMap::<i64, isize>::default();
        for row in &*rows {
            *other_counts.entry(self.hundredths[row.index]).or_default() -= 1;
        }
        for &amount in self.hundredths.iter() {
            if let Some(count) = other_counts.get_mut(&amount) {
                *count += 1;
            }
        }
        for row in rows {
            let other_count = other_counts[&self.hundredths[row.index]];
            row.odds = row.odds.min(self.lines.len() as f64 / other_count as f64);
        }
    }

    fn search_both_directions(&self, indices: &mut [usize], searches: &mut [SumSearch; 2]) {
        for search in searches {
            self.search_rows(indices, search);
            indices.reverse();
        }
    }

    /// Adds each of the rows at `indices` that is the sum of a run of those before it.
    fn search_rows(&self, indices: &[usize], search: &mut SumSearch) {
        search.comparison_count += indices.len().saturating_sub(2);
        // All earlier rows, and those since the last sum row.
        let (mut prefix, mut segment) = (Run::default(), Run::default());
        for (position, &index) in indices.iter().enumerate() {
            let total = self.hundredths[index];
            let neighbors = indices[..position].iter().rev().take(MAX_RUN_LENGTH);
            let amounts = neighbors.clone().map(|&other| self.hundredths[other]);
            let find_short_run = || {
                let mut sum = 0;
                let (_, count) = amounts.clone().zip(1..).find(|&(amount, count)| {
                    sum += i128::from(amount);
                    is_rounded_sum(total, sum, count)
                })?;
                Some((amounts.clone().take(count)).fold(Run::default(), Run::add_amount))
            };
            let run = [prefix, segment]
                .into_iter()
                .find(|run| is_rounded_sum(total, run.sum, run.count))
                .or_else(find_short_run);
            (prefix, segment) = (prefix.add_amount(total), segment.add_amount(total));
            let Some(run) = run else {
                continue;
            };
            if run.count > 1 {
                segment = Run::default();
            }
            // The further rows of a longer run cancel, and may have another unit.
            let shortest = find_short_run().unwrap_or(run);
            let unit = find_rounded_unit(
                amounts
                    .clone()
                    .take(shortest.count)
                    .chain([shortest.largest]),
            )
            .unwrap_or(1);
            // The other summands may cancel, as a booking and its reversal do.
            let summands = amounts.take(run.count).chain([run.largest]);
            let closest = summands
                .min_by_key(|amount| amount.abs_diff(total))
                .unwrap_or(total);
            let id_hash = self.id_hashes[index];
            let is_complete = run.count + 1 == indices.len();
            search.rows.push(SumRow {
                index,
                line: self.lines[index] as usize,
                id_hash,
                summand_count: run.count,
                is_complete,
                has_own_summand: (neighbors.take(run.count))
                    .any(|&other| self.id_hashes[other] == id_hash),
                has_unequal_summands: closest != total
                    && i128::from(run.largest) * run.count as i128 != run.sum,
                is_repetition: false,
                odds: run.estimate_odds(total, closest, unit, is_complete),
            });
        }
    }
}

/// Returns whether `total` is the `sum` of `count` amounts, apart from their rounding to hundredths.
pub(crate) fn is_rounded_sum(total: i64, sum: i128, count: usize) -> bool {
    count > 0 && (i128::from(total) - sum).unsigned_abs() <= count as u128 / 2
}

/// Returns the unit of which all `amounts` are multiples apart from their rounding to hundredths, as round
/// nominals times one price are.
fn find_rounded_unit(mut amounts: impl Iterator<Item = i64> + Clone) -> Option<i64> {
    let smallest = amounts.clone().map(i64::unsigned_abs).min()?.into();
    let unit_count = amounts.try_fold(1, |unit_count: u128, amount| {
        let denominator = find_ratio_denominator(amount.unsigned_abs().into(), smallest)?;
        Some(unit_count.lcm(&denominator)).filter(|&count| count <= smallest)
    })?;
    i64::try_from(smallest / unit_count).ok()
}

/// Returns the denominator of the first convergent of `larger / smaller` that is exact apart from the
/// rounding of both, unless chance explains that.
fn find_ratio_denominator(larger: u128, smaller: u128) -> Option<u128> {
    // Each triple is a numerator, a denominator and |larger * denominator - smaller * numerator|.
    let (mut previous, mut current) = ((0, 1, larger), (1, 0, smaller));
    loop {
        let (quotient, residual) = previous.2.div_rem(&current.2);
        let numerator = previous.0 + quotient * current.0;
        let denominator = previous.1 + quotient * current.1;
        if MIN_RATIO_ODDS * denominator * (numerator + denominator) > 2 * smaller {
            return None;
        }
        if 2 * residual <= numerator + denominator {
            return Some(denominator);
        }
        (previous, current) = (current, (numerator, denominator, residual));
    }
}

impl Run {
    fn add_amount(self, amount: i64) -> Self {
        Self {
            count: self.count + 1,
            sum: self.sum + i128::from(amount),
            largest: std::cmp::max_by_key(self.largest, amount, |amount| amount.abs()),
            common_divisor: match self.common_divisor {
                1 => 1,
                divisor => divisor.gcd(&amount),
            },
        }
    }

    /// Returns about how many other values `total` could as well have had. The `closest` summand is no
    /// evidence, since amounts may be close, and neither are the zeros of a round total, or the digits of a
    /// `unit` of which all summands are rounded multiples.
    fn estimate_odds(self, total: i64, closest: i64, unit: i64, is_complete: bool) -> f64 {
        let unit = unit.max(self.common_divisor);
        let remainder = (self.sum - i128::from(closest)) / i128::from(unit);
        // An incomplete run is one of many that were compared with `total`.
        let run_count = if is_complete {
            1
        } else {
            self.count.max(2) - 1
        };
        let mut digits = total.abs();
        while digits % 10 == 0 {
            digits /= 10;
        }
        let deviation = (i128::from(total) - self.sum).abs();
        (remainder.abs() as f64 / run_count as f64).min(digits as f64) / (2 * deviation + 1) as f64
    }
}

impl SumRow {
    pub(crate) fn build_error(&self) -> LineError {
        FileErrorKind::UnlabelledTotal(self.summand_count).attach_line(self.line)
    }
}

impl SumRows {
    /// Refuses the subtotals of counterparties.
    pub(crate) fn check_counterparties(&self) -> Result<(), LineError> {
        let subtotal = self.by_counterparty.iter().find_map(|search| {
            (self.find_improbable_row(search.rows.iter(), search.comparison_count))
                .or_else(|| self.find_regular_row(search))
        });
        subtotal.map_or(Ok(()), |row| Err(row.build_error()))
    }

    /// Refuses any of `totals` that includes a row of its counterparty, and keeps the others for
    /// [`Self::check_listed_rows`].
    pub(crate) fn check_block_totals(
        &mut self,
        amounts: &RowAmounts,
        totals: &[BlockTotal],
    ) -> Result<(), LineError> {
        for total in totals {
            let line = amounts.lines[total.index] as usize;
            if total.has_own_summand {
                return Err(FileErrorKind::UnlabelledTotal(total.summand_count).attach_line(line));
            }
            (self.block_totals).push((amounts.id_hashes[total.index], line, total.summand_count));
        }
        Ok(())
    }

    /// Refuses a total over several counterparties under an ID of `list`. Any other ID is unknown.
    pub(crate) fn check_listed_rows(&self, list: &CounterpartyList) -> Result<(), LineError> {
        if self.block_totals.is_empty() && self.find_file_total(|_| true).is_none() {
            return Ok(());
        }
        let id_hashes = HashSet::from_iter(list.iter_counterparties().map(|row| hash_id(row.id)));
        if let Some(&(_, line, summand_count)) =
            (self.block_totals.iter()).find(|(id_hash, ..)| id_hashes.contains(id_hash))
        {
            return Err(FileErrorKind::UnlabelledTotal(summand_count).attach_line(line));
        }
        (self.find_file_total(|row| id_hashes.contains(&row.id_hash)))
            .map_or(Ok(()), |row| Err(row.build_error()))
    }

    fn find_file_total(&self, is_selected: impl Fn(&&SumRow) -> bool + Copy) -> Option<&SumRow> {
        self.by_file.iter().find_map(|search| {
            let rows = search.rows.iter().filter(is_selected);
            // Only the first or the last row can be a complete sum.
            (self.find_improbable_row(rows.clone().filter(|row| row.is_complete), 1))
                .or_else(|| self.find_improbable_row(rows, search.comparison_count))
        })
    }

    /// Returns the first of `rows`, which are in the order of falling odds, if any number k of them is
    /// too improbable: if the product of their odds exceeds the number of ways to choose k of
    /// `comparison_count` rows by the required odds.
    fn find_improbable_row<'a>(
        &self,
        rows: impl Iterator<Item = &'a SumRow>,
        comparison_count: usize,
    ) -> Option<&'a SumRow> {
        let required_odds =
            (100.0 * (self.row_count as f64).powi(2)).clamp(MIN_REQUIRED_ODDS, MAX_REQUIRED_ODDS);
        let mut rows = (rows.filter(|row| row.summand_count > 1 && !row.is_repetition)).peekable();
        let (first_row, mut log_odds) = (*rows.peek()?, 0.0);
        let is_improbable = rows.zip(0..).any(|(row, chosen_count)| {
            let choice_count = (comparison_count - chosen_count) as f64 / (chosen_count + 1) as f64;
            log_odds += (row.odds / choice_count.max(1.0)).ln();
            log_odds >= required_odds.ln()
        });
        is_improbable.then_some(first_row)
    }

    /// Returns a sum row, if 3 of 4 counterparties with several rows, and of those with over 2, have a complete
    /// one in `search`. The others may have a subtotal of zero.
    fn find_regular_row<'a>(&self, search: &'a SumSearch) -> Option<&'a SumRow> {
        let rows = search.rows.iter().filter(|row| row.is_complete);
        let evidence = (rows.clone()).filter(|row| row.has_unequal_summands && !row.is_repetition);
        let [pair_count, id_count] = self.repeated_id_counts;
        let is_regular = 4 * rows.clone().count() >= 3 * (pair_count + id_count)
            && 4 * rows.filter(|row| row.summand_count > 1).count() >= 3 * id_count;
        (is_regular && evidence.clone().count() > 1).then(|| evidence.min_by_key(|row| row.line))?
    }
}
