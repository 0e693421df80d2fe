//! The cells of a sheet, row by row. Rows are sparse, and shared strings are not copied.

use std::borrow::Cow;

use foldhash::HashMap;
use jiff::SignedDuration;
use jiff::civil::{Time, date};

use super::arrays::{ArrayRange, ArrayRanges};
use super::build_workbook_error;
use super::formula::{parse_corners, parse_reference};
use super::number_format::NumberFormat;
use super::package::{Calculation, Workbook};
use super::references::{Formula, Position};
use super::xml::{Element, XmlReader, decode_text};
use crate::amount::{SIGNIFICANT_DIGIT_COUNT, is_numeric, round_significant_digits};
use crate::error::{FileErrorKind, check_limit, truncate_cell};
use crate::group_ids::is_error_value;
use crate::table::cell::{trim_decimal_zeros, trim_padding};
use crate::table::header::MAX_HEADER_ROW;
use crate::table::{Column, ColumnType};

const MAX_COLUMN_COUNT: usize = 16_384;

/// The formula of the further cells of an array.
pub(super) const ARRAY_RESULT_FORMULA: &str = "{}";

#[derive(Clone, Copy)]
enum ValueType<'a> {
    Text,
    Number(&'a NumberFormat),
    Error,
}

/// Where the saved value of a cell comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Constant,
    Formula,
    /// A formula whose value is zero, which is also what libraries save instead of calculating.
    ZeroFormula,
    UncalculatedFormula,
}

/// A cell with content.
pub(super) struct SheetCell<'a> {
    pub(super) column_index: usize,
    /// The trimmed value as it is saved.
    pub(super) text: Cow<'a, str>,
    value_type: ValueType<'a>,
    /// Whether the cell is saved as text, and [`Self::text`] is all of it.
    pub(super) is_exact_text: bool,
    /// The style of a number.
    pub(super) style_index: Option<usize>,
    pub(super) origin: Origin,
    pub(super) formula: Option<Formula>,
    /// Whether this is an uncalculated dynamic array, which may fill the empty cells after it.
    pub(super) may_spill: bool,
}

impl<'a> SheetCell<'a> {
    /// Returns whether the cell is a number, or the text of one, and not a date.
    pub(super) fn is_number(&self) -> bool {
        match self.value_type {
            ValueType::Number(format) => {
                !self.text.is_empty()
                    && !matches!(format, NumberFormat::Date | NumberFormat::DateTime)
            }
            ValueType::Text => is_numeric(&self.text),
            ValueType::Error => false,
        }
    }

    /// Returns whether the cell is saved as a number.
    pub(super) fn is_typed_number(&self) -> bool {
        matches!(self.value_type, ValueType::Number(_))
    }

    /// Returns the saved value of a cell that is saved as a calculated number.
    pub(super) fn get_number(&self) -> Option<f64> {
        (self.text.parse().ok())
            .filter(|_| self.is_typed_number() && self.origin != Origin::UncalculatedFormula)
    }

