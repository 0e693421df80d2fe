//! The cells by which a row may declare itself a total. [`super::totals`] checks them against the amounts.

use std::collections::BTreeMap;

use super::other_columns::OtherColumn;
use super::rows::RowRecord;
use crate::group_ids::is_placeholder;
use crate::scale::is_currency;
use crate::table::cell::{
    MAX_EXAMINED_BYTES, contains_word, has_total_word, is_any_of, is_subtotal_label, is_total_word,
    iter_words,
};

/// The columns from this index on count as one, which bounds the time of the check.
const LAST_COLUMN_INDEX: usize = 63;

/// Stands for the column of the IDs.
const ID_COLUMN_INDEX: usize = LAST_COLUMN_INDEX + 1;

/// What a pivot table or a `ROLLUP` writes into the columns that a total spans.
const ALL_LABELS: &[&str] = &[
    "all", "(all)", "alle", "tous", "overall", "σ", "∑", "*", "**", "***",
];

/// The words that a label may have beside `Total`.
const LABEL_WORDS: &str = "for of the all für de net exposure exposures amount group counterparty \
    obligor customer client loans facilities rows";

/// The words after which a final `Total` is part of a sentence.
const PREPOSITIONS: &str = "by in of to from with lump";

/// The last words of the headings of columns that identify a row.
const KEY_HEADINGS: &str =
    "id no number ref reference name facility trade deal account contract loan obligor";

/// The words of the keys that identify a row, and not its counterparty or its branch.
const ROW_KEY_WORDS: &str = "facility trade deal account contract loan position transaction";

/// How clearly a cell says that its row is a total.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MarkKind {
    /// Text with a word like `Total`, or an empty cell. Ordinary rows often have either.
    Hint,
    /// An empty cell in a column like `facility_id`.
    EmptyKey,
    /// `Total`, `All` or `Acme Total`, which may also be a category or a name.
    Label,
    /// `Total exposure`, or `Total` with a cell of the rows that it sums.
    Explicit,
    /// `Subtotal` or `Group total`, which may also sum some adjacent counterparties.
    Subtotal,
}

/// The rows that have one kind of mark in one column.
pub(super) struct Mark {
    pub(super) kind: MarkKind,
    /// For each row, whether it has the mark.
    pub(super) flags: Vec<bool>,
}

/// The cells with content of one row.
#[derive(Clone, Default)]
struct RowText {
    line: u32,
    id_hash: u64,
    text: String,
    /// The column index and the range in `text` of each cell. The first is the ID.
    cells: Vec<(usize, std::ops::Range<usize>)>,
}

impl RowText {
    fn iter_cells(&self) -> impl Iterator<Item = (usize, &str)> + Clone {
        (self.cells.iter()).map(|(index, range)| (*index, &self.text[range.clone()]))
    }

    fn push_cell(&mut self, column_index: usize, text: &str) {
        let start = self.text.len();
        self.text.push_str(text);
        self.cells.push((column_index, start..self.text.len()));
    }
}

#[derive(Clone, Default)]
pub(super) struct MarkCollector {
    /// The last three rows. A label can name a cell of the row before it or after it.
    window: [RowText; 3],
    /// The ascending lines of the marked rows, by column index and kind.
    lines: BTreeMap<(usize, MarkKind), Vec<u32>>,
}

pub(super) fn get_column_bit(column_index: usize) -> u64 {
    1 << column_index.min(LAST_COLUMN_INDEX)
}

/// Returns whether `text` is a placeholder like `NULL`, `NA` or `\N`. Its first two bytes rule out most cells.
#[inline]
pub(super) fn is_null_key(text: &str) -> bool {
    match text.as_bytes() {
        [_, b'0'..=b'9', ..] => false,
        [first, ..] if first.is_ascii_alphanumeric() && !first.eq_ignore_ascii_case(&b'n') => false,
        _ => text.len() <= MAX_EXAMINED_BYTES && is_placeholder(text),
    }
}

impl MarkCollector {
    /// Starts the row to which [`Self::add_cell`] adds.
    pub(super) fn start_row(&mut self, line: u32, id: &str, id_hash: u64) {
        self.advance_window();
        let row = &mut self.window[2];
        (row.line, row.id_hash) = (line, id_hash);
        row.push_cell(ID_COLUMN_INDEX, id);
    }

    pub(super) fn add_cell(&mut self, column_index: usize, text: &str) {
        if text.len() <= MAX_EXAMINED_BYTES {
            self.window[2].push_cell(column_index.min(LAST_COLUMN_INDEX), text);
        }
    }

    /// Records the marks of the middle row.
    fn record_marks(&mut self) {
        let [previous, row, next] = &self.window;
        for (index, text) in row.iter_cells() {
            // A text that both rows have, such as a name, tells neither from the other.
            let neighbors = [previous, next].into_iter().filter(|other| {
                other.id_hash == row.id_hash && other.iter_cells().all(|cell| cell != (index, text))
            });
            let subjects =
                (row.iter_cells().take(1)).chain(neighbors.flat_map(RowText::iter_cells));
            if let Some(kind) = classify_cell(text, subjects.map(|(_, text)| text)) {
                self.lines.entry((index, kind)).or_default().push(row.line);
            }
        }
    }

