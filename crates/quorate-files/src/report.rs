//! The result of a concentration report, as a table, CSV or JSON.

use std::str::FromStr;

use quorate_types::names::{MAX_LISTED_NAME_COUNT, summarize_banks};
use serde::{Serialize, Serializer};

use crate::amount::format_amount;
use crate::csv_columns::CsvColumns;
use crate::output::{escape_formula, escape_terminal_text};

const COLUMN_NAMES: [&str; 3] = ["rank", "counterparty_id", "total_exposure"];

/// The form of a rendered [`Report`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OutputFormat {
    /// Aligned columns with names, for a terminal.
    #[default]
    Table,
    /// `rank,counterparty_id,total_exposure`.
    Csv,
    /// The rows of the CSV and the lists of banks.
    Json,
}

/// A name that is not an [`OutputFormat`].
#[derive(Debug, thiserror::Error)]
#[error("unknown format {0:?}, expected table, csv or json")]
pub struct UnknownFormatError(String);

impl FromStr for OutputFormat {
    type Err = UnknownFormatError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name.to_ascii_lowercase().as_str() {
            "table" => Ok(Self::Table),
            "csv" => Ok(Self::Csv),
            "json" => Ok(Self::Json),
            _ => Err(UnknownFormatError(name.to_owned())),
        }
    }
}

/// One counterparty or group of a [`Report`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReportRow {
    /// The position by descending total, from 1.
    pub rank: usize,
    /// The ID as the counterparty list spells it.
    pub counterparty_id: String,
    /// The name from the counterparty list. The JSON form omits it.
    #[serde(skip)]
    pub name: String,
    /// The total in hundredths, or `None` for a recipient that gets ranks only.
    #[serde(serialize_with = "serialize_total")]
    pub total_exposure: Option<i128>,
    /// The limit in hundredths, in a report of the totals above their limits.
    #[serde(
        serialize_with = "serialize_total",
        skip_serializing_if = "Option::is_none"
    )]
    pub limit: Option<i128>,
    /// The stale banks whose inputs lack this row, or have other counterparties in it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_banks: Vec<String>,
}

/// An input that was carried forward.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct StaleInput {
    /// Its bank.
    pub bank: String,
    /// When it was saved, in RFC 3339.
    pub saved_at: String,
    /// The age of its amounts when the job became due. For a late input, it counts from the opening of the missed occurrence.
    pub age_seconds: u64,
    /// The number of ranked rows, released or not, in which it lacks a counterparty. Only a report has it, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_row_count: Option<usize>,
}

fn serialize_total<S: Serializer>(total: &Option<i128>, serializer: S) -> Result<S::Ok, S::Error> {
    total.map(format_amount).serialize(serializer)
}

/// The result of a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The job, with the occurrence of a series.
    pub job_id: String,
    /// The name of the report in its set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<String>,
    /// The ISO 4217 code of the totals.
    pub currency: Option<String>,
    /// The time that the totals refer to, in RFC 3339.
    pub as_of: Option<String>,
    /// The fewest banks with a nonzero amount in a row, if the job omits the rows with fewer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_holders: Option<usize>,
    /// The rows in rank order.
    pub rows: Vec<ReportRow>,
    /// The banks whose inputs are in the totals.
    pub included_banks: Vec<String>,
    /// The banks without an input.
    pub absent_banks: Vec<String>,
    /// The banks whose inputs were carried forward.
    pub stale_banks: Vec<String>,
    /// The age of each carried input.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stale_inputs: Vec<StaleInput>,
    /// The banks that skipped IDs which the list lacks. Their exposures to those are in no row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub skipping_banks: Vec<String>,
    /// The banks whose inputs do not record whether they did, as none of release 0.3.0 or earlier does.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub possibly_skipping_banks: Vec<String>,
    /// In a floored report by group, the banks whose inputs have the floor of each group's net amount,
    /// as releases up to 0.2.0 saved them, beside others with the floor of each counterparty's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub group_floor_banks: Vec<String>,
}

