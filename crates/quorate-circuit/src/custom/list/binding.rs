//! Types a program for its longest list, and replaces its list operations by those for one list.

use std::sync::Arc;

use super::axes::{ArrayAxes, infer_axes};
use super::{ListAxis, ListColumn, ListContent, ListGroups, ListOperation, ProgramList};
use crate::ProgramError;
use crate::custom::typing::{TypeTable, check_condition, find_bounds, validate_name};
use crate::custom::{Array, ArrayType, Definition, Input, Notation, Operation, Output, Reduction};
use crate::report::MAX_COUNTERPARTY_COUNT;

/// The limit of the longest list times the operations that read one of its columns.
const MAX_READ_CELL_COUNT: usize = 1 << 24;
/// A shorter list counts as this long, which also bounds the number of columns.
const MIN_COUNTED_ROW_COUNT: usize = 1 << 16;

/// The files of inputs by ID have amounts in hundredths.
const MAX_INPUT_PLACE_COUNT: u8 = 2;

/// A column of the list may hold rates and probabilities. Its numbers have up to 17 digits.
const MAX_COLUMN_PLACE_COUNT: u8 = 12;

/// How the arrays of a program's first operations depend on the list. It is empty without a declaration.
#[derive(Clone, Debug, Default)]
pub(in crate::custom) struct ListTyping {
    /// The longest list, with the widest ranges and the most groups, of which all but one have one row.
    pub(super) placeholder: ListContent,
    pub(super) axes: Vec<ArrayAxes>,
    read_cell_count: usize,
}

impl ListTyping {
    /// Checks the next operation, and records the type of its array in `table`.
    pub fn push_operation(
        &mut self,
        table: &mut TypeTable,
        operation: &Operation,
    ) -> Result<Array, ProgramError> {
        let index = table.types.len();
        let build_error = |cause| operation.build_error(index, cause);
        let is_declaration = matches!(
            operation,
            Operation::List(ListOperation::Declaration { .. })
        );
        if self.axes.is_empty() && !(is_declaration && index == 0) {
            return table.push_operation(operation);
        }
        let Operation::List(list_operation) = operation else {
            let array = table.push_operation(operation)?;
            let axes = infer_axes(operation, &table.types, &self.axes)
                .inspect_err(|_| table.types.truncate(index));
            self.axes.push(axes.map_err(build_error)?);
            return Ok(array);
        };
        for operand in operation.list_operands() {
            table.get_type(operand).map_err(build_error)?;
        }
        // The clone shares its columns, and leaves `self` unchanged after an error.
        let mut extended = Self {
            placeholder: self.placeholder.clone(),
            axes: Vec::new(),
            ..*self
        };
        (extended.extend_placeholder(list_operation, index)).map_err(build_error)?;
        let (bound, axes) =
            (self.bind_operation(list_operation, &extended.placeholder)).map_err(build_error)?;
        let array = table.push_operation(&bound)?;
        (self.placeholder, self.read_cell_count) = (extended.placeholder, extended.read_cell_count);
        self.axes.push(axes);
        Ok(array)
    }

