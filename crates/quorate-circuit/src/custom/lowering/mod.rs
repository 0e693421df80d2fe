//! Turns the operations of a program into the tasks of a planner.

mod planes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_math::Field;

use super::boolean_lowering::apply_circuit;
use super::filtered::list_dependencies;
use super::limits::{check_stages, check_tasks};
use super::program::Interface;
use super::shape::{MatrixProductShape, count_elements, list_axes, list_broadcast_axes};
use super::{Array, ArrayType, BinaryOperator, BooleanCircuit, Input, Operation, Reduction};
use crate::ProgramError;
use crate::integer::{Division, Groups, Planes, Rows, encode_integer};
use crate::planner::{Planner, StagePlan, Vector};
use crate::report::RowMap;
use crate::stage::{InputId, VariableId};

/// Plans the stages of a program, and checks their cost against the limits. `planner` must be empty.
pub(super) fn plan_stages(
    interface: &Interface,
    planner: Planner,
) -> Result<StagePlan, ProgramError> {
    let mut lowering = Lowering::new(interface, planner);
    lowering.lower_operations(interface.types.len())?;
    lowering.plan_outputs()
}

/// A top-k that [`super::filtered`] runs between two plans.
#[derive(Clone, Copy)]
pub(super) struct Selection {
    pub operand: Array,
    pub count: usize,
    /// The filter ranks the maxima of groups of this many consecutive elements.
    pub group_size: usize,
}

/// Plans stages whose one view is what the filter of `selection` ranks, minus the least possible element.
pub(super) fn plan_operand(
    interface: &Interface,
    planner: Planner,
    selection: Selection,
) -> Result<StagePlan, ProgramError> {
    let mut lowering = Lowering::new(interface, planner);
    lowering.lower_operations(selection.operand.0 + 1)?;
    let groups = lowering.get_groups(selection);
    let (planner, [low, high]) = (&mut lowering.planner, groups.range);
    let mut values = groups.values;
    if groups.group_size > 1 {
        let rows = planner.arrange_groups(groups);
        let length = rows.length / groups.group_size;
        values = reduce_rows(
            planner,
            BinaryOperator::Maximum,
            rows,
            length,
            high.abs_diff(low),
        );
    }
    let view = planner.combine_vectors(&[(1, values)], -low);
    lowering.plan_views(vec![vec![view]])
}

/// Like [`plan_stages`], without the filter of `selection`. The parameter of the plan has the largest elements of the
/// view of [`plan_operand`] in descending order, and then their indices.
pub(super) fn plan_with_top_elements(
    interface: &Interface,
    planner: Planner,
    selection: Selection,
) -> Result<StagePlan, ProgramError> {
    let (mut lowering, Selection { operand, count, .. }) =
        (Lowering::new(interface, planner), selection);
    let planner = &mut lowering.planner;
    let parameter = planner.add_parameter(2 * count);
    let [values, indices] =
        [0, count].map(|start| planner.slice_vector(parameter, start..start + count));
    let values = planner.combine_vectors(&[(1, values)], interface.types[operand.0].minimum);
    let mut top_elements = [values, indices];
    lowering.lower_operations(operand.0 + 1)?;
    if selection.group_size > 1 {
        let groups = lowering.get_groups(selection);
        top_elements = lowering.planner.sort_top_groups(groups, indices);
    }
    lowering.top_elements = Some((operand, top_elements));
    lowering.lower_operations(interface.types.len())?;
    lowering.plan_outputs()
}

struct Lowering<'a> {
    interface: &'a Interface,
    planner: Planner,
    /// The row-major elements of each earlier array.
    vectors: Vec<Vector>,
    /// The bit planes of the vectors that have been converted.
    planes: BTreeMap<VariableId, Planes>,
    /// The sorted values and indices for each operand and count of a top-k.
    sorted: BTreeMap<(Array, usize), [Vector; 2]>,
    /// The operands and the counts of the top-k operations whose indices an output depends on.
    indexed: BTreeSet<(Array, usize)>,
    /// An operand whose largest values and their indices are given.
    top_elements: Option<(Array, [Vector; 2])>,
    /// Whether the inputs of a report are within the declared range.
    is_in_range: Option<Vector>,
}

