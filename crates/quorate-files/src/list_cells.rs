//! The cells of a counterparty list that a job uses or keeps, so that a bank can review what decides its disclosure.

use quorate_circuit::custom::ProgramList;

use crate::amount::{format_amount, format_decimal};
use crate::counterparties::{COLUMNS, CounterpartyList, normalize_id};
use crate::kept_columns::KeptColumns;
use crate::output::{escape_formula, write_csv};
use crate::report_set::ResolvedReport;

/// Separates the values of a cell on which the reports of a set disagree.
const VALUE_SEPARATOR: &str = " | ";

/// A list with the further columns of its job. A cell that the job neither uses nor keeps is empty.
pub struct ListCells<'a> {
    list: &'a CounterpartyList,
    columns: Vec<ListColumn>,
}

struct ListColumn {
    heading: String,
    cells: Vec<String>,
    has_numbers: bool,
}

impl<'a> ListCells<'a> {
    /// Returns the IDs, the names and any groups of `list`.
    pub fn new(list: &'a CounterpartyList) -> Self {
        let columns = list
            .to_columns()
            .into_iter()
            .map(|(heading, cells)| ListColumn {
                heading,
                cells: cells
                    .iter()
                    .map(|cell| cell.get_text().to_owned())
                    .collect(),
                has_numbers: false,
            });
        Self {
            list,
            columns: columns.collect(),
        }
    }

    /// Adds the columns that a user's program has read.
    pub fn add_program(&mut self, program: &ProgramList) {
        let Some(content) = program.get_content() else {
            return;
        };
        for (name, groups) in &content.groups {
            let ids = groups
                .indices
                .iter()
                .map(|&index| groups.ids.get(index).cloned());
            self.add_cells(name, false, ids.map(Option::unwrap_or_default).enumerate());
        }
        for column in program.iter_number_columns() {
            let values = content
                .numbers
                .get(&column.name)
                .into_iter()
                .flat_map(|values| &**values);
            let cells =
                values.map(|&value| format_decimal(value.into(), column.decimal_place_count));
            self.add_cells(&column.name, true, cells.enumerate());
        }
    }

    /// Adds the cells by which the `reports` of a set select, group and limit their rows, the unused cells
    /// of `kept`, and the column `reports`, which names those that include each row.
    pub fn add_reports(&mut self, reports: &[ResolvedReport], kept: &KeptColumns) {
        for report in reports {
            let (definition, pairs) = (&report.definition, || report.rows.iter_pairs());
            for (name, value) in &definition.filter {
                self.add_cells(name, false, pairs().map(|(row, _)| (row, value.clone())));
            }
            if let Some(name) = &definition.group_by {
                let labels = &report.group_labels;
                let cells =
                    pairs().filter_map(|(row, group)| Some((row, labels.get(group)?.0.clone())));
                self.add_cells(name, false, cells);
            }
            if let (Some(name), Some(limits)) = (&definition.above, &report.limits_hundredths) {
                let cells =
                    pairs().map(|(row, target)| (row, format_amount(limits[target].into())));
                self.add_cells(name, true, cells);
            }
        }
        for (heading, cells) in kept.iter_columns() {
            let used = (self.columns.iter())
                .find(|column| crate::matches_column(&column.heading, heading));
            let is_unused =
                |row| used.is_none_or(|column| column.cells.get(row).is_some_and(String::is_empty));
            let cells = cells
                .enumerate()
                .filter(|&(row, text)| !text.is_empty() && is_unused(row));
            let cells = Vec::from_iter(cells.map(|(row, text)| (row, text.to_owned())));
            let has_numbers = cells.iter().all(|(_, text)| text.parse::<f64>().is_ok());
            self.add_cells(heading, has_numbers, cells.into_iter());
        }
        for report in reports {
            let name = &report.definition.name;
            let cells = report.rows.iter_pairs().map(|(row, _)| (row, name.clone()));
            self.add_cells("reports", false, cells);
        }
    }

    fn add_cells(
        &mut self,
        heading: &str,
        has_numbers: bool,
        cells: impl Iterator<Item = (usize, String)>,
    ) {
        let has_heading = |column: &ListColumn| crate::matches_column(&column.heading, heading);
        let index = self
            .columns
            .iter()
            .position(has_heading)
            .unwrap_or_else(|| {
                self.columns.push(ListColumn {
                    heading: heading.to_owned(),
                    cells: vec![String::new(); self.list.len()],
                    has_numbers,
                });
                self.columns.len() - 1
            });
        let column = &mut self.columns[index];
        column.has_numbers &= has_numbers;
        let is_group_id = column.heading == COLUMNS[2].name;
        for (row, text) in cells.filter(|(row, _)| *row < self.list.len()) {
            let is_same = |other: &str| normalize_id(other) == normalize_id(&text);
            let cell = &mut column.cells[row];
            // An empty `group_id` stands for the row's own ID.
            if cell.split(VALUE_SEPARATOR).any(is_same)
                || is_group_id && cell.is_empty() && is_same(self.list.get_counterparty(row).id)
            {
                continue;
            }
            cell.extend([if cell.is_empty() { "" } else { VALUE_SEPARATOR }, &text]);
        }
    }

    /// Returns each heading with its cells.
    pub fn into_columns(self) -> Vec<(String, Vec<String>)> {
        Vec::from_iter(
            self.columns
                .into_iter()
                .map(|column| (column.heading, column.cells)),
        )
    }

    /// Writes the cells as CSV, with text that a spreadsheet would evaluate escaped.
    pub fn to_csv(&self) -> String {
        let headings = Vec::from_iter(
            self.columns
                .iter()
                .map(|column| escape_formula(&column.heading)),
        );
        let rows = (0..self.list.len()).map(|row| {
            self.columns
                .iter()
                .map(move |column| match column.has_numbers {
                    true => column.cells[row].as_str().into(),
                    false => escape_formula(&column.cells[row]),
                })
        });
        write_csv(
            &Vec::from_iter(headings.iter().map(|heading| &**heading)),
            rows,
        )
    }
}
