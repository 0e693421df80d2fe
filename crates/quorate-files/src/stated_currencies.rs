//! The currency that a heading, a title or a note states for the amounts.

use crate::dated_titles::ends_with_own_date;
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::format_currencies::{find_currency_code, matches_label};
use crate::scale::{
    AMOUNT_WORDS, LINKING_VERBS, Scale, Token, is_negated, split_compound, split_tokens,
};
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
    ("rmb renminbi yuan", "RMB"),
];

const CURRENCY_HEADINGS: &str = "currency ccy währung devise";

/// Further words after which `in USD` or `currency USD` is about the amounts.
const SUBJECTS: &str = "report base counterparty beträge werte angaben montants";

/// The labels whose value may be the currency of the amounts, as in `Unit: USD`.
const LABELS: &str =
    "unit units einheit amount amounts exposure exposures values figures balances beträge montants";

/// The words between a subject and `in USD`.
const PREDICATES: &str = "are stated expressed shown denominated";

/// The words between `in` and the name of a currency.
const NAME_PREFIXES: &str = "us t american australian british canadian chinese hong kong indian japanese \
    new zealand singapore swiss";

/// A verb and a participle of these follow the currency in `Loans in USD are converted daily`.
const VERBS: &str = "are were have werden wurden sind sont";
const PARTICIPLES: &str = "converted translated included excluded umgerechnet convertis";

/// The words that may follow the currency of all amounts.
const CLAUSE_WORDS: &str = "unless except as sofern soweit sauf";

/// The further codes of ISO 4217, without the words `ALL` and `TOP`. They count only in capitals.
const OTHER_CODES: &str = "AFN AMD ANG AOA AWG AZN BAM BBD BDT BHD BIF BMD BND BOB BSD BTN BWP BYN BZD CDF \
    CRC CUP CVE DJF DOP DZD ERN ETB FJD FKP GEL GHS GIP GMD GNF GTQ GYD HNL HTG IQD IRR JMD JOD KES KGS KHR \
    KMF KPW KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MZN NAD NIO NPR OMR \
    PAB PEN PGK PKR PYG RSD RWF SBD SCR SDG SHP SLE SOS SRD SSP STN SYP SZL TJS TMT TND TTD TZS UGX UYU UZS \
    VES VUV WST XAF XCD XCG XOF XPF YER ZMW ZWG";

/// A text that states a currency.
#[derive(Clone, Debug)]
pub(crate) struct StatedCurrency {
    pub(crate) line: Option<usize>,
    pub(crate) text: String,
    /// Where it is, unless that is a cell of the table's sheet.
    pub(crate) location: Option<Box<str>>,
    /// Each code or symbol in the text. Any of them may be that of the amounts.
    pub(crate) labels: Vec<String>,
    /// Whether the text is a cell of a column of units.
    pub(crate) is_unit: bool,
    /// Whether the text may be about some amounts or their origin, as `Exposures in USD at the ECB rate`
    /// is. The currency of all amounts overrides it.
    pub(crate) is_partial: bool,
}

impl StatedCurrency {
    /// Returns the currency in the cell `text` of a column of units.
    pub(crate) fn from_unit(line: usize, text: &str) -> Option<Self> {
        let mut labels = list_heading_currencies(text);
        labels.extend(find_other_code(text).map(str::to_owned));
        (!labels.is_empty()).then(|| Self {
            line: Some(line),
            text: text.to_owned(),
            location: None,
            labels,
            is_unit: true,
            is_partial: false,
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
            kind: FileErrorKind::StatedCurrency {
                text,
                location: self.location.clone(),
                expected,
            },
        })
    }
}

/// Returns the labels of the currencies that the `heading` of the amounts names.
pub(crate) fn list_heading_currencies(heading: &str) -> Vec<String> {
    // Only the first form keeps `kUSD` whole, and only the second splits `ExposureUSD`.
    let texts = [heading.to_lowercase(), normalize_heading(heading)];
    let tokens = texts.iter().flat_map(|text| split_tokens(text));
    let bracketed_words = heading.split(['(', '[']).skip(1).flat_map(iter_words);
    (tokens.filter_map(|token| find_label(token.text)))
        .chain(
            bracketed_words
                .filter_map(find_other_code)
                .map(str::to_owned),
        )
        .collect()
}

/// Returns the one of [`OTHER_CODES`] that `word` is.
pub(crate) fn find_other_code(word: &str) -> Option<&'static str> {
    OTHER_CODES.split(' ').find(|code| *code == word)
}

/// Returns whether the cell `text` is nothing but the code, the symbol or the name of a currency.
pub(crate) fn is_currency_cell(text: &str) -> bool {
    find_other_code(text).is_some() || is_minor_unit(text) || find_cell_label(text).is_some()
}

