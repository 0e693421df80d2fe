//! Refuses a file that states a scale for its amounts, unless an option says how to apply it.
//!
//! A title may be about another column, so the reader never multiplies by itself.

use foldhash::HashMap;

use super::other_columns::{ColumnValue, OtherColumn};
use super::statements::{PlainUnit, Scope, Statement};
use super::subjects::{InputSubjects, Subject};
use crate::amount::{DecimalParser, Rounding};
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::group_ids::is_placeholder;
use crate::options::InputOptions;
use crate::scale::{AMOUNT_WORDS, Scale, ScaleCell};
use crate::stated_currencies::{StatedCurrency, find_other_code, is_minor_unit};
use crate::table::cell::{contains_word, iter_words, normalize_heading, trim_decimal_zeros};
use crate::table::{AmountFormats, Cell, matches_column};

/// The words of a heading that name a scale.
const SCALE_HEADINGS: &str = "unit units uom scale scaling multiplier mult factor magnitude \
    denomination einheit faktor skalierung multiplikator unité échelle scalefactor amountunit betragseinheit";

/// The headings under which a number may also be a code, a quantity or the size of a bond.
const QUANTITY_HEADINGS: [&str; 3] = ["unit", "units", "denomination"];

/// The words of a heading under which `3` is a factor. `scale` and SDMX's `Unit multiplier` have exponents.
const FACTOR_WORDS: &str = "multiplier multiplikator factor faktor scalefactor";

/// The most distinct cells whose scale is cached.
const MAX_CACHED_CELL_COUNT: usize = 1024;

/// Where a file states the scale that the option `scale` applies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnitSource {
    /// Nowhere, or only where it may be about another column.
    Nowhere,
    /// In the heading, the cell formats, or a title or a column that names the amounts. These say nothing about another column.
    Column,
    Table,
    /// For other amounts, while a title or a column that names these states none.
    Excluded,
}

/// Gives each row the scale that the options assign to it.
pub(super) struct UnitReader {
    /// The option `scale`.
    scale: Option<Scale>,
    /// The heading that the option `column` assigns to `scale`.
    heading: Option<String>,
    input_subjects: InputSubjects,
    /// Knows the decimal mark of that column.
    parser: DecimalParser,
    /// The scales that the rows with an amount state, and whether one states none.
    row_scales: Vec<Scale>,
    has_unstated_row: bool,
    /// Whether the numbers in that column are exponents, once it has had a number.
    has_exponents: Option<bool>,
    /// The outcome of [`Self::read_scale`] by cell, with the conditions under which it holds.
    cached_scales: HashMap<String, ([bool; 3], Option<Scale>)>,
    /// The first cell of that column with each currency.
    pub(super) currencies: Vec<StatedCurrency>,
}

impl UnitReader {
    pub(super) fn new(options: &InputOptions) -> Result<Self, FileErrorKind> {
        let reader = Self {
            scale: options.parse_scale()?,
            heading: options.find_heading("scale"),
            input_subjects: options.input_subjects.clone(),
            parser: DecimalParser::new(Rounding::Exact),
            row_scales: Vec::new(),
            has_unstated_row: false,
            has_exponents: None,
            cached_scales: HashMap::default(),
            currencies: Vec::new(),
        };
        if reader.scale.is_some() && reader.reads_column() {
            let cause = "it excludes --column scale=HEADING".to_owned();
            return Err(FileErrorKind::InvalidOption("scale", cause));
        }
        Ok(reader)
    }

    fn reads_column(&self) -> bool {
        (self.heading.as_ref()).is_some_and(|heading| !heading.is_empty())
    }

    /// Returns the option `scale`, or 1.
    pub(super) fn get_file_scale(&self) -> Scale {
        self.scale.unwrap_or_default()
    }

