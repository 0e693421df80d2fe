"""Exact conversion between numbers and the integers of a program: 12.50 with 2 places is 1250."""

from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt

from quorate._cells import describe_ambiguous_float, is_ambiguous_float
from quorate._deadline import iter_until_deadline
from quorate._labels import has_columns, require_column_values, require_positional
from quorate.errors import InvalidInputError

Number: TypeAlias = int | float | Decimal
# Anything that `numpy.asarray` turns into integers, floats or `Decimal` objects.
Numbers: TypeAlias = npt.ArrayLike | Decimal | list[Any]

MAX_DECIMAL_PLACES = 18
_INTEGER_LIMIT = 2**63
# A float identifies a decimal of at most 15 digits.
_FLOAT_LIMIT = 1e15
# The timeout is checked after at most 256 batches.
_BATCH_SIZE = 256


def scale_values(name: str, values: Numbers, decimal_places: int) -> npt.NDArray[np.int64]:
    """Returns `values * 10**decimal_places`. It never rounds, and its errors quote no value."""
    array = _convert_array(name, values)
    factor = 10**decimal_places
    if array.dtype.kind == "b":
        array = array.astype(np.int64)
    if array.dtype.kind in "iu":
        limit = _INTEGER_LIMIT // factor
        _require_all(name, (array < limit) & (array > -limit), "is out of range")
        return np.asarray(array.astype(np.int64) * factor)
    if array.dtype.kind == "f":
        _require_all(name, np.isfinite(array), "is missing or not finite")
        _require_all(
            name, abs(array) < _FLOAT_LIMIT / factor, "is a float that needs over 15 digits"
        )
        scaled = np.rint(array * factor)
        _require_all(name, scaled / factor == array, _describe_excess(decimal_places))
        return np.asarray(scaled, dtype=np.int64)
    elements = [
        _scale_element(name, *item, decimal_places)
        for item in iter_until_deadline(enumerate(array.flat))
    ]
    return np.array(elements, dtype=np.int64).reshape(array.shape)


def scale_constant(values: Numbers) -> tuple[npt.NDArray[np.int64], int]:
    """Returns the integers of `values` with the fewest decimal places that are exact."""
    array = _convert_array("the constant", values)
    decimal_places = min(_count_decimal_places(array), MAX_DECIMAL_PLACES)
    return scale_values("the constant", array, decimal_places), decimal_places


def unscale_value(value: int, decimal_places: int) -> int | Decimal:
    """Returns `value / 10**decimal_places`, whatever the precision of the decimal context."""
    return Decimal(f"{value}e-{decimal_places}") if decimal_places else value


def unscale_values(values: npt.NDArray[np.int64], decimal_places: int) -> npt.NDArray[Any]:
    """Returns integers unchanged, and fixed-point values as `Decimal` objects."""
    if decimal_places == 0:
        return values
    elements = [unscale_value(value, decimal_places) for value in values.ravel().tolist()]
    return np.array(elements, dtype=object).reshape(values.shape)


def _convert_array(name: str, values: Any) -> npt.NDArray[Any]:
    """Returns `values` as an array in which every float has 64 bits and its own shortest decimal.

    NumPy would drop the masks of nested arrays and widen their floats, so each is converted alone.
    """
    require_positional(name, values)
    if has_columns(values) and len(values.columns) > 0:
        require_column_values(values)
        return _convert_array(name, [values[label] for label in values.columns]).T
    if isinstance(values, Sequence) and not isinstance(values, str | bytes | memoryview):
        if set(map(type, values)) in ({np.float16}, {np.float32}):
            return _convert_array(name, np.array(values))
        items = [
            item if type(item) in (bool, int, float, Decimal) else _convert_array(name, item)[()]
            for item in iter_until_deadline(values)
        ]
        try:
            return np.asarray(items)
        except ValueError:
            raise InvalidInputError(f"the rows of {name} have different shapes") from None
    if np.ma.is_masked(values):
        raise InvalidInputError(f"an element of {name} is masked")
    array = np.asarray(values)
    if array.dtype.kind != "f" or array.dtype.itemsize == 8:
        return array
    if array.dtype.itemsize > 8:
        items = [_convert_float(item) for item in iter_until_deadline(array.flat)]
        return np.array(items).reshape(array.shape)
    narrow, wide = array.ravel(), np.empty(array.size)
    with np.printoptions(legacy=False):
        for start in iter_until_deadline(range(0, array.size, _BATCH_SIZE)):
            batch = slice(start, start + _BATCH_SIZE)
            wide[batch] = narrow[batch].astype(str).astype(np.float64)
    with np.errstate(invalid="ignore"):
        ambiguous = narrow[is_ambiguous_float(wide, narrow.astype(np.float64))]
    if ambiguous.size:
        type_name = describe_ambiguous_float(ambiguous[0])
        raise InvalidInputError(f"an element of {name} has the type {type_name}, expected float64")
    return wide.reshape(array.shape)


def _convert_float(value: np.floating[Any]) -> float | Decimal:
    """Returns a float or a `Decimal` with the shortest decimal of a `value` of over 64 bits."""
    return float(value) if float(value) == value else Decimal(np.format_float_scientific(value))


def _count_decimal_places(array: npt.NDArray[Any]) -> int:
    if array.dtype.kind == "f":
        for count in range(MAX_DECIMAL_PLACES):
            if (np.rint(array * 10**count) / 10**count == array).all():
                return count
        return MAX_DECIMAL_PLACES
    elements = array.flat if array.dtype.kind == "O" else ()
    decimals = (Decimal(str(item)) for item in elements if isinstance(item, float | Decimal))
    return max([0, *(-int(item.as_tuple().exponent) for item in decimals if item.is_finite())])


def _scale_element(name: str, index: int, element: object, decimal_places: int) -> int:
    is_number = isinstance(element, float | np.floating | np.integer | np.bool_)
    if is_number and not isinstance(element, np.timedelta64):
        return int(scale_values(name, np.asarray(element), decimal_places))
    cause = "is not a finite number"
    if isinstance(element, int | Fraction) or (
        isinstance(element, Decimal) and element.is_finite()
    ):
        scaled = Fraction(element) * 10**decimal_places
        if abs(scaled) >= _INTEGER_LIMIT:
            cause = "is out of range"
        elif scaled.denominator != 1:
            cause = _describe_excess(decimal_places)
        else:
            return int(scaled)
    raise InvalidInputError(f"element {index} of {name} {cause}")


def _describe_excess(decimal_places: int) -> str:
    return f"has more than {decimal_places} decimal places"


def _require_all(name: str, is_valid: npt.NDArray[np.bool_], cause: str) -> None:
    if not is_valid.all():
        raise InvalidInputError(f"element {np.argmin(is_valid)} of {name} {cause}")
