//! The checks of a file's rows, for a program's arrays with one row per ID.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use zeroize::Zeroizing;

use super::row_checks::RowChecks;
use super::rows::{RowRecord, hash_id};
use crate::counterparties::CounterpartyList;
use crate::error::LineError;
use crate::options::InputOptions;
use crate::table::cell::trim_padding;

/// The rows that all columns of the arrays share. The line of a row is its index plus one.
pub(crate) struct ArrayRows {
    checks: RowChecks,
    has_repeated_ids: bool,
}

impl ArrayRows {
    /// Each of `arrays` has the same number of elements for each of `ids`.
    pub(crate) fn new(ids: &[&str], arrays: &[&[i64]]) -> Self {
        let mut checks = RowChecks::default();
        for (index, id) in ids.iter().map(|id| trim_padding(id)).enumerate() {
            let cells = arrays.iter().map(|array| {
                let row_length = array.len() / ids.len();
                &array[index * row_length..][..row_length]
            });
            let row = RowRecord {
                line: index as u32 + 1,
                id_hash: hash_id(id),
                content_hash: FixedState::default().hash_one(Vec::from_iter(cells)),
                filled_columns: 0,
                placeholder_columns: 0,
                hundredths: Zeroizing::new(0),
            };
            checks.marks.start_row(row.line, id, row.id_hash);
            checks.rows.push(row);
        }
        let id_hashes = HashSet::from_iter(checks.rows.iter().map(|row| row.id_hash));
        Self {
            has_repeated_ids: id_hashes.len() < ids.len(),
            checks,
        }
    }

    /// Checks the `values` of one column, which have `place_count` decimal places, at most 2. Returns the
    /// number by which the option `copies` divides their sums.
    pub(crate) fn check_column(
        &self,
        values: impl Iterator<Item = i64>,
        place_count: u8,
        options: &InputOptions,
        list: &CounterpartyList,
    ) -> Result<usize, LineError> {
        let mut checks = self.checks.clone();
        for (row, value) in checks.rows.iter_mut().zip(values) {
            *row.hundredths = value;
        }
        let copy_count = checks.resolve_copies(options)?;
        let total: i128 = (checks.rows.iter().map(|row| i128::from(*row.hundredths))).sum();
        let (row_count, unit) = (checks.rows.len(), 10i64.pow(place_count.into()));
        (checks.check_rows(options, &[], self.has_repeated_ids, unit)?).check_list(list)?;
        options.check_control_totals(row_count, total * i128::from(100 / unit))?;
        Ok(copy_count)
    }
}
