//! The number formats that change what a cell means: dates, and patterns of IDs such as `0000000`.

use foldhash::HashMap;

use super::xml::XmlReader;
use crate::error::FileErrorKind;

/// Stands for a digit in a [`NumberFormat::Pattern`]. XML cannot contain it.
const DIGIT_PLACEHOLDER: char = '\0';

/// Spreadsheets allow 255 characters.
const MAX_PATTERN_BYTES: usize = 255;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum NumberFormat {
    Plain,
    Date,
    /// Literal text with a [`DIGIT_PLACEHOLDER`] for each digit.
    Pattern(String),
}

impl NumberFormat {
    /// Classifies the first section of `code`, which applies to positive numbers.
    fn parse_code(code: &str) -> Self {
        let (mut pattern, mut is_pattern) = (String::new(), code.len() <= MAX_PATTERN_BYTES);
        let mut characters = code.chars();
        while let Some(character) = characters.next() {
            match character.to_ascii_lowercase() {
                ';' => break,
                '"' => pattern.extend(characters.by_ref().take_while(|&next| next != '"')),
                '\\' => pattern.extend(characters.next()),
                '_' | '*' => _ = characters.next(),
                '[' => _ = characters.find(|&next| next == ']'),
                '0' => pattern.push(DIGIT_PLACEHOLDER),
                '-' | ' ' => pattern.push(character),
                'd' | 'm' | 'y' | 'h' | 's' if !code.eq_ignore_ascii_case("standard") => {
                    return Self::Date;
                }
                _ => is_pattern = false,
            }
        }
        if is_pattern && pattern.contains(DIGIT_PLACEHOLDER) {
            Self::Pattern(pattern)
        } else {
            Self::Plain
        }
    }
}

/// Writes `digits` into `pattern`, with leading zeros. The first placeholder takes surplus digits.
pub(super) fn apply_pattern(pattern: &str, digits: &str) -> String {
    let placeholder_count = pattern.matches(DIGIT_PLACEHOLDER).count();
    let digits = format!("{digits:0>placeholder_count$}");
    let (surplus, digits) = digits.split_at(digits.len() - placeholder_count);
    let mut literals = pattern.split(DIGIT_PLACEHOLDER);
    let mut text = [literals.next().unwrap_or_default(), surplus].concat();
    for (digit, literal) in digits.chars().zip(literals) {
        text.push(digit);
        text.push_str(literal);
    }
    text.trim().to_owned()
}

/// The number format of each cell style.
#[derive(Default)]
pub(super) struct Styles {
    custom_formats: HashMap<u32, NumberFormat>,
    format_ids: Vec<u32>,
}

impl Styles {
    pub(super) fn parse_part(text: &str) -> Result<Self, FileErrorKind> {
        let (mut styles, mut reader) = (Self::default(), XmlReader::new(text));
        while let Some(element) = reader.read_element()? {
            if !matches!(element.get_name(), "numFmts" | "cellXfs") {
                continue;
            }
            while let Some(child) = reader.find_child(&["numFmt", "xf"])? {
                let id = child.parse_attribute("numFmtId")?.unwrap_or(0);
                if child.get_name() == "xf" {
                    styles.format_ids.push(id);
                } else if let Some(code) = child.get_attribute("formatCode")? {
                    styles
                        .custom_formats
                        .insert(id, NumberFormat::parse_code(&code));
                }
                reader.leave_element()?;
            }
        }
        Ok(styles)
    }

    pub(super) fn get_format(&self, style_index: usize) -> &NumberFormat {
        let id = self.format_ids.get(style_index).unwrap_or(&0);
        self.custom_formats.get(id).unwrap_or(match id {
            14..=22 | 27..=36 | 45..=47 | 50..=58 => &NumberFormat::Date,
            _ => &NumberFormat::Plain,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_classified_by_their_unquoted_characters() {
        for code in [
            "General",
            "G/標準",
            "#,##0.00;[Red](0.00)",
            "0.0,,\"m\"",
            "0.00E+00",
            "@",
        ] {
            assert_eq!(
                NumberFormat::parse_code(code),
                NumberFormat::Plain,
                "{code}"
            );
        }
        for code in ["yyyy-mm-dd", "[$-409]D\\-MMM", "[h]:mm"] {
            assert_eq!(NumberFormat::parse_code(code), NumberFormat::Date, "{code}");
        }
    }

    #[test]
    fn patterns_give_the_displayed_id() {
        for (code, expected) in [
            ("0", "4711"),
            ("000000", "004711"),
            ("\"C\"00\\-000", "C04-711"),
            ("0-0", "471-1"),
        ] {
            let NumberFormat::Pattern(pattern) = NumberFormat::parse_code(code) else {
                panic!("{code} is not a pattern");
            };
            assert_eq!(apply_pattern(&pattern, "4711"), expected);
        }
    }
}
