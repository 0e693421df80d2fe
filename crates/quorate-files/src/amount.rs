//! Exact decimal amounts, as integers in hundredths.

use std::borrow::Cow;

/// The absolute value of a net amount is below this: 10^13 units.
pub const AMOUNT_LIMIT_HUNDREDTHS: i64 = 1_000_000_000_000_000;

/// Thousands separators that are never decimal marks.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '\u{2019}'];
const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];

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
    /// The amount is too large.
    #[error("is out of range: the absolute value of a net amount must be below 10^13")]
    OutOfRange,
}

/// The character between the units and the hundredths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DecimalMark {
    Point,
    Comma,
}

/// What the text of an amount says about the decimal mark of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MarkEvidence {
    /// It reads the same under either mark.
    Neutral,
    /// It is valid only under this mark.
    Proves(DecimalMark),
    /// It is like `1,234`, and was read as thousands. Another amount must prove this mark.
    Requires(DecimalMark),
}

/// Parses an amount that stands alone into hundredths. `1,234` and `1.234` are ambiguous.
pub fn parse_amount(text: &str) -> Result<i64, AmountError> {
    match scan_amount(text)? {
        (_, MarkEvidence::Requires(_)) => Err(AmountError::Ambiguous),
        (hundredths, _) if hundredths.abs() >= AMOUNT_LIMIT_HUNDREDTHS => {
            Err(AmountError::OutOfRange)
        }
        (hundredths, _) => Ok(hundredths),
    }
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

/// Parses an amount of a file into hundredths.
pub(crate) fn scan_amount(text: &str) -> Result<(i64, MarkEvidence), AmountError> {
    scan_decimal(text, 2, None)
}

/// Parses `text` into units of `10^-place_count`. `1,234` is read as thousands unless its mark is
/// the `known_mark` of its file.
pub(crate) fn scan_decimal(
    text: &str,
    place_count: u8,
    known_mark: Option<DecimalMark>,
) -> Result<(i64, MarkEvidence), AmountError> {
    let place_count = usize::from(place_count);
    let (sign, magnitude) = split_sign(text.trim());
    let magnitude = expand_exponent(magnitude.trim(), place_count)?;
    let (integer, fraction, evidence) = split_fraction(&magnitude, known_mark);
    let is_integer_valid = is_digits(integer) || is_grouped(integer);
    if !is_integer_valid || !is_digits(fraction) || integer.len() + fraction.len() == 0 {
        return Err(AmountError::Malformed);
    }
    if fraction.trim_end_matches('0').len() > place_count {
        return Err(AmountError::TooManyDecimals);
    }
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
        .ok_or(AmountError::OutOfRange)?;
    Ok((sign * unit_count, evidence))
}

fn split_sign(text: &str) -> (i64, &str) {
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

/// Rewrites `1.23456E+03` as `1234.56`, if the mantissa has all of `place_count` decimal places.
fn expand_exponent(text: &str, place_count: usize) -> Result<Cow<'_, str>, AmountError> {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else {
        return Ok(Cow::Borrowed(text));
    };
    let exponent: i8 = exponent.parse().map_err(|_| AmountError::Malformed)?;
    let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let digits = [integer, fraction].concat();
    if digits.is_empty() || !is_digits(&digits) {
        return Err(AmountError::Malformed);
    }
    let decimal_count = (fraction.len().checked_add_signed(-isize::from(exponent)))
        .filter(|&count| count >= place_count)
        .ok_or(AmountError::RoundedExponent)?;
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
    fn formatted_amounts_have_two_decimal_places() {
        assert_eq!(
            [0, -5, 120, -100_000].map(format_amount),
            ["0.00", "-0.05", "1.20", "-1000.00"]
        );
    }
}
