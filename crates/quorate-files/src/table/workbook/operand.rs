//! The value of a cell for the formulas that read it, and which keys of a lookup it matches.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::table::cell::{MAX_EXAMINED_BYTES, is_any_of, iter_words};

/// Numbers whose relative difference is below this may have the same 15 digits.
const DIGIT_MARGIN: f64 = 1e-14;

/// The longest text that the functions of text take.
const MAX_OPERAND_TEXT_BYTES: usize = 36;

/// The 0 that a formula gives, which some spreadsheets treat like the empty cell that it may have read.
pub(super) const FORMULA_ZERO: f64 = -0.0;

/// The first letters of the months in English, German and French.
const MONTH_PREFIXES: &[&str] = &[
    "jan", "feb", "fév", "mar", "mär", "mrz", "apr", "avr", "may", "mai", "jun", "jui", "jul",
    "aug", "aoû", "sep", "oct", "okt", "nov", "dec", "dez", "déc",
];

/// A cell as an operand.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CellValue {
    /// NaN stands for an error that a formula gives.
    Number(f64),
    Boolean(bool),
    /// Text that is no number.
    Label(TextKey),
    /// Text such as `1001`, which some functions read as a number.
    Digits(f64, TextKey),
    /// Text without visible characters. Unlike an empty cell, it is not 0 in arithmetic.
    EmptyText,
    /// Text without letters that a spreadsheet may read as a number or a date, such as `1/2/2027`.
    Numeral(TextKey),
    /// An error, a missing value, or other text that a spreadsheet may convert.
    Unknown,
}

/// What a lookup compares of a text.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TextKey {
    /// Texts with equal hashes match. It ignores the case of ASCII letters.
    exact_hash: Option<u64>,
    /// Texts with different hashes do not match. It also ignores spaces, ligatures and character width.
    folded_hash: u64,
    /// Whether the text has a wildcard or an operator, and so matches others.
    is_pattern: bool,
    /// Whether the text may be a date or an amount in some locale, as `2-Jan` and `EUR 5` are.
    may_be_value: bool,
    /// Whether it also has the name of a month, so that `SUMIF` may match it with a date.
    may_be_date: bool,
    /// Whether the text is a criterion of `SUMIF` that may be such a value, and so may match a number.
    may_match_number: bool,
    /// The size and the bytes of a short text.
    content: Option<(u8, [u8; MAX_OPERAND_TEXT_BYTES])>,
}

/// Orders the cells of a column so that those which may match one key are adjacent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum KeyClass {
    Unknown,
    Numeral,
    /// The folded hash.
    Label(u64),
    /// A label that may be a date has this class too.
    Date,
    /// The bits of the absolute value, which are ordered like it.
    Magnitude(u64),
}

impl TextKey {
    fn new(text: &str, is_trimmed: bool) -> Self {
        let hash_text = |text: String| FixedState::default().hash_one(text);
        let narrow_character = |character: char| match character {
            '\u{ff01}'..='\u{ff5e}' => char::from((character as u32 - 0xfee0) as u8),
            _ => character,
        };
        let characters = text.chars().take(MAX_EXAMINED_BYTES).map(narrow_character);
        let visible = characters
            .filter(|character| character.is_alphanumeric() || character.is_ascii_graphic());
        // The upper case of `ß` is `SS`.
        let folded = String::from_iter(visible.flat_map(char::to_uppercase));
        let is_long = text.len() > MAX_EXAMINED_BYTES;
        let examined = &text[..text.floor_char_boundary(MAX_EXAMINED_BYTES)];
        let may_be_value = iter_words(examined).any(|word| word.chars().all(char::is_numeric));
        let mut bytes = [0; MAX_OPERAND_TEXT_BYTES];
        let is_short = (bytes
            .get_mut(..text.len())
            .map(|start| start.copy_from_slice(text.as_bytes())))
        .is_some();
        Self {
            content: is_short.then_some((text.len() as u8, bytes)),
            may_match_number: false,
            exact_hash: (!is_trimmed && !is_long).then(|| hash_text(text.to_ascii_lowercase())),
            folded_hash: hash_text(folded.replace('Æ', "AE").replace('Œ', "OE")),
            may_be_value,
            may_be_date: may_be_value
                && iter_words(examined).any(|word| {
                    let end = word
                        .char_indices()
                        .nth(3)
                        .map_or(word.len(), |(offset, _)| offset);
                    is_any_of(MONTH_PREFIXES, &word[..end])
                }),
            is_pattern: is_long
                || text.trim().is_empty()
                || text.contains(['*', '?', '~', '<', '>', '=', '"']),
        }
    }