    /// Returns the text of the cell as a value of `column`, and whether it is a number.
    pub(super) fn format_value(
        &self,
        column: &Column,
        workbook: &Workbook,
    ) -> Result<(Cow<'a, str>, bool), FileErrorKind> {
        if self.origin == Origin::UncalculatedFormula {
            return Err(FileErrorKind::UncalculatedFormula(column.name));
        }
        let is_id = matches!(column.column_type, ColumnType::Id | ColumnType::Category);
        let build_id_error = |cause| FileErrorKind::InexactId {
            column: column.name,
            text: truncate_cell(&self.text),
            cause,
        };
        let format = match self.value_type {
            ValueType::Error
                if is_id && !(column.keeps_error_values && is_error_value(&self.text)) =>
            {
                return Err(build_id_error("an error value"));
            }
            ValueType::Number(NumberFormat::Date | NumberFormat::DateTime) if is_id => {
                return Err(build_id_error("a date"));
            }
            ValueType::Text | ValueType::Error => return Ok((self.text.clone(), false)),
            ValueType::Number(format) => format,
        };
        let Some(number) = self
            .text
            .parse()
            .ok()
            .filter(|number: &f64| number.is_finite())
        else {
            return Ok((self.text.clone(), false));
        };
        if matches!(format, NumberFormat::Date | NumberFormat::DateTime) {
            return Ok((
                format_date(number, format, workbook.has_1904_epoch).into(),
                false,
            ));
        }
        // The reader of a `Number` knows its decimal places, and so which digits are noise.
        let rounded = if self.text.len() <= SIGNIFICANT_DIGIT_COUNT
            || column.column_type == ColumnType::Number
        {
            number
        } else {
            round_significant_digits(number)
        };
        if is_id && rounded.abs() >= 10f64.powi(SIGNIFICANT_DIGIT_COUNT as i32) {
            return Err(build_id_error(
                "a number with more than the 15 digits that a spreadsheet keeps",
            ));
        }
        let digits = rounded.to_string();
        if !is_id || *format == NumberFormat::Plain {
            return Ok((digits.into(), true));
        }
        let is_category = column.column_type == ColumnType::Category;
        match format.format_id(&digits) {
            Some(id) if is_category && trim_decimal_zeros(&id) == digits => {
                Ok((digits.into(), true))
            }
            Some(id) => Ok((id.into(), false)),
            // A filter on a percentage compares its number.
            None if is_category => Ok((digits.into(), true)),
            None => Err(build_id_error(
                "a number whose format displays other digits",
            )),
        }
    }

    /// Returns the date and time of a number in a date format.
    pub(super) fn get_date(&self, workbook: &Workbook) -> Option<String> {
        match self.value_type {
            ValueType::Number(format @ (NumberFormat::Date | NumberFormat::DateTime)) => {
                let day_count = self
                    .text
                    .parse()
                    .ok()
                    .filter(|count: &f64| count.is_finite())?;
                Some(format_date(day_count, format, workbook.has_1904_epoch))
            }
            _ => None,
        }
    }
}

/// Omits a midnight that `format` does not display, and the day of a mere time.
fn format_date(day_count: f64, format: &NumberFormat, has_1904_epoch: bool) -> String {
    let epoch = if has_1904_epoch {
        date(1904, 1, 1)
    } else {
        date(1899, 12, 30)
    };
    let elapsed = SignedDuration::from_secs((day_count * 86_400.0).round() as i64);
    match epoch.at(0, 0, 0, 0).checked_add(elapsed) {
        Ok(time) if *format == NumberFormat::Date && time.time() == Time::midnight() => {
            time.date().to_string()
        }
        Ok(time) if time.date() == epoch => time.time().to_string(),
        Ok(time) => time.to_string(),
        Err(_) => "(a date)".to_owned(),
    }
}

pub(super) struct SheetReader<'a> {
    reader: XmlReader<'a>,
    workbook: &'a Workbook,
    has_more_rows: bool,
    calculation: Calculation,
    line: usize,
    /// Each formula that several cells share, by its index.
    shared_formulas: HashMap<u32, Formula>,
    arrays: ArrayRanges,
    /// The numbers that have been read in the first rows, where a sheet has parameters such as a rate.
    pub(super) first_numbers: HashMap<Position, f64>,
    /// The columns in which the current row has only padding or empty text.
    pub(super) blank_indices: Vec<usize>,
}

