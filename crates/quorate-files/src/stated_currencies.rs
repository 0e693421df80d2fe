//! The currency that a heading, a title or a note states for the amounts.

use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::format_currencies::{find_currency_code, matches_label};
use crate::scale::{AMOUNT_WORDS, Scale, Token, split_compound, split_tokens};
use crate::table::cell::{MAX_EXAMINED_BYTES, contains_word, iter_words, normalize_heading};

/// The names and symbols of currencies, each with its label for [`matches_label`].
const NAMES: [(&str, &str); 8] = [
    ("€ euro euros", "EUR"),
    ("$ dollar dollars", "$"),
    ("£ pounds sterling", "£"),
    ("¥", "¥"),
    ("yen", "JPY"),
    ("₹", "INR"),
    ("francs", "Fr"),
    ("rmb", "RMB"),
];

const CURRENCY_HEADINGS: &str = "currency ccy währung devise";

/// Further words after which `in USD` or `currency USD` is about the amounts.
const SUBJECTS: &str = "report are stated expressed shown beträge werte angaben montants";

/// A text that states a currency.
#[derive(Clone, Debug)]
pub(crate) struct StatedCurrency {
    pub(crate) line: Option<usize>,
    pub(crate) text: String,
    /// Each code or symbol in the text. Any of them may be that of the amounts.
    pub(crate) labels: Vec<String>,
    /// Whether the text is a cell of a column of units.
    pub(crate) is_unit: bool,
}

impl StatedCurrency {
    /// Returns the currency in the cell `text` of a column of units.
    pub(crate) fn from_unit(line: usize, text: &str) -> Option<Self> {
        let labels = list_heading_currencies(text);
        (!labels.is_empty()).then(|| Self {
            line: Some(line),
            text: text.to_owned(),
            labels,
            is_unit: true,
        })
    }

    pub(crate) fn check_currency(&self, currency: &str) -> Result<(), LineError> {
        let expected = currency.to_ascii_uppercase();
        if (self.labels.iter()).any(|label| matches_label(&expected, label)) {
            return Ok(());
        }
        let text = truncate_cell(&self.text);
        Err(LineError {
            line: self.line,
            kind: FileErrorKind::StatedCurrency { text, expected },
        })
    }
}

/// Refuses the cells of a column of units if they have different currency codes.
pub(crate) fn check_unit_currencies(currencies: &[StatedCurrency]) -> Result<(), LineError> {
    let mut cells = (currencies.iter())
        .filter(|cell| cell.is_unit && find_currency_code(&cell.labels[0]).is_some());
    let first = cells.next();
    let other = first.and_then(|first| cells.find(|cell| cell.labels[0] != first.labels[0]));
    first.zip(other).map_or(Ok(()), |(first, other)| {
        Err(LineError {
            line: other.line,
            kind: FileErrorKind::MixedValues {
                column: "currency",
                text: truncate_cell(&other.text).into(),
                first_text: truncate_cell(&first.text).into(),
                first_line: first.line.unwrap_or_default(),
            },
        })
    })
}

/// Returns the labels of the currencies that the `heading` of the amounts names.
pub(crate) fn list_heading_currencies(heading: &str) -> Vec<String> {
    // Only the first form keeps `kUSD` whole, and only the second splits `ExposureUSD`.
    let texts = [heading.to_lowercase(), normalize_heading(heading)];
    let tokens = texts.iter().flat_map(|text| split_tokens(text));
    tokens.filter_map(|token| find_label(token.text)).collect()
}

/// Returns the labels of the currencies in a title, if it states one of them for the amounts, as
/// `All amounts in JPY` does and `USD swaps desk` does not.
pub(crate) fn list_stated_currencies(text: &str) -> Vec<String> {
    if text.len() > MAX_EXAMINED_BYTES {
        return Vec::new();
    }
    let lower_case = text.to_lowercase();
    let tokens = split_tokens(&lower_case);
    let is_unit = Scale::parse_text(text).is_some();
    let has_scale = Scale::find_statement(text).is_some();
    let is_stated = |(index, token): (usize, &Token)| {
        find_label(token.text).is_some()
            && (has_scale && (is_unit || token.is_in_brackets) || is_introduced(&tokens[..index]))
    };
    if !tokens.iter().enumerate().any(is_stated) {
        return Vec::new();
    }
    Vec::from_iter(tokens.iter().filter_map(|token| find_label(token.text)))
}

/// Returns whether `heading` is like `Currency` or `Reporting currency:`.
pub(crate) fn is_currency_heading(heading: &str) -> bool {
    let heading = heading.to_lowercase();
    let is_name = |word| contains_word(CURRENCY_HEADINGS, word);
    iter_words(&heading).any(is_name)
        && iter_words(&heading).all(|word| is_name(word) || contains_word(AMOUNT_WORDS, word))
}

/// Returns whether the tokens `before` a currency end like `amounts in thousands of` or `currency:`.
fn is_introduced(before: &[Token]) -> bool {
    let is_scale = |word| Scale::parse_text(word).is_some_and(|scale| scale != Scale::ONE);
    let mut tokens = (before.iter().rev())
        .skip_while(|token| is_scale(token.text) || contains_word("us t", token.text));
    let is_introduction = |token: &Token| {
        contains_word("in en", token.text) || contains_word(CURRENCY_HEADINGS, token.text)
    };
    let is_subject = |token: &Token| {
        token.ends_phrase
            || token.text.starts_with(char::is_numeric)
            || contains_word(AMOUNT_WORDS, token.text)
            || contains_word(SUBJECTS, token.text)
    };
    tokens.next().is_some_and(is_introduction) && tokens.next().is_none_or(is_subject)
}

/// Returns the code or the symbol of a lower-case `word` such as `usd`, `kusd` or `dollars`.
fn find_label(word: &str) -> Option<String> {
    let word = split_compound(word).map_or(word, |(currency, _)| currency);
    let name = NAMES.iter().find(|(names, _)| contains_word(names, word));
    (name.map(|&(_, label)| label))
        .or_else(|| find_currency_code(word))
        .map(str::to_owned)
}

/// Returns whether `word` is like `GBp`, which market data vendors write for a hundredth of `GBP`.
pub(crate) fn is_minor_unit(word: &str) -> bool {
    let has_small_last_letter = matches!(word.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'a'..=b'z']);
    has_small_last_letter && (find_currency_code(word).is_some() || contains_word("ZAc ILa", word))
}

/// Returns whether two cells are equal, ignoring their letter case unless it marks a minor unit.
#[inline]
pub(crate) fn is_same_text(first: &str, second: &str) -> bool {
    first == second
        || first.eq_ignore_ascii_case(second) && is_minor_unit(first) == is_minor_unit(second)
}
