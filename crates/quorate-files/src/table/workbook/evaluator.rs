//! Computes the references and operators of a formula from saved cells. Wherever spreadsheets may
//! differ, the result is `None`.

use foldhash::HashMap;

use super::operands::{Operand, OperandSheets, Value};
use super::references::{Formula, Position, parse_range};
use super::sheet::SheetCell;
use super::tokens::unquote_sheet_name;
use crate::table::cell::MAX_EXAMINED_BYTES;

/// Spreadsheets differ by less than this share of the largest intermediate value.
pub(super) const RELATIVE_TOLERANCE: f64 = 1e-9;

/// The index of a sheet in its workbook, and a cell of it.
pub(super) type Location = (usize, Position);

pub(super) type Tokens<'a> = &'a [&'a str];

/// The row that is being read. A formula that stays within it and `first_numbers` loads no sheet.
pub(super) struct CurrentRow<'a> {
    pub(super) sheet_index: usize,
    pub(super) line: usize,
    pub(super) cells: &'a [SheetCell<'a>],
    pub(super) blank_indices: &'a [usize],
    pub(super) first_numbers: &'a HashMap<Position, f64>,
}

/// A rectangle of cells in the sheet at `sheet_index`.
#[derive(Clone, Copy)]
pub(super) struct SheetRange {
    pub(super) sheet_index: usize,
    pub(super) first: Position,
    pub(super) last: Position,
}

pub(super) struct Evaluator<'a> {
    pub(super) sheets: &'a OperandSheets<'a>,
    row: &'a CurrentRow<'a>,
    /// The sheet of the formula.
    sheet_index: usize,
    pub(super) remaining_step_count: usize,
    /// The formulas among the cells that have been read, with their saved values.
    pub(super) read_formulas: Vec<(Location, Formula, Value)>,
    pub(super) has_read_content: bool,
    /// Whether each operand counts as it is displayed.
    pub(super) has_displayed_precision: bool,
    /// The largest absolute value so far.
    pub(super) magnitude: f64,
}

fn take_token(tokens: &mut Tokens<'_>, expected: &str) -> bool {
    let is_next = tokens.first() == Some(&expected);
    *tokens = &tokens[usize::from(is_next)..];
    is_next
}

impl<'a> Evaluator<'a> {
    pub(super) fn new(
        sheets: &'a OperandSheets<'a>,
        row: &'a CurrentRow<'a>,
        sheet_index: usize,
        remaining_step_count: usize,
    ) -> Self {
        Self {
            sheets,
            row,
            sheet_index,
            remaining_step_count,
            read_formulas: Vec::new(),
            has_read_content: false,
            has_displayed_precision: false,
            magnitude: 0.0,
        }
    }

    pub(super) fn consume_steps(&mut self, count: usize) -> Option<()> {
        self.remaining_step_count = self.remaining_step_count.checked_sub(count)?;
        Some(())
    }

    /// Returns the value of all of `tokens`.
    pub(super) fn evaluate_expression(&mut self, mut tokens: Tokens<'_>) -> Option<Value> {
        self.consume_steps(tokens.len())?;
        let left = self.evaluate_concatenation(&mut tokens)?;
        if tokens.is_empty() {
            return Some(left);
        }
        let operator = ["<", ">", "="].map(|symbol| take_token(&mut tokens, symbol));
        let right = self.evaluate_concatenation(&mut tokens)?;
        (tokens.is_empty() && operator.contains(&true)).then_some(())?;
        self.compare_values(&left, operator, &right)
            .map(Value::Boolean)
    }

    pub(super) fn evaluate_number(&mut self, tokens: Tokens<'_>) -> Option<f64> {
        let value = self.evaluate_expression(tokens)?;
        self.convert_number(&value)
    }

    pub(super) fn convert_number(&mut self, value: &Value) -> Option<f64> {
        let number = match *value {
            Value::Empty => 0.0,
            Value::Number(number) => number,
            Value::Boolean(flag) => u8::from(flag).into(),
            Value::Text(_) | Value::NotFound => return None,
        };
        self.magnitude = self.magnitude.max(number.abs());
        Some(number).filter(|number| number.is_finite())
    }

