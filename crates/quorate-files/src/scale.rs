//! The factor of a file's amounts, and the texts that state one, such as `in EUR thousands`.

use std::fmt;

use crate::amount::{DecimalParser, ExactNumber, Rounding, format_amount, is_numeric};
use crate::stated_currencies::{is_minor_unit, is_statement_word};
use crate::table::Cell;
use crate::table::cell::{MAX_EXAMINED_BYTES, contains_word, iter_words, restore_accented_words};

/// Words that state a scale wherever they are, with its exponent.
const UNIT_WORDS: [(&str, i8); 5] = [
    ("cents pence", -2),
    (
        "thousands tkr tsd thsd tausend tausenden milliers migliaia milhares duizenden tusental тыс 千円 千元 000",
        3,
    ),
    ("lakhs", 5),
    (
        "millions mkr millionen millones milioni milhões miljoenen млн 百万円 百万元 000000",
        6,
    ),
    ("billions milliarden milliards mrd", 9),
];

/// Words that names have too, as `Thousand Oaks` does. They must end a phrase, adjoin a currency or
/// follow words like `amounts in`.
const NAME_WORDS: [(&str, i8); 5] = [
    ("thousand thous ths duizend tys", 3),
    ("lakh", 5),
    ("million mio mill mln miljoen", 6),
    ("crore crores", 7),
    ("billion bn bln", 9),
];

/// Abbreviations that must adjoin a currency, or be all that follows a word like `in`.
const ABBREVIATIONS: [(&str, i8); 5] = [
    ("cent", -2),
    ("hundreds", 2),
    ("k miles tis", 3),
    ("m mm mn mns mil", 6),
    ("mds", 9),
];

/// Words that multiply the following scale, as in `in tens of thousands`.
const MULTIPLES: [(&str, i8); 2] = [("ten tens", 1), ("hundred hundreds", 2)];

/// Letters that must be joined to a currency, as in `TEUR` and `$B`.
const AFFIXES: [(&str, i8); 2] = [("t", 3), ("b md", 9)];

/// The words after which a number or an abbreviation is a scale.
const INTRODUCTIONS: &str = "in en x × unit units scale scaling multiplier factor denomination divided multiplied multiply \
    scaled einheit faktor unité exposure amount amounts";

/// The words with which a statement or a heading refers to the amounts.
pub(crate) const AMOUNT_WORDS: &str = "amount amounts amt exposure exposures value values figures currency ccy \
    reporting reported of measure in all";

const ORGANIZATION_WORDS: &str = "business org booking branch entity desk";

/// The labels whose value is a unit, as in `Unit: EUR 1 million`.
const UNIT_LABELS: &str = "unit units scale scaling einheit unité";

/// The words that make such a label that of something else, besides [`ORGANIZATION_WORDS`].
const OTHER_UNIT_WORDS: &str = "per trading rounding";

/// The terms whose code in brackets is no unit, if they start a text.
const CODED_TERMS: [&str; 3] = ["money market (mm)", "nace section (k)", "nace section (m)"];

/// The verbs between the amounts and their unit or currency.
pub(crate) const LINKING_VERBS: &str =
    "are is sind sont stated expressed shown reported presented given denominated";

const CURRENCIES: &str = "€ $ £ ¥ ₹ eur euro euros usd us dollar dollars gbp pounds chf francs jpy \
    yen cny rmb cad aud nzd sek nok dkk pln czk huf ron hkd sgd inr krw brl mxn zar \
    aed sar qar ils try thb myr idr twd rub uah bgn isk kr kč zł sterling ccy currency";

/// A power of ten from 0.01 to 10^9, as its exponent.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scale(i8);

/// What a cell of a column of scales is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScaleCell {
    Unit(Scale),
    /// A currency or a dash, which leaves the scale to the title.
    Unstated,
    /// A number like `1.000`, with its scale if the mark separates thousands.
    Ambiguous(Scale),
    /// A number like `-1000`, with the scale of its magnitude.
    Negative(Scale),
    OtherNumber,
    OtherText,
}

