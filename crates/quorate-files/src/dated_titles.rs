//! Finds the date in a title such as `Net exposures in EUR as of 6 January 2027 17:00 CET`.

use jiff::tz::TimeZone;

use crate::scale::LINKING_VERBS;
use crate::stated_currencies::{is_currency_heading, is_subject, is_term_word};
use crate::table::cell::{MAX_EXAMINED_BYTES, contains_word, iter_words};
use crate::time_zones::parse_zone;

/// The words that may follow the date.
const REMARKS: &str = "eod cob close final preliminary provisional";

/// Further words before a label that is about the amounts, and not about rates or ratings.
const SUBJECTS: &str = "data positions balances credit net gross large total daily";

/// `Counterparty data` and `Currency values` may be older than the amounts, unlike `Counterparty exposures`.
const REFERENCE_SUBJECTS: &str = "counterparty credit currency ccy base";
const AMOUNT_SUBJECTS: &str = "exposure exposures amounts positions balances report";

/// The most words of a date with its time and offset.
const MAX_DATE_WORD_COUNT: usize = 6;

/// The words that may have a date of their own, as in `Exposures at ECB rates as of`.
const REFERENCE_DATA: &str =
    "rate rates fx fixing rating ratings price prices limit limits collateral";

/// The words by which a title refers to other amounts than those of its table.
const COMPARISONS: &str = "prior previous last opening comparative comparison compared vs versus change changes since \
    until includes including incl excludes excluding excl without";

/// The words that start a restriction of a subject, as in `Exposures by desk`.
const PREPOSITIONS: &str = "by per to for";

/// The words before `exposures` that refer to another report.
const OTHER_REPORTS: &str = "next supersedes replaces";

/// The most words of a label such as `as of date`.
const MAX_LABEL_WORD_COUNT: usize = 3;

/// The separator of the cells of a row in the text of a title.
pub(crate) const CELL_SEPARATOR: &str = "\t";

/// A title that states the date of the amounts.
pub(crate) struct DatedTitle {
    /// The name that the label stands for.
    pub(crate) name: &'static str,
    pub(crate) date: String,
    pub(crate) zone: Option<TimeZone>,
    /// Whether at most a remark such as `final` follows the date.
    pub(crate) ends_with_date: bool,
    /// Whether it may be about some amounts, as `Defaulted exposures as of` is. The date of all overrides it.
    pub(crate) is_partial: bool,
}

/// The text between two spaces.
struct Word<'a> {
    /// The text without its surrounding punctuation.
    text: &'a str,
    /// Whether a colon or the end of its cell follows.
    ends_label: bool,
    has_colon: bool,
    /// Whether that or other punctuation follows.
    ends_phrase: bool,
}

/// Returns the date that follows a label which `find_name` knows, if `is_date` accepts it and the other words
/// of `title` show that it is the date of the amounts. A title with a second date or an unknown zone has none.
pub(crate) fn split_title(
    title: &str,
    find_name: impl Fn(&str) -> Option<&'static str>,
    is_date: impl Fn(&str) -> bool,
) -> Option<DatedTitle> {
    if title.len() > MAX_EXAMINED_BYTES || !title.contains(|digit: char| digit.is_ascii_digit()) {
        return None;
    }
    let title = insert_spaces(title);
    let words = split_words(&title);
    let mut labels = (0..words.len()).flat_map(|start| {
        let ends = start + 1..words.len().min(start + MAX_LABEL_WORD_COUNT + 1);
        ends.map(move |end| (start, end))
    });
    labels.find_map(|(start, end)| {
        let name = find_name(&join_words(&words[start..end]))?;
        let subject = join_words(&words[..start]).to_lowercase();
        let has_subject = classify_subject(&subject)?;
        let rest = &words[end..];
        let (date, rest) = (1..=rest.len().min(MAX_DATE_WORD_COUNT))
            .rev()
            .filter(|&count| {
                parse_zone(rest[count - 1].text).is_none()
                    || rest[count - 1].text.starts_with(['+', '-'])
            })
            .map(|count| (join_words(&rest[..count]), &rest[count..]))
            .find(|(date, _)| is_date(date))?;
        let zone = (rest
            .first()
            .filter(|word| date.contains(':') || !word.text.contains(char::is_lowercase)))
        .and_then(|word| parse_zone(word.text));
        let rest = &rest[usize::from(zone.is_some())..];
        let is_remark = |word: &&Word| contains_word(REMARKS, &word.text.to_lowercase());
        let rest = &rest[rest.iter().take_while(is_remark).count()..];
        // `As of 2027-01-01, guarantees are included` starts a sentence, unlike a label such as `As of:`.
        let is_label = has_subject || words[end - 1].ends_label || name.ends_with("date");
        let is_separated = words[words.len() - rest.len() - 1].ends_phrase;
        let has_unknown_zone = date.contains(':')
            && zone.is_none()
            && rest.first().is_some_and(|word| {
                word.text.ends_with('T') && !word.text.contains(char::is_lowercase)
            });
        let is_separated = is_separated && !has_unknown_zone;
        is_further_statement(rest, is_label, is_separated, has_subject).then_some(DatedTitle {
            name,
            date,
            zone,
            ends_with_date: rest.is_empty(),
            is_partial: !iter_words(&subject).all(|word| is_general(word) || is_term_word(word)),
        })
    })
}

