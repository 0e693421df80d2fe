//! Generates report sets, and computes their reports with a plain sort.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quorate_circuit::report::ReportSet;
use quorate_client::{
    Client, ClientError, Environment, JobId, JobOptions, JobParameters, JobResult,
};
use quorate_files::format_amount;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The ID and the total of each row of a report.
pub type Rows = Vec<(String, Option<i128>)>;

/// A set whose reports have in turn limits, groups of 4 rows, and a tenth of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratedSet {
    /// The number of reports, at most 30 and 3 per counterparty, plus 2.
    pub report_count: usize,
    /// The number of amounts per bank.
    pub counterparty_count: usize,
    /// The largest number of rows of each report.
    pub top_count: usize,
}

/// What the column of one report says about one counterparty.
enum Cell {
    Limit(i128),
    Group(usize),
    IsSelected(bool),
}

impl GeneratedSet {
    /// Yields the names of the reports.
    pub fn iter_names(self) -> impl Iterator<Item = String> {
        (0..self.report_count).map(|report| format!("r{report}"))
    }

    /// Returns the counterparty list as CSV, with one column per report.
    pub fn format_list(self) -> String {
        let mut text = format!(
            "counterparty_id,name,{}\n",
            Vec::from_iter(self.iter_names()).join(",")
        );
        for row in 0..self.counterparty_count {
            let cells = (0..self.report_count).map(|report| match self.get_cell(report, row) {
                Cell::Limit(limit) => format_amount(limit),
                Cell::Group(group) => format!("G{group}"),
                Cell::IsSelected(is_selected) => is_selected.to_string(),
            });
            text += &format!(
                "{},Counterparty {},{}\n",
                format_id(row),
                row + 1,
                Vec::from_iter(cells).join(",")
            );
        }
        text
    }

    /// Returns the TOML file of the set.
    pub fn format_definitions(self) -> String {
        let format_report = |(report, name)| {
            let option = match self.get_cell(report, 0) {
                Cell::Limit(_) => format!("above = '{name}'"),
                Cell::Group(_) => format!("group_by = '{name}'"),
                Cell::IsSelected(_) => format!("where = {{ {name} = 'true' }}"),
            };
            format!(
                "[[report]]\nname = '{name}'\ntop = {}\n{option}\n",
                self.top_count
            )
        };
        self.iter_names().enumerate().map(format_report).collect()
    }

    /// Returns the parameters of the job `id`.
    pub fn build_parameters(self, id: JobId) -> Result<JobParameters, ClientError> {
        let mut options = JobOptions {
            reports: Some(self.format_definitions()),
            ..JobOptions::default()
        };
        let list = options.parse_list("list", self.format_list().as_bytes())?;
        options.build_report(id, list)
    }

    /// Returns the rows of each report, for the `amounts` of each included bank.
    pub fn compute_reports(self, amounts: &[Vec<i64>]) -> Vec<Rows> {
        let sum_row = |row: usize| (row, amounts.iter().map(|bank| bank[row]).sum());
        self.rank_totals(&Vec::from_iter((0..self.counterparty_count).map(sum_row)))
    }

    /// Returns the digest that [`fetch_reports`] gives for correct reports. `totals` has each row of
    /// the job's list, with its index in [`Self::format_list`].
    pub fn compute_output(self, totals: &[(usize, i64)]) -> Digest {
        compute_digest(&self.rank_totals(totals))
    }

    fn rank_totals(self, totals: &[(usize, i64)]) -> Vec<Rows> {
        (0..self.report_count)
            .map(|report| self.compute_rows(report, totals))
            .collect()
    }

    fn compute_rows(self, report: usize, totals: &[(usize, i64)]) -> Rows {
        let (mut rows, mut groups) = (Vec::new(), BTreeMap::new());
        for &(row, total) in totals {
            let total = i128::from(total);
            match self.get_cell(report, row) {
                Cell::Limit(limit) if total > limit => rows.push((format_id(row), total, limit)),
                Cell::IsSelected(true) => rows.push((format_id(row), total, 0)),
                Cell::Group(group) => {
                    let index = *groups.entry(group).or_insert_with(|| {
                        rows.push((format!("G{group}"), 0, 0));
                        rows.len() - 1
                    });
                    rows[index].1 += total;
                }
                _ => {}
            }
        }
        rows.sort_by_key(|(_, total, limit)| Reverse(total - limit));
        (rows.into_iter().take(self.top_count))
            .map(|(id, total, _)| (id, Some(total)))
            .collect()
    }

    fn get_cell(self, report: usize, row: usize) -> Cell {
        // A prime above the length of any list, so that multiplying by it permutes the rows.
        const PRIME: usize = 1_000_003;
        let variant = report / 3;
        let position = (0..=variant).fold(row, |position, _| {
            (position * PRIME + 1) % self.counterparty_count
        });
        match report % 3 {
            0 => Cell::Limit(position as i128 * 1_234_567),
            1 => Cell::Group(position / 4),
            _ => Cell::IsSelected(row % 10 == variant),
        }
    }
}

/// Waits for every report of the job `id`. Returns one of them, and the digest of the rows of all.
/// Reports of different plans give a digest that no inputs have.
pub async fn fetch_reports<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    set: &ReportSet,
    deadline: Timestamp,
) -> Result<(JobResult, Digest), ClientError> {
    let mut results = Vec::new();
    for report in &set.reports {
        results.push(
            client
                .get_named_result(id, Some(&report.name), true, deadline)
                .await?,
        );
    }
    let mut reports = Vec::new();
    for result in results
        .iter()
        .filter(|result| result.certificate.plan == results[0].certificate.plan)
    {
        let rows = result.to_report()?.rows.into_iter();
        reports.push(
            rows.map(|row| (row.counterparty_id, row.total_exposure))
                .collect(),
        );
    }
    Ok((results.swap_remove(0), compute_digest(&reports)))
}

fn format_id(row: usize) -> String {
    format!("CP{:07}", row + 1)
}

fn compute_digest(reports: &[Rows]) -> Digest {
    Digest::from_value("quorate-sim report set", &reports)
}
