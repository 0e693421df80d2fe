//! Finds the date in a title such as `Exposures as of 6 January 2027 17:00 CET`.

use jiff::tz::Offset;

use crate::stated_currencies::is_subject;
use crate::table::cell::{MAX_EXAMINED_BYTES, contains_word, iter_words};

/// The abbreviations of time zones, with their offsets in hours.
const ZONES: [(&str, i8); 8] = [
    ("UTC GMT WET", 0),
    ("CET MEZ BST WEST", 1),
    ("CEST MESZ EET", 2),
    ("EEST", 3),
    ("HKT SGT", 8),
    ("JST", 9),
    ("EDT", -4),
    ("EST ET", -5),
];

/// The words that may follow the date.
const REMARKS: &str = "eod cob close final preliminary provisional";

/// Further words before a label that is about the amounts, and not about rates or ratings.
const SUBJECTS: &str = "data positions balances credit";

/// `Counterparty data` and `Currency values` may be older than the amounts, unlike `Counterparty exposures`.
const REFERENCE_SUBJECTS: &str = "counterparty credit currency ccy base";
const AMOUNT_SUBJECTS: &str = "exposure exposures amounts positions balances report";

/// The most words of a date with its time and offset.
const MAX_DATE_WORD_COUNT: usize = 6;

/// Returns the name that `find_name` gives the label of `title`, the text after it that `is_date` accepts,
/// and the offset of its zone. A title with a second date or an unknown zone has none.
pub(crate) fn split_title(
    title: &str,
    find_name: impl Fn(&str) -> Option<&'static str>,
    is_date: impl Fn(&str) -> bool,
) -> Option<(&'static str, String, Offset)> {
    if title.len() > MAX_EXAMINED_BYTES {
        return None;
    }
    let (text, rest) = title.split_at(title.find(|first: char| first.is_ascii_digit())?);
    let label_words = Vec::from_iter(text.split_whitespace());
    let is_about_amounts = |text: &&&str| {
        iter_words(&text.to_lowercase())
            .all(|word| is_subject(word) || contains_word(SUBJECTS, word))
    };
    let subject_count = label_words.iter().take_while(is_about_amounts).count();
    let lower_case = text.to_lowercase();
    let has_word = |words| iter_words(&lower_case).any(|word| contains_word(words, word));
    if has_word(REFERENCE_SUBJECTS) && !has_word(AMOUNT_SUBJECTS) {
        return None;
    }
    // The name of a month can be the last word before the first digit.
    let (name, end) = (0..=subject_count).find_map(|start| {
        (start..=label_words.len()).rev().take(2).find_map(|end| {
            Some((
                find_name(label_words[start..end].join(" ").trim_end_matches(':'))?,
                end,
            ))
        })
    })?;
    let words = Vec::from_iter(
        label_words[end..]
            .iter()
            .copied()
            .chain(rest.split_whitespace()),
    );
    let (date, rest) = (1..=words.len().min(MAX_DATE_WORD_COUNT))
        .rev()
        .find_map(|count| {
            let date = words[..count]
                .join(" ")
                .trim_end_matches([',', ';', '.', ')'])
                .to_owned();
            is_date(&date).then_some((date, &words[count..]))
        })?;
    let zone = (rest.first().filter(|_| date.contains(':'))).and_then(|word| {
        ZONES
            .iter()
            .find(|(names, _)| contains_word(names, word.trim_matches(['(', ')', ','])))
    });
    // Only another label, such as `Reporting currency:`, may follow. Other words make the title a sentence.
    let rest = &rest[usize::from(zone.is_some())..];
    let is_remark =
        |word: &&&str| contains_word(REMARKS, &word.trim_matches(['(', ')', ',']).to_lowercase());
    let rest = &rest[rest.iter().take_while(is_remark).count()..];
    let is_word = |word: &&&str| !word.contains(|character: char| character.is_ascii_digit());
    let has_label = (rest.iter().take(2).take_while(is_word)).any(|word| word.ends_with(':'));
    let offset = Offset::from_hours(zone.map_or(0, |&(_, hours)| hours)).ok()?;
    (rest.is_empty() || has_label).then_some((name, date, offset))
}
