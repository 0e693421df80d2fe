"""The fixtures that all tests share."""

import os
import re
import shutil
from pathlib import Path

import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, run_occurrence, start_cluster
from playwright.sync_api import expect, sync_playwright

import quorate

DEFAULT_EXECUTABLE = Path(__file__).parents[2] / "target" / "debug" / "quorate"

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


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


@pytest.fixture(scope="module")
def browser():
    path = shutil.which(os.environ.get("QUORATE_BROWSER", "chromium"))
    assert path, "install chromium, or name a Chromium-based browser in QUORATE_BROWSER"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=["--disable-quic"])


@pytest.fixture
def page(browser):
    """A page that fails the test on a script error, a policy violation or a foreign request."""
    page = browser.new_page(viewport={"width": 1280, "height": 900})
    page.set_default_timeout(TIMEOUT_SECONDS * 1000)
    errors, urls = [], []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    yield page
    page.close()
    assert [text for text in errors if not text.startswith("Failed to load resource")] == []
    assert [url for url in urls if not re.match(r"(blob:)?http://127\.0\.0\.1:", url)] == []
