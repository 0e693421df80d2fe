"""The client against real parties."""

import json
import multiprocessing
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS

import quorate
from quorate import InvalidInputError, RefusedError


def build_sum_program(banks, factor):
    builder = quorate.ProgramBuilder(banks)
    amounts = builder.declare_input("amount", 2, minimum=0, maximum=100, decimal_places=2)
    builder.declare_output("total", amounts.sum(axis=0) * factor, RISK_DESK)
    return builder.build_program()


def test_a_report_takes_every_kind_of_table(cluster, clients, tmp_path):
    desk, *banks = clients
    counterparties = pd.DataFrame(
        {
            "Counterparty ID": ["A", "B", "C", 4],
            "Name": ["Acme", None, "Cargo", "Cargo Two"],
            "Group ID": [None, None, "G", "G"],
        }
    )
    as_of = datetime(2026, 3, 31, 18, tzinfo=timezone(timedelta(hours=2)))
    desk.create_report("tables", counterparties, top=3, deadline=timedelta(hours=1), as_of=as_of)
    path = tmp_path / "input.csv"
    path.write_text("counterparty_id;exposure\nb;1.000,50\n")
    tables = [
        pd.DataFrame({"exposure": [0.1, 9999999999999.89], "counterparty_id": ["A", "a"]}),
        {"B": Decimal("-0.5"), 4: "7"},
        np.array([1, 2, 3, 4]),
        path,
    ]
    receipt = banks[1].submit_exposures("tables", [("A", 1)])
    assert desk.get_status("tables")["submitted_banks"] == ["bank-02"]
    with pytest.raises(quorate.UnfinishedError):
        desk.get_report("tables", wait=False)
    with pytest.raises(RefusedError, match="already submitted"):
        banks[1].submit_exposures("tables", tables[1])
    for bank, table in zip(banks, tables, strict=True):
        bank.submit_exposures("tables", table, replace=True)

    report = desk.get_report("tables")
    assert report.rows == [
        (1, "A", "Acme", Decimal("10000000000000.99")),
        (2, "B", "", Decimal("1002.00")),
        (3, "G", "", Decimal("14.00")),
    ]
    assert (report.as_of, report.included_banks) == ("2026-03-31T16:00:00Z", cluster.banks)
    assert "1002.00" not in repr(report)
    for document in (receipt, report.certificate):
        path.write_text(json.dumps(document))
        cluster.run_command("audit", "verify", path, "--roster", cluster.directory / "roster.toml")
    downgraded = {**report.certificate, "format": "quorate-result-certificate-v1"}
    verdicts = quorate.verify_documents(
        [receipt, path, downgraded, b"{}", tmp_path / "absent"], cluster.directory / "roster.toml"
    )
    assert [verdict["is_valid"] for verdict in verdicts] == [True, True, False, False, False]
    assert (verdicts[0]["proves_roster"], verdicts[0]["is_included"]) == (True, False)
    assert "signature does not match" in str(verdicts[2]["error"])


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"A": 1.234, "B": "2,50"}, "more than 2 decimal places"),
        ({"A": 1 / 3}, "more than 2 decimal places"),
        (pd.Series({"A": 1, "B": None}), "line 2.*malformed"),
        ({"A": True}, "malformed"),
        ({"Z": 1}, "unknown counterparty_id"),
        ({1.0: 1}, "must be a string or an integer"),
        ([1, 2], "expected pairs"),
        (np.zeros(3), "3 amounts for 2 counterparties"),
        (pd.DataFrame({"counterparty_id": ["A"]}), "expected one column exposure"),
        (b"counterparty_id,exposure\nA,x\n", "line 2"),
        ("missing.csv", "cannot read the file"),
    ],
)
def test_an_invalid_table_names_its_cause(clients, table, cause):
    clients[0].create_report("invalid", ["A", "B"], deadline="1h")
    with pytest.raises(InvalidInputError, match=cause):
        clients[1].submit_exposures("invalid", table)