impl ScaleCell {
    /// Classifies `cell`, which may also be the exponent 0, 3, 6 or 9, or `B`. `parser` may know its decimal mark.
    pub(crate) fn classify_cell(cell: Cell<'_>, parser: &DecimalParser) -> Self {
        let parse_number = |number: &ExactNumber| match (&*number.digits, number.exponent) {
            ("" | "3" | "6" | "9", 0) if !number.is_negative => {
                Some(Scale(number.digits.parse().unwrap_or(0)))
            }
            _ => Scale::from_magnitude(number),
        };
        let is_currency_only = || {
            (split_tokens(&cell.text.to_lowercase()).iter()).all(|token| is_currency(token.text))
        };
        match &list_numbers(cell, parser)[..] {
            [number] => match parse_number(number) {
                Some(scale) if number.is_negative => Self::Negative(scale),
                Some(scale) => Self::Unit(scale),
                None => Self::OtherNumber,
            },
            [] => match Scale::parse_text(cell.text).or_else(|| Scale::parse_multiple(cell.text)) {
                _ if matches!(cell.text, "" | "-") => Self::Unstated,
                _ if cell.text == "B" => Self::Unit(Scale(9)),
                Some(Scale::ONE) if is_currency_only() => Self::Unstated,
                Some(scale) => Self::Unit(scale),
                None => Self::OtherText,
            },
            numbers => (numbers.iter().filter_map(parse_number))
                .max_by_key(|scale| scale.0)
                .map_or(Self::OtherNumber, Self::Ambiguous),
        }
    }

    /// Returns whether the `cell` of a [`Self::Unit`] is an exponent and no factor, if it is a number.
    pub(crate) fn is_exponent(cell: Cell<'_>, parser: &DecimalParser) -> Option<bool> {
        Some(Scale::from_magnitude(list_numbers(cell, parser).first()?).is_none())
    }

    /// Returns the scale that the cell may state.
    pub(crate) fn get_scale(self) -> Option<Scale> {
        match self {
            Self::Unit(scale) | Self::Ambiguous(scale) | Self::Negative(scale) => Some(scale),
            Self::Unstated => Some(Scale::ONE),
            Self::OtherNumber | Self::OtherText => None,
        }
    }
}

/// Returns the possible values of `cell`. `(000)` is a word for thousands, and a percentage is no unit.
fn list_numbers(cell: Cell<'_>, parser: &DecimalParser) -> Vec<ExactNumber> {
    if cell.text.trim_start_matches('(').starts_with("000") {
        return Vec::new();
    }
    let mut numbers = parser.list_readings(cell);
    if cell.text.ends_with('%') {
        numbers
            .iter_mut()
            .for_each(|number| number.exponent = isize::MIN);
    }
    numbers
}

impl Scale {
    pub(crate) const ONE: Self = Self(0);

    /// Returns the number of decimal places whose last one is a hundredth after scaling.
    pub(crate) fn get_place_count(self) -> u8 {
        (self.0 + 2) as u8
    }

    /// Returns whether the factor is 1, a thousand, a million, a billion or a hundredth.
    pub(crate) fn is_customary(self) -> bool {
        self.0 % 3 == 0 || self.0 == -2
    }

    /// Returns the scale of a value that is displayed in this one after `count` divisions by 1000.
    pub(crate) fn divide_by_thousands(self, count: usize) -> Option<Self> {
        let exponent = self.0.checked_sub(i8::try_from(3 * count).ok()?)?;
        (exponent >= 0 || count == 0).then_some(Self(exponent))
    }

    fn from_magnitude(number: &ExactNumber) -> Option<Self> {
        (number.digits == "1" && matches!(number.exponent, -2 | 0..=9))
            .then_some(Self(number.exponent as i8))
    }