impl<'a> Lowering<'a> {
    fn new(interface: &'a Interface, planner: Planner) -> Self {
        let outputs = interface
            .definition
            .outputs
            .iter()
            .map(|output| output.array);
        let operations = list_dependencies(&interface.definition.operations, outputs);
        let indexed = operations.filter_map(|operation| match *operation {
            Operation::TopKIndices { operand, count }
            | Operation::RowTopKIndices { operand, count } => Some((operand, count)),
            _ => None,
        });
        Self {
            interface,
            planner,
            vectors: Vec::new(),
            planes: BTreeMap::new(),
            sorted: BTreeMap::new(),
            indexed: indexed.collect(),
            top_elements: None,
            is_in_range: None,
        }
    }

    fn get_groups(&self, selection: Selection) -> Groups {
        Groups {
            values: self.vectors[selection.operand.0],
            range: self.get_type(selection.operand).get_range(),
            group_size: selection.group_size,
        }
    }

    /// Lowers those of the first `count` operations that have no vector yet.
    fn lower_operations(&mut self, count: usize) -> Result<(), ProgramError> {
        let interface = self.interface;
        for index in self.vectors.len()..count {
            let operation = &interface.definition.operations[index];
            let vector = self.lower_operation(operation, &interface.types[index].shape);
            self.vectors.push(vector);
            check_tasks(&self.planner).map_err(|cause| operation.build_error(index, cause))?;
        }
        Ok(())
    }

    fn plan_outputs(self) -> Result<StagePlan, ProgramError> {
        let list_vectors = |view| {
            (self.interface.iter_outputs(view))
                .map(|output| self.vectors[output.array.0])
                .chain(self.is_in_range)
                .collect()
        };
        let views = (0..self.interface.recipients.len())
            .map(list_vectors)
            .collect();
        self.plan_views(views)
    }

    fn plan_views(self, views: Vec<Vec<Vector>>) -> Result<StagePlan, ProgramError> {
        let plan = StagePlan::new(self.planner, views);
        check_stages(&plan).map_err(ProgramError::InvalidParameters)?;
        Ok(plan)
    }

    /// Returns the result of `operation`, if it is a top-k whose elements are given.
    fn read_top_elements(&mut self, operation: &Operation) -> Option<Vector> {
        let (operand, count) = operation.get_top_k()?;
        let (_, vectors) = self.top_elements.filter(|&(given, _)| given == operand)?;
        // No output depends on a larger count.
        let [values, indices] = (count <= vectors[0].length)
            .then(|| vectors.map(|vector| self.planner.slice_vector(vector, 0..count)))?;
        Some(match operation {
            Operation::TopKValues { .. } => values,
            Operation::TopKIndices { .. } => indices,
            _ => (self.planner).mark_indices(indices, self.vectors[operand.0].length),
        })
    }

