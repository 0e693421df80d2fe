//! Exact decimal amounts, as integers in hundredths.

use std::borrow::Cow;

use crate::table::Cell;

/// The absolute value of a net amount is below this: 10^13 units.
pub const AMOUNT_LIMIT_HUNDREDTHS: i64 = 1_000_000_000_000_000;

/// Thousands separators that are never decimal marks.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '\u{2019}'];
const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];

/// Longer text is malformed. Every 64-bit float is shorter without an exponent.
const MAX_NUMBER_BYTES: usize = 400;

/// The cause of the refusal of an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// The text is not a number.
    #[error("is malformed: expected a decimal such as -1234.56, with no currency or unit")]
    Malformed,
    /// The amount is not a whole number of hundredths.
    #[error("has more than 2 decimal places")]
    TooManyDecimals,
    /// The text is like `1,234` or `1.234`.
    #[error(
        "is ambiguous: it has either a thousands separator or more than 2 decimal places; \
         write it with exactly 2 decimal places"
    )]
    Ambiguous,
    /// The text is like `1.23457E+11`, which is how a spreadsheet exports a rounded display.
    #[error(
        "may be rounded: its exponent form omits the hundredths; export it with 2 decimal places"
    )]
    RoundedExponent,
    /// The text contradicts another amount of the same file.
    #[error("is ambiguous: line {other_line} uses the other decimal mark")]
    MixedDecimalMarks {
        /// The line of the other amount.
        other_line: usize,
    },
    /// The text is like `80.-`.
    #[error(
        "is ambiguous: the dash after the decimal mark may stand for zero cents or for a minus sign; \
         write it with 2 decimal places"
    )]
    DashAfterMark,
    /// The amount is too large.
    #[error("is out of range: the absolute value of a net amount must be below 10^13")]
    OutOfRange,
}

/// The character between the units and the hundredths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DecimalMark {
    Point,
    Comma,
}

/// What the text of an amount says about the decimal mark of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MarkEvidence {
    /// It reads the same under either mark.
    Neutral,
    /// It is valid only under this mark.
    Proves(DecimalMark),
    /// It is like `1,234`, and was read as thousands. Another amount must prove this mark.
    Requires(DecimalMark),
}

/// What happens to digits past the last decimal place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rounding {
    /// They must be zero.
    Exact,
    /// They must be floating-point noise: past the 15th significant digit, or below 0.000001.
    NoiseOnly,
    HalfAwayFromZero,
    /// They are dropped, so that the caller can round once to fewer places.
    TowardZero,
}

/// Parses the numbers of one file, which must all have the same decimal mark.
#[derive(Clone, Copy)]
pub(crate) struct DecimalParser {
    rounding: Rounding,
    /// The decimal mark of the file, and the first line that proves it.
    proven_mark: Option<(DecimalMark, usize)>,
    /// Whether a number like `1.234567891E7` has shown that the file's mantissas omit only zeros, as Java's do.
    has_full_mantissa: bool,
}

impl DecimalParser {
    pub(crate) fn new(rounding: Rounding) -> Self {
        Self {
            rounding,
            proven_mark: None,
            has_full_mantissa: false,
        }
    }

    pub(crate) fn has_proven_mark(&self) -> bool {
        self.proven_mark.is_some()
    }

    /// Takes the decimal mark that `cell` proves, whatever its value is.
    pub(crate) fn record_mark(&mut self, line: usize, cell: Cell<'_>) {
        if self.proven_mark.is_none() {
            let mut parser = Self::new(Rounding::TowardZero);
            if parser.parse_cell(line, cell, 2).is_ok() {
                self.proven_mark = parser.proven_mark;
            }
        }
    }

