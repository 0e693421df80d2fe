//! Infers the shape and the range of each array, and refuses an operation that could overflow.

use super::array_type::{ArrayType, Bounds};
use super::division_typing::{infer_division, infer_modulo, infer_quotient, infer_square_root};
use super::shape::{
    MatrixProductShape, broadcast_shapes, count_elements, validate_shape, validate_size,
};
use super::{Array, BinaryOperator, BooleanCircuit, Input, Operation, Reduction};
use crate::ProgramError;
use crate::integer::MAX_RANKED_COUNT;
use crate::report::RowMap;

const MAX_NAME_BYTES: usize = 64;

/// The most elements of an input over all banks. It is never stored as one array.
const MAX_STACKED_ELEMENT_COUNT: usize = 1 << 26;

const BIT_BOUNDS: Bounds = [0, 1];

/// The types of the arrays of a program's first operations.
#[derive(Clone, Debug)]
pub(super) struct TypeTable {
    pub banks: Vec<String>,
    pub types: Vec<ArrayType>,
}

impl TypeTable {
    /// Checks the next operation and records the type of its array.
    pub fn push_operation(&mut self, operation: &Operation) -> Result<Array, ProgramError> {
        let index = self.types.len();
        let array_type = self
            .infer_type(operation)
            .map_err(|cause| operation.build_error(index, cause))?;
        self.types.push(array_type);
        Ok(Array(index))
    }

    pub fn get_type(&self, array: Array) -> Result<&ArrayType, String> {
        (self.types.get(array.0))
            .ok_or_else(|| format!("array {} is not defined before its use", array.0))
    }

