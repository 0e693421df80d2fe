//! The reference evaluator: the meaning of each operation, on plain integers.
//!
//! It shares no code with the compiler beyond the shapes, so that tests can compare the two.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::limits::check_cleartext;
use super::shape::{MatrixProductShape, count_elements};
use super::{
    Array, ArrayType, BankInput, BinaryOperator, CustomProgram, Input, Operation, OutputArray,
    Reduction,
};
use crate::ProgramError;

impl CustomProgram {
    /// Computes all outputs in cleartext. `inputs` has the arrays of each zero-based bank that is
    /// not absent.
    pub fn evaluate_outputs(
        &self,
        inputs: &BTreeMap<usize, BankInput>,
    ) -> Result<Vec<OutputArray>, ProgramError> {
        self.require_inputs(|bank| inputs.contains_key(&bank))?;
        for (&bank, arrays) in inputs {
            self.flatten_input(bank, arrays)?;
        }
        let definition = self.get_definition();
        let mut last_readers = Vec::from_iter(0..definition.operations.len());
        for (index, operation) in definition.operations.iter().enumerate() {
            for operand in operation.list_operands() {
                last_readers[operand.0] = index;
            }
        }
        for output in &definition.outputs {
            last_readers[output.array.0] = definition.operations.len();
        }
        check_cleartext(self.get_types(), &last_readers)
            .map_err(ProgramError::InvalidParameters)?;
        let mut evaluator = Evaluator {
            banks: self.iter_banks().collect(),
            types: self.get_types(),
            inputs,
            arrays: Vec::new(),
        };
        for (index, operation) in definition.operations.iter().enumerate() {
            let values = evaluator.evaluate_operation(operation, &self.get_types()[index].shape);
            evaluator.arrays.push(values);
            for Array(array) in operation.list_operands().into_iter().chain([Array(index)]) {
                if last_readers[array] == index {
                    evaluator.arrays[array] = Vec::new();
                }
            }
        }
        let outputs = definition.outputs.iter();
        Ok(outputs
            .map(|output| self.build_output(output, evaluator.arrays[output.array.0].clone()))
            .collect())
    }
}

struct Evaluator<'a> {
    banks: Vec<(usize, &'a String)>,
    types: &'a [ArrayType],
    inputs: &'a BTreeMap<usize, BankInput>,
    arrays: Vec<Vec<i64>>,
}

