"""Turns Python's table types into the cells that the Rust parsers validate."""

import numbers
import os
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any, Protocol, TypeAlias

import numpy as np
import numpy.typing as npt

from quorate import _native
from quorate._labels import get_axes, require_positional_rows
from quorate.errors import InvalidInputError


class DataFrame(Protocol):
    """A table with named columns, such as that of pandas or Polars."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: str, /) -> Any: ...


File: TypeAlias = str | os.PathLike[str] | bytes
Counterparties: TypeAlias = File | DataFrame | Mapping[Any, str] | Iterable[str]
Exposures: TypeAlias = (
    File | DataFrame | Mapping[Any, Any] | Iterable[tuple[Any, Any]] | npt.NDArray[Any]
)
# The text of each cell, and whether it is the digits of a number.
Cells: TypeAlias = list[tuple[str, bool]]
CounterpartyTable: TypeAlias = File | list[tuple[str, str, str | None]] | list[tuple[str, Cells]]
ExposureTable: TypeAlias = File | tuple[list[str] | None, Cells] | list[tuple[str, Cells]]
Columns: TypeAlias = list[tuple[str, list[Any]]]

_ID_COLUMN = "counterparty_id"


def convert_counterparties(table: Any) -> CounterpartyTable:
    """Returns a path or a file's content unchanged, and any other table as rows."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if isinstance(table, set | frozenset):
        raise InvalidInputError("a set has no order, and the order of the list breaks ties")
    if _is_series(table):
        table = _convert_list_series(table)
    if hasattr(table, "columns"):
        columns = _list_columns(table)
        ids = _find_column(columns, _ID_COLUMN)
        names = _find_column(columns, "name", [None] * len(ids))
        group_ids = _find_column(columns, "group_id", [None] * len(ids))
        rows = list(zip(ids, names, group_ids, strict=True))
    elif hasattr(table, "items"):
        rows = [(key, name, None) for key, name in table.items()]
    else:
        rows = [(key, None, None) for key in table]
    return [
        (
            _format_id(key),
            "" if _is_missing(name) else str(name),
            None if _is_missing(group_id) else _format_id(group_id),
        )
        for key, name, group_id in rows
    ]


def convert_set_list(table: Any) -> CounterpartyTable:
    """Returns a path or a file's content unchanged, and any other list with all its columns."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if hasattr(table, "columns"):
        columns = _list_columns(table)
    else:
        rows: Any = convert_counterparties(table)
        columns = [(_ID_COLUMN, [row[0] for row in rows]), ("name", [row[1] for row in rows])]
    return [(heading, list(map(_format_cell, cells))) for heading, cells in columns]


def convert_exposures(table: Any, has_own_headings: bool) -> ExposureTable:
    """Returns a path or a file's content unchanged, and any other table as columns."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if isinstance(table, np.ndarray) and table.ndim == 1:
        return None, [_format_amount(amount) for amount in table.tolist()]
    if _is_series(table) and table.index.nlevels > 1:
        table = table.to_frame("exposure")
    elif _is_series(table) and _may_be_row_numbers(table.index):
        raise InvalidInputError(
            "the Series is ambiguous: its unnamed integer index may be row numbers; "
            f'if it holds the IDs, pass series.rename_axis("{_ID_COLUMN}")'
        )
    if hasattr(table, "columns"):
        columns = _list_columns(table)
        if not has_own_headings:
            _find_column(columns, "exposure")
        return [(heading, list(map(_format_cell, cells))) for heading, cells in columns]
    rows = list(table.items() if hasattr(table, "items") else table)
    if not all(isinstance(row, tuple | list) and len(row) == 2 for row in rows):
        raise InvalidInputError("expected pairs of a counterparty ID and an amount")
    return [_format_id(key) for key, _ in rows], [_format_amount(amount) for _, amount in rows]


def convert_arrays(table: Any, names: list[str]) -> dict[str, Any]:
    """Returns the inputs `names` from the columns of a data frame or the labels of a Series."""
    if _is_series(table):
        if not table.index.is_unique:
            raise InvalidInputError("the Series has a label twice")
        return dict(table.items())
    other_columns = [
        label for label in table.columns if not any(_has_name(label, name) for name in names)
    ]
    require_positional_rows(table, other_columns)
    columns = _list_columns(table)
    return {name: _find_column(columns, name) for name in names}


def _is_series(table: Any) -> bool:
    return len(get_axes(table)) == 1 and hasattr(table, "to_frame")


def _may_be_row_numbers(index: Any) -> bool:
    return index.name is None and index.dtype.kind in "iu" and len(index) > 0


def _has_name(label: object, name: str) -> bool:
    return _native.matches_column(str(label), name)


def _convert_list_series(series: Any) -> Any:
    """Returns a Series of IDs, or of names by ID, as a data frame."""
    has_default_index = _may_be_row_numbers(series.index)
    if series.name is None and has_default_index:
        if series.index.to_list() == list(range(len(series))):
            return series.to_frame(_ID_COLUMN)
    elif _has_name(series.name, _ID_COLUMN):
        return series.reset_index(drop=True).to_frame()
    elif not has_default_index and (series.name is None or _has_name(series.name, "name")):
        frame = series.to_frame("name")
        return frame if series.index.nlevels > 1 else frame.rename_axis(_ID_COLUMN)
    raise InvalidInputError(
        "the Series is ambiguous: its index or its values may be the IDs; pass series.to_list() "
        "for IDs, or series.to_dict() for names by ID"
    )


def _list_columns(frame: Any) -> Columns:
    """Returns the columns, and the named levels of a pandas index."""
    if not get_axes(frame):
        return [(str(label), frame[label].to_list()) for label in frame.columns]
    columns = [(str(label), column.to_list()) for label, column in frame.items()]
    for level, name in enumerate(frame.index.names):
        if name is not None and name not in frame.columns:
            columns.append((str(name), frame.index.get_level_values(level).to_list()))
    return columns


def _find_column(columns: Columns, name: str, default: list[Any] | None = None) -> list[Any]:
    """Finds the column as a file's header is found, so that `Group ID` is never overlooked."""
    matches = [cells for heading, cells in columns if _has_name(heading, name)]
    if len(matches) == 1:
        return matches[0]
    if not matches and default is not None:
        return default
    raise InvalidInputError(f"expected one column {name}, found {len(matches)}")


def _is_missing(cell: object) -> bool:
    """Recognizes None, NaN, NaT, pandas.NA and empty text."""
    if isinstance(cell, str):
        return not cell.strip()
    return str(cell) in ("None", "nan", "NaT", "<NA>")


def _format_id(cell: object) -> str:
    if isinstance(cell, str | numbers.Integral):
        return str(cell).strip()
    raise InvalidInputError(f"an ID must be a string or an integer, not {cell!r}")


def _format_amount(cell: object) -> tuple[str, bool]:
    """A float keeps its shortest digits and is never rounded."""
    if isinstance(cell, Decimal):
        return format(cell, "f"), True
    return str(cell), not isinstance(cell, str)


def _format_cell(cell: object) -> tuple[str, bool]:
    return ("", False) if _is_missing(cell) else _format_amount(cell)