    /// The flags say whether the operator holds for a smaller, a greater and an equal `left`.
    fn compare_values(
        &mut self,
        left: &Value,
        [if_less, if_greater, if_equal]: [bool; 3],
        right: &Value,
    ) -> Option<bool> {
        match [left, right] {
            [Value::Text(_), Value::Text(_) | Value::Empty] | [Value::Empty, Value::Text(_)] => {
                let is_equal = convert_text(left)? == convert_text(right)?;
                let is_certain = is_equal || left.build_match_key() != right.build_match_key();
                (is_certain && if_less == if_greater).then_some(is_equal == if_equal)
            }
            [Value::Boolean(_), _] | [_, Value::Boolean(_)] => None,
            [Value::Number(_), Value::Text(text)] | [Value::Text(text), Value::Number(_)] => {
                (text.is_empty() && if_less == if_greater).then_some(if_less)
            }
            _ => {
                let (left, right) = (self.convert_number(left)?, self.convert_number(right)?);
                if left == right && left.fract() == 0.0 {
                    return Some(if_equal);
                }
                ((left - right).abs() > RELATIVE_TOLERANCE * self.magnitude)
                    .then_some(if left < right { if_less } else { if_greater })
            }
        }
    }

    fn evaluate_concatenation(&mut self, tokens: &mut Tokens<'_>) -> Option<Value> {
        let mut value = self.evaluate_sum(tokens)?;
        while take_token(tokens, "&") {
            value = concatenate_values(&value, &self.evaluate_sum(tokens)?)?;
        }
        Some(value)
    }

    fn evaluate_sum(&mut self, tokens: &mut Tokens<'_>) -> Option<Value> {
        let mut value = self.evaluate_product(tokens)?;
        while let [operator @ ("+" | "-"), ref rest @ ..] = **tokens {
            *tokens = rest;
            let right = self.evaluate_product(tokens)?;
            value = self.apply_operator(&value, operator, &right)?;
        }
        Some(value)
    }

    fn evaluate_product(&mut self, tokens: &mut Tokens<'_>) -> Option<Value> {
        let mut value = self.evaluate_factor(tokens)?;
        while let [operator @ ("*" | "/"), ref rest @ ..] = **tokens {
            *tokens = rest;
            let right = self.evaluate_factor(tokens)?;
            value = self.apply_operator(&value, operator, &right)?;
        }
        Some(value)
    }

    fn apply_operator(&mut self, left: &Value, operator: &str, right: &Value) -> Option<Value> {
        let (left, right) = (self.convert_number(left)?, self.convert_number(right)?);
        let result = match operator {
            "+" => left + right,
            "-" => left - right,
            "*" => left * right,
            _ => left / right,
        };
        self.convert_number(&Value::Number(result))
            .map(Value::Number)
    }

    fn evaluate_factor(&mut self, tokens: &mut Tokens<'_>) -> Option<Value> {
        let value = match **tokens {
            [sign @ ("+" | "-"), ref rest @ ..] => {
                *tokens = rest;
                let value = self.evaluate_factor(tokens)?;
                match sign {
                    "+" => value,
                    _ => self.apply_operator(&Value::Empty, sign, &value)?,
                }
            }
            ["(", ref rest @ ..] => {
                *tokens = rest;
                match take_arguments(tokens)?[..] {
                    [expression] => self.evaluate_expression(expression)?,
                    _ => return None,
                }
            }
            [function, "(", ref rest @ ..] => {
                *tokens = rest;
                self.evaluate_call(function, &take_arguments(tokens)?)?
            }
            [literal, ref rest @ ..] if is_literal(literal) => {
                *tokens = rest;
                parse_literal(literal)?
            }
            _ => {
                let range = self.take_range(tokens)?;
                (range.first == range.last).then_some(())?;
                self.read_cell((range.sheet_index, range.first))?
            }
        };
        match take_token(tokens, "%") {
            true => self.apply_operator(&value, "/", &Value::Number(100.0)),
            false => Some(value),
        }
    }

    /// Returns the range that all of `tokens` spell.
    pub(super) fn parse_whole_range(&self, mut tokens: Tokens<'_>) -> Option<SheetRange> {
        self.take_range(&mut tokens).filter(|_| tokens.is_empty())
    }

    fn take_range(&self, tokens: &mut Tokens<'_>) -> Option<SheetRange> {
        let (range, rest) = parse_range(tokens)?;
        let sheet_index = match range.is_in_other_sheet {
            true => (self.sheets.workbook).find_sheet_index(&unquote_sheet_name(tokens[0]))?,
            false => self.sheet_index,
        };
        *tokens = rest;
        Some(SheetRange {
            sheet_index,
            first: range.first,
            last: range.last,
        })
    }

