//! The checks for rows that repeat or total others. A file and arrays in memory both run them.

use super::marks::MarkCollector;
use super::other_columns::OtherColumn;
use super::rows::{RowRecord, count_copies, retain_first_copy};
use super::totals::{GroupTotals, check_totals};
use crate::error::{FileErrorKind, LineError};
use crate::options::InputOptions;

/// The data rows of one column of amounts.
#[derive(Clone, Default)]
pub(super) struct RowChecks {
    pub(super) rows: Vec<RowRecord>,
    pub(super) marks: MarkCollector,
    pub(super) repeated_header_line: Option<usize>,
}

impl RowChecks {
    /// Applies the option `copies`, and returns the number by which it divides every net amount.
    pub(super) fn resolve_copies(
        &mut self,
        options: &InputOptions,
    ) -> Result<usize, FileErrorKind> {
        let Some(copy_count) = options.copies.filter(|&count| count != 1) else {
            return Ok(1);
        };
        if copy_count == 0 || !count_copies(&self.rows).is_multiple_of(copy_count) {
            let cause = format!("the rows are not {copy_count} identical copies of an export");
            return Err(FileErrorKind::InvalidOption("copies", cause));
        }
        retain_first_copy(&mut self.rows, copy_count);
        Ok(copy_count)
    }

    /// Refuses the evidence that some rows repeat or total others, unless a control total would differ
    /// without those rows. `unit` is the amount 1 as the file writes it.
    pub(super) fn check_rows(
        mut self,
        options: &InputOptions,
        columns: &[OtherColumn],
        has_repeated_ids: bool,
        unit: i64,
    ) -> Result<GroupTotals, LineError> {
        self.rows.retain(|row| *row.hundredths != 0);
        if options.copies.is_none() && !options.has_control_total() {
            // One row that occurs twice is one coincidence.
            let copy_count = count_copies(&self.rows);
            if (2..self.rows.len()).contains(&copy_count) {
                return Err(FileErrorKind::RepeatedRows(copy_count).into());
            }
            if let Some(line) = self.repeated_header_line {
                return Err(FileErrorKind::RepeatedHeader.attach_line(line));
            }
        }
        let marks = self.marks.into_marks(&self.rows, columns);
        let has_total = options.expect_total.is_some();
        check_totals(&self.rows, has_repeated_ids, marks, unit, has_total)
    }
}