    fn is_identical(self, key: Self) -> bool {
        self.exact_hash.is_some() && self.exact_hash == key.exact_hash
    }
}

impl CellValue {
    /// `is_trimmed` is whether the saved text has padding, which a lookup compares too.
    pub(super) fn from_text(text: &str, is_trimmed: bool) -> Self {
        let key = TextKey::new(text, is_trimmed);
        if text.len() > MAX_EXAMINED_BYTES {
            return Self::Label(key);
        }
        match text.parse::<f64>() {
            _ if text.is_empty() => Self::EmptyText,
            Ok(number) if text.bytes().all(|byte| byte.is_ascii_digit()) => {
                Self::Digits(number, key)
            }
            Err(_)
                if text.contains(char::is_alphabetic) && !is_any_of(&["true", "false"], text) =>
            {
                Self::Label(key)
            }
            // A mark such as `-` is neither a number nor a date.
            Err(_) if !text.contains(char::is_alphanumeric) => Self::Label(key),
            _ if text.contains(char::is_numeric) && !text.contains(char::is_alphabetic) => {
                Self::Numeral(key)
            }
            _ => Self::Unknown,
        }
    }

    /// Returns whether no spreadsheet saves this value for a formula that gives `computed`.
    /// Numbers may differ by the `compute_tolerance` of the saved one.
    pub(super) fn contradicts_result(
        self,
        computed: Self,
        compute_tolerance: impl Fn(f64) -> f64,
    ) -> bool {
        use CellValue::{Boolean, Digits, EmptyText, Label, Number, Numeral, Unknown};
        match (self, computed) {
            (Unknown, _) | (_, Unknown) | (EmptyText, EmptyText) => false,
            (_, Number(number)) if number.is_nan() => true,
            (
                Label(saved) | Digits(_, saved) | Numeral(saved),
                Label(text) | Digits(_, text) | Numeral(text),
            ) => saved.folded_hash != text.folded_hash,
            // A library may save the digits of a number as text, or the reverse.
            (Number(saved) | Digits(saved, _), Number(number) | Digits(number, _)) => {
                (number - saved).abs() > compute_tolerance(saved)
            }
            (Number(_), Numeral(_)) | (Numeral(_), Number(_)) => false,
            (EmptyText, Label(text)) => text.folded_hash != TextKey::new("", false).folded_hash,
            (Boolean(saved), Boolean(value)) => saved != value,
            (Boolean(value), Number(number)) | (Number(number), Boolean(value)) => {
                value != (number != 0.0)
            }
            // A reference to an empty cell gives 0 or empty text, depending on the spreadsheet.
            (EmptyText, Number(number)) | (Number(number), EmptyText) => number != 0.0,
            _ => true,
        }
    }

    /// Returns the text that `&` takes for this value in any locale, and whether it may lack padding.
    pub(super) fn format_text(self) -> Option<(String, bool)> {
        match self {
            Self::Number(number) if number.to_bits() == FORMULA_ZERO.to_bits() => None,
            Self::Number(number) if number.fract() == 0.0 && number.abs() < 1e15 => {
                Some((number.to_string(), false))
            }
            Self::Label(key) | Self::Digits(_, key) | Self::Numeral(key) => {
                let (size_bytes, bytes) = key.content?;
                let text = str::from_utf8(&bytes[..size_bytes.into()]).ok()?;
                Some((text.to_owned(), key.exact_hash.is_none()))
            }
            Self::EmptyText => Some((String::new(), true)),
            _ => None,
        }
    }

    /// Returns a date in ISO 8601, which formulas read as a number and not as that text.
    pub(super) fn from_date(text: &str) -> Self {
        let key = TextKey::new(text.split('T').next().unwrap_or_default(), false);
        Self::Numeral(TextKey {
            content: None,
            ..key
        })
    }

