//! Finds the rows of a counterparty list that are a footer, a subtotal, a rule or a repeated header.
//!
//! `Total` can be a real ID, so a word alone decides nothing. The row must also differ from the
//! rows above it: by an empty line, by the lack of a name, by the form of its ID, or as their sum.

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

/// Words of the footers that exports append, apart from totals.
const FOOTER_WORDS: &[&str] = &[
    "count",
    "row",
    "rows",
    "records",
    "entries",
    "counterparties",
    "end",
    "eof",
    "page",
    "source",
    "generated",
    "exported",
    "printed",
    "created",
    "confidential",
    "anzahl",
    "seite",
    "quelle",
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

/// Returns whether the last row of `list` is labelled as a total, and has the sum of a column of
/// `source` that the list ignores.
pub(crate) fn has_sum_footer(
    list: &CounterpartyList,
    source: TableSource<'_>,
    options: &InputOptions,
) -> Result<bool, LineError> {
    let last_row = list.get_counterparty(list.len() - 1);
    if !has_total_word(last_row.id)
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
            is_found |= row_count == list.len() && *count > 1 && is_sum(number, *sum, *count);
            (*sum, *count) = (*sum + number, *count + 1);
        });
        Ok(())
    })?;
    Ok(is_found)
}

fn has_footer_word(id: &str) -> bool {
    let is_code = !is_phrase(id) && has_digit(id);
    !is_code && iter_words(id).any(|word| is_any_of(FOOTER_WORDS, word))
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
