//! Evaluates the formulas that consist of `+ - * / ^ % &` and the functions of [`super::functions`] and
//! [`super::text_functions`].
//!
//! Any other formula has no value here, and neither has one on which spreadsheets may disagree.

use std::cell::Cell;

use super::formula::parse_reference;
use super::functions::{
    Argument, COMPARISON_MARGIN, CellRange, EvaluationError, RangeReader, apply_function,
};
use super::operand::{CellValue, FORMULA_ZERO};
use super::text_functions::{apply_text_function, is_text_function};
use super::tokens::{iter_tokens, unquote_sheet_name};
use crate::table::cell::is_any_of;

/// Spreadsheets allow 64 levels of functions.
const MAX_DEPTH: usize = 64;

/// The part of its largest operand that may remain of a difference, and that a spreadsheet may drop.
pub(super) const CANCELLATION_MARGIN: f64 = 1e-14;

/// Returns the value of `formula`, whose references must be resolved. It is NaN if the formula gives an error,
/// and 0 if it gives an empty cell.
pub(super) fn evaluate_formula(
    formula: &str,
    read_range: RangeReader<'_>,
) -> Result<CellValue, EvaluationError> {
    let tokens = Vec::from_iter(iter_tokens(formula).filter(|token| !token.trim().is_empty()));
    let empty_cell_count = &Cell::new(0);
    let max_operand = &Cell::new(0f64);
    let mut parser = Parser {
        tokens: &tokens,
        read_range: &mut |range| {
            let cells = read_range(range)?;
            let is_empty_cell = cells.is_empty() && range.first == range.last;
            empty_cell_count.set(empty_cell_count.get() + usize::from(is_empty_cell));
            for (_, value) in &cells {
                if let CellValue::Number(number) = value {
                    max_operand.set(max_operand.get().max(number.abs()));
                }
            }
            Some(cells)
        },
        max_operand,
        empty_cell_count,
        error: EvaluationError::Unsupported,
    };
    parser.take_token("=");
    let result = (parser.evaluate_comparison(0)).filter(|_| parser.tokens.is_empty());
    let value = result.and_then(|result| parser.read_scalar(&result));
    // Text is known only in part, so its functions are supported only where they give a value.
    let has_text_function = || {
        (tokens.windows(2))
            .any(|pair| pair[0] == "&" || pair[1] == "(" && is_text_function(pair[0]))
    };
    match value {
        None | Some(Some(CellValue::Unknown)) if has_text_function() => {
            Err(EvaluationError::Unsupported)
        }
        None => Err(parser.error),
        Some(Some(CellValue::Number(number))) if number.is_infinite() => {
            Err(EvaluationError::Indeterminate)
        }
        Some(value) => Ok(value.unwrap_or(CellValue::Number(0.0))),
    }
}

