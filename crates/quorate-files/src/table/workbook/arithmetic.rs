//! Evaluates the formulas that consist of `+ - * / ^ %` and the functions of [`super::functions`].
//!
//! Any other formula has no value here, and neither has one on which spreadsheets may disagree.

use std::cell::Cell;

use super::formula::parse_reference;
use super::functions::{
    Argument, COMPARISON_MARGIN, CellRange, EvaluationError, RangeReader, apply_function,
};
use super::operand::CellValue;
use super::tokens::{iter_tokens, unquote_sheet_name};
use crate::table::cell::is_any_of;

/// Spreadsheets allow 64 levels of functions.
const MAX_DEPTH: usize = 64;

/// Returns the value of `formula`, whose references must be resolved. It is NaN if the formula gives an error.
pub(super) fn evaluate_formula(
    formula: &str,
    read_range: RangeReader<'_>,
) -> Result<f64, EvaluationError> {
    let tokens = Vec::from_iter(iter_tokens(formula).filter(|token| !token.trim().is_empty()));
    let empty_cell_count = &Cell::new(0);
    let mut parser = Parser {
        tokens: &tokens,
        read_range: &mut |range| {
            let cells = read_range(range)?;
            let is_empty_cell = cells.is_empty() && range.first == range.last;
            empty_cell_count.set(empty_cell_count.get() + usize::from(is_empty_cell));
            Some(cells)
        },
        empty_cell_count,
        error: EvaluationError::Unsupported,
    };
    parser.take_token("=");
    let value = parser.evaluate_sum(0).filter(|_| parser.tokens.is_empty());
    (Some(value.ok_or(parser.error)?).filter(|value| !value.is_infinite()))
        .ok_or(EvaluationError::Indeterminate)
}

struct Parser<'a, 'b> {
    tokens: &'a [&'a str],
    read_range: RangeReader<'b>,
    /// How often a single cell has been read that is empty.
    empty_cell_count: &'b Cell<usize>,
    /// The cause, once a method has returned `None`.
    error: EvaluationError,
}

impl Parser<'_, '_> {
    fn take_token(&mut self, token: &str) -> bool {
        self.tokens.first() == Some(&token) && self.tokens.split_off_first().is_some()
    }

    /// Returns `value`, which only its operands can have made `None`.
    fn require_determinate<T>(&mut self, value: Option<T>) -> Option<T> {
        if value.is_none() {
            self.error = EvaluationError::Indeterminate;
        }
        value
    }

    fn evaluate_sum(&mut self, depth: usize) -> Option<f64> {
        let mut value = self.evaluate_product(depth)?;
        loop {
            if self.take_token("+") {
                value += self.evaluate_product(depth)?;
            } else if self.take_token("-") {
                value -= self.evaluate_product(depth)?;
            } else {
                return Some(value);
            }
        }
    }

    fn evaluate_product(&mut self, depth: usize) -> Option<f64> {
        let mut value = self.evaluate_power(depth)?;
        loop {
            if self.take_token("*") {
                value *= self.evaluate_power(depth)?;
            } else if self.take_token("/") {
                // NaN stands for the error of a division by zero.
                let divisor = self.evaluate_power(depth)?;
                value /= if divisor == 0.0 { f64::NAN } else { divisor };
            } else {
                return Some(value);
            }
        }
    }

    /// As in spreadsheets, `-2^2` is 4 and `2^3^2` is 64.
    fn evaluate_power(&mut self, depth: usize) -> Option<f64> {
        let mut value = self.evaluate_factor(depth)?;
        while self.take_token("^") {
            let exponent = self.evaluate_factor(depth)?;
            let is_defined =
                exponent.is_finite() && (value > 0.0 || value < 0.0 && exponent.fract() == 0.0);
            value = self.require_determinate(is_defined.then(|| value.powf(exponent)))?;
        }
        Some(value)
    }

