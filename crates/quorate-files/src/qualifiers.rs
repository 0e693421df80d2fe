//! The currency and the as-of time that the rows of a bank's file state.

use std::time::SystemTime;

use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::dated_titles::{DateRank, list_title_dates};
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::exposures::OtherColumn;
use crate::format_currencies::{FormatCurrencies, find_currency_code};
use crate::stated_currencies::{
    StatedCurrency, find_other_code, is_currency_of_amounts, is_currency_of_any_amounts,
    is_minor_unit, is_own_currency_heading, is_same_text, matches_currency,
};
use crate::stated_times::{StatedTime, is_timestamp, parse_days, parse_times};
use crate::table::cell::MAX_EXAMINED_BYTES;
use crate::table::{Column, ColumnType, OutsideRow, RowLocation, matches_column};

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

/// The most cells of a row above the header that are searched for dates.
const MAX_TITLE_CELL_COUNT: usize = 32;

/// The most spellings of an as-of time that are cached.
const MAX_SPELLING_COUNT: usize = 32;

/// The one value of a currency or as-of column.
#[derive(Clone, Debug)]
struct Qualifier {
    /// The heading of the column, for errors.
    name: Box<str>,
    is_currency: bool,
    /// Whether the heading is like `report_date`. Databases write a date as its midnight.
    has_date_heading: bool,
    /// The time zone, if the value is not from an as-of column. Only its date counts.
    day_zone: Option<TimeZone>,
    rank: DateRank,
    /// Where its title is, unless that is a row.
    location: Option<Box<str>>,
    /// The first line that has a value, and its text.
    first_value: Option<(usize, String)>,
    /// Other spellings of that time, which need not be parsed again.
    equal_texts: Vec<String>,
}

/// The currency and the as-of time of a file, in each of their columns. Empty cells state nothing.
#[derive(Clone, Debug)]
pub(crate) struct Qualifiers {
    columns: Vec<Qualifier>,
    /// The columns under other headings that have one date.
    dated_columns: Vec<Qualifier>,
    /// The days of each column by which the table repeats its rows.
    repeated_days: Vec<Qualifier>,
    format_currencies: FormatCurrencies,
    stated_currencies: Vec<StatedCurrency>,
    /// Whether an option has applied or dismissed the unit of a currency like `GBp`.
    is_minor_unit_accepted: bool,
}

