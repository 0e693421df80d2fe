//! Finds an export that was written several times, with other row numbers, times or run labels.
//!
//! Equal tranches also repeat an ID with its amount, so another column is disregarded only if its
//! values or the order of the rows show that it numbers the rows or the runs.

use foldhash::{HashMap, HashSet};

use super::other_columns::OtherColumn;
use super::rows::{RowRecord, count_copies, count_pair_copies, hash_cell};
use crate::error::LineError;
use crate::stated_times::is_timestamp;
use crate::table::cell::{contains_word, iter_words, normalize_heading};

/// The words of the headings under which another value makes a row another exposure.
const EXPOSURE_KEYS: &str =
    "facility tranche trade deal account contract loan leg position instrument isin";

/// Fewer distinct amounts that recur in the same order are a coincidence.
const MIN_BLOCK_AMOUNT_COUNT: usize = 5;

/// Takes the line, the column index and the text of each cell of the columns that are not read.
pub(super) type CellVisitor<'a> = &'a mut dyn FnMut(usize, usize, &str);

/// What the cells of a column may still be.
enum ColumnKind {
    RowNumbers(HashSet<u64>),
    Timestamps(String),
    Other,
}

impl ColumnKind {
    fn new(text: &str) -> Self {
        match text.parse() {
            Ok(number) => Self::RowNumbers(HashSet::from_iter([number])),
            Err(_) if is_timestamp(text) => Self::Timestamps(text.to_owned()),
            Err(_) => Self::Other,
        }
    }

    fn add_cell(&mut self, text: &str) {
        let is_unchanged = match self {
            Self::RowNumbers(numbers) => text.parse().is_ok_and(|number| numbers.insert(number)),
            Self::Timestamps(first) => first == text || is_timestamp(text),
            Self::Other => true,
        };
        if !is_unchanged {
            *self = Self::Other;
        }
    }

    /// Returns whether the column has times, or a distinct number for each of `row_count` rows with few gaps.
    fn is_bookkeeping(&self, row_count: usize) -> bool {
        match self {
            Self::RowNumbers(numbers) => {
                let bounds = numbers.iter().min().zip(numbers.iter().max());
                numbers.len() == row_count
                    && bounds.is_some_and(|(first, last)| last - first < 2 * row_count as u64)
            }
            Self::Timestamps(_) => true,
            Self::Other => false,
        }
    }
}

/// If only such columns tell the copies among `rows` apart, removes them from [`RowRecord::content_hash`].
/// `visit_cells` reads the table again.
pub(super) fn disregard_bookkeeping_columns(
    rows: &mut [RowRecord],
    columns: &[OtherColumn],
    visit_cells: impl Fn(CellVisitor<'_>) -> Result<(), LineError>,
) -> Result<(), LineError> {
    let pair_copy_count = count_pair_copies(rows);
    if pair_copy_count < 2 || pair_copy_count == count_copies(rows) {
        return Ok(());
    }
    let find_row = |rows: &[RowRecord], line: usize| {
        rows.binary_search_by_key(&line, |row| row.line as usize)
            .ok()
    };
    let mut is_disregarded = Vec::from_iter(columns.iter().map(|column| {
        !iter_words(&normalize_heading(&column.heading))
            .any(|word| contains_word(EXPOSURE_KEYS, word))
    }));
    if !has_repeated_block(rows, pair_copy_count) {
        let mut kinds = HashMap::<usize, ColumnKind>::default();
        let mut index_hashes = HashMap::<usize, Vec<u64>>::default();
        visit_cells(&mut |line, index, text| {
            let Some(row_index) = find_row(rows, line) else {
                return;
            };
            (kinds.entry(index).and_modify(|kind| kind.add_cell(text)))
                .or_insert_with(|| ColumnKind::new(text));
            if *rows[row_index].hundredths != 0
                && (columns.get(index)).is_some_and(|column| column.heading.is_empty())
            {
                (index_hashes.entry(index).or_default()).push(hash_cell(index, text));
            }
        })?;
        let nonzero_count = rows.iter().filter(|row| *row.hundredths != 0).count();
        for (index, flag) in is_disregarded.iter_mut().enumerate() {
            *flag &= (kinds.get(&index)).is_some_and(|kind| kind.is_bookkeeping(rows.len()))
                || (index_hashes.get(&index)).is_some_and(|hashes| {
                    hashes.len() == nonzero_count && has_one_key_per_copy(hashes, pair_copy_count)
                });
        }
    }
    visit_cells(&mut |line, index, text| {
        if is_disregarded.get(index) == Some(&true)
            && let Some(row_index) = find_row(rows, line)
        {
            rows[row_index].content_hash ^= hash_cell(index, text);
        }
    })
}

/// Returns whether the `hashes` of a column without a heading are like the keys of `pandas.concat`: they form
/// runs of one length above 1, and each run has an equal part of the `copy_count` copies.
fn has_one_key_per_copy(hashes: &[u64], copy_count: usize) -> bool {
    let run_lengths = Vec::from_iter(hashes.chunk_by(u64::eq).map(<[u64]>::len));
    copy_count.is_multiple_of(run_lengths.len())
        && (run_lengths.iter()).all(|&length| length > 1 && length == run_lengths[0])
}

/// Returns whether the nonzero `rows` are one sequence of IDs and amounts, `copy_count` times in a row.
fn has_repeated_block(rows: &[RowRecord], copy_count: usize) -> bool {
    let rows = Vec::from_iter(rows.iter().filter(|row| *row.hundredths != 0));
    let (block, rest) = rows.split_at(rows.len() / copy_count);
    let is_equal = |(left, right): (&&RowRecord, &&RowRecord)| {
        left.id_hash == right.id_hash && left.hundredths == right.hundredths
    };
    rows.iter().zip(rest).all(is_equal)
        && HashSet::from_iter(block.iter().map(|row| *row.hundredths)).len()
            >= MIN_BLOCK_AMOUNT_COUNT
}
