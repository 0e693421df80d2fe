//! The outputs of a user's program, as a table, CSV or JSON.

use std::borrow::Cow;
use std::collections::BTreeMap;

use quorate_circuit::custom::{CustomProgram, ListAxis, Notation, OutputArray, OutputLabels};
use quorate_types::names::summarize_banks;
use serde::{Serialize, Serializer};

use crate::amount::format_decimal;
use crate::counterparties::CounterpartyList;
use crate::output::{escape_formula, escape_terminal_text, write_csv, write_result_csv};
use crate::report::{OutputFormat, StaleInput, list_notes};

/// A result without IDs lacks the last one.
const COLUMN_NAMES: [&str; 4] = ["output", "index", "value", "id"];

/// A longer cell of a table does not widen its column.
const MAX_COLUMN_WIDTH: usize = 128;

/// One recipient's outputs of a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ProgramResult {
    /// The job, with the occurrence of a series.
    pub job_id: String,
    /// The ISO 4217 code of all amounts.
    pub currency: Option<String>,
    /// The time that the amounts refer to, in RFC 3339.
    pub as_of: Option<String>,
    /// In JSON, each has its `name`, its `shape` and its row-major `values` as strings.
    #[serde(serialize_with = "serialize_outputs")]
    pub outputs: Vec<OutputArray>,
    /// The IDs of the outputs that refer to the list, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub ids: BTreeMap<String, OutputIds>,
    /// The banks whose inputs were used.
    pub included_banks: Vec<String>,
    /// The banks whose inputs took their defaults.
    pub absent_banks: Vec<String>,
    /// The banks whose inputs were carried forward.
    pub stale_banks: Vec<String>,
    /// The age of each carried input.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stale_inputs: Vec<StaleInput>,
    /// The banks that skipped IDs which the list lacks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub skipping_banks: Vec<String>,
    /// By bank, the IDs of the list that its carried input lacks. They count as zero.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub missing_ids: BTreeMap<String, Vec<String>>,
}

/// The counterparties or the groups that an output refers to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OutputIds {
    /// The axis that `ids` describes. With `None`, the values are indices, and `ids` has the ID of each.
    pub axis: Option<usize>,
    /// The IDs of counterparties, or the values of the column that the program groups by.
    pub ids: Vec<String>,
}

impl OutputIds {
    /// Returns the IDs of those `outputs` that refer to the `list` that `program` is bound to.
    pub fn label_outputs(
        program: &CustomProgram,
        list: &CounterpartyList,
        outputs: &[OutputArray],
    ) -> BTreeMap<String, Self> {
        let label_output = |output: &OutputArray| {
            let (program_list, declared) = (program.get_list()?, &program.get_definition().outputs);
            let get_id = |axis: &ListAxis, index: usize| match axis {
                ListAxis::Rows => {
                    (index < list.len()).then(|| list.get_counterparty(index).id.to_owned())
                }
                ListAxis::Groups(column) => (program_list
                    .get_content()?
                    .groups
                    .get(column)?
                    .ids
                    .get(index))
                .cloned(),
            };
            let declared = declared.iter().find(|other| other.name == output.name)?;
            let (axis, ids): (_, Option<_>) = match program_list.find_labels(declared)? {
                OutputLabels::Axis(index, axis) => {
                    let rows = 0..output.shape[index];
                    (Some(index), rows.map(|row| get_id(axis, row)).collect())
                }
                OutputLabels::Indices(axis) => {
                    let rows = output.values.iter();
                    (None, rows.map(|&row| get_id(axis, row as usize)).collect())
                }
            };
            Some((output.name.clone(), Self { axis, ids: ids? }))
        };
        outputs.iter().filter_map(label_output).collect()
    }

    /// Returns the ID of the value with the row-major `index` in an output of `shape`.
    fn get_id(&self, shape: &[usize], index: usize) -> &str {
        let stride: usize = (self.axis).map_or(1, |axis| shape[axis + 1..].iter().product());
        &self.ids[index / stride % self.ids.len()]
    }
}

#[derive(Serialize)]
struct FormattedOutput<'a> {
    name: &'a str,
    shape: &'a [usize],
    values: Vec<String>,
}

impl ProgramResult {
    /// Returns the result in `format`, ending in a line break. A table and CSV have one row per
    /// value, with its row-major index.
    pub fn render_text(&self, format: OutputFormat) -> String {
        let names = self.get_column_names();
        match format {
            OutputFormat::Json => {
                serde_json::to_string_pretty(self).expect("all keys are strings") + "\n"
            }
            OutputFormat::Csv => write_csv(names, self.iter_csv_rows()),
            OutputFormat::Table => {
                let header =
                    std::array::from_fn(|index| Cow::from(*names.get(index).unwrap_or(&"")));
                let rows: Vec<_> = std::iter::once(header)
                    .chain(self.iter_rows(|id| escape_terminal_text(id).into()))
                    .collect();
                let mut table = crate::align_columns(&rows, &[1, 2], MAX_COLUMN_WIDTH);
                table.extend(self.list_notes().into_iter().map(|note| note + "\n"));
                table
            }
        }
    }

