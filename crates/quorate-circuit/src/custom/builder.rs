//! Builds a program one operation at a time.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use super::list::ListTyping;
use super::typing::TypeTable;
use super::{
    Array, ArrayType, BinaryOperator, BooleanCircuit, CustomProgram, Definition, Input, ListColumn,
    ListOperation, Notation, Operation, Output, RankFormula, Reduction,
};
use crate::ProgramError;
use crate::integer::MAX_RANKED_COUNT;

type Outcome<T = Array> = Result<T, ProgramError>;

/// Records operations on arrays.
///
/// Each method checks shapes and ranges at once. If it fails, the builder is unchanged. Operands of
/// different shapes are broadcast, and a negative axis counts from the last, as in NumPy.
#[derive(Clone, Debug)]
pub struct ProgramBuilder {
    table: TypeTable,
    list: ListTyping,
    operations: Vec<Operation>,
    outputs: Vec<Output>,
}

macro_rules! define_binary_methods {
    ($($(#[$documentation:meta])* $method:ident => $operator:ident,)*) => {$(
        $(#[$documentation])*
        pub fn $method(&mut self, left: Array, right: Array) -> Outcome {
            self.push_operation(Operation::Binary { operator: BinaryOperator::$operator, left, right })
        }
    )*};
}

impl ProgramBuilder {
    /// Starts a program for a cluster with these `banks`, in the order of its roster.
    pub fn new(banks: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let banks = banks.into_iter().map(Into::into).collect();
        Self {
            table: TypeTable {
                banks,
                types: Vec::new(),
            },
            list: ListTyping::default(),
            operations: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// Returns the shape and the range of `array`.
    pub fn get_type(&self, array: Array) -> Outcome<&ArrayType> {
        self.table
            .get_type(array)
            .map_err(ProgramError::InvalidParameters)
    }

    /// Appends any operation. The other methods are shorthands for this one.
    pub fn push_operation(&mut self, operation: Operation) -> Outcome {
        let array = self.list.push_operation(&mut self.table, &operation)?;
        if let Err(error) = self.list.widen_bounds(&mut self.table, &operation) {
            self.table.types.truncate(array.0);
            self.list.truncate_operations(array.0);
            return Err(error);
        }
        self.operations.push(operation);
        Ok(array)
    }

    /// Returns a secret input.
    pub fn declare_input(&mut self, input: Input) -> Outcome {
        self.push_operation(Operation::Input(input))
    }

    /// Makes this a program over a counterparty list of up to `max_row_count` rows, and returns its public
    /// length. It must be the first call. [`Self::get_type`] gives the shapes for the longest list.
    pub fn declare_list(&mut self, max_row_count: usize) -> Outcome {
        self.push_operation(Operation::List(ListOperation::Declaration {
            max_row_count,
        }))
    }

    /// Returns a secret input by ID, which has an axis over the list before [`Input::shape`].
    pub fn declare_list_input(&mut self, input: Input) -> Outcome {
        self.push_operation(Operation::List(ListOperation::Input(input)))
    }

    /// Returns the public numbers of a `column` of the list.
    pub fn read_list_column(&mut self, column: ListColumn) -> Outcome {
        self.push_operation(Operation::List(ListOperation::Column(column)))
    }

    /// Returns the sums of `operand` over the counterparties with one value in `column` of the list.
    pub fn sum_groups(&mut self, operand: Array, column: &str, max_group_count: usize) -> Outcome {
        self.push_operation(Operation::List(ListOperation::SumGroups {
            operand,
            column: column.to_owned(),
            max_group_count,
        }))
    }

    /// Returns, for each counterparty, the element of `operand` that belongs to its group.
    pub fn expand_groups(&mut self, operand: Array) -> Outcome {
        self.push_operation(Operation::List(ListOperation::ExpandGroups { operand }))
    }

    /// Returns whether the length of `axis` of `array` depends on the list.
    pub fn is_list_axis(&self, array: Array, axis: usize) -> bool {
        self.list.is_list_axis(array, axis)
    }

    /// Discloses `array` to `recipients`, as plain integers.
    pub fn declare_output(
        &mut self,
        name: &str,
        array: Array,
        recipients: impl IntoIterator<Item = impl Into<String>>,
    ) -> Outcome<()> {
        let recipients = recipients.into_iter().map(Into::into).collect();
        self.push_output(Output {
            name: name.to_owned(),
            array,
            recipients,
            notation: Notation::INTEGER,
        })
    }

    /// Appends an output with any notation.
    pub fn push_output(&mut self, output: Output) -> Outcome<()> {
        output.validate_value(&self.table)?;
        self.list.validate_output(&output)?;
        self.outputs.push(output);
        Ok(())
    }

    /// Checks the program as a whole against the limits.
    pub fn build_program(self) -> Outcome<CustomProgram> {
        Definition {
            banks: self.table.banks,
            operations: self.operations,
            outputs: self.outputs,
        }
        .try_into()
    }

    /// Returns one public element per bank: 1 if the job includes its input, 0 if it is absent.
    pub fn read_presence(&mut self) -> Outcome {
        self.push_operation(Operation::Presence)
    }

    /// Returns a public scalar.
    pub fn create_scalar(&mut self, value: i64) -> Outcome {
        self.create_constant([], [value])
    }

    /// Returns a public array of `shape` with the row-major `values`.
    pub fn create_constant(
        &mut self,
        shape: impl Into<Vec<usize>>,
        values: impl Into<Arc<[i64]>>,
    ) -> Outcome {
        self.push_operation(Operation::Constant {
            shape: shape.into(),
            values: values.into(),
        })
    }

    define_binary_methods! {
        /// Returns `left + right`.
        add_arrays => Add,
        /// Returns `left - right`.
        subtract_arrays => Subtract,
        /// Returns `left * right`, element by element.
        multiply_arrays => Multiply,
        /// Returns 1 where `left < right`, and 0 elsewhere.
        test_less => Less,
        /// Returns 1 where `left <= right`, and 0 elsewhere.
        test_less_or_equal => LessOrEqual,
        /// Returns 1 where `left > right`, and 0 elsewhere.
        test_greater => Greater,
        /// Returns 1 where `left >= right`, and 0 elsewhere.
        test_greater_or_equal => GreaterOrEqual,
        /// Returns 1 where `left == right`, and 0 elsewhere.
        test_equal => Equal,
        /// Returns 1 where `left != right`, and 0 elsewhere.
        test_not_equal => NotEqual,
        /// Returns the smaller of `left` and `right`, element by element.
        select_minimum => Minimum,
        /// Returns the larger of `left` and `right`, element by element.
        select_maximum => Maximum,
    }

    /// Returns `if_true` where `condition` is 1, and `if_false` where it is 0.
    pub fn select_elements(
        &mut self,
        condition: Array,
        if_true: Array,
        if_false: Array,
    ) -> Outcome {
        self.push_operation(Operation::Select {
            condition,
            if_true,
            if_false,
        })
    }

    /// Returns `floor(operand / divisor)`, exactly. It rescales a product of fixed-point values. A
    /// power of two costs as much as one comparison, and another divisor up to six times that.
    pub fn divide_array(&mut self, operand: Array, divisor: i64) -> Outcome {
        self.push_operation(Operation::Divide { operand, divisor })
    }

    /// Returns `operand` modulo `divisor`, which is never negative, at the cost of a division.
    pub fn compute_remainder(&mut self, operand: Array, divisor: i64) -> Outcome {
        self.push_operation(Operation::Remainder { operand, divisor })
    }

    /// Returns `floor(dividend * factor / divisor)`, exactly, and 0 where `divisor` is 0. `factor` sets
    /// the precision: 10,000 gives basis points. The result saturates at plus and minus `limit`.
    pub fn divide_arrays(
        &mut self,
        dividend: Array,
        divisor: Array,
        factor: i64,
        limit: Option<i64>,
    ) -> Outcome {
        self.push_operation(Operation::Quotient {
            dividend,
            divisor,
            factor,
            limit,
        })
    }

    /// Returns `dividend` modulo `divisor`, with the sign of `divisor`, and 0 where `divisor` is 0.
    pub fn compute_modulo(&mut self, dividend: Array, divisor: Array) -> Outcome {
        self.push_operation(Operation::Modulo { dividend, divisor })
    }

    /// Returns `left @ right`. For two vectors that is their inner product. It costs as much
    /// communication as one multiplication per element of the result.
    pub fn multiply_matrices(&mut self, left: Array, right: Array) -> Outcome {
        self.push_operation(Operation::MatrixProduct { left, right })
    }

    /// Returns the sums over `axes`.
    pub fn sum_axes(&mut self, operand: Array, axes: &[isize]) -> Outcome {
        self.reduce_axes(Reduction::Sum, operand, Some(axes))
    }

    /// Returns `reduction` over `axes`, or over all elements for `None`.
    pub fn reduce_axes(
        &mut self,
        reduction: Reduction,
        operand: Array,
        axes: Option<&[isize]>,
    ) -> Outcome {
        let axes = match axes {
            Some(axes) => self.resolve_axes(operand, axes)?,
            None => (0..self.get_type(operand)?.shape.len()).collect(),
        };
        self.push_operation(Operation::Reduce {
            reduction,
            operand,
            axes,
        })
    }

    /// Returns 1 for the `count` largest elements of a vector, and 0 for the others. Of equal
    /// elements, the earlier ones are selected.
    pub fn mark_top_k(&mut self, operand: Array, count: usize) -> Outcome {
        self.push_operation(Operation::TopKMask { operand, count })
    }

    /// Returns the `count` largest elements of a vector in descending order, and their indices.
    pub fn find_top_k(&mut self, operand: Array, count: usize) -> Outcome<(Array, Array)> {
        let values = self.push_operation(Operation::TopKValues { operand, count })?;
        Ok((
            values,
            self.push_operation(Operation::TopKIndices { operand, count })?,
        ))
    }

    /// Like [`Self::find_top_k`], along `axis`. [`Self::take_along_axis`] fetches a payload by the indices.
    pub fn find_top_k_along_axis(
        &mut self,
        operand: Array,
        count: usize,
        axis: isize,
    ) -> Outcome<(Array, Array)> {
        self.push_atomically(|builder| {
            let operand = builder.swap_with_last_axis(operand, axis)?;
            // Only the operations on vectors can filter first.
            if builder.get_type(operand)?.shape.len() == 1 && count <= MAX_RANKED_COUNT {
                return builder.find_top_k(operand, count);
            }
            let values = builder.push_operation(Operation::RowTopKValues { operand, count })?;
            let indices = builder.push_operation(Operation::RowTopKIndices { operand, count })?;
            Ok((
                builder.swap_with_last_axis(values, axis)?,
                builder.swap_with_last_axis(indices, axis)?,
            ))
        })
    }

    /// Returns the elements along `axis` in ascending order, and their indices. Equal elements keep their order.
    pub fn sort_along_axis(&mut self, operand: Array, axis: isize) -> Outcome<(Array, Array)> {
        self.push_atomically(|builder| {
            let index = builder.resolve_axis(operand, axis)?;
            if builder.is_list_axis(operand, index) {
                return Err(ProgramError::InvalidParameters(format!(
                    "axis {axis} is over the list, whose length can change; take a top-k or quantiles along it"
                )));
            }
            let (length, zero) = (builder.get_type(operand)?.shape[index], builder.create_scalar(0)?);
            let negated = builder.subtract_arrays(zero, operand)?;
            let (values, indices) = builder.find_top_k_along_axis(negated, length, axis)?;
            Ok((builder.subtract_arrays(zero, values)?, indices))
        })
    }

    /// Returns the square root of each element, rounded down. The range of `operand` must be from 0 to below 2^58.
    pub fn compute_square_root(&mut self, operand: Array) -> Outcome {
        self.push_operation(Operation::SquareRoot { operand })
    }

    /// Returns the elements of `operand` at the secret `indices` along its `axis`. The other axes are broadcast.
    pub fn take_along_axis(&mut self, operand: Array, indices: Array, axis: isize) -> Outcome {
        self.push_atomically(|builder| {
            let operand = builder.swap_with_last_axis(operand, axis)?;
            // Broadcasting aligns the last axes.
            let axis = builder.resolve_axis(operand, axis)? as isize
                - builder.get_type(operand)?.shape.len() as isize;
            let indices = builder.swap_with_last_axis(indices, axis)?;
            let elements = builder.push_operation(Operation::TakeAlongAxis { operand, indices })?;
            builder.swap_with_last_axis(elements, axis)
        })
    }

    /// Returns the elements at the zero-based `ranks` if `axis` were in ascending order.
    pub fn select_ranks(
        &mut self,
        operand: Array,
        ranks: impl Into<Arc<[usize]>>,
        axis: isize,
    ) -> Outcome {
        let ranks = ranks.into();
        self.push_atomically(|builder| {
            let operand = builder.swap_with_last_axis(operand, axis)?;
            let elements = builder.push_operation(Operation::OrderStatistics { operand, ranks })?;
            builder.swap_with_last_axis(elements, axis)
        })
    }

    /// Like [`Self::select_ranks`], for an `axis` over the list or its groups.
    pub fn select_list_ranks(
        &mut self,
        operand: Array,
        ranks: Vec<RankFormula>,
        axis: isize,
    ) -> Outcome {
        self.push_atomically(|builder| {
            let operand = builder.swap_with_last_axis(operand, axis)?;
            let elements = builder
                .push_operation(Operation::List(ListOperation::Quantiles { operand, ranks }))?;
            builder.swap_with_last_axis(elements, axis)
        })
    }

    /// Returns the nearest-rank quantile along `axis`, which the result lacks: the smallest element that
    /// at least `numerator / denominator` of the elements do not exceed.
    pub fn compute_quantile(
        &mut self,
        operand: Array,
        [numerator, denominator]: [u32; 2],
        axis: isize,
    ) -> Outcome {
        let Some(divisor) =
            NonZeroU64::new(denominator.into()).filter(|_| numerator <= denominator)
        else {
            return Err(ProgramError::InvalidParameters(format!(
                "the quantile is {numerator}/{denominator}, expected 0 to 1"
            )));
        };
        let mut shape = self.get_type(operand)?.shape.clone();
        let axis_index = self.require_axis(operand, axis)?;
        let length = shape.remove(axis_index);
        let rank = RankFormula {
            factor: numerator.into(),
            offset: -1,
            divisor,
        };
        let elements = match self.is_list_axis(operand, axis_index) {
            true => self.select_list_ranks(operand, vec![rank], axis)?,
            false => self.select_ranks(operand, [rank.compute_rank(length)], axis)?,
        };
        self.reshape_array(elements, shape)
    }

    /// Returns the same elements with another `shape`.
    pub fn reshape_array(&mut self, operand: Array, shape: impl Into<Vec<usize>>) -> Outcome {
        self.push_operation(Operation::Reshape {
            operand,
            shape: shape.into(),
        })
    }

    /// Returns `operand` repeated to `shape`.
    pub fn broadcast_array(&mut self, operand: Array, shape: impl Into<Vec<usize>>) -> Outcome {
        self.push_operation(Operation::Broadcast {
            operand,
            shape: shape.into(),
        })
    }

    /// Returns `operand` with its axis `axes[i]` as axis `i`.
    pub fn transpose_array(&mut self, operand: Array, axes: &[isize]) -> Outcome {
        let axes = self.resolve_axes(operand, axes)?;
        self.push_operation(Operation::Transpose { operand, axes })
    }

    /// Returns every `step`-th index in `range` of `axis`.
    pub fn slice_array(
        &mut self,
        operand: Array,
        axis: isize,
        range: Range<usize>,
        step: usize,
    ) -> Outcome {
        let axis = self.resolve_axis(operand, axis)?;
        self.push_operation(Operation::Slice {
            operand,
            axis,
            start: range.start,
            end: range.end,
            step,
        })
    }

    /// Returns the public `indices` of `axis`.
    pub fn take_indices(
        &mut self,
        operand: Array,
        axis: isize,
        indices: impl Into<Arc<[usize]>>,
    ) -> Outcome {
        let axis = self.resolve_axis(operand, axis)?;
        self.push_operation(Operation::Take {
            operand,
            axis,
            indices: indices.into(),
        })
    }

    /// Returns `operands` joined along `axis`.
    pub fn concatenate_arrays(&mut self, operands: &[Array], axis: isize) -> Outcome {
        let axis = operands
            .first()
            .map_or(Ok(0), |&first| self.resolve_axis(first, axis))?;
        self.push_operation(Operation::Concatenate {
            operands: operands.to_vec(),
            axis,
        })
    }

    /// Applies `circuit` to a batch, and returns one array per output of the circuit. The last axis
    /// of each array holds its bits, and the other axes are the batch.
    pub fn apply_circuit(
        &mut self,
        circuit: Arc<BooleanCircuit>,
        operands: &[Array],
    ) -> Outcome<Vec<Array>> {
        let widths: Vec<_> = circuit.outputs.iter().map(Vec::len).collect();
        let bits = self.push_operation(Operation::Circuit {
            circuit,
            operands: operands.to_vec(),
        })?;
        let mut end = 0;
        let slice_output = |width| {
            end += width;
            self.slice_array(bits, -1, end - width..end, 1)
        };
        widths.into_iter().map(slice_output).collect()
    }

    /// Removes the operations of `push_operations` again if it fails.
    fn push_atomically<T>(
        &mut self,
        push_operations: impl FnOnce(&mut Self) -> Outcome<T>,
    ) -> Outcome<T> {
        let operation_count = self.operations.len();
        push_operations(self).inspect_err(|_| {
            self.operations.truncate(operation_count);
            self.table.types.truncate(operation_count);
            self.list.truncate_operations(operation_count);
        })
    }

    fn swap_with_last_axis(&mut self, operand: Array, axis: isize) -> Outcome {
        let axis = self.require_axis(operand, axis)?;
        let last_axis = self.get_type(operand)?.shape.len() - 1;
        if axis == last_axis {
            return Ok(operand);
        }
        let mut axes = Vec::from_iter(0..=last_axis);
        axes.swap(axis, last_axis);
        self.push_operation(Operation::Transpose { operand, axes })
    }

    /// Like [`Self::resolve_axis`], for an axis that no operation will check.
    fn require_axis(&self, operand: Array, axis: isize) -> Outcome<usize> {
        let axis = self.resolve_axis(operand, axis)?;
        (self.get_type(operand)?.get_axis_length(axis)).map_err(ProgramError::InvalidParameters)?;
        Ok(axis)
    }

    fn resolve_axes(&self, operand: Array, axes: &[isize]) -> Outcome<Vec<usize>> {
        axes.iter()
            .map(|&axis| self.resolve_axis(operand, axis))
            .collect()
    }

    fn resolve_axis(&self, operand: Array, axis: isize) -> Outcome<usize> {
        let shape = &self.get_type(operand)?.shape;
        let index = usize::try_from(axis)
            .ok()
            .or_else(|| shape.len().checked_add_signed(axis));
        index.ok_or_else(|| {
            ProgramError::InvalidParameters(format!("the shape {shape:?} has no axis {axis}"))
        })
    }
}
