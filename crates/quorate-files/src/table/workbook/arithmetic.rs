//! Evaluates the formulas that consist of `+ - * / %` and the functions of [`super::functions`].
//!
//! Any other formula has no value here, and neither has one on which spreadsheets may disagree.

use super::formula::parse_reference;
use super::functions::{Argument, CellRange, CellValue, RangeReader, apply_function};
use super::tokens::{iter_tokens, unquote_sheet_name};

/// Spreadsheets allow 64 levels of functions.
const MAX_DEPTH: usize = 64;

/// Numbers whose relative difference is below this may compare as equal.
const COMPARISON_MARGIN: f64 = 1e-9;

/// Returns the value of `formula`, whose references must be resolved.
pub(super) fn evaluate_formula(formula: &str, read_range: RangeReader<'_>) -> Option<f64> {
    let tokens = Vec::from_iter(iter_tokens(formula).filter(|token| !token.trim().is_empty()));
    let mut parser = Parser {
        tokens: &tokens,
        read_range,
    };
    parser.take_token("=");
    let value = parser.evaluate_sum(0)?;
    (parser.tokens.is_empty() && value.is_finite()).then_some(value)
}

struct Parser<'a, 'b> {
    tokens: &'a [&'a str],
    read_range: RangeReader<'b>,
}

impl Parser<'_, '_> {
    fn take_token(&mut self, token: &str) -> bool {
        self.tokens.first() == Some(&token) && self.tokens.split_off_first().is_some()
    }

    fn evaluate_sum(&mut self, depth: usize) -> Option<f64> {
        let mut value = self.evaluate_product(depth)?;
        // A factor takes its own sign.
        while matches!(self.tokens.first(), Some(&("+" | "-"))) {
            value += self.evaluate_product(depth)?;
        }
        Some(value)
    }

    fn evaluate_product(&mut self, depth: usize) -> Option<f64> {
        let mut value = self.evaluate_factor(depth)?;
        loop {
            if self.take_token("*") {
                value *= self.evaluate_factor(depth)?;
            } else if self.take_token("/") {
                // NaN stands for the error of a division by zero.
                let divisor = self.evaluate_factor(depth)?;
                value /= if divisor == 0.0 { f64::NAN } else { divisor };
            } else {
                return Some(value);
            }
        }
    }

    fn evaluate_factor(&mut self, depth: usize) -> Option<f64> {
        let depth = Some(depth + 1).filter(|&depth| depth <= MAX_DEPTH)?;
        if let Some((range, rest)) = parse_range(self.tokens) {
            self.tokens = rest;
            return Argument::Range(range).read_number(self.read_range);
        }
        let value = match *self.tokens.split_off_first()? {
            "+" => self.evaluate_factor(depth)?,
            "-" => -self.evaluate_factor(depth)?,
            "(" => self.evaluate_sum(depth).filter(|_| self.take_token(")"))?,
            function if self.take_token("(") => {
                let arguments = self.evaluate_arguments(depth)?;
                apply_function(function, &arguments, self.read_range)?
            }
            number if number.starts_with(char::is_alphabetic) => return None,
            number => number.parse().ok()?,
        };
        Some(if self.take_token("%") {
            value / 100.0
        } else {
            value
        })
    }

    fn evaluate_arguments(&mut self, depth: usize) -> Option<Vec<Argument>> {
        let mut arguments = Vec::new();
        loop {
            let argument;
            (argument, self.tokens) = match (parse_range(self.tokens), self.tokens) {
                (Some((range, rest @ ["," | ")", ..])), _) => (Argument::Range(range), rest),
                (_, ["FALSE", rest @ ..]) => (Argument::Value(CellValue::Number(0.0)), rest),
                (_, [token, rest @ ..]) if token.starts_with('"') => (
                    Argument::Value(CellValue::from_text(token.trim_matches('"'))),
                    rest,
                ),
                _ => (
                    Argument::Value(CellValue::Number(self.evaluate_comparison(depth)?)),
                    self.tokens,
                ),
            };
            arguments.push(argument);
            if !self.take_token(",") {
                return self.take_token(")").then_some(arguments);
            }
        }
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
        (left == right || (left - right).abs() > COMPARISON_MARGIN * left.abs().max(1.0))
            .then_some(f64::from(is_true))
    }
}

/// Returns the range that `tokens` start with, and the other tokens.
fn parse_range<'a>(tokens: &'a [&'a str]) -> Option<(CellRange, &'a [&'a str])> {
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
