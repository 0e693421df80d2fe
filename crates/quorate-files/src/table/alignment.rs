//! Refuses CSV rows whose cells may not be under their headings.
//!
//! A missing cell shifts the following ones to the left, and an unquoted `1,234.56` shifts them to
//! the right. Both must be told from harmless rows that omit or add empty cells at their end.

use super::ColumnType;
use super::header::{Header, Schema};
use super::records::Record;
use super::split_numbers::{NextColumn, build_split_error};
use crate::amount::is_numeric;
use crate::error::{FileErrorKind, LineError};

pub(super) struct AlignmentCheck {
    separator: u8,
    header_cell_count: usize,
    named_count: usize,
    /// Whether any column is not required.
    has_other_columns: bool,
    /// Whether no other column precedes a required one.
    are_required_columns_first: bool,
    /// The index of the column of numbers, if other columns follow it.
    number_index: Option<usize>,
    /// The line and the cell count of the first data row.
    first_row: Option<(usize, usize)>,
    /// The line and the cell count of the first row with fewer cells than the header.
    short_row: Option<(usize, usize)>,
    /// Whether any column to the right of `number_index` has a number.
    has_later_number: bool,
    next_column: NextColumn,
    /// The index of the column of groups or categories, if there is one.
    group_index: Option<usize>,
    /// The first line in which a comma within text may have shifted a cell into that column.
    split_text_line: Option<usize>,
}

impl AlignmentCheck {
    pub(super) fn new<const N: usize>(
        schema: &Schema<'_, N>,
        header: &Header<N>,
        header_cell_count: usize,
        separator: u8,
    ) -> Self {
        let columns = schema.columns.iter().zip(header.indices);
        let required_indices = Vec::from_iter(
            columns.filter_map(|(column, index)| index.filter(|_| column.is_required)),
        );
        let number_index = (schema.find_number_column())
            .and_then(|position| header.indices[position])
            .filter(|index| index + 1 < header.named_count);
        let group_index = (schema.columns.iter().zip(header.indices).skip(1))
            .filter(|(column, _)| {
                matches!(column.column_type, ColumnType::Id | ColumnType::Category)
            })
            .find_map(|(_, index)| index);
        Self {
            separator,
            group_index: group_index.filter(|_| separator == b','),
            split_text_line: None,
            header_cell_count,
            named_count: header.named_count,
            has_other_columns: header.named_count > required_indices.len(),
            are_required_columns_first: required_indices
                .iter()
                .all(|&index| index < required_indices.len()),
            number_index,
            first_row: None,
            short_row: None,
            has_later_number: false,
            next_column: number_index.map_or_else(NextColumn::default, |index| {
                NextColumn::new(header, index + 1)
            }),
        }
    }

    /// Checks a data row with content.
    #[inline]
    pub(super) fn check_record(&mut self, record: &Record<'_>) -> Result<(), LineError> {
        let cell_count = record.get_cell_count();
        let first_row = *self.first_row.get_or_insert((record.line, cell_count));
        if cell_count != self.named_count || cell_count != first_row.1 {
            self.check_cell_count(record, first_row)?;
        }
        if let Some(index) = self
            .group_index
            .filter(|&index| index > 1 && index < cell_count)
            && (2..=index).any(|index| record.may_continue_text(index))
        {
            self.split_text_line.get_or_insert(record.line);
        }
        match self.number_index {
            Some(index) => self.examine_later_cells(record, index),
            None => Ok(()),
        }
    }

    /// Refuses the rows that the whole file shows to be ambiguous.
    pub(super) fn finish_records(self) -> Result<(), LineError> {
        // Text that is shifted into the column of numbers has been refused as malformed.
        let may_be_shifted = self.has_later_number
            || !(self.are_required_columns_first || self.next_column.is_text());
        self.next_column.check_splits()?;
        // If no row omits a cell, a split one has made its row too long.
        if let Some(line) = self.split_text_line.filter(|_| self.short_row.is_some()) {
            return Err(FileErrorKind::SplitText.attach_line(line));
        }
        match self.short_row {
            Some((line, actual)) if may_be_shifted => Err(FileErrorKind::MissingCells {
                actual,
                expected: self.named_count,
            }
            .attach_line(line)),
            _ => Ok(()),
        }
    }

    fn check_cell_count(
        &mut self,
        record: &Record<'_>,
        (first_line, first_count): (usize, usize),
    ) -> Result<(), LineError> {
        let (line, cell_count) = (record.line, record.get_cell_count());
        if cell_count == 1 && self.named_count > 1 {
            return Err(FileErrorKind::MissingSeparator(self.separator.into()).attach_line(line));
        }
        if cell_count < self.named_count {
            self.short_row.get_or_insert((line, cell_count));
        }
        if !record.iter_texts(self.named_count).all(str::is_empty) {
            return Err(FileErrorKind::SurplusCells.attach_line(line));
        }
        // A split cell can push an empty last cell past the header. So if that cell may be empty,
        // either all rows end in surplus separators or none does, and no number may be split.
        if !self.has_other_columns {
            return Ok(());
        }
        if first_count.max(self.header_cell_count) != cell_count.max(self.header_cell_count) {
            let longer_line = if first_count > cell_count {
                first_line
            } else {
                line
            };
            return Err(FileErrorKind::SurplusCells.attach_line(longer_line));
        }
        if self.separator == b','
            && cell_count > self.header_cell_count
            && (0..self.named_count - 1).any(|index| may_be_split(record, index))
        {
            return Err(FileErrorKind::SurplusCells.attach_line(line));
        }
        Ok(())
    }

    fn examine_later_cells(
        &mut self,
        record: &Record<'_>,
        number_index: usize,
    ) -> Result<(), LineError> {
        let [amount, next_text] =
            [number_index, number_index + 1].map(|index| record.get_text(index));
        self.has_later_number =
            self.has_later_number || record.iter_texts(number_index + 1).any(is_numeric);
        if self.separator != b',' || !may_be_split(record, number_index) {
            self.next_column
                .add_own_cell(amount, next_text, || is_numeric(next_text));
        } else if matches!(next_text.as_bytes(), [b'0', _, _, b'.', ..]) {
            // No export writes a number of its own as `000.50`.
            return Err(build_split_error(record.line, amount, next_text));
        } else {
            self.next_column
                .add_split_cell(record.line, amount, next_text);
        }
        Ok(())
    }
}

/// Returns whether the cell at `index`, a comma and the next cell spell one number.
fn may_be_split(record: &Record<'_>, index: usize) -> bool {
    let [left, right] = [index, index + 1].map(|index| record.get_text(index));
    let digit_count = right.bytes().take_while(u8::is_ascii_digit).count();
    (1..=3).contains(&digit_count)
        && !matches!(left.as_bytes(), [] | [.., b'.', _] | [.., b'.', _, _])
        && is_numeric(&format!("{left},{right}"))
}