    /// Widens the type of the last array, which `operation` has defined, so that it holds for every list.
    ///
    /// Only the builder does so. A stored program needs no such guarantee, since it is typed again for its list.
    pub fn widen_bounds(
        &self,
        table: &mut TypeTable,
        operation: &Operation,
    ) -> Result<(), ProgramError> {
        let index = table.types.len() - 1;
        let bounds = table.types[index].get_bounds();
        let get_list_length = |array: Array, axis| match self.is_list_axis(array, axis) {
            true => table.types[array.0].shape[axis] as i128,
            false => 1,
        };
        let other_bounds = match *operation {
            Operation::List(ListOperation::Declaration { .. }) => [1, 1],
            // One group can have all rows.
            Operation::List(ListOperation::SumGroups { operand, .. }) => {
                let row_count = self.placeholder.row_count as i128;
                (table.types[operand.0].get_bounds()).map(|bound| bound * row_count)
            }
            // The shortest list has one summand.
            Operation::Reduce {
                reduction: Reduction::Sum,
                operand,
                ref axes,
            } => {
                let lengths = axes.iter().map(|&axis| get_list_length(operand, axis));
                let summand_count: i128 = lengths.product();
                bounds.map(|bound| bound / summand_count)
            }
            Operation::MatrixProduct { left, .. } => {
                let summand_count = get_list_length(left, table.types[left.0].shape.len() - 1);
                bounds.map(|bound| bound / summand_count)
            }
            _ => return Ok(()),
        };
        let bounds = find_bounds(bounds.into_iter().chain(other_bounds));
        table.types[index] = ArrayType::new(table.types[index].shape.clone(), bounds)
            .map_err(|cause| operation.build_error(index, cause))?;
        Ok(())
    }

    /// Forgets all but the first `operation_count` operations.
    pub fn truncate_operations(&mut self, operation_count: usize) {
        self.axes.truncate(operation_count);
    }

    /// Returns whether the length of `axis` of `array` depends on the list.
    pub fn is_list_axis(&self, array: Array, axis: usize) -> bool {
        (self.axes.get(array.0)).is_some_and(|array| matches!(array.axes.get(axis), Some(Some(_))))
    }

    /// Checks that one ID at most describes each value of `output`.
    pub fn validate_output(&self, output: &Output) -> Result<(), ProgramError> {
        let count = (self.axes.get(output.array.0)).map_or(0, |axes| axes.iter_labels().count());
        let is_decimal = matches!(output.notation, Notation::Decimal(_));
        check_condition(count <= usize::from(is_decimal), || {
            format!(
                "output {:?}: it refers to the list in {count} ways, expected at most one axis \
                 or index, and a decimal notation",
                output.name
            )
        })
        .map_err(ProgramError::InvalidParameters)
    }

    /// Checks the fields of `operation`, and adds the column that it reads to the placeholder.
    fn extend_placeholder(
        &mut self,
        operation: &ListOperation,
        index: usize,
    ) -> Result<(), String> {
        let row_count = self.placeholder.row_count;
        match *operation {
            ListOperation::Declaration { max_row_count } if index == 0 => {
                self.placeholder.row_count = max_row_count;
                require_max_count("max_row_count", max_row_count, MAX_COUNTERPARTY_COUNT)
            }
            ListOperation::Declaration { .. } => Err("it must be the first operation".into()),
            ListOperation::Content(_) => Err("it must be the last operation".into()),
            ListOperation::Input(ref input) => validate_input(input),
            ListOperation::Quantiles { .. } => Ok(()),
            ListOperation::ExpandGroups { .. } => self.count_read_column(),
            ListOperation::Column(ref column) => {
                self.count_read_column()?;
                validate_column(column)?;
                let values = (0..row_count).map(|row| [column.minimum, column.maximum][row % 2]);
                let previous =
                    (self.placeholder.numbers).insert(column.name.clone(), values.collect());
                check_condition(previous.is_none(), || {
                    format!("the column {:?} is read twice", column.name)
                })
            }
            ListOperation::SumGroups {
                ref column,
                max_group_count,
                ..
            } => {
                self.count_read_column()?;
                validate_name(column)?;
                require_max_count("max_group_count", max_group_count, row_count)?;
                let build_groups = || ListGroups {
                    ids: vec![String::new(); max_group_count].into(),
                    indices: (0..row_count)
                        .map(|row| row.min(max_group_count - 1))
                        .collect(),
                };
                let groups = self.placeholder.groups.entry(column.clone());
                let count = groups.or_insert_with(build_groups).ids.len();
                check_condition(count == max_group_count, || {
                    format!("max_group_count is {max_group_count}, expected the earlier {count}")
                })
            }
        }
    }

