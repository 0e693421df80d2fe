//! Refuses CSV rows whose cells may not be under their headings.
//!
//! A missing cell shifts the following ones to the left, and an unquoted `1,234.56` shifts them to
//! the right. Both must be told from harmless rows that omit or add empty cells at their end.

use super::cell::{is_any_of, iter_words};
use super::header::{Header, Schema, matches_column};
use super::records::Record;
use crate::amount::is_numeric;
use crate::error::{FileErrorKind, LineError};

/// Columns in which a number is unexpected.
const TEXT_HEADINGS: [&str; 8] = [
    "comment",
    "comments",
    "note",
    "notes",
    "remark",
    "remarks",
    "description",
    "name",
];

/// Words in the headings of columns that mix small integers and text, as 3 and `NR`.
const CODE_HEADING_WORDS: &[&str] = &[
    "rating", "grade", "stage", "score", "class", "tier", "bucket", "level", "cqs", "tenor",
];

/// Text that a column of numbers may contain.
const MISSING_VALUES: [&str; 6] = ["n/a", "n.a.", "na", "nan", "none", "null"];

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
    /// The refusal of the first row whose number and next cell are like `12` and `500.00`.
    possible_split: Option<LineError>,
    /// Whether any column to the right of `number_index` has a number.
    has_later_number: bool,
    /// Whether the column after `number_index` has text.
    is_next_column_text: bool,
    /// Whether that column is named like `rating`.
    has_next_codes: bool,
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
        let is_next_column_text =
            number_index.is_some_and(|index| has_text_heading(header, index + 1));
        Self {
            separator,
            header_cell_count,
            named_count: header.named_count,
            has_other_columns: header.named_count > required_indices.len(),
            are_required_columns_first: required_indices
                .iter()
                .all(|&index| index < required_indices.len()),
            number_index,
            first_row: None,
            short_row: None,
            possible_split: None,
            has_later_number: false,
            is_next_column_text,
            has_next_codes: number_index.is_some_and(|index| has_code_heading(header, index + 1)),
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
        match self.number_index {
            Some(index) => self.examine_later_cells(record, index),
            None => Ok(()),
        }
    }

    /// Refuses the rows that the whole file shows to be ambiguous.
    pub(super) fn finish_records(self) -> Result<(), LineError> {
        if let Some(error) = self.possible_split.filter(|_| self.is_next_column_text) {
            return Err(error);
        }
        // Text that is shifted into the column of numbers has been refused as malformed.
        let may_be_shifted =
            self.has_later_number || !(self.are_required_columns_first || self.is_next_column_text);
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
        let next_text = record.get_text(number_index + 1);
        self.is_next_column_text = self.is_next_column_text || is_text(next_text);
        self.has_later_number =
            self.has_later_number || record.iter_texts(number_index + 1).any(is_numeric);
        // No export writes a number of its own as `000.50`.
        let is_certain = matches!(next_text.as_bytes(), [b'0', _, _, b'.', ..]);
        if self.separator == b','
            && (is_certain || self.possible_split.is_none())
            && !(self.has_next_codes && is_code(next_text))
            && may_be_split(record, number_index)
        {
            let error = build_split_error(record, number_index);
            if is_certain {
                return Err(error);
            }
            self.possible_split = Some(error);
        }
        Ok(())
    }
}

/// Returns whether the column at `index` is named like `comment`.
pub(super) fn has_text_heading<const N: usize>(header: &Header<N>, index: usize) -> bool {
    header.ignored_columns.iter().any(|(other_index, heading)| {
        *other_index == index
            && TEXT_HEADINGS
                .iter()
                .any(|name| matches_column(heading, name))
    })
}

/// Returns whether the column at `index` is named like `rating`.
pub(super) fn has_code_heading<const N: usize>(header: &Header<N>, index: usize) -> bool {
    header.ignored_columns.iter().any(|(other_index, heading)| {
        *other_index == index && iter_words(heading).any(|word| is_any_of(CODE_HEADING_WORDS, word))
    })
}

/// Returns whether `text` is an integer that can be a step of a rating scale.
pub(super) fn is_code(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0'..=b'9'] | [b'1' | b'2', b'0'..=b'9'])
}

/// Returns whether `text` shows that its column does not hold numbers.
pub(super) fn is_text(text: &str) -> bool {
    text.starts_with(char::is_alphabetic)
        && !MISSING_VALUES
            .iter()
            .any(|value| value.eq_ignore_ascii_case(text))
}

/// Returns whether the cell at `index`, a comma and the next cell spell one number.
fn may_be_split(record: &Record<'_>, index: usize) -> bool {
    let [left, right] = [index, index + 1].map(|index| record.get_text(index));
    let digit_count = right.bytes().take_while(u8::is_ascii_digit).count();
    (1..=3).contains(&digit_count)
        && !matches!(left.as_bytes(), [] | [.., b'.', _] | [.., b'.', _, _])
        && is_numeric(&format!("{left},{right}"))
}

fn build_split_error(record: &Record<'_>, index: usize) -> LineError {
    let text = format!("{},{}", record.get_text(index), record.get_text(index + 1));
    FileErrorKind::SplitNumber(crate::error::truncate_cell(&text)).attach_line(record.line)
}
