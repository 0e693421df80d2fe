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
    division: DisplayDivision,
}

/// How a format such as `#,##0,` divides the saved value for its display.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct DisplayDivision {
    /// The divisor is 1000 to this power.
    comma_count: usize,
    /// The unit in the text of the format, which is that of the displayed amount.
    label: Option<Scale>,
    /// Whether the format has other letters, which may be a unit, as the `m` of `0.0,"m"` may.
    has_unknown_label: bool,
    /// Whether the divisor depends on the value.
    has_condition: bool,
}

impl DisplayDivision {
    /// Returns the scale of the saved value, if the format divides it and may display it in `stated_scale`.
    fn find_saved_scale(&self, stated_scale: Scale) -> Option<Scale> {
        (stated_scale.divide_by_thousands(self.comma_count)).filter(|_| {
            self.comma_count > 0 && self.label.is_none_or(|label| label == stated_scale)
        })
    }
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
    /// The further commas before the decimal mark, as in `0,.0`.
    inner_comma_count: usize,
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
            division: match first.has_condition {
                false => first.get_division(),
                true => (sections.iter().map(Section::get_division))
                    .filter(|division| division.comma_count > 0)
                    .min_by_key(|division| division.comma_count)
                    .map(|division| DisplayDivision {
                        has_condition: true,
                        ..division
                    })
                    .unwrap_or_default(),
            },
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

    fn get_division(&self) -> DisplayDivision {
        DisplayDivision {
            comma_count: self.comma_count + self.inner_comma_count,
            label: (self.find_label().map(|(_, scale)| scale)).filter(|&scale| scale != Scale::ONE),
            has_unknown_label: self.find_label().is_none()
                && [&self.prefix, &self.suffix]
                    .iter()
                    .any(|text| text.contains(char::is_alphabetic)),
            has_condition: false,
        }
    }

    /// Returns the text of a unit, and the scale of the displayed amount.
    fn find_label(&self) -> Option<(String, Scale)> {
        let text = format!("{} {}", self.prefix.trim(), self.suffix.trim());
        let text = text.trim();
        // `M` is also the Roman numeral for the thousands that one comma leaves.
        if self.comma_count == 1 && text.eq_ignore_ascii_case("m") {
            return None;
        }
        let stated = Scale::find_statement(text).or_else(|| {
            Scale::parse_text(text).filter(|_| !text.contains(|digit: char| digit.is_ascii_digit()))
        })?;
        Some((text.to_owned(), stated))
    }

    fn find_unit(&self) -> Option<(String, Scale)> {
        let (text, stated) = self.find_label().filter(|_| !self.is_shifted)?;
        let scale = stated.divide_by_thousands(self.comma_count)?;
        (scale != Scale::ONE).then_some((text, scale))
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
                section.inner_comma_count = section.comma_count;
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
    /// Each distinct division, including none, with its first line.
    divisions: Vec<(usize, DisplayDivision)>,
}

impl AmountFormats {
    /// Returns the scale of the saved values, if all formats divide them alike and display them in `stated_scale`.
    pub(crate) fn find_saved_scale(&self, stated_scale: Scale) -> Option<Scale> {
        let mut scales = (self.divisions.iter()).map(|(_, division)| {
            (division.find_saved_scale(stated_scale)).filter(|_| !division.has_condition)
        });
        let first = scales.next()??;
        scales.all(|scale| scale == Some(first)).then_some(first)
    }

    /// Returns the first line whose format divides its value and may display it in `stated_scale`, and the
    /// scale of that value.
    pub(crate) fn find_divided_line(&self, stated_scale: Scale) -> Option<(usize, Scale)> {
        (self.divisions.iter())
            .find_map(|(line, division)| Some((*line, division.find_saved_scale(stated_scale)?)))
    }

    /// Returns whether a format divides its value and has letters that may be any unit.
    pub(crate) fn has_unknown_label(&self) -> bool {
        (self.divisions.iter())
            .any(|(_, division)| division.comma_count > 0 && division.has_unknown_label)
    }

    /// Records a nonzero amount that is saved as text, which no format divides.
    pub(super) fn add_text_amount(&mut self, line: usize) {
        self.add_division(line, DisplayDivision::default());
    }

    fn add_division(&mut self, line: usize, division: DisplayDivision) {
        if self.divisions.iter().all(|(_, other)| *other != division) {
            self.divisions.push((line, division));
        }
    }

    pub(super) fn add_amount(&mut self, line: usize, amount: f64, labels: Option<&FormatLabels>) {
        self.add_division(
            line,
            labels.map(|labels| labels.division).unwrap_or_default(),
        );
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