    pub(super) fn read_cell(&mut self, (sheet_index, position): Location) -> Option<Value> {
        let range = SheetRange {
            sheet_index,
            first: position,
            last: position,
        };
        Some(self.read_range(range)?.pop().unwrap_or(Value::Empty))
    }

    /// Returns the values of the cells with content.
    pub(super) fn read_range(&mut self, range: SheetRange) -> Option<Vec<Value>> {
        let (
            SheetRange {
                sheet_index,
                first,
                last,
            },
            row,
        ) = (range, self.row);
        let mut values = Vec::new();
        if sheet_index == row.sheet_index && [first.1, last.1] == [row.line; 2] {
            let blank_count = |end| row.blank_indices.partition_point(|&index| index < end);
            (blank_count(first.0) == blank_count(last.0 + 1)).then_some(())?;
            let [start, end] = [first.0, last.0 + 1]
                .map(|index| (row.cells).partition_point(|cell| cell.column_index < index));
            for cell in &row.cells[start..end] {
                let operand = Operand::new(row.line, cell);
                values.push(self.read_operand(sheet_index, cell.column_index, &operand)?);
            }
        } else if (sheet_index, first) == (row.sheet_index, last)
            && !self.has_displayed_precision
            && let Some(&number) = row.first_numbers.get(&first)
        {
            values.push(Value::Number(number));
        } else {
            for (&index, column) in self.sheets.get_sheet(sheet_index)?.range(first.0..=last.0) {
                self.consume_steps(1)?;
                for operand in column.get_cells(&(first.1..=last.1)) {
                    values.push(self.read_operand(sheet_index, index, operand)?);
                }
            }
        }
        Some(values)
    }

    fn read_operand(
        &mut self,
        sheet_index: usize,
        column_index: usize,
        operand: &Operand,
    ) -> Option<Value> {
        self.consume_steps(1)?;
        let value = operand.value.clone()?;
        self.has_read_content = true;
        if let Some(formula) = operand.formula.clone() {
            let location = (sheet_index, (column_index, operand.line));
            self.read_formulas.push((location, formula, value.clone()));
        }
        let styles = &self.sheets.workbook.styles;
        match (&value, operand.style_index) {
            (&Value::Number(number), Some(index)) if self.has_displayed_precision => Some(
                styles
                    .round_as_displayed(index, number)
                    .map_or(value, Value::Number),
            ),
            _ => Some(value),
        }
    }
}

/// Splits the `tokens` after a `(` at its commas, and leaves those after its `)`.
fn take_arguments<'a>(tokens: &mut Tokens<'a>) -> Option<Vec<Tokens<'a>>> {
    let (mut arguments, mut start, mut depth) = (Vec::new(), 0, 0usize);
    for (index, &token) in tokens.iter().enumerate() {
        match token {
            "," | ")" if depth == 0 => {
                arguments.push(&tokens[start..index]);
                start = index + 1;
                if token == ")" {
                    *tokens = &tokens[start..];
                    return Some(arguments);
                }
            }
            "(" | "{" => depth += 1,
            ")" | "}" => depth = depth.checked_sub(1)?,
            _ => {}
        }
    }
    None
}

fn is_literal(token: &str) -> bool {
    matches!(token, "TRUE" | "FALSE")
        || token.starts_with(|first: char| first == '"' || first.is_ascii_digit())
}

fn parse_literal(token: &str) -> Option<Value> {
    if let Some(text) = token.strip_prefix('"') {
        let text = text.strip_suffix('"')?.replace("\"\"", "\"");
        return (text.len() <= MAX_EXAMINED_BYTES).then(|| Value::Text(text.into()));
    }
    match token {
        "TRUE" | "FALSE" => Some(Value::Boolean(token == "TRUE")),
        _ => token.parse().ok().map(Value::Number),
    }
}

/// The text of a fraction or a large number depends on the locale and the program.
pub(super) fn convert_text(value: &Value) -> Option<String> {
    match value {
        Value::Empty => Some(String::new()),
        Value::Text(text) => Some(text.to_string()),
        Value::Number(number) if number.fract() == 0.0 && number.abs() < 1e11 => {
            Some((*number as i64).to_string())
        }
        _ => None,
    }
}

pub(super) fn concatenate_values(left: &Value, right: &Value) -> Option<Value> {
    let text = convert_text(left)? + &convert_text(right)?;
    (text.len() <= MAX_EXAMINED_BYTES).then(|| Value::Text(text.into()))
}