    /// Returns the scale of a row with a nonzero amount and this `cell`. A cell like `1.000` needs the
    /// `final_parser` of all amounts, and gives `None` without it.
    #[inline]
    pub(super) fn read_scale(
        &mut self,
        line: usize,
        cell: Cell<'_>,
        final_parser: Option<&DecimalParser>,
    ) -> Result<Option<Scale>, FileErrorKind> {
        if cell.text.is_empty() {
            self.has_unstated_row = true;
            return Ok(Some(self.get_file_scale()));
        }
        let get_conditions = |parser: &DecimalParser| {
            [
                cell.is_number,
                final_parser.is_some(),
                parser.has_proven_mark(),
            ]
        };
        if let Some(&(conditions, scale)) = self.cached_scales.get(cell.text)
            && conditions == get_conditions(&self.parser)
        {
            return Ok(scale);
        }
        let scale = self.parse_scale(line, cell, final_parser)?;
        if self.cached_scales.len() == MAX_CACHED_CELL_COUNT {
            self.cached_scales.clear();
        }
        (self.cached_scales).insert(cell.text.to_owned(), (get_conditions(&self.parser), scale));
        Ok(scale)
    }

    fn parse_scale(
        &mut self,
        line: usize,
        cell: Cell<'_>,
        final_parser: Option<&DecimalParser>,
    ) -> Result<Option<Scale>, FileErrorKind> {
        self.parser.record_mark(line, cell);
        if let Some(currency) = StatedCurrency::from_unit(line, cell.text)
            && self
                .currencies
                .iter()
                .all(|other| other.labels[0] != currency.labels[0])
        {
            self.currencies.push(currency);
        }
        let parser = final_parser.filter(|_| !self.parser.has_proven_mark());
        let parser = parser.unwrap_or(&self.parser);
        match ScaleCell::classify_cell(cell, parser) {
            ScaleCell::Unit(scale) => {
                let is_exponent = ScaleCell::is_exponent(cell, parser);
                let heading = self.heading.as_deref().unwrap_or_default();
                if is_exponent == Some(true)
                    && iter_words(&normalize_heading(heading))
                        .any(|word| contains_word(FACTOR_WORDS, word))
                    && !matches_column(heading, "unit_multiplier")
                {
                    return Err(FileErrorKind::UnknownScale(truncate_cell(cell.text)));
                }
                if let Some(is_exponent) = is_exponent
                    && *self.has_exponents.get_or_insert(is_exponent) != is_exponent
                {
                    return Err(FileErrorKind::MixedScales(truncate_cell(cell.text)));
                }
                if !self.row_scales.contains(&scale) {
                    self.row_scales.push(scale);
                }
                Ok(Some(scale))
            }
            ScaleCell::Unstated => {
                self.has_unstated_row = true;
                Ok(Some(Scale::ONE))
            }
            ScaleCell::Ambiguous(_) if final_parser.is_none() => Ok(None),
            ScaleCell::Ambiguous(_) => Err(FileErrorKind::AmbiguousScale(truncate_cell(cell.text))),
            _ => Err(FileErrorKind::UnknownScale(truncate_cell(cell.text))),
        }
    }

    /// Returns the scale that another column may state: that of all rows, or else 1.
    pub(super) fn get_common_scale(&self) -> Scale {
        match self.row_scales[..] {
            [scale] if !self.has_unstated_row => scale,
            _ => self.get_file_scale(),
        }
    }

