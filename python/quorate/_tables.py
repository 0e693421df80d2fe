"""Turns Python's table types into the cells that the Rust parsers validate."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set, ValuesView
from typing import Any, Protocol, TypeAlias

import numpy as np
import numpy.typing as npt

from quorate import _native
from quorate._cells import (
    convert_amount,
    convert_cell,
    convert_column_cell,
    convert_id,
    iter_values,
)
from quorate._deadline import iter_until_deadline
from quorate._iterators import read_iterator
from quorate._labels import (
    get_axes,
    has_columns,
    require_column_values,
    require_positional,
    require_positional_rows,
)
from quorate.errors import InvalidInputError
from quorate.records import Counterparty


class DataFrame(Protocol):
    """A table with named columns, such as that of pandas or Polars."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: str, /) -> Any: ...


File: TypeAlias = str | os.PathLike[str] | bytes
Counterparties: TypeAlias = (
    File | DataFrame | Mapping[Any, str] | Iterable[str] | Iterable[Counterparty]
)
Exposures: TypeAlias = (
    File | DataFrame | Mapping[Any, Any] | Iterable[tuple[Any, Any]] | npt.NDArray[Any]
)
CounterpartyTable: TypeAlias = File | list[tuple[str, _native.Cells]]
ExposureTable: TypeAlias = CounterpartyTable | tuple[_native.Cells | None, _native.Cells]
ArrayTable: TypeAlias = (
    CounterpartyTable
    | tuple[dict[str, bytes], list[tuple[str, _native.Cells]], list[str]]
    | tuple[_native.Cells, dict[str, bytes], list[str]]
)
Columns: TypeAlias = list[tuple[str, Iterable[Any]]]

_ID_COLUMN = "counterparty_id"


def convert_counterparties(table: Any) -> CounterpartyTable:
    """Returns a path or a file's content unchanged, and any other list with all its columns."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if isinstance(table, set | frozenset):
        raise InvalidInputError("a set has no order, and the order of the list breaks ties")
    if _is_series(table):
        table = _convert_list_series(table)
    if has_columns(table):
        return _convert_columns(_list_columns(table))
    rows = [
        (*row, None)
        if hasattr(table, "items")
        else row
        if isinstance(row, Counterparty)
        else (row, None, None)
        for row in _iter_rows(table)
    ]
    return [
        (_ID_COLUMN, _collect_cells(convert_id(row[0]) for row in rows)),
        ("name", _collect_cells(convert_cell(row[1]) for row in rows)),
        ("group_id", _collect_cells(convert_cell(row[2]) for row in rows)),
    ][: 3 if any(row[2] is not None for row in rows) else 2]


def convert_exposures(table: Any, has_own_headings: bool) -> ExposureTable:
    """Returns a path or a file's content unchanged, and any other table as columns."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if isinstance(table, np.ndarray) and table.ndim == 1:
        return None, _collect_cells(map(convert_amount, table))
    if _is_series(table) and _has_level(table, "exposure") and _has_name(table.name, _ID_COLUMN):
        table = table.to_frame()
    elif _is_series(table) and table.index.nlevels > 1:
        table = table.to_frame("exposure")
    elif _is_series(table) and _may_be_row_numbers(table.index):
        raise InvalidInputError(
            "the Series is ambiguous: its unnamed integer index may be row numbers; "
            f'if it holds the IDs, pass series.rename_axis("{_ID_COLUMN}")'
        )
    elif _is_series(table):
        _refuse_group_index(table)
        ids = _collect_cells(map(convert_id, iter_values(table.index)))
        return ids, _collect_cells(map(convert_amount, iter_values(table)))
    if has_columns(table):
        columns = _list_columns(table)
        if not has_own_headings:
            _find_column(columns, "exposure")
        return _convert_columns(columns)
    keys, amounts = [], []
    for row in _iter_rows(table):
        is_text = isinstance(row, str | bytes | bytearray | memoryview)
        if is_text or not isinstance(row, Sequence) or len(row) != 2:
            raise InvalidInputError("expected pairs of a counterparty ID and an amount")
        keys.append(row[0])
        amounts.append(row[1])
    return _collect_cells(map(convert_id, keys)), _collect_cells(map(convert_amount, amounts))