/// Returns whether the lower-case `text` before the label names the amounts, or `None` if the date may be
/// that of something else. A unit and a currency are neutral.
fn classify_subject(text: &str) -> Option<bool> {
    let all_words = Vec::from_iter(iter_words(text));
    let words = remove_terms(&all_words);
    let has_word = |list| words.iter().any(|word| contains_word(list, word));
    if has_word(REFERENCE_DATA)
        || has_word(COMPARISONS)
        || has_word(REFERENCE_SUBJECTS) && !has_word(AMOUNT_SUBJECTS)
    {
        return None;
    }
    // Other words may precede `exposures`, as a bank's name does.
    let head_index = (words.iter()).position(|word| contains_word("exposure exposures", word));
    let mut prefix = (words[..head_index.unwrap_or(0)].iter().rev())
        .skip_while(|word| is_general(word) || **word == "the");
    // In `Capital for large exposures`, unlike in `Report for large exposures`, the date is that of the first noun.
    if prefix.next().is_some_and(|word| {
        contains_word(OTHER_REPORTS, word)
            || contains_word("to for per", word)
                && prefix
                    .next()
                    .is_some_and(|noun| !is_general(noun) && !contains_word("return extract", noun))
    }) {
        return None;
    }
    let mut further_words = (words[head_index.unwrap_or(0)..].iter())
        .take_while(|word| head_index.is_none() || !contains_word(PREPOSITIONS, word))
        .filter(|word| !(has_word(AMOUNT_SUBJECTS) && is_term_word(word)));
    further_words
        .all(|word| is_general(word))
        .then_some(!words.is_empty())
}

fn is_general(word: &str) -> bool {
    is_subject(word) || contains_word(SUBJECTS, word)
}

/// Returns the lower-case `words` without phrases like `in EUR thousands` and `currency EUR`.
fn remove_terms<'a>(words: &[&'a str]) -> Vec<&'a str> {
    let (mut other_words, mut is_in_term) = (Vec::new(), false);
    for (index, &word) in words.iter().enumerate() {
        let is_introduction = contains_word("in unit", word) || is_currency_heading(word);
        is_in_term = is_in_term && (is_term_word(word) || word == "of")
            || is_introduction && words.get(index + 1).is_some_and(|next| is_term_word(next));
        if !is_in_term {
            other_words.push(word);
        }
    }
    other_words
}

/// Returns whether the words `rest` after a date leave it the date of the amounts. `is_separated` holds if
/// punctuation precedes them.
fn is_further_statement(
    rest: &[Word],
    is_label: bool,
    is_separated: bool,
    has_subject: bool,
) -> bool {
    let has_digit = |word: &Word| word.text.contains(|digit: char| digit.is_ascii_digit());
    let has_label =
        (rest.iter().take(2).take_while(|word| !has_digit(word))).any(|word| word.has_colon);
    let text = join_words(rest).to_lowercase();
    let words = Vec::from_iter(iter_words(&text));
    let has_word = |list| words.iter().any(|word| contains_word(list, word));
    let has_only_terms = words.is_empty()
        || words.iter().any(|word| is_term_word(word))
            && (words.iter()).all(|word| is_term_word(word) || is_subject(word) || *word == "unit");
    let starts_with_term = matches!(words[..], ["in", word, ..] if is_term_word(word));
    // A number may be a second date or an exchange rate.
    let has_number = (rest.iter())
        .any(|word| word.text.starts_with(char::is_numeric) && !is_term_word(word.text));
    has_label
        || has_only_terms
        || is_label
            && (is_separated || starts_with_term)
            && !has_number
            && !has_word(COMPARISONS)
            && !words
                .first()
                .is_some_and(|word| contains_word(LINKING_VERBS, word))
            && (has_subject || !has_word(REFERENCE_DATA))
}

/// Returns `title` with a space wherever punctuation or the first digit starts a word.
fn insert_spaces(title: &str) -> String {
    let (mut text, mut has_digit) = (String::new(), false);
    for character in title.chars() {
        if character == '('
            || character.is_ascii_digit() && !std::mem::replace(&mut has_digit, true)
            || text.ends_with([',', ';'])
            || text
                .strip_suffix(':')
                .is_some_and(|text| text.ends_with(char::is_alphabetic))
        {
            text.push(' ');
        }
        text.push(character);
    }
    text
}

fn split_words(title: &str) -> Vec<Word<'_>> {
    let mut words = Vec::<Word>::new();
    for cell in title.split(CELL_SEPARATOR) {
        for raw_text in cell.split_whitespace() {
            let text = (raw_text.trim_start_matches('('))
                .trim_end_matches([',', ';', '.', ':', ')', '-', '–', '|']);
            if let Some(previous) = words.last_mut() {
                previous.ends_phrase |= text.is_empty() || raw_text.starts_with('(');
                previous.has_colon |= raw_text == ":";
                previous.ends_label |= raw_text == ":";
            }
            if !text.is_empty() {
                words.push(Word {
                    text,
                    ends_label: raw_text.ends_with([':', ',', ';']),
                    has_colon: raw_text.ends_with(':'),
                    ends_phrase: !raw_text.ends_with(text),
                });
            }
        }
        if let Some(last) = words.last_mut() {
            (last.ends_label, last.ends_phrase) = (true, true);
        }
    }
    words
}

fn join_words(words: &[Word]) -> String {
    Vec::from_iter(words.iter().map(|word| word.text)).join(" ")
}
