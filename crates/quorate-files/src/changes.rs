//! The entries, exits and moves between two reports of a series.

mod amendment;

use foldhash::HashMap;
use quorate_circuit::report::normalize_id;
use serde::Serialize;

use self::amendment::{Attribution, attribute_changes};
pub use self::amendment::{ChangeCause, ReportScope};
use crate::amount::format_amount;
use crate::csv_columns::CsvColumns;
use crate::output::{escape_formula, escape_terminal_text};
use crate::report::{OutputFormat, Report, ReportRow};

const COLUMN_NAMES: [&str; 7] = [
    "rank",
    "counterparty_id",
    "total_exposure",
    "change",
    "previous_rank",
    "previous_total_exposure",
    "difference",
];

/// A row that differs between two reports. Amounts are decimals, or null if a report lacks the total.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct RowChange {
    /// The position in the report, or null if that lacks the row.
    pub rank: Option<usize>,
    /// The ID of the counterparty or group.
    pub counterparty_id: String,
    /// The total in the report.
    pub total_exposure: Option<String>,
    /// `entry`, `exit`, or `move` for another rank or total. A row that an amendment includes or
    /// excludes is `added` or `removed`.
    #[schema(value_type = String, pattern = "^(entry|exit|move|added|removed)$")]
    pub change: &'static str,
    /// The position in the previous report, or null if that lacks the row.
    pub previous_rank: Option<usize>,
    /// The total in the previous report.
    pub previous_total_exposure: Option<String>,
    /// The total minus the previous total.
    pub difference: Option<String>,
    /// The name from the counterparty list.
    pub name: String,
    /// The stale banks whose inputs lack the row, in the later report that has it.
    pub missing_banks: Vec<String>,
    /// The part of an amendment that affects the row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<ChangeCause>,
}

impl RowChange {
    fn format_cells(&self) -> [String; 7] {
        let format_rank = |rank: Option<usize>| rank.map(|rank| rank.to_string());
        [
            format_rank(self.rank),
            Some(self.counterparty_id.clone()),
            self.total_exposure.clone(),
            Some(self.change.to_owned()),
            format_rank(self.previous_rank),
            self.previous_total_exposure.clone(),
            self.difference.clone(),
        ]
        .map(Option::unwrap_or_default)
    }
}

/// The changes of a report since the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ReportChanges {
    /// The job, with the occurrence.
    pub job_id: String,
    /// The name of the report in its set.
    pub report: Option<String>,
    /// The ISO 4217 code of the totals.
    pub currency: Option<String>,
    /// The time that the totals refer to, in RFC 3339.
    pub as_of: Option<String>,
    /// The fewest banks with a nonzero amount in a row, if the job omits the rows with fewer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_holders: Option<usize>,
    /// The banks without an input.
    pub absent_banks: Vec<String>,
    /// The banks whose inputs were carried forward.
    pub stale_banks: Vec<String>,
    /// The banks that skipped IDs which the list lacks.
    pub skipping_banks: Vec<String>,
    /// The banks whose inputs do not record whether they did.
    pub possibly_skipping_banks: Vec<String>,
    /// The occurrence of the previous report. Without one, every row is an entry.
    pub previous_job_id: Option<String>,
    /// The absent banks of the previous report.
    pub previous_absent_banks: Vec<String>,
    /// The stale banks of the previous report.
    pub previous_stale_banks: Vec<String>,
    /// The skipping banks of the previous report.
    pub previous_skipping_banks: Vec<String>,
    /// The possibly skipping banks of the previous report.
    pub previous_possibly_skipping_banks: Vec<String>,
    /// The banks whose inputs an earlier release floored per group, beside others.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub group_floor_banks: Vec<String>,
    /// The same for the previous report.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub previous_group_floor_banks: Vec<String>,
    /// The rows of the report by rank, then the others by previous rank.
    pub rows: Vec<RowChange>,
}

/// A report and its predecessor in a series.
#[derive(Clone, Debug)]
pub struct ReportComparison {
    /// The later report.
    pub current: Report,
    /// The earlier report, if there is one.
    pub previous: Option<Report>,
    /// By the normalized ID of a row.
    attributions: HashMap<String, Attribution>,
}

impl ReportComparison {
    /// Compares two reports with the same definition.
    pub fn new(current: Report, previous: Option<Report>) -> Self {
        Self {
            current,
            previous,
            attributions: HashMap::default(),
        }
    }