    fn infer_type(&self, operation: &Operation) -> Result<ArrayType, String> {
        match *operation {
            Operation::Input(ref input) => self.infer_input(input),
            Operation::Presence => ArrayType::new(vec![self.banks.len()], BIT_BOUNDS),
            Operation::Constant {
                ref shape,
                ref values,
            } => {
                validate_shape(shape)?;
                check_condition(values.len() == count_elements(shape), || {
                    format!("{} values do not fill the shape {shape:?}", values.len())
                })?;
                ArrayType::new(
                    shape.clone(),
                    find_bounds(values.iter().map(|&value| value.into())),
                )
            }
            Operation::Binary {
                operator,
                left,
                right,
            } => infer_binary(
                operator,
                self.get_type(left)?,
                self.get_type(right)?,
                left == right,
            ),
            Operation::Select {
                condition,
                if_true,
                if_false,
            } => {
                let (condition, if_true, if_false) = (
                    self.get_type(condition)?,
                    self.get_type(if_true)?,
                    self.get_type(if_false)?,
                );
                condition.require_bits("the condition")?;
                let shape = broadcast_shapes(&if_true.shape, &if_false.shape)?;
                let bounds = find_bounds(
                    if_true
                        .get_bounds()
                        .into_iter()
                        .chain(if_false.get_bounds()),
                );
                ArrayType::new(broadcast_shapes(&condition.shape, &shape)?, bounds)
            }
            Operation::Divide { operand, divisor } => {
                infer_division(self.get_type(operand)?, divisor)
            }
            Operation::SquareRoot { operand } => infer_square_root(self.get_type(operand)?),
            Operation::Remainder { operand, divisor } => {
                let operand = self.get_type(operand)?;
                let quotient = infer_division(operand, divisor)?;
                let bounds = if quotient.minimum == quotient.maximum {
                    operand.get_range().map(|bound| bound.rem_euclid(divisor))
                } else {
                    [0, divisor - 1]
                };
                ArrayType::new(quotient.shape, bounds.map(i128::from))
            }
            Operation::Quotient {
                dividend,
                divisor,
                factor,
                limit,
            } => infer_quotient(
                self.get_type(dividend)?,
                self.get_type(divisor)?,
                factor,
                limit,
            ),
            Operation::Modulo { dividend, divisor } => {
                infer_modulo(self.get_type(dividend)?, self.get_type(divisor)?)
            }
            Operation::MatrixProduct { left, right } => {
                let (left_type, right_type) = (self.get_type(left)?, self.get_type(right)?);
                let shape = MatrixProductShape::new(&left_type.shape, &right_type.shape)?;
                let is_square = left == right && left_type.shape.len() == 1;
                let bounds = multiply_bounds(left_type, right_type, is_square);
                ArrayType::new(
                    shape.result,
                    bounds.map(|bound| bound.saturating_mul(shape.inner_count as i128)),
                )
            }
            Operation::Reduce {
                reduction,
                operand,
                ref axes,
            } => infer_reduction(reduction, self.get_type(operand)?, axes),
            Operation::TopKMask { operand, count } => {
                let length = validate_top_k(self.get_type(operand)?, count, usize::MAX)?;
                ArrayType::new(vec![length], BIT_BOUNDS)
            }
            Operation::TopKValues { operand, count } => {
                validate_top_k(self.get_type(operand)?, count, MAX_RANKED_COUNT)?;
                self.get_type(operand)?.with_shape(vec![count])
            }
            Operation::TopKIndices { operand, count } => {
                let length = validate_top_k(self.get_type(operand)?, count, MAX_RANKED_COUNT)?;
                ArrayType::new(vec![count], [0, length as i128 - 1])
            }
            Operation::RowTopKValues { operand, count }
            | Operation::RowTopKIndices { operand, count } => {
                let operand = self.get_type(operand)?;
                let (batch, length) = operand.split_last_axis()?;
                validate_top_k(&operand.with_shape(vec![length])?, count, length)?;
                let bounds = match operation {
                    Operation::RowTopKValues { .. } => operand.get_bounds(),
                    _ => [0, length as i128 - 1],
                };
                ArrayType::new([batch, &[count]].concat(), bounds)
            }
            Operation::OrderStatistics { operand, ref ranks } => {
                let operand = self.get_type(operand)?;
                let (batch, length) = operand.split_last_axis()?;
                operand.require_comparable(operand)?;
                match ranks.iter().find(|&&rank| rank >= length) {
                    Some(rank) => Err(format!("a rank is {rank}, expected less than {length}")),
                    None => operand.with_axis_length(batch.len(), ranks.len()),
                }
            }
            Operation::TakeAlongAxis { operand, indices } => {
                let (operand, indices) = (self.get_type(operand)?, self.get_type(indices)?);
                let (batch, length) = operand.split_last_axis()?;
                let (index_batch, count) = indices.split_last_axis()?;
                check_condition(
                    indices.minimum >= 0 && indices.maximum < length as i64,
                    || {
                        format!(
                            "the indices range over {:?}, expected 0 to {}",
                            indices.get_range(),
                            length - 1
                        )
                    },
                )?;
                let batch = broadcast_shapes(batch, index_batch)?;
                validate_shape(&[&batch[..], &[length]].concat())?;
                operand.with_shape([&batch[..], &[count]].concat())
            }
            Operation::Reshape { operand, ref shape } => {
                let operand = self.get_type(operand)?;
                let result = operand.with_shape(shape.clone())?;
                check_condition(
                    result.get_element_count() == operand.get_element_count(),
                    || {
                        format!(
                            "the shapes {:?} and {shape:?} differ in size",
                            operand.shape
                        )
                    },
                )?;
                Ok(result)
            }
            Operation::Broadcast { operand, ref shape } => {
                let operand = self.get_type(operand)?;
                let result = operand.with_shape(shape.clone())?;
                check_condition(broadcast_shapes(&operand.shape, shape)? == *shape, || {
                    format!(
                        "the shape {:?} does not broadcast to {shape:?}",
                        operand.shape
                    )
                })?;
                Ok(result)
            }
            Operation::Transpose { operand, ref axes } => {
                let operand = self.get_type(operand)?;
                operand.require_distinct_axes(axes)?;
                check_condition(axes.len() == operand.shape.len(), || {
                    format!(
                        "axes is {axes:?}, expected every axis of the shape {:?}",
                        operand.shape
                    )
                })?;
                operand.with_shape(axes.iter().map(|&axis| operand.shape[axis]).collect())
            }
            Operation::Slice {
                operand,
                axis,
                start,
                end,
                step,
            } => {
                let operand = self.get_type(operand)?;
                let length = operand.get_axis_length(axis)?;
                check_condition(start < end && end <= length && step > 0, || {
                    format!(
                        "{start}..{end} with step {step} is not a non-empty part of 0..{length}"
                    )
                })?;
                operand.with_axis_length(axis, (end - start).div_ceil(step))
            }
            Operation::Take {
                operand,
                axis,
                ref indices,
            } => {
                let operand = self.get_type(operand)?;
                let length = operand.get_axis_length(axis)?;
                match indices.iter().find(|&&index| index >= length) {
                    Some(index) => Err(format!("an index is {index}, expected less than {length}")),
                    None => operand.with_axis_length(axis, indices.len()),
                }
            }
            Operation::SumByIndex {
                operand,
                axis,
                ref indices,
            } => infer_indexed_sum(self.get_type(operand)?, axis, indices),
            Operation::List(_) => Err("the first operation must declare the list".into()),
            Operation::Concatenate { ref operands, axis } => {
                self.infer_concatenation(operands, axis)
            }
            Operation::Circuit {
                ref circuit,
                ref operands,
            } => self.infer_circuit(circuit, operands),
        }
    }

