//! The spreadsheet functions with which banks usually build an ID or test a cell.

use super::functions::{Argument, RangeReader};
use super::operand::CellValue;
use crate::table::cell::is_any_of;

const FUNCTION_NAMES: &[&str] = &[
    "concatenate",
    "_xlfn.concat",
    "trim",
    "upper",
    "lower",
    "left",
    "right",
    "mid",
    "text",
    "isblank",
    "isnumber",
    "iserror",
    "isna",
    "not",
];

pub(super) fn is_text_function(name: &str) -> bool {
    is_any_of(FUNCTION_NAMES, name)
}

/// Returns the value of the function `name`, if all spreadsheets agree on it.
pub(super) fn apply_text_function(
    name: &str,
    arguments: &[Argument],
    read_range: RangeReader<'_>,
) -> Option<CellValue> {
    let values = (arguments.iter()).map(|argument| argument.read_value(read_range));
    let values = values.collect::<Option<Vec<_>>>()?;
    let name = name.to_ascii_uppercase();
    if name.starts_with("IS") || name == "NOT" {
        return test_value(&name, arguments, &values)
            .map(|is_true| CellValue::Number(is_true.into()));
    }
    let format_argument = |index: usize| match (&arguments[index], values[index]) {
        (_, None) => Some((String::new(), false)),
        // A computed 0 or 1 may stand for an empty cell or a Boolean.
        (Argument::Value(_), Some(CellValue::Number(0.0 | 1.0))) => None,
        (_, Some(value)) => value.format_text(),
    };
    let (mut text, mut is_trimmed) = format_argument(0)?;
    let counts = (values[1..].iter()).map(|value| match value {
        Some(CellValue::Number(count @ 0.0..)) if count.fract() == 0.0 => Some(*count as usize),
        _ => None,
    });
    // Spreadsheets disagree on the length of a character that UTF-16 writes as two.
    let is_exact = !is_trimmed && text.chars().all(|character| character.len_utf16() == 1);
    text = match (&*name, counts.collect::<Option<Vec<_>>>().as_deref()) {
        ("CONCATENATE" | "_XLFN.CONCAT", _) => {
            for index in 1..arguments.len() {
                let (part, is_part_trimmed) = format_argument(index)?;
                text += &part;
                is_trimmed |= is_part_trimmed;
            }
            text
        }
        ("TRIM", Some([])) => {
            Vec::from_iter(text.split(' ').filter(|word| !word.is_empty())).join(" ")
        }
        ("UPPER", Some([])) if text.is_ascii() => text.to_ascii_uppercase(),
        ("LOWER", Some([])) if text.is_ascii() => text.to_ascii_lowercase(),
        ("LEFT" | "RIGHT", Some(counts @ ([] | [_]))) if is_exact => {
            let count = *counts.first().unwrap_or(&1);
            let start = if name == "LEFT" {
                0
            } else {
                text.chars().count().saturating_sub(count)
            };
            text.chars().skip(start).take(count).collect()
        }
        ("MID", Some(&[start, count])) if is_exact && start > 0 => {
            text.chars().skip(start - 1).take(count).collect()
        }
        ("TEXT", _) => match values[..] {
            [
                Some(CellValue::Number(0.0..)),
                Some(CellValue::Digits(0.0, _)),
            ] => {
                let width = format_argument(1)?.0.len();
                format!("{text:0>width$}")
            }
            _ => return None,
        },
        _ => return None,
    };
    Some(CellValue::from_text(&text, is_trimmed))
}

fn test_value(name: &str, arguments: &[Argument], values: &[Option<CellValue>]) -> Option<bool> {
    let ([argument], &[value]) = (arguments, values) else {
        return None;
    };
    let is_computed = matches!(argument, Argument::Value(_));
    match (name, value) {
        (_, Some(CellValue::Unknown)) => None,
        ("ISERROR" | "ISNUMBER", Some(CellValue::Number(error))) if error.is_nan() => {
            Some(name == "ISERROR")
        }
        // The evaluator has one value for all errors.
        (_, Some(CellValue::Number(number))) if !number.is_finite() => None,
        ("ISERROR" | "ISNA", _) => Some(false),
        ("NOT", Some(CellValue::Number(number))) => Some(number == 0.0),
        ("NOT", Some(CellValue::Boolean(value))) => Some(!value),
        // These may stand for an empty cell, a Boolean or a date.
        ("ISBLANK", Some(CellValue::Number(0.0) | CellValue::EmptyText)) => None,
        ("ISNUMBER", Some(CellValue::Number(number @ (0.0 | 1.0))))
            if is_computed || number.is_sign_negative() =>
        {
            None
        }
        ("ISNUMBER", Some(CellValue::Boolean(_) | CellValue::Numeral(_))) => None,
        ("ISBLANK", _) => Some(value.is_none()),
        ("ISNUMBER", _) => Some(matches!(value, Some(CellValue::Number(_)))),
        _ => None,
    }
}
