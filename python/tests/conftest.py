"""The fixtures that all tests share."""

import os
from pathlib import Path

import pytest
from local_cluster import start_cluster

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