/// Returns the label of a cell such as `usd`, `$`, `US Dollar` or `USD US Dollar`.
fn find_cell_label(text: &str) -> Option<String> {
    let text = text.to_lowercase();
    let words = text
        .split(' ')
        .filter(|word| !contains_word(NAME_PREFIXES, word));
    let labels = words.map(|word| find_label(word).filter(|_| split_compound(word).is_none()));
    let labels = Option::<Vec<_>>::from_iter(labels)?;
    let first = labels.first()?;
    (labels[1..].iter().all(|label| matches_label(first, label))).then(|| first.clone())
}

/// Returns the code and the description of a cell such as `SEK - Swedish Krona` or `Schwedische Krone (SEK)`.
pub(crate) fn split_described_code(text: &str) -> Option<(&str, &str)> {
    let mut parts = [" - ", " – ", ": ", " ("]
        .iter()
        .filter_map(|mark| text.split_once(mark));
    let (first, second) = parts.next()?;
    let is_code = |word: &str| find_currency_code(word).or(find_other_code(word)) == Some(word);
    // `EUR - USD` is a pair of currencies, and `EUR (000)` and `EUR - thousands` are units.
    let is_description = |text: &str| {
        !iter_words(text).any(|word| is_code(word) || is_scale(word) || is_minor_unit(word))
    };
    let second = second.trim_end_matches(')');
    [(first, second), (second, first)]
        .into_iter()
        .find(|(code, description)| is_code(code) && is_description(description))
}

/// Returns whether the cell `text` can stand for the currency `code`.
pub(crate) fn matches_currency(text: &str, code: &str) -> bool {
    let text = split_described_code(text).map_or(text, |(code, _)| code);
    text.eq_ignore_ascii_case(code)
        || find_cell_label(text)
            .is_some_and(|label| matches_label(&code.to_ascii_uppercase(), &label))
}

/// Returns the part of a `heading` like `limit_currency` or `LimitCcyCode` that names some amounts.
pub(crate) fn find_currency_subject(heading: &str) -> Option<String> {
    let name = String::from_iter(iter_words(&heading.to_lowercase()));
    let name = name.trim_end_matches("code").trim_end_matches("cd");
    Some(
        name.strip_suffix("currency")
            .or(name.strip_suffix("ccy"))?
            .to_owned(),
    )
}

/// Returns whether `heading` is that of a currency, and is named after `amount_heading`.
pub(crate) fn is_own_currency_heading(heading: &str, amount_heading: &str) -> bool {
    let amounts = String::from_iter(iter_words(&amount_heading.to_lowercase()));
    find_currency_subject(heading) == Some(amounts)
}

/// Returns whether `heading` is like `loan_ccy`, and `amount_heading` like `loan` or `loan_amount`.
pub(crate) fn is_currency_of_amounts(heading: &str, amount_heading: &str) -> bool {
    let amounts = String::from_iter(iter_words(&amount_heading.to_lowercase()));
    find_currency_subject(heading).is_some_and(|subject| {
        let rest = amounts
            .strip_prefix(&subject)
            .filter(|_| !subject.is_empty());
        rest.is_some_and(|rest| rest.is_empty() || contains_word(AMOUNT_WORDS, rest))
    })
}

/// Returns whether `heading` is like `amount_currency`, which may describe any amounts.
pub(crate) fn is_currency_of_any_amounts(heading: &str) -> bool {
    find_currency_subject(heading).is_some_and(|subject| contains_word(AMOUNT_WORDS, &subject))
}

