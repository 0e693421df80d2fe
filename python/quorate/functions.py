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
    divide_arrays,
    select_elements,
)

divide = divide_arrays
where = select_elements


def minimum(left: Operand, right: Operand) -> Array:
    """Returns the smaller of `left` and `right`, element by element."""
    return apply_binary("minimum", left, right)


def maximum(left: Operand, right: Operand) -> Array:
    """Returns the larger of `left` and `right`, element by element."""
    return apply_binary("maximum", left, right)


def sqrt(array: Array, decimal_places: int | None = None) -> Array:
    """Returns the square roots, rounded down to `decimal_places` or to those of `array`.

    The root of a negative element is zero, because a failure would reveal its sign.
    """
    if array.bounds[0] < 0:
        array = maximum(array, 0)
    if decimal_places is None:
        decimal_places = array.decimal_places
    radicand = array.rescale(2 * decimal_places)
    return radicand._derive("square_root", decimal_places, operand=radicand)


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