def get_series_name(values: Any) -> str | None:
    """Returns the name of a Series, which may state a unit or a currency as a heading does."""
    name = getattr(values, "name", None) if hasattr(values, "to_frame") else None
    return None if name is None else str(name).encode(errors="replace").decode()


def list_series_names(arrays: Any) -> list[str]:
    """Returns the names of the Series that hold a program's inputs, if they are not the inputs'."""
    items = arrays.items() if isinstance(arrays, Mapping) else [(None, arrays)]
    names = ((key, get_series_name(values)) for key, values in items)
    return [name for key, name in names if name is not None and key not in (name, _ID_COLUMN)]


def convert_arrays(table: Any, names: list[str]) -> dict[str, Any]:
    """Returns the inputs `names` from the columns of a data frame or the labels of a Series."""
    if _is_series(table):
        if not table.index.is_unique:
            raise InvalidInputError("the Series has a label twice")
        return dict(zip(table.index, iter_values(table), strict=True))
    if not has_columns(table):
        raise InvalidInputError(
            f"the arrays are a {type(table).__name__}, expected a mapping from the input names "
            f"{names} to values, or a data frame"
        )
    columns = _list_columns(table)
    other_columns = [
        label for label in table.columns if not any(_has_name(label, name) for name in names)
    ]
    require_positional_rows(table, other_columns)
    return {name: list(iter_until_deadline(_find_column(columns, name))) for name in names}


def convert_id_frame(table: Any) -> list[tuple[str, _native.Cells]]:
    """Returns the columns of a data frame with a program's inputs by ID."""
    if not has_columns(table):
        raise InvalidInputError(
            f"the arrays are a {type(table).__name__}, expected a data frame, or a mapping with "
            f"{_ID_COLUMN} and the input names"
        )
    return _convert_columns(_list_columns(table))


def split_ids(arrays: Mapping[str, Any]) -> tuple[_native.Cells, int, dict[str, Any]]:
    """Returns the IDs in a mapping with a program's inputs by ID, their number, and the inputs."""
    inputs = dict(arrays)
    ids = inputs.pop(_ID_COLUMN, None)
    if isinstance(ids, str | bytes | Set | Mapping) or not isinstance(ids, Iterable):
        raise InvalidInputError(f"the program has inputs by ID, so {_ID_COLUMN} must list the IDs")
    require_positional(_ID_COLUMN, ids)
    values = iter_values(ids) if hasattr(ids, "to_list") else _iter_rows(ids)
    cells = list(map(convert_id, values))
    return _collect_cells(cells), len(cells), inputs


def convert_other_columns(table: Any, names: list[str]) -> list[tuple[str, _native.Cells]]:
    """Returns the columns of a program's data frame other than the inputs `names`."""
    if isinstance(table, Mapping) or _is_series(table):
        return []
    return _convert_columns(
        [
            (heading, values)
            for heading, values in _list_columns(table)
            if not any(_has_name(heading, name) for name in names)
        ]
    )


def _iter_rows(table: Any) -> Iterator[Any]:
    """Returns the items of a mapping, or the elements of a collection or an unused iterator."""
    if hasattr(table, "read") or isinstance(table, bytearray | memoryview):
        raise InvalidInputError(
            f"a {type(table).__name__} is not a table; pass a path, or the content as bytes"
        )
    try:
        rows = iter(table.items() if hasattr(table, "items") else table)
    except TypeError:
        raise InvalidInputError(f"a {type(table).__name__} is not a table") from None
    # A length proves no container: a progress bar around a cursor has one.
    is_container = isinstance(table, Mapping | Sequence | Set | ValuesView)
    if isinstance(table, Iterator) or not (is_container or hasattr(table, "__array__")):
        return iter_until_deadline(read_iterator(table, rows))
    return iter_until_deadline(rows)


def _collect_cells(cells: Iterable[tuple[str, int]]) -> _native.Cells:
    return _native.Cells(iter_until_deadline(cells))