struct Parser<'a, 'b> {
    tokens: &'a [&'a str],
    read_range: RangeReader<'b>,
    /// How often a single cell has been read that is empty.
    empty_cell_count: &'b Cell<usize>,
    /// The largest absolute value of the cells that have been read.
    max_operand: &'b Cell<f64>,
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

    /// Returns the value of `argument`, which is `None` inside for an empty cell.
    fn read_scalar(&mut self, argument: &Argument) -> Option<Option<CellValue>> {
        if matches!(argument, Argument::Range(range) if range.first != range.last) {
            return None;
        }
        let value = argument.read_value(self.read_range);
        self.require_determinate(value)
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
        let operand = match (parse_range(self.tokens), self.tokens) {
            (Some((range, rest)), _) => {
                self.tokens = rest;
                Some(Argument::Range(range))
            }
            (None, ["+" | "-", ..]) => None,
            (None, ["(", ..] | [_, "(", ..]) => Some(self.evaluate_call(depth)?),
            _ => None,
        };
        if let Some(operand) = operand {
            if matches!(&operand, Argument::Range(range) if range.first != range.last) {
                return None;
            }
            let value = operand.read_number(self.read_range);
            let value = self.require_determinate(value)?;
            return Some(self.apply_percent_sign(value));
        }
        let value = match *self.tokens.split_off_first()? {
            "+" => self.evaluate_factor(depth)?,
            "-" => -self.evaluate_factor(depth)?,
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

    /// Evaluates one call, or one expression in parentheses.
    fn evaluate_call(&mut self, depth: usize) -> Option<Argument> {
        if self.take_token("(") {
            return (self.evaluate_comparison(depth)).filter(|_| self.take_token(")"));
        }
        let function = self.tokens.split_off(..2)?[0];
        let (arguments, empty_flags) = self.evaluate_arguments(depth, function)?;
        if is_text_function(function) {
            let value = apply_text_function(function, &arguments, self.read_range);
            return self.require_determinate(value.map(Argument::Value));
        }
        let mut result = apply_function(function, &arguments, self.read_range);
        // These functions ignore a reference to an empty cell, which `INDEX` or `IF` can return.
        if empty_flags.contains(&true)
            && is_any_of(&["min", "max", "average", "product", "and", "or"], function)
        {
            let others = (arguments.into_iter().zip(empty_flags))
                .filter_map(|(argument, may_be_empty)| (!may_be_empty).then_some(argument));
            if apply_function(function, &Vec::from_iter(others), self.read_range) != result {
                result = Err(EvaluationError::Indeterminate);
            }
        }
        result.inspect_err(|&error| self.error = error).ok()
    }

    /// Returns the arguments of `function`, and whether each may be a computed reference to an empty cell.
    fn evaluate_arguments(
        &mut self,
        depth: usize,
        function: &str,
    ) -> Option<(Vec<Argument>, Vec<bool>)> {
        let is_omission_zero = is_any_of(
            &["if", "iferror", "vlookup", "match", "round", "sum"],
            function,
        );
        let has_branches = is_any_of(&["if", "iferror"], function);
        // These functions tell an empty cell from 0.
        let takes_references = is_text_function(function)
            || is_any_of(
                &["vlookup", "_xlfn.xlookup", "match", "sumif", "sumifs"],
                function,
            );
        let (mut arguments, mut empty_flags) = (Vec::new(), Vec::new());
        loop {
            let (tokens, empty_cell_count) = (self.tokens, self.empty_cell_count.get());
            let (source, rest) = tokens.split_at(measure_argument(tokens));
            let is_call = is_one_call(source);
            // An omitted argument, as in `VLOOKUP(A2,C:D,2,)`, is 0.
            let argument = if source.is_empty() && !arguments.is_empty() && is_omission_zero {
                Some(Argument::from_number(0.0))
            } else {
                self.evaluate_argument(depth, is_call && !takes_references)
            };
            let argument = match argument {
                // The value of a branch matters only if it is taken.
                None if has_branches && self.error == EvaluationError::Indeterminate => {
                    (self.tokens, self.error) = (rest, EvaluationError::Unsupported);
                    Argument::Value(CellValue::Unknown)
                }
                argument => argument?,
            };
            empty_flags.push(
                matches!(argument, Argument::Value(CellValue::Number(0.0)))
                    && self.empty_cell_count.get() > empty_cell_count
                    && is_call,
            );
            arguments.push(argument);
            if !self.take_token(",") {
                return self.take_token(")").then_some((arguments, empty_flags));
            }
        }
    }

    /// Spreadsheets disagree on whether a call passes on a reference, so its cell becomes a value.
    fn evaluate_argument(&mut self, depth: usize, is_call: bool) -> Option<Argument> {
        let argument = self.evaluate_comparison(depth)?;
        if !(is_call && matches!(argument, Argument::Range(_))) {
            return Some(argument);
        }
        let value = (self.read_scalar(&argument)?).unwrap_or(CellValue::Number(0.0));
        let is_certain = !matches!(value, CellValue::Boolean(_));
        self.require_determinate(is_certain.then_some(Argument::Value(value)))
    }

    /// Returns one side of a comparison. Only an operand or a call without any operator can be text.
    fn evaluate_term(&mut self, depth: usize) -> Option<Argument> {
        // A leading `+` leaves text as it is.
        self.take_token("+");
        let is_term_end =
            |rest: &[&str]| matches!(rest, [] | ["," | ")" | "<" | ">" | "=" | "&", ..]);
        if let Some((operand, rest)) = parse_operand(self.tokens)
            && is_term_end(rest)
        {
            self.tokens = rest;
            return Some(operand);
        }
        match measure_call(self.tokens) {
            Some(token_count) if is_term_end(&self.tokens[token_count..]) => {
                self.evaluate_call(Some(depth + 1).filter(|&depth| depth <= MAX_DEPTH)?)
            }
            _ => self.evaluate_sum(depth).map(Argument::from_number),
        }
    }

    fn evaluate_concatenation(&mut self, depth: usize) -> Option<Argument> {
        let mut terms = vec![self.evaluate_term(depth)?];
        while self.take_token("&") {
            terms.push(self.evaluate_term(depth)?);
        }
        if terms.len() == 1 {
            return terms.pop();
        }
        let value = apply_text_function("CONCATENATE", &terms, self.read_range);
        let criterion = (value.and_then(CellValue::format_text)).and_then(|(text, is_trimmed)| {
            Argument::parse_criterion(&text).filter(|_| !is_trimmed)
        });
        self.require_determinate(criterion.or(value.map(Argument::Value)))
    }

    /// Returns a term, or 1 or 0 for a comparison of two.
    fn evaluate_comparison(&mut self, depth: usize) -> Option<Argument> {
        let left = self.evaluate_concatenation(depth)?;
        let [is_less, is_greater, is_equal] = ["<", ">", "="].map(|token| self.take_token(token));
        if !(is_less || is_greater || is_equal) {
            return Some(left);
        }
        let is_empty_test = matches!(self.tokens, ["\"\""] | ["\"\"", "," | ")", ..]);
        let right = self.evaluate_concatenation(depth)?;
        // The order of text depends on the locale.
        let is_text = |term: &Argument| {
            !matches!(
                term,
                Argument::Range(_) | Argument::Value(CellValue::Number(_))
            )
        };
        if is_less != is_greater && (is_text(&left) || is_text(&right)) {
            return None;
        }
        // A call may have turned an empty cell into 0.
        let may_be_empty = left == Argument::from_number(0.0);
        let (left, right) = (self.read_scalar(&left)?, self.read_scalar(&right)?);
        let numbers = [left, right].map(|value| match value {
            None => Some(0.0),
            Some(CellValue::Number(number)) => Some(number),
            Some(_) => None,
        });
        let is_true = match numbers {
            [Some(left), Some(right)] => (left == right
                || (left - right).abs()
                    > (COMPARISON_MARGIN * left.abs().max(1.0))
                        .max(CANCELLATION_MARGIN * self.max_operand.get()))
            .then_some(
                is_less && left < right || is_greater && left > right || is_equal && left == right,
            ),
            _ if is_less != is_greater
                || numbers.iter().flatten().any(|number| number.is_nan()) =>
            {
                None
            }
            _ if is_empty_test => match left {
                None => Some(is_equal),
                // Either may be spaces, or an empty result of a formula.
                Some(CellValue::EmptyText | CellValue::Unknown) => None,
                Some(CellValue::Number(zero)) if zero.to_bits() == FORMULA_ZERO.to_bits() => None,
                Some(_) => (!may_be_empty).then_some(!is_equal),
            },
            _ => right
                .and_then(|right| {
                    (left.unwrap_or(CellValue::EmptyText).matches_key(right))
                        .filter(|_| left.is_some() || matches!(right, CellValue::Label(_)))
                })
                .map(|is_match| is_match == is_equal),
        };
        self.require_determinate(is_true.map(|is_true| Argument::from_number(is_true.into())))
    }
}

/// Returns the number of `tokens` before the comma or the parenthesis that ends their first argument.
fn measure_argument(tokens: &[&str]) -> usize {
    let mut depth = 0usize;
    let end = tokens.iter().position(|token| {
        match *token {
            "," | ")" if depth == 0 => return true,
            "(" | "{" => depth += 1,
            ")" | "}" => depth = depth.saturating_sub(1),
            _ => {}
        }
        false
    });
    end.unwrap_or(tokens.len())
}

/// Returns the number of tokens of the call, or the expression in parentheses, that `tokens` start with.
fn measure_call(tokens: &[&str]) -> Option<usize> {
    let mut end = match tokens {
        ["(", ..] => 0,
        [name, "(", ..] if !matches!(*name, "+" | "-") => 1,
        _ => return None,
    };
    loop {
        end += 1 + measure_argument(&tokens[end + 1..]);
        if *tokens.get(end)? == ")" {
            return Some(end + 1);
        }
    }
}

/// Returns whether `tokens` are one call or one expression in parentheses.
fn is_one_call(tokens: &[&str]) -> bool {
    measure_call(tokens) == Some(tokens.len())
}

/// Returns the range, the text, the Boolean or the error that `tokens` start with, and the other tokens.
fn parse_operand<'a>(tokens: &'a [&'a str]) -> Option<(Argument, &'a [&'a str])> {
    if let Some((range, rest)) = parse_range(tokens) {
        return Some((Argument::Range(range), rest));
    }
    let (value, rest) = match tokens {
        [name @ ("FALSE" | "TRUE"), "(", ")", rest @ ..]
        | [name @ ("FALSE" | "TRUE"), rest @ ..] => (CellValue::Boolean(*name == "TRUE"), rest),
        ["NA", "(", ")", rest @ ..] => (CellValue::Number(f64::NAN), rest),
        [text, rest @ ..] if text.starts_with('"') => {
            let text = &text[1..].strip_suffix('"')?.replace("\"\"", "\"");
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
            sought_key: None,
            max_read_count: usize::MAX,
        },
        rest,
    ))
}
