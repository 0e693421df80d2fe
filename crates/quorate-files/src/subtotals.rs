//! Refuses the rows of a bank's file that total other rows without a formula.
//!
//! `Total` is also a company and a word of comments. So a row is suspect only if it has more such
//! words than another row of its counterparty. Unless its label is unmistakable, its amount must
//! also be the sum of such rows, or of adjacent rows that include one, as a group's subtotal is.
//! A group's subtotal may also be the only row of its parent. That takes a label which few names have.

use std::collections::BTreeMap;

use foldhash::HashSet;
use zeroize::Zeroizing;

use crate::counterparties::normalize_id;
use crate::error::{FileErrorKind, LineError};
use crate::table::Row;
use crate::table::cell::{
    count_total_words, has_total_word, is_subtotal_label, is_total_label, is_total_phrase,
};

/// A total may differ from the sum of its rounded rows by one part in this many.
const ROUNDING_TOLERANCE_DIVISOR: i128 = 10_000;

/// The most rows that a group's subtotal is compared with, which keeps the time linear.
const MAX_GROUP_ROW_COUNT: usize = 1024;

struct ExaminedRow {
    line: usize,
    /// The index among all rows of the file.
    index: usize,
    hundredths: Zeroizing<i128>,
    /// The number of words like `Total` in the ignored cells.
    word_count: usize,
    /// The number of ignored cells that are nothing but a label.
    label_count: usize,
    /// Whether an ignored cell has other words, such as a name.
    has_description: bool,
    /// Whether an ignored cell is like `Subtotal`, which no name is.
    has_subtotal_label: bool,
    /// Whether an ignored cell is like `Acme Total`.
    has_total_phrase: bool,
}

#[derive(Default)]
pub(crate) struct SubtotalCheck {
    /// The rows of each counterparty that may have a total, by normalized ID.
    rows_by_id: BTreeMap<String, (String, Vec<ExaminedRow>)>,
    /// The amount of every row of the file, in hundredths.
    amounts: Zeroizing<Vec<i64>>,
}

/// Returns whether an ignored cell of `row` has a word like `Total`.
pub(crate) fn has_total_cell<const N: usize>(row: &Row<'_, N>) -> bool {
    let mut is_found = false;
    (row.visit_ignored_cells)(&mut |_, text| is_found = is_found || has_total_word(text));
    is_found
}

/// Returns whether the nonzero `total` is the `sum` of `row_count` rows, apart from their rounding.
pub(crate) fn is_sum(total: i128, sum: i128, row_count: usize) -> bool {
    let tolerance = (total.abs() / ROUNDING_TOLERANCE_DIVISOR).max(row_count as i128 / 2);
    total != 0 && row_count > 0 && (total - sum).abs() <= tolerance
}

impl SubtotalCheck {
    /// Selects the counterparty `id`, whose rows [`Self::add_row`] then keeps.
    pub(crate) fn select_id(&mut self, id: &str) {
        (self.rows_by_id.entry(normalize_id(id).into()))
            .or_insert_with(|| (id.to_owned(), Vec::new()));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rows_by_id.is_empty()
    }

    pub(crate) fn add_row<const N: usize>(
        &mut self,
        row: &Row<'_, N>,
        parse_amount: impl FnOnce() -> Result<i64, FileErrorKind>,
    ) -> Result<(), FileErrorKind> {
        let id = row.cells[0].text;
        let hundredths = parse_amount()?;
        self.amounts.push(hundredths);
        let Some((_, rows)) = self.rows_by_id.get_mut(&*normalize_id(id)) else {
            return Ok(());
        };
        let mut examined_row = ExaminedRow {
            line: row.line,
            index: self.amounts.len() - 1,
            hundredths: Zeroizing::new(hundredths.into()),
            word_count: 0,
            label_count: 0,
            has_description: false,
            has_subtotal_label: false,
            has_total_phrase: false,
        };
        (row.visit_ignored_cells)(&mut |_, text| {
            let is_label = is_total_label(text, id);
            examined_row.has_subtotal_label |= is_label && is_subtotal_label(text);
            examined_row.has_total_phrase |= is_total_phrase(text);
            examined_row.word_count += count_total_words(text);
            examined_row.label_count += usize::from(is_label);
            examined_row.has_description |= !is_label && text.starts_with(char::is_alphabetic);
        });
        rows.push(examined_row);
        Ok(())
    }

    /// Refuses the first subtotal.
    pub(crate) fn check_subtotals(&self) -> Result<(), LineError> {
        let suspects = (self.rows_by_id.values()).flat_map(|(_, rows)| iter_suspects(rows));
        let suspect_indices = HashSet::from_iter(suspects.map(|row| row.index));
        let subtotals = (self.rows_by_id.values()).filter_map(|(id, rows)| {
            let line =
                find_subtotal(rows).or_else(|| self.find_group_subtotal(rows, &suspect_indices));
            Some((line?, id))
        });
        subtotals.min().map_or(Ok(()), |(line, id)| {
            Err(FileErrorKind::LabelledTotal(id.clone()).attach_line(line))
        })
    }

    /// Returns the line of one of a counterparty's `rows` that totals consecutive rows of the file, among
    /// them another of `rows`. They adjoin the total, or start or end with the counterparty's details.
    fn find_group_subtotal(
        &self,
        rows: &[ExaminedRow],
        suspect_indices: &HashSet<usize>,
    ) -> Option<usize> {
        let mut details = (rows.iter()).filter(|row| !suspect_indices.contains(&row.index));
        let first_index = details.next()?.index;
        let last_index = details.next_back().map_or(first_index, |row| row.index);
        let is_own = |index| rows.binary_search_by_key(&index, |row| row.index).is_ok();
        let subtotal = iter_suspects(rows).find(|row| {
            let (adjacent, distant) = ((row.index, row.index + 1), (last_index + 1, first_index));
            self.has_summands(row, adjacent, suspect_indices, |index, _| is_own(index))
                || self.has_summands(row, distant, suspect_indices, |_, count| count > 1)
        });
        subtotal.map(|row| row.line)
    }

