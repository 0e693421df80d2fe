//! The currency and the as-of time that the rows of a bank's file state.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::tz::Offset;

use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::table::{Column, ColumnType};

pub(crate) const CURRENCY_COLUMN: Column = Column {
    aliases: &[
        "ccy",
        "currency_code",
        "ccy_code",
        "exposure_currency",
        "exposure_ccy",
        "reporting_currency",
    ],
    ..Column::new_optional("currency", ColumnType::Text)
};

pub(crate) const AS_OF_COLUMN: Column = Column {
    aliases: &[
        "as_of_date",
        "as_of_time",
        "as_at",
        "as_at_date",
        "reporting_date",
        "report_date",
        "reference_date",
        "business_date",
        "cob_date",
        "position_date",
        "snapshot_date",
    ],
    ..Column::new_optional("as_of", ColumnType::Text)
};

/// `01/02/2027` has two readings. It contradicts a job only if both do.
const DATE_FORMATS: [&str; 13] = [
    "%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%d.%m.%y", "%d/%m/%Y", "%m/%d/%Y", "%d/%m/%y", "%m/%d/%y",
    "%d-%m-%Y", "%d-%b-%Y", "%d-%b-%y", "%d %b %Y", "%d%b%Y",
];
const TIME_FORMATS: [&str; 5] = ["", " %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p"];

/// The first line that has a value, and its text.
type FirstValue = Option<(usize, String)>;

/// The one currency and the one as-of time of a file. Empty cells state nothing.
#[derive(Default)]
pub(crate) struct Qualifiers {
    currency: FirstValue,
    as_of: FirstValue,
}

impl Qualifiers {
    /// Refuses a row that contradicts an earlier one.
    #[inline]
    pub(crate) fn add_row(
        &mut self,
        line: usize,
        currency: &str,
        as_of: &str,
    ) -> Result<(), FileErrorKind> {
        if !currency.is_empty() {
            merge_value(
                &mut self.currency,
                &CURRENCY_COLUMN,
                line,
                currency,
                str::eq_ignore_ascii_case,
            )?;
        }
        if !as_of.is_empty() {
            merge_value(
                &mut self.as_of,
                &AS_OF_COLUMN,
                line,
                as_of,
                |first, other| {
                    first == other
                        || matches!((&parse_times(first)[..], &parse_times(other)[..]), ([first], [other]) if first == other)
                },
            )?;
        }
        Ok(())
    }

    /// Refuses a file that contradicts the `currency` or the `as_of` time of its job.
    pub(crate) fn check_job(
        &self,
        currency: Option<&str>,
        as_of: Option<Timestamp>,
    ) -> Result<(), LineError> {
        let build_error = |column: &Column, (line, text): &(usize, String), expected| {
            FileErrorKind::ContradictsJob {
                column: column.name,
                text: truncate_cell(text),
                expected,
            }
            .attach_line(*line)
        };
        if let Some((value, expected)) = self.currency.as_ref().zip(currency)
            && !value.1.eq_ignore_ascii_case(expected)
        {
            return Err(build_error(&CURRENCY_COLUMN, value, expected.to_owned()));
        }
        if let Some((value, expected)) = self.as_of.as_ref().zip(as_of)
            && !parse_times(&value.1)
                .iter()
                .any(|time| time.contains_time(expected))
        {
            return Err(build_error(
                &AS_OF_COLUMN,
                value,
                format!("{expected:.0} or its date"),
            ));
        }
        Ok(())
    }
}

fn merge_value(
    first_value: &mut FirstValue,
    column: &Column,
    line: usize,
    text: &str,
    are_equal: impl Fn(&str, &str) -> bool,
) -> Result<(), FileErrorKind> {
    let (first_line, first_text) = first_value.get_or_insert_with(|| (line, text.to_owned()));
    if are_equal(first_text, text) {
        return Ok(());
    }
    Err(FileErrorKind::MixedValues {
        column: column.name,
        text: truncate_cell(text).into(),
        first_text: truncate_cell(first_text).into(),
        first_line: *first_line,
    })
}

/// A day or a second, in UTC.
#[derive(PartialEq)]
enum StatedTime {
    Day(Date),
    Second(i64),
}

impl StatedTime {
    /// Spreadsheets and data frames write a date as its midnight.
    fn from_civil_time(time: DateTime) -> Option<Self> {
        if time.time() == Time::midnight() {
            return Some(Self::Day(time.date()));
        }
        Some(Self::Second(
            Offset::UTC.to_timestamp(time).ok()?.as_second(),
        ))
    }

    fn contains_time(&self, time: Timestamp) -> bool {
        match *self {
            Self::Day(date) => date == Offset::UTC.to_datetime(time).date(),
            Self::Second(second) => second == time.as_second(),
        }
    }
}

/// Returns every reading of `text`. A time without an offset is in UTC.
fn parse_times(text: &str) -> Vec<StatedTime> {
    if let Ok(time) = text.parse::<Timestamp>() {
        return vec![StatedTime::Second(time.as_second())];
    }
    let text = text.strip_suffix(" UTC").unwrap_or(text);
    if let Ok(time) = text.parse() {
        return Vec::from_iter(StatedTime::from_civil_time(time));
    }
    let formats = DATE_FORMATS
        .iter()
        .flat_map(|date| TIME_FORMATS.map(|time| [date, time].concat()));
    let times = formats.filter_map(|format| DateTime::strptime(format, text).ok());
    // `%Y` also matches a year of two digits.
    let mut times = Vec::from_iter(
        times
            .filter(|time| time.year() >= 1000)
            .filter_map(StatedTime::from_civil_time),
    );
    times.dedup();
    times
}