    /// Converts the scales of `statements` from those of the displayed amounts to those of the saved values, if
    /// `formats` divide them, and refuses options that apply the former. The statements may describe either, so the option
    /// `scale` must select a reading. A plain one applies to the saved values only if `--column scale=` `is_dismissed` too.
    /// `has_unit_column` holds if an unassigned column states that option.
    pub(super) fn convert_displayed_scales(
        &self,
        statements: &mut [Statement],
        formats: &AmountFormats,
        is_dismissed: bool,
        has_unit_column: impl Fn() -> bool,
    ) -> Result<(), LineError> {
        let mut statements =
            Vec::from_iter((statements.iter_mut()).filter(|statement| {
                statement.scope != Scope::Format && !statement.scales.is_empty()
            }));
        let stated_scales = Vec::from_iter(
            statements
                .iter()
                .flat_map(|statement| statement.scales.clone()),
        );
        // Any further word, as in `Values stored in thousands`, or a second unit may refer to the saved values.
        let is_displayed = (self.scale.is_some() && !is_dismissed || self.reads_column())
            && !formats.has_unknown_label()
            && stated_scales.iter().all(|&scale| scale == stated_scales[0])
            && statements.iter().all(|statement| statement.is_plain());
        for &scale in self.scale.iter().chain(&self.row_scales) {
            let Some((line, _)) = formats.find_divided_line(scale) else {
                continue;
            };
            if self.reads_column()
                || is_displayed && stated_scales.contains(&scale)
                || has_unit_column()
            {
                let mut remedy = match formats.find_saved_scale(scale) {
                    Some(saved) => format!("pass --scale {saved} to read the saved values, and --column scale= if a column states that unit"),
                    None => "save all amounts as numbers in one format, or pass --scale 1 if all saved values are in units of 1".to_owned(),
                };
                remedy += &format!(
                    "; if all saved values have that unit, pass --scale {scale} --column scale="
                );
                let factor = scale.to_string();
                return Err(FileErrorKind::DisplayedScale { factor, remedy }.attach_line(line));
            }
        }
        for statement in &mut statements {
            for scale in std::mem::take(&mut statement.scales) {
                if is_displayed {
                    (statement.scales).push(formats.find_saved_scale(scale).unwrap_or(scale));
                    continue;
                }
                statement.scales.push(scale);
                let Some((_, saved_scale)) = formats.find_divided_line(scale) else {
                    continue;
                };
                if self.scale.is_none() && !self.reads_column() {
                    let kind = FileErrorKind::DisplayedOrSavedScale {
                        text: truncate_cell(&statement.text),
                        location: statement.location.clone(),
                        factor: scale.to_string().into(),
                        divided_factor: saved_scale.to_string().into(),
                    };
                    return Err(LineError {
                        line: statement.line,
                        kind,
                    });
                }
                statement.scales.extend(formats.find_saved_scale(scale));
            }
            statement.scales.retain(|&scale| scale != Scale::ONE);
        }
        Ok(())
    }

    /// Refuses the first of `statements` whose scale the options neither apply nor dismiss.
    /// `own_column` is what a column such as `loan_unit` states for these amounts.
    pub(super) fn check_statements(
        &self,
        statements: &[Statement],
        formats: &AmountFormats,
        own_column: OwnUnitColumn,
    ) -> Result<UnitSource, LineError> {
        let has_no_amounts = self.row_scales.is_empty() && !self.has_unstated_row;
        if self.scale == Some(Scale::ONE) || self.reads_column() && has_no_amounts {
            return Ok(UnitSource::Table);
        }
        let is_applied = |statement: &&Statement| {
            !statement.is_ambiguous
                && statement.scales.iter().any(|scale| match self.scale {
                    Some(applied) => applied == *scale,
                    None => !self.has_unstated_row && self.row_scales.contains(scale),
                })
        };
        let applied_scopes =
            (statements.iter().filter(is_applied)).map(|statement| statement.scope);
        let is_applied_in = |scope| applied_scopes.clone().any(|other| other == scope);
        let has_heading = is_applied_in(Scope::Heading);
        let is_confirmed = applied_scopes.clone().next().is_some()
            || self.row_scales.iter().any(|&scale| scale != Scale::ONE);
        let is_overridden = |statement: &Statement| match statement.scope {
            Scope::Table | Scope::Column => has_heading,
            Scope::AnySubject => is_confirmed,
            Scope::Heading | Scope::Format | Scope::Rows => false,
        };
        let statement = statements.iter().find(|statement| {
            !statement.scales.is_empty() && !is_applied(statement) && !is_overridden(statement)
        });
        if let Some(Statement {
            line,
            text,
            location,
            scales,
            ..
        }) = statement
        {
            let (text, factor) = (truncate_cell(text), scales[0].to_string());
            let location = location.clone();
            let kind = match self.scale.is_some() || self.reads_column() {
                true => FileErrorKind::ContradictedScale {
                    text,
                    location,
                    factor,
                },
                false => FileErrorKind::StatedScale {
                    text,
                    location,
                    factor,
                },
            };
            return Err(LineError { line: *line, kind });
        }
        let has_row_scale = self.row_scales.iter().any(|&scale| scale != Scale::ONE);
        let plain_unit = (statements.iter().map(|statement| statement.plain_unit))
            .fold(own_column.plain_unit, Ord::max);
        let has_general_currency = (statements.iter().filter(is_applied)).any(|statement| {
            statement.has_currency()
                && statement.scope != Scope::Column
                && statement.plain_unit.is_none()
        });
        let is_excluded =
            plain_unit.is_some_and(|unit| unit == PlainUnit::Explicit || has_general_currency);
        let has_own_scale = own_column.has_scale
            || [Scope::Heading, Scope::Format, Scope::Column]
                .into_iter()
                .any(is_applied_in);
        if is_excluded && !has_own_scale && (self.scale.is_some() || has_row_scale) {
            return Ok(UnitSource::Excluded);
        }
        let has_named_column = has_row_scale
            && self.heading.as_deref().is_some_and(|heading| {
                has_other_subject(heading) || self.input_subjects.find_owner(heading).is_some()
            });
        let has_own_statement = has_heading || is_applied_in(Scope::Format);
        if self.scale.is_none() && !has_named_column
            || is_applied_in(Scope::Table)
            || is_applied_in(Scope::Rows)
        {
            return Ok(UnitSource::Table);
        }
        match formats.plain_line {
            _ if own_column.has_scale || is_applied_in(Scope::Column) => Ok(UnitSource::Column),
            _ if !has_own_statement => Ok(UnitSource::Nowhere),
            _ if is_applied_in(Scope::AnySubject) => Ok(UnitSource::Table),
            Some(line) if !has_heading && self.scale.is_some() => {
                Err(FileErrorKind::PartialScale.attach_line(line))
            }
            _ => Ok(UnitSource::Column),
        }
    }