    /// Parses text that is nothing but a scale, such as `1000`, `millions`, `kEUR` or `EUR`.
    pub(crate) fn parse_text(text: &str) -> Option<Self> {
        if text.len() > MAX_EXAMINED_BYTES {
            return None;
        }
        let parser = DecimalParser::new(Rounding::Exact);
        match &list_numbers(Cell::new(text, false), &parser)[..] {
            [] if is_minor_unit(text) => return Some(Self(-2)),
            [] => {}
            [number] if !number.is_negative => return Self::from_magnitude(number),
            _ => return None,
        }
        let text = normalize_text(text);
        // The tokens lack the sign of `-1000 EUR` and the mark of `x .1`.
        let lost_prefixes = ["-1", "\u{2212}1", " .1"];
        if text.starts_with(".1") || lost_prefixes.iter().any(|prefix| text.contains(prefix)) {
            return None;
        }
        let tokens = split_tokens(&text);
        // The tokens lack the digits of a code like `M2`.
        let has_digit = |text: &str| text.contains(|character: char| character.is_ascii_digit());
        if has_digit(&text) && !tokens.iter().any(|token| has_digit(token.text)) {
            return None;
        }
        let mut words = (tokens.iter().map(|token| token.text))
            .filter(|word| !is_currency(word) && !contains_word(INTRODUCTIONS, word))
            .filter(|word| !contains_word("one ones actual actuals absolute", word));
        match (words.next(), words.next()) {
            (None, _) if !tokens.is_empty() => Some(Self::ONE),
            (Some(word), None) => (parse_factor(word).or_else(|| parse_word(word)))
                .or_else(|| Self::find_statement(&text)),
            _ => None,
        }
    }

    /// Parses text that is nothing but a multiple of a unit, such as `EUR 100k`. Outside a column of
    /// units, that is a quantity.
    pub(crate) fn parse_multiple(text: &str) -> Option<Self> {
        if text.len() > MAX_EXAMINED_BYTES || text.contains(['-', '\u{2212}']) {
            return None;
        }
        let text = normalize_text(text);
        let tokens = split_tokens(&text);
        let words = (tokens.iter().map(|token| token.text))
            .filter(|word| !is_currency(word) && !contains_word(INTRODUCTIONS, word));
        let [multiple, word] = Vec::from_iter(words)[..] else {
            return None;
        };
        let multiple = parse_factor(multiple).or_else(|| find_word(&MULTIPLES, multiple))?;
        let unit = parse_word(word).or_else(|| Some(split_compound(word)?.1))?;
        let exponent = multiple.0 + unit.0;
        (multiple.0 >= 0 && unit.0 >= 3 && exponent <= 9 && !text.contains(".1"))
            .then_some(Self(exponent))
    }

    /// Returns the first of [`Self::list_statements`].
    pub(crate) fn find_statement(text: &str) -> Option<Self> {
        Self::list_statements(text).first().copied()
    }

    /// Returns the scales other than 1 that a title, a heading or a note states. A quantity, as in
    /// `above EUR 5 million`, states none.
    pub(crate) fn list_statements(text: &str) -> Vec<Self> {
        let mut scales = Self::list_mentions(text);
        scales.retain(|&scale| scale != Self::ONE);
        scales
    }