    /// Parses `cell` into units of `10^-place_count`. `1,234` is [`AmountError::Ambiguous`] until
    /// another cell has proven the mark.
    #[inline]
    pub(crate) fn parse_cell(
        &mut self,
        line: usize,
        cell: Cell<'_>,
        place_count: u8,
    ) -> Result<i64, AmountError> {
        let known_mark = if cell.is_number {
            Some(DecimalMark::Point)
        } else {
            self.proven_mark.map(|(mark, _)| mark)
        };
        let (number, evidence) = match scan_plain_decimal(cell.text, place_count) {
            Some(scanned) => scanned,
            None => {
                // Spreadsheets and `printf`, which round, give each exponent a sign.
                let has_unsigned_exponent = (cell.text.split_once('E'))
                    .is_some_and(|(_, exponent)| is_digits(exponent) && !cell.is_number);
                let is_number = cell.is_number || has_unsigned_exponent && self.has_full_mantissa;
                let cell = Cell { is_number, ..cell };
                let scanned = scan_decimal(cell, place_count, known_mark, self.rounding)?;
                self.has_full_mantissa |= has_unsigned_exponent;
                scanned
            }
        };
        match evidence {
            // A workbook's numbers say nothing about how its text cells were typed.
            _ if cell.is_number => Ok(number),
            MarkEvidence::Requires(_) if known_mark.is_none() => Err(AmountError::Ambiguous),
            MarkEvidence::Proves(mark) => match *self.proven_mark.get_or_insert((mark, line)) {
                (proven_mark, _) if proven_mark == mark => Ok(number),
                (_, other_line) => Err(AmountError::MixedDecimalMarks { other_line }),
            },
            MarkEvidence::Requires(_) | MarkEvidence::Neutral => Ok(number),
        }
    }
}

/// A number of any size and precision, whatever its spelling.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct ExactNumber {
    pub(crate) is_negative: bool,
    /// Without leading and trailing zeros.
    pub(crate) digits: String,
    pub(crate) exponent: isize,
}

impl DecimalParser {
    /// Returns the possible values of `cell`: none for other text, and two for `1,234` unless the decimal
    /// mark is proven. `50%` is 0.5.
    pub(crate) fn list_readings(&self, cell: Cell<'_>) -> Vec<ExactNumber> {
        let (text, scale) = cell
            .text
            .strip_suffix('%')
            .map_or((cell.text, 0), |text| (text.trim_end(), 2));
        let (sign, magnitude) = split_sign(text);
        let Some(Ok(magnitude)) = is_numeric(text).then(|| expand_exponent(magnitude.trim(), None))
        else {
            return Vec::new();
        };
        let marks = match self.proven_mark {
            _ if cell.is_number => [DecimalMark::Point; 2],
            Some((mark, _)) => [mark; 2],
            None => [DecimalMark::Point, DecimalMark::Comma],
        };
        let mut readings = Vec::from(marks.map(|mark| {
            let (integer, fraction, _) = split_fraction(&magnitude, Some(mark));
            let digits = String::from_iter(integer.chars().filter(char::is_ascii_digit)) + fraction;
            let zero_count = digits.len() - digits.trim_end_matches('0').len();
            match digits.trim_matches('0') {
                "" => ExactNumber::default(),
                digits => ExactNumber {
                    is_negative: sign < 0,
                    digits: digits.to_owned(),
                    exponent: zero_count as isize - fraction.len() as isize - scale,
                },
            }
        }));
        readings.dedup();
        readings
    }
}

/// Parses an amount that stands alone into hundredths. `1,234` and `1.234` are ambiguous.
pub fn parse_amount(text: &str) -> Result<i64, AmountError> {
    let hundredths =
        DecimalParser::new(Rounding::Exact).parse_cell(1, Cell::new(text, false), 2)?;
    (hundredths.abs() < AMOUNT_LIMIT_HUNDREDTHS)
        .then_some(hundredths)
        .ok_or(AmountError::OutOfRange)
}

/// Parses a sum of amounts, which may exceed the limit of one amount, into hundredths.
pub(crate) fn parse_total(text: &str) -> Result<i128, AmountError> {
    DecimalParser::new(Rounding::NoiseOnly)
        .parse_cell(1, Cell::new(text, false), 2)
        .map(i128::from)
}

/// Returns whether `text` is a number in any spelling, of any size and precision.
pub(crate) fn is_numeric(text: &str) -> bool {
    !text.is_empty()
        && !text.starts_with(char::is_alphabetic)
        && scan_decimal(
            Cell {
                text,
                is_number: false,
            },
            2,
            None,
            Rounding::Exact,
        ) != Err(AmountError::Malformed)
}

/// Formats `hundredths` with exactly two decimal places.
pub fn format_amount(hundredths: i128) -> String {
    format_decimal(hundredths, 2)
}

/// Formats `value / 10^place_count` with exactly `place_count` decimal places, at most 38.
pub fn format_decimal(value: i128, place_count: u8) -> String {
    if place_count == 0 {
        return value.to_string();
    }
    let sign = if value < 0 { "-" } else { "" };
    let (magnitude, unit) = (value.unsigned_abs(), 10u128.pow(place_count.into()));
    format!(
        "{sign}{}.{:02$}",
        magnitude / unit,
        magnitude % unit,
        place_count.into()
    )
}

