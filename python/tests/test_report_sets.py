"""Report sets against real parties."""

from decimal import Decimal

import pandas as pd
import pytest

from quorate import InvalidInputError


def test_a_set_takes_its_columns_from_a_data_frame(clients):
    desk, *banks = clients
    counterparties = pd.DataFrame(
        {
            "counterparty_id": ["A", "B", "C"],
            "sector": ["énergie", "retail", "énergie"],
            "parent": [7, 7, 8],
            "limit": [3.5, 8, 100],
        }
    )
    reports = [
        {"name": "energy", "top": 1, "where": {"sector": "énergie"}},
        {"name": "parents", "group_by": "parent"},
        {"name": "breaches", "above": "limit"},
    ]
    with pytest.raises(InvalidInputError, match="sector"):
        desk.create_report("frame-set", ["A", "B", "C"], reports=reports)
    desk.create_report("frame-set", counterparties, reports=reports)
    assert banks[0].get_list_cells("frame-set") == {
        "counterparty_id": ["A", "B", "C"],
        "name": ["", "", ""],
        "sector": ["énergie", "retail", "énergie"],
        "parent": ["7", "7", "8"],
        "limit": ["3.50", "8.00", "100.00"],
        "reports": [
            "energy | parents | breaches",
            "parents | breaches",
            "energy | parents | breaches",
        ],
    }
    for bank in banks:
        bank.submit_exposures("frame-set", {"A": 1, "B": 2, "C": 3})
    expected = {"energy": [("C", 12)], "parents": [("7", 12), ("8", 12)], "breaches": [("A", 4)]}
    for name, rows in expected.items():
        report = desk.get_report("frame-set", report=name)
        assert [(row.counterparty_id, row.total_exposure) for row in report.rows] == rows
    assert report.limits == {"A": Decimal("3.50")}
    with pytest.raises(InvalidInputError, match="one of energy, parents, breaches"):
        desk.get_report("frame-set")


def test_min_holders_applies_to_every_report_of_a_set(clients):
    desk, *banks = clients
    counterparties = pd.DataFrame({"counterparty_id": ["A", "B", "C"], "limit": [1, 1, 5]})
    reports = [{"name": "top"}, {"name": "breaches", "above": "limit"}]
    desk.create_report("held-set", counterparties, reports=reports, min_holders=2)
    for bank, amounts in zip(banks, [{"A": 9, "B": 1}, {"B": 2}, {"C": 1}, {"C": 3}], strict=True):
        bank.submit_exposures("held-set", amounts)
    for name, rows in {"top": [("C", 4), ("B", 3)], "breaches": [("B", 3)]}.items():
        report = desk.get_report("held-set", report=name)
        assert report.min_holders == 2
        assert [(row.counterparty_id, row.total_exposure) for row in report.rows] == rows


def test_a_group_of_any_size_is_limited_by_its_net_amount(clients):
    desk, *banks = clients
    ids = [f"C{index}" for index in range(1000)]
    counterparties = pd.DataFrame({"counterparty_id": ids, "sector": "retail"})
    desk.create_report("sectors", counterparties, reports=[{"name": "all", "group_by": "sector"}])
    with pytest.raises(InvalidInputError, match='group "retail" in report "all"'):
        banks[0].submit_exposures("sectors", dict.fromkeys(ids, 9 * 10**12))
    amounts = {name: (-1) ** index * 9 * 10**12 + index for index, name in enumerate(ids)}
    for bank in banks:
        bank.submit_exposures("sectors", amounts)
    total = len(banks) * sum(amounts.values())
    assert [row.total_exposure for row in desk.get_report("sectors").rows] == [total]
