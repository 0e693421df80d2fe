//! Shapes of row-major arrays, and the broadcasting rules of NumPy.

/// The most elements of one array.
pub const MAX_ELEMENT_COUNT: usize = 1 << 24;

const MAX_AXIS_COUNT: usize = 8;

/// Returns the number of elements, or `usize::MAX` if that overflows.
pub(super) fn count_elements(shape: &[usize]) -> usize {
    shape.iter().copied().fold(1, usize::saturating_mul)
}

pub(super) fn validate_shape(shape: &[usize]) -> Result<(), String> {
    validate_size(shape, MAX_ELEMENT_COUNT)
}

pub(super) fn validate_size(shape: &[usize], max_element_count: usize) -> Result<(), String> {
    if shape.len() > MAX_AXIS_COUNT {
        return Err(format!(
            "a shape has {} axes, expected at most {MAX_AXIS_COUNT}",
            shape.len()
        ));
    }
    if !(1..=max_element_count).contains(&count_elements(shape)) {
        return Err(format!(
            "the shape is {shape:?}, expected 1 to {max_element_count} elements"
        ));
    }
    Ok(())
}

/// Returns the shape that both `left` and `right` broadcast to.
pub(super) fn broadcast_shapes(left: &[usize], right: &[usize]) -> Result<Vec<usize>, String> {
    let (longer, shorter) = if left.len() < right.len() {
        (right, left)
    } else {
        (left, right)
    };
    let mut shape = longer.to_vec();
    for (count, &other) in shape.iter_mut().rev().zip(shorter.iter().rev()) {
        if *count != other && *count != 1 && other != 1 {
            return Err(format!(
                "the shapes {left:?} and {right:?} do not broadcast"
            ));
        }
        *count = other.max(*count);
    }
    Ok(shape)
}

/// Returns `(count, stride)` of each axis of `shape`.
pub(super) fn list_axes(shape: &[usize]) -> Vec<(usize, usize)> {
    (0..shape.len())
        .map(|axis| (shape[axis], count_elements(&shape[axis + 1..])))
        .collect()
}

/// Returns `(count, stride)` of each axis of `target`, in an array of `shape` that broadcasts to it.
pub(super) fn list_broadcast_axes(shape: &[usize], target: &[usize]) -> Vec<(usize, usize)> {
    let mut axes: Vec<_> = target.iter().map(|&count| (count, 0)).collect();
    for (axis, source) in axes
        .iter_mut()
        .rev()
        .zip(list_axes(shape).into_iter().rev())
    {
        if source.0 > 1 {
            *axis = source;
        }
    }
    axes
}

/// The dimensions of `left @ right`.
pub(super) struct MatrixProductShape {
    pub batch: Vec<usize>,
    /// The operands' shapes, with the missing axis of a one-dimensional operand.
    pub operands: [Vec<usize>; 2],
    /// The same, broadcast to the whole batch.
    pub batched_operands: [Vec<usize>; 2],
    pub row_count: usize,
    pub inner_count: usize,
    pub column_count: usize,
    pub result: Vec<usize>,
}

impl MatrixProductShape {
    pub fn new(left: &[usize], right: &[usize]) -> Result<Self, String> {
        let describe_mismatch =
            || format!("the shapes {left:?} and {right:?} have no matrix product");
        let (left_batch, row_count, inner_count) = match left {
            [] => return Err(describe_mismatch()),
            [inner] => (&[][..], None, *inner),
            [batch @ .., rows, inner] => (batch, Some(*rows), *inner),
        };
        let (right_batch, column_count) = match right {
            [inner] if *inner == inner_count => (&[][..], None),
            [batch @ .., inner, columns] if *inner == inner_count => (batch, Some(*columns)),
            _ => return Err(describe_mismatch()),
        };
        let batch = broadcast_shapes(left_batch, right_batch)?;
        let result = batch
            .iter()
            .copied()
            .chain(row_count)
            .chain(column_count)
            .collect();
        let (row_count, column_count) = (row_count.unwrap_or(1), column_count.unwrap_or(1));
        let append_matrices = |left: &[usize], right: &[usize]| {
            [
                [left, &[row_count, inner_count]].concat(),
                [right, &[inner_count, column_count]].concat(),
            ]
        };
        let batched_operands = append_matrices(&batch, &batch);
        batched_operands
            .iter()
            .try_for_each(|shape| validate_shape(shape))?;
        let operands = append_matrices(left_batch, right_batch);
        Ok(Self {
            batch,
            operands,
            batched_operands,
            row_count,
            inner_count,
            column_count,
            result,
        })
    }
}
