//! The currency and the as-of time that the rows of a bank's file state.

use std::time::SystemTime;

use jiff::Timestamp;
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

use crate::dated_titles::{CELL_SEPARATOR, DatedTitle, split_title};
use crate::error::{FileError, FileErrorKind, LineError, truncate_cell};
use crate::format_currencies::FormatCurrencies;
use crate::options::InputOptions;
use crate::stated_currencies::{
    StatedCurrency, check_unit_currencies, is_minor_unit, is_same_text,
};
use crate::table::cell::iter_words;
use crate::table::{
    Cell, Column, ColumnType, MemoryColumn, OutsideRow, RowLocation, TableSource, matches_column,
    read_table_with_headings,
};
use crate::time_zones::parse_zone;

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
const DATE_FORMATS: [&str; 21] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d.%m.%y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d/%m/%y",
    "%m/%d/%y",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%d %b %Y",
    "%d%b%Y",
    "%d%b%y",
    "%d %B %Y",
    "%B %d, %Y",
    "%b %d, %Y",
    "%B %d %Y",
    "%b %d %Y",
];
const TIME_FORMATS: [&str; 7] = [
    "",
    " %H:%M",
    " %H:%M:%S%.f",
    " %I:%M %p",
    " %I:%M:%S%.f %p",
    ":%H:%M:%S%.f",
    " %I.%M.%S%.f %p",
];

const QUALIFIER_COLUMNS: [Column; 2] = [CURRENCY_COLUMN, AS_OF_COLUMN];

/// The ID, the amount and each alias of a qualifier.
const ALIAS_COLUMN_COUNT: usize = 2 + CURRENCY_COLUMN.aliases.len() + AS_OF_COLUMN.aliases.len();

/// The most spellings of an as-of time that are cached.
const MAX_SPELLING_COUNT: usize = 32;

const SECONDS_PER_DAY: i64 = 86_400;

/// The one value of a currency or as-of column.
#[derive(Clone, Debug)]
struct Qualifier {
    /// The name or an alias of the column.
    name: &'static str,
    is_currency: bool,
    /// Whether the heading is like `report_date`. Databases write a date as its midnight.
    has_date_heading: bool,
    /// Whether the heading of the amounts names this currency, as `exposure_eur` does.
    is_in_amount_heading: bool,
    /// The time zone, if the value is from a row above the header. Only its date counts.
    title_zone: Option<TimeZone>,
    /// See [`DatedTitle::is_partial`].
    is_partial: bool,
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
    format_currencies: FormatCurrencies,
    stated_currencies: Vec<StatedCurrency>,
    /// Whether an option has applied or dismissed the unit of a currency like `GBp`.
    is_minor_unit_accepted: bool,
}

