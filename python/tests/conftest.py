"""The fixtures that all tests share."""

import os
from pathlib import Path

import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster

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
