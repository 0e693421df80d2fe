//! The outputs of a user's program, as a table, CSV or JSON.

use std::borrow::Cow;

use quorate_circuit::custom::{Notation, OutputArray};
use serde::{Serialize, Serializer};

use crate::amount::format_decimal;
use crate::output::{write_csv, write_result_csv};
use crate::report::{OutputFormat, list_notes};

const COLUMN_NAMES: [&str; 3] = ["output", "index", "value"];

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
    /// The banks whose inputs were used.
    pub included_banks: Vec<String>,
    /// The banks whose inputs took their defaults.
    pub absent_banks: Vec<String>,
    /// The banks whose inputs were carried forward.
    pub stale_banks: Vec<String>,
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
        let rows = self.iter_rows();
        match format {
            OutputFormat::Json => {
                serde_json::to_string_pretty(self).expect("a result has no maps") + "\n"
            }
            OutputFormat::Csv => write_csv(&COLUMN_NAMES, rows),
            OutputFormat::Table => {
                let rows: Vec<_> = std::iter::once(COLUMN_NAMES.map(Cow::from))
                    .chain(rows)
                    .collect();
                let mut table = crate::align_columns(&rows, &[1, 2], MAX_COLUMN_WIDTH);
                table.extend(self.list_notes().into_iter().map(|note| note + "\n"));
                table
            }
        }
    }

    /// Returns the CSV form, for a reader who does not see [`Self::list_notes`]. It has the columns
    /// `absent_banks` and `stale_banks` if there are any.
    pub fn render_csv(&self) -> String {
        write_result_csv(
            &COLUMN_NAMES,
            self.iter_rows(),
            [&self.absent_banks, &self.stale_banks],
        )
    }

    fn iter_rows(&self) -> impl Iterator<Item = [Cow<'_, str>; 3]> {
        self.outputs.iter().map(format_output).flat_map(|output| {
            let values = output.values.into_iter().enumerate();
            values.map(move |(index, value)| {
                [
                    Cow::from(output.name),
                    index.to_string().into(),
                    value.into(),
                ]
            })
        })
    }

    /// Returns the lines that qualify the outputs: the occurrence, currency, time and missing inputs.
    pub fn list_notes(&self) -> Vec<String> {
        list_notes(
            &self.job_id,
            [&self.currency, &self.as_of],
            [&self.absent_banks, &self.stale_banks],
        )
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