/// The fast path of [`scan_decimal`], for a number like `-1234.5` with at most 2 decimal places.
#[inline]
fn scan_plain_decimal(text: &str, place_count: u8) -> Option<(i64, MarkEvidence)> {
    let (sign, bytes) = match text.as_bytes() {
        [b'-', rest @ ..] => (-1, rest),
        bytes => (1, bytes),
    };
    let proof = MarkEvidence::Proves(DecimalMark::Point);
    let (integer, fraction, evidence) = match *bytes {
        [ref integer @ .., b'.', tenths, hundredths] => (integer, [tenths, hundredths], proof),
        [ref integer @ .., b'.', tenths] => (integer, [tenths, b'0'], proof),
        _ => (bytes, *b"00", MarkEvidence::Neutral),
    };
    if place_count != 2 || !(1..=16).contains(&integer.len()) {
        return None;
    }
    let append_digit = |value: i64, byte: &u8| {
        byte.is_ascii_digit()
            .then(|| 10 * value + i64::from(byte - b'0'))
    };
    let unit_count = integer.iter().try_fold(0, append_digit)?;
    Some((
        sign * fraction.iter().try_fold(unit_count, append_digit)?,
        evidence,
    ))
}

/// Parses `text` into units of `10^-place_count`. `1,234` is read as thousands unless its mark is
/// the `known_mark` of its file.
fn scan_decimal(
    Cell { text, is_number }: Cell<'_>,
    place_count: u8,
    known_mark: Option<DecimalMark>,
    rounding: Rounding,
) -> Result<(i64, MarkEvidence), AmountError> {
    if text.len() > MAX_NUMBER_BYTES {
        return Err(AmountError::Malformed);
    }
    let place_count = usize::from(place_count);
    let (sign, magnitude) = split_sign(text.trim());
    let has_dash_after_mark =
        text.trim().ends_with(MINUS_SIGNS) && magnitude.trim_end().ends_with(['.', ',']);
    let magnitude = expand_exponent(magnitude.trim(), (!is_number).then_some(place_count))?;
    let (integer, fraction, mut evidence) = split_fraction(&magnitude, known_mark);
    // The expansion of `5E-2` has a mark that the file does not have.
    if !text.contains(['.', ',']) {
        evidence = MarkEvidence::Neutral;
    }
    let is_integer_valid = is_digits(integer) || is_grouped(integer);
    if !is_integer_valid || !is_digits(fraction) || integer.len() + fraction.len() == 0 {
        return Err(AmountError::Malformed);
    }
    if has_dash_after_mark {
        return Err(AmountError::DashAfterMark);
    }
    let excess = fraction
        .get(place_count..)
        .unwrap_or_default()
        .trim_end_matches('0');
    let is_excess_allowed = match rounding {
        Rounding::Exact => excess.is_empty(),
        Rounding::NoiseOnly => is_noise(integer, excess, place_count),
        Rounding::HalfAwayFromZero | Rounding::TowardZero => true,
    };
    if !is_excess_allowed {
        return Err(AmountError::TooManyDecimals);
    }
    let is_rounded_up = match rounding {
        Rounding::TowardZero => has_noisy_carry(integer, fraction, place_count),
        Rounding::HalfAwayFromZero if excess.starts_with('4') => {
            has_noisy_carry(integer, fraction, place_count + 1)
        }
        _ => excess >= "5",
    };
    let unit_count = (integer.bytes().filter(u8::is_ascii_digit))
        .chain(
            fraction
                .bytes()
                .chain(std::iter::repeat(b'0'))
                .take(place_count),
        )
        .try_fold(0i64, |value, digit| {
            value.checked_mul(10)?.checked_add((digit - b'0').into())
        })
        .and_then(|value| value.checked_add(is_rounded_up.into()))
        .ok_or(AmountError::OutOfRange)?;
    Ok((sign * unit_count, evidence))
}