impl Evaluator<'_> {
    fn evaluate_operation(&self, operation: &Operation, shape: &[usize]) -> Vec<i64> {
        let read = |array, index: &[usize]| self.read_element(array, index);
        let read_along = |array, axis: usize, position: usize, index: &[usize]| {
            let mut index = index.to_vec();
            index[axis] = position;
            read(array, &index)
        };
        match *operation {
            Operation::Input(ref input) => self.read_input(input),
            Operation::Presence => {
                build_array(shape, |index| self.inputs.contains_key(&index[0]).into())
            }
            Operation::Constant { ref values, .. } => values.to_vec(),
            Operation::Binary {
                operator,
                left,
                right,
            } => build_array(shape, |index| {
                apply_operator(operator, read(left, index), read(right, index))
            }),
            Operation::Select {
                condition,
                if_true,
                if_false,
            } => build_array(shape, |index| {
                read(
                    if read(condition, index) == 1 {
                        if_true
                    } else {
                        if_false
                    },
                    index,
                )
            }),
            Operation::Divide { operand, divisor } => {
                build_array(shape, |index| read(operand, index).div_euclid(divisor))
            }
            Operation::SquareRoot { operand } => {
                build_array(shape, |index| read(operand, index).isqrt())
            }
            Operation::Remainder { operand, divisor } => {
                build_array(shape, |index| read(operand, index).rem_euclid(divisor))
            }
            Operation::Quotient {
                dividend,
                divisor,
                factor,
                limit,
            } => build_array(shape, |index| {
                let product = i128::from(read(dividend, index)) * i128::from(factor);
                let limit = i128::from(limit.unwrap_or(i64::MAX));
                divide_floor(product, read(divisor, index).into())[0].clamp(-limit, limit) as i64
            }),
            Operation::Modulo { dividend, divisor } => build_array(shape, |index| {
                divide_floor(read(dividend, index).into(), read(divisor, index).into())[1] as i64
            }),
            Operation::MatrixProduct { left, right } => self.multiply_matrices(left, right),
            Operation::Reduce {
                reduction,
                operand,
                ref axes,
            } => self.reduce_axes(reduction, operand, axes, shape),
            Operation::TopKMask { operand, count } => {
                let mut flags = vec![0; shape[0]];
                sort_indices(&self.arrays[operand.0])[..count]
                    .iter()
                    .for_each(|&index| flags[index] = 1);
                flags
            }
            Operation::TopKValues { operand, count }
            | Operation::RowTopKValues { operand, count } => {
                self.map_sorted_rows(operand, count, |row, order, rank| row[order[rank]])
            }
            Operation::TopKIndices { operand, count }
            | Operation::RowTopKIndices { operand, count } => {
                self.map_sorted_rows(operand, count, |_, order, rank| order[rank] as i64)
            }
            Operation::OrderStatistics { operand, ref ranks } => {
                self.map_sorted_rows(operand, ranks.len(), |row, order, index| {
                    row[order[row.len() - 1 - ranks[index]]]
                })
            }
            Operation::TakeAlongAxis { operand, indices } => build_array(shape, |index| {
                read_along(
                    operand,
                    shape.len() - 1,
                    read(indices, index) as usize,
                    index,
                )
            }),
            Operation::Reshape { operand, .. } => self.arrays[operand.0].clone(),
            Operation::Broadcast { operand, .. } => {
                build_array(shape, |index| read(operand, index))
            }
            Operation::Transpose { operand, ref axes } => build_array(shape, |index| {
                let mut source = index.to_vec();
                axes.iter()
                    .zip(index)
                    .for_each(|(&axis, &position)| source[axis] = position);
                read(operand, &source)
            }),
            Operation::Slice {
                operand,
                axis,
                start,
                step,
                ..
            } => build_array(shape, |index| {
                read_along(operand, axis, start + index[axis] * step, index)
            }),
            Operation::Take {
                operand,
                axis,
                ref indices,
            } => build_array(shape, |index| {
                read_along(operand, axis, indices[index[axis]], index)
            }),
            Operation::SumByIndex {
                operand,
                axis,
                ref indices,
            } => {
                let mut sums = vec![0; count_elements(shape)];
                visit_indices(&self.types[operand.0].shape, |source| {
                    let mut target = source.to_vec();
                    target[axis] = indices[source[axis]];
                    sums[locate_element(shape, &target)] += read(operand, source);
                });
                sums
            }
            Operation::List(_) => unreachable!("a validated program is bound"),
            Operation::Concatenate { ref operands, axis } => {
                let list_positions = |&operand: &Array| {
                    (0..self.types[operand.0].shape[axis]).map(move |position| (operand, position))
                };
                let sources: Vec<_> = operands.iter().flat_map(list_positions).collect();
                build_array(shape, |index| {
                    let (operand, position) = sources[index[axis]];
                    read_along(operand, axis, position, index)
                })
            }
            Operation::Circuit {
                ref circuit,
                ref operands,
            } => {
                let mut values = Vec::new();
                visit_indices(&shape[..shape.len() - 1], |instance| {
                    let bits = operands.iter().zip(&circuit.input_widths).flat_map(
                        |(&operand, &width)| {
                            (0..width)
                                .map(move |bit| read(operand, &[instance, &[bit]].concat()) == 1)
                        },
                    );
                    values.extend(
                        circuit
                            .evaluate_bits(bits.collect())
                            .into_iter()
                            .map(i64::from),
                    );
                });
                values
            }
        }
    }

    fn read_element(&self, array: Array, index: &[usize]) -> i64 {
        self.arrays[array.0][locate_element(&self.types[array.0].shape, index)]
    }

    fn read_input(&self, input: &Input) -> Vec<i64> {
        let mut values = Vec::new();
        for &(bank, name) in &self.banks {
            if input.bank.as_ref().is_none_or(|supplier| supplier == name) {
                match self.inputs.get(&bank) {
                    Some(arrays) => values.extend(&arrays[&input.name]),
                    None => {
                        values.extend(input.default.iter().cycle().take(input.get_element_count()))
                    }
                }
            }
        }
        values
    }

    fn multiply_matrices(&self, left: Array, right: Array) -> Vec<i64> {
        let shape = MatrixProductShape::new(&self.types[left.0].shape, &self.types[right.0].shape)
            .expect("the program has been validated");
        let mut values = Vec::new();
        visit_indices(&shape.batch, |instance| {
            let corner = [instance, &[0, 0]].concat();
            let left = &self.arrays[left.0][locate_element(&shape.operands[0], &corner)..];
            let right = &self.arrays[right.0][locate_element(&shape.operands[1], &corner)..];
            values.extend(build_array(
                &[shape.row_count, shape.column_count],
                |index| {
                    let multiply_entries = |inner: usize| {
                        left[index[0] * shape.inner_count + inner]
                            * right[inner * shape.column_count + index[1]]
                    };
                    (0..shape.inner_count).map(multiply_entries).sum()
                },
            ));
        });
        values
    }

    fn reduce_axes(
        &self,
        reduction: Reduction,
        operand: Array,
        axes: &[usize],
        shape: &[usize],
    ) -> Vec<i64> {
        let (operator, identity) = match reduction {
            Reduction::Sum => (BinaryOperator::Add, 0),
            Reduction::Minimum => (BinaryOperator::Minimum, i64::MAX),
            Reduction::Maximum => (BinaryOperator::Maximum, i64::MIN),
        };
        let operand_shape = &self.types[operand.0].shape;
        let mut kept_shape = operand_shape.clone();
        axes.iter().for_each(|&axis| kept_shape[axis] = 1);
        let mut values = vec![identity; count_elements(shape)];
        visit_indices(operand_shape, |index| {
            let value = &mut values[locate_element(&kept_shape, index)];
            *value = apply_operator(operator, *value, self.read_element(operand, index));
        });
        values
    }

    /// Returns `count` elements per row of `operand`, each from the row, its [`sort_indices`] and an index.
    fn map_sorted_rows(
        &self,
        operand: Array,
        count: usize,
        get_element: impl Fn(&[i64], &[usize], usize) -> i64,
    ) -> Vec<i64> {
        let shape = &self.types[operand.0].shape;
        let mut values = Vec::new();
        for row in self.arrays[operand.0].chunks(shape[shape.len() - 1]) {
            let order = sort_indices(row);
            values.extend((0..count).map(|index| get_element(row, &order, index)));
        }
        values
    }
}