impl Report {
    /// Returns the report in `format`, ending in a line break.
    pub fn render_text(&self, format: OutputFormat) -> String {
        match format {
            OutputFormat::Table => self.render_table(),
            OutputFormat::Csv => self.render_csv(&CsvColumns::default()),
            OutputFormat::Json => {
                serde_json::to_string_pretty(self).expect("a report has no maps") + "\n"
            }
        }
    }

    /// Returns the lines that qualify the rows: the occurrence, currency, time and missing inputs.
    pub fn list_notes(&self) -> Vec<String> {
        let mut notes = list_notes(
            &self.job_id,
            [&self.currency, &self.as_of],
            [&self.absent_banks, &self.stale_banks],
        );
        notes.extend(
            self.report
                .iter()
                .map(|name| format!("report: {}", escape_terminal_text(name))),
        );
        notes.extend(self.min_holders.map(|count| {
            format!("min holders: {count}, so the rows that fewer banks hold are omitted")
        }));
        notes.extend((!self.group_floor_banks.is_empty()).then(|| {
            let banks = summarize_banks(&self.group_floor_banks);
            format!("floored per group, not per counterparty, by an earlier release: {banks}")
        }));
        for (label, banks) in [
            ("banks that skipped unlisted IDs", &self.skipping_banks),
            (
                "banks that may have skipped unlisted IDs under an earlier release",
                &self.possibly_skipping_banks,
            ),
        ] {
            notes.extend(
                (!banks.is_empty()).then(|| format!("{label}: {}", summarize_banks(banks))),
            );
        }
        let join_ranks = |is_lacking: &dyn Fn(&[String]) -> bool| {
            let rows = self
                .rows
                .iter()
                .filter(|row| is_lacking(&row.missing_banks));
            Some(Vec::from_iter(rows.map(|row| row.rank.to_string())).join(", "))
                .filter(|ranks| !ranks.is_empty())
        };
        if self.stale_inputs.len() > MAX_LISTED_NAME_COUNT {
            let oldest = self
                .stale_inputs
                .iter()
                .max_by_key(|input| input.age_seconds);
            notes.extend(oldest.map(|input| format!("oldest stale {}", format_age(input))));
            let incomplete_banks = Vec::from_iter(
                (self.stale_inputs.iter())
                    .filter_map(|input| input.missing_row_count.map(|_| input.bank.clone())),
            );
            notes.extend((!incomplete_banks.is_empty()).then(|| {
                format!(
                    "stale inputs that lack rows: {}",
                    summarize_banks(&incomplete_banks)
                )
            }));
            notes.extend(
                join_ranks(&|banks| !banks.is_empty())
                    .map(|ranks| format!("ranks that a stale input lacks: {ranks}")),
            );
            return notes;
        }
        for input @ StaleInput { bank, .. } in &self.stale_inputs {
            notes.push(format_age(input));
            notes.extend(
                join_ranks(&|banks| banks.contains(bank))
                    .map(|ranks| format!("ranks that the input of {bank} lacks: {ranks}")),
            );
        }
        notes
    }

    /// Returns the CSV form with the optional `columns`.
    pub fn render_csv(&self, columns: &CsvColumns) -> String {
        let rows = self.rows.iter().map(|row| {
            let id = escape_formula(&row.counterparty_id);
            (
                row,
                None,
                [row.rank.to_string().into(), id, format_total(row).into()],
            )
        });
        columns.write_rows((self, None), COLUMN_NAMES, rows)
    }

    fn has_limits(&self) -> bool {
        self.rows.iter().any(|row| row.limit.is_some())
    }

