//! The optional columns of a report's CSV form.

use std::borrow::Cow;
use std::str::FromStr;

use serde::Deserialize;

use crate::amount::format_amount;
use crate::changes::ChangeCause;
use crate::output::{escape_formula, write_csv};
use crate::report::{Report, ReportRow};

const NAMED_COLUMNS: [(&str, CsvColumn); 19] = [
    ("name", CsvColumn::Name),
    ("limit", CsvColumn::Limit),
    ("job_id", CsvColumn::JobId),
    ("report", CsvColumn::Report),
    ("as_of", CsvColumn::AsOf),
    ("currency", CsvColumn::Currency),
    ("absent_banks", CsvColumn::AbsentBanks),
    ("stale_banks", CsvColumn::StaleBanks),
    ("missing_banks", CsvColumn::MissingBanks),
    ("group_floor_banks", CsvColumn::GroupFloorBanks),
    ("skipping_banks", CsvColumn::SkippingBanks),
    ("possibly_skipping_banks", CsvColumn::PossiblySkippingBanks),
    ("cause", CsvColumn::Cause),
    ("previous_job_id", CsvColumn::PreviousJobId),
    ("previous_absent_banks", CsvColumn::PreviousAbsentBanks),
    ("previous_stale_banks", CsvColumn::PreviousStaleBanks),
    (
        "previous_group_floor_banks",
        CsvColumn::PreviousGroupFloorBanks,
    ),
    ("previous_skipping_banks", CsvColumn::PreviousSkippingBanks),
    (
        "previous_possibly_skipping_banks",
        CsvColumn::PreviousPossiblySkippingBanks,
    ),
];

/// An optional column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CsvColumn {
    /// The name of the counterparty.
    Name,
    /// Its limit. A report with limits always has this column.
    Limit,
    /// The job, with the occurrence.
    JobId,
    /// The name of the report in its set.
    Report,
    /// The time that the totals refer to.
    AsOf,
    /// The ISO 4217 code of the totals.
    Currency,
    /// The banks without an input, separated by spaces.
    AbsentBanks,
    /// The banks with a carried input, separated by spaces.
    StaleBanks,
    /// The stale banks whose inputs lack the row. A report with such a row always has this column.
    MissingBanks,
    /// [`Report::group_floor_banks`], separated by spaces.
    GroupFloorBanks,
    /// [`Report::skipping_banks`], separated by spaces. A report with such a bank always has this column.
    SkippingBanks,
    /// [`Report::possibly_skipping_banks`], separated by spaces.
    PossiblySkippingBanks,
    /// The [`ChangeCause`] of a change. Changes with one always have this column.
    Cause,
    /// [`Self::JobId`] of the report that changes are compared with.
    PreviousJobId,
    /// [`Self::AbsentBanks`] of the report that changes are compared with.
    PreviousAbsentBanks,
    /// [`Self::StaleBanks`] of the report that changes are compared with.
    PreviousStaleBanks,
    /// [`Self::GroupFloorBanks`] of the report that changes are compared with.
    PreviousGroupFloorBanks,
    /// [`Self::SkippingBanks`] of the report that changes are compared with.
    PreviousSkippingBanks,
    /// [`Self::PossiblySkippingBanks`] of the report that changes are compared with.
    PreviousPossiblySkippingBanks,
}

impl CsvColumn {
    fn get_name(self) -> &'static str {
        NAMED_COLUMNS[self as usize].0
    }

    fn format_cell(
        self,
        (report, previous): (&Report, Option<&Report>),
        row: &ReportRow,
        cause: Option<ChangeCause>,
    ) -> String {
        let format_previous = |column: Self| {
            let cell = previous.map(|report| column.format_cell((report, None), row, cause));
            cell.unwrap_or_default()
        };
        let text = match self {
            Self::PreviousJobId => return format_previous(Self::JobId),
            Self::PreviousAbsentBanks => return format_previous(Self::AbsentBanks),
            Self::PreviousStaleBanks => return format_previous(Self::StaleBanks),
            Self::PreviousGroupFloorBanks => return format_previous(Self::GroupFloorBanks),
            Self::PreviousSkippingBanks => return format_previous(Self::SkippingBanks),
            Self::PreviousPossiblySkippingBanks => {
                return format_previous(Self::PossiblySkippingBanks);
            }
            Self::Limit => return row.limit.map(format_amount).unwrap_or_default(),
            Self::Cause => return cause.map(|cause| cause.to_string()).unwrap_or_default(),
            Self::SkippingBanks => &report.skipping_banks.join(" "),
            Self::PossiblySkippingBanks => &report.possibly_skipping_banks.join(" "),
            Self::Name => &row.name,
            Self::MissingBanks => &row.missing_banks.join(" "),
            Self::GroupFloorBanks => &report.group_floor_banks.join(" "),
            Self::JobId => &report.job_id,
            Self::Report => report.report.as_deref().unwrap_or_default(),
            Self::AsOf => report.as_of.as_deref().unwrap_or_default(),
            Self::Currency => report.currency.as_deref().unwrap_or_default(),
            Self::AbsentBanks => &report.absent_banks.join(" "),
            Self::StaleBanks => &report.stale_banks.join(" "),
        };
        escape_formula(text).into_owned()
    }
}

