"""A call never takes a table that an earlier call or an amendment has made wrong."""

import sqlite3
import time
from collections import UserList
from contextlib import closing
from datetime import UTC, datetime

import numpy as np
import pytest
from local_cluster import TIMEOUT_SECONDS

from quorate import Client, InvalidInputError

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


class ProgressRows:
    """Has a length and no `__next__`, but yields each row once, as `tqdm` around a cursor does."""

    def __init__(self, rows):
        self._rows = rows

    def __len__(self):
        return len(IDS)

    def __contains__(self, row):
        return row in self._rows

    def __iter__(self):
        for row in self._rows:  # noqa: UP028, since `yield from` would close the source
            yield row


def test_a_sized_wrapper_of_an_iterator_is_read_once(clients):
    desk, bank, *_ = clients
    desk.create_report("wrapped", ProgressRows(iter(IDS)))
    rows = ProgressRows((id_, 1) for id_ in IDS)
    bank.submit_exposures("wrapped", rows)
    with pytest.raises(InvalidInputError, match="the iterator has no rows"):
        bank.submit_exposures("wrapped", rows, replace=True)
    rows = ProgressRows(InterruptedCursor((id_, 1) for id_ in IDS))
    with pytest.raises(KeyboardInterrupt):
        bank.submit_exposures("wrapped", rows, replace=True)
    with pytest.raises(InvalidInputError, match="has read a part"):
        bank.submit_exposures("wrapped", rows, replace=True)


def test_consumed_recipients_do_not_stand_for_the_default(clients):
    recipients = iter(["risk-desk"])
    clients[0].create_report("first-recipients", IDS, recipients=recipients)
    with pytest.raises(InvalidInputError, match="the iterator has no rows"):
        clients[0].create_report("second-recipients", IDS, recipients=recipients)


def test_a_restatement_shares_the_order_check_of_its_series(cluster, clients):
    desk, bank, *_ = clients
    desk.create_report("reordered", ["A", "B"], every="1day", start_at=datetime.now(UTC))
    for name in cluster.banks:
        text = cluster.get_config_path(name).read_text()
        path = cluster.get_config_path(name).with_name("reordering.toml")
        path.write_text(text.replace("window_seconds = 0", "window_seconds = 86400"))
        with Client(path, timeout=TIMEOUT_SECONDS) as restating_bank:
            restating_bank.submit_exposures("reordered@1", {"A": 1})
    desk.get_report("reordered@1")
    bank.get_counterparties(desk.amend_series("reordered", ["B", "A"]))
    desk.restate_occurrence("reordered@1", "reordered-again", bank="bank-01")
    with pytest.raises(InvalidInputError, match="get_counterparties"):
        bank.submit_exposures("reordered-again", np.array([0, 9]), restate=True)
    bank.get_counterparties("reordered-again")
    bank.submit_exposures("reordered-again", np.array([9, 0]), restate=True)
    assert desk.get_report("reordered-again").rows[0] == (1, "A", "", 12)


def test_an_interrupted_cursor_is_accepted_after_its_query_runs_again(clients):
    def interrupt_once(_cursor, row):
        if row[0] == "B" and interruptions:
            raise interruptions.pop()
        return row

    desk, bank, *_ = clients
    desk.create_report("executed-again", ["A", "B", "C"])
    with closing(sqlite3.connect(":memory:")) as database:
        cursor, query = database.cursor(), "values ('A', 1), ('B', 2), ('C', 4)"
        cursor.row_factory = interrupt_once
        for _ in range(2):
            interruptions = [KeyboardInterrupt]
            with pytest.raises(KeyboardInterrupt):
                bank.submit_exposures("executed-again", cursor.execute(query))
            with pytest.raises(InvalidInputError, match="has read a part"):
                bank.submit_exposures("executed-again", cursor)
            bank.submit_exposures("executed-again", cursor.execute(query), expect_total=7)


def test_a_description_that_is_built_on_access_proves_no_new_query(clients):
    class DescribedCursor(InterruptedCursor):
        description = property(lambda _: [("counterparty_id",), ("exposure",)])

    rows = DescribedCursor((id_, 1) for id_ in IDS)
    with pytest.raises(KeyboardInterrupt):
        clients[1].submit_exposures("unused", rows)
    with pytest.raises(InvalidInputError, match="has read a part"):
        clients[1].submit_exposures("unused", rows)


def test_a_query_result_with_a_columns_method_yields_pairs(clients):
    class QueryResult(ProgressRows):
        """Like a result of SQLAlchemy, whose rows are sequences but no tuples."""

        def columns(self):
            return self

    desk, bank, *_ = clients
    desk.create_report("query-result", QueryResult(iter(IDS)))
    rows = QueryResult(UserList([id_, 1]) for id_ in IDS)
    bank.submit_exposures("query-result", rows, expect_total=len(IDS))
    with pytest.raises(InvalidInputError, match="expected pairs"):
        bank.submit_exposures("query-result", ["A1"])
