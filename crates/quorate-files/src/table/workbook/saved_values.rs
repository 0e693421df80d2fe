//! Compares the saved value of a formula with the result of its saved operands. They differ if a program has
//! edited an operand without calculating. No result is used as a value.

use foldhash::HashSet;

use super::evaluator::{CurrentRow, Evaluator, Location, RELATIVE_TOLERANCE};
use super::operands::{OperandSheets, Value, has_digit};
use super::references::{Formula, FormulaResolver, format_position};
use super::sheet::SheetCell;
use super::tokens::iter_tokens;

/// A longer formula is not computed, which bounds the depth of the recursion.
const MAX_TOKEN_COUNT: usize = 256;

/// The tokens and cells that the formulas may visit: at first, and for each further cell that is checked.
const INITIAL_STEP_COUNT: usize = 1 << 24;
const STEP_COUNT_PER_CELL: usize = 1 << 10;

pub(super) struct SavedValueCheck<'a> {
    sheets: OperandSheets<'a>,
    resolver: FormulaResolver<'a>,
    /// The cells of loaded sheets that have been checked.
    checked_cells: HashSet<Location>,
    remaining_step_count: usize,
}

impl<'a> SavedValueCheck<'a> {
    pub(super) fn new(sheets: OperandSheets<'a>) -> Self {
        let mut resolver = FormulaResolver::new(sheets.workbook);
        resolver.has_whole_tables = true;
        Self {
            resolver,
            sheets,
            checked_cells: HashSet::default(),
            remaining_step_count: INITIAL_STEP_COUNT,
        }
    }

    /// Returns the reference of a cell whose saved value contradicts its operands: `cell` of `row`, or one that it reads.
    pub(super) fn find_outdated_cell(
        &mut self,
        row: &CurrentRow<'_>,
        cell: &SheetCell<'_>,
    ) -> Option<String> {
        let location = (row.sheet_index, (cell.column_index, row.line));
        let mut pending = vec![(location, cell.formula.clone()?, Value::from_cell(cell)?)];
        let mut checked_row_cells = HashSet::default();
        self.remaining_step_count += STEP_COUNT_PER_CELL;
        while let Some((location, formula, saved)) = pending.pop() {
            let (sheet_index, position) = location;
            let checked_cells = match (sheet_index, position.1) == (row.sheet_index, row.line) {
                true => &mut checked_row_cells,
                false => &mut self.checked_cells,
            };
            if !checked_cells.insert(location) {
                continue;
            }
            let mut is_contradicted = |has_displayed_precision| {
                let mut evaluator =
                    Evaluator::new(&self.sheets, row, sheet_index, self.remaining_step_count);
                evaluator.has_displayed_precision = has_displayed_precision;
                let result = compute_result(&mut evaluator, &mut self.resolver, &formula, location);
                self.remaining_step_count = evaluator.remaining_step_count;
                pending.append(&mut evaluator.read_formulas);
                result.map(|result| is_contradiction(&result, &saved, evaluator.magnitude))
            };
            if is_contradicted(false) == Some(true)
                && !(self.sheets.workbook.may_have_displayed_precision
                    && is_contradicted(true) == Some(false))
            {
                let (name, cell) = (
                    &self.sheets.workbook.sheets[sheet_index].name,
                    format_position(position),
                );
                return Some(match sheet_index == row.sheet_index {
                    true => cell,
                    false => format!("{cell} in the sheet {name:?}"),
                });
            }
        }
        None
    }
}

/// Returns the result of `formula` at `location`, if it is certain and depends on a cell with content.
fn compute_result(
    evaluator: &mut Evaluator<'_>,
    resolver: &mut FormulaResolver<'_>,
    formula: &Formula,
    (sheet_index, position): Location,
) -> Option<Value> {
    let sheet = &evaluator.sheets.workbook.sheets[sheet_index];
    let text = resolver.resolve_formula(formula, sheet, position).ok()?;
    let tokens = iter_tokens(text.trim_start_matches('=')).filter(|token| !token.trim().is_empty());
    let tokens = Vec::from_iter(tokens.take(MAX_TOKEN_COUNT + 1));
    (tokens.len() <= MAX_TOKEN_COUNT).then_some(())?;
    (evaluator.evaluate_expression(&tokens)).filter(|_| evaluator.has_read_content)
}

/// `magnitude` is the largest intermediate value of `result`.
fn is_contradiction(result: &Value, saved: &Value, magnitude: f64) -> bool {
    match (result, saved) {
        (Value::Number(result), &Value::Number(saved)) => {
            (result - saved).abs()
                > get_rounding_error(saved) + RELATIVE_TOLERANCE * magnitude.max(saved.abs())
        }
        (Value::Text(result), Value::Text(saved)) => {
            result.trim().to_lowercase() != saved.to_lowercase()
        }
        (Value::Boolean(_), _) => false,
        // A library saves the value that its caller supplies, which may have another type and format.
        (Value::Number(_), Value::Text(saved)) if has_digit(saved) => false,
        _ => result.build_match_key() != saved.build_match_key(),
    }
}

/// Returns half of the last decimal place of `saved`, since a workbook can save values as it displays them.
fn get_rounding_error(saved: f64) -> f64 {
    let place_count = (saved.to_string().split_once('.')).map_or(0, |(_, places)| places.len());
    0.5 * 0.1f64.powi(place_count as i32)
}
