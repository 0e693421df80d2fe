//! Refuses a formula whose saved value contradicts the cells that it reads.
//!
//! A library that edits a template changes the inputs of its formulas, and keeps their old values.
//! If the file asks to be recalculated, a formula that cannot be checked is refused too.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::arithmetic::{CANCELLATION_MARGIN, evaluate_formula};
use super::functions::{CellRange, EvaluationError};
use super::key_index::KeyIndex;
use super::operand::{CellValue, FORMULA_ZERO};
use super::package::{Calculation, Package, SheetEntry, Workbook};
use super::references::{Formula, FormulaResolver, Position, format_position};
use super::sheet::{Origin, SheetReader};
use super::xml::XmlReader;
use crate::error::{FileErrorKind, LineError};
use crate::table::ColumnType;
use crate::table::header::{Header, Schema};

/// Overlapping ranges are evaluated until each cell has been read this many times on average.
const MAX_READS_PER_CELL: usize = 64;

/// From this many cells of a sheet on, a further one allows only [`MAX_READS_PER_FURTHER_CELL`] reads.
const LARGE_SHEET_CELL_COUNT: usize = 100_000;
const MAX_READS_PER_FURTHER_CELL: usize = 4;

/// A match of a lookup counts as this many reads, since the other cells of its row are read singly.
const READS_PER_MATCH: usize = 16;

/// A range or a lookup with up to this many cells is read regardless of that limit.
const SMALL_RANGE_CELL_COUNT: usize = 8;

/// The longest chain of uncalculated operands that is calculated, which bounds the stack.
const MAX_CALCULATION_DEPTH: usize = 4;

/// The error of floating point, relative to the largest operand or to the result.
const RELATIVE_TOLERANCE: f64 = 1e-11;

/// An integer is saved exactly, so a key such as an account number adds little to that error.
const INTEGER_OPERAND_WEIGHT: f64 = 1e-3;

struct SavedCell {
    value: CellValue,
    formula: Option<Formula>,
    is_uncalculated: bool,
    is_error: bool,
}

/// The cells of the sheets that formulas have read.
struct SavedCells<'a, 'b> {
    package: &'a mut Package<'b>,
    workbook: &'a Workbook,
    /// By the index of the sheet. A sheet that cannot be read is `None`.
    sheets: HashMap<usize, Option<BTreeMap<Position, SavedCell>>>,
    /// Whether the workbook, or any of `sheets`, asks to be recalculated when it is opened.
    needs_recalculation: bool,
    remaining_read_count: usize,
    resolver: FormulaResolver<'a>,
    /// By the index of the sheet and of the column.
    key_indexes: HashMap<(usize, usize), KeyIndex>,
    /// The uncalculated formulas whose calculation has started, and how many have not finished.
    calculated: HashSet<(usize, Position)>,
    calculation_depth: usize,
    /// The calculated cells that read an empty cell into which a formula may spill. They confirm no 0.
    spill_dependents: HashSet<(usize, Position)>,
    spill_dependent_read_count: usize,
    /// The sheet index and the position of each formula that an operand has led to.
    reached: HashSet<(usize, Position)>,
    /// The sheet index and the column index of the amounts.
    amount_column: Option<(usize, usize)>,
    /// By the index of the sheet, the first other column with a formula.
    first_formula_columns: HashMap<usize, usize>,
}

