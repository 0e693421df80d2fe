//! The number formats that change what a cell means: dates, and patterns of IDs such as `0000000`.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::format_labels::FormatLabels;
use super::xml::XmlReader;
use crate::error::FileErrorKind;

/// Stand for a digit in a [`DigitPattern`]: `0`, and `#` or `?`. XML cannot contain them.
const DIGIT_PLACEHOLDER: char = '\0';
const OPTIONAL_DIGIT_PLACEHOLDER: char = '\u{1}';
const PLACEHOLDERS: [char; 2] = [DIGIT_PLACEHOLDER, OPTIONAL_DIGIT_PLACEHOLDER];

/// The codes of the built-in formats that are neither plain nor dates.
const BUILT_IN_CODES: [(RangeInclusive<u32>, &str); 10] = [
    (1..=1, "0"),
    (2..=2, "0.00"),
    (3..=3, "#,##0"),
    (4..=4, "#,##0.00"),
    (9..=13, "0%"),
    (37..=38, "#,##0;(#,##0)"),
    (39..=40, "#,##0.00;(#,##0.00)"),
    (41..=41, "#,##0;(#,##0);-"),
    (43..=43, "#,##0.00;(#,##0.00);-"),
    (48..=48, "##0.0E+0"),
];

/// Spreadsheets allow 255 characters.
const MAX_PATTERN_BYTES: usize = 255;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum NumberFormat {
    Plain,
    Date,
    /// A time, with or without a date.
    DateTime,
    Pattern(DigitPattern),
    /// A percentage, a fraction, an exponent, a scaled number or a condition.
    Other,
}

/// Literal text with a placeholder for each digit.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct DigitPattern {
    integer: String,
    /// The part after the decimal point, if there is one.
    fraction: Option<String>,
    has_grouping: bool,
    /// The number of sections after the first: for negative numbers, then for zero.
    other_section_count: usize,
}

impl NumberFormat {
    /// Classifies the first section of `code`, which applies to positive numbers.
    fn parse_code(code: &str) -> Self {
        let (mut pattern, mut is_pattern) =
            (DigitPattern::default(), code.len() <= MAX_PATTERN_BYTES);
        let (mut has_date, mut has_time) = (false, false);
        let mut characters = code.chars();
        while let Some(character) = characters.next() {
            let rest = characters.as_str();
            let part = pattern.fraction.as_mut().unwrap_or(&mut pattern.integer);
            match character.to_ascii_lowercase() {
                ';' => {
                    pattern.other_section_count = rest
                        .split(';')
                        .filter(|section| !section.contains('@'))
                        .count();
                    break;
                }
                '"' => part.extend(characters.by_ref().take_while(|&next| next != '"')),
                '\\' => part.extend(characters.next()),
                '_' | '*' => _ = characters.next(),
                '[' => {
                    let text =
                        String::from_iter(characters.by_ref().take_while(|&next| next != ']'));
                    // `[$G-409]` is a symbol and a locale.
                    part.extend(
                        text.strip_prefix('$')
                            .and_then(|symbol| symbol.split('-').next()),
                    );
                    is_pattern &= !text.starts_with(['<', '>', '=']);
                }
                '0' => part.push(DIGIT_PLACEHOLDER),
                '#' | '?' => part.push(OPTIONAL_DIGIT_PLACEHOLDER),
                'g' if rest
                    .get(..6)
                    .is_some_and(|text| text.eq_ignore_ascii_case("eneral")) =>
                {
                    characters.nth(5);
                    if !(part.is_empty() && matches!(characters.clone().next(), None | Some(';'))) {
                        part.push(DIGIT_PLACEHOLDER);
                    }
                }
                '.' if pattern.fraction.is_none() => pattern.fraction = Some(String::new()),
                ',' if rest.starts_with(['0', '#', '?']) => pattern.has_grouping = true,
                '-' | ' ' | '+' | '(' | ')' | '$' | ':' | '1'..='9' => pattern
                    .fraction
                    .as_mut()
                    .unwrap_or(&mut pattern.integer)
                    .push(character),
                'd' | 'm' | 'y' => has_date = true,
                'h' | 's' => has_time = true,
                _ => is_pattern = false,
            }
        }
        let parts = [
            &pattern.integer,
            pattern.fraction.as_deref().unwrap_or_default(),
        ];
        match () {
            () if code.eq_ignore_ascii_case("standard") => Self::Plain,
            () if has_time || has_date && code.contains(':') => Self::DateTime,
            () if has_date => Self::Date,
            () if parts.concat().is_empty() => Self::Plain,
            () if is_pattern && parts.concat().contains(PLACEHOLDERS) => Self::Pattern(pattern),
            () => Self::Other,
        }
    }

