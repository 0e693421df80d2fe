"""Amendments, skipped IDs and restatements against real parties."""

import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from local_cluster import TIMEOUT_SECONDS

import quorate


def test_an_amendment_keeps_the_reports_of_a_set(clients):
    desk, bank, *_ = clients
    desk.create_report(
        "amended",
        pd.DataFrame({"counterparty_id": ["A"], "sector": ["energy"]}),
        reports=[{"name": "energy", "where": {"sector": "energy"}}],
        every="1h",
        start_at=datetime.now(UTC) + timedelta(days=1),
    )
    with pytest.raises(quorate.InvalidInputError, match="sector"):
        desk.amend_series("amended", ["A", "B"])
    table = pd.DataFrame({"counterparty_id": ["A", "B"], "name": ["", "Beta"], "sector": "energy"})
    assert desk.amend_series("amended", table, wait_for_deadline=True) == "amended@1"
    assert desk.amend_series("amended", deadline=timedelta(minutes=5)) == "amended@1"
    assert bank.get_counterparties("amended") == [("A", "", None), ("B", "Beta", None)]


def test_a_bank_skips_an_unlisted_id_and_restates_its_input(cluster, clients):
    desk, ids = clients[0], [f"C{index}" for index in range(100)]
    desk.create_report("restated", ids, every="1day", deadline="1day", start_at=datetime.now(UTC))
    for name in cluster.banks:
        text = cluster.get_config_path(name).read_text()
        path = cluster.get_config_path(name).with_name("restating.toml")
        path.write_text(text.replace("window_seconds = 0", "window_seconds = 86400"))
        with (
            quorate.Client(path, timeout=TIMEOUT_SECONDS) as bank,
            pytest.warns(quorate.SkippedIdsWarning, match="'X'"),
        ):
            bank.submit_exposures("restated", dict.fromkeys([*ids, "X"], 1), skip_unknown=True)
    assert desk.get_report("restated@1").rows[0].total_exposure == 4

    desk.restate_occurrence("restated@1", "corrected", bank="bank-01")
    with pytest.raises(quorate.RefusedError, match="restatement"):
        clients[1].submit_exposures("corrected", {"C5": 7})
    clients[1].submit_exposures("corrected", {"C5": 7}, restate=True)
    report = desk.get_report("corrected")
    assert (report.rows[0], report.stale_inputs) == ((1, "C5", "", 10), [])


def test_slow_exposures_do_not_go_to_the_next_occurrence(clients):
    desk, bank, *_ = clients
    desk.create_report("frequent", ["A"], every="2s")

    def export_rows():
        time.sleep(3)
        yield "A", 1

    with pytest.raises(quorate.RefusedError, match="is closed"):
        bank.submit_exposures("frequent", export_rows())
    desk.cancel_job("frequent")


def test_a_late_input_is_carried_and_an_amendment_is_checked_against_it(clients):
    desk, *banks = clients
    desk.create_report(
        "late", ["A", "B"], every="1day", deadline="1day", start_at=datetime.now(UTC)
    )
    for bank in banks:
        bank.submit_exposures("late", {"A": 1}, carry_if_late=True)
    assert desk.get_report("late@1").rows[0].total_exposure == 4
    with pytest.raises(quorate.RefusedError, match="is closed"):
        banks[0].submit_exposures("late", {"A": 2}, replace=True)
    banks[0].submit_exposures("late", {"A": 2}, replace=True, carry_if_late=True)
    assert [input["bank"] for input in desk.get_status("late")["expiring_inputs"]] == ["bank-01"]

    assert desk.check_amendment("late", ["A", "B", "C"])["refusals"] == []
    refusals = desk.check_amendment("late", ["A"], max_input_age="7day")["refusals"]
    assert ["max_removed_percent" in refusal["cause"] for refusal in refusals] == [True] * 4
    assert len(desk.get_counterparties("late@3")) == 2


def test_a_late_vector_keeps_the_ids_of_the_occurrence_that_it_has_missed(clients):
    desk, *banks = clients
    desk.create_report(
        "late-vector", ["A", "B"], every="1day", deadline="1day", start_at=datetime.now(UTC)
    )
    desk.cancel_job("late-vector@1")
    assert desk.amend_series("late-vector", ["B", "A"]) == "late-vector@2"
    receipts = [
        banks[0].submit_exposures("late-vector@1", exposures, carry_if_late=True)
        for exposures in (np.array([7, 1]), {"A": 7, "B": 1})
    ]
    # Other amounts would be refused without `replace`.
    assert receipts[0]["job"]["id"] == "late-vector@2"
    assert receipts[0]["inputs"] == receipts[1]["inputs"]