/// Checks the formulas at `positions` of `sheet`, and those whose values they read.
pub(super) fn check_saved_values<const N: usize>(
    package: &mut Package<'_>,
    workbook: &Workbook,
    sheet: &SheetEntry,
    schema: &Schema<'_, N>,
    header: &Header<N>,
    mut positions: Vec<Position>,
) -> Result<(), LineError> {
    let Some(sheet_index) = (workbook.sheets.iter()).position(|other| other.path == sheet.path)
    else {
        return Ok(());
    };
    let amount_index = (schema.find_number_column()).and_then(|position| header.indices[position]);
    // The lookups of other columns must not exhaust the reads before the amounts are checked.
    positions.sort_by_key(|&(column_index, line)| (Some(column_index) != amount_index, line));
    let amount_column = amount_index.map(|column_index| (sheet_index, column_index));
    package.reset_budget();
    let mut cells = SavedCells {
        package,
        workbook,
        sheets: HashMap::default(),
        needs_recalculation: workbook.calculation == Calculation::Deferred,
        remaining_read_count: 0,
        resolver: FormulaResolver::new(workbook),
        key_indexes: HashMap::default(),
        calculated: HashSet::default(),
        calculation_depth: 0,
        spill_dependents: HashSet::default(),
        spill_dependent_read_count: 0,
        reached: HashSet::default(),
        amount_column,
        first_formula_columns: HashMap::default(),
    };
    for root in positions {
        let Some((column, _)) =
            (schema.columns.iter().zip(header.indices)).find(|(_, index)| *index == Some(root.0))
        else {
            continue;
        };
        let mut pending = vec![(sheet_index, root)];
        while let Some((index, position)) = pending.pop() {
            let Some(&SavedCell {
                value: saved,
                formula: Some(ref formula),
                is_uncalculated,
                is_error,
            }) = cells
                .load_sheet(index)
                .and_then(|sheet| sheet.get(&position))
            else {
                continue;
            };
            let is_root = (index, position) == (sheet_index, root);
            // An amount without a trusted value is a 0 that a library may have saved instead of calculating.
            let needs_proof = is_uncalculated && is_root;
            let saved = if is_uncalculated {
                CellValue::Unknown
            } else {
                saved
            };
            let sheet = &workbook.sheets[index];
            let formula = formula.clone();
            let text = cells.resolver.resolve_formula(&formula, sheet, position)?;
            let (mut magnitude, mut has_spill_operand) = (0f64, false);
            let value = evaluate_formula(&text, &mut |range| {
                let read_count = cells.spill_dependent_read_count;
                let operands = cells.read_range(index, range, &mut pending)?;
                has_spill_operand |= needs_proof
                    && (cells.spill_dependent_read_count > read_count
                        || cells.may_receive_spill(index, range, operands.len()));
                for (_, operand) in &operands {
                    if let CellValue::Number(number) = operand {
                        let weight = if number.fract() == 0.0 {
                            INTEGER_OPERAND_WEIGHT
                        } else {
                            1.0
                        };
                        magnitude = magnitude.max(weight * number.abs());
                    }
                }
                Some(operands)
            });
            let max_residue = (CANCELLATION_MARGIN * magnitude).min(0.001);
            let is_zero =
                matches!(value, Ok(CellValue::Number(number)) if number.abs() <= max_residue);
            if has_spill_operand || needs_proof && !is_zero {
                return Err(FileErrorKind::UncalculatedFormula(column.name).attach_line(root.1));
            }
            let is_id =
                is_root && matches!(column.column_type, ColumnType::Id | ColumnType::Category);
            // An outdated date is not that of the job, so it is refused for its value.
            let is_date = is_root
                && column.column_type == ColumnType::Text
                && matches!(saved, CellValue::Number(_));
            let is_contradicted = |value| match value {
                // The evaluator has one value for all errors, and `IFNA` passes on all but one.
                _ if is_error && text.contains("IFNA(") => false,
                CellValue::Number(number) if is_error => !number.is_nan(),
                _ if is_error => value != CellValue::Unknown,
                // Consecutive IDs differ by 1, however large they are.
                _ if is_id => saved.contradicts_result(value, |saved| {
                    compute_tolerance(saved, magnitude).min(0.5)
                }),
                _ => saved.contradicts_result(value, |saved| compute_tolerance(saved, magnitude)),
            };
            let build_error = match value {
                Ok(value) if is_contradicted(value) && !workbook.has_inexact_formulas => {
                    FileErrorKind::OutdatedFormula
                }
                // No recalculation of this workbook changes a value of another, as in `[1]Sheet1!A1`.
                Err(EvaluationError::Unsupported)
                    if cells.needs_recalculation
                        && !is_date
                        && !text.trim_start_matches('=').starts_with('[') =>
                {
                    FileErrorKind::UncheckedFormula
                }
                _ => continue,
            };
            let cell = format!("{}!{}", sheet.name, format_position(position));
            return Err(build_error(cell).attach_line(root.1));
        }
    }
    Ok(())
}

/// A library's caller may supply a value that is rounded, to 2 or more decimal places.
fn compute_tolerance(saved: f64, magnitude: f64) -> f64 {
    let place_count = saved
        .to_string()
        .split_once('.')
        .map_or(0, |(_, fraction)| fraction.len());
    0.5 * 0.1f64.powi(place_count.clamp(2, 6) as i32)
        + RELATIVE_TOLERANCE * magnitude.max(saved.abs())
}

