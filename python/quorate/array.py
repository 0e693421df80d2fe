"""A secret array with the operators of NumPy. Each operator records one whole-array operation."""

from __future__ import annotations

import json
import math
import operator
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, NoReturn, SupportsIndex, TypeAlias

import numpy as np
import numpy.typing as npt
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from quorate import _native
from quorate._fixed_point import (
    MAX_DECIMAL_PLACES,
    Number,
    Numbers,
    scale_constant,
    scale_values,
    unscale_value,
)
from quorate._labels import require_positional
from quorate.errors import ProgramError

Shape: TypeAlias = int | Sequence[int]
Axes: TypeAlias = int | tuple[int, ...] | None

DEFAULT_QUOTIENT_DECIMAL_PLACES = 6

# The high parts of a list's longest sum differ by less than 2^59, and can therefore be compared.
LIMB_RADIX = 2**25


class Array:
    """A fixed-point array whose shape and range are known, and whose elements are secret.

    Operands are broadcast, and numbers and NumPy arrays become public constants. A sum or a
    comparison aligns the decimal places, and a product adds them, so only a quotient is rounded.
    """

    # Makes NumPy and pandas hand `values + Array` to the reflected operators.
    __array_ufunc__ = None
    __pandas_priority__ = 5000

    def __init__(self, builder: _native.Builder, index: int, decimal_places: int = 0) -> None:
        self._builder = builder
        self._index = index
        self.decimal_places = operator.index(decimal_places)

    @property
    def shape(self) -> tuple[int, ...]:
        """The length of each axis. One over the list or its groups has its largest length."""
        return tuple(self._builder.get_type(self._index)[0])

    @property
    def ndim(self) -> int:
        """The number of axes."""
        return len(self.shape)

    @property
    def size(self) -> int:
        """The number of elements."""
        return math.prod(self.shape)

    @property
    def bounds(self) -> tuple[int | Decimal, int | Decimal]:
        """The smallest and the largest value that an element can have."""
        _, minimum, maximum = self._builder.get_type(self._index)
        places = self.decimal_places
        return unscale_value(minimum, places), unscale_value(maximum, places)

    @property
    def T(self) -> Array:  # noqa: N802
        """The array with its axes reversed."""
        return self.transpose()

    def __repr__(self) -> str:
        return "Array(shape={}, bounds=({}, {}))".format(self.shape, *self.bounds)

    def __len__(self) -> int:
        if self.ndim == 0:
            raise TypeError("a scalar has no length")
        if self._builder.is_list_axis(self._index, 0):
            raise TypeError("the length depends on the list; use the result of declare_list")
        return self.shape[0]

    def __bool__(self) -> NoReturn:
        raise TypeError("a secret has no truth value; use quorate.where, &, | and ~")

    def __array__(self, *_arguments: object, **_options: object) -> NoReturn:
        raise TypeError("NumPy cannot read a secret; use the methods and functions of quorate")

    def __add__(self, other: Operand) -> Array:
        return apply_binary("add", self, other)

    def __sub__(self, other: Operand) -> Array:
        return apply_binary("subtract", self, other)

    def __rsub__(self, other: Operand) -> Array:
        return apply_binary("subtract", other, self)

    def __mul__(self, other: Operand) -> Array:
        left, right = convert_operands(self, other)
        places = left.decimal_places + right.decimal_places
        return self._derive("binary", places, operator="multiply", left=left, right=right)

    __radd__ = __add__
    __rmul__ = __mul__

    def __matmul__(self, other: Operand) -> Array:
        left, right = convert_operands(self, other)
        places = left.decimal_places + right.decimal_places
        return self._derive("matrix_product", places, left=left, right=right)

    def __rmatmul__(self, other: Operand) -> Array:
        return convert_operands(other, self)[0] @ self

    def __truediv__(self, divisor: Operand) -> Array:
        return divide_arrays(self, divisor)

    def __rtruediv__(self, dividend: Operand) -> Array:
        return divide_arrays(dividend, self)

    def __floordiv__(self, divisor: Operand) -> Array:
        return divide_arrays(self, divisor, decimal_places=0)

    def __rfloordiv__(self, dividend: Operand) -> Array:
        return divide_arrays(dividend, self, decimal_places=0)

    def __mod__(self, divisor: Operand) -> Array:
        scalar = _convert_scalar_divisor(divisor, self.decimal_places)
        if scalar is not None:
            return self._derive("remainder", operand=self, divisor=scalar)
        divisor = _convert_divisor(self._builder, divisor, self.decimal_places)
        dividend = self.rescale(divisor.decimal_places)
        return dividend._derive("modulo", dividend=dividend, divisor=divisor)

    def __rmod__(self, dividend: Operand) -> Array:
        return convert_operands(dividend, self)[0] % self

    def __pow__(self, exponent: int) -> Array:
        if operator.index(exponent) < 1:
            raise ProgramError(f"the exponent is {exponent}, expected at least 1")
        if exponent == 1:
            return self
        root = self ** (exponent // 2)
        return root * root * self if exponent % 2 else root * root

    def __neg__(self) -> Array:
        return 0 - self

    def __abs__(self) -> Array:
        return apply_binary("maximum", self, -self)

    def __lt__(self, other: Operand) -> Array:
        return self._compare("less", other)

    def __le__(self, other: Operand) -> Array:
        return self._compare("less_or_equal", other)

    def __gt__(self, other: Operand) -> Array:
        return self._compare("greater", other)

    def __ge__(self, other: Operand) -> Array:
        return self._compare("greater_or_equal", other)

    def __eq__(self, other: Operand) -> Array:  # type: ignore[override]
        return self._compare("equal", other)

    def __ne__(self, other: Operand) -> Array:  # type: ignore[override]
        return self._compare("not_equal", other)

    def __invert__(self) -> Array:
        return select_elements(self, 0, 1)

    def __and__(self, other: Operand) -> Array:
        return select_elements(self, self._convert_condition(other), 0)

    def __or__(self, other: Operand) -> Array:
        return select_elements(self, 1, self._convert_condition(other))

    __rand__ = __and__
    __ror__ = __or__

    def __getitem__(self, key: Any) -> Array:
        """Takes public integers, slices, `None`, `...`, or one list of indices or booleans."""
        items = list(key) if isinstance(key, tuple) else [key]
        if any(isinstance(item, Array) for item in items):
            raise TypeError("an index cannot be secret; use quorate.where or take_along_axis")
        require_positional("the index", items)
        is_basic = [item is None or item is ... or isinstance(item, slice) for item in items]
        if is_basic.count(False) > 1 and any(np.ndim(item) for item in items):
            raise IndexError("a list of indices cannot be combined with integers or other lists")
        masks = [item for item in items if np.asarray(item).dtype == bool]
        if any(np.ndim(mask) != 1 for mask in masks):
            raise IndexError("a boolean index must have one axis")
        # NumPy validates the key and computes the shape, on an array that takes no memory.
        shape = np.broadcast_to(np.False_, self.shape)[tuple(items)].shape
        axis_count = sum(item is not None and item is not ... for item in items)
        result, axis = self, 0
        for item in items:
            if item is ...:
                axis += self.ndim - axis_count
            elif item is not None:
                result, axis = result._index_axis(axis, item), axis + 1
        return result.reshape(shape)

    def sum(self, axis: Axes = None, keepdims: bool = False) -> Array:
        """Returns the sums over `axis`, or of all elements."""
        return self._reduce("sum", axis, keepdims)

    def min(self, axis: Axes = None, keepdims: bool = False) -> Array:
        """Returns the smallest elements along `axis`, or the smallest of all."""
        return self._reduce("minimum", axis, keepdims)

    def max(self, axis: Axes = None, keepdims: bool = False) -> Array:
        """Returns the largest elements along `axis`, or the largest of all."""
        return self._reduce("maximum", axis, keepdims)

    def sum_groups(
        self, column: str, max_group_count: int, *, limit: Number | None = None
    ) -> Array:
        """Returns the sums over the counterparties with one value in `column` of the list.

        An axis over these groups, in order of first appearance, replaces that over the list.
        With `limit`, a sum saturates at plus and minus that value, and so cannot overflow.
        """

        def sum_part(part: Array) -> Array:
            fields = {"operand": part, "column": column, "max_group_count": max_group_count}
            return part._derive("list", sum_groups=fields)

        if limit is None:
            return sum_part(self)
        bound = scale_values("limit", limit, self.decimal_places).item()
        if bound < 1:
            raise ProgramError(f"limit is {limit}, expected a positive number")
        integers = Array(self._builder, self._index)
        high, low = sum_part(integers // LIMB_RADIX), sum_part(integers % LIMB_RADIX)
        # The low parts are not negative, so beyond these bounds the sum is beyond the limit too.
        high = high.clip((-bound - int(low.bounds[1])) // LIMB_RADIX, bound // LIMB_RADIX + 1)
        sums = (high * LIMB_RADIX + low).clip(-bound, bound)
        return Array(self._builder, sums._index, self.decimal_places)

    def expand_groups(self) -> Array:
        """Returns, for each counterparty, the element that belongs to its group."""
        return self._derive("list", expand_groups={"operand": self})

    def clip(self, minimum: Operand, maximum: Operand) -> Array:
        """Returns the elements limited to a range, which also narrows `bounds`."""
        return apply_binary("minimum", apply_binary("maximum", self, minimum), maximum)

    def rescale(self, decimal_places: int) -> Array:
        """Returns the array with `decimal_places`, rounded toward negative infinity if fewer."""
        decimal_places = operator.index(decimal_places)
        if decimal_places < 0:
            raise ProgramError(f"decimal_places is {decimal_places}, expected at least 0")
        if decimal_places == self.decimal_places:
            return self
        factor = 10 ** abs(decimal_places - self.decimal_places)
        if decimal_places < self.decimal_places:
            return self._derive("divide", decimal_places, operand=self, divisor=factor)
        return Array(self._builder, (self * factor)._index, decimal_places)

    def reshape(self, shape: Shape, *other_lengths: int) -> Array:
        """Returns the elements with another shape, in which one length can be -1."""
        lengths = convert_shape(shape) + convert_shape(other_lengths)
        if -1 in lengths:
            lengths[lengths.index(-1)] = self.size // max(1, -math.prod(lengths))
        if tuple(lengths) == self.shape:
            return self
        return self._derive("reshape", operand=self, shape=lengths)

    def transpose(self, axes: Shape | None = None, *other_axes: int) -> Array:
        """Returns the array with its axes in the order `axes`, or reversed."""
        order = convert_shape(range(self.ndim)[::-1] if axes is None else axes)
        order += convert_shape(other_axes)
        return self._derive("transpose", operand=self, axes=normalize_axis_tuple(order, self.ndim))

    def take(self, indices: npt.ArrayLike, axis: int) -> Array:
        """Returns the public `indices` of `axis`. As in NumPy, a boolean is the index 0 or 1."""
        require_positional("the index", indices)
        if not isinstance(indices, Array) and np.asarray(indices).dtype == bool:
            indices = np.asarray(indices, dtype=np.intp)
        return self[(*[slice(None)] * normalize_axis_index(axis, self.ndim), indices)]

    def _derive(self, name: str, decimal_places: int | None = None, **fields: object) -> Array:
        """Appends an operation of the program format. The result keeps this array's places."""
        index = self._builder.push_operation(encode_record({name: fields}))
        places = self.decimal_places if decimal_places is None else decimal_places
        return Array(self._builder, index, places)

    def _compare(self, name: str, other: Operand) -> Array:
        return Array(self._builder, apply_binary(name, self, other)._index)

    def _convert_condition(self, operand: Operand) -> Array:
        condition = convert_operands(operand, self)[0]
        minimum, maximum = condition.bounds
        if condition.decimal_places or minimum < 0 or maximum > 1:
            raise ProgramError(f"expected a condition of zeros and ones, not {condition}")
        return condition

    def _reduce(self, name: str, axis: Axes, keepdims: bool) -> Array:
        axes = tuple(range(self.ndim)) if axis is None else normalize_axis_tuple(axis, self.ndim)
        result = self._derive("reduce", reduction=name, operand=self, axes=axes)
        kept_shape = [1 if index in axes else length for index, length in enumerate(self.shape)]
        return result.reshape(kept_shape) if keepdims else result

    def _index_axis(self, axis: int, item: Any) -> Array:
        """Selects along one axis and keeps it. A forward slice stores no indices."""
        positions = range(self.shape[axis])
        if isinstance(item, slice) and positions[item].step > 0:
            part = positions[item]
            if part == positions:
                return self
            bounds = {"start": part.start, "end": part.stop, "step": part.step}
            return self._derive("slice", operand=self, axis=axis, **bounds)
        indices = np.arange(len(positions))[item].ravel().tolist()
        index = self._builder.take_indices(self._index, axis, indices)
        return Array(self._builder, index, self.decimal_places)


Operand: TypeAlias = Array | Numbers


def convert_shape(shape: Shape) -> list[int]:
    """Returns the length of each axis."""
    lengths = [shape] if isinstance(shape, SupportsIndex) else shape
    return [operator.index(length) for length in lengths]


def encode_record(record: object) -> str:
    """Returns the JSON of `record`, with each array as its index."""
    return json.dumps(
        record,
        default=lambda item: item._index if isinstance(item, Array) else operator.index(item),
    )


def convert_operand(builder: _native.Builder, operand: Operand) -> Array:
    """Returns `operand` as an array of `builder`."""
    if not isinstance(operand, Array):
        values, places = scale_constant(operand)
        return Array(builder, builder.create_constant(values.shape, values.tobytes()), places)
    if operand._builder is not builder:
        raise ProgramError("the array belongs to another builder")
    return operand


def convert_operands(*operands: Operand) -> list[Array]:
    """Returns `operands`, of which at least one is an `Array`, as arrays of one builder."""
    for operand in operands:
        if isinstance(operand, Array):
            return [convert_operand(operand._builder, other) for other in operands]
    raise TypeError("expected at least one quorate.Array")


def align_arrays(arrays: Sequence[Array]) -> list[Array]:
    """Returns `arrays` with the decimal places of the most precise one."""
    places = max(array.decimal_places for array in arrays)
    return [array.rescale(places) for array in arrays]


def apply_binary(name: str, left: Operand, right: Operand) -> Array:
    """Applies an operator of the program format whose operands need equal decimal places."""
    left, right = align_arrays(convert_operands(left, right))
    return left._derive("binary", operator=name, left=left, right=right)


def divide_arrays(
    dividend: Operand,
    divisor: Operand,
    decimal_places: int | None = None,
    *,
    limit: Number | None = None,
) -> Array:
    """Returns the exact quotient, rounded toward negative infinity, and 0 where `divisor` is 0.

    Args:
        dividend: Public or secret values.
        divisor: Public or secret values. The public scalar 0 is refused.
        decimal_places: The precision of the result: by default 6, or that of `dividend` if higher.
        limit: The result saturates at `limit` and `-limit`, which also narrows its `bounds`.
    """
    if not isinstance(dividend, Array):
        dividend = convert_operands(dividend, divisor)[0]
    if decimal_places is None:
        decimal_places = max(dividend.decimal_places, DEFAULT_QUOTIENT_DECIMAL_PLACES)
    places = operator.index(decimal_places)
    if not 0 <= places <= MAX_DECIMAL_PLACES:
        raise ProgramError(f"decimal_places is {places}, expected 0 to {MAX_DECIMAL_PLACES}")
    excess_places = dividend.decimal_places - places
    scalar = _convert_scalar_divisor(divisor, excess_places)
    if scalar is not None and limit is None:
        return dividend._derive("divide", places, operand=dividend, divisor=scalar)
    divisor = _convert_divisor(dividend._builder, divisor, excess_places)
    return dividend._derive(
        "quotient",
        places,
        dividend=dividend,
        divisor=divisor,
        factor=10 ** (divisor.decimal_places - excess_places),
        limit=None if limit is None else scale_values("limit", limit, places).item(),
    )


def _convert_scalar_divisor(divisor: Operand, decimal_places: int) -> int | None:
    """Returns the integer of a public, positive scalar with at most `decimal_places`, or `None`."""
    if isinstance(divisor, Array):
        return None
    values, places = scale_constant(divisor)
    if values.ndim == 0 and values == 0:
        raise ProgramError("the divisor is 0")
    if values.ndim > 0 or values < 0 or places > decimal_places:
        return None
    return int(values.item() * 10 ** (decimal_places - places))


def _convert_divisor(builder: _native.Builder, divisor: Operand, min_places: int) -> Array:
    """Returns `divisor` with at least `min_places`. A public one stays a constant."""
    if isinstance(divisor, Array):
        return convert_operand(builder, divisor).rescale(max(divisor.decimal_places, min_places))
    places = max(scale_constant(divisor)[1], min_places)
    values = scale_values("the divisor", divisor, places)
    return Array(builder, builder.create_constant(values.shape, values.tobytes()), places)


def select_elements(condition: Operand, if_true: Operand, if_false: Operand) -> Array:
    """Returns `if_true` where `condition` is 1, and `if_false` where it is 0."""
    condition, *choices = convert_operands(condition, if_true, if_false)
    if_true, if_false = align_arrays(choices)
    condition = if_true._convert_condition(condition)
    return if_true._derive("select", condition=condition, if_true=if_true, if_false=if_false)
