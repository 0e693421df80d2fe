//! Compares the saved value of a formula with the result of its saved operands. They differ if a program has
//! edited an operand without calculating. Only plain arithmetic is computed, and no result is used as an amount.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::package::SheetEntry;
use super::references::{FormulaResolver, Position, parse_range};
use super::sheet::{Origin, SheetCell};
use super::tokens::iter_tokens;
use crate::error::FileErrorKind;

/// A longer formula is not computed, which bounds the depth of the recursion.
const MAX_TOKEN_COUNT: usize = 256;

/// Spreadsheets differ by less than this share of the largest intermediate value.
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// Returns the column index of a cell whose saved value contradicts its operands: the one at
/// `position`, or a cell of the same row that it reads. `first_numbers` are those of the first rows.
pub(super) fn find_outdated_cell(
    resolver: &mut FormulaResolver<'_>,
    sheet: &SheetEntry,
    (cells, first_numbers): (&[SheetCell<'_>], &HashMap<Position, f64>),
    (column_index, line): Position,
) -> Result<Option<usize>, FileErrorKind> {
    let mut unread = BTreeMap::from_iter(
        (cells.iter().filter(|cell| cell.formula.is_some())).map(|cell| (cell.column_index, cell)),
    );
    let mut pending = Vec::from_iter(unread.remove(&column_index));
    while let Some(cell) = pending.pop() {
        let Some((formula, saved)) = cell.formula.as_ref().zip(cell.get_number()) else {
            continue;
        };
        let text = resolver.resolve_formula(formula, sheet, (cell.column_index, line))?;
        let tokens = iter_tokens(text.trim_start_matches('=')).filter(|token| *token != " ");
        let tokens = Vec::from_iter(tokens.take(MAX_TOKEN_COUNT + 1));
        let mut evaluator = Evaluator {
            tokens: &tokens,
            cells,
            first_numbers,
            line,
            operand_indices: Vec::new(),
            empty_cell_count: 0,
            magnitude: saved.abs(),
        };
        let result = (tokens.len() <= MAX_TOKEN_COUNT).then(|| evaluator.evaluate_sum());
        if let Some(result) = result.flatten()
            && evaluator.tokens.is_empty()
            && !evaluator.operand_indices.is_empty()
            && (result - saved).abs()
                > get_rounding_error(saved) + RELATIVE_TOLERANCE * evaluator.magnitude
        {
            return Ok(Some(cell.column_index));
        }
        pending.extend((evaluator.operand_indices.iter()).filter_map(|index| unread.remove(index)));
    }
    Ok(None)
}

/// Returns half of the last decimal place of `saved`, since a workbook can save values as it displays them.
fn get_rounding_error(saved: f64) -> f64 {
    let place_count = (saved.to_string().split_once('.')).map_or(0, |(_, places)| places.len());
    0.5 * 0.1f64.powi(place_count as i32)
}

/// Each method returns `None` for a formula that it cannot compute.
struct Evaluator<'a> {
    tokens: &'a [&'a str],
    cells: &'a [SheetCell<'a>],
    first_numbers: &'a HashMap<Position, f64>,
    line: usize,
    /// The columns of the numbers of this row that the formula has read.
    operand_indices: Vec<usize>,
    /// The number of empty cells that the formula has read as 0.
    empty_cell_count: usize,
    /// The largest absolute value so far.
    magnitude: f64,
}