/// Distinct optional columns in output order. The text form is their names, separated by commas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct CsvColumns(Vec<CsvColumn>);

/// A name that is not a [`CsvColumn`].
#[derive(Debug, thiserror::Error)]
#[error("unknown column {0:?}, expected one of {names}", names = NAMED_COLUMNS.map(|(name, _)| name).join(", "))]
pub struct UnknownColumnError(String);

impl CsvColumns {
    /// Appends `column` unless it is present.
    pub fn add_column(&mut self, column: CsvColumn) {
        if !self.0.contains(&column) {
            self.0.push(column);
        }
    }

    /// Appends the columns that name a bank of the `previous` report, and then also that report's job.
    pub fn add_previous_notes(&mut self, previous: &Report) {
        for (column, banks) in [
            (CsvColumn::PreviousAbsentBanks, &previous.absent_banks),
            (CsvColumn::PreviousStaleBanks, &previous.stale_banks),
            (
                CsvColumn::PreviousGroupFloorBanks,
                &previous.group_floor_banks,
            ),
            (CsvColumn::PreviousSkippingBanks, &previous.skipping_banks),
            (
                CsvColumn::PreviousPossiblySkippingBanks,
                &previous.possibly_skipping_banks,
            ),
        ] {
            if !banks.is_empty() {
                self.add_column(CsvColumn::PreviousJobId);
                self.add_column(column);
            }
        }
    }

    /// Writes `header` and the cells of `rows`, each followed by these columns.
    pub(crate) fn write_rows<'a, const N: usize>(
        &self,
        (report, previous): (&Report, Option<&Report>),
        header: [&str; N],
        rows: impl Iterator<Item = (&'a ReportRow, Option<ChangeCause>, [Cow<'a, str>; N])> + Clone,
    ) -> String {
        let mut columns = self.clone();
        if rows.clone().any(|(row, ..)| !row.missing_banks.is_empty()) {
            columns.add_column(CsvColumn::MissingBanks);
        }
        if !report.skipping_banks.is_empty() {
            columns.add_column(CsvColumn::SkippingBanks);
        }
        if rows.clone().any(|(_, cause, _)| cause.is_some()) {
            columns.add_column(CsvColumn::Cause);
        }
        let mut columns = columns.0;
        if !columns.contains(&CsvColumn::Limit) && rows.clone().any(|(row, ..)| row.limit.is_some())
        {
            columns.insert(0, CsvColumn::Limit);
        }
        let names = columns.iter().map(|column| column.get_name());
        let rows = rows.map(|(row, cause, cells)| {
            let format_cell =
                move |column: &CsvColumn| column.format_cell((report, previous), row, cause).into();
            cells.into_iter().chain(columns.iter().map(format_cell))
        });
        write_csv(&Vec::from_iter(header.into_iter().chain(names)), rows)
    }
}

impl FromStr for CsvColumns {
    type Err = UnknownColumnError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut columns = Self::default();
        for name in text.split(',').map(str::trim) {
            let entry = NAMED_COLUMNS.iter().find(|entry| entry.0 == name);
            columns.add_column(entry.ok_or_else(|| UnknownColumnError(name.to_owned()))?.1);
        }
        Ok(columns)
    }
}

impl TryFrom<String> for CsvColumns {
    type Error = UnknownColumnError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_selects_its_column_once() {
        for (name, column) in NAMED_COLUMNS {
            assert_eq!(column.get_name(), name);
            let columns: CsvColumns = format!("{name}, {name}").parse().unwrap();
            assert_eq!(columns.0, [column]);
        }
        assert!("name,".parse::<CsvColumns>().is_err());
    }
}
