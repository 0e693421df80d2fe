//! The data rows below the header of a sheet, as a spreadsheet displays them.

use std::borrow::Cow;
use std::cmp::Reverse;

use foldhash::HashMap;

use super::evaluator::CurrentRow;
use super::format_labels::AmountFormats;
use super::formula::{Aggregation, find_column_dependency, parse_corners};
use super::operand_totals::{SummedRows, find_operand_total};
use super::operands::OperandSheets;
use super::package::{Package, SheetEntry, Workbook};
use super::references::{FormulaResolver, format_position};
use super::saved_values::SavedValueCheck;
use super::sheet::{Origin, SheetCell, SheetReader};
use super::surplus::SurplusCheck;
use super::xml::XmlReader;
use crate::counterparties::normalize_id;
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::table::cell::{has_total_word, is_total_label};
use crate::table::header::{Header, HeaderSearch, Schema};
use crate::table::{Cell, ColumnType, Row};

/// The text of a cell, and whether it is a number.
type Value<'a> = (Cow<'a, str>, bool);

/// The merged ranges that cover one column.
#[derive(Default)]
struct MergedRanges<'a> {
    /// The first and the last line of each range that has not ended, the last range first.
    ranges: Vec<(usize, usize)>,
    /// The value in the first line of the current range.
    first_value: Value<'a>,
}

impl<'a> MergedRanges<'a> {
    /// Returns whether a range of several lines starts at `line`.
    fn has_range_from(&self, line: usize) -> bool {
        let index = self
            .ranges
            .partition_point(|&(first_line, _)| first_line >= line);
        self.ranges[..index]
            .last()
            .is_some_and(|&(first_line, last_line)| first_line == line && last_line > line)
    }

    /// Returns the value that is displayed at `line`, where `value` is saved. A label applies to all
    /// lines of its range. A number does not, so the following lines are empty.
    fn resolve_value(
        &mut self,
        line: usize,
        value: Value<'a>,
        column_type: ColumnType,
    ) -> Value<'a> {
        while self
            .ranges
            .pop_if(|(_, last_line)| *last_line < line)
            .is_some()
        {
            self.first_value = Value::default();
        }
        match self.ranges.last() {
            Some(&(first_line, _)) if first_line < line => return self.first_value.clone(),
            Some(&(first_line, _))
                if first_line == line
                    && !matches!(column_type, ColumnType::Number | ColumnType::Summand) =>
            {
                self.first_value = value.clone();
            }
            _ => {}
        }
        value
    }
}

/// The ranges follow the cells in `sheet_text`, so they take a pass of their own.
fn read_merged_ranges<'a, const N: usize>(
    sheet_text: &str,
    header: &Header<N>,
) -> Result<[MergedRanges<'a>; N], FileErrorKind> {
    let mut columns = std::array::from_fn(|_| MergedRanges::default());
    if !sheet_text.contains("mergeCell") {
        return Ok(columns);
    }
    let mut reader = XmlReader::new(sheet_text);
    while let Some(element) = reader.find_element("mergeCell")? {
        let range: String = element.require_attribute("ref")?;
        let Some((first, last)) = parse_corners(&range) else {
            continue;
        };
        for (column, index) in columns.iter_mut().zip(header.indices) {
            if index.is_some_and(|index| (first.0..=last.0).contains(&index)) {
                column.ranges.push((first.1, last.1));
            }
        }
    }
    for column in &mut columns {
        column.ranges.sort_unstable_by_key(|&range| Reverse(range));
    }
    Ok(columns)
}

/// A sheet whose header has been read.
pub(super) struct SheetTable<'a, const N: usize> {
    pub(super) package: &'a Package<'a>,
    pub(super) workbook: &'a Workbook,
    pub(super) sheet: &'a SheetEntry,
    pub(super) sheet_text: &'a str,
    pub(super) schema: &'a Schema<'a, N>,
    pub(super) header: &'a Header<N>,
    /// Holds the rows above the header.
    pub(super) search: &'a HeaderSearch,
}