    /// Gives a cause to the changes that the `scopes` of the current and the previous report explain.
    pub fn attribute_amendment(&mut self, scopes: &[ReportScope<'_>; 2]) {
        if let Some(previous) = &self.previous {
            self.attributions = attribute_changes([&self.current, previous], scopes);
        }
    }

    /// Returns the JSON form.
    pub fn compute_changes(&self) -> ReportChanges {
        let (current, previous) = (&self.current, self.previous.as_ref());
        let list_previous_banks = |get_banks: fn(&Report) -> &Vec<String>| {
            previous.map(get_banks).cloned().unwrap_or_default()
        };
        ReportChanges {
            job_id: current.job_id.clone(),
            report: current.report.clone(),
            currency: current.currency.clone(),
            as_of: current.as_of.clone(),
            min_holders: current.min_holders,
            absent_banks: current.absent_banks.clone(),
            stale_banks: current.stale_banks.clone(),
            previous_job_id: previous.map(|report| report.job_id.clone()),
            skipping_banks: current.skipping_banks.clone(),
            possibly_skipping_banks: current.possibly_skipping_banks.clone(),
            group_floor_banks: current.group_floor_banks.clone(),
            previous_absent_banks: list_previous_banks(|report| &report.absent_banks),
            previous_stale_banks: list_previous_banks(|report| &report.stale_banks),
            previous_skipping_banks: list_previous_banks(|report| &report.skipping_banks),
            previous_possibly_skipping_banks: list_previous_banks(|report| {
                &report.possibly_skipping_banks
            }),
            previous_group_floor_banks: list_previous_banks(|report| &report.group_floor_banks),
            rows: Vec::from_iter(self.compare_rows().into_iter().map(|(_, change)| change)),
        }
    }

    /// Returns the changes in `format`, ending in a line break.
    pub fn render_text(&self, format: OutputFormat) -> String {
        match format {
            OutputFormat::Table => self.render_table(),
            OutputFormat::Csv => self.render_csv(&CsvColumns::default()),
            OutputFormat::Json => {
                serde_json::to_string_pretty(&self.compute_changes()).expect("changes have no maps")
                    + "\n"
            }
        }
    }

    /// Returns the CSV form with the optional `columns`.
    pub fn render_csv(&self, columns: &CsvColumns) -> String {
        let changes = self.compare_rows();
        let rows = changes.iter().map(|(row, change)| {
            let mut cells = change.format_cells().map(Into::into);
            cells[1] = escape_formula(&row.counterparty_id);
            (*row, change.cause, cells)
        });
        columns.write_rows((&self.current, self.previous.as_ref()), COLUMN_NAMES, rows)
    }

    /// Returns the notes of both reports.
    pub fn list_notes(&self) -> Vec<String> {
        let previous_notes =
            (self.previous.as_ref()).map_or(vec!["job: none".to_owned()], Report::list_notes);
        let mut notes = self.current.list_notes();
        notes.extend(previous_notes.iter().map(|note| format!("previous {note}")));
        notes
    }

    /// Returns each change with the row of the latest report that has its ID.
    fn compare_rows(&self) -> Vec<(&ReportRow, RowChange)> {
        let previous_rows = self.previous.iter().flat_map(|report| &report.rows);
        let mut unmatched: HashMap<_, _> = previous_rows
            .map(|row| (normalize_id(&row.counterparty_id), row))
            .collect();
        let mut pairs = Vec::from_iter((self.current.rows.iter()).map(|row| {
            (
                Some(row),
                unmatched.remove(&normalize_id(&row.counterparty_id)),
            )
        }));
        let mut exits = Vec::from_iter(unmatched.into_values());
        exits.sort_by_key(|row| row.rank);
        pairs.extend(exits.into_iter().map(|row| (None, Some(row))));
        Vec::from_iter(
            pairs.into_iter().filter_map(|(current, previous)| {
                compare_row(current, previous, &self.attributions)
            }),
        )
    }

    fn render_table(&self) -> String {
        let changes = self.compute_changes().rows;
        let has_causes = changes.iter().any(|change| change.cause.is_some());
        let last_names = [if has_causes { "cause" } else { "" }, "name"];
        let header = (
            COLUMN_NAMES.map(str::to_owned),
            last_names.map(str::to_owned),
        );
        let rows = std::iter::once(header).chain(changes.into_iter().map(|change| {
            let cause = change.cause.map(|cause| cause.to_string());
            (
                change.format_cells(),
                [cause.unwrap_or_default(), change.name],
            )
        }));
        let rows = rows.map(|(cells, last_cells)| -> [String; 9] {
            let cells = [&cells[..], &last_cells].concat();
            std::array::from_fn(|column| escape_terminal_text(&cells[column]))
        });
        let mut table = crate::align_columns(&Vec::from_iter(rows), &[0, 2, 4, 5, 6], usize::MAX);
        table.extend((self.list_notes().iter()).map(|note| escape_terminal_text(note) + "\n"));
        table
    }
}

fn compare_row<'a>(
    current: Option<&'a ReportRow>,
    previous: Option<&'a ReportRow>,
    attributions: &HashMap<String, Attribution>,
) -> Option<(&'a ReportRow, RowChange)> {
    let [rank, previous_rank] = [current, previous].map(|row| Some(row?.rank));
    let [total, previous_total] = [current, previous].map(|row| row?.total_exposure);
    let row = current.or(previous)?;
    let attribution = attributions.get(&*normalize_id(&row.counterparty_id));
    let is_excluded = attribution.is_some_and(|attribution| attribution.is_excluded);
    let change = match (rank, previous_rank) {
        (_, None) if is_excluded => "added",
        (None, _) if is_excluded => "removed",
        (_, None) => "entry",
        (None, _) => "exit",
        _ if (rank, total) == (previous_rank, previous_total) => return None,
        _ => "move",
    };
    let change = RowChange {
        rank,
        counterparty_id: row.counterparty_id.clone(),
        total_exposure: total.map(format_amount),
        change,
        previous_rank,
        previous_total_exposure: previous_total.map(format_amount),
        difference: (total.zip(previous_total))
            .map(|(total, previous)| format_amount(total - previous)),
        name: row.name.clone(),
        missing_banks: row.missing_banks.clone(),
        cause: attribution.map(|attribution| attribution.cause),
    };
    Some((row, change))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(job_id: &str, rows: &[(&str, Option<i128>)]) -> Report {
        let rows = rows
            .iter()
            .zip(1..)
            .map(|(&(id, total_exposure), rank)| ReportRow {
                rank,
                counterparty_id: id.to_owned(),
                total_exposure,
                ..ReportRow::default()
            });
        Report {
            job_id: job_id.to_owned(),
            rows: rows.collect(),
            ..Report::default()
        }
    }

    #[test]
    fn the_json_form_names_the_banks_with_floored_groups() {
        let mut report = build_report("s@1", &[]);
        report.group_floor_banks = vec!["bank-02".to_owned()];
        let comparison = ReportComparison::new(report.clone(), Some(report));
        let changes = serde_json::to_value(comparison.compute_changes()).unwrap();
        assert_eq!(changes["group_floor_banks"][0], "bank-02");
        assert_eq!(changes["previous_group_floor_banks"][0], "bank-02");
    }

    #[test]
    fn unchanged_rows_are_omitted_and_exits_come_last() {
        let comparison = ReportComparison::new(
            build_report("s@2", &[("A", Some(9)), ("B", Some(5)), ("D", Some(4))]),
            Some(build_report(
                "s@1",
                &[("A", Some(9)), ("B", Some(7)), ("=C", Some(-1))],
            )),
        );
        let expected = "\n2,B,0.05,move,2,0.07,-0.02\n3,D,0.04,entry,,,\n,'=C,,exit,3,-0.01,\n";
        assert_eq!(
            comparison.render_text(OutputFormat::Csv),
            COLUMN_NAMES.join(",") + expected
        );
    }

    #[test]
    fn reports_without_totals_are_compared_by_rank() {
        let comparison = ReportComparison::new(
            build_report("s@2", &[("A", None), ("C\x1b", None), ("B", None)]),
            Some(build_report(
                "s@1",
                &[("A", None), ("B", None), ("C\x1b", None)],
            )),
        );
        let expected = concat!(
            "rank  counterparty_id  total_exposure  change  previous_rank  previous_total_exposure  difference  name\n",
            "   2  C                                move                3\n",
            "   3  B                                move                2\n",
            "job: s@2\nprevious job: s@1\n",
        );
        assert_eq!(comparison.render_text(OutputFormat::Table), expected);
    }
}
