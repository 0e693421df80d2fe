//! Further columns of a counterparty list's file, which only the creator of a report set reads.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use quorate_circuit::report::{MAX_LIMIT_HUNDREDTHS, RowMap};

use crate::amount::{AmountError, DecimalParser, Rounding};
use crate::counterparties::{COLUMNS, CounterpartyList, ID_COLUMN};
use crate::error::{FileError, FileErrorKind, LineError, truncate_cell};
use crate::exposures::check_value_column;
use crate::options::InputOptions;
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN, Qualifiers};
use crate::table::{
    Cell, Column, ColumnType, TableSource, matches_column, read_table_with_headings,
};

/// The cell of one counterparty.
pub(crate) struct ListCell {
    pub(crate) line: usize,
    pub(crate) text: String,
    pub(crate) is_number: bool,
}

/// The currencies that a list states for its columns of numbers, or their contradiction.
#[derive(Clone, Debug, Default)]
pub(crate) struct ListCurrencies {
    pub(crate) file_name: String,
    columns: Vec<Result<Qualifiers, Arc<LineError>>>,
}

impl ListCurrencies {
    pub(crate) fn check_currency(&self, currency: &str) -> Result<(), FileError> {
        let check_column = |column: &Result<Qualifiers, Arc<LineError>>| match column {
            Ok(qualifiers) => qualifiers.check_job(Some(currency), None),
            Err(error) => Err(LineError {
                line: error.line,
                kind: FileErrorKind::ReportSet(error.kind.to_string()),
            }),
        };
        (self.columns.iter().try_for_each(check_column))
            .map_err(|error| error.attach_file(&self.file_name))
    }
}

