"""Turns Python's table types into the cells that the Rust parsers validate."""

import numbers
import os
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any, Protocol, TypeAlias

import numpy as np
import numpy.typing as npt

from quorate import _native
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
CounterpartyTable: TypeAlias = File | list[tuple[str, str, str | None]]
ExposureTable: TypeAlias = File | tuple[list[str] | None, list[tuple[str, bool]]]


def convert_counterparties(table: Any) -> CounterpartyTable:
    """Returns a path or a file's content unchanged, and any other table as rows."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if hasattr(table, "columns"):
        ids = read_column(table, "counterparty_id")
        names = read_column(table, "name", [None] * len(ids))
        rows = list(zip(ids, names, read_column(table, "group_id", [None] * len(ids)), strict=True))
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


def convert_exposures(table: Any) -> ExposureTable:
    """Returns a path or a file's content unchanged, and any other table as two columns."""
    if isinstance(table, str | os.PathLike | bytes):
        return table
    if isinstance(table, np.ndarray) and table.ndim == 1:
        return None, [_format_amount(amount) for amount in table.tolist()]
    if hasattr(table, "columns"):
        ids, amounts = read_column(table, "counterparty_id"), read_column(table, "exposure")
    else:
        rows = list(table.items() if hasattr(table, "items") else table)
        if not all(isinstance(row, tuple | list) and len(row) == 2 for row in rows):
            raise InvalidInputError("expected pairs of a counterparty ID and an amount")
        ids, amounts = [row[0] for row in rows], [row[1] for row in rows]
    return [_format_id(key) for key in ids], [_format_amount(amount) for amount in amounts]


def read_column(frame: DataFrame, name: str, default: list[Any] | None = None) -> list[Any]:
    """Finds the column as a file's header is found, so that `Group ID` is never overlooked."""
    labels = [label for label in frame.columns if _native.matches_column(str(label), name)]
    if len(labels) == 1:
        return list(frame[labels[0]].to_list())
    if not labels and default is not None:
        return default
    raise InvalidInputError(f"expected one column {name}, found {len(labels)}")


def _is_missing(cell: object) -> bool:
    """Recognizes None, NaN, pandas.NA and empty text."""
    if isinstance(cell, str):
        return not cell.strip()
    return str(cell) in ("None", "nan", "<NA>")


def _format_id(cell: object) -> str:
    if isinstance(cell, str | numbers.Integral):
        return str(cell).strip()
    raise InvalidInputError(f"an ID must be a string or an integer, not {cell!r}")


def _format_amount(cell: object) -> tuple[str, bool]:
    """A float keeps its shortest digits and is never rounded."""
    if isinstance(cell, Decimal):
        return format(cell, "f"), True
    return str(cell), not isinstance(cell, str)