impl<const N: usize> SheetTable<'_, N> {
    /// Visits the remaining rows of `reader`. Returns the number of totals that it skipped.
    pub(super) fn read_rows(
        &self,
        mut reader: SheetReader<'_>,
        surplus: &mut SurplusCheck,
        formats: &mut AmountFormats,
        mut visit_row: impl FnMut(&Row<'_, N>) -> Result<(), LineError>,
    ) -> Result<usize, LineError> {
        let mut merged_ranges = read_merged_ranges(self.sheet_text, self.header)?;
        let mut resolver = FormulaResolver::new(self.workbook);
        let (mut cells, mut skipped_total_count) = (Vec::new(), 0);
        let (mut has_nonzero_formula, mut zero_formula_error) = (false, None);
        // The ID of the last data row, and a skipped total that a later data row must belong to.
        let (mut previous_id, mut leading_total) = (Cow::Borrowed(""), None);
        // How each number is displayed, by column and saved value, in the columns that group rows.
        let mut group_spellings = HashMap::default();
        let amount_position = (self.schema.columns.iter())
            .position(|column| column.column_type == ColumnType::Summand);
        let mut saved_values =
            SavedValueCheck::new(OperandSheets::new(self.workbook, self.package));
        let sheet_index = (self.workbook.sheets.iter())
            .take_while(|sheet| !std::ptr::eq(*sheet, self.sheet))
            .count();
        let mut outdated_cell = None;
        let number_position = self.schema.find_number_column();
        let (mut has_nonzero_amount_formula, mut zero_amount_formula_line) = (false, None);
        let mut summed_rows = SummedRows::new(self.header.line, self.header.indices[0]);
        while let Some(line) = reader.read_row(&mut cells)? {
            has_nonzero_formula |= cells.iter().any(|cell| cell.origin == Origin::Formula);
            let selected = (self.header.indices)
                .map(|index| cells.iter().find(|cell| Some(cell.column_index) == index));
            if let Some(position) = (0..N).find(|&position| {
                selected[position].is_none() && self.lacks_result(&reader, &cells, position)
            }) {
                let column_name = self.schema.columns[position].name;
                return Err(FileErrorKind::UncalculatedFormula(column_name).attach_line(line));
            }
            // Uncalculated formulas in the other columns are not content.
            if selected.iter().all(Option::is_none) && cells.iter().all(|cell| cell.text.is_empty())
            {
                continue;
            }
            let texts = cells.iter().map(|cell| (cell.column_index, &*cell.text));
            if self
                .search
                .is_repeated_title(self.schema, self.header, texts)
            {
                continue;
            }
            let amount_origin =
                amount_position.and_then(|position| Some(selected[position]?.origin));
            has_nonzero_amount_formula |= amount_origin == Some(Origin::Formula);
            if let Some(aggregation) = self
                .classify_total(&mut resolver, &mut summed_rows, line, &cells, &selected)
                .map_err(|kind| kind.attach_line(line))?
            {
                // A total above its rows can hold their merged ID or currency.
                for (position, column) in self.schema.columns.iter().enumerate() {
                    if merged_ranges[position].has_range_from(line)
                        && let Some(cell) = selected[position]
                    {
                        let value = cell
                            .format_value(column, self.workbook)
                            .map_err(|kind| kind.attach_line(line))?;
                        merged_ranges[position].resolve_value(line, value, column.column_type);
                    }
                }
                let id = self
                    .find_unlabelled_id(&cells, &selected)
                    .filter(|_| aggregation == Aggregation::Sum);
                if let Some(id) = id.filter(|id| normalize_id(id) != normalize_id(&previous_id)) {
                    leading_total.get_or_insert((line, id));
                }
                skipped_total_count += 1;
                continue;
            }
            if !self.schema.has_control_total {
                surplus.check_row(line, &cells)?;
            }
            if let Some(cell) = amount_position.and_then(|position| selected[position]) {
                let amount = cell.text.parse().unwrap_or(0.0);
                summed_rows.push_amount(line, amount);
                if cell.origin == Origin::ZeroFormula {
                    zero_amount_formula_line.get_or_insert(line);
                }
            }
            if let Some(cell) = number_position.and_then(|position| selected[position])
                && let Some(style_index) = cell.style_index
                && let Some(amount) = cell.text.parse().ok().filter(|&amount: &f64| amount != 0.0)
            {
                formats.add_amount(line, amount, self.workbook.styles.get_labels(style_index));
            } else if (number_position.and_then(|position| selected[position]))
                .is_some_and(|cell| cell.text.contains(|digit| matches!(digit, '1'..='9')))
            {
                formats.add_text_amount(line);
            }
            if outdated_cell.is_none() && !self.workbook.has_displayed_precision {
                let row = CurrentRow {
                    sheet_index,
                    line,
                    cells: &cells,
                    blank_indices: &reader.blank_indices,
                    first_numbers: &reader.first_numbers,
                };
                // A control total confirms the amounts, but not their IDs.
                outdated_cell = (0..N)
                    .filter(|&position| {
                        !self.schema.has_control_total || Some(position) != number_position
                    })
                    .find_map(|position| saved_values.find_outdated_cell(&row, selected[position]?))
                    .map(|reference| (reference, line));
            }
            let mut values: [Value; N] = std::array::from_fn(|_| Value::default());
            for (position, column) in self.schema.columns.iter().enumerate() {
                let cell = selected[position];
                if Some(position) != amount_position
                    && cell.is_some_and(|cell| cell.origin == Origin::ZeroFormula)
                {
                    zero_formula_error.get_or_insert(
                        FileErrorKind::UncalculatedFormula(column.name).attach_line(line),
                    );
                }
                let value = cell
                    .map(|cell| cell.format_value(column, self.workbook))
                    .transpose();
                let value = value
                    .map_err(|kind| kind.attach_line(line))?
                    .unwrap_or_default();
                if let Some(cell) = cell.filter(|cell| cell.is_typed_number())
                    && position > 0
                    && column.column_type == ColumnType::Id
                    && *(group_spellings.entry((position, cell.text.clone())))
                        .or_insert_with(|| value.0.clone())
                        != value.0
                {
                    return Err(FileErrorKind::InexactId {
                        column: column.name,
                        text: truncate_cell(&value.0),
                        cause: "a number that an earlier row displays in another format",
                    }
                    .attach_line(line));
                }
                values[position] =
                    merged_ranges[position].resolve_value(line, value, column.column_type);
            }
            visit_row(&Row {
                line,
                cells: values.each_ref().map(|(text, is_number)| Cell {
                    text,
                    is_number: *is_number,
                }),
                visit_ignored_cells: &|visit_cell| {
                    (cells.iter())
                        .filter(|cell| !self.header.indices.contains(&Some(cell.column_index)))
                        .for_each(|cell| {
                            let date = cell.get_date(self.workbook);
                            visit_cell(cell.column_index, date.as_deref().unwrap_or(&cell.text));
                        });
                },
            })?;
            previous_id = std::mem::take(&mut values[0].0);
            leading_total.take_if(|(_, id)| normalize_id(id) == normalize_id(&previous_id));
        }
        let total_line = (leading_total.map(|(line, _)| line)).or_else(|| summed_rows.find_total());
        if let Some((line, position)) = total_line.zip(amount_position)
            && !self.schema.has_control_total
        {
            return Err(
                FileErrorKind::DependentFormula(self.schema.columns[position].name)
                    .attach_line(line),
            );
        }
        // A converter can save a library's zeros again as if it had calculated them. It still
        // calculates a formula like `TODAY()`, so another column proves nothing about the amounts.
        if let Some(line) = zero_amount_formula_line
            && !has_nonzero_amount_formula
            && !self.schema.has_expected_total
        {
            return Err(FileErrorKind::ZeroFormulas.attach_line(line));
        }
        if let Some((reference, line)) = outdated_cell {
            return Err(FileErrorKind::OutdatedFormula(reference).attach_line(line));
        }
        match zero_formula_error {
            Some(error) if !has_nonzero_formula => Err(error),
            _ => Ok(skipped_total_count),
        }
    }

    /// Returns whether a calculation may fill the column at `position`, which `cells` lack.
    fn lacks_result(
        &self,
        reader: &SheetReader<'_>,
        cells: &[SheetCell<'_>],
        position: usize,
    ) -> bool {
        self.header.indices[position].is_some_and(|index| {
            let previous_cell = cells.iter().rfind(|cell| cell.column_index < index);
            // A formula in a selected column has checks of its own.
            reader.is_in_uncalculated_array(index)
                || previous_cell.is_some_and(|cell| {
                    cell.may_spill && !self.header.indices.contains(&Some(cell.column_index))
                })
        })
    }

    /// Returns the ID of a row whose only label may be a name, such as `Total Capital SA`. Its
    /// `SUM` is a total only if its counterparty has other rows.
    fn find_unlabelled_id<'a>(
        &self,
        cells: &[SheetCell<'a>],
        selected: &[Option<&SheetCell<'a>>; N],
    ) -> Option<Cow<'a, str>> {
        let (id, _) = selected[0]?
            .format_value(&self.schema.columns[0], self.workbook)
            .ok()?;
        let has_label =
            has_total_word(&id) || cells.iter().any(|cell| is_total_label(&cell.text, &id));
        (!has_label).then_some(id)
    }

    /// Returns how the row totals other rows if it does, or an error if it may or may not.
    fn classify_total(
        &self,
        resolver: &mut FormulaResolver<'_>,
        summed_rows: &mut SummedRows,
        line: usize,
        cells: &[SheetCell<'_>],
        selected: &[Option<&SheetCell<'_>>; N],
    ) -> Result<Option<Aggregation>, FileErrorKind> {
        let mut columns = self.schema.columns.iter().zip(selected);
        let Some((
            column,
            Some(SheetCell {
                formula: Some(formula),
                column_index,
                ..
            }),
        )) = columns.find(|(column, _)| column.column_type == ColumnType::Summand)
        else {
            return Ok(None);
        };
        let text = resolver.resolve_formula(formula, self.sheet, (*column_index, line))?;
        let Some(dependency) = find_column_dependency(&text, *column_index)
            .filter(|dependency| dependency.last_line > self.header.line)
        else {
            // A row with the ID `Total` or none is refused or skipped for its ID.
            if !self.schema.has_control_total
                && selected[0].is_some_and(|id| !has_total_word(&id.text))
                && let Some(position) = find_operand_total(
                    resolver,
                    self.sheet,
                    summed_rows,
                    cells,
                    (*column_index, line),
                    &text,
                )?
            {
                return Err(FileErrorKind::DependentOperand(format_position(position)));
            }
            return Ok(None);
        };
        let has_label = || cells.iter().any(|cell| has_total_word(&cell.text));
        match dependency.aggregation {
            Aggregation::Subtotal => Ok(Some(Aggregation::Subtotal)),
            Aggregation::Sum if selected[0].is_none() || has_label() => Ok(Some(Aggregation::Sum)),
            _ if self.schema.has_control_total => Ok(None),
            _ => Err(FileErrorKind::DependentFormula(column.name)),
        }
    }
}