impl Default for Qualifiers {
    fn default() -> Self {
        Self {
            columns: QUALIFIER_COLUMNS
                .map(|column| Qualifier::new(column.name))
                .into(),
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
        check_unit_currencies(&self.stated_currencies)
    }

    /// Takes the date of a `row` like `As of: 2027-01-06` above the header. A `Report date` there may be that of the run.
    pub(crate) fn add_title(&mut self, row: &OutsideRow) {
        if !matches!(row.location, RowLocation::AboveHeader) {
            return;
        }
        let texts = Vec::from_iter(row.cells.iter().map(|(_, text)| text.as_str()));
        if !self.add_title_text(row.line, &texts.join(CELL_SEPARATOR), None)
            && let Some(texts) = row.list_texts_with_date()
        {
            self.add_title_text(row.line, &texts.join(CELL_SEPARATOR), None);
        }
    }

    /// Takes the date of the title `text` at `line`, which is at `location` unless it is a row. Returns whether it has one.
    pub(crate) fn add_title_text(
        &mut self,
        line: usize,
        text: &str,
        location: Option<Box<str>>,
    ) -> bool {
        let Some(title) = parse_dated_title(text) else {
            return false;
        };
        self.columns.push(Qualifier {
            first_value: Some((line, title.date)),
            title_zone: Some(title.zone.unwrap_or(TimeZone::UTC)),
            is_partial: title.is_partial,
            location,
            ..Qualifier::new(title.name)
        });
        true
    }

    /// Takes the heading of the column whose as-of times [`Self::add_row`] got.
    pub(crate) fn set_as_of_heading(&mut self, heading: &str) {
        self.columns[1].has_date_heading = is_date_heading(heading);
    }

    /// Takes the heading of the amounts. If it names their currency, further currencies describe other things.
    pub(crate) fn set_amount_heading(&mut self, heading: &str) {
        self.columns[0].is_in_amount_heading =
            (self.columns[0].first_value.as_ref()).is_some_and(|(_, currency)| {
                iter_words(heading).any(|word| word.eq_ignore_ascii_case(currency))
            });
    }

    /// Takes the currencies in the formats of the amounts, and refuses a mix. A column overrides a symbol.
    pub(crate) fn set_format_currencies(
        &mut self,
        currencies: FormatCurrencies,
    ) -> Result<(), LineError> {
        self.format_currencies = currencies;
        if self.columns[0].first_value.is_some() {
            self.format_currencies.retain_codes();
        }
        self.format_currencies.check_uniformity()
    }

    /// Reads the `ignored_columns` of `source` that have a further heading of a qualifier, and
    /// removes them from there. A qualifier with an assigned heading has no further headings.
    pub(crate) fn read_further_columns(
        &mut self,
        source: TableSource<'_>,
        columns: &[Column; 4],
        [id_heading, amount_heading, assigned_headings @ ..]: [Option<String>; 4],
        options: &InputOptions,
        ignored_columns: &mut Vec<String>,
    ) -> Result<(), LineError> {
        let aliases = (QUALIFIER_COLUMNS
            .iter()
            .zip(assigned_headings)
            .zip(&self.columns))
        .filter(|((_, heading), qualifier)| heading.is_none() && !qualifier.is_in_amount_heading)
        .flat_map(|((column, _), _)| column.aliases)
        .filter(|alias| {
            ignored_columns
                .iter()
                .any(|heading| matches_column(heading, alias))
        });
        let mut qualifiers = Vec::from_iter(aliases.map(|alias| Qualifier::new(alias)));
        if qualifiers.is_empty() {
            return Ok(());
        }
        let mut headings = [const { Some(String::new()) }; ALIAS_COLUMN_COUNT];
        let mut alias_columns =
            [const { Column::new_optional("", ColumnType::Text) }; ALIAS_COLUMN_COUNT];
        (headings[0], headings[1]) = (id_heading, amount_heading);
        (alias_columns[0], alias_columns[1]) = (Column { ..columns[0] }, Column { ..columns[1] });
        for (qualifier, position) in qualifiers.iter().zip(2..) {
            (headings[position], alias_columns[position].name) = (None, qualifier.name);
            ignored_columns.retain(|heading| !matches_column(heading, qualifier.name));
        }
        read_table_with_headings(source, &alias_columns, headings, options, |row| {
            (qualifiers.iter_mut().zip(&row.cells[2..]))
                .try_for_each(|(qualifier, cell)| qualifier.merge_value(row.line, cell.text))
        })?;
        self.columns.extend(qualifiers);
        Ok(())
    }

    /// Refuses a file that contradicts the `currency` or the `as_of` time of its job.
    pub(crate) fn check_job(
        &self,
        currency: Option<&str>,
        as_of: Option<SystemTime>,
    ) -> Result<(), LineError> {
        let as_of = as_of.map(|time| time.try_into().unwrap_or(Timestamp::MAX));
        let has_general_date = (self.columns.iter()).any(|column| {
            !column.is_currency && !column.is_partial && column.first_value.is_some()
        });
        for qualifier in
            (self.columns.iter()).filter(|column| !(column.is_partial && has_general_date))
        {
            let Some((line, text)) = &qualifier.first_value else {
                continue;
            };
            let expected = if qualifier.is_currency {
                let is_other_unit = is_minor_unit(text) && !self.is_minor_unit_accepted;
                (currency.filter(|currency| is_other_unit || !text.eq_ignore_ascii_case(currency)))
                    .map(str::to_owned)
            } else {
                let times = match &qualifier.title_zone {
                    Some(zone) => parse_days(text, zone),
                    None => parse_times(text, qualifier.has_date_heading),
                };
                (as_of.filter(|&as_of| !times.iter().any(|time| time.contains_time(as_of))))
                    .map(|as_of| format!("{as_of:.0} or its date without a time"))
            };
            if let Some(expected) = expected {
                return Err(FileErrorKind::ContradictsJob {
                    column: qualifier.name,
                    text: truncate_cell(text),
                    location: qualifier.location.clone(),
                    expected: expected.into(),
                }
                .attach_line(*line));
            }
        }
        currency.map_or(Ok(()), |currency| {
            self.format_currencies.check_currency(currency)?;
            (self.stated_currencies.iter()).try_for_each(|stated| stated.check_currency(currency))
        })
    }
}

impl Qualifier {
    fn new(name: &'static str) -> Self {
        Self {
            name,
            is_currency: is_currency_name(name),
            has_date_heading: is_date_heading(name),
            is_in_amount_heading: false,
            title_zone: None,
            is_partial: false,
            location: None,
            first_value: None,
            equal_texts: Vec::new(),
        }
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
            column: self.name,
            text: truncate_cell(text).into(),
            first_text: truncate_cell(first_text).into(),
            first_line: *first_line,
        })
    }
}

