//! Refuses the rows of a workbook that a spreadsheet has imported from misaligned CSV rows.
//!
//! `A,730,500.25` becomes the cells 730 and 500.25. Unlike a CSV file, a sheet often has notes and
//! auxiliary calculations beside its table, so only the cells that a shift explains are refused.

use super::sheet::{Origin, SheetCell};
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::table::ColumnType;
use crate::table::alignment::{has_code_heading, has_text_heading, is_code, is_text};
use crate::table::header::{Header, MAX_HEADER_ROW, OutsideRow, RowLocation, Schema};

pub(super) struct SurplusCheck {
    named_count: usize,
    /// The index of the column of numbers.
    number_index: Option<usize>,
    /// Whether split text can move text into a column of IDs, and no number would show it.
    can_shift_ids: bool,
    /// Whether the column after `number_index` is named like `comment`, or has no heading.
    is_next_column_text: bool,
    /// Whether that column is named like `rating`.
    has_next_codes: bool,
    /// The number of cells of that column with text, and with an integer below 100.
    next_text_count: usize,
    next_code_count: usize,
    /// Whether that column has a number that no split explains, as ratings have beside `NR`.
    has_next_number: bool,
    /// The refusal of the first row whose number and next cell are like 12 and 500.
    possible_split: Option<LineError>,
    /// The first rows with several constants after the last heading.
    outside_rows: Vec<OutsideRow>,
}

impl SurplusCheck {
    pub(super) fn new<const N: usize>(schema: &Schema<'_, N>, header: &Header<N>) -> Self {
        let number_index =
            (schema.find_number_column()).and_then(|position| header.indices[position]);
        let is_id = |column_type| matches!(column_type, ColumnType::Id | ColumnType::Category);
        let id_indices = Vec::from_iter(
            (schema.columns.iter().zip(header.indices))
                .filter_map(|(column, index)| index.filter(|_| is_id(column.column_type))),
        );
        let has_heading = |index| {
            header.indices.contains(&Some(index))
                || header
                    .ignored_columns
                    .iter()
                    .any(|column| column.0 == index)
        };
        Self {
            named_count: header.named_count,
            number_index,
            can_shift_ids: number_index.is_none()
                && id_indices
                    .iter()
                    .any(|&index| index >= id_indices.len() && index > id_indices[0]),
            is_next_column_text: number_index.is_some_and(|index| {
                !has_heading(index + 1) || has_text_heading(header, index + 1)
            }),
            has_next_codes: number_index.is_some_and(|index| has_code_heading(header, index + 1)),
            next_text_count: 0,
            next_code_count: 0,
            has_next_number: false,
            possible_split: None,
            outside_rows: Vec::new(),
        }
    }

    /// Checks the `cells` of a data row, which are in the order of their columns.
    pub(super) fn check_row(
        &mut self,
        line: usize,
        cells: &[SheetCell<'_>],
    ) -> Result<(), LineError> {
        let find_constant = |index| {
            let position = cells
                .binary_search_by_key(&index, |cell| cell.column_index)
                .ok()?;
            Some(&cells[position]).filter(|cell| cell.origin == Origin::Constant)
        };
        let number = self.number_index.and_then(find_constant);
        let next_cell = self.number_index.and_then(|index| find_constant(index + 1));
        self.next_text_count += usize::from(next_cell.is_some_and(|cell| is_text(&cell.text)));
        let has_code = next_cell.is_some_and(|cell| is_code(&cell.text));
        self.next_code_count +=
            usize::from(next_cell.is_some_and(|cell| matches!(cell.text.parse(), Ok(0..100u8))));
        let split_number = number
            .zip(next_cell)
            .and_then(|(left, right)| join_numbers(left, right));
        self.has_next_number |=
            split_number.is_none() && next_cell.is_some_and(SheetCell::is_number);
        if let Some(cell) = find_constant(self.named_count)
            && (self.can_shift_ids
                || split_number.is_some()
                || number.is_some() && cell.is_number())
        {
            return Err(
                FileErrorKind::CellWithoutHeading(truncate_cell(&cell.text)).attach_line(line)
            );
        }
        if let Some(text) = split_number.filter(|_| !(self.has_next_codes && has_code)) {
            (self.possible_split)
                .get_or_insert_with(|| FileErrorKind::SplitNumber(text).attach_line(line));
        }
        let surplus_cells = (cells.iter())
            .filter(|cell| cell.column_index >= self.named_count && cell.origin == Origin::Constant)
            .map(|cell| (cell.column_index, &*cell.text));
        if self.outside_rows.len() < MAX_HEADER_ROW && surplus_cells.clone().count() > 1 {
            self.outside_rows.push(OutsideRow::new(
                RowLocation::BesideTable,
                line,
                surplus_cells,
            ));
        }
        Ok(())
    }

    /// Refuses a row that the whole sheet shows to be ambiguous. Returns the rows beside the table.
    pub(super) fn finish_rows(self) -> Result<Vec<OutsideRow>, LineError> {
        let is_mostly_text = self.next_text_count >= self.next_code_count.max(1);
        let expects_text = self.is_next_column_text || is_mostly_text && !self.has_next_number;
        match self.possible_split {
            Some(error) if expects_text => Err(error),
            _ => Ok(self.outside_rows),
        }
    }
}

/// Returns the number that a comma between `left` and `right` spells. The import has removed the
/// leading zeros of `right`.
fn join_numbers(left: &SheetCell<'_>, right: &SheetCell<'_>) -> Option<String> {
    let parse_cell =
        |cell: &SheetCell<'_>| cell.is_number().then(|| cell.text.parse::<f64>().ok())?;
    let (integer, rest) = (parse_cell(left)?, parse_cell(right)?);
    let is_thousands =
        integer.fract() == 0.0 && integer.abs() < 1000.0 && (0.0..1000.0).contains(&rest);
    let is_hundredths =
        integer.fract() == 0.0 && rest.fract() == 0.0 && (0.0..100.0).contains(&rest);
    (is_thousands || is_hundredths).then(|| format!("{integer},{rest}"))
}
