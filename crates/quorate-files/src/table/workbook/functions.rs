//! The spreadsheet functions with which banks usually compute an amount.

use std::collections::BTreeMap;

use super::operand::CellValue;
use super::references::Position;

/// A number this close to a half may be rounded either way.
const ROUNDING_MARGIN: f64 = 1e-3;

/// Numbers whose relative difference is below this may compare as equal.
pub(super) const COMPARISON_MARGIN: f64 = 1e-9;

/// The growing limits under which `SUMIFS` tries each of its conditions.
const SEARCH_READ_COUNTS: [usize; 4] = [8, 64, 1024, usize::MAX];

/// Why a formula has no value here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EvaluationError {
    /// It has another function or operator.
    Unsupported,
    /// Its operands give a value on which spreadsheets may disagree.
    Indeterminate,
}

/// A rectangle of cells.
#[derive(Clone, PartialEq)]
pub(super) struct CellRange {
    /// The name of its sheet, unless that is the sheet of the formula.
    pub(super) sheet_name: Option<String>,
    pub(super) first: Position,
    pub(super) last: Position,
    /// The key of a lookup. A reader may omit the cells that certainly lack it.
    pub(super) sought_key: Option<CellValue>,
    /// A reader fails once it has examined more cells than this.
    pub(super) max_read_count: usize,
}

impl CellRange {
    /// Returns the cell at `offset` from the first one, if the range has it.
    fn select_cell(&self, offset: Position) -> Option<Argument> {
        let size = self.get_size();
        (offset.0 <= size.0 && offset.1 <= size.1).then(|| {
            let position = (self.first.0 + offset.0, self.first.1 + offset.1);
            Argument::Range(self.select_cells(position, position))
        })
    }

    pub(super) fn count_cells(&self) -> usize {
        let size = self.get_size();
        (size.0 + 1).saturating_mul(size.1.saturating_add(1))
    }

    /// Returns whether the range is one row or one column.
    fn is_vector(&self) -> bool {
        matches!(self.get_size(), (0, _) | (_, 0))
    }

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

#[derive(Clone, PartialEq)]
pub(super) enum Argument {
    Range(CellRange),
    Value(CellValue),
    /// Text such as `">=5"`: a bound, and whether smaller, equal and greater numbers match.
    Criterion(f64, [bool; 3]),
}

impl Argument {
    pub(super) fn from_number(number: f64) -> Self {
        Self::Value(CellValue::Number(number))
    }

    pub(super) fn parse_criterion(text: &str) -> Option<Self> {
        let operator = ["<=", ">=", "<", ">"]
            .into_iter()
            .find(|operator| text.starts_with(operator))?;
        // A decimal mark within text depends on the locale.
        let bound: i64 = text[operator.len()..].parse().ok()?;
        Some(Self::Criterion(
            bound as f64,
            ['<', '=', '>'].map(|sign| operator.contains(sign)),
        ))
    }

    /// Returns the value of a scalar, which is `None` inside for an empty cell.
    pub(super) fn read_value(&self, read_range: RangeReader<'_>) -> Option<Option<CellValue>> {
        match self {
            Self::Value(value) => Some(Some(*value)),
            Self::Range(range) if range.first == range.last => {
                Some(read_range(range)?.first().map(|cell| cell.1))
            }
            Self::Criterion(..) => Some(Some(CellValue::Unknown)),
            Self::Range(_) => None,
        }
    }

