//! Finds the dates in a title such as `Exposures in EUR as of 6 January 2027 17:00 CET`.

use jiff::tz::TimeZone;

use crate::qualifiers::AS_OF_COLUMN;
use crate::stated_currencies::{is_statement_word, is_subject, is_term_word};
use crate::stated_times::{is_date_of_any_year, parse_zone};
use crate::table::cell::{MAX_EXAMINED_BYTES, iter_words};
use crate::table::matches_column;

/// The most words of a date with its time and offset.
const MAX_DATE_WORD_COUNT: usize = 6;

/// The most words of a label such as `as of date`.
const MAX_LABEL_WORD_COUNT: usize = 3;

/// How clearly a date is that of the amounts. Only the clearest dates of a file are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DateRank {
    /// It follows no heading of the column `as_of`.
    Unlabelled,
    /// As in `Acme Bank, as of` and `Ratings as of`.
    Labelled,
    /// As in `Net exposures as of` and `Defaulted exposures as of`.
    Partial,
    /// As in `As of` and `Exposures in EUR as of`, or in the column `as_of`.
    General,
}

/// A date in a title.
pub(crate) struct TitleDate {
    pub(crate) text: String,
    pub(crate) zone: TimeZone,
    pub(crate) rank: DateRank,
    /// Whether it ends the title.
    pub(crate) is_last: bool,
}

/// Returns the dates in `title`.
pub(crate) fn list_title_dates(title: &str) -> Vec<TitleDate> {
    if title.len() > MAX_EXAMINED_BYTES {
        return Vec::new();
    }
    let words = split_words(title);
    let (mut dates, mut label_start, mut start) = (Vec::new(), 0, 0);
    while start < words.len() {
        let rest = &words[start..];
        let mut lengths = (1..=rest.len().min(MAX_DATE_WORD_COUNT)).rev();
        let Some(length) = lengths.find(|&length| {
            let last = rest[length - 1];
            (last.starts_with(['+', '-']) || parse_zone(last).is_none())
                && is_date_of_any_year(&rest[..length].join(" "))
        }) else {
            start += 1;
            continue;
        };
        let zone = rest.get(length).and_then(|word| parse_zone(word));
        let end = start + length + usize::from(zone.is_some());
        dates.push(TitleDate {
            text: rest[..length].join(" "),
            zone: zone.unwrap_or(TimeZone::UTC),
            rank: rank_label(&words[label_start..start]),
            is_last: end == words.len(),
        });
        (label_start, start) = (end, end);
    }
    dates
}

/// Returns whether `title` ends with the date of the amounts.
pub(crate) fn ends_with_own_date(title: &str) -> bool {
    (list_title_dates(title).last())
        .is_some_and(|date| date.is_last && date.rank >= DateRank::Partial)
}

/// Ranks the date that follows `words`. A `Report date` may be that of the run.
fn rank_label(words: &[&str]) -> DateRank {
    let label_start =
        (words.len().saturating_sub(MAX_LABEL_WORD_COUNT)..words.len()).find(|&start| {
            let label = words[start..].join(" ");
            (AS_OF_COLUMN.iter_headings())
                .any(|name| name != "report_date" && matches_column(&label, name))
        });
    let Some(label_start) = label_start else {
        return DateRank::Unlabelled;
    };
    let subject = words[..label_start].join(" ").to_lowercase();
    let names_amounts = |word: &str| word.len() > 3 && is_subject(word) && !is_term_word(word);
    match iter_words(&subject).any(names_amounts) || subject.is_empty() {
        true if iter_words(&subject).all(is_statement_word) => DateRank::General,
        true => DateRank::Partial,
        false => DateRank::Labelled,
    }
}

/// Splits `title` at spaces and punctuation, and between a word and a date as in `Stand:06.01.2027` and `EAD_20270106`.
fn split_words(title: &str) -> Vec<&str> {
    let is_boundary =
        |character: char| character.is_whitespace() || ",;|()[]：".contains(character);
    let words = title.split(is_boundary).flat_map(|word| {
        let (prefix, date) = word.split_at(word.find(char::is_numeric).unwrap_or(0));
        match prefix.ends_with([':', '_', '=']) || prefix.len() > 3 && !word.contains(['/', '+']) {
            true => [prefix, date],
            false => ["", word],
        }
    });
    let words = words.map(|word| word.trim_end_matches(['.', ':', '-', '–', '=']));
    words.filter(|word| !word.is_empty()).collect()
}