    fn count_read_column(&mut self) -> Result<(), String> {
        self.read_cell_count += self.placeholder.row_count.max(MIN_COUNTED_ROW_COUNT);
        check_condition(self.read_cell_count <= MAX_READ_CELL_COUNT, || {
            let limit = MAX_READ_CELL_COUNT / self.placeholder.row_count.max(MIN_COUNTED_ROW_COUNT);
            format!("more than {limit} operations read a column of the list")
        })
    }

    /// Returns the ordinary operation for `content`, which has its columns, and the axes of its array.
    fn bind_operation(
        &self,
        operation: &ListOperation,
        content: &ListContent,
    ) -> Result<(Operation, ArrayAxes), String> {
        let rows = Some(ListAxis::Rows);
        Ok(match *operation {
            ListOperation::Declaration { .. } | ListOperation::Content(_) => {
                let (shape, values) = (Vec::new(), [content.row_count as i64].into());
                (Operation::Constant { shape, values }, ArrayAxes::default())
            }
            ListOperation::Input(ref input) => {
                let mut axes = vec![None; input.shape.len() + usize::from(input.bank.is_none())];
                axes.insert(usize::from(input.bank.is_none()), rows);
                let input = Input {
                    shape: [&[content.row_count], &input.shape[..]].concat(),
                    ..input.clone()
                };
                (Operation::Input(input), ArrayAxes::new(axes))
            }
            ListOperation::Column(ref column) => {
                let values = Arc::clone(&content.numbers[&column.name]);
                let shape = vec![content.row_count];
                let axes = ArrayAxes::new(vec![rows]);
                (Operation::Constant { shape, values }, axes)
            }
            ListOperation::SumGroups {
                operand,
                ref column,
                ..
            } => {
                let source = &self.axes[operand.0];
                let (axis, _) = source.find_axis("the list", |axis| *axis == ListAxis::Rows)?;
                let indices = Arc::clone(&content.groups[column].indices);
                let axes = source.with_axis(axis, Some(ListAxis::Groups(column.clone())));
                let operation = Operation::SumByIndex {
                    operand,
                    axis,
                    indices,
                };
                (operation, ArrayAxes::new(axes.axes))
            }
            ListOperation::ExpandGroups { operand } => {
                let source = &self.axes[operand.0];
                let (axis, ListAxis::Groups(column)) =
                    source.find_axis("groups", |axis| *axis != ListAxis::Rows)?
                else {
                    unreachable!("the axis is not over the rows");
                };
                let indices = Arc::clone(&content.groups[column].indices);
                let operation = Operation::Take {
                    operand,
                    axis,
                    indices,
                };
                (operation, source.with_axis(axis, rows))
            }
            ListOperation::Quantiles { operand, ref ranks } => {
                let source = &self.axes[operand.0];
                let Some(Some(axis)) = source.axes.last() else {
                    return Err("the last axis of the operand is not over the list".into());
                };
                let length = content.get_length(axis);
                let ranks = ranks.iter().map(|rank| rank.compute_rank(length)).collect();
                let axes = source.with_axis(source.axes.len() - 1, None);
                (Operation::OrderStatistics { operand, ranks }, axes)
            }
        })
    }
}

impl ListContent {
    fn get_length(&self, axis: &ListAxis) -> usize {
        match axis {
            ListAxis::Rows => self.row_count,
            ListAxis::Groups(column) => self.groups[column].ids.len(),
        }
    }
}