impl Evaluator<'_> {
    fn take_token(&mut self, expected: &str) -> bool {
        let is_next = self.tokens.first() == Some(&expected);
        self.tokens = &self.tokens[usize::from(is_next)..];
        is_next
    }

    fn evaluate_sum(&mut self) -> Option<f64> {
        let mut sum = self.evaluate_product()?;
        loop {
            self.magnitude = self.magnitude.max(sum.abs());
            if self.take_token("+") {
                sum += self.evaluate_product()?;
            } else if self.take_token("-") {
                sum -= self.evaluate_product()?;
            } else {
                return Some(sum).filter(|sum| sum.is_finite());
            }
        }
    }

    fn evaluate_product(&mut self) -> Option<f64> {
        let mut product = self.evaluate_factor()?;
        loop {
            if self.take_token("*") {
                product *= self.evaluate_factor()?;
            } else if self.take_token("/") {
                product /= self.evaluate_factor()?;
            } else {
                return Some(product);
            }
        }
    }

    fn evaluate_factor(&mut self) -> Option<f64> {
        let value = match *self.tokens {
            [sign @ ("+" | "-"), ref rest @ ..] => {
                self.tokens = rest;
                self.evaluate_factor()? * if sign == "-" { -1.0 } else { 1.0 }
            }
            ["(", ref rest @ ..] => {
                self.tokens = rest;
                self.evaluate_sum().filter(|_| self.take_token(")"))?
            }
            [function, "(", ref rest @ ..] => {
                self.tokens = rest;
                self.evaluate_call(function)?
            }
            [number, ref rest @ ..] if number.starts_with(|first: char| first.is_ascii_digit()) => {
                self.tokens = rest;
                number.parse().ok()?
            }
            [_, ":", ..] => return None,
            _ => {
                let number = self.read_numbers()?.first().copied();
                self.empty_cell_count += usize::from(number.is_none());
                number.unwrap_or(0.0)
            }
        };
        Some(if self.take_token("%") {
            value / 100.0
        } else {
            value
        })
    }

    fn evaluate_call(&mut self, function: &str) -> Option<f64> {
        let function = function.to_ascii_uppercase();
        let mut values = Vec::new();
        loop {
            match self.tokens {
                // These functions omit an empty cell, which is 0 elsewhere.
                [first, ":" | "," | ")", ..]
                    if matches!(&*function, "SUM" | "MIN" | "MAX")
                        && !first.starts_with(|first: char| first.is_ascii_digit()) =>
                {
                    values.extend(self.read_numbers()?)
                }
                _ => {
                    let counts = (self.empty_cell_count, self.operand_indices.len());
                    values.push(self.evaluate_sum()?);
                    // Spreadsheets differ on whether `(E3)` and `+E3` are references or the number 0.
                    if matches!(&*function, "MIN" | "MAX")
                        && self.empty_cell_count > counts.0
                        && self.operand_indices.len() == counts.1
                    {
                        return None;
                    }
                }
            }
            if !self.take_token(",") {
                break;
            }
        }
        self.take_token(")").then_some(())?;
        match (&*function, &values[..]) {
            ("SUM", _) => Some(values.iter().sum()),
            ("MIN", _) => values.into_iter().reduce(f64::min),
            ("MAX", _) => values.into_iter().reduce(f64::max),
            ("ABS", [value]) => Some(value.abs()),
            ("ROUND", &[value, place_count]) => {
                let factor = 10f64.powi(place_count as i32);
                let scaled = value * factor;
                // Spreadsheets differ on a value that is a half apart from its noise.
                let distance = (scaled.fract().abs() - 0.5).abs();
                (distance > 1e-12 * self.magnitude * factor).then(|| scaled.round() / factor)
            }
            _ => None,
        }
    }

    /// Returns the numbers of the next range, which is within this row or one cell of the first rows.
    fn read_numbers(&mut self) -> Option<Vec<f64>> {
        let (range, rest) =
            parse_range(self.tokens).filter(|(range, _)| !range.is_in_other_sheet)?;
        self.tokens = rest;
        if [range.first.1, range.last.1] != [self.line; 2] {
            let number =
                (self.first_numbers.get(&range.first)).filter(|_| range.first == range.last);
            return Some(vec![*number?]);
        }
        let [start, end] = [range.first.0, range.last.0 + 1]
            .map(|index| (self.cells).partition_point(|cell| cell.column_index < index));
        let cells = Some(&self.cells[start..end]).filter(|cells| cells.len() <= MAX_TOKEN_COUNT)?;
        (self.operand_indices).extend(cells.iter().map(|cell| cell.column_index));
        // The 0 of another formula may be a library's placeholder.
        let get_operand = |cell: &SheetCell| {
            cell.get_number()
                .filter(|_| cell.origin != Origin::ZeroFormula)
        };
        let numbers: Vec<f64> = cells.iter().map(get_operand).collect::<Option<_>>()?;
        self.magnitude =
            (numbers.iter()).fold(self.magnitude, |largest, number| largest.max(number.abs()));
        Some(numbers)
    }
}
