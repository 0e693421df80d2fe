//! The options of a bank's input as users write them, for the command line, the HTTP API and Python.

use serde::Deserialize;

use crate::amount::{format_amount, parse_total};
use crate::error::{FileErrorKind, truncate_cell};
use crate::exposures::InputSubjects;
use crate::scale::Scale;
use crate::table::{Column, matches_column};

/// How a bank's input is read and checked. The names are those of `quorate input submit`.
#[derive(Clone, Default, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct InputOptions {
    /// The sheet of a workbook. The other sheets are not examined.
    pub sheet: Option<String>,
    /// The file's own headings, as in `counterparty_id=LEI,exposure=EAD`. An empty heading, as in
    /// `currency=`, ignores an optional column.
    pub column: Option<String>,
    /// Rounds each row that has too many decimal places, half away from zero.
    pub round: bool,
    /// Multiplies each exposure by this power of ten, such as `1000`. `1` dismisses a unit that the file states.
    pub scale: Option<String>,
    /// The value that negates an exposure, such as `C`, in the column that `column` assigns to `sign`.
    pub negative: Option<String>,
    /// Reads one of this many identical copies of the rows. `1` counts every row.
    pub copies: Option<usize>,
    /// Refuses exposures with another number of data rows.
    pub expect_rows: Option<usize>,
    /// Refuses exposures whose rows have another sum, such as `-1250.75`. A match confirms that every
    /// row is an exposure. For a program with several columns, it is `NAME=AMOUNT,NAME=AMOUNT`.
    pub expect_total: Option<String>,
    /// Accepts exposures for a series although all their net amounts are zero.
    pub allow_empty: bool,
    /// Skips the IDs that are not in the job's list, up to the policy's `max_skipped_percent`.
    pub skip_unknown: bool,
    /// The name of amounts that have no heading of their own, such as a pandas Series. It is checked as a heading is.
    #[serde(skip)]
    pub amount_name: Option<String>,
    /// The names of all of a program's inputs by ID, while one of them is read.
    #[serde(skip)]
    pub input_subjects: InputSubjects,
    /// Whether the amounts are one value for the whole file. Only a column that is named after them has their sign.
    #[serde(skip)]
    pub is_scalar: bool,
}

/// The names that the option `column` can dismiss in every kind of table.
const DISMISSIBLE_NAMES: [&str; 4] = ["currency", "as_of", "scale", "sign"];

impl InputOptions {
    /// Returns the heading that the option `column` assigns to each of `columns`.
    pub(crate) fn parse_headings<const N: usize>(
        &self,
        columns: &[Column; N],
    ) -> Result<[Option<String>; N], FileErrorKind> {
        let build_error = |cause| FileErrorKind::InvalidOption("column", cause);
        let mut headings = [const { None::<String> }; N];
        let mut last_index: Option<usize> = None;
        for item in self.column.iter().flat_map(|text| text.split(',')) {
            let assignment = item.split_once('=');
            if let (None, Some(index)) = (assignment, last_index) {
                // The comma is part of the previous heading.
                headings[index].get_or_insert_default().extend([",", item]);
                continue;
            }
            last_index = assignment.and_then(|(name, _)| {
                (columns.iter()).position(|column| matches_column(name, column.name))
            });
            if last_index.is_none()
                && assignment.is_some_and(|(name, heading)| is_dismissal(name, heading))
            {
                continue;
            }
            let Some((index, (_, heading))) = last_index.zip(assignment) else {
                return Err(build_error(format!(
                    "{:?} is not NAME=HEADING with one of the names {}",
                    truncate_cell(item),
                    columns.each_ref().map(|column| column.name).join(", ")
                )));
            };
            let name = columns[index].name;
            if heading.trim().is_empty() && columns[index].is_required {
                return Err(build_error(format!(
                    "{name} is required and needs a heading"
                )));
            }
            // Beside an assigned column of scales or signs, an empty heading dismisses the others.
            let is_combinable = matches!(name, "scale" | "sign");
            match (headings[index].as_deref(), heading.trim()) {
                (Some(_), "") if is_combinable => {}
                (Some(first), _) if !(is_combinable && first.is_empty()) => {
                    return Err(build_error(format!("{name} is assigned twice")));
                }
                (_, heading) => headings[index] = Some(heading.to_owned()),
            }
        }
        Ok(headings)
    }

    /// Returns the heading that the option `column` assigns to `name`. It is empty only if no other is.
    pub(crate) fn find_heading(&self, name: &str) -> Option<String> {
        self.iter_headings(name).max()
    }

    /// Lets the option `column` assign `heading` to `name`, in place of another that is not empty.
    pub(crate) fn replace_heading(&mut self, name: &str, heading: &str) {
        let assignments = split_assignments(self.column.as_deref()).into_iter();
        let items = assignments.map(|(other, value)| {
            match matches_column(other, name) && !value.trim().is_empty() {
                true => format!("{other}={heading}"),
                false => format!("{other}={value}"),
            }
        });
        self.column = Some(Vec::from_iter(items).join(","));
    }