/// Returns whether the digits `excess`, which follow `place_count` decimal places and do not end in
/// zero, differ from a whole last place by less than 0.000001 or than one in the 15th significant digit.
/// The last place is a hundredth, after any scaling.
fn is_noise(integer: &str, excess: &str, place_count: usize) -> bool {
    let integer_digit_count = integer
        .bytes()
        .filter(u8::is_ascii_digit)
        .skip_while(|&digit| digit == b'0')
        .count();
    let significant_count = 15usize.saturating_sub(integer_digit_count + place_count);
    let millionth_count = 4;
    let strip_run = |digit: u8, count: usize| {
        let (run, rest) = excess.split_at_checked(count)?;
        run.bytes().all(|byte| byte == digit).then_some(rest)
    };
    excess.is_empty()
        || strip_run(b'0', millionth_count).is_some()
        || strip_run(b'9', millionth_count).is_some_and(|rest| !rest.is_empty())
        || strip_run(b'0', significant_count).is_some()
        || strip_run(b'9', significant_count).is_some_and(|rest| !rest.is_empty())
}

/// Returns whether the digits after `place_count` decimal places are nines that carry over in the 15
/// significant digits that a workbook keeps of the same number.
fn has_noisy_carry(integer: &str, fraction: &str, place_count: usize) -> bool {
    let Some((kept, rest)) = fraction.split_at_checked(place_count) else {
        return false;
    };
    let digits = integer.bytes().chain(kept.bytes());
    let significant_digits = digits
        .filter(u8::is_ascii_digit)
        .skip_while(|&digit| digit == b'0');
    (15usize.checked_sub(significant_digits.count()))
        .and_then(|nine_count| rest.split_at_checked(nine_count))
        .is_some_and(|(nines, noise)| nines.bytes().all(|digit| digit == b'9') && noise >= "5")
}

/// Returns the sign of the number `text` as 1, 0 or -1, without parsing it.
pub(crate) fn get_text_sign(text: &str) -> i64 {
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    split_sign(text).0 * i64::from(mantissa.contains(|digit| matches!(digit, '1'..='9')))
}

/// Returns the sign of a number as 1 or -1, and its magnitude.
pub(crate) fn split_sign(text: &str) -> (i64, &str) {
    let negated = (text
        .strip_prefix('(')
        .and_then(|inner| inner.strip_suffix(')')))
    .or_else(|| text.strip_prefix(MINUS_SIGNS))
    .or_else(|| text.strip_suffix(MINUS_SIGNS));
    match negated {
        Some(magnitude) => (-1, magnitude),
        None => (1, text.strip_prefix('+').unwrap_or(text)),
    }
}

/// Rewrites `1.23456E+03` as `1234.56`, if the mantissa has all of `min_place_count` decimal places.
/// A typed number needs none, since it is no rounded display.
fn expand_exponent(
    text: &str,
    min_place_count: Option<usize>,
) -> Result<Cow<'_, str>, AmountError> {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else {
        return Ok(Cow::Borrowed(text));
    };
    let is_in_range = |exponent: &i16| usize::from(exponent.unsigned_abs()) <= MAX_NUMBER_BYTES;
    let exponent = exponent
        .parse()
        .ok()
        .filter(is_in_range)
        .ok_or(AmountError::Malformed)?;
    let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let digits = [integer, fraction].concat();
    if digits.is_empty() || !is_digits(&digits) {
        return Err(AmountError::Malformed);
    }
    let decimal_count = fraction.len() as isize - isize::from(exponent);
    if min_place_count.is_some_and(|count| decimal_count < count as isize) {
        return Err(AmountError::RoundedExponent);
    }
    let Ok(decimal_count) = usize::try_from(decimal_count) else {
        return Ok(Cow::Owned(
            digits + &"0".repeat(decimal_count.unsigned_abs()),
        ));
    };
    let mark = if mantissa.contains(',') { ',' } else { '.' };
    // The leading zero keeps the mark from being read as a thousands separator.
    let mut expanded = "0".repeat(decimal_count.saturating_sub(digits.len()) + 1) + &digits;
    expanded.insert(expanded.len() - decimal_count, mark);
    Ok(Cow::Owned(expanded))
}