impl Default for Qualifiers {
    fn default() -> Self {
        Self {
            columns: vec![
                Qualifier::new(CURRENCY_COLUMN.name, true),
                Qualifier::new(AS_OF_COLUMN.name, false),
            ],
            dated_columns: Vec::new(),
            repeated_days: Vec::new(),
            format_currencies: FormatCurrencies::default(),
            stated_currencies: Vec::new(),
            is_minor_unit_accepted: false,
        }
    }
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
        self.columns[0].merge_value(line, currency)?;
        self.columns[1].merge_value(line, as_of)
    }

    /// Returns the first line and the text of each currency column.
    pub(crate) fn iter_currencies(&self) -> impl Iterator<Item = &(usize, String)> {
        (self.columns.iter().filter(|column| column.is_currency))
            .filter_map(|column| column.first_value.as_ref())
    }

    /// Records that the currencies have passed the check of units.
    pub(crate) fn accept_minor_unit(&mut self) {
        self.is_minor_unit_accepted = true;
    }

    /// Takes the currencies that the heading of the amounts, titles and notes state.
    pub(crate) fn add_stated_currencies(
        &mut self,
        currencies: impl Iterator<Item = StatedCurrency>,
    ) {
        self.stated_currencies.extend(currencies);
        if self.has_general_currency() {
            self.stated_currencies.retain(|stated| !stated.is_partial);
        }
    }

    /// Returns whether a column or a text states the currency of all amounts.
    pub(crate) fn has_general_currency(&self) -> bool {
        self.iter_currencies().next().is_some()
            || (self.stated_currencies.iter()).any(|stated| !stated.is_partial)
    }

    /// Refuses a column of units with several currencies.
    pub(crate) fn check_unit_currencies(&self) -> Result<(), LineError> {
        let mut column = Qualifier::new(CURRENCY_COLUMN.name, true);
        // A symbol can stand for several codes.
        let is_code = |label: &str| {
            find_currency_code(label)
                .or(find_other_code(label))
                .is_some()
        };
        (self.stated_currencies.iter())
            .filter(|cell| cell.is_unit && is_code(&cell.labels[0]))
            .try_for_each(|cell| {
                let line = cell.line.unwrap_or_default();
                (column.merge_value(line, &cell.labels[0])).map_err(|kind| kind.attach_line(line))
            })
    }

    /// Takes the dates of a `row` above the header.
    pub(crate) fn add_title(&mut self, row: &OutsideRow) {
        if !matches!(row.location, RowLocation::AboveHeader) {
            return;
        }
        let list_texts = || Vec::from_iter(row.cells.iter().map(|(_, text)| text.as_str()));
        let mut texts = row.list_texts_with_date().unwrap_or_else(list_texts);
        texts.truncate(MAX_TITLE_CELL_COUNT);
        match texts.join(",") {
            text if text.len() <= MAX_EXAMINED_BYTES => self.add_title_text(row.line, &text, None),
            _ => (texts.iter()).for_each(|text| self.add_title_text(row.line, text, None)),
        }
    }

    /// Takes the dates of the title `text` at `line`, which is at `location` unless it is a row.
    pub(crate) fn add_title_text(&mut self, line: usize, text: &str, location: Option<Box<str>>) {
        (self.columns).extend(list_title_dates(text).into_iter().map(|date| Qualifier {
            first_value: Some((line, date.text)),
            day_zone: Some(date.zone),
            rank: date.rank,
            location: location.clone(),
            ..Qualifier::new(AS_OF_COLUMN.name, false)
        }));
    }

    /// Takes the heading of the column whose as-of times [`Self::add_row`] got.
    pub(crate) fn set_as_of_heading(&mut self, heading: &str) {
        self.columns[1].has_date_heading = is_date_heading(heading);
    }

    /// Takes the currencies in the formats of the amounts, and refuses a mix. A column overrides a symbol.
    pub(crate) fn set_format_currencies(
        &mut self,
        currencies: FormatCurrencies,
    ) -> Result<(), LineError> {
        self.format_currencies = currencies;
        if self.iter_currencies().next().is_some() {
            self.format_currencies.retain_codes();
        }
        self.format_currencies.check_uniformity()
    }

    /// Takes those of `columns` that have currencies or dates, or a heading for either, and removes the
    /// latter from `ignored_columns`. Refuses a mix of currencies or as-of times. The two flags say
    /// whether currencies and dates are searched. `headings` are those of the amounts and of the currency that
    /// [`Self::add_row`] got.
    pub(crate) fn add_other_columns(
        &mut self,
        columns: &[&OtherColumn],
        [amount_heading, currency_heading]: [&str; 2],
        [has_currencies, has_dates]: [bool; 2],
        ignored_columns: &mut Vec<String>,
    ) -> Result<(), LineError> {
        let is_own = |heading: &str| {
            is_own_currency_heading(heading, amount_heading)
                || is_currency_of_amounts(heading, amount_heading)
        };
        let has_currency = self.columns[0].first_value.is_some();
        // Every row of a bank has its reporting currency, whatever that of the amount is.
        let has_own_currency = has_currency
            && !matches_column(currency_heading, "reporting_currency")
            || (columns.iter()).any(|column| is_own(&column.heading) && column.has_currencies());
        let describes_other_numbers = |heading: &str| {
            (has_currency || has_own_currency)
                && !is_own(heading)
                && (columns.iter()).any(|column| {
                    is_currency_of_amounts(heading, &column.heading) && column.has_numbers()
                })
        };
        for column in columns {
            let heading = &column.heading;
            let find_alias =
                |kind: Column| (kind.iter_headings()).find(|name| matches_column(heading, name));
            let aliases = (
                find_alias(CURRENCY_COLUMN).filter(|_| has_currencies),
                find_alias(AS_OF_COLUMN).filter(|_| has_dates),
            );
            if aliases != (None, None) {
                ignored_columns.retain(|other| other != heading);
            }
            let mut qualifier = match aliases {
                (Some(name), _) => Qualifier::new(name, true),
                (_, Some(name)) => Qualifier::new(name, false),
                _ if describes_other_numbers(heading) => continue,
                _ if has_currencies && column.has_currencies() => {
                    Qualifier::new(column.get_name(CURRENCY_COLUMN.name), true)
                }
                _ if has_dates => {
                    let build_day = |(line, text)| Qualifier::from_day(column, line, text);
                    (self.dated_columns).extend(column.find_only_date().map(build_day));
                    let days = (column.repeated_days.iter()).map(|(line, text)| (*line, &**text));
                    self.repeated_days.extend(days.map(build_day));
                    continue;
                }
                _ => continue,
            };
            let outcome = column.iter_values().try_for_each(|(line, text)| {
                (qualifier.merge_value(line, text)).map_err(|kind| kind.attach_line(line))
            });
            let may_have_mix = has_own_currency
                && aliases == (None, None)
                && !is_own(heading)
                && !is_currency_of_any_amounts(heading);
            match outcome {
                Ok(()) => self.columns.push(qualifier),
                Err(_) if may_have_mix => {}
                Err(error) => return Err(error),
            }
        }
        // The start and the end of a file's only loan are no dates of the file, and neither is its later maturity.
        if columns.iter().all(|column| column.table_row_count <= 1) {
            match self.dated_columns.len() {
                1 => self.columns.append(&mut self.dated_columns),
                _ => self.dated_columns.clear(),
            }
        }
        Ok(())
    }

    /// Refuses a table that repeats its rows for several days up to `as_of`, unless an as-of column dates each row.
    fn check_repeated_days(&self, as_of: Timestamp) -> Result<(), LineError> {
        let is_past = |time: &StatedTime| time.contains_time(as_of) || time.is_recent_day(as_of);
        let first = (self.repeated_days.iter())
            .find(|day| day.list_times().iter().any(is_past))
            .filter(|_| self.columns[1].first_value.is_none() || self.columns[1].is_time_of_day());
        let Some(mut first) = first.cloned() else {
            return Ok(());
        };
        let name = first.name.clone();
        (self.repeated_days.iter().filter(|day| day.name == name))
            .filter_map(|day| day.first_value.as_ref())
            .try_for_each(|(line, text)| {
                (first.merge_value(*line, text)).map_err(|kind| kind.attach_line(*line))
            })
    }

    /// Refuses a file whose clearest dates contradict `as_of`. Of those that may be about something else, the first
    /// labelled one must match.
    fn check_dates(&self, as_of: Timestamp) -> Result<(), LineError> {
        self.check_repeated_days(as_of)?;
        let (times, mut dates): (Vec<_>, Vec<_>) = (self.columns.iter())
            .filter(|column| !column.is_currency && column.first_value.is_some())
            .partition(|date| date.is_time_of_day());
        let rank = dates.iter().map(|date| date.rank).max();
        dates.retain(|date| Some(date.rank) == rank);
        match rank {
            Some(DateRank::Labelled) => dates.truncate(1),
            Some(DateRank::Unlabelled) | None => dates = self.select_unlabelled_dates(dates, as_of),
            _ => {}
        }
        let contradiction = (dates.into_iter().chain(times)).find(|date| !date.matches_time(as_of));
        contradiction.map_or(Ok(()), |date| {
            let expected = format!("{as_of:.0} or its date without a time");
            Err(date.build_error(expected, !date.list_times().is_empty()))
        })
    }

    /// Returns those of the `titles` and the dated columns that are shortly before `as_of`, and the columns
    /// shortly after it, unless one is the job's. A later title may be the date of printing. A column with another
    /// time of day than the job's may be the time of the export, and so counts only if it is earlier.
    fn select_unlabelled_dates<'a>(
        &'a self,
        mut titles: Vec<&'a Qualifier>,
        as_of: Timestamp,
    ) -> Vec<&'a Qualifier> {
        let is_export_time = |column: &&Qualifier| {
            let is_due_time = |time: &StatedTime| time.contains_time(as_of);
            is_timestamp(column.get_text())
                && !parse_times(column.get_text(), true).iter().any(is_due_time)
        };
        let days = || (self.dated_columns.iter()).filter(|column| !is_export_time(column));
        if (titles.iter().copied().chain(days())).any(|date| date.matches_time(as_of)) {
            return Vec::new();
        }
        titles.extend(&self.dated_columns);
        titles.retain(|date| {
            date.list_times()
                .iter()
                .any(|time| time.is_recent_day(as_of))
        });
        // A timestamp of the job's day confirms no day, but contradicts a later one.
        if !(self.dated_columns.iter()).any(|column| column.matches_time(as_of)) {
            titles.extend(
                days().filter(|day| day.list_times().iter().any(|time| time.is_next_day(as_of))),
            );
        }
        titles
    }

    /// Refuses a file that contradicts the `currency` or the `as_of` time of its job.
    pub(crate) fn check_job(
        &self,
        currency: Option<&str>,
        as_of: Option<SystemTime>,
    ) -> Result<(), LineError> {
        if let Some(time) = as_of {
            self.check_dates(time.try_into().unwrap_or(Timestamp::MAX))?;
        }
        currency.map_or(Ok(()), |currency| {
            for column in self.columns.iter().filter(|column| column.is_currency) {
                if let Some((_, text)) = &column.first_value
                    && (is_minor_unit(text) && !self.is_minor_unit_accepted
                        || !matches_currency(text, currency))
                {
                    return Err(column.build_error(currency.to_owned(), true));
                }
            }
            self.format_currencies.check_currency(currency)?;
            (self.stated_currencies.iter()).try_for_each(|stated| stated.check_currency(currency))
        })
    }
}