    fn evaluate_factor(&mut self, depth: usize) -> Option<f64> {
        let depth = Some(depth + 1).filter(|&depth| depth <= MAX_DEPTH)?;
        if let Some((range, rest)) = parse_range(self.tokens) {
            self.tokens = rest;
            let cell = Argument::Range(Some(range).filter(|range| range.first == range.last)?);
            let value = cell.read_number(self.read_range);
            let value = self.require_determinate(value)?;
            return Some(self.apply_percent_sign(value));
        }
        let value = match *self.tokens.split_off_first()? {
            "+" => self.evaluate_factor(depth)?,
            "-" => -self.evaluate_factor(depth)?,
            "(" => match self.take_text_comparison() {
                Some(is_true) => self.require_determinate(is_true).map(f64::from),
                None => self.evaluate_comparison(depth),
            }
            .filter(|_| self.take_token(")"))?,
            function if self.take_token("(") => {
                let is_omission_zero = is_any_of(
                    &["if", "iferror", "vlookup", "match", "round", "sum"],
                    function,
                );
                let (arguments, empty_flags) = self.evaluate_arguments(depth, is_omission_zero)?;
                let mut value = apply_function(function, &arguments, self.read_range);
                // These functions ignore a reference to an empty cell, which `INDEX` or `IF` can return.
                if empty_flags.contains(&true)
                    && is_any_of(&["min", "max", "average", "product", "and", "or"], function)
                {
                    let others = (arguments.into_iter().zip(empty_flags))
                        .filter_map(|(argument, may_be_empty)| (!may_be_empty).then_some(argument));
                    if apply_function(function, &Vec::from_iter(others), self.read_range) != value {
                        value = Err(EvaluationError::Indeterminate);
                    }
                }
                self.error = value.err().unwrap_or(self.error);
                value.ok()?
            }
            number if number.starts_with(char::is_alphabetic) => return None,
            // The sign of an exponent is a token of its own.
            mantissa if mantissa.ends_with(['E', 'e']) => {
                let exponent = self.tokens.split_off(..2)?.concat();
                format!("{mantissa}{exponent}").parse().ok()?
            }
            number => number.parse().ok()?,
        };
        Some(self.apply_percent_sign(value))
    }

    fn apply_percent_sign(&mut self, value: f64) -> f64 {
        if self.take_token("%") {
            value / 100.0
        } else {
            value
        }
    }

    /// Returns the arguments, and whether each may be a computed reference to an empty cell.
    fn evaluate_arguments(
        &mut self,
        depth: usize,
        is_omission_zero: bool,
    ) -> Option<(Vec<Argument>, Vec<bool>)> {
        let (mut arguments, mut empty_flags) = (Vec::new(), Vec::new());
        loop {
            let (tokens, empty_cell_count) = (self.tokens, self.empty_cell_count.get());
            let argument = match self.take_text_comparison() {
                Some(is_true) => {
                    Argument::Value(CellValue::Number(self.require_determinate(is_true)?.into()))
                }
                // An omitted argument, as in `VLOOKUP(A2,C:D,2,)`, is 0.
                None if !arguments.is_empty()
                    && matches!(self.tokens, ["," | ")", ..])
                    && is_omission_zero =>
                {
                    Argument::Value(CellValue::Number(0.0))
                }
                None => match parse_operand(self.tokens) {
                    Some((argument, rest @ ["," | ")", ..])) => {
                        self.tokens = rest;
                        argument
                    }
                    _ => Argument::Value(CellValue::Number(self.evaluate_comparison(depth)?)),
                },
            };
            empty_flags.push(
                matches!(argument, Argument::Value(CellValue::Number(0.0)))
                    && self.empty_cell_count.get() > empty_cell_count
                    && is_one_call(&tokens[..tokens.len() - self.tokens.len()]),
            );
            arguments.push(argument);
            if !self.take_token(",") {
                return self.take_token(")").then_some((arguments, empty_flags));
            }
        }
    }