    /// Returns whether the option `column` assigns the empty heading to `name`.
    pub(crate) fn is_dismissed(&self, name: &str) -> bool {
        self.iter_headings(name).any(|heading| heading.is_empty())
    }

    fn iter_headings(&self, name: &str) -> impl Iterator<Item = String> {
        (split_assignments(self.column.as_deref()).into_iter())
            .filter(move |(other, _)| matches_column(other, name))
            .map(|(_, heading)| heading.trim().to_owned())
    }

    /// Refuses the options that select a sheet or a heading, for an input without a header.
    pub(crate) fn refuse_headings(&self) -> Result<(), FileErrorKind> {
        self.refuse_sheet()?;
        let assignments = split_assignments(self.column.as_deref());
        if (assignments.iter()).all(|(name, heading)| is_dismissal(name, heading)) {
            return Ok(());
        }
        let cause = "the input has no header".to_owned();
        Err(FileErrorKind::InvalidOption("column", cause))
    }

    /// Returns the option `scale`.
    pub(crate) fn parse_scale(&self) -> Result<Option<Scale>, FileErrorKind> {
        let parse_text = |text| {
            Scale::parse_text(text).ok_or_else(|| {
                let cause = format!(
                    "{:?} is not 0.01 or a power of ten from 1 to 1000000000, written like 1000",
                    truncate_cell(text)
                );
                FileErrorKind::InvalidOption("scale", cause)
            })
        };
        self.scale.as_deref().map(parse_text).transpose()
    }

    /// Returns whether a control total decides if the rows were read correctly, in place of the
    /// evidence in the file. A row count does not, since that of an export includes its subtotals.
    /// Neither does a total of 0, since every multiple of the rows has it.
    pub(crate) fn has_control_total(&self) -> bool {
        (self.expect_total.as_deref()).is_some_and(|text| parse_total(text) != Ok(0))
    }

    /// Compares the row count and the total of a file with the expected ones.
    pub(crate) fn check_control_totals(
        &self,
        row_count: usize,
        total_hundredths: i128,
    ) -> Result<(), FileErrorKind> {
        if let Some(expected) = self.expect_rows.filter(|&count| count != row_count) {
            return Err(FileErrorKind::UnexpectedRowCount {
                actual: row_count,
                expected,
            });
        }
        match self.expect_total.as_deref().map(parse_total) {
            Some(Err(cause)) => Err(FileErrorKind::InvalidOption(
                "expect-total",
                format!("the amount {cause}"),
            )),
            Some(Ok(expected)) if expected != total_hundredths => {
                Err(FileErrorKind::UnexpectedTotal {
                    actual: format_amount(total_hundredths),
                    expected: format_amount(expected),
                })
            }
            _ => Ok(()),
        }
    }

    /// Refuses the option `sheet`, for an input that is not a workbook.
    pub(crate) fn refuse_sheet(&self) -> Result<(), FileErrorKind> {
        match self.sheet {
            Some(_) => Err(FileErrorKind::InvalidOption(
                "sheet",
                "the input is not a workbook".to_owned(),
            )),
            None => Ok(()),
        }
    }

    /// Refuses the options of exposures, for the input of a program, which declares its own elements.
    pub(crate) fn refuse_report_options(&self) -> Result<(), FileErrorKind> {
        let options = [
            ("expect-rows", self.expect_rows.is_some()),
            ("expect-total", self.expect_total.is_some()),
            ("skip-unknown", self.skip_unknown),
            (
                "scale",
                self.parse_scale()?.is_some_and(|scale| scale != Scale::ONE),
            ),
            ("negative", self.negative.is_some()),
            ("copies", self.copies.is_some()),
        ];
        let Some((name, _)) = options.into_iter().find(|&(_, is_set)| is_set) else {
            return Ok(());
        };
        Err(FileErrorKind::InvalidOption(
            name,
            "it applies only to amounts by ID".to_owned(),
        ))
    }
}

fn is_dismissal(name: &str, heading: &str) -> bool {
    heading.trim().is_empty() && (DISMISSIBLE_NAMES.iter()).any(|other| matches_column(name, other))
}

/// Splits `NAME=VALUE,NAME=VALUE`. A value may have commas, and the first may lack its name.
pub(crate) fn split_assignments(text: Option<&str>) -> Vec<(&str, String)> {
    let mut assignments: Vec<(&str, String)> = Vec::new();
    for item in text.iter().flat_map(|text| text.split(',')) {
        match (item.split_once('='), assignments.last_mut()) {
            (None, Some((_, value))) => value.extend([",", item]),
            (assignment, _) => {
                let (name, value) = assignment.unwrap_or(("", item));
                assignments.push((name.trim(), value.to_owned()));
            }
        }
    }
    assignments
}
