"""Python's values are converted exactly if their type is known, and refused otherwise."""

import gc
import io
import sys
from datetime import date
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest
from local_cluster import RISK_DESK

import quorate
from quorate import InvalidInputError
from quorate._tables import convert_exposures

FLOATS = np.array([3e9, 2500.2], dtype=np.float32)
DECIMALS = [Decimal("3000000000"), Decimal("2500.2")]


def build_frame(amounts, **columns):
    return pd.DataFrame({"counterparty_id": ["A", "B"], "exposure": amounts, **columns})


def build_written_buffer():
    buffer = io.BytesIO()
    build_frame([1, 2]).to_csv(buffer)
    return buffer


def evaluate_expression(expression, values, shape, **options):
    builder = quorate.ProgramBuilder(["a"])
    array = builder.declare_input("x", shape, minimum=0, maximum=10**12, bank="a", **options)
    builder.declare_output("y", expression(array), RISK_DESK)
    arrays = values if isinstance(values, pd.DataFrame) else {"x": values}
    return builder.build_program().evaluate_outputs({"a": arrays})["y"].tolist()


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"A": (100,)}, "has the type tuple"),
        (build_frame([(100,), (20,)]), "line 1: exposure has the type tuple"),
        (build_frame([1, 2])[["exposure"]].to_records(index=False), "has the type record"),
        (np.array([1, 2], dtype="timedelta64[ns]"), "has the type timedelta64"),
        (np.array([1, 2], dtype="datetime64[ns]"), "malformed"),
        (np.ma.masked_equal([1, 2], 2), "line 2"),
        (build_written_buffer(), "BytesIO is not a table"),
        (bytearray(), "bytearray is not a table"),
        ({"A\udce9": 1}, "an ID must be"),
        (None, "NoneType is not a table"),
        (iter([]), "the iterator has no rows"),
    ],
)
def test_an_unknown_type_of_exposures_is_refused(clients, table, cause):
    clients[0].create_report("types", ["A", "B"], deadline="1h")
    with pytest.raises(InvalidInputError, match=cause):
        clients[1].submit_exposures("types", table)


def test_a_narrow_float_stands_for_its_shortest_decimal(clients):
    desk, *banks = clients
    desk.create_report("narrow", ["A", "B"])
    tables = [
        FLOATS,
        pd.Series(FLOATS, index=["A", "B"]),
        build_frame(FLOATS, ignored=[object(), (1,)]),
        build_frame(pd.array(FLOATS, dtype="Float32")),
    ]
    for bank, table in zip(banks, tables, strict=True):
        bank.submit_exposures("narrow", table)
    totals = [row.total_exposure for row in desk.get_report("narrow").rows]
    assert totals == [4 * amount for amount in DECIMALS]


@pytest.mark.parametrize(
    "values",
    [
        FLOATS,
        [FLOATS[0], 2500.2],
        pd.DataFrame({"x": FLOATS}),
        np.array(["3e9", "2500.2"], dtype=np.longdouble),
    ],
)
def test_a_program_takes_the_shortest_decimal_of_any_float(values):
    assert evaluate_expression(lambda x: x, values, 2, decimal_places=2) == DECIMALS
    assert evaluate_expression(lambda x: x * np.float32(0.1), 10, ()) == 1


@pytest.mark.parametrize("amount", [1234567936, 1234567.25, 200000.01])
def test_a_narrow_float_with_two_readings_is_refused(clients, amount):
    values = np.array([amount, 1], dtype=np.float32)
    with pytest.raises(InvalidInputError, match=r"float32 \(.* or "):
        clients[1].submit_exposures("types", build_frame(values))
    with pytest.raises(InvalidInputError, match=r"float32 \(.* or "):
        evaluate_expression(lambda x: x, values, 2, decimal_places=2)


def test_a_list_may_mix_the_types_of_its_numbers():
    values = [Decimal("1.5"), np.int8(3), True, np.float32(0.1)]
    expected = [Decimal("1.5"), 3, 1, Decimal("0.1")]
    assert evaluate_expression(lambda x: x, values, 4, decimal_places=1) == expected