    /// The name comes last, so that wide characters in it do not shift other columns.
    fn render_table(&self) -> String {
        let [rank, id, total] = COLUMN_NAMES;
        let limit = if self.has_limits() { "limit" } else { "" };
        let mut rows = vec![[rank, id, total, limit, "name"].map(str::to_owned)];
        rows.extend(self.rows.iter().map(|row| {
            let [id, name] =
                [&row.counterparty_id, &row.name].map(|text| escape_terminal_text(text));
            let limit = row.limit.map(format_amount);
            [
                row.rank.to_string(),
                id,
                format_total(row),
                limit.unwrap_or_default(),
                name,
            ]
        }));
        let mut table = crate::align_columns(&rows, &[0, 2, 3], usize::MAX);
        table.extend(self.list_notes().into_iter().map(|note| note + "\n"));
        table
    }
}

pub(crate) fn list_notes(
    job_id: &str,
    [currency, as_of]: [&Option<String>; 2],
    [absent_banks, stale_banks]: [&[String]; 2],
) -> Vec<String> {
    let join_names = |banks: &[String]| (!banks.is_empty()).then(|| summarize_banks(banks));
    let notes = [
        ("job", job_id.contains('@').then(|| job_id.to_owned())),
        ("currency", currency.clone()),
        ("as of", as_of.clone()),
        ("absent banks", join_names(absent_banks)),
        ("stale banks", join_names(stale_banks)),
    ];
    (notes.into_iter())
        .filter_map(|(label, text)| Some(format!("{label}: {}", text?)))
        .collect()
}

fn format_age(
    StaleInput {
        bank,
        saved_at,
        age_seconds,
        missing_row_count,
    }: &StaleInput,
) -> String {
    let suffix = missing_row_count.map_or(String::new(), |count| {
        format!(", lacks {count} of all rows, which may keep them out of the report")
    });
    format!("input of {bank}: {age_seconds} s old, saved at {saved_at}{suffix}")
}

fn format_total(row: &ReportRow) -> String {
    row.total_exposure.map(format_amount).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report() -> Report {
        let build_row = |rank, id: &str, name: &str, total_exposure| ReportRow {
            rank,
            counterparty_id: id.to_owned(),
            name: name.to_owned(),
            total_exposure,
            limit: None,
            missing_banks: Vec::new(),
        };
        Report {
            job_id: "daily".to_owned(),
            report: None,
            currency: Some("EUR".to_owned()),
            as_of: None,
            rows: vec![
                build_row(1, "=1+1", "A\x1b[2J\nB", Some(-5)),
                build_row(2, "C,2", "", None),
            ],
            included_banks: vec!["bank-01".to_owned()],
            absent_banks: vec!["bank-02".to_owned()],
            ..Report::default()
        }
    }

    #[test]
    fn csv_escapes_formulas_and_keeps_negative_amounts() {
        let expected = "rank,counterparty_id,total_exposure\n1,'=1+1,-0.05\n2,\"C,2\",\n";
        assert_eq!(build_report().render_text(OutputFormat::Csv), expected);
    }

    #[test]
    fn table_has_no_control_characters() {
        let expected = concat!(
            "rank  counterparty_id  total_exposure  name\n",
            "   1  =1+1                      -0.05  A [2J B\n",
            "   2  C,2\n",
            "currency: EUR\n",
            "absent banks: bank-02\n",
        );
        assert_eq!(build_report().render_text(OutputFormat::Table), expected);
    }

    #[test]
    fn json_has_the_csv_fields_with_amounts_as_strings() {
        let json: serde_json::Value = build_report()
            .render_text(OutputFormat::Json)
            .parse()
            .unwrap();
        let expected = serde_json::json!({
            "job_id": "daily", "currency": "EUR", "as_of": null,
            "rows": [
                {"rank": 1, "counterparty_id": "=1+1", "total_exposure": "-0.05"},
                {"rank": 2, "counterparty_id": "C,2", "total_exposure": null},
            ],
            "included_banks": ["bank-01"], "absent_banks": ["bank-02"], "stale_banks": [],
        });
        assert_eq!(json, expected);
    }
}
