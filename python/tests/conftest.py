"""The fixtures that all tests share."""

import os
from pathlib import Path

import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, run_occurrence, start_cluster

import quorate

DEFAULT_EXECUTABLE = Path(__file__).parents[2] / "target" / "debug" / "quorate"


@pytest.fixture(scope="session")
def executable():
    path = Path(os.environ.get("QUORATE_EXECUTABLE", DEFAULT_EXECUTABLE)).absolute()
    assert path.is_file(), f"{path} is missing; run `cargo build` or set QUORATE_EXECUTABLE"
    return path


@pytest.fixture(scope="session")
def cluster(executable, tmp_path_factory):
    """Four parties that no test disturbs."""
    with start_cluster(executable, tmp_path_factory.mktemp("shared"), 4) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def clients(cluster):
    """The risk desk's client, then those of the banks."""
    paths = map(cluster.get_config_path, [RISK_DESK, *cluster.banks])
    clients = [quorate.Client(path, timeout=TIMEOUT_SECONDS) for path in paths]
    yield clients
    for client in clients:
        client.close()


@pytest.fixture(scope="module")
def ended_series(clients, request):
    """The IDs of the only two results of a series. bank-04 is stale in the second."""
    desk, *banks = clients
    series = request.module.__name__
    desk.create_report(series, {"A": "Alpha", "B": "Beta", "C": "Gamma"}, top=2, every="3s")
    job_ids = [
        run_occurrence(desk, banks, series, {"A": 3, "B": 2, "C": 1}),
        run_occurrence(desk, banks[:3], series, {"B": 5, "C": 2}),
    ]
    desk.cancel_job(series)
    return job_ids