    fn infer_input(&self, input: &Input) -> Result<ArrayType, String> {
        let Input {
            name,
            bank,
            minimum,
            maximum,
            default,
            ..
        } = input;
        validate_name(name)?;
        check_condition(minimum <= maximum, || {
            format!("the range [{minimum}, {maximum}] is empty")
        })?;
        let supplied = ArrayType::new(input.shape.clone(), [*minimum, *maximum].map(i128::from))?;
        supplied.validate_notation(input.notation)?;
        if let Some(default) = default.filter(|value| !(minimum..=maximum).contains(&value)) {
            return Err(format!(
                "the default is {default}, expected {minimum} to {maximum}"
            ));
        }
        match bank {
            Some(bank) if self.banks.contains(bank) => Ok(supplied),
            Some(bank) => Err(format!("{bank:?} is not one of the program's banks")),
            None => {
                let shape = [&[self.banks.len()], &input.shape[..]].concat();
                validate_size(&shape, MAX_STACKED_ELEMENT_COUNT)?;
                Ok(ArrayType { shape, ..supplied })
            }
        }
    }

    fn infer_concatenation(&self, operands: &[Array], axis: usize) -> Result<ArrayType, String> {
        let (&first, rest) = operands.split_first().ok_or("there is no operand")?;
        let mut result = self.get_type(first)?.clone();
        result.get_axis_length(axis)?;
        for &operand in rest {
            let operand = self.get_type(operand)?;
            let length = operand.get_axis_length(axis)?;
            let mut shape = operand.shape.clone();
            shape[axis] = result.shape[axis];
            check_condition(shape == result.shape, || {
                format!(
                    "the shapes {:?} and {:?} differ outside axis {axis}",
                    result.shape, operand.shape
                )
            })?;
            shape[axis] += length;
            result = ArrayType::new(
                shape,
                find_bounds(result.get_bounds().into_iter().chain(operand.get_bounds())),
            )?;
        }
        Ok(result)
    }

    fn infer_circuit(
        &self,
        circuit: &BooleanCircuit,
        operands: &[Array],
    ) -> Result<ArrayType, String> {
        circuit.validate_wires()?;
        check_condition(operands.len() == circuit.input_widths.len(), || {
            format!(
                "{} operands, expected {}",
                operands.len(),
                circuit.input_widths.len()
            )
        })?;
        let mut batch = Vec::new();
        for (&operand, width) in operands.iter().zip(&circuit.input_widths) {
            let operand = self.get_type(operand)?;
            operand.require_bits("an operand")?;
            let (_, operand_batch) = (operand.shape.split_last())
                .filter(|(last, _)| *last == width)
                .ok_or_else(|| {
                    format!(
                        "an operand has the shape {:?}, expected a last axis of {width}",
                        operand.shape
                    )
                })?;
            batch = broadcast_shapes(&batch, operand_batch)?;
        }
        validate_shape(&[&batch[..], &[circuit.count_input_wires()]].concat())?;
        batch.push(circuit.outputs.iter().map(Vec::len).sum());
        ArrayType::new(batch, BIT_BOUNDS)
    }
}