def test_a_program_never_takes_a_masked_or_rounded_value():
    rows = [np.ma.masked_equal([5, 999], 999), np.array([7, 8])]
    with pytest.raises(InvalidInputError, match="is masked"):
        evaluate_expression(lambda x: x, rows, (2, 2))
    with pytest.raises(InvalidInputError, match="is masked"):
        evaluate_expression(lambda x: x + rows, 0, ())
    with pytest.raises(InvalidInputError, match="more than 2 decimal places"):
        evaluate_expression(lambda x: x, [np.nextafter(np.longdouble(1), 2)], 1, decimal_places=2)


def test_a_ragged_list_and_a_date_are_invalid_inputs(clients):
    with pytest.raises(InvalidInputError, match="different shapes"):
        evaluate_expression(lambda x: x, [[1, 2], [3]], (2, 2))
    with pytest.raises(InvalidInputError, match="as_of is a date"):
        clients[1].submit_exposures("types", {"A": 1}, as_of=date(2027, 1, 6))
    with pytest.raises(InvalidInputError, match="as_of is a date"):
        clients[0].create_report("date", ["A"], as_of=date(2027, 1, 6))


def test_the_file_of_a_program_must_match_the_currency_and_time_of_its_job(clients):
    desk, bank = clients[:2]
    builder = quorate.ProgramBuilder(desk.banks)
    builder.declare_output("y", builder.declare_input("x", 2, minimum=0, maximum=9), RISK_DESK)
    program = builder.build_program()
    desk.create_program_job("euros", program, currency="EUR", as_of="2027-01-06T17:00:00Z")
    desk.create_program_job("any-currency", program)
    mixed = b"input,value,currency\nx,1,EUR\nx,2,JPY\n"
    for content, cause in [
        (mixed, "differs from"),
        (b"input,value,as_of,cob_date\nx,1,2027-01-06,2027-01-05\nx,2,,\n", "does not match"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            bank.submit_arrays("euros", content, approved_program=program)
    bank.submit_arrays("euros", mixed, approved_program=program, column={"currency": ""})
    bank.submit_arrays("any-currency", mixed, approved_program=program)


def test_numpy_integers_do_not_wrap_around():
    assert evaluate_expression(lambda x: x.rescale(np.int8(3)), 30, ()) == 30
    assert evaluate_expression(lambda x: x, 1.0, (), decimal_places=np.uint8(3), default=1.0) == 1
    shape = evaluate_expression(
        lambda x: x.reshape(np.int8(16), np.int8(16), -1).sum(axis=(0, 1)), [1] * 512, 512
    )
    assert shape == [256, 256]


def test_take_reads_booleans_as_numpy_does():
    values, indices = np.array([10, 20, 70]), [True, False, True]
    expected = values.take(indices, 0).tolist()
    assert evaluate_expression(lambda x: x.take(indices, 0), values, 3) == expected


def test_every_id_column_of_a_list_is_checked(clients):
    desk = clients[0]
    content = b"counterparty_id,group_id,parent\n1001,,\n1002,1001,1001\n"
    frame = pd.read_csv(io.BytesIO(content))
    reports = [{"name": "groups", "group_by": "parent"}]
    desk.create_report("float-groups", content, every="30days")
    for call in (
        lambda: desk.amend_series("float-groups", frame),
        lambda: desk.create_report("float-set", frame.drop(columns="group_id"), reports=reports),
    ):
        with pytest.raises(InvalidInputError, match="neither a string nor an integer"):
            call()
    with pytest.raises(InvalidInputError, match="name has the type tuple"):
        desk.create_report("tuple-names", {"A": ("Acme", "G")})
    with pytest.raises(InvalidInputError, match="StringIO is not a table"):
        desk.create_report("file-object", io.StringIO("counterparty_id\nA\n"))


def test_a_series_and_a_downloaded_list_keep_their_groups(clients):
    desk = clients[0]
    frame = pd.DataFrame(
        {"counterparty_id": ["S", "P"], "group_id": "P", "name": ["Sub", "Parent"]}
    )
    series = frame.set_index(["counterparty_id", "group_id"])["name"]
    desk.create_report("series-groups", series, every="30days")
    expected = desk.get_counterparties("series-groups@1")
    assert [row.group_id for row in expected] == ["P", "P"]
    for table in (series, expected):
        assert desk.get_counterparties(desk.amend_series("series-groups", table)) == expected


def test_the_row_of_a_group_has_the_name_of_its_parent(clients):
    desk, *banks = clients
    desk.create_report("parent", b"counterparty_id,name,group_id\nS,Sub,p\nP,Parent,\nT,Other,G\n")
    for bank in banks:
        bank.submit_exposures("parent", {"S": 2, "T": 1})
    assert [row.name for row in desk.get_report("parent").rows] == ["Parent", ""]


def test_a_large_table_is_converted_without_a_copy_that_holds_the_gil():
    """Counts Python's objects instead of timing, since any step over all of them holds the GIL."""
    row_count = 100_000
    frame = pd.DataFrame({"counterparty_id": "A", "exposure": np.arange(row_count)})
    block_count = sys.getallocatedblocks()
    table = convert_exposures(frame, False)
    assert len(table) == 2
    assert sys.getallocatedblocks() - block_count < row_count / 10


def test_a_long_list_is_returned_without_a_conversion_that_holds_the_gil(clients):
    desk, row_count = clients[0], 20_000
    desk.create_report("long-list", [f"C{index}" for index in range(row_count)])
    block_count = sys.getallocatedblocks()
    rows = desk._get_client().get_counterparties("long-list", "5min")
    assert sys.getallocatedblocks() - block_count < row_count / 10
    assert len(list(rows)) == row_count


def test_the_garbage_collector_does_not_visit_the_rows_of_a_list_or_a_report(clients):
    desk, *banks = clients
    desk.create_report("untracked", ["A", "B"])
    for bank in banks:
        bank.submit_exposures("untracked", {"A": 5, "B": 7})
    rows = [*desk.get_counterparties("untracked"), *desk.get_report("untracked", wait=True).rows]
    assert [gc.is_tracked(row) for row in rows] == [False] * 4


@pytest.mark.parametrize("values", [[True, False], np.array([True, False]), [np.True_, Decimal(0)]])
def test_booleans_are_integers_of_a_program(values):
    assert evaluate_expression(lambda x: x, values, 2) == [1, 0]


def test_the_data_frame_of_a_program_must_match_the_time_of_its_job(clients):
    desk, bank = clients[:2]
    builder = quorate.ProgramBuilder(desk.banks)
    builder.declare_output("y", builder.declare_input("x", 2, minimum=0, maximum=9), RISK_DESK)
    program = builder.build_program()
    desk.create_program_job("dated", program, as_of="2027-01-06T17:00:00Z")
    desk.create_program_job("undated", program)
    frame, earlier = pd.DataFrame({"x": [5, 7], "as_of": date(2027, 1, 6)}), date(2026, 12, 31)
    for table in (frame.assign(as_of=earlier), frame.assign(**{"COB Date": earlier})):
        with pytest.raises(InvalidInputError, match="does not match the job"):
            bank.submit_arrays("dated", table, approved_program=program)
        bank.submit_arrays("undated", table, approved_program=program)
    table = frame.assign(maturity=earlier, report_date=pd.Timestamp("2027-01-06"))
    bank.submit_arrays("dated", table, approved_program=program)


def test_a_data_frame_may_have_an_empty_row(clients):
    desk, bank = clients[:2]
    desk.create_report("empty-row", ["A", "B"])
    frame = pd.DataFrame({"counterparty_id": ["A", None, "B"], "exposure": [1, None, 3]})
    bank.submit_exposures("empty-row", frame, expect_rows=2, expect_total=4)
    with pytest.raises(InvalidInputError, match="line 2"):
        bank.submit_exposures("empty-row", frame.assign(name="Acme"))


def test_a_control_total_may_be_a_decimal_with_3_places(clients):
    clients[0].create_report("decimal-total", ["A"])
    clients[1].submit_exposures("decimal-total", {"A": 40}, expect_total=Decimal("40.000"))