    /// Returns what the assigned column and those of `columns` state that are named after `subject`,
    /// as `loan_unit` is. `parser` has read the amounts.
    pub(super) fn read_own_columns(
        &self,
        columns: &[&OtherColumn],
        subject: &Subject<'_>,
        parser: &DecimalParser,
    ) -> OwnUnitColumn {
        let is_own = |heading: &str| {
            subject.remove_from(heading).is_some() && is_subject_scale_heading(heading, subject)
        };
        let mut own_column = OwnUnitColumn {
            has_scale: self.heading.as_deref().is_some_and(is_own),
            plain_unit: None,
        };
        let columns = columns.iter().filter(|column| is_own(&column.heading));
        for value in columns.flat_map(|column| &column.values) {
            match ScaleCell::classify_cell(Cell::new(&value.text, false), parser).get_scale() {
                Some(Scale::ONE) if value.is_significant() && subject.has_other_inputs() => {
                    let plain_unit = Some(PlainUnit::classify_text(&value.text));
                    own_column.plain_unit = own_column.plain_unit.max(plain_unit);
                }
                Some(Scale::ONE) | None => {}
                Some(_) => own_column.has_scale = true,
            }
        }
        own_column
    }
}

/// What the columns of units state that are named after some amounts.
#[derive(Clone, Copy)]
pub(super) struct OwnUnitColumn {
    has_scale: bool,
    plain_unit: Option<PlainUnit>,
}

fn is_subject_scale_heading(heading: &str, subject: &Subject<'_>) -> bool {
    is_scale_heading(heading, subject.get_heading())
        || is_scale_heading(heading, subject.get_input_name())
}

