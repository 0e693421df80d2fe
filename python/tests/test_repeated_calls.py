"""A call never takes a table that an earlier call or an amendment has made wrong."""

import time

import numpy as np
import pytest

from quorate import InvalidInputError

IDS = [f"C{index}" for index in range(600)]


class InterruptedRows:
    """An iterator that raises `KeyboardInterrupt` once and then continues, as a cursor does."""

    __slots__ = ("_index", "_rows")

    def __init__(self, rows):
        self._rows, self._index = iter(rows), 0

    def __iter__(self):
        return self

    def __next__(self):
        self._index += 1
        if self._index == 2:
            raise KeyboardInterrupt
        return next(self._rows)


class InterruptedCursor(InterruptedRows):
    """The same, with support for weak references."""


@pytest.mark.parametrize("iterator_type", [InterruptedRows, InterruptedCursor])
def test_the_rest_of_an_interrupted_iterator_is_refused(clients, iterator_type):
    desk, bank, *_ = clients
    desk.create_report("partly-read", iter(IDS))
    for call, job_id, rows in [
        (bank.submit_exposures, "partly-read", iterator_type((id_, 1) for id_ in IDS)),
        (desk.create_report, "partly-read-list", iterator_type(IDS)),
    ]:
        with pytest.raises(KeyboardInterrupt):
            call(job_id, rows)
        for _ in range(2):
            with pytest.raises(InvalidInputError, match="has read a part"):
                call(job_id, rows)


def test_a_timeout_within_an_iterator_is_not_repeatable(clients):
    def iter_rows():
        yield IDS[0], 1
        time.sleep(0.6)
        yield from ((id_, 1) for id_ in IDS[1:])

    rows = iter_rows()
    with pytest.raises(InvalidInputError, match="timeout while reading the iterator"):
        clients[1].submit_exposures("unused", rows, timeout=0.5)
    with pytest.raises(InvalidInputError, match="has read a part"):
        clients[1].submit_exposures("unused", rows)


def test_an_invalid_pair_leaves_no_rest_of_its_iterator(clients):
    rows = iter([("A", 1), ("B",), ("C", 1)])
    for cause in ("expected pairs", "the iterator has no rows"):
        with pytest.raises(InvalidInputError, match=cause):
            clients[1].submit_exposures("unused", rows)


def test_a_vector_for_another_list_of_its_series_is_refused(clients):
    desk, bank, *_ = clients
    desk.create_report("shifted", ["A", "B"], every="30days")
    amended_id, vector = desk.amend_series("shifted", ["B", "C"]), np.array([5, 0])
    assert [row.counterparty_id for row in bank.get_counterparties(amended_id)] == ["B", "C"]
    for job_id in ("shifted", "shifted@1"):
        with pytest.raises(InvalidInputError, match="get_counterparties"):
            bank.submit_exposures(job_id, vector)
    bank.submit_exposures("shifted", {"B": 5})
    assert [row.counterparty_id for row in bank.get_counterparties("shifted")] == ["A", "B"]
    bank.submit_exposures("shifted", np.array([0, 5]))
