//! Rows of a data frame.

use zeroize::Zeroize;

use super::cell::{trim_decimal_zeros, trim_padding};
use super::header::Schema;
use super::{Cell, Column, ColumnType, Row, TableSummary};
use crate::error::{FileErrorKind, LineError, truncate_cell};

/// A heading, and the cell of each row.
pub type MemoryColumn = (String, Vec<MemoryCell>);

/// A cell of a data frame.
#[derive(Clone)]
pub enum MemoryCell {
    /// Text, which is read as in a CSV file. It is empty for a missing value.
    Text(String),
    /// The digits of a number, with a decimal point and no grouping.
    Number(String),
    /// The name of a type such as an enumeration, and the text that its value stands for. It may state a
    /// unit or a sign, but is no ID or amount.
    Label(&'static str, String),
    /// The name of any other type. Only a column that is ignored may have such a cell.
    Unsupported(String),
}

impl Zeroize for MemoryCell {
    fn zeroize(&mut self) {
        let (Self::Text(text)
        | Self::Number(text)
        | Self::Label(_, text)
        | Self::Unsupported(text)) = self;
        text.zeroize();
    }
}

impl MemoryCell {
    /// Returns the text, the digits or the name of the type.
    pub fn get_text(&self) -> &str {
        let (Self::Text(text)
        | Self::Number(text)
        | Self::Label(_, text)
        | Self::Unsupported(text)) = self;
        text
    }

    fn to_cell(&self, column: &Column) -> Result<Cell<'_>, FileErrorKind> {
        match self {
            Self::Text(text) => Ok(Cell::new(text, false)),
            Self::Number(text)
                if column.column_type == ColumnType::Id && text.parse::<i128>().is_err() =>
            {
                Err(FileErrorKind::InexactId {
                    column: column.name,
                    text: truncate_cell(text),
                    cause: "neither a string nor an integer",
                })
            }
            Self::Number(text) => Ok(Cell::new(text, true)),
            Self::Label(_, text) if column.column_type == ColumnType::Text => {
                Ok(Cell::new(text, false))
            }
            Self::Label(type_name, _) => Err(FileErrorKind::UnsupportedType {
                column: column.name,
                type_name: (*type_name).to_owned(),
            }),
            Self::Unsupported(type_name) => Err(FileErrorKind::UnsupportedType {
                column: column.name,
                type_name: truncate_cell(type_name),
            }),
        }
    }
}

pub(super) fn read_columns<const N: usize>(
    columns: &[MemoryColumn],
    schema: &Schema<'_, N>,
    mut visit_row: impl FnMut(&Row<'_, N>) -> Result<(), LineError>,
) -> Result<TableSummary<N>, LineError> {
    let headings = Vec::from_iter(
        columns
            .iter()
            .map(|(heading, _)| trim_padding(heading))
            .enumerate(),
    );
    let header = schema
        .match_header(1, &headings)?
        .ok_or_else(|| schema.build_missing_header_error())?;
    let row_count = columns.iter().map(|(_, cells)| cells.len()).max();
    for row_index in 0..row_count.unwrap_or(0) {
        let line = row_index + 1;
        let get_cell = |index: usize| columns[index].1.get(row_index);
        let is_empty = |cell: &MemoryCell| trim_padding(cell.get_text()).is_empty();
        if (0..columns.len()).filter_map(get_cell).all(is_empty) {
            continue;
        }
        let mut cells = [Cell::default(); N];
        for (position, column) in schema.columns.iter().enumerate() {
            if let Some(cell) = header.indices[position].and_then(get_cell) {
                cells[position] = cell
                    .to_cell(column)
                    .map_err(|kind| kind.attach_line(line))?;
            }
        }
        visit_row(&Row {
            line,
            cells,
            visit_ignored_cells: &|visit_cell| {
                for &(index, _) in &header.ignored_columns {
                    match get_cell(index) {
                        Some(MemoryCell::Text(text) | MemoryCell::Label(_, text)) => {
                            visit_cell(index, trim_padding(text))
                        }
                        // `1.000` would be ambiguous as text.
                        Some(MemoryCell::Number(text)) => {
                            visit_cell(index, trim_decimal_zeros(text))
                        }
                        Some(MemoryCell::Unsupported(_)) | None => {}
                    }
                }
            },
        })?;
    }
    Ok(header.into_summary(Vec::new()))
}