/// Reads each column once.
pub(crate) struct ListColumns<'a> {
    list: &'a CounterpartyList,
    source: TableSource<'a>,
    options: &'a InputOptions,
    cached_columns: BTreeMap<(String, ColumnType), Rc<Vec<ListCell>>>,
    /// The columns of numbers that pass their checks with all rows.
    checked_names: BTreeSet<String>,
    pub(crate) currencies: ListCurrencies,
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
            checked_names: BTreeSet::new(),
            currencies: ListCurrencies::default(),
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
        place_count: u8,
    ) -> Result<Vec<(usize, Option<i64>)>, LineError> {
        let cells = self.read_text(name, ColumnType::Number)?;
        let parse_limit = |parser: &mut DecimalParser, cell: &ListCell| {
            let cause = match parser.parse_cell(
                cell.line,
                Cell::new(&cell.text, cell.is_number),
                place_count,
            ) {
                _ if cell.text.is_empty() => return Ok((cell.line, None)),
                Ok(limit) if limit.abs() < MAX_LIMIT_HUNDREDTHS => {
                    return Ok((cell.line, Some(limit)));
                }
                Ok(_) => format!("is not below 10^{} in absolute value", 17 - place_count),
                Err(AmountError::TooManyDecimals) => format!("has more than {place_count} decimal places"),
                Err(AmountError::Ambiguous) if place_count > 2 => {
                    "is ambiguous: it has either a thousands separator or 3 decimal places; add a decimal place".to_owned()
                }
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
        if !self.checked_names.contains(name) {
            let mut outcome = self.check_terms(name, |_| true);
            if matches!(outcome, Ok(Ok(_))) {
                self.checked_names.insert(name.to_owned());
            } else {
                // The cause may be in the rows that this report omits.
                let lines = rows.iter_pairs().map(|(source, _)| cells[source].line);
                let lines = BTreeSet::from_iter(lines);
                outcome = self.check_terms(name, |line| lines.contains(&line));
            }
            self.currencies.columns.push(outcome?.map_err(Arc::new));
        }
        Ok(limits)
    }

    /// Refuses a stated unit or sign of the numbers in the column `name`, and returns their currencies.
    fn check_terms(
        &self,
        name: &str,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Result<Qualifiers, LineError>, LineError> {
        let ([id_heading, heading], false) = self.find_headings(name)? else {
            return Ok(Ok(Qualifiers::default()));
        };
        // A list has no option `scale`, so one option dismisses a column of units and a title.
        let options = InputOptions {
            scale: self.options.is_dismissed("scale").then(|| "1".to_owned()),
            ..self.options.clone()
        };
        let number_column = build_report_column(ColumnType::Number);
        let columns = [ID_COLUMN, number_column, CURRENCY_COLUMN, AS_OF_COLUMN];
        let check_column = |currency_heading| {
            let as_of_heading = Some(String::new());
            let headings = [
                id_heading.clone(),
                heading.clone(),
                currency_heading,
                as_of_heading,
            ];
            check_value_column(
                self.source,
                &columns,
                headings,
                &options,
                true,
                &is_selected,
            )
        };
        let currency_heading = options.find_heading("currency");
        let outcome = check_column(currency_heading.clone())?;
        if outcome.is_ok() || currency_heading.is_some() {
            return Ok(outcome);
        }
        // Under a title such as `Limits in EUR`, mixed currencies are those of the counterparties.
        Ok(match check_column(Some(String::new()))? {
            Ok(qualifiers) if qualifiers.has_general_currency() => Ok(qualifiers),
            _ => outcome,
        })
    }

    /// Returns whether `first` and `second` select one column, by its standard or its assigned heading.
    pub(crate) fn is_same_column(&self, first: &str, second: &str) -> bool {
        match [first, second].map(|name| self.find_headings(name)) {
            [
                Ok(([_, Some(first)], false)),
                Ok(([_, Some(second)], false)),
            ] => matches_column(&first, &second),
            _ => matches_column(first, second),
        }
    }

    /// Returns the headings of the IDs and of the column `name`, and whether that is the column of the IDs.
    fn find_headings(&self, name: &str) -> Result<([Option<String>; 2], bool), FileErrorKind> {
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
        let heading = if is_id { String::new() } else { heading };
        Ok(([id_heading, Some(heading)], is_id))
    }

    /// Records the currencies of the numbers in the column `name`, after a check of all its rows.
    pub(crate) fn record_terms(&mut self, name: &str) -> Result<(), LineError> {
        let outcome = self.check_terms(name, |_| true)?;
        self.currencies.columns.push(outcome.map_err(Arc::new));
        Ok(())
    }

    /// Makes `cells`, whose terms have been checked, the numbers of the column `name`.
    pub(crate) fn set_checked_numbers(
        &mut self,
        name: &str,
        cells: Rc<Vec<ListCell>>,
    ) -> Result<(), LineError> {
        if cells.len() != self.list.len() {
            return Err(build_row_error(name).into());
        }
        self.cached_columns
            .insert((name.to_owned(), ColumnType::Number), cells);
        self.checked_names.insert(name.to_owned());
        Ok(())
    }

    pub(crate) fn read_cells(
        &self,
        name: &str,
        column_type: ColumnType,
    ) -> Result<Vec<ListCell>, LineError> {
        Ok(self.read_batch::<2>(&[name], column_type)?.remove(0))
    }

    /// Reads the IDs and the columns `names`, of which there are 1 to `N - 1`, in one pass.
    pub(crate) fn read_batch<const N: usize>(
        &self,
        names: &[&str],
        column_type: ColumnType,
    ) -> Result<Vec<Vec<ListCell>>, LineError> {
        let columns: [_; N] = std::array::from_fn(|position| match position {
            0 => ID_COLUMN,
            _ => build_report_column(column_type),
        });
        // An empty heading selects no column.
        let (mut headings, mut positions) =
            (std::array::from_fn(|_| Some(String::new())), Vec::new());
        for (name, position) in names.iter().zip(1..) {
            let is_id;
            ([headings[0], headings[position]], is_id) = self.find_headings(name)?;
            positions.push(if is_id { 0 } else { position });
        }
        let mut cells = Vec::from_iter(names.iter().map(|_| Vec::with_capacity(self.list.len())));
        let mut ids = self.list.iter_counterparties().map(|row| row.id);
        read_table_with_headings(self.source, &columns, headings, self.options, |row| {
            for (cells, &position) in cells.iter_mut().zip(&positions) {
                cells.push(ListCell {
                    line: row.line,
                    text: row.cells[position].text.to_owned(),
                    is_number: row.cells[position].is_number,
                });
            }
            (ids.next() == Some(row.cells[0].text))
                .then_some(())
                .ok_or_else(|| build_row_error(names[0]))
        })?;
        ids.next()
            .map_or(Ok(cells), |_| Err(build_row_error(names[0]).into()))
    }
}

fn build_row_error(name: &str) -> FileErrorKind {
    FileErrorKind::ReportSet(format!("the rows of {name:?} are not those of the list"))
}

fn build_report_column(column_type: ColumnType) -> Column {
    Column {
        keeps_error_values: true,
        ..Column::new_required("the column of a report", column_type)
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
        let first_limits = columns.read_limits("limit", &RowMap::new([Some(0), None], 1), 2);
        assert_eq!(first_limits.unwrap(), [(2, Some(500)), (3, None)]);

        columns.source = TableSource::Bytes(b"");
        let second_limits = columns.read_limits("limit", &RowMap::new([None, Some(0)], 1), 2);
        assert_eq!(second_limits.unwrap(), [(2, None), (3, Some(700))]);
    }
}
