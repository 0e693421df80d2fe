//! Rows of a data frame.

use super::cell::{is_total_label, trim_padding};
use super::header::Schema;
use super::{Cell, Row, TableSummary};
use crate::error::{FileErrorKind, LineError, truncate_cell};

/// A heading, and for each row the text of the cell and whether it is the digits of a number.
pub type MemoryColumn = (String, Vec<(String, bool)>);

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
        let get_cell = |index: usize| {
            let cell = columns[index].1.get(row_index);
            cell.map_or_else(Cell::default, |(text, is_number)| {
                Cell::new(text, *is_number)
            })
        };
        let cells = header
            .indices
            .map(|index| index.map(get_cell).unwrap_or_default());
        if cells[0].is_number && cells[0].text.parse::<i128>().is_err() {
            let (column, text) = (schema.columns[0].name, truncate_cell(cells[0].text));
            let cause = "neither a string nor an integer";
            return Err(FileErrorKind::InexactId {
                column,
                text,
                cause,
            }
            .attach_line(row_index + 1));
        }
        let has_total_label = (header.ignored_columns.iter())
            .any(|&(index, _)| is_total_label(get_cell(index).text, cells[0].text));
        visit_row(&Row {
            line: row_index + 1,
            cells,
            has_total_label,
        })?;
    }
    Ok(header.into_summary(Vec::new()))
}