    /// Like [`Self::list_statements`], with the scale 1 for each that is negated, as in `not in thousands`.
    pub(crate) fn list_mentions(text: &str) -> Vec<Self> {
        if text.len() > MAX_EXAMINED_BYTES {
            return Vec::new();
        }
        let normalized_text = normalize_text(text);
        let tokens = split_tokens(&normalized_text);
        let scales = tokens.iter().enumerate().filter_map(|(index, token)| {
            let get_text = |index: usize| tokens.get(index).map_or("", |token| token.text);
            let neighbors = [get_text(index.wrapping_sub(1)), get_text(index + 1)];
            let has_currency = neighbors.into_iter().any(is_currency);
            let has_symbol = (neighbors.into_iter())
                .any(|text| is_currency(text) && !text.starts_with(char::is_alphabetic));
            // `Business unit 1000` and `Branch 000` are codes.
            let is_code = contains_word(ORGANIZATION_WORDS, neighbors[0])
                && token.text.starts_with('0')
                || neighbors[0] == "unit"
                    && contains_word(ORGANIZATION_WORDS, get_text(index.wrapping_sub(2)));
            let is_introduced = contains_word(INTRODUCTIONS, neighbors[0]);
            let find_in =
                |words, is_allowed: bool| find_word(words, token.text).filter(|_| is_allowed);
            let multiple = find_multiple(&tokens, index);
            let is_whole_phrase = token.ends_phrase
                && (is_introduced
                    || token.is_in_brackets && !is_defined_code(&normalized_text, index))
                || multiple.is_some()
                    && has_unit_label(&tokens[..index - 1])
                    // Without a currency, `1M` is also a tenor or the code of a unit.
                    && (is_currency(get_text(index - 2)) || index == 2 && text.contains(':'));
            // `Branch in Thousand Oaks` differs from `Figures In Thousand Swiss Francs` only in its subject.
            let is_common_noun = is_introduced
                && (index == 1
                    || text.contains(token.text)
                    || contains_word(AMOUNT_WORDS, get_text(index - 2)));
            (find_in(&UNIT_WORDS, true).or_else(|| Some(split_compound(token.text)?.1)))
                .or_else(|| {
                    find_in(
                        &NAME_WORDS,
                        has_currency || token.ends_phrase || is_common_noun || multiple.is_some(),
                    )
                })
                .or_else(|| find_in(&ABBREVIATIONS, has_currency || is_whole_phrase))
                .or_else(|| find_in(&AFFIXES, has_symbol || has_currency && neighbors[0] == "in"))
                .or_else(|| {
                    let is_unit = has_currency && (token.is_in_brackets || tokens.len() == 2);
                    let is_after_currency = is_currency(neighbors[0])
                        && contains_word("in en x ×", get_text(index.wrapping_sub(2)));
                    parse_factor(token.text).filter(|scale| {
                        let has_label = has_unit_label(&tokens[..index]);
                        // The `1000` of `in 1000 million` is a part of the next scale.
                        let is_multiple = (find_word(&UNIT_WORDS, neighbors[1])
                            .or(find_word(&NAME_WORDS, neighbors[1]))
                            .or_else(|| Some(split_compound(neighbors[1])?.1)))
                        .is_some_and(|unit| (3..=9 - scale.0).contains(&unit.0))
                            && find_multiple(&tokens, index + 1).is_some();
                        scale.0 >= 3
                            && !is_multiple
                            && (is_introduced || is_unit || is_after_currency || has_label)
                    })
                })
                .filter(|_| !token.is_in_acronym)
                .filter(|scale| !is_code && (scale.0 >= 0 || !is_precision(&tokens, index)))
                .and_then(|scale| match multiple {
                    Some(multiple) => Some(Self(scale.0 + multiple.0)).filter(|scale| scale.0 <= 9),
                    None => (!token.follows_quantity).then_some(scale),
                })
                .map(|scale| match is_negated(&tokens, index) {
                    true => Self::ONE,
                    false => scale,
                })
        });
        let minor_unit = iter_words(text).any(is_minor_unit).then_some(Self(-2));
        scales.chain(minor_unit).collect()
    }
}

impl fmt::Display for Scale {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let factor = format_amount(10i128.pow(self.get_place_count().into()));
        formatter.write_str(factor.trim_end_matches(".00"))
    }
}

/// Returns the factor before the scale at `index`, if both form a unit, as in `in 100 millions` and
/// `Unit: EUR 1 million`.
fn find_multiple(tokens: &[Token], index: usize) -> Option<Scale> {
    let (token, (previous, before)) = (tokens.get(index)?, tokens[..index].split_last()?);
    let multiple = (parse_factor(previous.text).filter(|_| token.follows_quantity))
        .or_else(|| find_word(&MULTIPLES, previous.text))?;
    let is_introduced = has_unit_label(before)
        || (before.iter().rfind(|token| !is_currency(token.text)))
            .is_some_and(|token| token.text == "in");
    let is_complete = token.ends_phrase
        || (tokens.get(index + 1)).is_some_and(|next| {
            is_currency(next.text) || contains_word("unless except", next.text)
        });
    (is_introduced && is_complete).then_some(multiple)
}

