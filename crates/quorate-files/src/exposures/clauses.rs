//! Splits a title such as `Loans in EUR k, swaps in EUR m` into what it says about each subject.

use std::ops::Range;

use crate::scale::{Scale, is_currency};
use crate::stated_currencies::list_heading_currencies;
use crate::table::cell::{MAX_EXAMINED_BYTES, iter_words};

/// What precedes a unit or a currency.
const SEPARATORS: [&str; 4] = [" in ", "(in ", "(", ":"];

/// What follows one, or separates two subjects.
const BOUNDARIES: [&str; 7] = [" and ", ",", ";", "&", "/", "(", ")"];

/// Some subjects, with their unit or currency.
pub(super) struct Clause<'a> {
    /// Its location in the title.
    pub(super) range: Range<usize>,
    /// The phrases that may each name a subject.
    pub(super) phrases: Vec<&'a str>,
    /// The text after them, which starts with a separator.
    pub(super) predicate: &'a str,
}

impl Clause<'_> {
    /// Returns whether the predicate is nothing but a currency or a word like `units`.
    pub(super) fn is_unscaled(&self) -> bool {
        Scale::parse_text(self.predicate) == Some(Scale::ONE)
    }
}

/// Returns the clauses of `title`. Each ends where the subjects of the next begin. With
/// `has_several_inputs`, a currency needs no separator, as in `Loans EUR k`.
pub(super) fn split_clauses(title: &str, has_several_inputs: bool) -> Vec<Clause<'_>> {
    if title.len() > MAX_EXAMINED_BYTES {
        return Vec::new();
    }
    let (mut starts, mut offset) = (Vec::<[usize; 2]>::new(), 0);
    let mut term_end = None;
    let find_separator = |offset| {
        let space = find_currency_space(title, offset).filter(|_| has_several_inputs);
        (find_marker(title, offset, &SEPARATORS)
            .into_iter()
            .chain(space))
        .min_by_key(|range| range.start)
    };
    while let Some(separator) = find_separator(offset) {
        offset = separator.end;
        let markers = [&SEPARATORS[..], &BOUNDARIES].concat();
        let end = find_marker(title, offset, &markers).map_or(title.len(), |marker| marker.start);
        if !is_term(&title[offset..end]) {
            continue;
        }
        let start = match term_end.replace(end) {
            None => Some(0),
            Some(end) => find_marker(title, end, &BOUNDARIES).map(|boundary| boundary.start),
        };
        // Without subjects of its own, as in `EUR (thousands)`, a term continues the previous clause.
        let subjects = start.and_then(|start| Some((start, title.get(start..separator.start)?)));
        if let Some((start, text)) = subjects.filter(|(_, text)| text.contains(char::is_alphabetic))
        {
            let sentence_start = text.rfind(';').unwrap_or(0);
            starts.push([start + sentence_start, separator.start]);
        }
    }
    let ends = (starts.iter().skip(1).map(|[start, _]| *start)).chain([title.len()]);
    Vec::from_iter(starts.iter().zip(ends).map(|(&[start, separator], end)| {
        let end = (title[separator..end].find(';')).map_or(end, |length| separator + length);
        Clause {
            range: start..end,
            phrases: split_phrases(&title[start..separator]),
            predicate: &title[separator..end],
        }
    }))
}

/// Returns whether `text` states a unit or starts with a currency.
fn is_term(text: &str) -> bool {
    let first_word = iter_words(text).next().unwrap_or_default();
    Scale::parse_text(text.trim()).is_some()
        || Scale::find_statement(&format!("in {text}")).is_some()
        || !list_heading_currencies(&format!("({first_word})")).is_empty()
}

/// Returns the first space from `offset` on that precedes a currency.
fn find_currency_space(title: &str, offset: usize) -> Option<Range<usize>> {
    let mut indices = title[offset..]
        .match_indices(' ')
        .map(|(index, _)| offset + index);
    let index = indices.find(|index| {
        let word = title[index + 1..]
            .split([' ', ',', ';'])
            .next()
            .unwrap_or_default();
        is_currency(&word.to_lowercase())
    })?;
    Some(index..index + 1)
}

fn split_phrases(mut text: &str) -> Vec<&str> {
    let mut phrases = Vec::new();
    while let Some(boundary) = find_marker(text, 0, &BOUNDARIES) {
        phrases.push(&text[..boundary.start]);
        text = &text[boundary.end..];
    }
    phrases.push(text);
    phrases
}

/// Returns the first of `markers` from `offset` on, in any letter case. A thousands separator is none.
fn find_marker(text: &str, offset: usize, markers: &[&str]) -> Option<Range<usize>> {
    (offset..text.len()).find_map(|index| {
        let rest = &text.as_bytes()[index..];
        let marker = markers.iter().find(|marker| {
            (rest.get(..marker.len()))
                .is_some_and(|start| start.eq_ignore_ascii_case(marker.as_bytes()))
        })?;
        (!rest.starts_with(b",000")).then_some(index..index + marker.len())
    })
}
