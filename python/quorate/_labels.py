"""Refuses labelled data where elements are identified by position.

The arrays of a program have no labels, so there is nothing to align an index with.
"""

import re
from datetime import date
from decimal import Decimal
from typing import Any

import numpy as np
import numpy.typing as npt

from quorate.errors import InvalidInputError

# The headings of a column that labels the rows, as `groupby(..., as_index=False)` leaves one.
_KEY_HEADING = re.compile(r"(?i:counterparty\W?(id)?|lei|isin|name|key|label|(.*[\W_])?id)|.*I[dD]")
_NOTE_HEADING = re.compile(r"(?i:(note|comment|remark)s?)")


def get_axes(values: object) -> list[Any]:
    """Returns the indexes of a pandas or xarray object, and none for any other."""
    axes = getattr(values, "axes", None)
    return axes if isinstance(axes, list) else list(getattr(values, "indexes", {}).values())


def has_columns(table: Any) -> bool:
    """Returns whether `table` names its columns. A result of SQLAlchemy has only a method."""
    return hasattr(table, "columns") and not callable(table.columns)


def require_column_values(frame: Any) -> None:
    """Refuses a table that names its columns but yields no values for them, as a query does."""
    try:
        has_values = all(hasattr(frame[label], "to_list") for label in frame.columns)
    except TypeError:
        has_values = False
    if not has_values:
        raise InvalidInputError(
            f"a {type(frame).__name__} is not a data frame of pandas or Polars; convert it, as "
            "with to_pandas() of Arrow, df() of DuckDB or collect() of a LazyFrame"
        )


def require_positional(name: str, values: object) -> None:
    """Refuses `values` if they, or any nested element, have labels other than 0, 1, 2, ..."""
    if isinstance(values, list | tuple):
        for element in values:
            if not isinstance(element, (int, float, np.generic)):
                require_positional(name, element)
    for axis in get_axes(values):
        if axis.name is not None or not _is_position_range(axis):
            raise InvalidInputError(
                f"{name} has labels, but its elements would be taken by position; put them in the "
                "order of the program and drop the labels, as in values.loc[ids].to_numpy()"
            )


def require_positional_rows(frame: Any, other_columns: list[Any]) -> None:
    """Refuses a data frame whose rows are labelled by its index or by one of `other_columns`."""
    if get_axes(frame):
        require_positional("the data frame", frame.index.to_series())
    for heading in other_columns:
        is_group_key = heading == frame.columns[0] and _has_distinct_keys(frame[heading])
        if is_group_key or _may_label_rows(str(heading), frame[heading]):
            raise InvalidInputError(
                f"the column {heading!r} has labels, but the rows would be taken by position; put "
                "them in the order of the program and drop that column"
            )


def _may_label_rows(heading: str, column: Any) -> bool:
    if heading.lower() == "index":
        return not _is_position_range(column)
    if _KEY_HEADING.fullmatch(heading):
        return True
    return not _NOTE_HEADING.fullmatch(heading) and not _is_attribute(np.asarray(column))


def _has_distinct_keys(column: Any) -> bool:
    """Returns whether `column` has distinct flags or decimals, as the key of a `GROUP BY` has."""
    elements = np.asarray(column).ravel().tolist()
    has_key_type = all(isinstance(element, bool | Decimal) for element in elements)
    return has_key_type and len(set(elements)) == len(elements) > 1


def _is_attribute(values: npt.NDArray[Any]) -> bool:
    """Returns whether `values` are amounts, flags or one date, none of which tell rows apart."""
    if values.dtype.kind in "fb":
        return True
    elements = values.ravel().tolist()
    if all(isinstance(element, bool) for element in elements):
        return True
    # A database also returns an integer ID as a `Decimal`, but without decimal places.
    if all(isinstance(element, Decimal) for element in elements):
        return any(element.as_tuple().exponent != 0 for element in elements)
    is_time = values.dtype.kind == "M" or isinstance(elements[0], date)
    return is_time and len(set(elements)) == 1


def _is_position_range(labels: Any) -> bool:
    array = np.asarray(labels)
    return array.dtype.kind in "iu" and np.array_equal(array, np.arange(len(array)))
