"""The client's timeouts, its submission turns, and its life at interpreter exit."""

import fcntl
import itertools
import os
import subprocess
import sys
import time

import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS

import quorate

EXIT_HANDLER_SCRIPT = """
import atexit, sys
atexit.register(lambda: print(client.get_cluster_status(timeout=20)["quorum_size"]))
import quorate
client = quorate.Client(sys.argv[1])
"""

FORKED_WORKER_SCRIPT = """
import multiprocessing, sys
import quorate
def print_quorum_size():
    print(quorate.Client(sys.argv[1]).get_cluster_status()["quorum_size"])
worker = multiprocessing.get_context("fork").Process(target=print_quorum_size)
worker.start()
worker.join()
"""

LATE_CALL_SCRIPT = """
import atexit, sys
import quorate
client = quorate.Client(sys.argv[1])
atexit._run_exitfuncs()
try:
    client.get_cluster_status(timeout=5)
except quorate.QuorateError as error:
    print(error)
client.close()
"""

SUBMISSION_SCRIPT = """
import sys
import quorate
client = quorate.Client(sys.argv[1])
client.get_status("queued")
print(flush=True)
client.submit_exposures("queued", {"A": 1})
"""


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        (EXIT_HANDLER_SCRIPT, "3\n"),
        (FORKED_WORKER_SCRIPT, "3\n"),
        (LATE_CALL_SCRIPT, "the interpreter is exiting\n"),
    ],
    ids=["exit handler", "forked worker", "late call"],
)
def test_the_runtime_stops_after_the_last_exit_handler(cluster, script, expected):
    command = [sys.executable, "-Pc", script, cluster.get_config_path(RISK_DESK)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (process.stdout, process.returncode) == (expected, 0), process.stderr


def test_the_timeout_bounds_the_conversion_of_a_table(clients):
    def iter_slowly(row):
        for _ in itertools.repeat(None, 5000):
            time.sleep(0.001)
            yield row
        raise AssertionError("the conversion outlasted the timeout")

    class SlowList(list):
        def __iter__(self):
            return iter_slowly(self[0])

    desk, bank, *_ = clients
    for build_table, error_type in [
        (lambda row: SlowList([row]), quorate.ClusterTimeoutError),
        (iter_slowly, quorate.InvalidInputError),
    ]:
        with pytest.raises(error_type, match="timeout while"):
            bank.submit_exposures("unused", build_table(("A", 1)), timeout=0.1)
        for call in (desk.create_report, desk.amend_series):
            with pytest.raises(error_type, match="timeout while"):
                call("unused", build_table("A"), timeout="100ms")


def test_the_timeout_bounds_the_wait_for_a_file(clients, tmp_path, monkeypatch):
    desk, bank, *_ = clients
    desk.create_report("stalled", ["A"])
    path = tmp_path / "fifo"
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR)
    try:
        for call in (bank.submit_exposures, desk.create_report, desk.amend_series):
            with pytest.raises(quorate.ClusterTimeoutError):
                call("stalled", path, timeout=0.2)
        # So does the default, which only progress extends.
        monkeypatch.setattr(bank, "_timeout", None)
        monkeypatch.setattr(bank, "_format_timeout", lambda _: "200ms")
        with pytest.raises(quorate.ClusterTimeoutError):
            bank.submit_exposures("stalled", path)
    finally:
        os.close(descriptor)


def test_a_follower_does_not_fetch_a_result_again(clients, ended_series, monkeypatch):
    desk = clients[0]
    expected = desk.get_report(ended_series[0])

    def raise_timeout(*_arguments, **_options):
        raise quorate.ClusterTimeoutError("the quorum was lost after the wait")

    monkeypatch.setattr(desk, "get_report", raise_timeout)
    report = next(desk.follow_reports(ended_series[0]))
    assert (report.job_id, report.rows) == (expected.job_id, expected.rows)


def test_a_submission_waits_for_a_turn(cluster, clients, tmp_path):
    clients[0].create_report("queued", ["A"])
    directory = tmp_path / "quorate" / "submissions"
    directory.mkdir(parents=True)
    turns = [(directory / f"{index}.lock").open("w") for index in range(100)]
    for turn in turns:
        fcntl.flock(turn, fcntl.LOCK_EX)
    command = [sys.executable, "-Pc", SUBMISSION_SCRIPT, cluster.get_config_path("bank-01")]
    environment = {**os.environ, "XDG_CACHE_HOME": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(3)
        finally:
            for turn in turns:
                turn.close()
        assert process.wait(TIMEOUT_SECONDS) == 0