impl Operation {
    pub(super) fn build_error(&self, index: usize, cause: String) -> ProgramError {
        ProgramError::InvalidOperation {
            index,
            name: self.get_name(),
            cause,
        }
    }
}

/// Checks the name of an input or an output, which files use as a column header or a cell.
pub(super) fn validate_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(is_allowed);
    check_condition(is_valid, || {
        format!(
            "the name is {name:?}, expected up to {MAX_NAME_BYTES} lower-case letters, digits and \
             underscores that start with a letter"
        )
    })
}

pub(super) fn check_condition(
    condition: bool,
    describe: impl FnOnce() -> String,
) -> Result<(), String> {
    if condition { Ok(()) } else { Err(describe()) }
}

fn infer_binary(
    operator: BinaryOperator,
    left: &ArrayType,
    right: &ArrayType,
    is_same_array: bool,
) -> Result<ArrayType, String> {
    let ([left_low, left_high], [right_low, right_high]) = (left.get_bounds(), right.get_bounds());
    let bounds = match operator {
        BinaryOperator::Add => [left_low + right_low, left_high + right_high],
        BinaryOperator::Subtract => [left_low - right_high, left_high - right_low],
        BinaryOperator::Multiply => multiply_bounds(left, right, is_same_array),
        comparison => {
            left.require_comparable(right)?;
            match comparison {
                BinaryOperator::Minimum => [left_low.min(right_low), left_high.min(right_high)],
                BinaryOperator::Maximum => [left_low.max(right_low), left_high.max(right_high)],
                _ => BIT_BOUNDS,
            }
        }
    };
    ArrayType::new(broadcast_shapes(&left.shape, &right.shape)?, bounds)
}

fn infer_indexed_sum(
    operand: &ArrayType,
    axis: usize,
    indices: &[usize],
) -> Result<ArrayType, String> {
    let length = operand.get_axis_length(axis)?;
    let largest_index = indices.iter().copied().max().unwrap_or(0);
    check_condition(indices.len() == length && largest_index < length, || {
        format!("expected {length} indices, each less than {length}")
    })?;
    let map = RowMap::new(indices.iter().copied().map(Some), largest_index + 1);
    let summand_count = map.get_max_group_size() as i128;
    let bounds = operand.get_bounds().map(|bound| bound * summand_count);
    ArrayType::new(
        operand.with_axis_length(axis, largest_index + 1)?.shape,
        find_bounds(bounds.into_iter().chain([0])),
    )
}

fn infer_reduction(
    reduction: Reduction,
    operand: &ArrayType,
    axes: &[usize],
) -> Result<ArrayType, String> {
    operand.require_distinct_axes(axes)?;
    let kept_axes = (0..operand.shape.len()).filter(|axis| !axes.contains(axis));
    let shape: Vec<_> = kept_axes.map(|axis| operand.shape[axis]).collect();
    if reduction != Reduction::Sum {
        operand.require_comparable(operand)?;
        return operand.with_shape(shape);
    }
    let count = (operand.get_element_count() / count_elements(&shape)) as i128;
    ArrayType::new(shape, operand.get_bounds().map(|bound| bound * count))
}

/// Returns the length of `operand`.
fn validate_top_k(operand: &ArrayType, count: usize, max_count: usize) -> Result<usize, String> {
    let [length] = operand.shape[..] else {
        return Err(format!(
            "the shape is {:?}, expected one axis",
            operand.shape
        ));
    };
    let max_count = max_count.min(length);
    check_condition((1..=max_count).contains(&count), || {
        format!("count is {count}, expected 1 to {max_count}")
    })?;
    operand.require_comparable(operand)?;
    Ok(length)
}

fn multiply_bounds(left: &ArrayType, right: &ArrayType, is_square: bool) -> Bounds {
    let corners = left
        .get_bounds()
        .map(|left| right.get_bounds().map(|right| left * right));
    let [minimum, maximum] = find_bounds(corners.into_iter().flatten());
    [if is_square { minimum.max(0) } else { minimum }, maximum]
}

pub(super) fn find_bounds(values: impl Iterator<Item = i128>) -> Bounds {
    values.fold([i128::MAX, i128::MIN], |[minimum, maximum], value| {
        [minimum.min(value), maximum.max(value)]
    })
}