    /// Takes an argument like `C2="USD"` that compares a label. Returns whether it holds, if that is certain.
    fn take_text_comparison(&mut self) -> Option<Option<bool>> {
        let (left, is_equal, rest) = match parse_operand(self.tokens)? {
            (left, ["=", rest @ ..]) => (left, true, rest),
            (left, ["<", ">", rest @ ..]) => (left, false, rest),
            _ => return None,
        };
        if let ["\"\"", rest @ ..] = rest
            && let ["," | ")", ..] = rest
        {
            let is_empty = match left.read_value(self.read_range)? {
                None => Some(true),
                // Either may be spaces, or an empty result of a formula.
                Some(CellValue::EmptyText | CellValue::Unknown) => None,
                Some(CellValue::Number(number)) if number.is_nan() => None,
                Some(_) => Some(false),
            };
            self.tokens = rest;
            return Some(is_empty.map(|is_empty| is_empty == is_equal));
        }
        let (right, rest @ ["," | ")", ..]) = parse_operand(rest)? else {
            return None;
        };
        let [left, right] = [left, right].map(|operand| operand.read_value(self.read_range));
        let (left, right) = (left?, right?);
        let is_number = |value| matches!(value, None | Some(CellValue::Number(_)));
        if is_number(left) && is_number(right) {
            return None;
        }
        self.tokens = rest;
        let is_match = right.and_then(|right| {
            left.unwrap_or(CellValue::EmptyText)
                .matches_key(right)
                .filter(|_| left.is_some() || matches!(right, CellValue::Label(_)))
        });
        Some(is_match.map(|is_match| is_match == is_equal))
    }

    /// Returns a sum, or 1 or 0 for a comparison of two.
    fn evaluate_comparison(&mut self, depth: usize) -> Option<f64> {
        let left = self.evaluate_sum(depth)?;
        let [is_less, is_greater, is_equal] = ["<", ">", "="].map(|token| self.take_token(token));
        if !(is_less || is_greater || is_equal) {
            return Some(left);
        }
        let right = self.evaluate_sum(depth)?;
        let is_true =
            is_less && left < right || is_greater && left > right || is_equal && left == right;
        let is_certain =
            left == right || (left - right).abs() > COMPARISON_MARGIN * left.abs().max(1.0);
        self.require_determinate(is_certain.then_some(f64::from(is_true)))
    }
}

/// Returns whether `tokens` are one call or one expression in parentheses.
fn is_one_call(tokens: &[&str]) -> bool {
    let (["(", inner @ .., ")"] | [_, "(", inner @ .., ")"]) = tokens else {
        return false;
    };
    let final_depth = inner.iter().try_fold(0usize, |depth, token| match *token {
        "(" => Some(depth + 1),
        ")" => depth.checked_sub(1),
        _ => Some(depth),
    });
    final_depth == Some(0)
}

/// Returns the range, the text or the Boolean that `tokens` start with, and the other tokens.
fn parse_operand<'a>(tokens: &'a [&'a str]) -> Option<(Argument, &'a [&'a str])> {
    if let Some((range, rest)) = parse_range(tokens) {
        return Some((Argument::Range(range), rest));
    }
    let (value, rest) = match tokens {
        [name @ ("FALSE" | "TRUE"), "(", ")", rest @ ..]
        | [name @ ("FALSE" | "TRUE"), rest @ ..] => (CellValue::Boolean(*name == "TRUE"), rest),
        [text, rest @ ..] if text.starts_with('"') => {
            let text = text.trim_matches('"');
            if let Some(criterion) = Argument::parse_criterion(text) {
                return Some((criterion, rest));
            }
            (CellValue::from_text(text, false), rest)
        }
        _ => return None,
    };
    Some((Argument::Value(value), rest))
}

/// Returns the range that `tokens` start with, and the other tokens.
pub(super) fn parse_range<'a>(tokens: &'a [&'a str]) -> Option<(CellRange, &'a [&'a str])> {
    let (sheet_name, tokens) = match tokens {
        [name, "!", rest @ ..] => (Some(unquote_sheet_name(name)), rest),
        _ => (None, tokens),
    };
    let (mut first, last, rest) = match tokens {
        [_, "(", ..] => return None,
        [first, ":", last, rest @ ..] => (parse_reference(first)?, parse_reference(last)?, rest),
        [cell, rest @ ..] => {
            let cell = parse_reference(cell).filter(|&(_, line)| line != usize::MAX)?;
            (cell, cell, rest)
        }
        [] => return None,
    };
    if first.1 == usize::MAX {
        first.1 = 1;
    }
    (first.0 <= last.0 && first.1 <= last.1).then_some((
        CellRange {
            sheet_name,
            first,
            last,
        },
        rest,
    ))
}
