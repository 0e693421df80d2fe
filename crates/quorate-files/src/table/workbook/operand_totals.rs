//! Finds a subtotal whose amount has an ordinary formula, as one that is filled down through its row.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::arithmetic::parse_range;
use super::formula::{Aggregation, find_column_dependency, is_column_addition, parse_reference};
use super::package::SheetEntry;
use super::references::{FormulaResolver, Position};
use super::sheet::SheetCell;
use super::tokens::iter_tokens;
use crate::error::FileErrorKind;

/// Returns a cell of the row `cells` that totals its own column below `header_line`, if the formula
/// at `position` reads it, directly or through other cells of that row.
pub(super) fn find_operand_total(
    resolver: &mut FormulaResolver<'_>,
    sheet: &SheetEntry,
    header_line: usize,
    cells: &[SheetCell<'_>],
    (amount_index, line): Position,
) -> Result<Option<Position>, FileErrorKind> {
    let mut unread = BTreeMap::from_iter(
        (cells.iter()).filter_map(|cell| Some((cell.column_index, cell.formula.as_ref()?))),
    );
    let mut pending = Vec::from_iter(unread.remove_entry(&amount_index));
    if unread.is_empty() {
        return Ok(None);
    }
    while let Some((index, formula)) = pending.pop() {
        let text = resolver.resolve_formula(formula, sheet, (index, line))?;
        let is_total = find_column_dependency(&text, index).is_some_and(|dependency| {
            dependency.last_line > header_line
                && (dependency.aggregation != Aggregation::Other
                    || is_column_addition(&text, index))
        });
        if is_total && index != amount_index {
            return Ok(Some((index, line)));
        }
        // A cell such as `$H$2` is a parameter of all rows.
        let parameters = HashSet::from_iter(
            iter_tokens(&formula.text)
                .filter(|token| token.rfind('$').is_some_and(|offset| offset > 0))
                .filter_map(parse_reference),
        );
        let tokens = Vec::from_iter(iter_tokens(&text));
        let mut tokens = &tokens[..];
        while !tokens.is_empty() {
            let Some((range, rest)) = parse_range(tokens) else {
                tokens = &tokens[1..];
                continue;
            };
            tokens = rest;
            if range.sheet_name.is_none()
                && (range.first.1, range.last.1) == (line, line)
                && !parameters.contains(&range.first)
            {
                pending.extend(unread.extract_if(range.first.0..=range.last.0, |_, _| true));
            }
        }
    }
    Ok(None)
}