/// Returns whether the tokens `before` a number end like `Unit: EUR`, `Unit of measure` or `Amounts in EUR`.
fn has_unit_label(before: &[Token]) -> bool {
    let mut tokens = (before.iter().rev())
        .skip_while(|token| is_currency(token.text) || token.text == "measure");
    let (label, subject) = (tokens.next(), tokens.next());
    match label.map_or("", |label| label.text) {
        "in" => subject.is_some_and(|subject| contains_word(AMOUNT_WORDS, subject.text)),
        label => {
            contains_word(UNIT_LABELS, label)
                && subject.is_none_or(|subject| {
                    subject.ends_phrase
                        || !contains_word(ORGANIZATION_WORDS, subject.text)
                            && !contains_word(OTHER_UNIT_WORDS, subject.text)
                })
        }
    }
}

/// Returns whether the token at `index` of the lower-case `text` is the code of one of [`CODED_TERMS`].
fn is_defined_code(text: &str, index: usize) -> bool {
    index == 2 && CODED_TERMS.iter().any(|term| text.starts_with(term))
}

/// Returns whether the scale or the currency at `index` ends a phrase like `not in thousands`.
pub(crate) fn is_negated(tokens: &[Token], index: usize) -> bool {
    let is_term = |word: &str| {
        is_currency(word) || parse_word(word).is_some() || split_compound(word).is_some()
    };
    // The negation in `not in USD in thousands` ends at the second `in`.
    if let [.., term, preposition] = &tokens[..index]
        && preposition.text == "in"
        && is_term(term.text)
    {
        return false;
    }
    let mut words = (tokens[..index].iter().rev())
        .take_while(|token| !token.ends_phrase)
        .skip_while(|token| {
            is_term(token.text)
                || contains_word("in or nor", token.text)
                || contains_word(LINKING_VERBS, token.text)
        });
    let has_negation = words.next().is_some_and(|token| match token.text {
        "not" | "nicht" => true,
        "than" => words.next().is_some_and(|token| token.text == "rather"),
        word => word == "instead" && token.precedes_of,
    });
    // After another word, as in `whether drawn or not in thousands`, it may negate that word.
    let has_negation = has_negation
        && (words.map(|token| token.text))
            .find(|word| !contains_word("and but", word) && !contains_word(LINKING_VERBS, word))
            .is_none_or(is_statement_word);
    // `Amounts not in thousands are marked` implies that the others are in thousands.
    has_negation
        && (tokens[index..].iter())
            .find(|token| token.ends_phrase || !is_term(token.text))
            .is_none_or(|token| {
                is_term(token.text) || contains_word("or nor but sondern", token.text)
            })
}

/// Returns whether the word for hundredths at `index` is a precision, as in `rounded to cents` and `euros and cents`.
fn is_precision(tokens: &[Token], index: usize) -> bool {
    let mut words = tokens[..index].iter().rev().filter(|token| {
        !is_currency(token.text) && !contains_word("the whole full den volle ganze", token.text)
    });
    let previous = words.next();
    // The word for rounding precedes `to`, and follows `auf Cent`.
    let has_rounding = words.next().is_some_and(|token| {
        contains_word("rounded rounding accurate exact gerundet genau", token.text)
    }) || (tokens.get(index + 1))
        .is_some_and(|token| contains_word("gerundet genau", token.text));
    previous.is_some_and(|token| {
        contains_word(
            "nearest with without including incl excluding excl",
            token.text,
        ) || has_rounding && contains_word("to auf", token.text)
            || contains_word("and und", token.text)
                && (tokens[..index].iter().nth_back(1)).is_some_and(|token| is_currency(token.text))
    })
}