    /// Returns the ID that the number `digits` displays, unless the display omits or changes a digit.
    pub(super) fn format_id(&self, digits: &str) -> Option<String> {
        let Self::Pattern(pattern) = self else {
            return None;
        };
        let (sign, magnitude) = digits.split_at(usize::from(digits.starts_with('-')));
        let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        if pattern.other_section_count > 0 && !sign.is_empty()
            || pattern.other_section_count > 1 && digits == "0"
        {
            return None;
        }
        // The format of amounts is often applied to a whole sheet, and its separator depends on the reader's locale.
        if pattern.has_grouping
            && fraction.is_empty()
            && pattern.integer.trim_matches(PLACEHOLDERS).trim().is_empty()
            && pattern.integer.matches(DIGIT_PLACEHOLDER).count() <= 1
        {
            return Some(digits.to_owned());
        }
        let mut text =
            sign.to_owned() + &apply_pattern(&pattern.integer, integer.trim_start_matches('0'));
        let mut fraction_digits = fraction.chars();
        if let Some(part) = &pattern.fraction {
            text.push('.');
            text.extend(
                part.chars()
                    .filter_map(|character| fill_placeholder(character, &mut fraction_digits)),
            );
        }
        fraction_digits
            .next()
            .is_none()
            .then(|| text.trim().to_owned())
    }
}

/// Writes `digits` into `pattern` from the right. The first placeholder takes surplus digits.
fn apply_pattern(pattern: &str, digits: &str) -> String {
    let (prefix, pattern) = pattern.split_at(pattern.find(PLACEHOLDERS).unwrap_or(pattern.len()));
    let mut digits = digits.chars().rev();
    let mut reversed = Vec::from_iter(
        pattern
            .chars()
            .rev()
            .filter_map(|character| fill_placeholder(character, &mut digits)),
    );
    reversed.extend(digits);
    prefix.chars().chain(reversed.into_iter().rev()).collect()
}

/// Returns what `character` of a pattern displays. A placeholder takes the next of `digits`.
fn fill_placeholder(character: char, digits: &mut impl Iterator<Item = char>) -> Option<char> {
    match character {
        DIGIT_PLACEHOLDER => digits.next().or(Some('0')),
        OPTIONAL_DIGIT_PLACEHOLDER => digits.next(),
        literal => Some(literal),
    }
}

/// Returns how many decimal places of a value the format `code` displays, if it is a pattern or a percentage.
fn count_places(code: &str) -> Option<i32> {
    let NumberFormat::Pattern(pattern) = NumberFormat::parse_code(&code.replace('%', "")) else {
        return None;
    };
    let place_count = (pattern.fraction.unwrap_or_default().matches(PLACEHOLDERS)).count();
    let is_percentage = NumberFormat::parse_code(code) == NumberFormat::Other;
    let is_general = code.to_lowercase().contains("general");
    (!is_general).then_some(place_count as i32 + 2 * i32::from(is_percentage))
}

/// The number format of each cell style.
#[derive(Default)]
pub(super) struct Styles {
    custom_formats: HashMap<u32, NumberFormat>,
    /// What a format says about an amount, by the ID of the format.
    labels: HashMap<u32, FormatLabels>,
    /// The decimal places of a value that a format displays, by the ID of the format.
    place_counts: HashMap<u32, i32>,
    format_ids: Vec<u32>,
}

