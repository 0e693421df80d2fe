//! The unit and the sign that the text of a number format adds to an amount, as `0.00" Cr"` does.

use crate::error::truncate_cell;
use crate::exposures::{is_negative_label, is_positive_label};
use crate::format_currencies::{FormatCurrencies, find_format_currency};
use crate::scale::Scale;
use crate::table::cell::MAX_EXAMINED_BYTES;

/// What a number format says about its amounts.
pub(super) struct FormatLabels {
    currency: Option<String>,
    /// The text of a unit, and the factor that it gives the saved value.
    unit: Option<(String, Scale)>,
    /// The text that displays a positive value as a negative one.
    negation: Option<String>,
}

/// The part of a format for positive or for negative numbers.
#[derive(Default)]
struct Section {
    /// The text before the first digit and after the last one.
    prefix: String,
    suffix: String,
    has_digits: bool,
    /// The display is the value divided by 1000 to this power.
    comma_count: usize,
    /// Whether `%`, an exponent or a quoted decimal mark shifts the digits.
    is_shifted: bool,
    has_condition: bool,
}

impl FormatLabels {
    pub(super) fn parse_code(code: &str) -> Self {
        let sections = split_sections(code);
        let first = &sections[0];
        // A second section with the opposite word shows that the values have their signs.
        let is_signed = (sections.get(1)).is_some_and(|second| is_positive_label(&second.suffix));
        Self {
            currency: find_format_currency(code),
            unit: first.find_unit(),
            negation: (first.is_negative() && !is_signed && !first.has_condition)
                .then(|| truncate_cell(code)),
        }
    }
}

impl Section {
    fn push_text(&mut self, text: impl IntoIterator<Item = char>) {
        match self.has_digits {
            true => self.suffix.extend(text),
            false => self.prefix.extend(text),
        }
    }

    fn push_digit(&mut self) {
        self.is_shifted |= self.suffix.contains('.');
        self.suffix.clear();
        (self.has_digits, self.comma_count) = (true, 0);
    }

    fn find_unit(&self) -> Option<(String, Scale)> {
        let text = format!("{} {}", self.prefix.trim(), self.suffix.trim());
        let text = text.trim();
        // `M` is also the Roman numeral for the thousands that one comma leaves.
        if self.is_shifted || self.comma_count == 1 && text.eq_ignore_ascii_case("m") {
            return None;
        }
        let stated = Scale::find_statement(text).or_else(|| {
            Scale::parse_text(text).filter(|_| !text.contains(|digit: char| digit.is_ascii_digit()))
        })?;
        let scale = stated.divide_by_thousands(self.comma_count)?;
        (scale != Scale::ONE).then(|| (text.to_owned(), scale))
    }

    fn is_negative(&self) -> bool {
        let (prefix, suffix) = (self.prefix.trim(), self.suffix.trim());
        let minus_signs = ['-', '\u{2212}'];
        // A scaled `Cr` is a crore, and the dash of `.-` stands for the cents.
        self.has_digits
            && (prefix.starts_with(minus_signs)
                || self.prefix.ends_with(minus_signs)
                || suffix.strip_prefix(minus_signs) == Some("")
                || prefix.contains('(') && !prefix.contains(')') && suffix.contains(')')
                || self.comma_count == 0 && !self.is_shifted && is_negative_label(suffix))
    }
}

/// Returns at least one section.
fn split_sections(code: &str) -> Vec<Section> {
    let (mut sections, mut section) = (Vec::new(), Section::default());
    let code = code.replace("General", "0");
    let mut characters = code.chars().take(MAX_EXAMINED_BYTES).peekable();
    while let Some(character) = characters.next() {
        match character {
            ';' => sections.push(std::mem::take(&mut section)),
            '"' => section.push_text(characters.by_ref().take_while(|&next| next != '"')),
            '\\' => section.push_text(characters.next()),
            '_' | '*' => _ = characters.next(),
            '[' => {
                let tag = String::from_iter(characters.by_ref().take_while(|&next| next != ']'));
                section.has_condition |= tag.starts_with(['<', '>', '=']);
                let symbol = tag.strip_prefix('$').and_then(|tag| tag.split('-').next());
                section.push_text(symbol.unwrap_or_default().chars());
            }
            '0' | '#' | '?' => section.push_digit(),
            '.' if matches!(characters.peek(), Some('0' | '#' | '?')) => {
                // `0,.0` scales too.
                section.is_shifted |= section.comma_count > 0;
            }
            ',' if section.has_digits && section.suffix.is_empty() => section.comma_count += 1,
            '%' => section.is_shifted = true,
            _ => section.push_text([character]),
        }
    }
    sections.push(section);
    sections
}

/// The first amount whose format states a unit.
pub(crate) struct FormatUnit {
    pub(crate) line: usize,
    pub(crate) text: String,
    pub(crate) scale: Scale,
}

/// What the formats of the nonzero amounts of a table state.
#[derive(Default)]
pub(crate) struct AmountFormats {
    pub(crate) currencies: FormatCurrencies,
    /// One for each scale.
    pub(crate) units: Vec<FormatUnit>,
    /// The first line whose format states no unit.
    pub(crate) plain_line: Option<usize>,
    /// The first line whose format displays a positive value as a negative one, and that format.
    pub(crate) negation: Option<(usize, String)>,
}

impl AmountFormats {
    pub(super) fn add_amount(&mut self, line: usize, amount: f64, labels: Option<&FormatLabels>) {
        match labels.and_then(|labels| labels.unit.as_ref()) {
            None => _ = self.plain_line.get_or_insert(line),
            Some((_, scale)) if self.units.iter().any(|unit| unit.scale == *scale) => {}
            Some((text, scale)) => self.units.push(FormatUnit {
                line,
                text: text.clone(),
                scale: *scale,
            }),
        }
        let Some(labels) = labels else { return };
        if let Some(label) = &labels.currency {
            self.currencies.add_label(line, label);
        }
        if let Some(code) = labels.negation.as_ref().filter(|_| amount > 0.0) {
            self.negation.get_or_insert_with(|| (line, code.clone()));
        }
    }
}