    /// Returns this key as `SUMIF` takes it, which converts text such as `31-Dec-2026`.
    pub(super) fn into_criterion(self) -> Self {
        match self {
            Self::Label(key) => Self::Label(TextKey {
                may_match_number: key.may_be_value,
                ..key
            }),
            _ => self,
        }
    }

    /// Returns whether this is text such as `31-Dec-2026`.
    pub(super) fn may_be_date(self) -> bool {
        matches!(self, Self::Label(text) if text.may_be_date)
    }

    /// Returns the class of this cell, unless it matches no key.
    pub(super) fn classify_key(self) -> Option<KeyClass> {
        Some(match self {
            Self::Number(number) | Self::Digits(number, _) => {
                KeyClass::Magnitude(number.abs().to_bits())
            }
            Self::Boolean(value) => KeyClass::Magnitude(f64::from(value).to_bits()),
            Self::Label(text) => KeyClass::Label(text.folded_hash),
            Self::Numeral(_) => KeyClass::Numeral,
            Self::Unknown => KeyClass::Unknown,
            Self::EmptyText => return None,
        })
    }

    /// Returns the first and the last class of each range outside which [`Self::matches_key`] rules
    /// out this key. The key must be one that [`Self::EmptyText`] certainly lacks.
    pub(super) fn list_matching_classes(self) -> Vec<[KeyClass; 2]> {
        let own_classes = self.classify_key().map(|class| match class {
            KeyClass::Magnitude(bits) => [-2.0, 2.0].map(|factor| {
                KeyClass::Magnitude(
                    (f64::from_bits(bits) * (1.0 + factor * DIGIT_MARGIN)).to_bits(),
                )
            }),
            _ => [class; 2],
        });
        let last_uncertain_class = match self {
            Self::Label(key) if !key.may_be_value => KeyClass::Unknown,
            _ => KeyClass::Numeral,
        };
        let numbers = matches!(self, Self::Label(key) if key.may_match_number)
            .then_some([0, u64::MAX].map(KeyClass::Magnitude));
        own_classes
            .into_iter()
            .chain(numbers)
            .chain(matches!(self, Self::Number(_)).then_some([KeyClass::Date; 2]))
            .chain([[KeyClass::Unknown, last_uncertain_class]])
            .collect()
    }

    /// Returns whether this cell has the `key` of a lookup, if all spreadsheets agree on that.
    pub(super) fn matches_key(self, key: Self) -> Option<bool> {
        use CellValue::{Boolean, Digits, EmptyText, Label, Number, Numeral, Unknown};
        match (self, key) {
            (Unknown, _) | (_, Unknown | EmptyText) => None,
            (_, Label(key)) if key.is_pattern => None,
            (Number(_) | Digits(..), Label(key)) if key.may_match_number => None,
            (Label(text), Number(_)) if text.may_be_date => None,
            (Numeral(_), Label(key)) if !key.may_be_value => Some(false),
            (Numeral(_), _) | (_, Numeral(_)) => None,
            (_, Number(key)) if key.is_nan() => None,
            (Label(text) | Digits(_, text), Label(key) | Digits(_, key))
                if text.is_identical(key) =>
            {
                Some(true)
            }
            (Label(text), Label(key)) => (text.folded_hash != key.folded_hash).then_some(false),
            // Spreadsheets may ignore a rounding error, as that of 0.1 + 0.2. Integers have none.
            (Number(number), Number(key))
                if number != key
                    && (number.fract() != 0.0 || key.fract() != 0.0)
                    && (number - key).abs() <= DIGIT_MARGIN * key.abs() =>
            {
                None
            }
            (Number(_), Number(_)) | (Boolean(_), Boolean(_)) => Some(self == key),
            // `SUMIF` compares the first 15 digits as a number, and `VLOOKUP` does not.
            (Digits(number, _) | Number(number), Digits(key, _) | Number(key)) => {
                ((number - key).abs() > DIGIT_MARGIN * key.abs()).then_some(false)
            }
            (Boolean(_), Number(number) | Digits(number, _))
            | (Number(number) | Digits(number, _), Boolean(_)) => {
                (number != 0.0 && number != 1.0).then_some(false)
            }
            _ => Some(false),
        }
    }
}
