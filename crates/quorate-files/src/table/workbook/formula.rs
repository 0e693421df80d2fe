//! Finds the formulas that read other cells of their own column, as a subtotal does.

use super::tokens::iter_tokens;

/// How a formula depends on its own column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aggregation {
    /// One call of `SUBTOTAL` or `AGGREGATE`, which spreadsheets omit from their own totals.
    Subtotal,
    /// One call of `SUM`, or a total over a table that the workbook does not define.
    Sum,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ColumnDependency {
    pub(super) aggregation: Aggregation,
    /// The last line of the column that the formula reads.
    pub(super) last_line: usize,
}

/// Parses a reference like `$B$7` into the column index and the line. `B` has the line `usize::MAX`.
pub(super) fn parse_reference(text: &str) -> Option<(usize, usize)> {
    let text = text.strip_prefix('$').unwrap_or(text);
    let (letters, digits) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    if !(1..=3).contains(&letters.len()) {
        return None;
    }
    let column_number = (letters.bytes()).fold(0, |number, letter| {
        26 * number + usize::from(letter.to_ascii_uppercase() - b'A') + 1
    });
    let line = match digits.strip_prefix('$').unwrap_or(digits) {
        "" => usize::MAX,
        digits => digits.parse().ok()?,
    };
    Some((column_number - 1, line))
}

/// Parses a range like `B7:C9` into its first and last cell.
pub(super) fn parse_corners(text: &str) -> Option<((usize, usize), (usize, usize))> {
    let (first, last) = text.split_once(':')?;
    parse_reference(first).zip(parse_reference(last))
}

/// Returns how `formula`, which is in the column at `column_index`, reads that column.
pub(super) fn find_column_dependency(
    formula: &str,
    column_index: usize,
) -> Option<ColumnDependency> {
    let formula = formula.trim_start_matches(['=', '+', ' ']).trim_end();
    if let Some((function, arguments)) = formula
        .strip_suffix(')')
        .and_then(|call| call.split_once('('))
        && let Some(dependency) = classify_call(function, arguments, column_index)
    {
        return Some(dependency);
    }
    // These functions compute a reference, which is in this sheet unless the formula names another.
    let is_computed = |token: &str| {
        ["OFFSET", "INDIRECT"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(token))
    };
    if !formula.contains('!') && iter_tokens(formula).any(is_computed) {
        return Some(ColumnDependency {
            aggregation: Aggregation::Other,
            last_line: usize::MAX,
        });
    }
    // Quotes enclose text and the names of sheets, and brackets the names of a table's columns.
    let mut closing_delimiter = None;
    let operands = formula.split(|character: char| {
        match (closing_delimiter, character) {
            (Some(delimiter), _) if delimiter == character => closing_delimiter = None,
            (None, '"' | '\'') => closing_delimiter = Some(character),
            (None, '[') => closing_delimiter = Some(']'),
            _ => {}
        }
        closing_delimiter.is_some() || !(character.is_alphanumeric() || "$:!_.".contains(character))
    });
    let last_line = operands
        .filter_map(|operand| find_last_line(operand, column_index))
        .max()?;
    Some(ColumnDependency {
        aggregation: Aggregation::Other,
        last_line,
    })
}

/// Returns whether `formula` is like `C2+C3`, with several cells of the column at `column_index`.
pub(super) fn is_column_addition(formula: &str, column_index: usize) -> bool {
    let mut operands = formula.trim_start_matches(['=', '+', ' ']).split('+');
    operands.clone().count() > 1
        && operands.all(|operand| find_last_line(operand.trim(), column_index).is_some())
}

/// Recognizes a call that totals nothing but ranges of the column at `column_index`.
fn classify_call(function: &str, arguments: &str, column_index: usize) -> Option<ColumnDependency> {
    let (aggregation, option_count) = match function.to_ascii_uppercase().as_str() {
        "SUM" => (Aggregation::Sum, 0),
        "SUBTOTAL" => (Aggregation::Subtotal, 1),
        "AGGREGATE" | "_XLFN.AGGREGATE" => (Aggregation::Subtotal, 2),
        _ => return None,
    };
    let ranges = arguments
        .splitn(option_count + 1, ',')
        .nth(option_count)?
        .trim();
    if let Some((table, column)) = ranges
        .strip_suffix(']')
        .and_then(|range| range.split_once('['))
    {
        let aggregation = if table.is_empty() {
            aggregation
        } else {
            Aggregation::Sum
        };
        let is_whole_column = !column.contains(['[', '@']) && !table.contains(['(', ',', '!']);
        return is_whole_column.then_some(ColumnDependency {
            aggregation,
            last_line: usize::MAX,
        });
    }
    let mut last_lines = ranges
        .split(',')
        .map(|range| find_last_line(range.trim(), column_index));
    let last_line = last_lines.try_fold(0, |maximum, line| Some(line?.max(maximum)))?;
    Some(ColumnDependency {
        aggregation,
        last_line,
    })
}

/// Returns the last line of `operand`, if it is a cell or a range of this sheet in the column.
fn find_last_line(operand: &str, column_index: usize) -> Option<usize> {
    let (first, last) = match operand.split_once(':') {
        Some((first, last)) => (parse_reference(first)?, parse_reference(last)?),
        None => parse_reference(operand)
            .filter(|&(_, line)| line != usize::MAX)
            .map(|cell| (cell, cell))?,
    };
    (first.0..=last.0).contains(&column_index).then_some(last.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_references_to_the_own_column_are_dependencies() {
        for (formula, expected) in [
            ("SUBTOTAL(9,C2:C3)", Some(Aggregation::Subtotal)),
            ("SUBTOTAL(109,[exposure])", Some(Aggregation::Subtotal)),
            ("SUBTOTAL(109,Table1[exposure])", Some(Aggregation::Sum)),
            ("sum($C$2:$C$3, C5)", Some(Aggregation::Sum)),
            ("C2+C3", Some(Aggregation::Other)),
            ("SUBTOTAL(9,C2:C3)+SUM(B4)", Some(Aggregation::Other)),
            ("SUMIF(A:A,\"A\",C:C)", Some(Aggregation::Other)),
            ("SUM(A4:B4)", None),
            ("SUM(Table1[[#This Row],[drawn]:[undrawn]])", None),
            ("SUMIF(Trades[id],A4,Trades[C2])", None),
            ("SUBTOTAL(9,Trades!C2:C9)+'C1 old'!C2", None),
            ("IF(A4=\"C2\",CC2,B4)", None),
        ] {
            let actual =
                find_column_dependency(formula, 2).map(|dependency| dependency.aggregation);
            assert_eq!(actual, expected, "{formula}");
        }
    }
}