    fn lower_operation(&mut self, operation: &Operation, shape: &[usize]) -> Vector {
        if let Some(vector) = self.read_top_elements(operation) {
            return vector;
        }
        match *operation {
            Operation::Input(ref input) => self.lower_input(input),
            Operation::Presence => {
                let (field, bank_count) = (self.interface.field, shape[0]);
                let banks = self.interface.bank_indices.clone();
                self.planner
                    .add_source(bank_count, true, move |builder, context| {
                        let flags = banks
                            .iter()
                            .map(|bank| context.included_banks.contains(bank).into());
                        builder.create_literal(field.encode_elements(&Vec::from_iter(flags)).into())
                    })
            }
            Operation::Constant { ref values, .. } => self.lower_constant(values),
            Operation::Binary {
                operator,
                left,
                right,
            } => {
                if let Some(vector) = self.compare_converted(operator, [left, right], shape) {
                    return vector;
                }
                let max_difference = self.get_type(left).get_max_difference(self.get_type(right));
                let [left, right] =
                    [left, right].map(|operand| self.broadcast_array(operand, shape));
                apply_operator(&mut self.planner, operator, left, right, max_difference)
            }
            Operation::Select {
                condition,
                if_true,
                if_false,
            } => {
                let [condition, if_true, if_false] = [condition, if_true, if_false]
                    .map(|operand| self.broadcast_array(operand, shape));
                self.planner.select_elements(condition, if_true, if_false)
            }
            Operation::Divide { operand, divisor } => self.planner.divide_vector(
                self.vectors[operand.0],
                self.get_type(operand).get_range(),
                divisor,
            ),
            Operation::SquareRoot { operand } => (self.planner)
                .compute_square_root(self.vectors[operand.0], self.get_type(operand).maximum),
            Operation::Remainder { operand, divisor } => {
                let quotient = self.lower_operation(&Operation::Divide { operand, divisor }, shape);
                self.planner
                    .combine_vectors(&[(1, self.vectors[operand.0]), (-divisor, quotient)], 0)
            }
            Operation::Quotient {
                dividend,
                divisor,
                factor,
                limit,
            } => self.lower_division([dividend, divisor], factor, limit, shape)[0],
            Operation::Modulo { dividend, divisor } => {
                self.lower_division([dividend, divisor], 1, None, shape)[1]
            }
            Operation::MatrixProduct { left, right } => self.lower_matrix_product([left, right]),
            Operation::Reduce {
                reduction,
                operand,
                ref axes,
            } => self.lower_reduction(reduction, operand, axes, count_elements(shape)),
            Operation::TopKMask { operand, count } => self.planner.mark_largest(
                self.vectors[operand.0],
                self.get_type(operand).get_range(),
                count,
            ),
            Operation::TopKValues { operand, count } => self.sort_largest(operand, count)[0],
            Operation::TopKIndices { operand, count } => self.sort_largest(operand, count)[1],
            Operation::RowTopKValues { operand, count } => self.sort_rows(operand, count)[0],
            Operation::RowTopKIndices { operand, count } => self.sort_rows(operand, count)[1],
            Operation::OrderStatistics { operand, ref ranks } => {
                self.planner.select_ranks(self.get_rows(operand), ranks)
            }
            Operation::TakeAlongAxis { operand, indices } => {
                let row_length = self.get_rows(operand).row_length;
                let table_shape = [&shape[..shape.len() - 1], &[row_length]].concat();
                let table = self.broadcast_array(operand, &table_shape);
                let indices = self.broadcast_array(indices, shape);
                self.planner.look_up_elements(table, row_length, indices)
            }
            Operation::Reshape { operand, .. } => self.vectors[operand.0],
            Operation::Broadcast { operand, .. } => self.broadcast_array(operand, shape),
            Operation::Transpose { operand, ref axes } => {
                let source_axes = list_axes(&self.get_type(operand).shape);
                let axes: Vec<_> = axes.iter().map(|&axis| source_axes[axis]).collect();
                self.planner
                    .gather_strided(self.vectors[operand.0], 0, &axes)
            }
            Operation::Slice {
                operand,
                axis,
                start,
                end,
                step,
            } => {
                let mut axes = list_axes(&self.get_type(operand).shape);
                let stride = axes[axis].1;
                axes[axis] = (shape[axis], stride * step.min(end));
                self.planner
                    .gather_strided(self.vectors[operand.0], start * stride, &axes)
            }
            Operation::Take {
                operand,
                axis,
                ref indices,
            } => self.take_elements(self.vectors[operand.0], operand, axis, indices),
            Operation::SumByIndex {
                operand,
                axis,
                ref indices,
            } => {
                let counts = [&shape[..axis], &shape[axis + 1..]].map(count_elements);
                let (indices, group_count) = (Arc::clone(indices), shape[axis]);
                (self.planner).map_rows(self.vectors[operand.0], count_elements(shape), move || {
                    RowMap::new(indices.iter().copied().map(Some), group_count).repeat_map(counts)
                })
            }
            Operation::List(_) => unreachable!("a validated program is bound"),
            Operation::Concatenate { ref operands, axis } => {
                let outer_count = count_elements(&shape[..axis]);
                let columns: Vec<_> = (operands.iter())
                    .map(|operand| {
                        self.planner
                            .transpose_matrix(self.vectors[operand.0], outer_count)
                    })
                    .collect();
                let columns = self.planner.concatenate_vectors(&columns);
                self.planner
                    .transpose_matrix(columns, columns.length / outer_count)
            }
            Operation::Circuit {
                ref circuit,
                ref operands,
            } => self.lower_circuit(circuit, operands, &shape[..shape.len() - 1]),
        }
    }