    pub(super) fn read_number(&self, read_range: RangeReader<'_>) -> Option<f64> {
        match self.read_value(read_range)? {
            None => Some(0.0),
            Some(CellValue::Number(number)) => Some(number),
            // A comparison does not convert a Boolean cell.
            Some(CellValue::Boolean(value)) if matches!(self, Self::Value(_)) => Some(value.into()),
            Some(_) => None,
        }
    }
}

/// Returns the result of the function `name`, which is a cell or an argument if it selects one.
pub(super) fn apply_function(
    name: &str,
    arguments: &[Argument],
    read_range: RangeReader<'_>,
) -> Result<Argument, EvaluationError> {
    let mut error = EvaluationError::Indeterminate;
    let name = name.to_ascii_uppercase();
    let read_finite = |argument: &Argument, read_range: RangeReader<'_>| {
        (argument.read_number(read_range)).filter(|number| number.is_finite())
    };
    let mut select_result = || match (name.trim_start_matches("_XLFN."), arguments) {
        // Only `SUMIF` takes `">5"` as a comparison.
        ("VLOOKUP" | "XLOOKUP" | "MATCH", [Argument::Criterion(..), ..]) => None,
        ("IFERROR" | "IFNA", [value, default]) => match value.read_value(read_range)? {
            Some(CellValue::Unknown) => None,
            Some(CellValue::Number(error)) if error.is_nan() => Some(default.clone()),
            Some(_) => Some(value.clone()),
            None => Some(Argument::from_number(0.0)),
        },
        ("IF", [condition, if_true, if_false @ ..]) if if_false.len() <= 1 => {
            Some(match (read_finite(condition, read_range)?, if_false) {
                (0.0, [if_false]) => if_false.clone(),
                (0.0, _) => Argument::from_number(0.0),
                _ => if_true.clone(),
            })
        }
        ("VLOOKUP", [key, Argument::Range(table), column, mode @ ..]) if mode.len() <= 1 => {
            let offset = (column.read_number(read_range)? as usize).checked_sub(1)?;
            let keys = table.select_cells(table.first, (table.first.0, table.last.1));
            let is_exact = match mode {
                [mode] => read_finite(mode, read_range)? == 0.0,
                _ => false,
            };
            let found_offset = match is_exact {
                true => find_matches(&keys, key, read_range)?.first().copied(),
                false => Some(find_lower_bound(&keys, key, read_range)?),
            };
            let Some((_, line_offset)) = found_offset else {
                return Some(Argument::from_number(f64::NAN));
            };
            table.select_cell((offset, line_offset))
        }
        (
            "XLOOKUP",
            [
                key,
                Argument::Range(keys),
                Argument::Range(values),
                default @ ..,
            ],
        ) if default.len() <= 1 && keys.is_vector() && keys.get_size() == values.get_size() => {
            match (find_matches(keys, key, read_range)?.first(), default) {
                (Some(&offset), _) => values.select_cell(offset),
                (None, [default]) => Some(default.clone()),
                (None, _) => Some(Argument::from_number(f64::NAN)),
            }
        }
        ("INDEX", [Argument::Range(table), numbers @ ..])
            if numbers.len() == 2 || numbers.len() == 1 && table.is_vector() =>
        {
            if (numbers.iter())
                .any(|number| number.read_number(read_range).is_some_and(f64::is_nan))
            {
                return Some(Argument::from_number(f64::NAN));
            }
            let offsets = (numbers.iter())
                .map(|number| (read_finite(number, read_range)? as usize).checked_sub(1));
            let offset = match offsets.collect::<Option<Vec<_>>>()?[..] {
                [line, column] => (column, line),
                [line] if table.get_size().0 == 0 => (0, line),
                ref offsets => (offsets[0], 0),
            };
            table.select_cell(offset)
        }
        (name, _) => compute_number(name, arguments, read_range)
            .map(Argument::from_number)
            .inspect_err(|&cause| error = cause)
            .ok(),
    };
    select_result().ok_or(error)
}

/// Returns the value of a function that always gives a number. `name` is in upper case.
fn compute_number(
    name: &str,
    arguments: &[Argument],
    read_range: RangeReader<'_>,
) -> Result<f64, EvaluationError> {
    let mut error = EvaluationError::Indeterminate;
    let mut compute_value = || match (name, arguments) {
        ("SUM", _) => Some(read_numbers(arguments, read_range)?.iter().sum()),
        ("PRODUCT", _) => (read_numbers(arguments, read_range)?.into_iter())
            .reduce(|product, number| product * number),
        ("AVERAGE", _) => {
            let numbers = read_numbers(arguments, read_range)?;
            Some(numbers.iter().sum::<f64>() / numbers.len() as f64)
        }
        ("MIN", _) => read_numbers(arguments, read_range)?
            .into_iter()
            .reduce(f64::min),
        ("MAX", _) => read_numbers(arguments, read_range)?
            .into_iter()
            .reduce(f64::max),
        ("ABS", [number]) => Some(number.read_number(read_range)?.abs()),
        // Rows that are hidden or filtered may or may not count.
        ("SUBTOTAL", _) => None,
        (name @ ("AND" | "OR"), _) => {
            let conditions = read_numbers(arguments, read_range)?.into_iter();
            let combine = |left, right| {
                if name == "AND" {
                    left && right
                } else {
                    left || right
                }
            };
            conditions
                .map(|number| number != 0.0)
                .reduce(combine)
                .map(f64::from)
        }
        ("ROUND", [number, place_count]) => {
            let factor = 10f64.powf(place_count.read_number(read_range)?.trunc());
            let scaled = number.read_number(read_range)? * factor;
            ((scaled.fract().abs() - 0.5).abs() > ROUNDING_MARGIN).then(|| scaled.round() / factor)
        }
        (
            "SUMIF",
            [keys, key, Argument::Range(amounts)] | [keys @ Argument::Range(amounts), key],
        ) => sum_matches(amounts, [[keys, key]].into_iter(), read_range),
        ("SUMIFS", [Argument::Range(amounts), conditions @ ..]) if conditions.len() % 2 == 0 => {
            sum_matches(
                amounts,
                conditions.as_chunks().0.iter().map(<[_; 2]>::each_ref),
                read_range,
            )
        }
        ("SUMPRODUCT", [Argument::Range(first), others @ ..]) => {
            sum_products(first, others, read_range)
        }
        (
            "MATCH",
            [
                key,
                Argument::Range(keys),
                Argument::Value(CellValue::Number(0.0)),
            ],
        ) if keys.is_vector() => {
            let offsets = find_matches(keys, key, read_range)?;
            Some(
                offsets
                    .first()
                    .map_or(f64::NAN, |offset| (offset.0 + offset.1 + 1) as f64),
            )
        }
        _ => {
            error = EvaluationError::Unsupported;
            None
        }
    };
    compute_value().ok_or(error)
}

