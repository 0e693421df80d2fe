"""Reads an iterator, which a repeated call cannot read again, completely or not at all."""

import weakref
from collections import deque
from collections.abc import Iterator
from typing import Any

from quorate._deadline import iter_until_deadline
from quorate.errors import ClusterTimeoutError, InvalidInputError

# The iterators that a call has left in the middle, by `id`.
_interrupted_iterators: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
# The latest such iterators that support no weak reference, as `zip` and `map` do not.
_retained_iterators: deque[object] = deque(maxlen=16)
# The `description` that each of `_interrupted_iterators` had then, by `id`.
_descriptions: dict[int, object] = {}


def read_iterator(table: object, rows: Iterator[Any]) -> list[Any]:
    """Returns all `rows` of `table`, unless an earlier call may have consumed some of them."""
    if id(table) in _interrupted_iterators and _has_new_query(table):
        _interrupted_iterators.pop(id(table), None)
    is_retained = any(table is other for other in tuple(_retained_iterators))
    if is_retained or id(table) in _interrupted_iterators:
        raise InvalidInputError(
            "an earlier call has read a part of the iterator; create it again, or pass a list"
        )
    try:
        elements = list(iter_until_deadline(rows))
    except BaseException as error:
        try:
            _interrupted_iterators[id(table)] = table
            _descriptions[id(table)] = _get_stored_description(table)
            weakref.finalize(table, _descriptions.pop, id(table), None)
        except TypeError:
            _retained_iterators.append(table)
        if not isinstance(error, ClusterTimeoutError):
            raise
        # A caller repeats a `ClusterTimeoutError`, maybe with a new generator over the same cursor.
        raise InvalidInputError(
            "timeout while reading the iterator, so a repeated call would lack its first rows; "
            "create it again and pass a list, or raise the timeout"
        ) from None
    if not elements:
        raise InvalidInputError(
            "the iterator has no rows, so an earlier call may have consumed it; pass a list"
        )
    return elements


def _has_new_query(cursor: object) -> bool:
    """Returns whether `execute` has replaced the description of an interrupted `cursor`."""
    previous, current = _descriptions.get(id(cursor)), _get_stored_description(cursor)
    return previous is not None and current is not None and previous is not current


def _get_stored_description(cursor: Any) -> object:
    """Returns the DB-API `description`, or `None` if it is missing or is built on each access."""
    try:
        description = cursor.description
        return description if description is cursor.description else None
    except Exception:
        # A closed cursor raises an exception of its driver.
        return None
