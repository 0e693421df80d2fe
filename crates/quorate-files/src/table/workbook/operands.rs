//! The saved cells that formulas read outside their own row. A sheet is loaded when a formula first needs it.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use foldhash::HashMap;

use super::package::{Package, Workbook};
use super::references::Formula;
use super::sheet::{Origin, SheetCell, SheetReader};
use crate::table::cell::MAX_EXAMINED_BYTES;

/// The memory of all loaded sheets. A sheet that does not fit is unknown.
const MAX_LOADED_BYTES: usize = 128 << 20;

/// What a loaded cell and its entry in an index take besides their text.
const CELL_OVERHEAD_BYTES: usize = 192;

#[derive(Clone, PartialEq)]
pub(super) enum Value {
    Empty,
    Number(f64),
    Text(Rc<str>),
    Boolean(bool),
    /// The `#N/A` of a lookup.
    NotFound,
}

impl Value {
    /// Returns the saved value of `cell`, if the reader has it exactly.
    pub(super) fn from_cell(cell: &SheetCell<'_>) -> Option<Self> {
        let is_text = cell.is_exact_text
            && cell.origin != Origin::UncalculatedFormula
            && cell.text.len() <= MAX_EXAMINED_BYTES
            && !cell.text.contains(char::is_control);
        (cell.get_number().filter(|number| number.is_finite()))
            .map(Self::Number)
            .or_else(|| is_text.then(|| Self::Text((*cell.text).into())))
    }

    /// Returns a key that two values share if some spreadsheet may find them equal, as `007` and 7 or `a` and `A`.
    pub(super) fn build_match_key(&self) -> String {
        let text = match self {
            Self::Number(number) => return build_number_key(*number),
            Self::Text(text) => text,
            Self::Boolean(flag) => return flag.to_string().to_uppercase(),
            Self::Empty | Self::NotFound => return String::new(),
        };
        match text.trim().parse() {
            Ok(number) => build_number_key(number),
            Err(_) => build_text_key(text),
        }
    }
}

fn build_number_key(number: f64) -> String {
    let rounded: f64 = format!("{number:.12e}").parse().unwrap_or(number);
    build_text_key(&rounded.to_string())
}

/// Returns the upper-case letters and digits of `text`, without leading zeros.
fn build_text_key(text: &str) -> String {
    let mut key = String::new();
    for character in text.chars().flat_map(char::to_uppercase) {
        match character {
            '0' if !key.ends_with(|last: char| last.is_ascii_digit()) => {}
            'Æ' => key.push_str("AE"),
            'Œ' => key.push_str("OE"),
            _ => key.extend(character.is_alphanumeric().then_some(character)),
        }
    }
    key
}

#[derive(Clone)]
pub(super) struct Operand {
    pub(super) line: usize,
    /// `None` if the value is unknown.
    pub(super) value: Option<Value>,
    pub(super) formula: Option<Formula>,
    /// The style of a number.
    pub(super) style_index: Option<usize>,
}

impl Operand {
    /// The 0 of a formula is unknown, since it may be a library's placeholder.
    pub(super) fn new(line: usize, cell: &SheetCell<'_>) -> Self {
        Self {
            line,
            value: Value::from_cell(cell).filter(|_| cell.origin != Origin::ZeroFormula),
            formula: cell.formula.clone(),
            style_index: cell.style_index,
        }
    }

    /// Returns a cell with spaces or empty text, which differs from an empty cell in comparisons.
    pub(super) fn new_blank(line: usize) -> Self {
        Self {
            line,
            value: None,
            formula: None,
            style_index: None,
        }
    }
}

/// The classes of cells that a column's index lists.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum IndexKey {
    /// See [`Value::build_match_key`].
    Match(String),
    Unknown,
    Number,
    TextWithDigits,
}

#[derive(Default)]
pub(super) struct OperandColumn {
    /// By ascending line.
    cells: Vec<Operand>,
    index: OnceCell<HashMap<IndexKey, Vec<usize>>>,
}

impl OperandColumn {
    pub(super) fn get_cells(&self, lines: &RangeInclusive<usize>) -> &[Operand] {
        slice_lines(&self.cells, lines, |cell| cell.line)
    }