impl Styles {
    pub(super) fn parse_part(text: &str) -> Result<Self, FileErrorKind> {
        let (mut styles, mut reader) = (Self::default(), XmlReader::new(text));
        for (ids, code) in BUILT_IN_CODES {
            styles
                .custom_formats
                .extend(ids.map(|id| (id, NumberFormat::parse_code(code))));
        }
        while let Some(element) = reader.read_element()? {
            if !matches!(element.get_name(), "numFmts" | "cellXfs") {
                continue;
            }
            while let Some(child) = reader.find_child(&["numFmt", "xf"])? {
                let id = child.parse_attribute("numFmtId")?.unwrap_or(0);
                if child.get_name() == "xf" {
                    styles.format_ids.push(id);
                } else if let Some(code) = child.get_attribute("formatCode")? {
                    styles.labels.insert(id, FormatLabels::parse_code(&code));
                    (styles.place_counts).extend(count_places(&code).map(|count| (id, count)));
                    styles
                        .custom_formats
                        .insert(id, NumberFormat::parse_code(&code));
                }
                reader.leave_element()?;
            }
        }
        Ok(styles)
    }

    pub(super) fn get_labels(&self, style_index: usize) -> Option<&FormatLabels> {
        self.labels.get(self.format_ids.get(style_index)?)
    }

    /// Rounds `number` to the decimal places that the style at `style_index` displays, if they are known.
    pub(super) fn round_as_displayed(&self, style_index: usize, number: f64) -> Option<f64> {
        let factor = 10f64.powi(*self.place_counts.get(self.format_ids.get(style_index)?)?);
        // 1.005 is displayed as 1.01, although its binary value is lower.
        Some((number * factor * (1.0 + 4.0 * f64::EPSILON)).round() / factor)
    }

    pub(super) fn get_format(&self, style_index: usize) -> &NumberFormat {
        let id = self.format_ids.get(style_index).unwrap_or(&0);
        self.custom_formats.get(id).unwrap_or(match id {
            18..=22 | 32 | 33 | 45..=47 => &NumberFormat::DateTime,
            14..=17 | 27..=36 | 50..=58 => &NumberFormat::Date,
            _ => &NumberFormat::Plain,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_classified_by_their_unquoted_characters() {
        for (codes, expected) in [
            (
                &["General", "G/標準", "@", "[$-409]General", "Standard"][..],
                NumberFormat::Plain,
            ),
            (
                &["0.0,,\"m\"", "0.00E+00", "0%", "# ?/?", "[<10]0;00"],
                NumberFormat::Other,
            ),
            (&["yyyy-mm-dd", "[$-409]D\\-MMM"], NumberFormat::Date),
            (&["[h]:mm", "yyyy-mm-dd hh:mm"], NumberFormat::DateTime),
        ] {
            for code in codes {
                assert_eq!(NumberFormat::parse_code(code), expected, "{code}");
            }
        }
    }

    #[test]
    fn patterns_give_the_displayed_id() {
        for (code, digits, expected) in [
            ("0", "4711", Some("4711")),
            ("000000", "4711", Some("004711")),
            ("\"C\"00\\-000", "4711", Some("C04-711")),
            ("0-0", "4711", Some("471-1")),
            ("\"G\"#", "7", Some("G7")),
            ("\"G\"General", "7", Some("G7")),
            ("[$G-409]00", "7", Some("G07")),
            ("0.00", "1.1", Some("1.10")),
            ("00.0#", "0.5", Some("00.5")),
            ("000", "-7", Some("-007")),
            ("#,##0.00;[Red](0.00)", "4711", Some("4711")),
            ("0.0", "1.15", None),
            ("0;(0)", "-7", None),
        ] {
            let actual = NumberFormat::parse_code(code).format_id(digits);
            assert_eq!(actual.as_deref(), expected, "{code}");
        }
    }
}