/// Returns the date that the title `text` states for the amounts.
pub(crate) fn parse_dated_title(text: &str) -> Option<DatedTitle> {
    let find_name = |label: &str| {
        find_qualifier_name(label).filter(|name| !is_currency_name(name) && *name != "report_date")
    };
    split_title(text, find_name, |date| {
        !parse_dated_times(date, false).is_empty()
    })
}

/// Returns the name or the alias of a currency or as-of column that `heading` spells.
fn find_qualifier_name(heading: &str) -> Option<&'static str> {
    (QUALIFIER_COLUMNS.iter())
        .flat_map(|column| column.aliases.iter().copied().chain([column.name]))
        .find(|name| matches_column(heading, name))
}

/// Refuses the further `columns` of a program's data frame if they contradict the `currency` or the
/// `as_of` time of its job. Errors name the data frame `file_name`.
pub(crate) fn check_qualifier_columns(
    file_name: &str,
    columns: &[MemoryColumn],
    currency: Option<&str>,
    as_of: Option<SystemTime>,
) -> Result<(), FileError> {
    let check_column = |(heading, cells): &MemoryColumn| {
        let is_stated = |name: &&str| match is_currency_name(name) {
            true => currency.is_some(),
            false => as_of.is_some(),
        };
        let Some(name) = find_qualifier_name(heading).filter(is_stated) else {
            return Ok(());
        };
        let mut qualifier = Qualifier::new(name);
        for (cell, line) in cells.iter().zip(1..) {
            (qualifier.merge_value(line, Cell::new(cell.get_text(), false).text))
                .map_err(|kind| kind.attach_line(line))?;
        }
        let qualifiers = Qualifiers {
            columns: vec![qualifier],
            ..Qualifiers::default()
        };
        qualifiers.check_job(currency, as_of)
    };
    (columns.iter().try_for_each(check_column)).map_err(|error| error.attach_file(file_name))
}

fn is_currency_name(name: &str) -> bool {
    name == CURRENCY_COLUMN.name || CURRENCY_COLUMN.aliases.contains(&name)
}

fn is_date_heading(heading: &str) -> bool {
    let heading = heading.to_lowercase();
    ["date", "datum", "day"]
        .iter()
        .any(|word| heading.contains(word))
        && !heading.contains("time")
}

/// Returns the options with which a user excludes the column with this `name` or alias.
pub(crate) fn describe_qualifier_options(name: &str) -> String {
    let name = QUALIFIER_COLUMNS[usize::from(!is_currency_name(name))].name;
    format!(
        "if the column does not describe the amounts, ignore it with --column {name}= or select another with --column {name}=HEADING"
    )
}

/// A day, a second or a time of any day, in UTC.
#[derive(PartialEq)]
enum StatedTime {
    /// The first second of the day.
    Day(i64),
    Second(i64),
    SecondOfDay(i64),
}

impl StatedTime {
    fn from_civil_time(time: DateTime, zone: &TimeZone, is_midnight_a_day: bool) -> Option<Self> {
        Some(Self::new(
            zone.to_timestamp(time).ok()?,
            time.time(),
            is_midnight_a_day,
        ))
    }