    /// Returns those of `lines` whose cell is in the class `key`.
    pub(super) fn find_lines(&self, key: &IndexKey, lines: &RangeInclusive<usize>) -> &[usize] {
        let matches = self.index.get_or_init(|| self.build_index()).get(key);
        matches.map_or(&[], |matches| slice_lines(matches, lines, |line| *line))
    }

    fn build_index(&self) -> HashMap<IndexKey, Vec<usize>> {
        let mut index = HashMap::<_, Vec<_>>::default();
        for Operand { line, value, .. } in &self.cells {
            let class = match value {
                None => Some(IndexKey::Unknown),
                Some(Value::Text(text)) => has_digit(text).then_some(IndexKey::TextWithDigits),
                Some(_) => Some(IndexKey::Number),
            };
            let keys = (value.iter()).map(|value| IndexKey::Match(value.build_match_key()));
            for key in keys.chain(class) {
                index.entry(key).or_default().push(*line);
            }
        }
        index
    }
}

pub(super) fn has_digit(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_digit())
}

fn slice_lines<'a, T>(
    items: &'a [T],
    lines: &RangeInclusive<usize>,
    get_line: impl Fn(&T) -> usize,
) -> &'a [T] {
    let rest = &items[items.partition_point(|item| get_line(item) < *lines.start())..];
    &rest[..rest.partition_point(|item| get_line(item) <= *lines.end())]
}

/// The columns of a sheet by their index.
pub(super) type OperandSheet = BTreeMap<usize, OperandColumn>;

pub(super) struct OperandSheets<'a> {
    pub(super) workbook: &'a Workbook,
    package: &'a Package<'a>,
    /// These sheets are inflated within a budget of their own, so that they cannot get the file refused.
    inflated_bytes: Cell<usize>,
    sheets: Vec<OnceCell<Option<OperandSheet>>>,
    loaded_bytes: Cell<usize>,
}

impl<'a> OperandSheets<'a> {
    pub(super) fn new(workbook: &'a Workbook, package: &'a Package<'a>) -> Self {
        Self {
            workbook,
            package,
            inflated_bytes: Cell::new(0),
            sheets: Vec::from_iter(workbook.sheets.iter().map(|_| OnceCell::new())),
            loaded_bytes: Cell::new(0),
        }
    }

    /// Returns the sheet at `index` of the workbook, unless it is unreadable or too large.
    pub(super) fn get_sheet(&self, index: usize) -> Option<&OperandSheet> {
        (self.sheets[index].get_or_init(|| self.load_sheet(index))).as_ref()
    }

    fn load_sheet(&self, index: usize) -> Option<OperandSheet> {
        // A circular calculation stops before its cells agree.
        if self.workbook.is_iterative {
            return None;
        }
        let mut package = self.package.clone();
        package.inflated_bytes = self.inflated_bytes.get();
        let text = package.read_part(&self.workbook.sheets[index].path);
        self.inflated_bytes.set(package.inflated_bytes);
        let text = text.ok()?;
        let mut reader = SheetReader::new(&text, self.workbook).ok()?;
        let (mut sheet, mut cells) = (OperandSheet::new(), Vec::new());
        let mut loaded_bytes = self.loaded_bytes.get();
        while let Some(line) = reader.read_any_row(&mut cells).ok()? {
            for cell in &cells {
                let formula = cell.formula.as_ref();
                let own_formula =
                    formula.filter(|formula| formula.anchor == (cell.column_index, line));
                loaded_bytes += CELL_OVERHEAD_BYTES
                    + 2 * cell.text.len().min(MAX_EXAMINED_BYTES)
                    + own_formula.map_or(0, |formula| formula.text.len());
                let column = sheet.entry(cell.column_index).or_default();
                column.cells.push(Operand::new(line, cell));
            }
            for &column_index in &reader.blank_indices {
                loaded_bytes += CELL_OVERHEAD_BYTES;
                let column = sheet.entry(column_index).or_default();
                column.cells.push(Operand::new_blank(line));
            }
            // An array that is not calculated may fill cells that are empty.
            if loaded_bytes > MAX_LOADED_BYTES || cells.iter().any(|cell| cell.may_spill) {
                return None;
            }
        }
        self.loaded_bytes.set(loaded_bytes);
        Some(sheet)
    }
}