/// Splits at the last point or comma, unless that is a thousands separator.
fn split_fraction(text: &str, known_mark: Option<DecimalMark>) -> (&str, &str, MarkEvidence) {
    let Some(index) = text.rfind(['.', ',']) else {
        return (text, "", MarkEvidence::Neutral);
    };
    let (integer, fraction) = (&text[..index], &text[index + 1..]);
    let (character, mark, other_mark) = match text.as_bytes()[index] {
        b'.' => ('.', DecimalMark::Point, DecimalMark::Comma),
        _ => (',', DecimalMark::Comma, DecimalMark::Point),
    };
    if integer.contains(character) {
        (text, "", MarkEvidence::Proves(other_mark))
    } else if fraction.len() == 3 && is_grouped(text) && known_mark != Some(mark) {
        (text, "", MarkEvidence::Requires(other_mark))
    } else {
        (integer, fraction, MarkEvidence::Proves(mark))
    }
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` has one separator between groups like `1,234,567` or, as in India, `12,34,567`.
fn is_grouped(text: &str) -> bool {
    let Some(separator) = text.chars().find(|character| !character.is_ascii_digit()) else {
        return false;
    };
    let groups: Vec<&str> = text.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else {
        return false;
    };
    let has_group_length = |length| {
        (1..=length).contains(&first.len()) && middle.iter().all(|group| group.len() == length)
    };
    (matches!(separator, '.' | ',') || GROUP_SEPARATORS.contains(&separator))
        && groups.iter().all(|group| is_digits(group))
        && !first.starts_with('0')
        && last.len() == 3
        && (has_group_length(3) || has_group_length(2))
}

/// Spreadsheets keep this many significant digits; the rest is binary rounding error.
pub(crate) const SIGNIFICANT_DIGIT_COUNT: usize = 15;

/// Returns `number` with the digits that a spreadsheet keeps.
pub(crate) fn round_significant_digits(number: f64) -> f64 {
    format!("{number:.*e}", SIGNIFICANT_DIGIT_COUNT - 1)
        .parse()
        .unwrap_or(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unambiguous_spellings_are_exact() {
        for (text, expected) in [
            ("0", 0),
            ("-0.00", 0),
            (" +12 ", 1200),
            (".5", 50),
            ("12.", 1200),
            ("007,05", 705),
            ("0.500", 50),
            ("12.3400", 1234),
            ("1,234.56", 123_456),
            ("1.234,5", 123_450),
            ("1.234.567", 123_456_700),
            ("1\u{202f}234,56", 123_456),
            ("1'234", 123_400),
            ("12,34,567.00", 123_456_700),
            ("(1,234.56)", -123_456),
            ("12.50-", -1250),
            ("-1.23456E+03", -123_456),
            ("2,50e-1", 25),
            ("5E-2", 5),
            ("\u{2212}3", -300),
            ("-9999999999999.99", 1 - AMOUNT_LIMIT_HUNDREDTHS),
        ] {
            assert_eq!(parse_amount(text), Ok(expected), "{text}");
            assert_eq!(parse_amount(&format_amount(expected.into())), Ok(expected));
        }
    }

    #[test]
    fn other_spellings_are_refused_with_their_cause() {
        let malformed = [
            "",
            "-",
            ".",
            "abc",
            "NaN",
            "e5",
            "5 EUR",
            "$5",
            "5%",
            "--5",
            "(-5)",
            "(5",
            "1 2",
            "1.2.3",
            "1,23.45",
            "1.234,567.8",
            "1,234 567",
        ];
        for (texts, expected) in [
            (&malformed[..], AmountError::Malformed),
            (&["1e5", "1.23457E+11"], AmountError::RoundedExponent),
            (&["1.234e0", "1e-100"], AmountError::TooManyDecimals),
            (&["1,234", "1.234", "-12.500"], AmountError::Ambiguous),
            (
                &["0.125", "1234.567", "1.2345", "1,234.567"],
                AmountError::TooManyDecimals,
            ),
            (
                &[
                    "10000000000000",
                    "-10000000000000",
                    "99999999999999999999999",
                ],
                AmountError::OutOfRange,
            ),
        ] {
            for text in texts {
                assert_eq!(parse_amount(text), Err(expected), "{text}");
            }
        }
    }

    #[test]
    fn the_fast_path_agrees_with_the_general_parser() {
        let alphabet = b"019.,-";
        let mut plain_count = 0;
        for length in 1..=6 {
            for index in 0..alphabet.len().pow(length) {
                let get_character = |position| {
                    char::from(alphabet[index / alphabet.len().pow(position) % alphabet.len()])
                };
                let text = String::from_iter((0..length).map(get_character));
                if let Some(scanned) = scan_plain_decimal(&text, 2) {
                    assert_eq!(
                        scan_decimal(Cell::new(&text, false), 2, None, Rounding::Exact),
                        Ok(scanned),
                        "{text}"
                    );
                    plain_count += 1;
                }
            }
        }
        assert!(plain_count > 1000);
    }

    #[test]
    fn formatted_amounts_have_two_decimal_places() {
        assert_eq!(
            [0, -5, 120, -100_000].map(format_amount),
            ["0.00", "-0.05", "1.20", "-1000.00"]
        );
    }
}
