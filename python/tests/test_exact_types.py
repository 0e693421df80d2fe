"""Further types that have one exact text or value."""

from decimal import Decimal
from fractions import Fraction
from uuid import UUID

import numpy as np
import pandas as pd
import pytest
from local_cluster import RISK_DESK
from test_conversion import evaluate_expression

import quorate
from quorate import InvalidInputError

ID = UUID(int=5)


def test_fractions_periods_and_uuids_are_converted_exactly(clients):
    desk, *banks = clients
    desk.create_report("exact", pd.DataFrame({"counterparty_id": [ID, "B"]}), deadline="1h")
    with pytest.raises(InvalidInputError, match="Fraction without a finite decimal form"):
        banks[0].submit_exposures("exact", {"B": Fraction(1, 3)})
    with pytest.raises(InvalidInputError, match="decimal places"):
        banks[0].submit_exposures("exact", {"B": Fraction(1, 8)})
    frame = pd.DataFrame(
        {
            "counterparty_id": [ID, "B"],
            "exposure": [Fraction(5), Fraction(-1, 4)],
            "as_of": pd.Period("2027-01-08"),
        }
    )
    banks[0].submit_exposures("exact", frame)
    banks[1].submit_exposures("exact", {ID: Fraction(1, 50)})
    for bank in banks[2:]:
        bank.submit_exposures("exact", {})
    rows = desk.get_report("exact").rows
    assert [(row.counterparty_id, row.total_exposure) for row in rows] == [
        (str(ID), Decimal("5.02")),
        ("B", Decimal("-0.25")),
    ]


def test_periods_and_intervals_are_groups(clients):
    for name, groups, expected in [
        ("periods", pd.period_range("2027Q1", periods=2, freq="Q"), ["2027Q1", "2027Q2"]),
        ("intervals", pd.cut([1, 7], [0, 5, 10]), ["(0, 5]", "(5, 10]"]),
    ]:
        frame = pd.DataFrame({"counterparty_id": ["A", "B"], "group_id": groups})
        clients[0].create_report(name, frame, deadline="1h")
        assert [row.group_id for row in clients[0].get_counterparties(name)] == expected


def test_a_program_takes_a_memoryview_of_any_shape_and_fractions():
    values = [[1, 2], [3, 4]]
    assert evaluate_expression(lambda x: x, memoryview(np.array(values)), (2, 2)) == values
    actual = evaluate_expression(lambda x: x, [Fraction(1, 2), 2], 2, decimal_places=1)
    assert actual == [Decimal("0.5"), 2]


@pytest.mark.parametrize("values", [np.ones(3, dtype=np.float32), [Decimal(1)] * 3])
def test_the_conversion_of_arrays_ends_at_the_timeout(clients, values):
    builder = quorate.ProgramBuilder(clients[0].banks)
    array = builder.declare_input("x", 3, minimum=0, maximum=1)
    builder.declare_output("y", array, RISK_DESK)
    program = builder.build_program()
    with pytest.raises(quorate.ClusterTimeoutError, match="while converting"):
        clients[1].submit_arrays("absent", {"x": values}, approved_program=program, timeout=1e-9)


def test_a_further_column_of_a_program_is_refused_only_if_it_may_label_the_rows():
    def evaluate_frame(values):
        return evaluate_expression(lambda x: x, pd.DataFrame({"x": [1, 2], "other": values}), 2)

    for values in (pd.to_datetime(["2027-01-06"] * 2), [True, False], [Decimal("1.50")] * 2):
        assert evaluate_frame(values) == [1, 2]
    for values in (pd.to_datetime(["2027-01-07", "2027-01-06"]), [Decimal(1002), Decimal(1001)]):
        with pytest.raises(InvalidInputError, match="has labels"):
            evaluate_frame(values)


@pytest.mark.parametrize("labels", [[True, False], [Decimal("2.50"), Decimal("0.25")]])
def test_a_first_column_of_distinct_flags_or_decimals_labels_the_rows(labels):
    with pytest.raises(InvalidInputError, match="has labels"):
        evaluate_expression(lambda x: x, pd.DataFrame({"bucket": labels, "x": [1, 2]}), 2)
