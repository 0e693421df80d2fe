//! Finds the rows of a counterparty list that are a footer, a subtotal, a rule or a repeated header.
//!
//! `Total` can be a real ID, so a word alone decides nothing. The row must also differ from the
//! rows above it: by an empty line, by the lack of a name, by the form of its ID, or as their sum.
//! A row without such a word must differ in two ways.

use foldhash::HashMap;

use crate::amount::{DecimalParser, Rounding};
use crate::counterparties::{COLUMNS, CounterpartyList, ID_COLUMN};
use crate::error::LineError;
use crate::options::InputOptions;
use crate::subtotals::is_sum;
use crate::table::cell::{
    has_total_word, is_any_of, is_subtotal_label, is_total_label, iter_words,
};
use crate::table::{Cell, TableSource, matches_column, read_table};

/// A footer starts among this many last rows.
const MAX_FOOTER_ROW_COUNT: usize = 8;

/// Two differences of form mark a footer only below this many rows.
const MIN_UNIFORM_ROW_COUNT: usize = 10;

/// Words of the footers that exports append, apart from totals.
const FOOTER_WORDS: &[&str] = &[
    "rows",
    "entries",
    "counterparties",
    "eof",
    "generated",
    "exported",
    "printed",
    "created",
    "confidential",
    "anzahl",
];

/// Words of footers that are also parts of names, as in `Michael Page`.
const AMBIGUOUS_FOOTER_WORDS: &[&str] = &[
    "count", "row", "record", "records", "end", "page", "source", "seite", "quelle", "trailer",
    "footer",
];

/// The types of a last record, which may be followed by the record count.
const TRAILER_TYPES: &[&str] = &["trailer", "trl", "tlr", "footer", "eof"];

/// The first words of the rows that stand for all remaining counterparties, and often have no name.
const REMAINDER_WORDS: &[&str] = &[
    "other",
    "others",
    "misc",
    "miscellaneous",
    "rest",
    "unknown",
    "unallocated",
    "unassigned",
    "sonstige",
    "autres",
];

/// Returns the index of the first row of `list` that is no counterparty.
pub(crate) fn find_footer(
    list: &CounterpartyList,
    get_line: impl Fn(usize) -> usize,
) -> Option<usize> {
    let first_index = list.len().saturating_sub(MAX_FOOTER_ROW_COUNT).max(1);
    let inner_index = list.iter_counterparties().position(|row| {
        // Most IDs have a digit, and no label has.
        !has_digit(row.id)
            && (matches_column(row.id, ID_COLUMN.name)
                || row.id.len() >= 3 && row.id.chars().all(|character| "-=_*`".contains(character))
                || !has_letter(row.name) && is_subtotal_label(row.id))
    });
    inner_index
        .or_else(|| (first_index..list.len()).find(|&index| starts_footer(list, index, &get_line)))
        .or_else(|| has_trailer(list).then(|| list.len() - 1))
}

/// Returns whether the last row of `list` states the number of rows or lacks their form, whatever its label.
fn has_trailer(list: &CounterpartyList) -> bool {
    let index = list.len().saturating_sub(1);
    if index < 2 {
        return false;
    }
    let (row, body) = (
        list.get_counterparty(index),
        list.iter_counterparties().take(index),
    );
    let has_other_id = has_other_form(list);
    let lacks_name = !has_letter(row.name) && body.clone().all(|row| has_letter(row.name));
    // In `Bank 1`, `Bank 2`, each row has its own number.
    let previous = list.get_counterparty(index - 1);
    let states_count = |text: &str, previous_text: &str| {
        let count = iter_words(text).next().and_then(|word| word.parse().ok());
        count.is_some_and(|count: i128| {
            is_row_count(count, index)
                && !iter_words(previous_text).any(|word| word.parse() == Ok(count - 1))
        })
    };
    let record_type = row
        .id
        .trim_end_matches(|character: char| !character.is_alphabetic());
    is_any_of(TRAILER_TYPES, record_type) && !has_letter(row.name) && has_other_id
        || states_count(row.name, previous.name)
            && (has_other_id || lacks_name && !has_digit(row.id))
        || states_count(row.id, previous.id) && is_phrase(row.id) && has_other_id
        || lacks_name
            && has_other_id
            && (index >= MIN_UNIFORM_ROW_COUNT || is_phrase(row.id) && has_digit(row.id))
            && !iter_words(row.id)
                .take(1)
                .any(|word| is_any_of(REMAINDER_WORDS, word))
}

/// Returns whether the IDs of `list` are codes, apart from the last one.
fn has_other_form(list: &CounterpartyList) -> bool {
    let mut ids = list.iter_counterparties().map(|row| row.id).rev();
    let Some(last_id) = ids.next() else {
        return false;
    };
    let record_type = last_id.trim_end_matches(|character: char| character.is_ascii_digit());
    let is_code = |id: &str| has_digit(id) && !is_phrase(id);
    (!is_code(last_id) || is_any_of(TRAILER_TYPES, record_type))
        && ids.all(|id| is_code(id) && !id.starts_with(record_type))
}