impl Qualifier {
    fn new(name: &str, is_currency: bool) -> Self {
        Self {
            name: name.into(),
            is_currency,
            has_date_heading: is_date_heading(name),
            day_zone: None,
            rank: DateRank::General,
            location: None,
            first_value: None,
            equal_texts: Vec::new(),
        }
    }

    /// Returns the date `text` at `line` of a `column` that has no heading of an as-of time.
    fn from_day(column: &OtherColumn, line: usize, text: &str) -> Self {
        Self {
            first_value: Some((line, text.to_owned())),
            day_zone: Some(TimeZone::UTC),
            rank: DateRank::Unlabelled,
            ..Self::new(column.get_name(AS_OF_COLUMN.name), false)
        }
    }

    fn get_text(&self) -> &str {
        self.first_value.as_ref().map_or("", |(_, text)| text)
    }

    fn is_time_of_day(&self) -> bool {
        matches!(self.list_times()[..], [StatedTime::SecondOfDay(_), ..])
    }

    fn matches_time(&self, as_of: Timestamp) -> bool {
        (self.list_times().iter()).any(|time| time.contains_time(as_of))
    }

    /// Returns every reading of the value as a time.
    fn list_times(&self) -> Vec<StatedTime> {
        let text = self.get_text();
        match &self.day_zone {
            Some(zone) => parse_days(text, zone),
            None => parse_times(text, self.has_date_heading),
        }
    }