impl<'a> SheetReader<'a> {
    pub(super) fn new(text: &'a str, workbook: &'a Workbook) -> Result<Self, FileErrorKind> {
        let mut calculation = workbook.calculation;
        // This element follows the cells, so it takes a pass of its own.
        if text.contains("sheetCalcPr")
            && let Some(element) = XmlReader::new(text).find_element("sheetCalcPr")?
        {
            calculation = calculation.max(Calculation::parse_element(&element)?);
        }
        let mut reader = XmlReader::new(text);
        let has_more_rows = reader.find_element("sheetData")?.is_some();
        Ok(Self {
            reader,
            workbook,
            has_more_rows,
            calculation,
            line: 0,
            shared_formulas: HashMap::default(),
            arrays: ArrayRanges::default(),
            first_numbers: HashMap::default(),
            blank_indices: Vec::new(),
        })
    }

    /// Replaces `cells` with those of the next row that has content, and returns its line.
    pub(super) fn read_row(
        &mut self,
        cells: &mut Vec<SheetCell<'a>>,
    ) -> Result<Option<usize>, FileErrorKind> {
        loop {
            let line = self.read_any_row(cells)?;
            if line.is_none() || !cells.is_empty() {
                return Ok(line);
            }
        }
    }

    /// Like [`Self::read_row`], but also stops at a row that has only [`Self::blank_indices`].
    pub(super) fn read_any_row(
        &mut self,
        cells: &mut Vec<SheetCell<'a>>,
    ) -> Result<Option<usize>, FileErrorKind> {
        cells.clear();
        self.blank_indices.clear();
        while self.has_more_rows
            && let Some(row) = self.reader.find_child(&["row"])?
        {
            let previous_line = self.line;
            self.line = row
                .parse_attribute("r")?
                .unwrap_or(previous_line.saturating_add(1));
            let mut next_index = 0;
            while let Some(element) = self.reader.find_child(&["c"])? {
                let position = match element.get_attribute("r")? {
                    Some(reference) => parse_reference(&reference),
                    None => Some((next_index, self.line)),
                };
                let is_ordered = |&(index, line): &(usize, usize)| {
                    index >= next_index
                        && line > previous_line
                        && (next_index == 0 || line == self.line)
                };
                let (index, line) = position.filter(is_ordered).ok_or_else(|| {
                    build_workbook_error("a cell reference is malformed or out of order")
                })?;
                (next_index, self.line) = (index + 1, line);
                check_limit("the number of columns", next_index, MAX_COLUMN_COUNT)?;
                let cell = self.read_cell(&element, index)?;
                if line <= MAX_HEADER_ROW {
                    (self.first_numbers)
                        .extend(cell.get_number().map(|number| ((index, line), number)));
                }
                if !cell.text.is_empty() || cell.origin == Origin::UncalculatedFormula {
                    cells.push(cell);
                } else if !cell.is_typed_number() {
                    self.blank_indices.push(index);
                }
            }
            if !cells.is_empty() || !self.blank_indices.is_empty() {
                return Ok(Some(self.line));
            }
        }
        self.has_more_rows = false;
        Ok(None)
    }

    /// Returns whether an empty cell at `column_index` of the current row lacks the result of an array.
    pub(super) fn is_in_uncalculated_array(&self, column_index: usize) -> bool {
        (self.arrays.find_range((column_index, self.line))).is_some_and(|range| {
            range.origin == Origin::UncalculatedFormula || self.calculation != Calculation::Complete
        })
    }