    fn get_type(&self, array: Array) -> &'a ArrayType {
        &self.interface.types[array.0]
    }

    fn broadcast_array(&mut self, array: Array, shape: &[usize]) -> Vector {
        let axes = list_broadcast_axes(&self.get_type(array).shape, shape);
        self.planner.gather_strided(self.vectors[array.0], 0, &axes)
    }

    /// Returns the `indices` of `axis` of `vector`, which has the shape of `array`.
    fn take_elements(
        &mut self,
        vector: Vector,
        array: Array,
        axis: usize,
        indices: &Arc<[usize]>,
    ) -> Vector {
        let (count, inner) = list_axes(&self.get_type(array).shape)[axis];
        let (length, indices) = (vector.length / count * indices.len(), Arc::clone(indices));
        self.planner.gather_list(vector, length, move || {
            let indices = Arc::clone(&indices);
            (0..length).map(move |element| {
                let (outer, position) = (
                    element / inner / indices.len(),
                    element / inner % indices.len(),
                );
                (outer * count + indices[position]) * inner + element % inner
            })
        })
    }

    fn lower_input(&mut self, input: &Input) -> Vector {
        let (length, default) = (
            input.get_element_count(),
            encode_integer(input.default.unwrap_or(0)),
        );
        let row_length = (self.interface.list.as_ref())
            .filter(|list| list.is_input(self.vectors.len()))
            .map(|_| count_elements(&input.shape[1..]));
        let mut parts = Vec::new();
        for (&bank, operations) in self
            .interface
            .bank_indices
            .iter()
            .zip(&self.interface.bank_inputs)
        {
            if let Ok(part) = operations.binary_search(&self.vectors.len()) {
                parts.push(
                    self.planner
                        .add_source(length, false, move |builder, context| {
                            if !context.included_banks.contains(&bank) {
                                return builder.create_constant(default, length);
                            }
                            if context.summed_banks.binary_search(&bank).is_ok() {
                                return builder.create_constant(0, length);
                            }
                            let id = InputId::from_bank(bank, part);
                            let Some((map, row_length)) =
                                context.input_maps.get(&bank).zip(row_length)
                            else {
                                return builder.read_input(id, 0, length);
                            };
                            let map = map.repeat_map([1, row_length]);
                            let values = builder.read_input(id, 0, map.get_input_row_count());
                            map.map_values(builder, values)
                        }),
                );
            }
        }
        let values = self.planner.concatenate_vectors(&parts);
        let Some(report_inputs) = self.interface.report_inputs else {
            return values;
        };
        let range = [input.minimum, input.maximum];
        let [values, is_in_range] =
            report_inputs.test_amounts(&mut self.planner, (values, parts.len()), range);
        self.is_in_range = Some(is_in_range);
        values
    }

    fn lower_constant(&mut self, values: &Arc<[i64]>) -> Vector {
        if let [value] = values[..] {
            return self.planner.create_constant(value, 1);
        }
        let (field, values): (Field, _) = (self.interface.field, Arc::clone(values));
        self.planner
            .add_source(values.len(), true, move |builder, _| {
                let elements = Vec::from_iter(values.iter().copied().map(encode_integer));
                builder.create_literal(field.encode_elements(&elements).into())
            })
    }

    fn lower_matrix_product(&mut self, operands: [Array; 2]) -> Vector {
        let [left, right] = operands.map(|operand| &self.get_type(operand).shape);
        let shape = MatrixProductShape::new(left, right).expect("the operation has been validated");
        let [left, right] = [0, 1].map(|side| {
            let axes = list_broadcast_axes(&shape.operands[side], &shape.batched_operands[side]);
            self.planner
                .gather_strided(self.vectors[operands[side].0], 0, &axes)
        });
        let counts = [
            count_elements(&shape.batch),
            shape.row_count,
            shape.inner_count,
            shape.column_count,
        ];
        self.planner.multiply_matrices(left, right, counts)
    }

    fn lower_reduction(
        &mut self,
        reduction: Reduction,
        operand: Array,
        axes: &[usize],
        length: usize,
    ) -> Vector {
        let operand_type = self.get_type(operand);
        let count = operand_type.get_element_count() / length;
        let producer = &self.interface.definition.operations[operand.0];
        // Returns `[count][length]` of an array that broadcasts to the operand.
        let mut arrange_rows = |array: Array| {
            let source_axes = list_broadcast_axes(&self.get_type(array).shape, &operand_type.shape);
            let mut order = Vec::from_iter(0..source_axes.len());
            order.sort_by_key(|axis| !axes.contains(axis));
            let axes: Vec<_> = order.into_iter().map(|axis| source_axes[axis]).collect();
            self.planner.gather_strided(self.vectors[array.0], 0, &axes)
        };
        let operator = match (reduction, producer) {
            // Inner products open one element per sum instead of one per summand.
            (
                Reduction::Sum,
                &Operation::Binary {
                    operator: BinaryOperator::Multiply,
                    left,
                    right,
                },
            ) => {
                let factors = [left, right].map(arrange_rows);
                let [left, right] = factors.map(|rows| self.planner.transpose_matrix(rows, count));
                return self
                    .planner
                    .multiply_matrices(left, right, [length, 1, count, 1]);
            }
            (Reduction::Sum, _) => {
                let rows = arrange_rows(operand);
                return self.planner.sum_axis(rows, count, length);
            }
            (Reduction::Minimum, _) => BinaryOperator::Minimum,
            (Reduction::Maximum, _) => BinaryOperator::Maximum,
        };
        let rows = arrange_rows(operand);
        if count > 1 && self.planner.should_convert(rows.length - length) {
            let rows = Rows {
                values: self.planner.transpose_matrix(rows, count),
                row_length: count,
                range: operand_type.get_range(),
            };
            let rank = (count - 1) * usize::from(reduction == Reduction::Maximum);
            return self.planner.select_ranks(rows, &[rank]);
        }
        let max_difference = operand_type.get_max_difference(operand_type);
        reduce_rows(&mut self.planner, operator, rows, length, max_difference)
    }

    fn sort_largest(&mut self, operand: Array, count: usize) -> [Vector; 2] {
        let rows = self.get_rows(operand);
        if self.planner.should_convert(rows.row_length) {
            return self.sort_rows(operand, count);
        }
        *self.sorted.entry((operand, count)).or_insert_with(|| {
            let ranking = self
                .planner
                .rank_largest(rows.values, rows.range, count, false);
            self.planner.sort_ranking(ranking)
        })
    }

    /// Returns the values and the indices, which may be zeros if no output depends on them.
    fn sort_rows(&mut self, operand: Array, count: usize) -> [Vector; 2] {
        let (rows, has_indices) = (
            self.get_rows(operand),
            self.indexed.contains(&(operand, count)),
        );
        *self.sorted.entry((operand, count)).or_insert_with(|| {
            match self.planner.sort_largest_in_rows(rows, count, has_indices)[..] {
                [values, indices] => [values, indices],
                ref sorted => [sorted[0], self.planner.create_constant(0, sorted[0].length)],
            }
        })
    }

    fn get_rows(&self, array: Array) -> Rows {
        let array_type = self.get_type(array);
        Rows {
            values: self.vectors[array.0],
            row_length: array_type.shape[array_type.shape.len() - 1],
            range: array_type.get_range(),
        }
    }

    /// Returns the quotient and the remainder. The divisor is inverted before it is broadcast, or
    /// repeated by [`Operation::Take`].
    fn lower_division(
        &mut self,
        [dividend, divisor]: [Array; 2],
        factor: i64,
        limit: Option<i64>,
        shape: &[usize],
    ) -> [Vector; 2] {
        let division = Division {
            dividend_range: self.get_type(dividend).get_range(),
            divisor_range: self.get_type(divisor).get_range(),
            factor,
            limit,
        };
        if let Some(results) = self.divide_converted([dividend, divisor], division, shape) {
            return results;
        }
        let inverted = match &self.interface.definition.operations[divisor.0] {
            Operation::Constant { values, .. } => self.planner.invert_public(values, division),
            &Operation::Take {
                operand,
                axis,
                ref indices,
            } if self.vectors[operand.0].length < self.vectors[divisor.0].length => (self
                .planner
                .invert_secret(self.vectors[operand.0], division))
            .map_vectors(|vector| self.take_elements(vector, operand, axis, indices)),
            _ => self
                .planner
                .invert_secret(self.vectors[divisor.0], division),
        };
        let axes = list_broadcast_axes(&self.get_type(divisor).shape, shape);
        let inverted = inverted.map_vectors(|vector| self.planner.gather_strided(vector, 0, &axes));
        let dividend = self.broadcast_array(dividend, shape);
        self.planner.divide_elements(dividend, inverted, division)
    }

    fn lower_circuit(
        &mut self,
        circuit: &Arc<BooleanCircuit>,
        operands: &[Array],
        batch: &[usize],
    ) -> Vector {
        let instance_count = count_elements(batch);
        let arrange_wires = |(&operand, &width): (&Array, &usize)| {
            let bits = self.broadcast_array(operand, &[batch, &[width]].concat());
            self.planner.transpose_matrix(bits, instance_count)
        };
        let inputs: Vec<_> = operands
            .iter()
            .zip(&circuit.input_widths)
            .map(arrange_wires)
            .collect();
        let inputs = self.planner.concatenate_vectors(&inputs);
        let outputs = apply_circuit(&mut self.planner, circuit, inputs);
        self.planner
            .transpose_matrix(outputs, outputs.length / instance_count)
    }
}