/// Returns the indices of `values` in stable descending order.
fn sort_indices(values: &[i64]) -> Vec<usize> {
    let mut indices = Vec::from_iter(0..values.len());
    indices.sort_by_key(|&index| Reverse(values[index]));
    indices
}

/// Returns the quotient toward negative infinity and the remainder, or zeros if `divisor` is zero.
fn divide_floor(dividend: i128, divisor: i128) -> [i128; 2] {
    if divisor == 0 {
        return [0, 0];
    }
    let quotient = dividend / divisor - i128::from(dividend % divisor * divisor < 0);
    [quotient, dividend - quotient * divisor]
}

fn apply_operator(operator: BinaryOperator, left: i64, right: i64) -> i64 {
    match operator {
        BinaryOperator::Add => left + right,
        BinaryOperator::Subtract => left - right,
        BinaryOperator::Multiply => left * right,
        BinaryOperator::Less => (left < right).into(),
        BinaryOperator::LessOrEqual => (left <= right).into(),
        BinaryOperator::Greater => (left > right).into(),
        BinaryOperator::GreaterOrEqual => (left >= right).into(),
        BinaryOperator::Equal => (left == right).into(),
        BinaryOperator::NotEqual => (left != right).into(),
        BinaryOperator::Minimum => left.min(right),
        BinaryOperator::Maximum => left.max(right),
    }
}

/// Returns the row-major offset of `index` in an array of `shape`, which is broadcast as needed.
fn locate_element(shape: &[usize], index: &[usize]) -> usize {
    let axes = shape.iter().zip(&index[index.len() - shape.len()..]);
    axes.fold(0, |offset, (&count, &position)| {
        offset * count + position.min(count - 1)
    })
}

fn build_array(shape: &[usize], compute_element: impl Fn(&[usize]) -> i64) -> Vec<i64> {
    let mut values = Vec::with_capacity(count_elements(shape));
    visit_indices(shape, |index| values.push(compute_element(index)));
    values
}

/// Calls `visit` on each index of `shape`, in row-major order.
fn visit_indices(shape: &[usize], mut visit: impl FnMut(&[usize])) {
    let mut index = vec![0; shape.len()];
    loop {
        visit(&index);
        let Some(axis) = (0..shape.len()).rfind(|&axis| index[axis] + 1 < shape[axis]) else {
            return;
        };
        index[axis] += 1;
        index[axis + 1..].fill(0);
    }
}
