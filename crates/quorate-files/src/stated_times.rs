//! Parses a date or a time in the notations of databases, spreadsheets and people.

use jiff::Timestamp;
use jiff::civil::{DateTime, Time};
use jiff::fmt::rfc2822;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};

use crate::table::cell::contains_word;

const SECONDS_PER_DAY: i64 = 86_400;

/// It includes the file of the previous annual report. An older date is rather that of a law or a template, or a code.
const RECENT_DAY_COUNT: i64 = 400;
/// It includes the current file at a late submission for the end of a month. A later date is rather a maturity.
const NEXT_DAY_COUNT: i64 = 31;

/// `01/02/2027` has two readings. It contradicts a job only if both do.
const DATE_FORMATS: [&str; 23] = [
    "%Y年%m月%d日",
    "%a %b %d %Y",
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
const TIME_FORMATS: [&str; 8] = [
    "",
    " %H:%M",
    " %H:%M:%S%.f",
    " %I:%M %p",
    " %I:%M:%S%.f %p",
    ":%H:%M:%S%.f",
    " %I.%M.%S%.f %p",
    "-%H.%M.%S%.f",
];

/// A day, a second or a time of any day, in UTC.
#[derive(PartialEq)]
pub(crate) enum StatedTime {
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

    /// Returns whether this is one of the [`RECENT_DAY_COUNT`] days before that of `time`.
    pub(crate) fn is_recent_day(&self, time: Timestamp) -> bool {
        let count_days = |start| (time.as_second() - start) / SECONDS_PER_DAY;
        matches!(*self, Self::Day(start) if (1..=RECENT_DAY_COUNT).contains(&count_days(start)))
    }

    /// Returns whether this is one of the [`NEXT_DAY_COUNT`] days after that of `time`.
    pub(crate) fn is_next_day(&self, time: Timestamp) -> bool {
        let seconds = 1..=NEXT_DAY_COUNT * SECONDS_PER_DAY;
        matches!(*self, Self::Day(start) if seconds.contains(&(start - time.as_second())))
    }

    pub(crate) fn contains_time(&self, time: Timestamp) -> bool {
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
pub(crate) fn parse_days(text: &str, zone: &TimeZone) -> Vec<StatedTime> {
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
pub(crate) fn parse_times(text: &str, is_midnight_a_day: bool) -> Vec<StatedTime> {
    #[cfg(test)]
    crate::parse_counts::count_parse();
    let times = parse_dated_times(text, is_midnight_a_day);
    if !times.is_empty() {
        return times;
    }
    // Unix time in seconds or milliseconds, as `DataFrame.to_json` writes a timestamp.
    if let (Ok(count), length @ (10 | 13)) = (text.parse::<u64>(), text.len() as u32) {
        return vec![StatedTime::Second((count / 10u64.pow(length - 10)) as i64)];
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

/// Returns whether `text` is a date from 2000 to 2099. Other years are codes, or stand for a missing date.
pub(crate) fn is_date(text: &str) -> bool {
    const SECONDS: std::ops::Range<i64> = 946_684_800..4_102_444_800;
    is_date_of_any_year(text)
        && parse_dated_times(text, false).iter().any(|time| {
            matches!(time, StatedTime::Day(second) | StatedTime::Second(second) if SECONDS.contains(second))
        })
}

pub(crate) fn is_date_of_any_year(text: &str) -> bool {
    // `1.10.12` is a version.
    text.len() >= "06JAN27".len() + usize::from(text.contains('.'))
        && text.matches(char::is_numeric).count() >= 4
        && !parse_dated_times(text, false).is_empty()
}

/// Rewrites the notations that differ from another one only in their order or separators.
fn normalize_notation(text: &str) -> String {
    if matches!(text.len(), 12 | 14) && text.bytes().all(|byte| byte.is_ascii_digit()) {
        return format!("{}T{}", &text[..8], &text[8..]);
    }
    match Vec::from_iter(text.split_whitespace())[..] {
        // The notation of `date`, of Java and of C's `ctime`.
        [weekday, month, day, time, ref zone @ .., year]
            if time.contains(':') && year.parse::<u16>().is_ok() =>
        {
            [&[weekday, month, day, year, time], zone]
                .concat()
                .join(" ")
        }
        _ => text.to_owned(),
    }
}

fn parse_dated_times(text: &str, is_midnight_a_day: bool) -> Vec<StatedTime> {
    if let Ok(time) = rfc2822::parse(text) {
        return vec![StatedTime::new(
            time.timestamp(),
            time.time(),
            is_midnight_a_day,
        )];
    }
    let text = &*normalize_notation(text);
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

/// The abbreviations of time zones, with their offsets in hours.
const ZONES: [(&str, i8); 8] = [
    ("Z UTC GMT WET", 0),
    ("CET MEZ BST WEST", 1),
    ("CEST MESZ EET", 2),
    ("EEST", 3),
    ("HKT SGT", 8),
    ("JST", 9),
    ("EDT", -4),
    ("EST", -5),
];

/// Parses an abbreviation in any letter case, a name such as `Europe/Berlin`, or an offset such as `+01:00` or `GMT+1`.
pub(crate) fn parse_zone(word: &str) -> Option<TimeZone> {
    let word = word.trim_matches(['(', ')']).to_ascii_uppercase();
    if word == "ET" {
        return TimeZone::get("America/New_York").ok();
    }
    if word.contains('/') && word.starts_with(char::is_alphabetic) {
        return TimeZone::get(&word).ok();
    }
    let offset = match ZONES.iter().find(|(names, _)| contains_word(names, &word)) {
        Some(&(_, hours)) => Offset::from_hours(hours).ok()?,
        None => parse_offset(word.trim_start_matches("UTC").trim_start_matches("GMT"))?,
    };
    Some(TimeZone::fixed(offset))
}

fn parse_offset(text: &str) -> Option<Offset> {
    let digits = text.strip_prefix(['+', '-'])?;
    let (hours, minutes) = match digits.split_once(':') {
        Some(parts) => parts,
        None if digits.len() == 4 => digits.split_at_checked(2)?,
        None => (digits, "0"),
    };
    let [hours, minutes] = [hours, minutes].map(|text| text.parse::<u8>().ok().map(i32::from));
    let seconds = 3600 * hours.filter(|&hours| hours <= 14)?
        + 60 * minutes.filter(|&minutes| minutes < 60)?;
    Offset::from_seconds(if text.starts_with('-') {
        -seconds
    } else {
        seconds
    })
    .ok()
}