    /// Returns the CSV form, for a reader who does not see [`Self::list_notes`]. It has the columns
    /// `absent_banks` and `stale_banks` if either names a bank, and `missing_banks` and `skipping_banks` if they do.
    pub fn render_csv(&self) -> String {
        let missing_banks = Vec::from_iter(self.missing_ids.keys().cloned());
        let mut columns = vec![
            ("missing_banks", &missing_banks[..]),
            ("skipping_banks", &self.skipping_banks),
        ];
        columns.retain(|(_, banks)| !banks.is_empty());
        if !self.absent_banks.is_empty() || !self.stale_banks.is_empty() {
            columns.insert(0, ("absent_banks", &self.absent_banks));
            columns.insert(1, ("stale_banks", &self.stale_banks));
        }
        write_result_csv(self.get_column_names(), self.iter_csv_rows(), &columns)
    }

    fn get_column_names(&self) -> &'static [&'static str] {
        &COLUMN_NAMES[..COLUMN_NAMES.len() - usize::from(self.ids.is_empty())]
    }

    fn iter_csv_rows(&self) -> impl Iterator<Item = impl Iterator<Item = Cow<'_, str>>> {
        let column_count = self.get_column_names().len();
        (self.iter_rows(escape_formula)).map(move |row| row.into_iter().take(column_count))
    }

    fn iter_rows(
        &self,
        escape_id: fn(&str) -> Cow<'_, str>,
    ) -> impl Iterator<Item = [Cow<'_, str>; 4]> {
        self.outputs
            .iter()
            .map(format_output)
            .flat_map(move |output| {
                let ids = self.ids.get(output.name);
                let values = output.values.into_iter().enumerate();
                values.map(move |(index, value)| {
                    let id = escape_id(ids.map_or("", |ids| ids.get_id(output.shape, index)));
                    [
                        output.name.into(),
                        index.to_string().into(),
                        value.into(),
                        id,
                    ]
                })
            })
    }

    /// Returns the lines that qualify the outputs: the occurrence, currency, time and missing inputs.
    pub fn list_notes(&self) -> Vec<String> {
        let mut notes = list_notes(
            &self.job_id,
            [&self.currency, &self.as_of],
            [&self.absent_banks, &self.stale_banks],
        );
        notes.extend(self.missing_ids.iter().map(|(bank, ids)| {
            let count = ids.len();
            format!("listed IDs that the input of {bank} lacks, and that count as zero: {count}")
        }));
        if !self.skipping_banks.is_empty() {
            let banks = summarize_banks(&self.skipping_banks);
            notes.push(format!("banks that skipped unlisted IDs: {banks}"));
        }
        notes
    }
}

fn serialize_outputs<S: Serializer>(
    outputs: &[OutputArray],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(outputs.iter().map(format_output))
}

fn format_output(output: &OutputArray) -> FormattedOutput<'_> {
    let groups = output
        .values
        .chunks(output.notation.get_group_length(&output.shape));
    let (shape, values) = match output.notation {
        Notation::Decimal(place_count) => (
            &output.shape[..],
            groups
                .map(|group| format_decimal(group[0].into(), place_count))
                .collect(),
        ),
        Notation::Hexadecimal => (
            &output.shape[..output.shape.len().saturating_sub(1)],
            groups.map(format_hexadecimal).collect(),
        ),
    };
    FormattedOutput {
        name: &output.name,
        shape,
        values,
    }
}

fn format_hexadecimal(bits: &[i64]) -> String {
    let format_digit = |bits: &[i64]| {
        format!(
            "{:x}",
            bits.iter().rev().fold(0, |digit, bit| 2 * digit + bit)
        )
    };
    bits.chunks(4).rev().map(format_digit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_csv_form_names_the_skipping_banks_and_the_inputs_that_lack_ids() {
        let output = OutputArray {
            name: "total".to_owned(),
            shape: vec![],
            notation: Notation::Decimal(0),
            values: vec![7],
        };
        let result = ProgramResult {
            outputs: vec![output],
            stale_banks: vec!["a".to_owned()],
            skipping_banks: vec!["b".to_owned()],
            missing_ids: [("a".to_owned(), vec!["C1".to_owned()])].into(),
            ..ProgramResult::default()
        };
        assert_eq!(
            result.render_csv(),
            "output,index,value,absent_banks,stale_banks,missing_banks,skipping_banks\n\
             total,0,7,,a,a,b\n"
        );
    }

    #[test]
    fn a_table_holds_a_value_of_any_width() {
        let output = OutputArray {
            name: "wide".to_owned(),
            shape: vec![400_000],
            notation: Notation::Hexadecimal,
            values: vec![1; 400_000],
        };
        let result = ProgramResult {
            outputs: vec![output],
            absent_banks: vec!["a".to_owned(), "b".to_owned()],
            ..ProgramResult::default()
        };
        let digits = "f".repeat(100_000);
        assert!(result.render_text(OutputFormat::Table).contains(&digits));
        assert_eq!(
            result.render_csv(),
            format!("output,index,value,absent_banks,stale_banks\nwide,0,{digits},a b,\n")
        );
    }
}