    fn build_error(&self, expected: String, is_readable: bool) -> LineError {
        let (line, text) = self.first_value.clone().unwrap_or_default();
        FileErrorKind::ContradictsJob {
            column: self.name.clone(),
            is_currency: self.is_currency,
            is_readable,
            text: truncate_cell(&text).into(),
            location: self.location.clone(),
            expected: expected.into(),
        }
        .attach_line(line)
    }

    #[inline]
    fn merge_value(&mut self, line: usize, text: &str) -> Result<(), FileErrorKind> {
        if text.is_empty() {
            return Ok(());
        }
        let (first_line, first_text) = self
            .first_value
            .get_or_insert_with(|| (line, text.to_owned()));
        let is_same_time = || {
            [true, false].into_iter().any(|is_midnight_a_day| {
                let [first, other] =
                    [&**first_text, text].map(|text| parse_times(text, is_midnight_a_day));
                first.len() == 1 && first == other
            })
        };
        if is_same_text(first_text, text) || self.equal_texts.iter().any(|other| other == text) {
            return Ok(());
        }
        if !self.is_currency && is_same_time() {
            self.equal_texts.truncate(MAX_SPELLING_COUNT - 1);
            self.equal_texts.push(text.to_owned());
            return Ok(());
        }
        Err(FileErrorKind::MixedValues {
            column: self.name.clone(),
            is_currency: self.is_currency,
            text: truncate_cell(text).into(),
            first_text: truncate_cell(first_text).into(),
            first_line: *first_line,
        })
    }
}

fn is_date_heading(heading: &str) -> bool {
    let heading = heading.to_lowercase();
    ["date", "datum", "day"]
        .iter()
        .any(|word| heading.contains(word))
        && !heading.contains("time")
}

/// Returns the options with which a user excludes a currency or a date.
pub(crate) fn describe_qualifier_options(is_currency: bool) -> String {
    let name = [AS_OF_COLUMN.name, CURRENCY_COLUMN.name][usize::from(is_currency)];
    format!(
        "if it does not describe the amounts, ignore it with --column {name}= or select another with --column {name}=HEADING"
    )
}
