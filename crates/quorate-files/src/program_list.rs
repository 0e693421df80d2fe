//! Binds a user's program to a counterparty list. Its columns are read as those of a report set are.

use quorate_circuit::custom::{CustomProgram, ListColumn, ListContent, ListGroups, ProgramList};

use crate::amount::format_decimal;
use crate::error::{FileError, FileErrorKind, LineError, truncate_cell};
use crate::report_set::{ListFile, ReportDefinition};

impl ReportDefinition {
    /// Returns one unnamed report for each column that a program reads of its `list`.
    pub fn list_for_program(list: &ProgramList) -> Vec<Self> {
        let groups = list.iter_group_columns().map(|(name, _)| Self {
            group_by: Some(name.to_owned()),
            ..Self::default()
        });
        let numbers = list.iter_number_columns().map(|column| Self {
            above: Some(column.name.clone()),
            extra_place_count: column.decimal_place_count.saturating_sub(2),
            ..Self::default()
        });
        groups.chain(numbers).collect()
    }
}

impl ListFile {
    /// Returns `program` for this list, and consumes the reports of [`ReportDefinition::list_for_program`].
    /// Errors name the list `file_name`.
    pub fn bind_program(
        &mut self,
        file_name: &str,
        program: &CustomProgram,
    ) -> Result<CustomProgram, FileError> {
        let build_error =
            |cause| LineError::from(FileErrorKind::ProgramInput(cause)).attach_file(file_name);
        let mut content = ListContent {
            row_count: self.list.len(),
            ..ListContent::default()
        };
        let mut columns =
            (program.get_list().into_iter()).flat_map(ProgramList::iter_number_columns);
        for report in std::mem::take(&mut self.reports) {
            if let Some(name) = report.definition.group_by {
                let groups = ListGroups {
                    ids: report.group_labels.into_iter().map(|(id, _)| id).collect(),
                    indices: report.rows.iter_pairs().map(|(_, group)| group).collect(),
                };
                content.groups.insert(name, groups);
            } else if let Some((cells, column)) = report.limits_hundredths.zip(columns.next()) {
                let values = self.convert_cells(column, cells).map_err(build_error)?;
                content.numbers.insert(column.name.clone(), values.into());
            }
        }
        (program.bind_list(content)).map_err(|error| build_error(error.to_string()))
    }

    fn convert_cells(&self, column: &ListColumn, hundredths: Vec<i64>) -> Result<Vec<i64>, String> {
        let range = [column.minimum, column.maximum];
        let convert_cell = |(row, hundredths)| {
            convert_hundredths(hundredths, column.decimal_place_count, range).map_err(|cause| {
                let id = truncate_cell(self.list.get_counterparty(row).id);
                format!("{} of {id:?} {cause}", column.name)
            })
        };
        hundredths
            .into_iter()
            .enumerate()
            .map(convert_cell)
            .collect()
    }
}

/// Returns the element with `place_count` decimal places for an amount, which has that many, and at least 2.
/// The error does not quote the amount.
pub(crate) fn convert_hundredths(
    hundredths: i64,
    place_count: u8,
    range: [i64; 2],
) -> Result<i64, String> {
    let unit = 10i64.pow(2u8.saturating_sub(place_count).into());
    if hundredths % unit != 0 {
        return Err(format!("has more than {place_count} decimal places"));
    }
    let value = hundredths / unit;
    if !(range[0]..=range[1]).contains(&value) {
        let [minimum, maximum] = range.map(|bound| format_decimal(bound.into(), place_count));
        return Err(format!("is out of range: expected {minimum} to {maximum}"));
    }
    Ok(value)
}
