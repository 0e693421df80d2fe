//! The functions that the evaluator computes: arithmetic, conditions, text and lookups.

use super::evaluator::{
    Evaluator, RELATIVE_TOLERANCE, SheetRange, Tokens, concatenate_values, convert_text,
};
use super::operands::{IndexKey, OperandColumn, Value, has_digit};

/// These make a key a pattern or a comparison, in some spreadsheet.
const PATTERN_CHARACTERS: &str = "*?~<>=.^$+()[]{}|\\";

impl SheetRange {
    /// Returns the number of lines after the first, if the range is one column.
    fn get_line_span(self) -> Option<usize> {
        (self.first.0 == self.last.0).then_some(self.last.1 - self.first.1)
    }
}

impl<'a> Evaluator<'a> {
    pub(super) fn evaluate_call(
        &mut self,
        function: &str,
        arguments: &[Tokens<'_>],
    ) -> Option<Value> {
        let function = function.to_ascii_uppercase();
        let function = function.trim_start_matches("_XLFN.");
        Some(match (function, arguments) {
            ("SUM" | "MIN" | "MAX" | "PRODUCT" | "AVERAGE", _) => {
                Value::Number(self.aggregate_numbers(function, arguments)?)
            }
            ("ABS", [value]) => Value::Number(self.evaluate_number(value)?.abs()),
            ("ROUND" | "ROUNDUP" | "ROUNDDOWN" | "TRUNC" | "INT", [value, place_count @ ..]) => {
                let value = self.evaluate_number(value)?;
                let factor = match place_count {
                    [] if matches!(function, "TRUNC" | "INT") => 1.0,
                    [count] if function != "INT" => 10f64.powi(self.evaluate_number(count)? as i32),
                    _ => return None,
                };
                let round_number = |number: f64| match function {
                    "ROUND" => number.round(),
                    "ROUNDUP" => number.abs().ceil().copysign(number),
                    "INT" => number.floor(),
                    _ => number.trunc(),
                };
                // Spreadsheets differ on a value that only its noise separates from another result.
                let noise = 1e-12 * self.magnitude * factor;
                let [low, high] = [-noise, noise].map(|error| round_number(value * factor + error));
                (low == high).then_some(Value::Number(low / factor))?
            }
            ("SUMPRODUCT", [first, others @ ..]) => {
                let mut products = self.read_numbers(first)?;
                for argument in others {
                    let factors = self.read_numbers(argument)?;
                    (factors.len() == products.len()).then_some(())?;
                    (products.iter_mut().zip(factors))
                        .for_each(|(product, factor)| *product *= factor);
                }
                for &product in &products {
                    self.convert_number(&Value::Number(product))?;
                }
                Value::Number(products.iter().sum())
            }
            ("LOOKUP", [key, keys, values]) => {
                let (keys, values) = (self.read_numbers(keys)?, self.read_numbers(values)?);
                let offset = self.find_sorted_offset(key, &keys)?;
                (keys.len() == values.len()).then(|| Value::Number(values[offset]))?
            }
            ("TRUE" | "FALSE", [[]]) => Value::Boolean(function == "TRUE"),
            ("IF", [condition, if_true, if_false]) => match self.evaluate_condition(condition)? {
                true => self.evaluate_expression(if_true)?,
                false => self.evaluate_expression(if_false)?,
            },
            ("IF", [condition, if_true]) => match self.evaluate_condition(condition)? {
                true => self.evaluate_expression(if_true)?,
                false => Value::Boolean(false),
            },
            ("AND" | "OR", _) => {
                let mut flags = Vec::new();
                for argument in arguments {
                    // These functions omit an empty cell.
                    let Value::Boolean(flag) = self.evaluate_expression(argument)? else {
                        return None;
                    };
                    flags.push(flag);
                }
                let decisive_flag = function == "OR";
                Value::Boolean(flags.contains(&decisive_flag) == decisive_flag)
            }
            ("IFERROR" | "IFNA", [value, fallback]) => match self.evaluate_expression(value)? {
                Value::NotFound => self.evaluate_expression(fallback)?,
                value => value,
            },
            ("CONCATENATE" | "CONCAT", _) => (arguments.iter())
                .try_fold(Value::Empty, |text, part| {
                    concatenate_values(&text, &self.evaluate_expression(part)?)
                })?,
            ("TRIM" | "UPPER" | "LEFT" | "RIGHT", [text, count @ ..]) => {
                let text = convert_text(&self.evaluate_expression(text)?)?;
                text.is_ascii().then_some(())?;
                Value::Text(match (function, count) {
                    ("TRIM", []) => Vec::from_iter(text.split_whitespace()).join(" ").into(),
                    ("UPPER", []) => text.to_uppercase().into(),
                    ("LEFT", [count]) => text[..self.evaluate_count(count)?.min(text.len())].into(),
                    ("RIGHT", [count]) => {
                        text[text.len().saturating_sub(self.evaluate_count(count)?)..].into()
                    }
                    _ => return None,
                })
            }
            ("VLOOKUP", [key, table, column_number, is_sorted @ ..]) => {
                let table = self.parse_whole_range(table)?;
                let (mut keys, column_offset) = (table, self.evaluate_count(column_number)? - 1);
                keys.last.0 = keys.first.0;
                match self.find_match(key, keys, is_sorted)? {
                    Some(offset) => self.read_at_offset(table, (column_offset, offset))?,
                    None => Value::NotFound,
                }
            }
            ("XLOOKUP", [key, keys, values, options @ ..])
                if matches!(
                    options,
                    [] | [_] | [_, [] | ["0"]] | [_, [] | ["0"], [] | ["1"]]
                ) =>
            {
                let (keys, values) = (
                    self.parse_whole_range(keys)?,
                    self.parse_whole_range(values)?,
                );
                (keys.get_line_span()? == values.get_line_span()?).then_some(())?;
                match (self.find_offset(key, keys)?, options) {
                    (Some(offset), _) => self.read_at_offset(values, (0, offset))?,
                    (None, [] | [[], ..]) => Value::NotFound,
                    (None, [fallback, ..]) => self.evaluate_expression(fallback)?,
                }
            }
            ("MATCH", [key, keys, match_type @ ..]) => {
                (self.find_match(key, self.parse_whole_range(keys)?, match_type)?)
                    .map_or(Value::NotFound, |offset| Value::Number(offset as f64 + 1.0))
            }
            ("INDEX", [table, row_number, column_number @ ..]) => {
                let table = self.parse_whole_range(table)?;
                let column_offset = match column_number {
                    [] => table.get_line_span().map(|_| 0)?,
                    [number] => self.evaluate_count(number)? - 1,
                    _ => return None,
                };
                match self.evaluate_expression(row_number)? {
                    Value::NotFound => Value::NotFound,
                    number => {
                        self.read_at_offset(table, (column_offset, convert_count(&number)? - 1))?
                    }
                }
            }
            ("SUMIF", &[keys, key, values]) => self.sum_matches(values, &[keys, key])?,
            ("SUMIFS", [values, criteria @ ..]) => self.sum_matches(values, criteria)?,
            _ => return None,
        })
    }

    fn evaluate_condition(&mut self, tokens: Tokens<'_>) -> Option<bool> {
        let number = self.evaluate_number(tokens)?;
        (number == 0.0 || number == 1.0 || number.abs() > RELATIVE_TOLERANCE * self.magnitude)
            .then_some(number != 0.0)
    }

    /// Returns [`Self::find_offset`], or [`Self::find_sorted_offset`] if the optional argument `match_type` is absent or 1.
    fn find_match(
        &mut self,
        key: Tokens<'_>,
        keys: SheetRange,
        match_type: &[Tokens<'_>],
    ) -> Option<Option<usize>> {
        let match_type = match match_type {
            [] => 1.0,
            [[]] => 0.0,
            [tokens] => self.evaluate_number(tokens)?,
            _ => return None,
        };
        if match_type == 0.0 {
            return self.find_offset(key, keys);
        }
        let keys = self.read_number_range(keys).filter(|_| match_type == 1.0)?;
        self.find_sorted_offset(key, &keys).map(Some)
    }

    /// Returns the offset of the last of `keys` that is at most `key`. Spreadsheets differ unless `keys` ascend.
    fn find_sorted_offset(&mut self, key: Tokens<'_>, keys: &[f64]) -> Option<usize> {
        let Value::Number(key) = self.evaluate_expression(key)? else {
            return None;
        };
        let tolerance = RELATIVE_TOLERANCE * self.magnitude.max(key.abs());
        let is_certain =
            |other: &f64| *other == key && key.fract() == 0.0 || (other - key).abs() > tolerance;
        (keys.is_sorted_by(|left, right| left < right) && keys.iter().all(is_certain))
            .then_some(())?;
        keys.partition_point(|other| *other <= key).checked_sub(1)
    }

    /// Returns the elements of a constant such as `{0,20}`, or [`Self::read_number_range`].
    fn read_numbers(&mut self, tokens: Tokens<'_>) -> Option<Vec<f64>> {
        match tokens {
            ["{", elements @ .., "}"] => (elements.split(|token| *token == ","))
                .map(|element| self.evaluate_number(element))
                .collect(),
            _ => self.read_number_range(self.parse_whole_range(tokens)?),
        }
    }

    /// Returns the cells of `range`, if it is one row or one column and each cell has a number.
    fn read_number_range(&mut self, range: SheetRange) -> Option<Vec<f64>> {
        let row_span = (range.first.1 == range.last.1).then_some(range.last.0 - range.first.0);
        let span = range.get_line_span().or(row_span)?;
        let values = self
            .read_range(range)
            .filter(|values| values.len() == span + 1)?;
        let get_number = |value| match value {
            Value::Number(number) => Some(number),
            _ => None,
        };
        values.into_iter().map(get_number).collect()
    }

    fn evaluate_count(&mut self, tokens: Tokens<'_>) -> Option<usize> {
        convert_count(&self.evaluate_expression(tokens)?)
    }

    fn aggregate_numbers(&mut self, function: &str, arguments: &[Tokens<'_>]) -> Option<f64> {
        let mut numbers = Vec::new();
        for argument in arguments {
            let values = match self.parse_whole_range(argument) {
                Some(range) => self.read_range(range)?,
                // Spreadsheets differ on whether `(E3)` and `+E3` are references or the number 0.
                None => match self.evaluate_expression(argument)? {
                    Value::Empty if function == "SUM" => continue,
                    value @ Value::Number(_) => vec![value],
                    _ => return None,
                },
            };
            for value in values.iter().filter(|value| !is_word(value)) {
                numbers.push(self.convert_number(value)?);
            }
        }
        match function {
            "SUM" => Some(numbers.iter().sum()),
            "PRODUCT" => numbers.into_iter().reduce(|left, right| left * right),
            "AVERAGE" => Some(numbers.iter().sum::<f64>() / numbers.len() as f64)
                .filter(|mean| mean.is_finite()),
            "MIN" => numbers.into_iter().reduce(f64::min),
            _ => numbers.into_iter().reduce(f64::max),
        }
    }

    fn read_at_offset(&mut self, range: SheetRange, offsets: (usize, usize)) -> Option<Value> {
        let position = (
            range.first.0.checked_add(offsets.0)?,
            range.first.1.checked_add(offsets.1)?,
        );
        (position.0 <= range.last.0 && position.1 <= range.last.1).then_some(())?;
        self.read_cell((range.sheet_index, position))
    }

    /// Returns the value of `key`, unless it is empty or may be a pattern, and the one column of `keys`.
    fn prepare_search(
        &mut self,
        key: Tokens<'_>,
        keys: SheetRange,
    ) -> Option<(Value, &'a OperandColumn)> {
        let key = self.evaluate_expression(key)?;
        let is_literal = match &key {
            Value::Text(text) => {
                !text.is_empty()
                    && !text.contains(|character| PATTERN_CHARACTERS.contains(character))
            }
            key => matches!(key, Value::Number(_)),
        };
        keys.get_line_span().filter(|_| is_literal)?;
        let column = self
            .sheets
            .get_sheet(keys.sheet_index)?
            .get(&keys.first.0)?;
        // A query can remove its rows when the workbook is saved, and leave only the heading.
        (column.get_cells(&(1..=usize::MAX)).len() > 1).then_some(())?;
        self.has_read_content = true;
        Some((key, column))
    }

    /// Returns the offset of the first cell of `keys` that equals `key`, which is `Some(None)` if none does.
    fn find_offset(&mut self, key: Tokens<'_>, keys: SheetRange) -> Option<Option<usize>> {
        let (key, column) = self.prepare_search(key, keys)?;
        let lines = keys.first.1..=keys.last.1;
        let classes = [IndexKey::Match(key.build_match_key()), IndexKey::Unknown];
        let candidates = classes
            .iter()
            .filter_map(|class| column.find_lines(class, &lines).first());
        let Some(&line) = candidates.min() else {
            return Some(None);
        };
        (self.read_cell((keys.sheet_index, (keys.first.0, line)))? == key)
            .then_some(Some(line - keys.first.1))
    }

    /// Sums `values` in the rows that meet `criteria`, which alternate between a range and its key.
    fn sum_matches(&mut self, values: Tokens<'_>, criteria: &[Tokens<'_>]) -> Option<Value> {
        let values = self.parse_whole_range(values)?;
        let mut searches = Vec::new();
        for criterion in criteria.chunks(2) {
            let &[keys, key] = criterion else { return None };
            let keys = self.parse_whole_range(keys)?;
            (keys.get_line_span()? == values.get_line_span()?).then_some(())?;
            let (key, column) = self.prepare_search(key, keys)?;
            // Unlike a lookup, a criterion converts between numbers and text, such as that of a date.
            let convertible_class = match &key {
                Value::Text(text) => has_digit(text).then_some(IndexKey::Number),
                _ => Some(IndexKey::TextWithDigits),
            };
            let lines = keys.first.1..=keys.last.1;
            (convertible_class.into_iter().chain([IndexKey::Unknown]))
                .all(|class| column.find_lines(&class, &lines).is_empty())
                .then_some(())?;
            let candidates = column.find_lines(&IndexKey::Match(key.build_match_key()), &lines);
            searches.push((keys, key, candidates));
        }
        let &(first_keys, _, lines) = searches.iter().min_by_key(|search| search.2.len())?;
        self.consume_steps(lines.len())?;
        let mut sum = 0.0;
        for offset in lines.iter().map(|line| line - first_keys.first.1) {
            let is_candidate = |(keys, _, lines): &(SheetRange, Value, &[usize])| {
                lines.binary_search(&(keys.first.1 + offset)).is_ok()
            };
            if searches.iter().all(is_candidate) {
                for (keys, key, _) in &searches {
                    (self.read_at_offset(*keys, (0, offset))? == *key).then_some(())?;
                }
                let value = self.read_at_offset(values, (0, offset))?;
                sum += self.convert_number(&value)?;
            }
        }
        Some(Value::Number(sum))
    }
}

/// Returns whether `value` is text that no spreadsheet converts to a number, such as a heading.
fn is_word(value: &Value) -> bool {
    matches!(value, Value::Text(text) if !has_digit(text))
}

/// Returns `value` if it is a positive integer.
fn convert_count(value: &Value) -> Option<usize> {
    match *value {
        Value::Number(number) if number >= 1.0 && number.fract() == 0.0 => Some(number as usize),
        _ => None,
    }
}
