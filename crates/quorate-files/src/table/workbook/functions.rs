//! The spreadsheet functions with which banks usually compute an amount.

use std::hash::{DefaultHasher, Hash, Hasher};

use foldhash::HashMap;

use super::references::Position;
use crate::table::cell::MAX_EXAMINED_BYTES;

/// A number this close to a half may be rounded either way.
const ROUNDING_MARGIN: f64 = 1e-3;

/// A cell as an operand.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CellValue {
    Number(f64),
    /// Text that is no number. It has a hash if it matches only itself, ignoring letter case.
    Label(Option<u64>),
    /// Text without visible characters. Unlike an empty cell, it is not 0 in arithmetic.
    EmptyText,
    /// An error, a missing value, or text that a spreadsheet may read as a number.
    Unknown,
}

impl CellValue {
    pub(super) fn from_text(text: &str) -> Self {
        if text.len() > MAX_EXAMINED_BYTES {
            return Self::Label(None);
        }
        if !text.contains(char::is_alphabetic) || text.parse::<f64>().is_ok() {
            return Self::Unknown;
        }
        let is_plain = text.is_ascii() && !text.contains(['*', '?', '~', '<', '>', '=', '"']);
        let mut hasher = DefaultHasher::new();
        text.to_ascii_lowercase().hash(&mut hasher);
        Self::Label(is_plain.then(|| hasher.finish()))
    }

    /// Returns whether this cell has the `key` of a lookup, if all spreadsheets agree on that.
    fn matches_key(self, key: Self) -> Option<bool> {
        match (self, key) {
            (Self::Number(_) | Self::Label(_), Self::Number(_))
            | (Self::Label(Some(_)), Self::Label(Some(_))) => Some(self == key),
            (Self::EmptyText, Self::Number(_) | Self::Label(Some(_))) => Some(false),
            _ => None,
        }
    }
}

/// A rectangle of cells.
#[derive(Clone)]
pub(super) struct CellRange {
    /// The name of its sheet, unless that is the sheet of the formula.
    pub(super) sheet_name: Option<String>,
    pub(super) first: Position,
    pub(super) last: Position,
}

impl CellRange {
    fn get_size(&self) -> Position {
        (self.last.0 - self.first.0, self.last.1 - self.first.1)
    }

    fn select_cells(&self, first: Position, last: Position) -> Self {
        Self {
            first,
            last,
            ..self.clone()
        }
    }
}

/// Returns the cells with content of a range, column by column, with their offsets from its first cell.
pub(super) type RangeReader<'a> =
    &'a mut dyn FnMut(&CellRange) -> Option<Vec<(Position, CellValue)>>;

pub(super) enum Argument {
    Range(CellRange),
    Value(CellValue),
}

impl Argument {
    /// Returns the value of a scalar, which is `None` inside for an empty cell.
    fn read_value(&self, read_range: RangeReader<'_>) -> Option<Option<CellValue>> {
        match self {
            Self::Value(value) => Some(Some(*value)),
            Self::Range(range) if range.first == range.last => {
                Some(read_range(range)?.first().map(|cell| cell.1))
            }
            Self::Range(_) => None,
        }
    }

    pub(super) fn read_number(&self, read_range: RangeReader<'_>) -> Option<f64> {
        match self.read_value(read_range)? {
            None => Some(0.0),
            Some(CellValue::Number(number)) => Some(number),
            Some(_) => None,
        }
    }
}

