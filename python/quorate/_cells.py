"""Converts the values of known types into cells, exactly. No other object is turned into text."""

import numbers
import operator
import re
from collections.abc import Iterator
from datetime import date, time
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np

from quorate.errors import InvalidInputError

# The text of a cell and its kind. The text of an unsupported cell is the name of its type.
Cell: TypeAlias = tuple[str, int]
TEXT, NUMBER, UNSUPPORTED, ENUM, BYTES = range(5)

_MISSING_CELL = ("", TEXT)
_SURROGATE = re.compile(r"[\ud800-\udfff]")
# The library that owns a column converts this many values at once, and holds the GIL meanwhile.
_BATCH_SIZE = 10_000
# The parser refuses longer numbers, so their digits need not be written out.
_MAX_EXPONENT = 400
# A float with more decimal places is less than a hundredth from its neighbors.
_MAX_EXACT_PLACE_COUNT = 6
# A part of the name of a data type in NumPy, pandas, Arrow or Polars.
_NARROW_FLOAT_TYPES = {
    "float16": np.float16,
    "halffloat": np.float16,
    "float32": np.float32,
    "float[": np.float32,
}
# The package and the name of each type whose text is how its package writes it into a CSV file.
_LABEL_TYPES = {("pandas", "Period"), ("pandas", "Interval")}


def iter_values(column: Any) -> Iterator[Any]:
    """Yields the values of a column or an index. A float keeps its precision."""
    data_type = getattr(column, "dtype", None)
    type_name = str(getattr(getattr(data_type, "categories", None), "dtype", data_type)).lower()
    float_type = next(
        (type_ for key, type_ in _NARROW_FLOAT_TYPES.items() if key in type_name), None
    )
    batches = [column]
    if data_type is not None:
        rows = getattr(column, "iloc", column)
        batches = [
            rows[start : start + _BATCH_SIZE] for start in range(0, len(column), _BATCH_SIZE)
        ]
    for batch in batches:
        for value in batch.to_list():
            yield float_type(value) if float_type and isinstance(value, float) else value


def convert_cell(value: object) -> Cell:
    """Returns the cell of `value`. A float stands for its shortest decimal and is never rounded."""
    if isinstance(value, str):
        is_valid = value.isascii() or not _SURROGATE.search(value)
        return (
            (str.__str__(value), TEXT)
            if is_valid
            else ("str with an undecodable byte", UNSUPPORTED)
        )
    if isinstance(value, bool | np.bool_):
        return str(bool(value)), TEXT
    if isinstance(value, float):
        return (float.__repr__(value), NUMBER) if value == value else _MISSING_CELL
    if _is_integer(value):
        return repr(int(operator.index(value))), NUMBER  # type: ignore[arg-type]
    if isinstance(value, np.floating):
        text = np.format_float_positional(value, trim="0")
        if value.itemsize < 8 and is_ambiguous_float(float(text), float(value)):
            return describe_ambiguous_float(value), UNSUPPORTED
        return _MISSING_CELL if np.isnan(value) else (text, NUMBER)
    if isinstance(value, Decimal):
        style = "f" if abs(value.adjusted()) <= _MAX_EXPONENT else "e"
        return _MISSING_CELL if value.is_nan() else (Decimal.__format__(value, style), NUMBER)
    if isinstance(value, Fraction):
        return _convert_fraction(value)
    if isinstance(value, UUID):
        return UUID.__str__(value), TEXT
    if (type(value).__module__.partition(".")[0], type(value).__name__) in _LABEL_TYPES:
        return str(value), TEXT
    if value is None or value is np.ma.masked or type(value).__name__ in ("NAType", "NaTType"):
        return _MISSING_CELL
    if isinstance(value, date | time):
        return value.isoformat(), TEXT
    if isinstance(value, np.datetime64):
        return _MISSING_CELL if np.isnat(value) else (str(np.datetime_as_string(value)), TEXT)
    if type(value) is np.ndarray and value.ndim == 0 and value.dtype != object:
        return convert_cell(value[()])
    return type(value).__name__, UNSUPPORTED


def is_ambiguous_float(shortest: Any, exact: Any) -> Any:
    """Returns whether a narrow float's `exact` value is another amount than its `shortest` decimal.

    Both are 64-bit floats, or arrays of them.
    """
    return (shortest != exact) & (exact * 2**_MAX_EXACT_PLACE_COUNT % 1 == 0)


def describe_ambiguous_float(value: np.floating[Any]) -> str:
    """Returns the type of a `value` for which `is_ambiguous_float` holds, with both readings."""
    shortest = np.format_float_positional(value, trim="-")
    return f"{value.dtype} ({shortest} or {float(value)!r})"


def convert_column_cell(value: object) -> Cell:
    """Returns the cell of a data frame, where an `Enum` or `bytes` may be a unit or a sign."""
    cell = convert_cell(value)
    if cell[1] != UNSUPPORTED:
        return cell
    if isinstance(value, Enum):
        text, kind = convert_cell(value.value if isinstance(value.value, str) else value.name)
        return (text, ENUM) if kind == TEXT else cell
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value).decode(errors="replace"), BYTES
    return cell


def convert_id(value: object) -> Cell:
    """Returns the cell of an ID that is not in a data frame."""
    cell = convert_cell(value)
    is_id = isinstance(value, str | UUID) or (_is_integer(value) and not isinstance(value, bool))
    if is_id and cell[1] != UNSUPPORTED:
        return cell
    raise InvalidInputError(f"an ID must be a string or an integer, not {value!r}")


def convert_amount(value: object, name: str = "an amount") -> Cell:
    """Returns the cell of an amount that is not in a data frame."""
    text, kind = convert_cell(value)
    if kind == UNSUPPORTED:
        raise InvalidInputError(f"{name} has the type {text}, expected a number or a string")
    return (text, kind) if text or isinstance(value, str) else ("nan", NUMBER)


def _convert_fraction(value: Fraction) -> Cell:
    """Returns all decimal digits of `value`, if they end."""
    for place_count in range(min(value.denominator.bit_length(), _MAX_EXPONENT)):
        digits, remainder = divmod(value.numerator * 10**place_count, value.denominator)
        if remainder == 0:
            return convert_cell(
                Decimal((digits < 0, Decimal(digits).as_tuple().digits, -place_count))
            )
    return "Fraction without a finite decimal form", UNSUPPORTED


def _is_integer(value: object) -> bool:
    return isinstance(value, int | numbers.Integral) and not isinstance(value, np.timedelta64)
