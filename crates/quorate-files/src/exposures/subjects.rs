//! Which of a program's inputs a title or a heading such as `loan_unit` names.

use std::borrow::Cow;
use std::sync::Arc;

use super::clauses::Clause;
use super::signs::is_sign_name;
use crate::scale::AMOUNT_WORDS;
use crate::table::cell::{contains_word, iter_words, normalize_heading};
use crate::table::matches_column;

/// The words after which a phrase no longer names its subject.
const LINKING_WORDS: &str = "by per on of for as at are is stated shown reported expressed";

/// The names of a column of amounts.
#[derive(Clone)]
struct ColumnNames {
    heading: String,
    input_name: String,
    /// The words by which each of these two differs from those of the other inputs.
    word_lists: Vec<Vec<String>>,
}

/// The names of all of a program's columns by ID.
#[derive(Clone, Default)]
pub struct InputSubjects(Arc<[ColumnNames]>);

impl InputSubjects {
    /// Takes the heading of each column, and the name of its input.
    pub(crate) fn new(columns: &[(&str, &str)]) -> Self {
        Self(Arc::from_iter(columns.iter().map(|&(heading, name)| {
            let headings =
                (columns.iter().map(|column| column.0)).filter(|other| *other != heading);
            let other_inputs = columns.iter().filter(|column| column.1 != name);
            let mut word_lists = vec![select_words(heading, headings)];
            if heading != name && !(other_inputs.clone()).any(|other| matches_column(other.0, name))
            {
                word_lists.push(select_words(name, other_inputs.map(|column| column.1)));
            }
            ColumnNames {
                heading: heading.to_owned(),
                input_name: name.to_owned(),
                word_lists,
            }
        })))
    }

    /// Returns the subject of the amounts under `heading`, which need not be an input by ID.
    pub(crate) fn get_subject(&self, heading: &str) -> Subject<'_> {
        let names = (self.0.iter()).find(|names| matches_column(heading, &names.heading));
        let build_names = || ColumnNames {
            heading: heading.to_owned(),
            input_name: heading.to_owned(),
            word_lists: vec![select_words(
                heading,
                self.0.iter().map(|names| &*names.heading),
            )],
        };
        Subject {
            names: names.map_or_else(|| Cow::Owned(build_names()), Cow::Borrowed),
            columns: &self.0,
        }
    }

    /// Returns the subject of the first input that `heading` is named after, and its other words.
    pub(crate) fn find_owner(&self, heading: &str) -> Option<(Subject<'_>, Vec<String>)> {
        iter_subjects(&self.0).find_map(|subject| {
            let rest = subject.remove_from(heading)?;
            // The `credit` of `debit_credit` names no input.
            let is_part_of_sign =
                is_sign_name(&list_words(heading).concat()) && !is_sign_name(&rest.concat());
            (!is_part_of_sign).then_some((subject, rest))
        })
    }
}

/// One column of amounts, among those of a program's other inputs.
pub(crate) struct Subject<'a> {
    names: Cow<'a, ColumnNames>,
    columns: &'a [ColumnNames],
}