    /// Returns whether `total` is the sum of the rows before `end` or of those from `start`, up to any of
    /// `label_indices`. One of them must satisfy `is_evidence`, which takes its index and its count.
    fn has_summands(
        &self,
        total: &ExaminedRow,
        (end, start): (usize, usize),
        label_indices: &HashSet<usize>,
        is_evidence: impl Fn(usize, i128) -> bool,
    ) -> bool {
        let is_sum_of = |indices: &mut dyn Iterator<Item = usize>| {
            let (mut sum, mut has_evidence, mut is_whole) =
                (0, false, *total.hundredths % 100 == 0);
            let indices = indices.take_while(|index| !label_indices.contains(index));
            (indices.take(MAX_GROUP_ROW_COUNT).zip(1..)).any(|(index, row_count)| {
                sum += i128::from(self.amounts[index]);
                has_evidence |= is_evidence(index, row_count);
                is_whole &= self.amounts[index] % 100 == 0;
                // A relative tolerance would match some prefix of a long file by chance.
                let tolerance = match is_whole {
                    true => (100 * (row_count / 2)).min(sum.abs() / 100),
                    false => row_count / 2,
                };
                has_evidence && sum != 0 && (*total.hundredths - sum).abs() <= tolerance
            })
        };
        is_sum_of(&mut (0..end).rev()) || is_sum_of(&mut (start..self.amounts.len()))
    }

    /// Returns the lines and the IDs of the rows that total other counterparties, by their line. Such a row
    /// is like `Subtotal` in a file with other rows, or like `Acme Total` and the sum of several neighbors.
    pub(crate) fn find_parent_subtotals(&self) -> Vec<(usize, String)> {
        let rows = (self.rows_by_id.values()).flat_map(|(id, rows)| {
            rows.iter()
                .map(move |row| (id, row, rows.len() == 1 && !has_total_word(id)))
        });
        let label_count = rows
            .clone()
            .filter(|(_, row, _)| row.has_subtotal_label)
            .count();
        let phrase_rows = rows.clone().filter(|(_, row, _)| row.has_total_phrase);
        let phrase_indices = HashSet::from_iter(phrase_rows.map(|(_, row, _)| row.index));
        let subtotals = rows.filter(|&(_, row, is_only_row)| {
            let bounds = (row.index, row.index + 1);
            row.has_subtotal_label && *row.hundredths != 0 && label_count < self.amounts.len()
                || row.has_total_phrase
                    && is_only_row
                    && self.has_summands(row, bounds, &phrase_indices, |_, count| count > 1)
        });
        let mut subtotals = Vec::from_iter(subtotals.map(|(id, row, _)| (row.line, id.clone())));
        subtotals.sort_unstable();
        subtotals
    }

    /// Returns the line and the ID of a row like `Total,300` that is the sum of all other rows.
    /// `total` and `row_count` are those of the whole file.
    pub(crate) fn find_footer(&self, total: i128, row_count: usize) -> Option<(usize, String)> {
        let is_footer = |row: &&ExaminedRow| {
            !row.has_description && is_sum(*row.hundredths, total - *row.hundredths, row_count - 1)
        };
        (self
            .rows_by_id
            .values()
            .filter(|(id, _)| has_total_word(id)))
        .find_map(|(id, rows)| Some((rows.iter().find(is_footer)?.line, id.clone())))
    }
}

/// Returns those of a counterparty's `rows` that have more words like `Total` than another.
fn iter_suspects(rows: &[ExaminedRow]) -> impl Iterator<Item = &ExaminedRow> {
    let min_word_count = rows.iter().map(|row| row.word_count).min();
    (rows.iter()).filter(move |row| Some(row.word_count) > min_word_count)
}

/// Returns the line of a row that totals others of `rows`, which are those of one counterparty.
fn find_subtotal(rows: &[ExaminedRow]) -> Option<usize> {
    let min_label_count = rows.iter().map(|row| row.label_count).min()?;
    if let Some(row) = rows.iter().find(|row| row.label_count > min_label_count) {
        return Some(row.line);
    }
    let min_word_count = rows.iter().map(|row| row.word_count).min()?;
    let is_detail = |row: &&ExaminedRow| row.word_count == min_word_count;
    let detail_count = rows.iter().filter(is_detail).count();
    let detail_sum: i128 = rows
        .iter()
        .filter(is_detail)
        .map(|row| *row.hundredths)
        .sum();
    let suspect_sum = rows.iter().map(|row| *row.hundredths).sum::<i128>() - detail_sum;
    let mut suspects = rows.iter().enumerate().filter(|(_, row)| !is_detail(row));
    let subtotal = suspects.find(|&(index, row)| {
        is_sum(suspect_sum, detail_sum, detail_count)
            || is_sum(*row.hundredths, detail_sum, detail_count)
            || is_sum_of_prefix(row, rows[..index].iter().rev().take_while(is_detail))
            || is_sum_of_prefix(row, rows[index + 1..].iter().take_while(is_detail))
    });
    subtotal.map(|(_, row)| row.line)
}

/// Returns whether `total` is the sum of the first few of `rows`.
fn is_sum_of_prefix<'a>(total: &ExaminedRow, rows: impl Iterator<Item = &'a ExaminedRow>) -> bool {
    let mut sum = 0;
    rows.zip(1..).any(|(row, row_count)| {
        sum += *row.hundredths;
        is_sum(*total.hundredths, sum, row_count)
    })
}