/// Returns the labels of the currencies in a title, if it states one of them for the amounts, as
/// `All amounts in JPY` does and `USD swaps desk` does not, and [`StatedCurrency::is_partial`].
pub(crate) fn list_stated_currencies(text: &str) -> (Vec<String>, bool) {
    if text.len() > MAX_EXAMINED_BYTES {
        return (Vec::new(), false);
    }
    // An exchange rate in brackets names other currencies too.
    if let Some((statement, rate)) = text.rsplit_once('(')
        && rate.contains('=')
        && let (labels, is_partial) = list_stated_currencies(statement)
        && !labels.is_empty()
    {
        return (labels, is_partial);
    }
    let lower_case = text.to_lowercase();
    let tokens = split_tokens(&lower_case);
    let is_unit = Scale::parse_text(text).is_some();
    let has_scale = Scale::find_statement(text).is_some();
    let other_codes = Vec::from_iter(iter_words(text).filter_map(find_other_code));
    let find_token_label = |token: &Token| {
        let code = (other_codes.iter()).find(|code| code.eq_ignore_ascii_case(token.text));
        find_label(token.text).or_else(|| code.map(|&code| code.to_owned()))
    };
    // For each currency that is stated, whether the statement is partial.
    let statements = tokens.iter().enumerate().filter_map(|(index, token)| {
        find_token_label(token)?;
        let (before, after) = (&tokens[..index], &tokens[index + 1..]);
        if has_scale && (is_unit || token.is_in_brackets && find_label(token.text).is_some()) {
            return Some(false);
        }
        if !is_introduced(before) {
            // The currency and its scale end the text.
            let is_term =
                |token: &&Token| is_scale(token.text) || has_scale && is_unit_factor(token.text);
            let is_last = (after.iter().find(|token| !is_term(token)))
                .is_none_or(|next| contains_word("unless except", next.text));
            let term_count = (before.iter().rev())
                .take_while(|token| {
                    is_term(token) || token.text == "in" || contains_word(NAME_PREFIXES, token.text)
                })
                .count();
            let (label, term) = tokens.split_at(index - term_count);
            let follows_date = || ends_with_own_date(&lower_case[..term[0].offset]);
            if is_last && (is_amount_label(label, term[0].text == "in") || follows_date()) {
                return Some(true);
            }
            let is_alone =
                token.is_in_brackets && after.first().is_none_or(|next| !next.is_in_brackets);
            return (is_alone && is_table_name(before)).then_some(true);
        }
        let mut words = (after.iter())
            .filter(|token| find_token_label(token).is_none() && !is_scale(token.text))
            .map(|token| token.text)
            .filter(|word| !contains_word("and or", word));
        match words.next() {
            Some(verb) if contains_word(VERBS, verb) => {
                (!words.any(|word| contains_word(PARTICIPLES, word))).then_some(true)
            }
            Some(word) if !contains_word(CLAUSE_WORDS, word) => Some(true),
            _ => Some(
                before
                    .iter()
                    .any(|token| contains_word("denominated base", token.text)),
            ),
        }
    });
    match statements.min() {
        Some(is_partial) => (
            (tokens.iter().enumerate())
                .filter_map(|(index, token)| {
                    find_token_label(token).filter(|_| !is_negated(&tokens, index))
                })
                .collect(),
            is_partial,
        ),
        None => (Vec::new(), false),
    }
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
    let mut tokens = (before.iter().rev()).skip_while(|token| {
        is_scale(token.text) || contains_word(NAME_PREFIXES, token.text) || token.text == "code"
    });
    let is_introduction = |token: &Token| {
        contains_word("in en", token.text) || contains_word(CURRENCY_HEADINGS, token.text)
    };
    let is_predicate = |token: &&Token| contains_word(PREDICATES, token.text);
    let introduction = tokens.next();
    introduction.is_some_and(is_introduction)
        && match tokens.next() {
            // `Counterparty currency: USD` is an attribute, unlike `Exposure by counterparty in USD`.
            Some(token) if token.text == "counterparty" && !token.ends_phrase => {
                introduction.is_some_and(|token| token.text == "in")
            }
            Some(token) if is_predicate(&token) => {
                let words = Vec::from_iter(tokens.filter(|token| !is_predicate(token)));
                words.first().is_none_or(|token| token.ends_phrase)
                    || words.iter().any(|token| is_subject(token.text))
            }
            Some(token) => {
                token.ends_phrase
                    || token.text.starts_with(char::is_numeric)
                    || is_subject(token.text)
            }
            None => true,
        }
}

/// Returns whether the tokens `before` a currency in brackets are like `All amounts` or `Exposure report`.
fn is_table_name(before: &[Token]) -> bool {
    before.last().is_some_and(|last| {
        !last.is_in_brackets
            && (contains_word("exposure exposures report", last.text)
                || before.iter().all(|token| is_subject(token.text)))
    })
}

/// Returns whether `tokens` are like `Unit:`, or with `has_preposition` like `All balances are`.
fn is_amount_label(tokens: &[Token], has_preposition: bool) -> bool {
    let is_label = |token: &Token| contains_word(LABELS, token.text);
    (has_preposition || tokens.last().is_some_and(|last| last.ends_phrase))
        && tokens.iter().any(is_label)
        && (tokens.iter()).all(|token| {
            is_label(token) || is_subject(token.text) || contains_word(LINKING_VERBS, token.text)
        })
}

/// Returns whether `word` is a power of ten, as in `1 million`.
fn is_unit_factor(word: &str) -> bool {
    word.starts_with('1') && Scale::parse_text(word).is_some()
}

/// Returns whether the lower-case `word` is a currency or a scale.
pub(crate) fn is_term_word(word: &str) -> bool {
    find_label(word).is_some() || is_scale(word)
}

/// Returns whether the lower-case `word` is one of a plain statement such as `All amounts are in EUR thousands`.
pub(crate) fn is_statement_word(word: &str) -> bool {
    is_term_word(word)
        || is_unit_factor(word)
        || is_subject(word)
        || contains_word(LABELS, word)
        || contains_word(LINKING_VERBS, word)
}

pub(crate) fn is_subject(word: &str) -> bool {
    contains_word(AMOUNT_WORDS, word) || contains_word(SUBJECTS, word)
}

fn is_scale(word: &str) -> bool {
    Scale::parse_text(word).is_some_and(|scale| scale != Scale::ONE)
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
