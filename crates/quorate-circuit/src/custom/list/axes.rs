//! Tracks which axes are over the list, and refuses an operation that depends on a position in it.

use super::OutputLabels;
use crate::custom::shape::count_elements;
use crate::custom::typing::check_condition;
use crate::custom::{Array, ArrayType, Operation};

/// What an axis whose length depends on the list is over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListAxis {
    /// The counterparties.
    Rows,
    /// The distinct values of the column with this name.
    Groups(String),
}

type Axes = Vec<Option<ListAxis>>;

/// How one array depends on the list.
#[derive(Clone, Debug, Default)]
pub(super) struct ArrayAxes {
    /// One entry per axis.
    pub axes: Axes,
    /// What the elements are indices into.
    pub indexed_axis: Option<ListAxis>,
}

impl ArrayAxes {
    pub fn new(axes: Axes) -> Self {
        let indexed_axis = None;
        Self { axes, indexed_axis }
    }

    pub fn iter_labels(&self) -> impl Iterator<Item = OutputLabels<'_>> {
        (self.axes.iter().enumerate())
            .filter_map(|(index, axis)| Some(OutputLabels::Axis(index, axis.as_ref()?)))
            .chain(self.indexed_axis.iter().map(OutputLabels::Indices))
    }

    /// Returns the only axis that `is_match` accepts. `subject` names it in the error.
    pub fn find_axis(
        &self,
        subject: &str,
        is_match: impl Fn(&ListAxis) -> bool,
    ) -> Result<(usize, &ListAxis), String> {
        let matches = Vec::from_iter((self.axes.iter().enumerate()).filter_map(|(index, axis)| {
            Some((index, axis.as_ref().filter(|axis| is_match(axis))?))
        }));
        match matches[..] {
            [axis] => Ok(axis),
            _ => Err(format!(
                "the operand has {} axes over {subject}, expected 1",
                matches.len()
            )),
        }
    }

    pub fn with_axis(&self, index: usize, axis: Option<ListAxis>) -> Self {
        let mut result = self.clone();
        result.axes[index] = axis;
        result
    }

    fn with_axes(&self, axes: Axes) -> Self {
        let indexed_axis = self.indexed_axis.clone();
        Self { axes, indexed_axis }
    }

    fn require_fixed_axis(&self, index: usize) -> Result<Self, String> {
        check_condition(self.axes[index].is_none(), || {
            format!(
                "axis {index} is over {}, whose length and order can change",
                describe_axis(&self.axes[index])
            )
        })?;
        Ok(self.clone())
    }
}