/// Returns the value of the function `name`, if it is known and has a number for these `arguments`.
pub(super) fn apply_function(
    name: &str,
    arguments: &[Argument],
    read_range: RangeReader<'_>,
) -> Option<f64> {
    match (name.to_ascii_uppercase().as_str(), arguments) {
        ("SUM", _) => Some(read_numbers(arguments, read_range)?.iter().sum()),
        ("MIN", _) => read_numbers(arguments, read_range)?
            .into_iter()
            .reduce(f64::min),
        ("MAX", _) => read_numbers(arguments, read_range)?
            .into_iter()
            .reduce(f64::max),
        ("ABS", [number]) => Some(number.read_number(read_range)?.abs()),
        ("IFERROR", [number, _]) => number
            .read_number(read_range)
            .filter(|number| number.is_finite()),
        ("IF", [condition, if_true, if_false]) => {
            let condition = condition
                .read_number(read_range)
                .filter(|number| number.is_finite())?;
            if condition == 0.0 { if_false } else { if_true }.read_number(read_range)
        }
        ("ROUND", [number, place_count]) => {
            let factor = 10f64.powf(place_count.read_number(read_range)?.trunc());
            let scaled = number.read_number(read_range)? * factor;
            ((scaled.fract().abs() - 0.5).abs() > ROUNDING_MARGIN).then(|| scaled.round() / factor)
        }
        ("SUMIF", [keys, key, Argument::Range(amounts)]) => {
            sum_matches(amounts, [[keys, key]].into_iter(), read_range)
        }
        ("SUMIFS", [Argument::Range(amounts), conditions @ ..]) if conditions.len() % 2 == 0 => {
            sum_matches(
                amounts,
                conditions.as_chunks().0.iter().map(<[_; 2]>::each_ref),
                read_range,
            )
        }
        (
            "VLOOKUP",
            [
                key,
                Argument::Range(table),
                column,
                Argument::Value(CellValue::Number(0.0)),
            ],
        ) => {
            let offset = (column.read_number(read_range)? as usize).checked_sub(1)?;
            let keys = table.select_cells(table.first, (table.first.0, table.last.1));
            let &(_, line_offset) = find_matches(&keys, key, read_range)?
                .first()
                .filter(|_| offset <= table.get_size().0)?;
            let position = (table.first.0 + offset, table.first.1 + line_offset);
            Argument::Range(table.select_cells(position, position)).read_number(read_range)
        }
        _ => None,
    }
}

/// Returns the numbers among `arguments`. A range may also have labels.
fn read_numbers(arguments: &[Argument], read_range: RangeReader<'_>) -> Option<Vec<f64>> {
    let mut numbers = Vec::new();
    for argument in arguments {
        let Argument::Range(range) = argument else {
            numbers.push((argument.read_number(read_range)).filter(|number| number.is_finite())?);
            continue;
        };
        for (_, value) in read_range(range)? {
            match value {
                CellValue::Number(number) => numbers.push(number),
                CellValue::Label(_) | CellValue::EmptyText => {}
                CellValue::Unknown => return None,
            }
        }
    }
    Some(numbers)
}

/// Returns the offsets of the cells of `keys` that equal `key`.
fn find_matches(
    keys: &CellRange,
    key: &Argument,
    read_range: RangeReader<'_>,
) -> Option<Vec<Position>> {
    let (key, mut offsets) = (key.read_value(read_range)??, Vec::new());
    key.matches_key(key)?;
    for (offset, value) in read_range(keys)? {
        offsets.extend(value.matches_key(key)?.then_some(offset));
    }
    Some(offsets)
}

/// Returns the sum of the `amounts` for which each of `conditions`, a range and a key, matches.
fn sum_matches<'a>(
    amounts: &CellRange,
    conditions: impl ExactSizeIterator<Item = [&'a Argument; 2]>,
    read_range: RangeReader<'_>,
) -> Option<f64> {
    let (condition_count, mut match_counts) =
        (conditions.len(), HashMap::<Position, usize>::default());
    for condition in conditions {
        let [Argument::Range(keys), key] = condition else {
            return None;
        };
        for offset in
            find_matches(keys, key, read_range).filter(|_| keys.get_size() == amounts.get_size())?
        {
            *match_counts.entry(offset).or_default() += 1;
        }
    }
    let offsets = match_counts
        .into_iter()
        .filter(|&(_, count)| count == condition_count);
    let cells = Vec::from_iter(offsets.map(|(offset, _)| {
        let position = (amounts.first.0 + offset.0, amounts.first.1 + offset.1);
        Argument::Range(amounts.select_cells(position, position))
    }));
    Some(read_numbers(&cells, read_range)?.iter().sum())
}
