//! Refuses a CSV file that shows that it was cut off within its last line.
//!
//! Many complete files lack the last line break, so that alone shows nothing. The line must also be
//! shorter in a way in which all earlier rows agree.

use super::ColumnType;
use super::header::{Header, Schema};
use super::records::Record;
use crate::error::{FileErrorKind, LineError};

/// Fewer rows can agree by chance.
const MIN_UNIFORM_ROW_COUNT: usize = 3;

pub(super) struct TruncationCheck {
    /// The index of the column of numbers.
    number_index: Option<usize>,
    /// The index of the column that names a program's input, and the last name. Each input has its
    /// own decimal places.
    input: Option<(usize, String)>,
    row_count: usize,
    min_cell_count: usize,
    /// The number of decimal places that all rows have, if they agree.
    place_count: Option<usize>,
}

impl TruncationCheck {
    pub(super) fn new<const N: usize>(schema: &Schema<'_, N>, header: &Header<N>) -> Self {
        Self {
            number_index: (schema.find_number_column())
                .and_then(|position| header.indices[position]),
            input: (header.indices[0])
                .filter(|_| schema.columns[0].column_type == ColumnType::Text)
                .map(|index| (index, String::new())),
            row_count: 0,
            min_cell_count: header.named_count,
            place_count: None,
        }
    }

    /// Checks a data row with content.
    #[inline]
    pub(super) fn check_record(&mut self, record: &Record<'_>) -> Result<(), LineError> {
        if let Some((index, name)) = &mut self.input
            && name != record.get_text(*index)
        {
            record.get_text(*index).clone_into(name);
            self.row_count = 0;
        }
        let cell_count = record.get_cell_count();
        let place_count =
            (self.number_index).map(|index| count_decimal_places(record.get_text(index)));
        if !record.is_terminated
            && self.row_count >= MIN_UNIFORM_ROW_COUNT
            && (cell_count < self.min_cell_count
                || self.number_index == Some(cell_count - 1) && place_count < self.place_count)
        {
            return Err(FileErrorKind::TruncatedLine.attach_line(record.line));
        }
        self.place_count =
            place_count.filter(|_| self.row_count == 0 || place_count == self.place_count);
        self.min_cell_count = self.min_cell_count.min(cell_count);
        self.row_count += 1;
        Ok(())
    }
}

/// Returns the number of digits after the last point or comma of `number`.
fn count_decimal_places(number: &str) -> usize {
    let bytes = number.as_bytes();
    let mark_index = bytes.iter().rposition(|byte| matches!(byte, b'.' | b','));
    mark_index.map_or(0, |index| {
        let digits = bytes[index + 1..].iter();
        digits.take_while(|byte| byte.is_ascii_digit()).count()
    })
}
