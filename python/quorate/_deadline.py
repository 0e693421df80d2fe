"""Counts the conversion of a call's arguments toward its timeout."""

import math
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from time import monotonic
from typing import Self, TypeVar

from quorate.errors import ClusterTimeoutError

_T = TypeVar("_T")

_CHECK_INTERVAL_ELEMENTS = 256
_conversion_deadline = ContextVar("conversion_deadline", default=math.inf)


class CallTimer:
    """The timeout of one call. As a context manager, it bounds `iter_until_deadline`."""

    def __init__(self, timeout_seconds: float, is_progress_timeout: bool) -> None:
        self._timeout_seconds = timeout_seconds
        self.is_progress_timeout = is_progress_timeout
        self.started_at = monotonic()

    def __enter__(self) -> Self:
        deadline = self.started_at + self._timeout_seconds
        self._token = _conversion_deadline.set(math.inf if self.is_progress_timeout else deadline)
        return self

    def __exit__(self, *_exception: object) -> None:
        _conversion_deadline.reset(self._token)

    def get_remaining_seconds(self) -> float:
        """Returns the timeout of the call's next step."""
        if self.is_progress_timeout:
            return self._timeout_seconds
        return max(self.started_at + self._timeout_seconds - monotonic(), 0)


def iter_until_deadline(elements: Iterable[_T]) -> Iterator[_T]:
    """Yields `elements`, and raises `ClusterTimeoutError` once the current call has timed out."""
    deadline = _conversion_deadline.get()
    for index, element in enumerate(elements):
        if index % _CHECK_INTERVAL_ELEMENTS == 0 and monotonic() > deadline:
            raise ClusterTimeoutError("timeout while converting the table")
        yield element
