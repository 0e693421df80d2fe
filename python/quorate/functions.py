"""Functions over secret arrays. Those with a name of NumPy behave as there."""

from collections.abc import Sequence

from numpy.lib.array_utils import normalize_axis_index

from quorate.array import (
    Array,
    Operand,
    Shape,
    align_arrays,
    apply_binary,
    convert_operands,
    convert_shape,
    select_elements,
)

where = select_elements


def minimum(left: Operand, right: Operand) -> Array:
    """Returns the smaller of `left` and `right`, element by element."""
    return apply_binary("minimum", left, right)


def maximum(left: Operand, right: Operand) -> Array:
    """Returns the larger of `left` and `right`, element by element."""
    return apply_binary("maximum", left, right)


def broadcast_to(array: Array, shape: Shape) -> Array:
    """Returns `array` repeated to `shape`."""
    return array._derive("broadcast", operand=array, shape=convert_shape(shape))


def concatenate(arrays: Sequence[Operand], axis: int = 0) -> Array:
    """Returns `arrays` joined along an existing axis."""
    operands = align_arrays(convert_operands(*arrays))
    axis = normalize_axis_index(axis, operands[0].ndim)
    return operands[0]._derive("concatenate", operands=operands, axis=axis)


def stack(arrays: Sequence[Operand], axis: int = 0) -> Array:
    """Returns `arrays` joined along a new axis."""
    operands = convert_operands(*arrays)
    axis = normalize_axis_index(axis, operands[0].ndim + 1)
    return concatenate([operand[(*[slice(None)] * axis, None)] for operand in operands], axis)


def find_top_k(vector: Array, count: int) -> tuple[Array, Array]:
    """Returns the `count` largest elements in descending order, and their indices.

    Of equal elements, the earlier ones come first.
    """
    values = vector._derive("top_k_values", operand=vector, count=count)
    return values, vector._derive("top_k_indices", 0, operand=vector, count=count)


def mark_top_k(vector: Array, count: int) -> Array:
    """Returns 1 for the `count` largest elements, and 0 for the others."""
    return vector._derive("top_k_mask", 0, operand=vector, count=count)