/// Returns the axes of the ordinary `operation`, which has passed the type check. `types` includes its
/// own type, and `known` has the axes of all earlier arrays.
pub(super) fn infer_axes(
    operation: &Operation,
    types: &[ArrayType],
    known: &[ArrayAxes],
) -> Result<ArrayAxes, String> {
    let shape = &types[known.len()].shape;
    // An operand without its last `skipped_count` axes.
    let get_batch = |array: Array, skipped_count: usize| {
        let count = known[array.0].axes.len().saturating_sub(skipped_count);
        (
            &known[array.0].axes[..count],
            &types[array.0].shape[..count],
        )
    };
    let get_last_axis = |array: Array| known[array.0].axes.last().cloned().flatten();
    let fix_last_axis = |array: Array| known[array.0].with_axis(shape.len() - 1, None);
    Ok(match *operation {
        Operation::Input(_) | Operation::Presence | Operation::Constant { .. } => {
            ArrayAxes::new(vec![None; shape.len()])
        }
        Operation::Binary { .. }
        | Operation::Select { .. }
        | Operation::Divide { .. }
        | Operation::Remainder { .. }
        | Operation::SquareRoot { .. }
        | Operation::Quotient { .. }
        | Operation::Modulo { .. }
        | Operation::TopKMask { .. } => {
            let operands = operation.list_operands().into_iter();
            ArrayAxes::new(broadcast_axes(operands.map(|array| get_batch(array, 0)))?)
        }
        Operation::MatrixProduct { left, right } => {
            let [left_axes, right_axes] = [left, right].map(|array| &known[array.0].axes);
            let right_inner_axis = &right_axes[right_axes.len().saturating_sub(2)];
            require_equal_axes(&get_last_axis(left), right_inner_axis)?;
            let mut axes = broadcast_axes([left, right].map(|array| get_batch(array, 2)))?;
            axes.extend(left_axes.iter().rev().nth(1).cloned());
            axes.extend((right_axes.len() > 1).then(|| get_last_axis(right)));
            ArrayAxes::new(axes)
        }
        Operation::Reduce {
            operand, ref axes, ..
        } => ArrayAxes::new(Vec::from_iter(
            (known[operand.0].axes.iter().enumerate())
                .filter(|(index, _)| !axes.contains(index))
                .map(|(_, axis)| axis.clone()),
        )),
        Operation::TopKValues { operand, .. } | Operation::RowTopKValues { operand, .. } => {
            fix_last_axis(operand)
        }
        Operation::TopKIndices { operand, .. } | Operation::RowTopKIndices { operand, .. } => {
            ArrayAxes {
                indexed_axis: get_last_axis(operand),
                ..fix_last_axis(operand)
            }
        }
        Operation::OrderStatistics { operand, .. } => {
            known[operand.0].require_fixed_axis(shape.len() - 1)?
        }
        Operation::TakeAlongAxis { operand, indices } => {
            require_equal_axes(&get_last_axis(operand), &known[indices.0].indexed_axis)?;
            let mut axes = broadcast_axes([operand, indices].map(|array| get_batch(array, 1)))?;
            axes.push(get_last_axis(indices));
            known[operand.0].with_axes(axes)
        }
        Operation::Reshape { operand, .. } => {
            known[operand.0].with_axes(reshape_axes(get_batch(operand, 0), shape)?)
        }
        Operation::Broadcast { operand, .. } => {
            let source = &known[operand.0];
            let added_axes = vec![None; shape.len() - source.axes.len()];
            source.with_axes([&added_axes[..], &source.axes].concat())
        }
        Operation::Transpose { operand, ref axes } => {
            let source = &known[operand.0];
            source.with_axes(axes.iter().map(|&axis| source.axes[axis].clone()).collect())
        }
        Operation::Slice { operand, axis, .. } | Operation::Take { operand, axis, .. } => {
            known[operand.0].require_fixed_axis(axis)?
        }
        Operation::SumByIndex { operand, axis, .. } => {
            ArrayAxes::new(known[operand.0].require_fixed_axis(axis)?.axes)
        }
        Operation::Concatenate { ref operands, axis } => {
            let mut result = known[operands[0].0].require_fixed_axis(axis)?;
            for other in operands.iter().map(|array| &known[array.0]) {
                (result.axes.iter().zip(&other.axes))
                    .try_for_each(|(left, right)| require_equal_axes(left, right))?;
                (result.indexed_axis).take_if(|axis| other.indexed_axis.as_ref() != Some(axis));
            }
            result
        }
        Operation::Circuit { .. } | Operation::List(_) => {
            return Err("a program over a list cannot have this operation".into());
        }
    })
}

/// Aligns the last axes of `operands`, each with its shape. Only a length of 1 is broadcast along the list.
fn broadcast_axes<'a>(
    operands: impl IntoIterator<Item = (&'a [Option<ListAxis>], &'a [usize])>,
) -> Result<Axes, String> {
    // From the last axis on, the first one whose length is not 1.
    let mut reversed_axes: Vec<Option<&Option<ListAxis>>> = Vec::new();
    for (axes, shape) in operands {
        reversed_axes.resize(reversed_axes.len().max(axes.len()), None);
        for (first, (axis, &length)) in reversed_axes.iter_mut().zip(axes.iter().zip(shape).rev()) {
            if length > 1 {
                require_equal_axes(first.get_or_insert(axis), axis)?;
            }
        }
    }
    let axes = reversed_axes.into_iter().rev();
    Ok(axes.map(|axis| axis?.clone()).collect())
}

/// Each axis over the list must keep its length, and the number of elements before it.
fn reshape_axes(
    (source_axes, source_shape): (&[Option<ListAxis>], &[usize]),
    shape: &[usize],
) -> Result<Axes, String> {
    let locate_axis =
        |shape: &[usize], index: usize| (count_elements(&shape[..index]), shape[index]);
    let mut axes = vec![None; shape.len()];
    for (source, axis) in (source_axes.iter().enumerate()).filter(|(_, axis)| axis.is_some()) {
        let target = (0..shape.len())
            .find(|&target| locate_axis(shape, target) == locate_axis(source_shape, source))
            .ok_or_else(|| {
                let subject = describe_axis(axis);
                format!(
                    "the shape {shape:?} splits or merges axis {source}, which is over {subject}"
                )
            })?;
        axes[target].clone_from(axis);
    }
    Ok(axes)
}

fn require_equal_axes(left: &Option<ListAxis>, right: &Option<ListAxis>) -> Result<(), String> {
    check_condition(left == right, || {
        format!(
            "an axis over {} cannot be combined with one over {}",
            describe_axis(left),
            describe_axis(right)
        )
    })
}

fn describe_axis(axis: &Option<ListAxis>) -> String {
    match axis {
        None => "fixed positions".to_owned(),
        Some(ListAxis::Rows) => "the list".to_owned(),
        Some(ListAxis::Groups(column)) => format!("the groups of {column:?}"),
    }
}