/// Returns `text` in lower case, with `1e3` and `10^3` written as `1000`.
fn normalize_text(text: &str) -> String {
    let mut text = restore_symbols(&restore_accented_words(text.to_lowercase()))
        .replace("mil millones", "billions");
    // `mil` is a million in English, and a thousand in Portuguese and Spanish.
    if iter_words(&text).any(|word| word == "mil")
        && iter_words(&text).any(|word| contains_word("r brl euros en em", word))
    {
        text = text.replace("mil", "miles");
    }
    for prefix in ["1e", "10^"] {
        if text.contains(prefix) {
            for exponent in [3, 6, 9] {
                let power = format!("{prefix}{exponent}");
                if let Some((before, after)) = text.split_once(&power)
                    && !after.starts_with(|next: char| next.is_ascii_digit())
                {
                    text = format!("{before}{}{after}", 10u32.pow(exponent));
                }
            }
        }
    }
    text
}

/// Returns lower-case `text` with a space for each invalid byte between digits, and with a currency
/// symbol for each that is no part of a word, as in `T€`.
fn restore_symbols(text: &str) -> String {
    let mut parts = text.split(char::REPLACEMENT_CHARACTER);
    let mut restored = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let is_boundary = |character: char| !character.is_alphabetic();
        let before = restored.rsplit(is_boundary).next().unwrap_or_default();
        let after = part.split(is_boundary).next().unwrap_or_default();
        let is_unit = |word| parse_word(word).or(find_word(&AFFIXES, word)).is_some();
        let character = match (before, after) {
            _ if restored.ends_with(char::is_numeric) && part.starts_with(char::is_numeric) => ' ',
            // A byte between spaces is also the French `à`.
            ("", "") if part.starts_with(' ') && follows_other_word(&restored) => 'à',
            ("", "") => '€',
            ("", word) | (word, "") if is_unit(word) => '€',
            _ => 'é',
        };
        restored.push(character);
        restored.push_str(part);
    }
    restored
}

/// Returns whether `text` ends with a word that neither introduces nor is a scale, and a space.
fn follows_other_word(text: &str) -> bool {
    text.ends_with(' ')
        && iter_words(text).last().is_some_and(|word| {
            word.starts_with(char::is_alphabetic)
                && !contains_word(INTRODUCTIONS, word)
                && parse_word(word).is_none()
        })
}

/// A word, a number, a date or a currency symbol.
pub(crate) struct Token<'a> {
    pub(crate) text: &'a str,
    /// The offset in bytes of `text`.
    pub(crate) offset: usize,
    /// Whether it is a letter of an acronym like `M&A`.
    is_in_acronym: bool,
    /// Whether the word `of`, which is no token, follows.
    precedes_of: bool,
    /// Whether only spaces separate it from a preceding number that is no year or date.
    follows_quantity: bool,
    pub(crate) is_in_brackets: bool,
    /// Whether punctuation or the end of the text follows.
    pub(crate) ends_phrase: bool,
}