/// Returns whether `number` counts `row_count` rows, with or without the header and the footer.
fn is_row_count(number: i128, row_count: usize) -> bool {
    (0..=2).contains(&(number - row_count as i128))
}

fn starts_footer(list: &CounterpartyList, index: usize, get_line: impl Fn(usize) -> usize) -> bool {
    let is_label = |id: &str| has_total_word(id) || has_footer_word(id);
    let mut footer = (index..list.len()).map(|index| list.get_counterparty(index));
    if !footer.all(|row| is_label(row.id) || is_phrase(row.id)) {
        return false;
    }
    let (row, body) = (
        list.get_counterparty(index),
        list.iter_counterparties().take(index),
    );
    let follows_empty_line = |index: usize| get_line(index) > get_line(index - 1) + 1;
    let is_set_apart = follows_empty_line(index) && !(1..index).any(follows_empty_line);
    let is_only_phrase = is_phrase(row.id) && !body.clone().any(|row| is_phrase(row.id));
    if has_letter(row.name) || !is_label(row.id) {
        let has_name = has_letter(row.name) && !is_total_label(row.name, "");
        return is_set_apart
            && (is_only_phrase && !has_total_word(row.id) && has_footer_word(row.id)
                || !has_name && (is_only_phrase || is_label(row.id)));
    }
    // Among the IDs `BP` and `Shell`, `Total SA` is a company.
    let is_remark = has_footer_word(row.id)
        || row.id.contains(':')
        || body.clone().all(|row| has_digit(row.id));
    is_set_apart
        || is_only_phrase && is_remark
        || row.name.parse() == Ok(index)
        || body.clone().all(|row| has_letter(row.name))
}

/// Returns whether the last row of `list` is labelled as a total or has another form of ID, and has the
/// sum or the count of the rows in a column of `source` that the list ignores.
pub(crate) fn has_sum_footer(
    list: &CounterpartyList,
    source: TableSource<'_>,
    options: &InputOptions,
) -> Result<bool, LineError> {
    let last_row = list.get_counterparty(list.len() - 1);
    let is_labelled = has_total_word(last_row.id);
    let has_names = || list.iter_counterparties().any(|row| has_letter(row.name));
    if !(is_labelled || has_other_form(list) && has_names())
        || has_letter(last_row.name) && !is_total_label(last_row.name, "")
    {
        return Ok(false);
    }
    // The sum and the count of the numbers above the last row, by column index.
    let mut sums = HashMap::<usize, (i128, usize)>::default();
    let (mut row_count, mut is_found) = (0, false);
    read_table(source, &COLUMNS, options, |row| {
        row_count += 1;
        (row.visit_ignored_cells)(&mut |index, text| {
            // An ambiguous `1,250` is read as a typed number would be.
            let numbers = [false, true].into_iter().filter_map(|is_number| {
                let mut parser = DecimalParser::new(Rounding::HalfAwayFromZero);
                parser
                    .parse_cell(row.line, Cell::new(text, is_number), 2)
                    .ok()
            });
            let Some(number) = numbers.map(i128::from).next() else {
                return;
            };
            let (sum, count) = sums.entry(index).or_default();
            // A column that numbers the rows from 0 or 1 has the count in every row.
            let row_number_sum = 50 * (*count * (*count + 1)) as i128;
            let is_count = !is_labelled
                && number == 100 * (row_count as i128 - 1)
                && (*count == 0 || *sum > row_number_sum);
            is_found |= row_count == list.len()
                && (*count > 1 && is_sum(number, *sum, *count) || row_count > 2 && is_count);
            (*sum, *count) = (*sum + number, *count + 1);
        });
        Ok(())
    })?;
    Ok(is_found)
}

fn has_footer_word(id: &str) -> bool {
    let is_code = !is_phrase(id) && has_digit(id);
    let is_ambiguous = |word| is_any_of(AMBIGUOUS_FOOTER_WORDS, word);
    let is_remark = has_digit(id)
        || id.contains(':')
        || iter_words(id).all(is_ambiguous)
        || (iter_words(id).zip(iter_words(id).skip(1)))
            .any(|(word, next)| is_any_of(&["end"], word) && is_any_of(&["of"], next));
    !is_code
        && iter_words(id)
            .any(|word| is_any_of(FOOTER_WORDS, word) || is_remark && is_ambiguous(word))
}

fn is_phrase(id: &str) -> bool {
    id.contains(char::is_whitespace) || id.ends_with(':')
}

fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}

fn has_letter(text: &str) -> bool {
    text.contains(char::is_alphabetic)
}