def test_each_failure_has_its_exception(cluster, clients):
    desk, bank = clients[:2]
    for options, cause in [
        ({"tpo": 1}, "unknown field `tpo`"),
        ({"deadline": "soon"}, "expected a duration"),
        ({"timeout": -1}, "timeout"),
        ({"as_of": datetime(2026, 1, 1)}, "time zone"),
        ({"recipients": ["nobody"]}, "not in the roster"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            desk.create_report("failing", ["A"], **options)
    with pytest.raises(RefusedError, match="banks cannot create"):
        bank.create_report("failing", ["A"])
    with pytest.raises(quorate.ClusterTimeoutError):
        desk.create_report("late", ["A"], timeout=0)
    desk.create_report("failing", ["A"])
    desk.cancel_job("failing")
    with pytest.raises(quorate.JobFailedError, match="cancelled"):
        desk.get_report("failing")
    with quorate.Client(cluster.get_config_path(RISK_DESK)) as closed:
        pass
    with pytest.raises(quorate.QuorateError, match="closed"):
        closed.list_jobs()


def test_the_typed_dictionaries_have_the_keys_of_the_json(clients):
    clients[0].create_report("typed", {"A": "Acme"})
    assert clients[0].list_jobs()[0].keys() == quorate.JobStatus.__required_keys__
    assert clients[0].get_cluster_status().keys() == quorate.ClusterStatus.__annotations__.keys()


def test_a_bank_feeds_only_the_program_that_it_approved(clients):
    desk, *banks = clients
    program, other_program = (build_sum_program(desk.banks, factor) for factor in (2, 3))
    desk.create_program_job("approved", program)
    frame = pd.DataFrame({"Amount": [1, 0.25], "note": ["x", "y"]})
    with pytest.raises(RefusedError, match="policy"):
        banks[0].submit_arrays("approved", frame)
    with pytest.raises(RefusedError, match=program.digest):
        banks[0].submit_arrays("approved", frame, approved_program=other_program)
    assert banks[0].get_program("approved").digest == program.digest
    tables = [
        frame,
        {"amount": [1, Decimal("0.25")]},
        b"input;value\namount;1\namount;0,25\n",
        frame,
    ]
    for bank, table in zip(banks, tables, strict=True):
        bank.submit_arrays("approved", table, approved_program=program)
    assert desk.get_outputs("approved").outputs["total"].tolist() == [Decimal(8), Decimal(2)]
    with pytest.raises(RefusedError, match="not a recipient"):
        banks[0].get_outputs("approved")


def test_other_threads_run_while_a_call_waits(clients):
    desk, *banks = clients
    desk.create_report("threads", ["A"])
    with ThreadPoolExecutor() as executor:
        report = executor.submit(desk.get_report, "threads")
        assert desk.get_status("threads")["state"] == "collecting"
        list(executor.map(lambda bank: bank.submit_exposures("threads", {"A": 1}), banks))
        assert report.result().rows[0].total_exposure == 4


def test_ctrl_c_interrupts_a_call_and_leaves_the_client_usable(clients):
    desk = clients[0]
    desk.create_report("interrupted", ["A"], deadline="1day")
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Timer(1, signal.raise_signal, [signal.SIGINT]).start()
    # The timeout is so long that only the signal can end the call.
    with pytest.raises(KeyboardInterrupt):
        desk.get_report("interrupted", timeout="1day")
    signal.signal(signal.SIGINT, previous_handler)
    assert desk.get_status("interrupted")["state"] == "collecting"


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_process_needs_its_own_client(cluster, clients):
    def use_clients():
        with pytest.raises(quorate.QuorateError, match="before a fork"):
            clients[0].list_jobs()
        with quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as client:
            client.list_jobs()

    process = multiprocessing.get_context("fork").Process(target=use_clients, daemon=True)
    process.start()
    process.join(TIMEOUT_SECONDS)
    assert process.exitcode == 0


def test_the_interpreter_exits_cleanly_while_a_client_connects(cluster):
    script = "import quorate, sys; client = quorate.Client(sys.argv[1])"
    for _ in range(10):
        subprocess.run(
            [sys.executable, "-P", "-c", script, cluster.get_config_path(RISK_DESK)], check=True
        )


def test_an_as_of_time_selects_the_occurrence_of_a_series(clients):
    desk, bank = clients[:2]
    hour = timedelta(hours=1)
    start_at = datetime.now(timezone(hour)).replace(microsecond=0)
    as_of = start_at - 24 * hour
    desk.create_report("aligned", ["A"], every=hour, start_at=start_at, as_of=as_of)
    receipt = bank.submit_exposures("aligned", {"A": 1}, as_of=as_of)
    assert receipt["job"]["id"] == "aligned@1"
    with pytest.raises(RefusedError, match="aligned@2 has not opened"):
        bank.submit_exposures("aligned", {"A": 1}, as_of=as_of + hour)
    with pytest.raises(quorate.InvalidInputError, match="no job as of"):
        bank.submit_exposures("aligned", {"A": 1}, as_of=as_of + hour / 2)


def test_an_export_is_renamed_rounded_and_checked(clients):
    desk, *banks = clients
    column = {"counterparty_id": "LEI"}
    desk.create_report(
        "export", b"LEI\nA\n", column=column, every="1day", start_at=datetime.now().astimezone()
    )
    export = pd.DataFrame({"LEI": ["A", "A"], "EAD": [1 / 3, 0.125]})
    options = {"column": column | {"exposure": "EAD"}, "round": True}
    for table, checks, cause in [
        (export, {"expect_rows": 3}, "has 2 rows"),
        (export, {"expect_total": 0.45}, "the total is 0.46"),
        (export, {"sheet": "x"}, "not a workbook"),
        (export[:0], {}, "all net amounts are zero"),
        (export.assign(LEI=1.5), {}, "neither a string nor an integer"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            banks[0].submit_exposures("export", table, **options, **checks)
    banks[0].submit_exposures("export", {}, allow_empty=True)
    for bank in banks[1:]:
        bank.submit_exposures("export", export, expect_rows=2, expect_total=0.46, **options)
    assert desk.get_report("export@1").rows[0].total_exposure == Decimal("1.38")


def test_a_unit_a_sign_and_a_copy_in_a_data_frame_need_their_options(clients):
    desk, *banks = clients
    desk.create_report("ledger", ["A"])
    ledger = pd.DataFrame({"counterparty_id": "A", "exposure": [5.5, 2.0]})
    frames = [
        (ledger.assign(unit="thousands"), "states the unit", {"scale": 1e3}),
        (ledger.assign(multiplier=[1000, 1]), "scale=", {"column": {"scale": "multiplier"}}),
        (ledger.assign(sign=[1, -1]), "a sign", {"column": {"sign": "sign"}, "negative": -1}),
        (pd.concat([ledger, ledger], ignore_index=True), "occurs 2 times", {"copies": 2}),
    ]
    for (frame, cause, options), total in zip(frames, [7500, 5502, 3.5, 7.5], strict=True):
        with pytest.raises(InvalidInputError, match=cause):
            banks[0].submit_exposures("ledger", frame)
        banks[0].submit_exposures("ledger", frame, replace=True, expect_total=total, **options)