/// Splits lower-case `text`, and omits the words that link a scale to its currency.
pub(crate) fn split_tokens(text: &str) -> Vec<Token<'_>> {
    #[cfg(test)]
    crate::parse_counts::count_parse();
    let (mut tokens, mut offset) = (Vec::new(), 0);
    let (mut follows_quantity, mut is_in_brackets) = (false, false);
    while let Some(first) = text[offset..].chars().next() {
        let (prefix, rest) = text.split_at(offset);
        let size_bytes = match first {
            '0'..='9' => measure_number(rest),
            _ if first.is_alphabetic() => {
                rest.len() - rest.trim_start_matches(char::is_alphabetic).len()
            }
            _ => first.len_utf8(),
        };
        let (word, rest) = rest.split_at(size_bytes);
        offset += size_bytes;
        is_in_brackets = "([".contains(first) || is_in_brackets && !")]".contains(first);
        // The digits of a code like `RPT000` are no number.
        let letters = &prefix[prefix.trim_end_matches(char::is_alphabetic).len()..];
        let is_in_code =
            first.is_ascii_digit() && !matches!(letters, "" | "x") && !is_currency(letters);
        if !is_in_code
            && (first.is_alphanumeric() || first == '×' || is_currency(word))
            && !contains_word("of by de d di s", word)
        {
            let is_letter = |word: Option<&str>| word.is_some_and(|word| word.len() == 1);
            let is_boundary = |character: char| !character.is_alphabetic();
            let partners = [
                (prefix.strip_suffix('&')).and_then(|text| text.rsplit(is_boundary).next()),
                (rest.strip_prefix('&')).and_then(|text| text.split(is_boundary).next()),
            ];
            tokens.push(Token {
                text: word,
                offset: prefix.len(),
                is_in_acronym: word.len() == 1 && partners.into_iter().any(is_letter),
                precedes_of: rest.starts_with(" of "),
                follows_quantity,
                is_in_brackets,
                ends_phrase: !rest
                    .trim_start_matches([' ', '_'])
                    .starts_with(char::is_alphabetic),
            });
        }
        if !first.is_whitespace() {
            let is_date = matches!(word.len(), 4 | 6 | 8) && word.starts_with("20");
            follows_quantity = is_numeric(word) && !is_date && !prefix.ends_with(['q', 'h', 'y']);
        }
    }
    tokens
}

/// Returns the size in bytes of the number, date or time that `text` starts with.
fn measure_number(text: &str) -> usize {
    let is_part = |&(index, character): &(usize, char)| {
        let rest = &text[index + character.len_utf8()..];
        character.is_ascii_digit()
            || ".,'’:/-".contains(character) && rest.starts_with(|next: char| next.is_ascii_digit())
            || character.is_whitespace() && index != 4 && rest.starts_with("000")
    };
    let end = text.char_indices().find(|item| !is_part(item));
    end.map_or(text.len(), |(index, _)| index)
}

/// Returns whether the lower-case `word` names a major currency.
pub(crate) fn is_currency(word: &str) -> bool {
    contains_word(CURRENCIES, word)
}

fn find_word(table: &[(&str, i8)], word: &str) -> Option<Scale> {
    let word = word.replace([',', '.', '\'', '’', ' '], "");
    let entry = table.iter().find(|(words, _)| contains_word(words, &word));
    entry.map(|&(_, exponent)| Scale(exponent))
}

fn parse_word(word: &str) -> Option<Scale> {
    [&UNIT_WORDS[..], &NAME_WORDS, &ABBREVIATIONS]
        .into_iter()
        .find_map(|table| find_word(table, word))
}

/// Splits a word like `keur` or `usdmm` into its currency and its scale.
pub(crate) fn split_compound(word: &str) -> Option<(&'static str, Scale)> {
    let mut currencies = CURRENCIES.split(' ').filter(|currency| currency.len() > 2);
    currencies.find_map(|currency| {
        let affix = (word.strip_suffix(currency))
            .or_else(|| word.strip_prefix(currency).filter(|&rest| rest != "t"))?;
        Some((
            currency,
            parse_word(affix).or_else(|| find_word(&AFFIXES, affix))?,
        ))
    })
}

/// Parses a power of ten like `1000`, `1,000` or `1000.0`.
fn parse_factor(text: &str) -> Option<Scale> {
    if matches!(text, "0.01" | "0,01") {
        return Some(Scale(-2));
    }
    let integer = [".0", ".00", ",0", ",00"]
        .iter()
        .find_map(|zeros| text.strip_suffix(zeros));
    let mut groups = (integer.unwrap_or(text).strip_prefix('1')?)
        .split(|character: char| ".,'’".contains(character) || character.is_whitespace());
    let first_group = groups
        .next()
        .filter(|zeros| zeros.bytes().all(|byte| byte == b'0'))?;
    let exponent = groups.try_fold(first_group.len(), |count, group| {
        (group == "000").then_some(count + 3)
    })?;
    (exponent <= 9).then_some(Scale(exponent as i8))
}
