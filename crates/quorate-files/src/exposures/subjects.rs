//! Which of a program's inputs a title or a heading such as `loan_unit` names.

use crate::scale::AMOUNT_WORDS;
use crate::table::cell::{contains_word, iter_words, normalize_heading};

/// The words by which the heading of some amounts differs from those of the other inputs.
pub(crate) struct Subject(Vec<String>);

impl Subject {
    /// Omits words such as `amount` from `heading`, unless only they tell it from the other `input_headings`.
    pub(crate) fn new(heading: &str, input_headings: &[String]) -> Self {
        let words = list_specific_words(heading);
        let is_ambiguous = (input_headings.iter().filter(|other| *other != heading))
            .any(|other| words.is_empty() || list_specific_words(other) == words);
        Self(if is_ambiguous {
            list_words(heading)
        } else {
            words
        })
    }

    /// Returns the other words of `text`, apart from those like `amount`, if it names this subject.
    pub(crate) fn remove_from(&self, text: &str) -> Option<Vec<String>> {
        let words = list_words(text);
        let mut rest = list_specific_words(text);
        rest.retain(|word| !self.0.contains(word));
        (!self.0.is_empty() && self.0.iter().all(|word| words.contains(word))).then_some(rest)
    }

    /// Returns the clause of `title` that is about this subject, alone or with others.
    pub(crate) fn find_clause<'a>(&self, title: &'a str) -> Option<&'a str> {
        let is_named = |text: &str| {
            self.remove_from(text).is_some_and(|rest| rest.is_empty())
                && !(list_words(text).contains(&"all".to_owned())
                    && self.0.iter().all(|word| contains_word(AMOUNT_WORDS, word)))
        };
        let (mut start, mut end) = (0, 0);
        for part in title.split_inclusive([',', ';']) {
            end += part.len();
            let clause = &title[start..end];
            let subjects =
                ([" in ", "(", ":"].into_iter()).find_map(|separator| clause.split_once(separator));
            let mut names = (subjects
                .into_iter()
                .flat_map(|(subjects, _)| subjects.split(" and ")))
            .flat_map(|text| text.split([',', '&', '/']));
            if names.any(is_named) {
                return Some(clause.trim_end_matches([',', ';']).trim());
            }
            // A comma before the unit separates the subjects of one clause.
            if subjects.is_some() || part.ends_with(';') {
                start = end;
            }
        }
        None
    }
}

/// Returns the words of `text` in the singular.
fn list_words(text: &str) -> Vec<String> {
    Vec::from_iter(
        iter_words(&normalize_heading(text)).map(|word| word.trim_end_matches('s').to_owned()),
    )
}

fn list_specific_words(text: &str) -> Vec<String> {
    let is_general = |word: &String| {
        contains_word(AMOUNT_WORDS, word) || contains_word(AMOUNT_WORDS, &format!("{word}s"))
    };
    Vec::from_iter(
        list_words(text)
            .into_iter()
            .filter(|word| !is_general(word)),
    )
}