/// Combines the `rows` of `length` elements pairwise, by a minimum or a maximum.
fn reduce_rows(
    planner: &mut Planner,
    operator: BinaryOperator,
    mut rows: Vector,
    length: usize,
    max_difference: u64,
) -> Vector {
    while rows.length > length {
        let half = rows.length / length / 2 * length;
        let [left, right, unpaired] = [0..half, half..2 * half, 2 * half..rows.length]
            .map(|range| planner.slice_vector(rows, range));
        let winners = apply_operator(planner, operator, left, right, max_difference);
        rows = planner.concatenate_vectors(&[winners, unpaired]);
    }
    rows
}

fn apply_operator(
    planner: &mut Planner,
    operator: BinaryOperator,
    left: Vector,
    right: Vector,
    max_difference: u64,
) -> Vector {
    let mut test_exceeds = |larger, smaller, margin: i64| {
        let excess = planner.combine_vectors(&[(1, larger), (-1, smaller)], -margin);
        planner.test_non_negative(excess, max_difference)
    };
    match operator {
        BinaryOperator::Add => planner.combine_vectors(&[(1, left), (1, right)], 0),
        BinaryOperator::Subtract => planner.combine_vectors(&[(1, left), (-1, right)], 0),
        BinaryOperator::Multiply => planner.multiply_vectors(left, right),
        BinaryOperator::Less => test_exceeds(right, left, 1),
        BinaryOperator::LessOrEqual => test_exceeds(right, left, 0),
        BinaryOperator::Greater => test_exceeds(left, right, 1),
        BinaryOperator::GreaterOrEqual => test_exceeds(left, right, 0),
        BinaryOperator::Equal => {
            let difference = planner.combine_vectors(&[(1, left), (-1, right)], 0);
            planner.test_zero(difference, max_difference)
        }
        BinaryOperator::NotEqual => {
            let is_equal =
                apply_operator(planner, BinaryOperator::Equal, left, right, max_difference);
            planner.combine_vectors(&[(-1, is_equal)], 1)
        }
        BinaryOperator::Minimum => {
            let is_left_larger = test_exceeds(left, right, 0);
            planner.select_elements(is_left_larger, right, left)
        }
        BinaryOperator::Maximum => {
            let is_left_larger = test_exceeds(left, right, 0);
            planner.select_elements(is_left_larger, left, right)
        }
    }
}
