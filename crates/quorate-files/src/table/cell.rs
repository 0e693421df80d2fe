//! The text of one cell, and what it looks like.

/// Longer text is not examined for numbers, headings or labels. Many cells of a workbook can share
/// one long string, so the work per cell must not depend on its length.
pub(crate) const MAX_EXAMINED_BYTES: usize = 256;

/// What spreadsheets and report writers call a row that totals other rows. Each can also be a word
/// of a name or a comment.
const TOTAL_LABELS: &[&str] = &[
    "total",
    "totals",
    "sum",
    "summe",
    "somme",
    "somma",
    "suma",
    "summa",
    "soma",
    "gesamt",
    "gesamtbetrag",
    "insgesamt",
    "ergebnis",
    "totale",
    "totaal",
    "totales",
    "totaux",
    "totalt",
    "razem",
    "celkem",
    "toplam",
    "összesen",
    "yhteensä",
    "итого",
    "итог",
    "всего",
    "合計",
    "合计",
    "集計",
    "汇总",
    "총계",
    "합계",
];

/// The labels that keep their meaning at the start or the end of a longer text.
const SUBTOTAL_LABELS: &[&str] = &[
    "subtotal",
    "subtotals",
    "sub-total",
    "sub total",
    "grand total",
    "group total",
    "gruppensumme",
    "konzernsumme",
    "zwischensumme",
    "gesamtsumme",
    "gesamtergebnis",
    "teilergebnis",
    "sous-total",
    "subtotale",
    "subtotaal",
    "小計",
    "小计",
    "소계",
];

/// By the five low bits of a first byte, which ignore letter case, a bit for the length of each label.
const LABEL_LENGTHS: [u32; 32] = add_lengths(add_lengths([0; 32], TOTAL_LABELS), SUBTOTAL_LABELS);

const fn add_lengths(mut lengths: [u32; 32], mut labels: &[&str]) -> [u32; 32] {
    while let [label, rest @ ..] = labels {
        lengths[(label.as_bytes()[0] % 32) as usize] |= 1 << label.len();
        labels = rest;
    }
    lengths
}

/// The words for units and signs that a file in a Western European code page has with an invalid byte.
const ACCENTED_WORDS: [&str; 5] = ["débit", "crédit", "unité", "échelle", "milhões"];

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
pub(crate) fn trim_padding(text: &str) -> &str {
    let is_visible = |byte: Option<&u8>| byte.is_none_or(u8::is_ascii_graphic);
    if is_visible(text.as_bytes().first()) && is_visible(text.as_bytes().last()) {
        return text;
    }
    // Invisible characters arrive with text pasted from web pages.
    text.trim_matches(|character: char| {
        character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}')
    })
}

/// Returns whether `text` is like `Total`, `Subtotal EUR`, or `A Total` in a row whose ID is `A`.
pub(crate) fn is_total_label(text: &str, row_id: &str) -> bool {
    let is_label = |text: &str| is_any_of(TOTAL_LABELS, trim_punctuation(text));
    text.len() <= MAX_EXAMINED_BYTES
        && (is_label(text)
            || is_subtotal_label(text)
            || text.strip_prefix(row_id).is_some_and(is_label)
            || text.strip_suffix(row_id).is_some_and(is_label))
}

/// Returns whether `text` starts or ends with words that no name has, such as `Grand total`.
pub(crate) fn is_subtotal_label(text: &str) -> bool {
    let text = trim_punctuation(text);
    let is_label = |part| is_any_of(SUBTOTAL_LABELS, part);
    is_label(text)
        || (text.match_indices(is_word_boundary)).any(|(index, boundary)| {
            is_label(&text[..index]) || is_label(&text[index + boundary.len()..])
        })
}

/// Returns whether `word` is like `Total`.
pub(crate) fn is_total_word(word: &str) -> bool {
    is_any_of(TOTAL_LABELS, word) || is_any_of(SUBTOTAL_LABELS, word)
}

/// Returns whether any word of `text` is like `Total`. A total return swap and a lump sum are products.
pub(crate) fn has_total_word(text: &str) -> bool {
    // This runs for each cell. Tests without branches suit the random letters and digits of an ID.
    let is_boundary =
        |byte: &u8| ((byte | 0x20).wrapping_sub(b'a') >= 26) & (byte.wrapping_sub(b'0') >= 10);
    let may_be_label = |word: &[u8]| {
        (1..32).contains(&word.len())
            && LABEL_LENGTHS[usize::from(word[0] % 32)] & (1 << word.len()) != 0
    };
    text.len() <= MAX_EXAMINED_BYTES
        && (!text.is_ascii() || text.as_bytes().split(is_boundary).any(may_be_label))
        && iter_words(text).any(is_total_word)
        && iter_words(text).filter(|word| is_total_word(word)).count()
            > iter_words(text)
                .filter(|word| is_any_of(&["return", "lump"], word))
                .count()
}

/// Returns `text` without the zeros that end its decimal places, as `2` for `2.00`.
pub(crate) fn trim_decimal_zeros(text: &str) -> &str {
    match text.contains('.') && text.parse::<f64>().is_ok() && !text.contains(['e', 'E']) {
        true => text.trim_end_matches('0').trim_end_matches('.'),
        false => text,
    }
}

/// Returns the runs of letters and digits in `text`.
pub(crate) fn iter_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(is_word_boundary).filter(|word| !word.is_empty())
}

/// Returns `heading` in lower case, with a space between the words of `UnitOfMeasure`.
pub(crate) fn normalize_heading(heading: &str) -> String {
    let mut text = String::new();
    for character in heading.chars() {
        if character.is_uppercase() && text.ends_with(char::is_lowercase) {
            text.push(' ');
        }
        text.push(character);
    }
    restore_accented_words(text.to_lowercase()).replace("uo m", "uom")
}

/// Returns lower-case `text` with each of [`ACCENTED_WORDS`] whose accented letter is an invalid byte.
pub(crate) fn restore_accented_words(text: String) -> String {
    if !text.contains(char::REPLACEMENT_CHARACTER) {
        return text;
    }
    ACCENTED_WORDS.iter().fold(text, |text, word| {
        let invalid_word = word.replace(|letter: char| !letter.is_ascii(), "\u{fffd}");
        text.replace(&invalid_word, word)
    })
}

/// Returns whether `text` is one of the lower-case `words`, ignoring its letter case.
pub(crate) fn is_any_of(words: &[&str], text: &str) -> bool {
    let lower_case = text.chars().flat_map(char::to_lowercase);
    let is_ascii = text.is_ascii();
    words.iter().any(|word| match is_ascii {
        true => word.eq_ignore_ascii_case(text),
        false => word.len() == text.len() && word.chars().eq(lower_case.clone()),
    })
}

/// Returns whether `word` is one of the `words` that spaces separate.
pub(crate) fn contains_word(words: &str, word: &str) -> bool {
    words.split(' ').any(|other| other == word)
}

fn is_word_boundary(character: char) -> bool {
    !character.is_alphanumeric()
}

fn trim_punctuation(text: &str) -> &str {
    text.trim_matches(is_word_boundary)
}