    /// `local_time` is `time` as it is written.
    fn new(time: Timestamp, local_time: Time, is_midnight_a_day: bool) -> Self {
        if is_midnight_a_day && local_time == Time::midnight() {
            return Self::Day(time.as_second());
        }
        Self::Second(time.as_second())
    }

    fn contains_time(&self, time: Timestamp) -> bool {
        match *self {
            Self::Day(start) => (start..start + SECONDS_PER_DAY).contains(&time.as_second()),
            Self::Second(second) => second == time.as_second(),
            Self::SecondOfDay(second) => second == time.as_second().rem_euclid(SECONDS_PER_DAY),
        }
    }
}

/// Returns whether `text` is a date with a time of day other than midnight.
pub(crate) fn is_timestamp(text: &str) -> bool {
    text.contains(':')
        && matches!(
            parse_dated_times(text, true)[..],
            [StatedTime::Second(_), ..]
        )
}

/// Returns each day that `text` may be in: in UTC, and as it is written, also in `zone`.
fn parse_days(text: &str, zone: &TimeZone) -> Vec<StatedTime> {
    let date = text.split([' ', 'T']).next().unwrap_or_default();
    let times = [(text, false), (text, true), (date, false)]
        .into_iter()
        .flat_map(|(text, is_midnight_a_day)| parse_dated_times(text, is_midnight_a_day));
    let starts = times.map(|time| match time {
        StatedTime::Second(second) | StatedTime::SecondOfDay(second) => {
            second - second.rem_euclid(SECONDS_PER_DAY)
        }
        StatedTime::Day(start) => start,
    });
    let starts = starts.flat_map(|start| {
        let offset = zone.to_offset(Timestamp::from_second(start).unwrap_or_default());
        [start, start - i64::from(offset.seconds())]
    });
    Vec::from_iter(starts.map(StatedTime::Day))
}

/// Returns every reading of `text`. A time without an offset is in UTC.
fn parse_times(text: &str, is_midnight_a_day: bool) -> Vec<StatedTime> {
    #[cfg(test)]
    crate::parse_counts::count_parse();
    let times = parse_dated_times(text, is_midnight_a_day);
    if !times.is_empty() {
        return times;
    }
    // The date can be in a column of its own. Without it, the offset of `ET` is unknown.
    let zone = text.rsplit(' ').next().and_then(parse_zone);
    if zone.is_some_and(|zone| zone.to_fixed_offset().is_err()) {
        return Vec::new();
    }
    let times = parse_dated_times(&format!("1970-01-01 {text}"), false).into_iter();
    Vec::from_iter(times.filter_map(|time| match time {
        StatedTime::Second(second) => {
            Some(StatedTime::SecondOfDay(second.rem_euclid(SECONDS_PER_DAY)))
        }
        _ => None,
    }))
}

fn parse_dated_times(text: &str, is_midnight_a_day: bool) -> Vec<StatedTime> {
    // SQL Server writes a space before the offset.
    let joined_text = text.replace(" +", "+").replace(" -", "-");
    if let Ok(time) = joined_text.parse::<Timestamp>()
        && let Ok(pieces) = Pieces::parse(&joined_text)
    {
        let local_time = pieces.time().unwrap_or_default();
        return vec![StatedTime::new(time, local_time, is_midnight_a_day)];
    }
    let (text, zone) = (text.rsplit_once(' '))
        .and_then(|(text, word)| Some((text, parse_zone(word)?)))
        .unwrap_or((text, TimeZone::UTC));
    if let Ok(time) = text.parse::<DateTime>() {
        let has_time = text.contains([' ', 'T', 't']);
        return Vec::from_iter(StatedTime::from_civil_time(
            time,
            &zone,
            is_midnight_a_day || !has_time,
        ));
    }
    let formats = (DATE_FORMATS.iter()).flat_map(|date| TIME_FORMATS.map(|time| (date, time)));
    let mut times = Vec::from_iter(formats.filter_map(|(date_format, time_format)| {
        let time = DateTime::strptime([date_format, time_format].concat(), text).ok();
        // `%Y` also matches a year of two digits.
        let time = time.filter(|time| time.year() >= 1000)?;
        StatedTime::from_civil_time(time, &zone, is_midnight_a_day || time_format.is_empty())
    }));
    times.dedup();
    times
}