/// Returns the sum of the products of the corresponding cells of `first` and the `others`.
fn sum_products(
    first: &CellRange,
    others: &[Argument],
    read_range: RangeReader<'_>,
) -> Option<f64> {
    let mut read_factors = |range: &CellRange| {
        let factors = read_range(range)?
            .into_iter()
            .map(|(offset, value)| match value {
                CellValue::Number(number) => Some((offset, number)),
                CellValue::Label(_) | CellValue::EmptyText => Some((offset, 0.0)),
                _ => None,
            });
        factors.collect::<Option<BTreeMap<_, _>>>()
    };
    let mut products = read_factors(first)?;
    for other in others {
        let factors = match other {
            Argument::Range(range) if range.get_size() == first.get_size() => read_factors(range)?,
            _ => return None,
        };
        for (offset, product) in &mut products {
            *product *= factors.get(offset).unwrap_or(&0.0);
        }
    }
    Some(products.values().sum())
}

/// Returns the offset of the last of `keys` that is at most `key`, if all are ascending numbers.
fn find_lower_bound(
    keys: &CellRange,
    key: &Argument,
    read_range: RangeReader<'_>,
) -> Option<Position> {
    let key = key.read_value(read_range)??;
    let bounds = read_range(keys)?.into_iter().map(|cell| match (cell, key) {
        // A computed key may differ from a bound by its rounding error.
        ((offset, CellValue::Number(bound)), CellValue::Number(key))
            if bound == key || (bound - key).abs() > COMPARISON_MARGIN * key.abs().max(1.0) =>
        {
            Some((offset, bound, bound <= key))
        }
        _ => None,
    });
    let bounds = bounds.collect::<Option<Vec<_>>>()?;
    let is_ascending = bounds.is_sorted_by(|left, right| left.1 < right.1);
    Some(
        bounds
            .iter()
            .rfind(|bound| bound.2)
            .filter(|_| is_ascending)?
            .0,
    )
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
                _ => return None,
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
    if let Argument::Criterion(bound, accepted_orders) = *key {
        let matches = read_range(keys)?
            .into_iter()
            .map(|(offset, value)| match value {
                CellValue::Number(number)
                    if number == bound
                        || (number - bound).abs() > COMPARISON_MARGIN * bound.abs().max(1.0) =>
                {
                    Some(
                        accepted_orders[usize::from(number >= bound) + usize::from(number > bound)]
                            .then_some(offset),
                    )
                }
                CellValue::Label(_) | CellValue::EmptyText => Some(None),
                _ => None,
            });
        return Some(
            matches
                .collect::<Option<Vec<_>>>()?
                .into_iter()
                .flatten()
                .collect(),
        );
    }
    let (key, mut offsets) = (key.read_value(read_range)??, Vec::new());
    CellValue::EmptyText.matches_key(key)?;
    let keys = CellRange {
        sought_key: Some(key),
        ..keys.clone()
    };
    for (offset, value) in read_range(&keys)? {
        offsets.extend(value.matches_key(key)?.then_some(offset));
    }
    Some(offsets)
}

/// Returns the sum of the `amounts` for which each of `conditions`, a range and a key, matches.
fn sum_matches<'a>(
    amounts: &CellRange,
    conditions: impl Iterator<Item = [&'a Argument; 2]>,
    read_range: RangeReader<'_>,
) -> Option<f64> {
    let conditions = conditions.map(|condition| match condition {
        [Argument::Range(keys), key] if keys.get_size() == amounts.get_size() => Some((keys, key)),
        _ => None,
    });
    let conditions = conditions.map(|condition| {
        let (keys, key) = condition?;
        if matches!(key, Argument::Criterion(..)) {
            return Some((keys, key.clone()));
        }
        let key = key.read_value(read_range)??.into_criterion();
        CellValue::EmptyText.matches_key(key)?;
        Some((keys, Argument::Value(key)))
    });
    let conditions = conditions.collect::<Option<Vec<_>>>()?;
    // The search starts with a condition that has few matches, such as an ID, and not a currency.
    let mut attempts = (SEARCH_READ_COUNTS.into_iter())
        .flat_map(|max_read_count| (0..conditions.len()).map(move |index| (index, max_read_count)));
    let (first_index, mut offsets) = attempts.find_map(|(index, max_read_count)| {
        let (keys, key) = &conditions[index];
        let keys = CellRange {
            max_read_count,
            ..(*keys).clone()
        };
        Some((index, find_matches(&keys, key, read_range)?))
    })?;
    for (_, (keys, key)) in
        (conditions.iter().enumerate()).filter(|&(index, _)| index != first_index)
    {
        for offset in std::mem::take(&mut offsets) {
            let position = (keys.first.0 + offset.0, keys.first.1 + offset.1);
            let matches = find_matches(&keys.select_cells(position, position), key, read_range)?;
            offsets.extend((!matches.is_empty()).then_some(offset));
        }
    }
    let cells = Vec::from_iter(
        offsets
            .into_iter()
            .filter_map(|offset| amounts.select_cell(offset)),
    );
    Some(read_numbers(&cells, read_range)?.iter().sum())
}
