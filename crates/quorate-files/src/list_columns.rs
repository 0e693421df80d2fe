//! Further columns of a counterparty list's file, which only the creator of a report set reads.

use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_circuit::report::RowMap;

use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, DecimalParser, Rounding};
use crate::counterparties::{COLUMNS, CounterpartyList, ID_COLUMN};
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::options::InputOptions;
use crate::table::{
    Cell, Column, ColumnType, TableSource, matches_column, read_table_with_headings,
};

/// A limit applies to the total of up to 100 banks.
const MAX_LIMIT_HUNDREDTHS: i64 = 100 * AMOUNT_LIMIT_HUNDREDTHS;

/// The cell of one counterparty.
pub(crate) struct ListCell {
    pub(crate) line: usize,
    pub(crate) text: String,
    pub(crate) is_number: bool,
}

/// Reads each column once.
pub(crate) struct ListColumns<'a> {
    list: &'a CounterpartyList,
    source: TableSource<'a>,
    options: &'a InputOptions,
    cached_columns: BTreeMap<(String, ColumnType), Rc<Vec<ListCell>>>,
}

impl<'a> ListColumns<'a> {
    /// `list` must have been read from `source` with `options`.
    pub(crate) fn new(
        list: &'a CounterpartyList,
        source: TableSource<'a>,
        options: &'a InputOptions,
    ) -> Self {
        Self {
            list,
            source,
            options,
            cached_columns: BTreeMap::new(),
        }
    }

    /// Returns the cells of the column `name`, as they are displayed.
    pub(crate) fn read_text(
        &mut self,
        name: &str,
        column_type: ColumnType,
    ) -> Result<Rc<Vec<ListCell>>, LineError> {
        let key = (name.to_owned(), column_type);
        if !self.cached_columns.contains_key(&key) {
            let cells = self.read_cells(name, column_type)?;
            self.cached_columns.insert(key.clone(), Rc::new(cells));
        }
        Ok(self.cached_columns[&key].clone())
    }

    /// Returns the line of each cell of the column `name`, and its hundredths unless it is empty or
    /// `rows` omit its row.
    pub(crate) fn read_limits(
        &mut self,
        name: &str,
        rows: &RowMap,
    ) -> Result<Vec<(usize, Option<i64>)>, LineError> {
        let cells = self.read_text(name, ColumnType::Number)?;
        let parse_limit = |parser: &mut DecimalParser, cell: &ListCell| {
            let cause = match parser.parse_cell(cell.line, Cell::new(&cell.text, cell.is_number), 2)
            {
                _ if cell.text.is_empty() => return Ok((cell.line, None)),
                Ok(limit) if limit.abs() < MAX_LIMIT_HUNDREDTHS => {
                    return Ok((cell.line, Some(limit)));
                }
                Ok(_) => "is not below 10^15 in absolute value".to_owned(),
                Err(cause) => cause.to_string(),
            };
            let cause = format!(
                "{name:?} has {:?}, which {cause}",
                truncate_cell(&cell.text)
            );
            Err(FileErrorKind::ReportSet(cause).attach_line(cell.line))
        };
        let mut parser = DecimalParser::new(Rounding::NoiseOnly);
        // A later cell may show what an earlier `1,234` means.
        for cell in cells.iter() {
            if parse_limit(&mut parser, cell).is_ok() && parser.has_proven_mark() {
                break;
            }
        }
        let mut limits = Vec::from_iter(cells.iter().map(|cell| (cell.line, None)));
        for (source, _) in rows.iter_pairs() {
            limits[source] = parse_limit(&mut parser, &cells[source])?;
        }
        Ok(limits)
    }

    fn read_cells(&self, name: &str, column_type: ColumnType) -> Result<Vec<ListCell>, LineError> {
        let headings = self.options.parse_headings(&COLUMNS)?;
        let position = COLUMNS
            .iter()
            .position(|column| matches_column(name, column.name));
        // An empty heading makes the list ignore its column, but a report still names it.
        let heading = position
            .and_then(|position| headings[position].clone())
            .filter(|heading| !heading.is_empty())
            .unwrap_or_else(|| name.to_owned());
        let [id_heading, ..] = headings;
        let is_id = matches_column(&heading, id_heading.as_deref().unwrap_or(ID_COLUMN.name));
        let columns = [
            ID_COLUMN,
            Column {
                keeps_error_values: true,
                ..Column::new_required("the column of a report", column_type)
            },
        ];
        let headings = [
            id_heading,
            Some(if is_id { String::new() } else { heading }),
        ];
        let mut cells = Vec::with_capacity(self.list.len());
        let mut ids = self.list.iter_counterparties().map(|row| row.id);
        let build_error =
            || FileErrorKind::ReportSet(format!("the rows of {name:?} are not those of the list"));
        read_table_with_headings(self.source, &columns, headings, self.options, |row| {
            let cell = row.cells[usize::from(!is_id)];
            cells.push(ListCell {
                line: row.line,
                text: cell.text.to_owned(),
                is_number: cell.is_number,
            });
            (ids.next() == Some(row.cells[0].text))
                .then_some(())
                .ok_or_else(build_error)
        })?;
        ids.next().map_or(Ok(cells), |_| Err(build_error().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_with_one_column_of_limits_read_the_file_once() {
        let bytes = b"counterparty_id,limit\nA,5\nB,7\n";
        let list = CounterpartyList::parse_bytes("list.csv", bytes).unwrap();
        let options = InputOptions::default();
        let mut columns = ListColumns::new(&list, TableSource::Bytes(bytes), &options);
        let first_limits = columns.read_limits("limit", &RowMap::new([Some(0), None], 1));
        assert_eq!(first_limits.unwrap(), [(2, Some(500)), (3, None)]);

        columns.source = TableSource::Bytes(b"");
        let second_limits = columns.read_limits("limit", &RowMap::new([None, Some(0)], 1));
        assert_eq!(second_limits.unwrap(), [(2, None), (3, Some(700))]);
    }
}