impl SavedCells<'_, '_> {
    fn load_sheet(&mut self, index: usize) -> Option<&BTreeMap<Position, SavedCell>> {
        let read_cells = || {
            let text = self
                .package
                .read_part(&self.workbook.sheets[index].path)
                .ok()?;
            if text.contains("sheetCalcPr")
                && let Some(element) = XmlReader::new(&text).find_element("sheetCalcPr").ok()?
            {
                self.needs_recalculation |=
                    element.parse_flag("fullCalcOnLoad").ok()? == Some(true);
            }
            let mut reader = SheetReader::new(&text, self.workbook).ok()?;
            reader.keeps_empty_text = true;
            let (mut row, mut cells) = (Vec::new(), BTreeMap::new());
            while let Some(line) = reader.read_row(&mut row).ok()? {
                cells.extend(row.drain(..).map(|cell| {
                    let saved_cell = SavedCell {
                        value: cell.get_operand(),
                        is_uncalculated: cell.origin == Origin::UncalculatedFormula,
                        is_error: cell.is_error(),
                        formula: cell.formula,
                    };
                    ((cell.column_index, line), saved_cell)
                }));
            }
            let first_formula = (cells.iter()).find(|(position, cell)| {
                cell.formula.is_some() && Some((index, position.0)) != self.amount_column
            });
            self.first_formula_columns
                .extend(first_formula.map(|(position, _)| (index, position.0)));
            self.remaining_read_count += MAX_READS_PER_CELL
                * cells.len().min(LARGE_SHEET_CELL_COUNT)
                + MAX_READS_PER_FURTHER_CELL * cells.len().saturating_sub(LARGE_SHEET_CELL_COUNT);
            Some(cells)
        };
        self.sheets.entry(index).or_insert_with(read_cells).as_ref()
    }

    /// Returns the sheet of `range` for a formula of the sheet at `index`.
    fn find_sheet_index(&self, index: usize, range: &CellRange) -> Option<usize> {
        match &range.sheet_name {
            Some(name) => (self.workbook.sheets.iter()).position(|sheet| sheet.has_name(name)),
            None => Some(index),
        }
    }

    /// Returns whether a calculation may fill an empty cell of `range`, which has `cell_count` other
    /// cells. A library cannot save how far a formula spills to the right and downward.
    fn may_receive_spill(&self, index: usize, range: &CellRange, cell_count: usize) -> bool {
        let Some(index) = self.find_sheet_index(index, range) else {
            return false;
        };
        // A lookup has read only the cells that may match.
        let cell_count = (self.key_indexes.get(&(index, range.first.0)))
            .filter(|_| range.first.0 == range.last.0)
            .map_or(cell_count, |key_index| {
                key_index.count_cells(range.first.1..=range.last.1)
            });
        let first_column = self.first_formula_columns.get(&index);
        cell_count < range.count_cells()
            && first_column.is_some_and(|&column| column <= range.last.0)
    }

    /// Returns the cells of `range` for a formula of the sheet at `index`, and appends the formulas
    /// among them to `pending`.
    fn read_range(
        &mut self,
        index: usize,
        range: &CellRange,
        pending: &mut Vec<(usize, Position)>,
    ) -> Option<Vec<(Position, CellValue)>> {
        let index = self.find_sheet_index(index, range)?;
        self.load_sheet(index)?;
        let read_cost = usize::from(range.count_cells() > SMALL_RANGE_CELL_COUNT);
        // A value is `None` until `read_cell` gives it.
        let mut cells = Vec::new();
        if let Some(key) =
            (range.sought_key).filter(|_| read_cost > 0 && range.first.0 == range.last.0)
        {
            let positions = self.find_candidates(index, range, key, pending)?;
            cells.extend(positions.into_iter().map(|position| (position, None)));
        } else {
            let sheet = self.sheets[&index].as_ref()?;
            for column_index in range.first.0..=range.last.0 {
                self.remaining_read_count = self.remaining_read_count.checked_sub(read_cost)?;
                for (&position, cell) in
                    sheet.range((column_index, range.first.1)..=(column_index, range.last.1))
                {
                    self.remaining_read_count = self.remaining_read_count.checked_sub(read_cost)?;
                    if cells.len() == range.max_read_count {
                        return None;
                    }
                    if cell.formula.is_some() && self.reached.insert((index, position)) {
                        pending.push((index, position));
                    }
                    cells.push((position, (!cell.is_uncalculated).then_some(cell.value)));
                }
            }
        }
        let read_operand = |(position, value): (Position, Option<CellValue>)| {
            let value = value.or_else(|| Some(self.read_cell(index, position, pending)?.0))?;
            Some((
                (position.0 - range.first.0, position.1 - range.first.1),
                value,
            ))
        };
        cells.into_iter().map(read_operand).collect()
    }

