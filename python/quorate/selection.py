"""Selects elements of a secret array by their order."""

import math
from collections.abc import Sequence
from fractions import Fraction
from typing import Literal, TypeAlias, overload

from numpy.lib.array_utils import normalize_axis_index

from quorate._fixed_point import Number, scale_constant, unscale_value
from quorate.array import Array, Operand, convert_operands, encode_record
from quorate.errors import ProgramError

QuantileMethod: TypeAlias = Literal["linear", "lower", "higher", "inverted_cdf"]


@overload
def find_top_k(
    vector: Array, count: int, axis: int = -1, *, payload: None = None
) -> tuple[Array, Array]: ...
@overload
def find_top_k(
    vector: Array, count: int, axis: int = -1, *, payload: Operand
) -> tuple[Array, Array, Array]: ...
def find_top_k(
    vector: Array, count: int, axis: int = -1, *, payload: Operand | None = None
) -> tuple[Array, ...]:
    """Returns the `count` largest elements along `axis` in descending order, and their indices.

    Of equal elements, the earlier ones come first. With `payload`, a third array has its elements
    at those indices. It is broadcast against `vector`, so leading axes can hold several columns.
    """
    axis = normalize_axis_index(axis, vector.ndim) - vector.ndim
    if count < 1:
        raise ProgramError(f"count is {count}, expected at least 1")
    builder = vector._builder
    arrays = builder.find_top_k(vector._index, count, axis)
    values, indices = Array(builder, arrays[0], vector.decimal_places), Array(builder, arrays[1])
    if payload is None:
        return values, indices
    columns = convert_operands(payload, vector)[0]
    columns = columns.reshape([1] * (vector.ndim - columns.ndim) + list(columns.shape))
    if columns.shape[axis] != vector.shape[axis]:
        raise ProgramError(
            f"axis {axis} of payload has the length {columns.shape[axis]}, "
            f"expected {vector.shape[axis]}"
        )
    return values, indices, take_along_axis(columns, indices, axis)


def mark_top_k(vector: Array, count: int) -> Array:
    """Returns 1 for the `count` largest elements, and 0 for the others."""
    return vector._derive("top_k_mask", 0, operand=vector, count=count)


def sort(array: Array, axis: int = -1) -> Array:
    """Returns the elements along `axis` in ascending order. The axis must not be over the list."""
    values, _ = array._builder.sort_along_axis(array._index, axis)
    return Array(array._builder, values, array.decimal_places)


def argsort(array: Array, axis: int = -1) -> Array:
    """Returns the indices that `sort` takes its elements from. Equal elements keep their order."""
    return Array(array._builder, array._builder.sort_along_axis(array._index, axis)[1])


def take_along_axis(array: Operand, indices: Operand, axis: int = -1) -> Array:
    """Returns the elements of `array` at the secret `indices`, whose bounds must fit `axis`."""
    array, indices = convert_operands(array, indices)
    if indices.decimal_places:
        raise ProgramError(f"indices has {indices.decimal_places} decimal places, expected 0")
    index = array._builder.take_along_axis(array._index, indices._index, axis)
    return Array(array._builder, index, array.decimal_places)


def compute_quantile(
    array: Array,
    quantile: Number | Sequence[Number],
    axis: int | None = None,
    *,
    method: QuantileMethod = "linear",
) -> Array:
    """Returns one or several quantiles along `axis` or of all elements, as `numpy.quantile` does.

    The result is exact. An interpolation adds the decimal places of `quantile`. Along the list,
    `method` must be one that does not interpolate.
    """
    if axis is None:
        array, axis = array.reshape(-1), 0
    axis = normalize_axis_index(axis, array.ndim)
    scaled, places = scale_constant(list(quantile) if isinstance(quantile, Sequence) else quantile)
    fractions = [Fraction(value, 10**places) for value in scaled.ravel().tolist()]
    if not fractions or min(fractions) < 0 or max(fractions) > 1:
        raise ProgramError(f"quantile is {quantile}, expected values from 0 to 1")
    order = [axis, *(other for other in range(array.ndim) if other != axis)]
    if array._builder.is_list_axis(array._index, axis):
        formulas = encode_record([_build_rank_formula(value, method) for value in fractions])
        index = array._builder.select_list_ranks(array._index, formulas, axis)
        result = Array(array._builder, index, array.decimal_places).transpose(order)
        return result.reshape(scaled.shape + result.shape[1:])
    positions = [_compute_position(value, array.shape[axis], method) for value in fractions]
    lower_ranks, upper_ranks = list(map(math.floor, positions)), list(map(math.ceil, positions))
    ranks = sorted({*lower_ranks, *upper_ranks})
    index = array._builder.select_ranks(array._index, ranks, axis)
    elements = Array(array._builder, index, array.decimal_places).transpose(order)
    result = elements[[ranks.index(rank) for rank in lower_ranks]]
    if lower_ranks != upper_ranks:
        weights = [unscale_value(int(value % 1 * 10**places), places) for value in positions]
        weight = convert_operands(weights, array)[0].reshape([-1] + [1] * (array.ndim - 1))
        upper = elements[[ranks.index(rank) for rank in upper_ranks]]
        result = result * (1 - weight) + upper * weight
    return result.reshape(scaled.shape + result.shape[1:])


def _compute_position(quantile: Fraction, length: int, method: QuantileMethod) -> Fraction:
    """Returns the zero-based rank of `quantile`, which has a fraction if it is interpolated."""
    if method == "linear":
        return quantile * (length - 1)
    formula = _build_rank_formula(quantile, method)
    return Fraction(max((formula["factor"] * length + formula["offset"]) // formula["divisor"], 0))


def _build_rank_formula(quantile: Fraction, method: QuantileMethod) -> dict[str, int]:
    """Returns the terms of the rank `floor((factor * length + offset) / divisor)`."""
    factor, divisor = quantile.as_integer_ratio()
    offsets = {"lower": -factor, "higher": divisor - factor - 1, "inverted_cdf": -1}
    if method not in offsets:
        raise ProgramError(
            f"method is {method!r}, expected one of {list(offsets)}, "
            "or 'linear' for an axis that is not over the list"
        )
    return {"factor": factor, "offset": offsets[method], "divisor": divisor}
