//! The text of one cell, and what it looks like.

/// Longer text is not examined for numbers, headings or labels. Many cells of a workbook can share
/// one long string, so the work per cell must not depend on its length.
pub(super) const MAX_EXAMINED_BYTES: usize = 256;

/// What spreadsheets and report writers call a row that totals other rows.
const TOTAL_LABELS: [&str; 15] = [
    "total",
    "totals",
    "subtotal",
    "sub-total",
    "sub total",
    "grand total",
    "sum",
    "summe",
    "zwischensumme",
    "gesamt",
    "ergebnis",
    "gesamtergebnis",
    "sous-total",
    "totale",
    "totaal",
];

/// The trimmed text of a cell.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cell<'a> {
    pub(crate) text: &'a str,
    /// Whether this is a typed number, which is written with a decimal point and no grouping.
    pub(crate) is_number: bool,
}

impl<'a> Cell<'a> {
    #[inline]
    pub(crate) fn new(text: &'a str, is_number: bool) -> Self {
        Self {
            text: trim_padding(text),
            is_number,
        }
    }
}

#[inline]
pub(super) fn trim_padding(text: &str) -> &str {
    let is_visible = |byte: Option<&u8>| byte.is_none_or(u8::is_ascii_graphic);
    if is_visible(text.as_bytes().first()) && is_visible(text.as_bytes().last()) {
        return text;
    }
    // Invisible characters arrive with text pasted from web pages.
    text.trim_matches(|character: char| {
        character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}')
    })
}

/// Returns whether `text` is like `Subtotal`, or like `A Total` in a row whose ID is `A`.
pub(super) fn is_total_label(text: &str, row_id: &str) -> bool {
    if text.len() > MAX_EXAMINED_BYTES {
        return false;
    }
    let is_label = |text: &str| {
        let text = text.strip_suffix(':').unwrap_or(text).trim_ascii();
        TOTAL_LABELS
            .iter()
            .any(|label| label.eq_ignore_ascii_case(text))
    };
    is_label(text)
        || text.strip_prefix(row_id).is_some_and(is_label)
        || text.strip_suffix(row_id).is_some_and(is_label)
}

/// Returns whether any word of `text` is like `Total`.
pub(super) fn has_total_word(text: &str) -> bool {
    text.len() <= MAX_EXAMINED_BYTES && text.split_whitespace().any(|word| is_total_label(word, ""))
}