    /// Returns the cells of the column `range` that may match `key`, and appends all its formulas to `pending`.
    fn find_candidates(
        &mut self,
        index: usize,
        range: &CellRange,
        key: CellValue,
        pending: &mut Vec<(usize, Position)>,
    ) -> Option<Vec<Position>> {
        let (column_index, lines) = (range.first.0, range.first.1..=range.last.1);
        if !self.key_indexes.contains_key(&(index, column_index)) {
            let column =
                (self.sheets[&index].as_ref()?).range((column_index, 0)..(column_index + 1, 0));
            let positions = Vec::from_iter(column.map(|(&position, _)| position));
            let mut key_index = KeyIndex::default();
            for position in positions {
                let (value, has_formula) = self.read_cell(index, position, pending)?;
                // Such a key is a candidate of every lookup, so that its read is counted.
                let is_certain = !self.spill_dependents.contains(&(index, position));
                let value = if is_certain {
                    value
                } else {
                    CellValue::Unknown
                };
                key_index.push_cell(position.1, value, has_formula);
            }
            self.key_indexes.insert((index, column_index), key_index);
        }
        let key_index = self.key_indexes.get_mut(&(index, column_index))?;
        let formulas = (key_index.take_formula_lines(lines.clone()).into_iter())
            .map(|line| (index, (column_index, line)));
        pending.extend(formulas.filter(|&formula| self.reached.insert(formula)));
        let mut positions = Vec::new();
        for (read_count, line) in key_index.iter_candidates(key).enumerate() {
            if read_count == range.max_read_count {
                return None;
            }
            let read_cost = usize::from(read_count >= SMALL_RANGE_CELL_COUNT);
            self.remaining_read_count = self.remaining_read_count.checked_sub(read_cost)?;
            positions.extend(lines.contains(&line).then_some((column_index, line)));
        }
        self.remaining_read_count = (self.remaining_read_count).saturating_sub(
            READS_PER_MATCH * positions.len().saturating_sub(SMALL_RANGE_CELL_COUNT),
        );
        positions.sort_unstable();
        Some(positions)
    }

    /// Returns the value of a cell with content, and whether it has a formula. A saved 0 that may
    /// stand for no calculation is replaced with what its formula gives, if that is certain.
    fn read_cell(
        &mut self,
        index: usize,
        position: Position,
        pending: &mut Vec<(usize, Position)>,
    ) -> Option<(CellValue, bool)> {
        let cell = self.sheets[&index].as_ref()?.get(&position)?;
        let Some(formula) = (cell.formula.as_ref()).filter(|_| {
            cell.is_uncalculated
                && self.calculation_depth < MAX_CALCULATION_DEPTH
                && self.calculated.insert((index, position))
        }) else {
            self.spill_dependent_read_count +=
                usize::from(self.spill_dependents.contains(&(index, position)));
            return Some((cell.value, cell.formula.is_some()));
        };
        let sheet = &self.workbook.sheets[index];
        let text = self
            .resolver
            .resolve_formula(formula, sheet, position)
            .ok()?;
        self.calculation_depth += 1;
        let (mut has_spill_operand, read_count) = (false, self.spill_dependent_read_count);
        let value = evaluate_formula(&text, &mut |range| {
            let operands = self.read_range(index, range, pending)?;
            has_spill_operand |= self.may_receive_spill(index, range, operands.len());
            Some(operands)
        });
        self.calculation_depth -= 1;
        if has_spill_operand || self.spill_dependent_read_count > read_count {
            self.spill_dependents.insert((index, position));
            self.spill_dependent_read_count += 1;
        }
        let value = match value {
            Ok(CellValue::Number(error)) if error.is_nan() => CellValue::Unknown,
            Ok(CellValue::Number(0.0)) => CellValue::Number(FORMULA_ZERO),
            Ok(value) => value,
            Err(_) => CellValue::Unknown,
        };
        self.sheets
            .get_mut(&index)?
            .as_mut()?
            .get_mut(&position)?
            .value = value;
        Some((value, true))
    }
}