/// Refuses a `column` that gives a row another scale than the `applied_scale`. `parser` has read the
/// amounts of `subject`.
pub(super) fn check_scale_column(
    column: &OtherColumn,
    subject: &Subject<'_>,
    applied_scale: Scale,
    parser: &DecimalParser,
) -> Result<(), LineError> {
    let classify_value =
        |value: &ColumnValue| ScaleCell::classify_cell(Cell::new(&value.text, false), parser);
    let get_scale = |value: &ColumnValue| classify_value(value).get_scale();
    let has_quantity_heading = QUANTITY_HEADINGS
        .iter()
        .any(|name| matches_column(&column.heading, name));
    // A placeholder is an empty cell. So is other text in a row without an amount, unless it may be a business unit.
    let values = Vec::from_iter(column.values.iter().filter(|value| {
        classify_value(value) != ScaleCell::OtherText
            || value.is_significant()
            || has_quantity_heading && !is_placeholder(&value.text)
    }));
    // A currency alone leaves the scale to the title. One text without a heading is a note.
    if (values.iter()).all(|value| get_scale(value) == Some(Scale::ONE))
        || column.heading.is_empty() && column.values.len() == 1
    {
        return Ok(());
    }
    let has_only_scales =
        column.further_row_count == 0 && values.iter().all(|value| get_scale(value).is_some());
    let has_mostly_scales = has_only_scales
        || column.has_majority(|value| get_scale(value).is_some())
            && (values.iter()).all(|value| classify_value(value) != ScaleCell::OtherNumber);
    let has_scale_heading = is_subject_scale_heading(&column.heading, subject);
    let has_quantities = has_quantity_heading
        && values.iter().any(|value| {
            if Scale::parse_multiple(&value.text).is_some() {
                return !is_unit_multiple(column, value);
            }
            matches!(trim_decimal_zeros(&value.text).parse(), Ok(2..1000u32))
                || get_scale(value).is_some_and(|scale| !scale.is_customary())
        });
    let value = values.iter().find(|value| {
        let is_word = value.text.contains(char::is_alphabetic);
        // `M` or `10` may name a desk, `millions` under `limit_unit` describes another column, and
        // `GBp` is checked as a currency.
        let is_stated = match Scale::find_statement(&value.text).filter(|_| is_word) {
            Some(_) if is_minor_unit(&value.text) => has_scale_heading,
            // Beside other text, `BN` is the code of a province or a country.
            Some(_) => {
                let is_code = matches!(value.text.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z']);
                has_scale_heading
                    || (has_only_scales || has_mostly_scales && !is_code)
                        && !has_other_subject(&column.heading)
            }
            None if is_word || has_quantity_heading => {
                has_scale_heading && has_only_scales && !has_quantities
            }
            None => has_scale_heading && has_mostly_scales,
        };
        is_stated && get_scale(value).is_some_and(|scale| scale != applied_scale)
    });
    value.map_or(Ok(()), |value| {
        Err(FileErrorKind::ScaleColumn {
            heading: column.heading.clone(),
            text: truncate_cell(&value.text),
        }
        .attach_line(value.first_line))
    })
}

/// Returns whether `value` of `column` is a unit like `EUR 100k`. Under `denomination`, that is the size of a bond.
fn is_unit_multiple(column: &OtherColumn, value: &ColumnValue) -> bool {
    Scale::parse_multiple(&value.text).is_some() && !matches_column(&column.heading, "denomination")
}

/// Returns the currencies in `column`, if it has only units and they are those of the amounts.
pub(super) fn list_unit_currencies(
    column: &OtherColumn,
    subject: &Subject<'_>,
) -> Vec<StatedCurrency> {
    let values = column.values.iter().filter(|value| value.is_significant());
    let has_scale = |value: &ColumnValue| {
        !is_minor_unit(&value.text) && Scale::find_statement(&value.text).is_some()
    };
    // A rarer code alone may name a business unit.
    let is_unit = |value: &ColumnValue| {
        Scale::parse_text(&value.text).is_some() || is_unit_multiple(column, value)
    };
    let has_units = (is_subject_scale_heading(&column.heading, subject)
        || !has_other_subject(&column.heading) && values.clone().any(has_scale))
        && !column.has_currencies()
        && values.clone().any(is_unit)
        && values
            .clone()
            .all(|value| is_unit(value) || find_other_code(&value.text).is_some());
    (values.filter(|_| has_units))
        .filter_map(|value| StatedCurrency::from_unit(value.first_line, &value.text))
        .collect()
}

/// Returns whether `heading` names the unit of something else, as `limit_unit` does.
fn has_other_subject(heading: &str) -> bool {
    let heading = normalize_heading(heading);
    let is_known = |word| {
        [SCALE_HEADINGS, AMOUNT_WORDS, "code name type"]
            .iter()
            .any(|words| contains_word(words, word))
    };
    iter_words(&heading).any(|word| contains_word(SCALE_HEADINGS, word))
        && !iter_words(&heading).all(is_known)
}

/// Returns whether `heading` is like `amount_unit` or `reported_in`, or like `limit_unit` for the
/// `amount_heading` `limit`, and unlike `business_unit`.
pub(super) fn is_scale_heading(heading: &str, amount_heading: &str) -> bool {
    let [heading, amount_heading] = [heading, amount_heading].map(normalize_heading);
    let is_scale_word = |word| contains_word(SCALE_HEADINGS, word);
    let is_subject = |word: &str| {
        contains_word(AMOUNT_WORDS, word)
            || iter_words(&amount_heading)
                .any(|own| own.trim_end_matches('s') == word.trim_end_matches('s'))
    };
    (iter_words(&heading).any(is_scale_word) || iter_words(&heading).last() == Some("in"))
        && iter_words(&heading).all(|word| is_scale_word(word) || is_subject(word))
}