impl Subject<'_> {
    pub(crate) fn get_heading(&self) -> &str {
        &self.names.heading
    }

    pub(crate) fn get_input_name(&self) -> &str {
        &self.names.input_name
    }

    /// Returns whether the table has the amounts of further inputs.
    pub(crate) fn has_other_inputs(&self) -> bool {
        self.columns.len() > 1
    }

    /// Returns the other words of `text`, apart from those like `amount`, if it names this subject.
    pub(crate) fn remove_from(&self, text: &str) -> Option<Vec<String>> {
        let mut words = list_words(text);
        let name = self.find_name(&words)?;
        words.retain(|word| !is_general_word(word) && !name.contains(&convert_to_stem(word)));
        Some(words)
    }

    /// Returns the name among `words`, unless they have a longer one of another input, as `loan_fee` is to `loan`.
    fn find_name(&self, words: &[String]) -> Option<&[String]> {
        let stems = Vec::from_iter(words.iter().map(|word| convert_to_stem(word)));
        let is_part = |part: &[String], whole: &[String]| {
            !part.is_empty() && part.iter().all(|word| whole.contains(word))
        };
        let name = (self.names.word_lists.iter()).find(|name| is_part(name, &stems))?;
        let mut other_names = self.columns.iter().flat_map(|names| &names.word_lists);
        let has_longer_name = other_names.any(|other| {
            other.len() > name.len() && is_part(name, other) && is_part(other, &stems)
        });
        (!has_longer_name).then_some(name)
    }

    /// Returns whether `clause` is about this subject, alone or with others.
    pub(super) fn is_named_in(&self, clause: &Clause<'_>) -> bool {
        // Beside another input, `loan book` names the loans too.
        (clause.phrases.iter()).any(|phrase| self.is_head_of(phrase))
            || (clause.phrases.iter())
                .any(|phrase| self.remove_from(phrase).is_some() && !self.is_general_in(phrase))
                && self.names_any_input(clause)
    }

    /// Returns whether `clause` is about any of the program's inputs.
    pub(super) fn names_any_input(&self, clause: &Clause<'_>) -> bool {
        iter_subjects(self.columns)
            .any(|subject| (clause.phrases.iter()).any(|phrase| subject.is_head_of(phrase)))
    }

    /// Returns whether `phrase` is like `loans`, or among several inputs like `gross loans by desk`, and unlike `loan limits`.
    fn is_head_of(&self, phrase: &str) -> bool {
        if (self.remove_from(phrase)).is_some_and(|rest| rest.is_empty()) {
            return !(self.is_general_in(phrase) && list_words(phrase).contains(&"all".to_owned()));
        }
        let mut words = list_words(phrase);
        let end = (words.iter()).position(|word| contains_word(LINKING_WORDS, word));
        words.truncate(end.unwrap_or(words.len()));
        let head = words.iter().rfind(|word| !is_general_word(word));
        self.has_other_inputs()
            && (self.find_name(&words).zip(head))
                .is_some_and(|(name, head)| name.contains(&convert_to_stem(head)))
    }

    /// Returns whether `text` names this subject only by words like `amount`.
    fn is_general_in(&self, text: &str) -> bool {
        (self.find_name(&list_words(text)))
            .is_some_and(|name| name.iter().all(|word| is_general_word(word)))
    }
}

fn iter_subjects(columns: &[ColumnNames]) -> impl Iterator<Item = Subject<'_>> {
    columns.iter().map(move |names| Subject {
        names: Cow::Borrowed(names),
        columns,
    })
}

/// Returns the stems of `name` without words such as `amount`, unless only those tell it from `other_names`.
fn select_words<'a>(name: &str, mut other_names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let list_stems = |text: &str, has_general_words: bool| {
        let words = list_words(text).into_iter();
        let words = words.filter(|word| has_general_words || !is_general_word(word));
        Vec::from_iter(words.map(|word| convert_to_stem(&word)))
    };
    let stems = list_stems(name, false);
    match other_names.any(|other| stems.is_empty() || list_stems(other, false) == stems) {
        true => list_stems(name, true),
        false => stems,
    }
}

fn list_words(text: &str) -> Vec<String> {
    Vec::from_iter(iter_words(&normalize_heading(text)).map(str::to_owned))
}

/// Returns what the singular and the plural of `word` have in common.
fn convert_to_stem(word: &str) -> String {
    if let Some(stem) = word.strip_suffix("ies") {
        return format!("{stem}y");
    }
    let has_long_ending = ["sses", "xes", "shes"]
        .iter()
        .any(|end| word.ends_with(end));
    let length = word.len() - 2 * usize::from(has_long_ending);
    word[..length].trim_end_matches('s').to_owned()
}

fn is_general_word(word: &str) -> bool {
    let stem = convert_to_stem(word);
    contains_word(AMOUNT_WORDS, &stem) || contains_word(AMOUNT_WORDS, &format!("{stem}s"))
}