def _convert_columns(columns: Columns) -> list[tuple[str, _native.Cells]]:
    return [
        (heading, _collect_cells(map(convert_column_cell, values))) for heading, values in columns
    ]


def _is_series(table: Any) -> bool:
    return len(get_axes(table)) == 1 and hasattr(table, "to_frame")


def _may_be_row_numbers(index: Any) -> bool:
    return index.name is None and index.dtype.kind in "iu" and len(index) > 0


def _has_name(label: object, name: str) -> bool:
    return _native.matches_column(str(label), name)


def _has_level(series: Any, name: str) -> bool:
    return any(_has_name(label, name) for label in series.index.names)


def _refuse_group_index(series: Any) -> None:
    """Refuses a Series whose only index, which would stand for the IDs, is that of the groups."""
    if series.index.nlevels == 1 and _has_level(series, "group_id"):
        raise InvalidInputError(
            f"the index of the Series is named {series.index.name!r}, expected the counterparty "
            f'IDs; if it holds them, pass series.rename_axis("{_ID_COLUMN}")'
        )


def _convert_list_series(series: Any) -> Any:
    """Returns a Series of IDs, or of names or groups by ID, as a data frame with the same index."""
    has_default_index = _may_be_row_numbers(series.index)
    has_id_index = _has_level(series, _ID_COLUMN)
    # Under an index of groups or names, the values of an unnamed Series may be the IDs.
    may_hold_ids = not has_id_index and any(_has_level(series, key) for key in ("group_id", "name"))
    holds_names = _has_name(series.name, "name") or (series.name is None and not may_hold_ids)
    if series.name is None and has_default_index:
        if series.index.to_list() == list(range(len(series))):
            return series.to_frame(_ID_COLUMN)
    elif _has_name(series.name, _ID_COLUMN) or (
        _has_name(series.name, "group_id") and has_id_index
    ):
        return series.to_frame()
    elif holds_names and not has_default_index:
        _refuse_group_index(series)
        frame = series.to_frame("name")
        return frame if series.index.nlevels > 1 else frame.rename_axis(_ID_COLUMN)
    raise InvalidInputError(
        "the Series is ambiguous: its index or its values may be the IDs; pass series.to_list() "
        "for IDs, series.to_dict() for names by ID, or a data frame with the columns "
        f"{_ID_COLUMN} and group_id for groups"
    )


def _list_columns(frame: Any) -> Columns:
    """Returns the columns, and the named or textual levels of a pandas index, without copies."""
    if not get_axes(frame):
        require_column_values(frame)
        return [(str(label), iter_values(frame[label])) for label in frame.columns]
    if frame.columns.nlevels > 1:
        raise InvalidInputError(
            f"the data frame has {frame.columns.nlevels} levels of headings, expected 1; "
            "remove the others, as with frame.droplevel(1, axis=1)"
        )
    columns: Columns = [(str(label), iter_values(column)) for label, column in frame.items()]
    for level, name in enumerate(frame.index.names):
        labels = frame.index.get_level_values(level)
        if name is None:
            # The keys of `pd.concat` may be currencies or signs. A CSV export has them first, too.
            if labels.inferred_type in ("string", "categorical"):
                columns.insert(0, ("", iter_values(labels)))
            continue
        namesakes = (column for label, column in frame.items() if _has_name(label, str(name)))
        if not any(_has_equal_cells(column, labels) for column in namesakes):
            columns.append((str(name), iter_values(labels)))
    return columns


def _has_equal_cells(first: Any, second: Any) -> bool:
    pairs = iter_until_deadline(zip(iter_values(first), iter_values(second), strict=True))
    return all(convert_cell(left)[0] == convert_cell(right)[0] for left, right in pairs)


def _find_column(columns: Columns, name: str) -> Iterable[Any]:
    """Finds the column as a file's header is found, so that `Group ID` is never overlooked."""
    matches = [cells for heading, cells in columns if _has_name(heading, name)]
    if len(matches) == 1:
        return matches[0]
    raise InvalidInputError(f"expected one column {name}, found {len(matches)}")
