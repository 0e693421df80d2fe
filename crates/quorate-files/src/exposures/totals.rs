//! Refuses the rows that total other rows, on two kinds of evidence: a mark whose rows mostly have the
//! sum of other rows, and sums that close most groups of the file.
//!
//! A large export has many rows that are sums by coincidence, and many with a word like `Total`, so
//! some have both. Each rule therefore asks for a majority (`journal/ordinary-exports.md`).

use foldhash::{HashMap, HashSet};

use super::marks::{Mark, MarkKind};
use super::rows::{RowRecord, hash_id};
use crate::counterparties::CounterpartyList;
use crate::error::{FileErrorKind, LineError};

/// Without a label, fewer sums than this are coincidences.
const MIN_UNLABELLED_COUNT: usize = 3;

/// The same for groups that nothing but their sums delimits.
const MIN_BLOCK_COUNT: usize = 5;

/// The most summands of such a group, which keeps the time linear.
const MAX_BLOCK_LENGTH: usize = 1024;

#[derive(Clone, Copy)]
struct TotalRow {
    line: u32,
    id_hash: u64,
    /// The index among the rows.
    index: usize,
    summand_count: usize,
    /// Whether all summands have the ID of this row.
    is_within_counterparty: bool,
    is_marked: bool,
}

impl TotalRow {
    fn build_error(&self) -> LineError {
        match self.is_marked {
            true => FileErrorKind::MarkedTotal(self.summand_count),
            false => FileErrorKind::ClosingTotal(self.summand_count),
        }
        .attach_line(self.line as usize)
    }
}

/// Totals over several counterparties. They count twice only if their IDs are listed.
#[derive(Default)]
pub(super) struct GroupTotals(Vec<TotalRow>);

impl GroupTotals {
    /// Refuses a total under an ID of `list`. Any other ID is unknown.
    pub(super) fn check_list(&self, list: &CounterpartyList) -> Result<(), LineError> {
        if self.0.is_empty() {
            return Ok(());
        }
        let id_hashes = HashSet::from_iter(list.iter_counterparties().map(|row| hash_id(row.id)));
        let total = self.0.iter().find(|row| id_hashes.contains(&row.id_hash));
        total.map_or(Ok(()), |row| Err(row.build_error()))
    }
}

/// Refuses the subtotal of a counterparty among the nonzero `rows`, and returns the other totals.
/// `unit` is the amount 1 as the file writes it. A control total confirms rows whose sum is not 0.
pub(super) fn check_totals(
    rows: &[RowRecord],
    has_repeated_ids: bool,
    marks: impl Iterator<Item = Mark>,
    unit: i64,
    has_control_total: bool,
) -> Result<GroupTotals, LineError> {
    let search = TotalSearch::new(rows, has_repeated_ids, unit);
    let mut totals = Vec::new();
    for mark in marks {
        totals.extend(search.find_marked_totals(&mark));
        totals.sort_by_key(|row| row.line);
        totals.dedup_by_key(|row| row.line);
    }
    for is_reversed in [false, true] {
        totals.extend(search.find_counterparty_totals(is_reversed));
        totals.extend(search.find_block_totals(is_reversed));
    }
    if has_control_total
        && search
            .sum_rows(&HashSet::from_iter(totals.iter().map(|row| row.index)))
            .sum
            != 0
    {
        return Ok(GroupTotals::default());
    }
    totals.sort_by_key(|row| (!row.is_marked, row.line));
    match totals.iter().find(|row| row.is_within_counterparty) {
        Some(row) => Err(row.build_error()),
        None => Ok(GroupTotals(totals)),
    }
}

/// The sum and the number of some amounts.
#[derive(Clone, Copy, Default)]
struct Summands {
    sum: i128,
    count: usize,
}

impl Summands {
    fn add_amount(self, amount: i64) -> Self {
        Self {
            sum: self.sum + i128::from(amount),
            count: self.count + 1,
        }
    }
}

struct TotalSearch<'a> {
    rows: &'a [RowRecord],
    /// The indices of `rows`, ascending.
    file_order: Vec<usize>,
    /// The same, with the rows of each counterparty together.
    id_order: Vec<usize>,
    /// The last decimal place that the file uses, in hundredths.
    precision: i64,
}