impl ProgramList {
    /// Returns the ordinary program for the content of `source`, or else for its longest list.
    pub(in crate::custom) fn bind_definition(
        source: Definition,
    ) -> Result<(Definition, Option<Self>), ProgramError> {
        let Some(Operation::List(ListOperation::Declaration { .. })) = source.operations.first()
        else {
            return Ok((source, None));
        };
        let mut list = Self {
            source,
            typing: ListTyping::default(),
        };
        let mut table = TypeTable {
            banks: list.source.banks.clone(),
            types: Vec::new(),
        };
        let count = list.source.operations.len() - usize::from(list.get_content().is_some());
        for operation in &list.source.operations[..count] {
            list.typing.push_operation(&mut table, operation)?;
        }
        for output in &list.source.outputs {
            list.typing.validate_output(output)?;
        }
        let content = list.get_content().unwrap_or(&list.typing.placeholder);
        (list.validate_content(content)).map_err(ProgramError::InvalidParameters)?;
        let mut operations = list.source.operations[..count].to_vec();
        for (index, operation) in operations.iter_mut().enumerate() {
            match operation {
                Operation::List(list_operation) => {
                    (*operation, _) = (list.typing.bind_operation(list_operation, content))
                        .map_err(|cause| operation.build_error(index, cause))?;
                }
                Operation::Reshape { shape, .. } | Operation::Broadcast { shape, .. } => {
                    for (length, axis) in shape.iter_mut().zip(&list.typing.axes[index].axes) {
                        *length = axis
                            .as_ref()
                            .map_or(*length, |axis| content.get_length(axis));
                    }
                }
                _ => {}
            }
        }
        let definition = Definition {
            banks: table.banks,
            operations,
            outputs: list.source.outputs.clone(),
        };
        Ok((definition, Some(list)))
    }

    fn validate_content(&self, content: &ListContent) -> Result<(), String> {
        let (row_count, max_row_count) = (content.row_count, self.get_max_row_count());
        check_condition((1..=max_row_count).contains(&row_count), || {
            format!("the list has {row_count} counterparties, expected 1 to {max_row_count}")
        })?;
        for column in self.iter_number_columns() {
            let range = column.minimum..=column.maximum;
            let is_valid = (content.numbers.get(&column.name)).is_some_and(|values| {
                values.len() == row_count && values.iter().all(|value| range.contains(value))
            });
            check_condition(is_valid, || {
                format!("the column {:?} lacks a number in {range:?}", column.name)
            })?;
        }
        self.iter_group_columns().try_for_each(|(name, max_count)| {
            let groups = (content.groups.get(name))
                .filter(|groups| groups.indices.len() == row_count)
                .filter(|groups| {
                    groups.indices.iter().max() == groups.ids.len().checked_sub(1).as_ref()
                })
                .ok_or_else(|| format!("the groups of the column {name:?} are malformed"))?;
            let count = groups.ids.len();
            check_condition(count <= max_count, || {
                format!(
                    "the column {name:?} has {count} groups, expected at most {max_count}; \
                     a counterparty with an empty cell is a group of its own"
                )
            })
        })
    }
}

/// A length of 1 would be broadcast along the longest list, but not along a list in general.
fn require_max_count(name: &str, count: usize, limit: usize) -> Result<(), String> {
    check_condition((2..=limit).contains(&count), || {
        format!("{name} is {count}, expected 2 to {limit}")
    })
}

fn validate_input(input: &Input) -> Result<(), String> {
    check_condition((input.minimum..=input.maximum).contains(&0), || {
        "the range must include 0, the amount of a counterparty that a bank omits".into()
    })?;
    validate_notation(input.notation, MAX_INPUT_PLACE_COUNT)
}

fn validate_column(column: &ListColumn) -> Result<(), String> {
    validate_name(&column.name)?;
    check_condition(column.minimum <= column.maximum, || {
        format!(
            "the range [{}, {}] is empty",
            column.minimum, column.maximum
        )
    })?;
    validate_notation(
        Notation::Decimal(column.decimal_place_count),
        MAX_COLUMN_PLACE_COUNT,
    )
}

fn validate_notation(notation: Notation, max_place_count: u8) -> Result<(), String> {
    check_condition(
        matches!(notation, Notation::Decimal(count) if count <= max_place_count),
        || format!("expected at most {max_place_count} decimal places"),
    )
}
