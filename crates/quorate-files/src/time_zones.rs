//! The time zone that follows a date or a time, as in `17:00 CET` and `17:00 GMT+1`.

use jiff::tz::{Offset, TimeZone};

use crate::table::cell::contains_word;

/// The abbreviations of time zones, with their offsets in hours.
const ZONES: [(&str, i8); 8] = [
    ("UTC GMT WET", 0),
    ("CET MEZ BST WEST", 1),
    ("CEST MESZ EET", 2),
    ("EEST", 3),
    ("HKT SGT", 8),
    ("JST", 9),
    ("EDT", -4),
    ("EST", -5),
];

/// The POSIX rule of `ET`, which has daylight saving time.
const EASTERN_TIME_RULE: &str = "EST5EDT,M3.2.0,M11.1.0";

/// Parses an abbreviation in any letter case, or an offset such as `+01:00` or `GMT+1`.
pub(crate) fn parse_zone(word: &str) -> Option<TimeZone> {
    let word = word.trim_matches(['(', ')']).to_ascii_uppercase();
    if word == "ET" {
        return TimeZone::posix(EASTERN_TIME_RULE).ok();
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