impl<'a> TotalSearch<'a> {
    fn new(rows: &'a [RowRecord], has_repeated_ids: bool, unit: i64) -> Self {
        let mut keys = Vec::from_iter(rows.iter().map(|row| row.id_hash).zip(0..));
        if has_repeated_ids {
            keys.sort_unstable();
        }
        let mut precision = unit;
        for row in rows {
            while precision > 1 && *row.hundredths % precision != 0 {
                precision /= 10;
            }
        }
        Self {
            rows,
            file_order: (0..rows.len()).collect(),
            id_order: keys.into_iter().map(|(_, index)| index).collect(),
            precision,
        }
    }

    fn iter_counterparties(&self) -> impl Iterator<Item = &[usize]> + Clone {
        (self.id_order)
            .chunk_by(|&left, &right| self.rows[left].id_hash == self.rows[right].id_hash)
    }

    fn get_amount(&self, index: usize) -> i64 {
        *self.rows[index].hundredths
    }

    fn sum_rows<'b>(&self, indices: impl IntoIterator<Item = &'b usize>) -> Summands {
        (indices.into_iter().map(|&index| self.get_amount(index)))
            .fold(Summands::default(), Summands::add_amount)
    }

    /// Returns whether the row at `index` has the sum of `summands`, apart from their rounding, up to 1%.
    fn is_sum(&self, index: usize, summands: Summands) -> bool {
        let difference = (i128::from(self.get_amount(index)) - summands.sum).abs();
        difference <= (summands.count / 2) as i128 * i128::from(self.precision)
            && 100 * difference <= summands.sum.abs()
    }

    /// Like [`Self::is_sum`], unless the summands are equal tranches.
    fn is_closing_sum(&self, index: usize, summand_indices: &[usize]) -> bool {
        self.is_sum(index, self.sum_rows(summand_indices))
            && summand_indices
                .iter()
                .any(|&other| self.get_amount(other) != self.get_amount(summand_indices[0]))
    }

    fn build_total(
        &self,
        index: usize,
        summand_count: usize,
        is_within_counterparty: bool,
    ) -> TotalRow {
        let RowRecord { line, id_hash, .. } = self.rows[index];
        TotalRow {
            line,
            id_hash,
            index,
            summand_count,
            is_within_counterparty,
            is_marked: false,
        }
    }

    /// Returns the rows with `mark` that are sums of rows without it, if most of them are.
    fn find_marked_totals(&self, mark: &Mark) -> Vec<TotalRow> {
        let (mut totals, mut id_count) = (Vec::new(), 0);
        for indices in self.iter_counterparties() {
            self.collect_marked_sums(mark, indices, true, &mut totals);
            id_count += 1;
        }
        let own_count = totals.len();
        self.collect_marked_sums(mark, &self.file_order, false, &mut totals);
        totals.sort_by_key(|row| row.line);
        totals.dedup_by_key(|row| row.line);
        let mut marked_count = mark.flags.iter().filter(|&&flag| flag).count();
        totals.retain(|row| row.summand_count > 1 || row.is_within_counterparty);
        // A row that repeats one other row may be an equal tranche, unless that is the file's pattern.
        let is_explicit = mark.kind >= MarkKind::Explicit;
        if 2 * own_count <= id_count && !(is_explicit && totals.len() == marked_count) {
            let repetition_count = totals.extract_if(.., |row| row.summand_count == 1).count();
            if is_explicit {
                marked_count -= repetition_count;
            }
        }
        let sum_count = totals.iter().filter(|row| row.summand_count > 1).count();
        let is_sufficient = match mark.kind {
            MarkKind::EmptyKey if totals.iter().any(|row| row.is_within_counterparty) => true,
            MarkKind::EmptyKey | MarkKind::Hint => sum_count >= MIN_UNLABELLED_COUNT,
            MarkKind::Label | MarkKind::Explicit | MarkKind::Subtotal => true,
        };
        if 2 * totals.len() <= marked_count || !is_sufficient {
            totals.clear();
        }
        totals
    }

    /// Appends each marked row of `indices` that sums their unmarked rows: all of them, or those up to
    /// the next marked row in either direction. An explicit label may sum fewer adjacent rows.
    fn collect_marked_sums(
        &self,
        mark: &Mark,
        indices: &[usize],
        is_counterparty: bool,
        totals: &mut Vec<TotalRow>,
    ) {
        let is_unmarked = |index: &&usize| !mark.flags[**index];
        let all_rows = self.sum_rows(indices.iter().filter(is_unmarked));
        let is_frequent = indices.len() - all_rows.count >= MIN_BLOCK_COUNT;
        for (position, &index) in indices
            .iter()
            .enumerate()
            .filter(|(_, index)| !is_unmarked(index))
        {
            let find_run = |neighbors: &mut dyn Iterator<Item = &usize>| {
                let mut neighbors = neighbors.take_while(is_unmarked).peekable();
                let (mut run, mut has_own_row) = (Summands::default(), false);
                while let Some(&other) = neighbors.next() {
                    run = run.add_amount(self.get_amount(other));
                    has_own_row |= self.rows[other].id_hash == self.rows[index].id_hash;
                    let can_end = neighbors.peek().is_none_or(|&&next| match is_counterparty {
                        true => mark.kind >= MarkKind::Explicit,
                        // Among round amounts, some run of other counterparties has almost any sum.
                        false => {
                            mark.kind == MarkKind::Subtotal
                                && (has_own_row || is_frequent)
                                && self.rows[next].id_hash != self.rows[other].id_hash
                        }
                    });
                    if can_end && self.is_sum(index, run) {
                        return Some(run);
                    }
                }
                None
            };
            let summands = (self.is_sum(index, all_rows).then_some(all_rows))
                .or_else(|| find_run(&mut indices[..position].iter().rev()))
                .or_else(|| find_run(&mut indices[position + 1..].iter()));
            totals.extend(summands.map(|summands| TotalRow {
                is_marked: true,
                ..self.build_total(index, summands.count, is_counterparty)
            }));
        }
    }

    /// Returns the sums that end the rows of a counterparty, or start them if `is_reversed`, if most
    /// counterparties with several rows have one.
    fn find_counterparty_totals(&self, is_reversed: bool) -> Vec<TotalRow> {
        let mut totals = Vec::new();
        let (mut single_count, mut repetition_count, mut open_count) = (0, 0, 0);
        for indices in self.iter_counterparties() {
            let (index, others) = split_closing_row(indices, is_reversed);
            match others {
                [] => single_count += 1,
                &[other] if self.get_amount(other) == self.get_amount(index) => {
                    repetition_count += 1
                }
                _ if self.is_closing_sum(index, others) => {
                    totals.push(self.build_total(index, others.len(), true))
                }
                _ => open_count += 1,
            }
        }
        // If no counterparty has a single row, two equal rows may be one row and its subtotal.
        if single_count > 0 {
            open_count += repetition_count;
        }
        let min_count = if totals.len() > open_count + single_count {
            2
        } else {
            MIN_UNLABELLED_COUNT
        };
        if totals.len() < min_count || totals.len() <= open_count {
            totals.clear();
        }
        totals
    }

    /// Returns the sums that divide the file into consecutive blocks, if those have most of its rows.
    fn find_block_totals(&self, is_reversed: bool) -> Vec<TotalRow> {
        // A block starts after any earlier sum, since the last one may be a coincidence.
        let mut starts_by_running_sum = HashMap::from_iter([(0, 0)]);
        let (mut totals, mut running_sum, mut closed_row_count, mut closed_end) =
            (Vec::new(), 0, 0, 0);
        let mut order = self.file_order.clone();
        if is_reversed {
            order.reverse();
        }
        for (position, &index) in order.iter().enumerate() {
            let amount = i128::from(self.get_amount(index));
            let start = starts_by_running_sum.get(&(running_sum - amount)).copied();
            running_sum += amount;
            let Some(start) = start.filter(|start| start + 1 < position) else {
                continue;
            };
            starts_by_running_sum.insert(running_sum, position + 1);
            let summands = &order[start..position];
            // The running sum of offsetting amounts keeps returning to the size of one.
            let is_smaller =
                |&other: &usize| i128::from(self.get_amount(other)).abs() < amount.abs();
            if summands.len() <= MAX_BLOCK_LENGTH
                && summands.iter().all(is_smaller)
                && self.is_closing_sum(index, summands)
            {
                totals.push(self.build_total(index, summands.len(), false));
                closed_row_count += position + 1 - start.max(closed_end);
                closed_end = position + 1;
            }
        }
        if totals.len() < MIN_BLOCK_COUNT || 2 * closed_row_count <= self.rows.len() {
            totals.clear();
        }
        totals
    }
}

/// Returns the last of the nonempty `indices`, or the first if `is_reversed`, and the others.
fn split_closing_row(indices: &[usize], is_reversed: bool) -> (usize, &[usize]) {
    match is_reversed {
        true => (indices[0], &indices[1..]),
        false => (indices[indices.len() - 1], &indices[..indices.len() - 1]),
    }
}
