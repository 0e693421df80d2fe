//! What the checks for totals and copies keep of each row.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use num_integer::Integer;
use zeroize::Zeroizing;

use crate::counterparties::normalize_id;
use crate::table::cell::MAX_EXAMINED_BYTES;

#[derive(Clone)]
pub(super) struct RowRecord {
    pub(super) line: u32,
    pub(super) id_hash: u64,
    /// The hash of the cells that are not read.
    pub(super) content_hash: u64,
    /// The columns that are not read and have content, as [`super::marks::get_column_bit`] numbers them.
    pub(super) filled_columns: u64,
    /// Those of them that have a placeholder such as `NULL`.
    pub(super) placeholder_columns: u64,
    pub(super) hundredths: Zeroizing<i64>,
}

pub(super) fn hash_id(id: &str) -> u64 {
    FixedState::default().hash_one(&*normalize_id(id))
}

/// Returns the term of a cell in [`RowRecord::content_hash`].
pub(super) fn hash_cell(column_index: usize, text: &str) -> u64 {
    let prefix = &text.as_bytes()[..text.len().min(MAX_EXAMINED_BYTES)];
    FixedState::default().hash_one((column_index, text.len(), prefix))
}

impl RowRecord {
    /// Returns a hash that is equal for identical rows, however their amounts are spelled.
    fn hash_row(&self) -> u64 {
        FixedState::default().hash_one((self.id_hash, self.content_hash, *self.hundredths))
    }
}

/// Returns the largest number of identical copies that the nonzero `rows` consist of, which is 0 without any.
pub(super) fn count_copies(rows: &[RowRecord]) -> usize {
    count_equal_parts(rows, RowRecord::hash_row)
}

/// Like [`count_copies`], for only the IDs and the amounts.
pub(super) fn count_pair_copies(rows: &[RowRecord]) -> usize {
    count_equal_parts(rows, |row| {
        FixedState::default().hash_one((row.id_hash, *row.hundredths))
    })
}

fn count_equal_parts(rows: &[RowRecord], hash_row: impl Fn(&RowRecord) -> u64) -> usize {
    let nonzero_rows = rows.iter().filter(|row| *row.hundredths != 0);
    let mut hashes = Vec::from_iter(nonzero_rows.map(hash_row));
    // One row without a copy, as the first usually is, spares the sorting.
    if hashes
        .split_first()
        .is_some_and(|(first, others)| !others.contains(first))
    {
        return 1;
    }
    hashes.sort_unstable();
    (hashes.chunk_by(u64::eq)).fold(0, |copy_count, equal_rows| {
        equal_rows.len().gcd(&copy_count)
    })
}

/// Keeps the first of the `copy_count` copies that `rows` consist of.
pub(super) fn retain_first_copy(rows: &mut Vec<RowRecord>, copy_count: usize) {
    let mut remaining_counts = HashMap::<u64, usize>::default();
    for row in &*rows {
        *remaining_counts.entry(row.hash_row()).or_default() += 1;
    }
    rows.retain(|row| {
        let count = remaining_counts.entry(row.hash_row()).or_default();
        count
            .checked_sub(copy_count)
            .map(|rest| *count = rest)
            .is_some()
    });
}