    fn read_cell(
        &mut self,
        element: &Element<'_>,
        column_index: usize,
    ) -> Result<SheetCell<'a>, FileErrorKind> {
        let (mut text, mut has_formula, mut formula) = (Cow::Borrowed(""), false, None);
        let (mut has_value, mut array_corners) = (false, None);
        while let Some(child) = self.reader.find_child(&["v", "is", "f"])? {
            has_value |= child.get_name() != "f";
            match child.get_name() {
                "v" if text.is_empty() => text = decode_text(self.reader.read_text()?),
                "v" => self.reader.leave_element()?,
                "is" => text = self.reader.read_rich_text()?,
                _ => {
                    if let Some("array" | "dataTable") = child.get_attribute("t")?.as_deref() {
                        array_corners = child
                            .get_attribute("ref")?
                            .as_deref()
                            .and_then(parse_corners);
                    }
                    (has_formula, formula) = (true, self.read_formula(&child, column_index)?);
                }
            }
        }
        let mut is_padded = trim_padding(&text).len() < text.len();
        if is_padded {
            text = trim_padding(&text).to_owned().into();
        }
        let type_name = element.get_attribute("t")?;
        // Only text can be empty, and then its element is present.
        has_value &= !text.is_empty() || matches!(type_name.as_deref(), Some("str" | "inlineStr"));
        let mut style_index = None;
        let value_type = match type_name.as_deref() {
            None | Some("n") => {
                let index = style_index.insert(element.parse_attribute("s")?.unwrap_or(0));
                ValueType::Number(self.workbook.styles.get_format(*index))
            }
            Some("e") => ValueType::Error,
            Some("s") if !text.is_empty() => {
                let (index, strings) = (text.parse().ok(), &self.workbook.strings);
                is_padded = index.is_some_and(|index| strings.is_padded(index));
                let string = index.and_then(|index| strings.get_string(index));
                text = string
                    .ok_or_else(|| build_workbook_error("a shared string is missing"))?
                    .into();
                ValueType::Text
            }
            Some("b") if !text.is_empty() => {
                let is_false = text == "false" || text.parse() == Ok(0.0);
                text = if is_false { "false" } else { "true" }.into();
                ValueType::Text
            }
            Some(_) => ValueType::Text,
        };
        let position = (column_index, self.line);
        let array = (self.arrays.find_range(position))
            .filter(|_| !text.is_empty() || self.is_in_uncalculated_array(column_index));
        if array.is_some() || array_corners.is_some() {
            has_formula = true;
            formula.get_or_insert_with(|| Formula {
                text: ARRAY_RESULT_FORMULA.into(),
                anchor: position,
            });
        }
        let is_number = matches!(value_type, ValueType::Number(_));
        let is_zero = has_formula && is_number && text.parse() == Ok(0.0);
        let origin = match self.calculation {
            _ if !has_formula => Origin::Constant,
            _ if array.is_some_and(|range| range.origin == Origin::UncalculatedFormula) => {
                Origin::UncalculatedFormula
            }
            Calculation::Outdated => Origin::UncalculatedFormula,
            Calculation::Deferred if is_zero || text.is_empty() => Origin::UncalculatedFormula,
            _ if !has_value => Origin::UncalculatedFormula,
            _ if is_zero && array.is_none_or(|range| range.origin != Origin::Formula) => {
                Origin::ZeroFormula
            }
            _ => Origin::Formula,
        };
        let is_uncalculated = origin == Origin::UncalculatedFormula;
        if let Some((_, last)) = array_corners.filter(|(_, last)| last.0 >= column_index) {
            self.arrays
                .add_range(column_index, ArrayRange { last, origin });
        }
        Ok(SheetCell {
            column_index,
            text,
            value_type,
            is_exact_text: !is_padded
                && matches!(type_name.as_deref(), Some("s" | "str" | "inlineStr")),
            style_index,
            origin,
            formula,
            // Only a dynamic array has cell metadata.
            may_spill: is_uncalculated && element.get_attribute("cm")?.is_some(),
        })
    }

    fn read_formula(
        &mut self,
        element: &Element<'_>,
        column_index: usize,
    ) -> Result<Option<Formula>, FileErrorKind> {
        let text = self.reader.read_text()?;
        let shared_index: Option<u32> = element.parse_attribute("si")?;
        if text.is_empty() {
            return Ok(shared_index.and_then(|index| self.shared_formulas.get(&index).cloned()));
        }
        let formula = Formula {
            text: text.into(),
            anchor: (column_index, self.line),
        };
        self.shared_formulas
            .extend(shared_index.map(|index| (index, formula.clone())));
        Ok(Some(formula))
    }
}