    fn advance_window(&mut self) {
        self.record_marks();
        self.window.rotate_left(1);
        self.window[2].text.clear();
        self.window[2].cells.clear();
    }

    /// Returns each mark that some of `rows` have.
    pub(super) fn into_marks(
        mut self,
        rows: &[RowRecord],
        columns: &[OtherColumn],
    ) -> impl Iterator<Item = Mark> {
        self.advance_window();
        self.advance_window();
        let labels = self.lines.into_iter().map(|((_, kind), lines)| Mark {
            kind,
            flags: rows
                .iter()
                .map(|row| lines.binary_search(&row.line).is_ok())
                .collect(),
        });
        // Either may mark the totals while ordinary rows have the other.
        let empty_cells = iter_column_marks(rows, columns, |row| !row.filled_columns, |_, _| false);
        let placeholders = iter_column_marks(
            rows,
            columns,
            |row| row.placeholder_columns,
            has_other_row_key,
        );
        labels.chain(empty_cells).chain(placeholders)
    }
}

/// Returns a mark for each of `columns` that is among the `get_missing_columns` of some `rows`, and not of all.
/// A key for which `is_optional` holds gives only a hint.
fn iter_column_marks(
    rows: &[RowRecord],
    columns: &[OtherColumn],
    get_missing_columns: fn(&RowRecord) -> u64,
    is_optional: fn(&OtherColumn, &[OtherColumn]) -> bool,
) -> impl Iterator<Item = Mark> {
    let row_bits = rows.iter().map(get_missing_columns);
    let missing_columns = row_bits.clone().fold(0, |bits, row| bits | row);
    let filled_columns = row_bits.clone().fold(0, |bits, row| bits | !row);
    (columns.iter())
        .zip((0..=LAST_COLUMN_INDEX).map(get_column_bit))
        .filter(move |(_, bit)| filled_columns & missing_columns & bit != 0)
        .map(move |(column, bit)| Mark {
            kind: if is_key_column(column) && !is_optional(column, columns) {
                MarkKind::EmptyKey
            } else {
                MarkKind::Hint
            },
            flags: row_bits.clone().map(|row| row & bit != 0).collect(),
        })
}

/// Returns whether another of `columns` identifies each row. Then `column` may be optional, as `collateral_id` is.
fn has_other_row_key(column: &OtherColumn, columns: &[OtherColumn]) -> bool {
    columns.iter().any(|other| {
        other.heading != column.heading
            && other.identifies_rows()
            && is_key_column(other)
            && iter_words(&other.heading.to_lowercase())
                .any(|word| contains_word(ROW_KEY_WORDS, word))
    })
}

fn is_key_column(column: &OtherColumn) -> bool {
    (iter_words(&column.heading.to_lowercase()).last())
        .is_some_and(|word| contains_word(KEY_HEADINGS, word))
}

/// `subjects` are the texts that a label in this row can name.
#[inline]
fn classify_cell<'a>(text: &str, mut subjects: impl Iterator<Item = &'a str>) -> Option<MarkKind> {
    if !has_total_word(text) {
        let is_label = text.len() <= "overall".len() && is_any_of(ALL_LABELS, text);
        return is_label.then_some(MarkKind::Label);
    }
    let lower_case = text.to_lowercase();
    let words = Vec::from_iter(iter_words(&lower_case));
    let (subject, is_phrase) = match words[..] {
        // `Group total assets` is a sentence, and `Group total Acme` a label.
        ["group", "total", word, ..]
            if text.contains(word)
                && word.starts_with(char::is_lowercase)
                && !contains_word(LABEL_WORDS, word) =>
        {
            return Some(MarkKind::Hint);
        }
        _ if is_subtotal_label(text) => return Some(MarkKind::Subtotal),
        [_] => return Some(MarkKind::Label),
        [first, "for" | "of" | "für", ref rest @ ..] if is_total_word(first) => {
            (rest, words[1] != "of")
        }
        [.., previous, last] if is_total_word(last) => (
            &words[..words.len() - 1],
            !contains_word(PREPOSITIONS, previous),
        ),
        [first, ref rest @ ..] if is_total_word(first) => (rest, false),
        _ => return Some(MarkKind::Hint),
    };
    let is_label_word = |word: &&str| {
        contains_word(LABEL_WORDS, word) || is_currency(word) || word.parse::<u32>().is_ok()
    };
    let is_explicit = subject.iter().all(is_label_word)
        || subjects.any(|text| iter_words(&text.to_lowercase()).eq(subject.iter().copied()));
    Some(match (is_explicit, is_phrase) {
        (true, _) if subject.contains(&"group") => MarkKind::Subtotal,
        (true, _) => MarkKind::Explicit,
        (false, true) => MarkKind::Label,
        (false, false) => MarkKind::Hint,
    })
}
