"""The same operations through the command line, the HTTP API and the Python package."""

import contextlib
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .cluster import BANKS, RISK_DESK, TIMEOUT, Cluster

BANK = BANKS[0]


@dataclass(frozen=True)
class Job:
    """A report and its files."""

    id: str
    list_path: Path
    input_path: Path


Operations = dict[str, Callable[[Job], object]]
"""The operations that an interface offers, by the name of the command."""


def build_cli_operations(cluster: Cluster) -> Operations:
    """Returns operations that each start a process, which connects to the parties."""
    run = cluster.run_command
    return {
        "job create": lambda job: run(
            RISK_DESK, "job", "create", job.id, "--counterparties", job.list_path
        ),
        "job show": lambda job: run(BANK, "job", "show", job.id),
        "input check": lambda job: run(BANK, "input", "check", job.id, job.input_path),
        "input submit": lambda job: run(BANK, "input", "submit", job.id, job.input_path),
        "job status": lambda job: run(RISK_DESK, "job", "status", job.id),
        "job list": lambda _: run(RISK_DESK, "job", "list"),
        "cluster status": lambda _: run(RISK_DESK, "cluster", "status"),
        "job cancel": lambda job: run(RISK_DESK, "job", "cancel", job.id),
        "job result": lambda job: run(RISK_DESK, "job", "result", job.id),
    }


@contextlib.contextmanager
def start_server(cluster: Cluster, member: str) -> Iterator[Callable[..., bytes]]:
    """Runs `quorate serve` for `member`, and yields a function that sends it a request."""
    config_path = cluster.get_config_path(member)
    command = [str(cluster.executable), "serve", f"--config={config_path}", "--listen=127.0.0.1:0"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as server:
        try:
            assert server.stdout is not None
            url = server.stdout.readline().split()[-1]
            token = config_path.with_name("api.token").read_text().strip()

            def send_request(method: str, route: str, body_path: Path | None = None) -> bytes:
                request = urllib.request.Request(
                    f"{url}v1/{route}",
                    body_path.read_bytes() if body_path else None,
                    {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"},
                    method=method,
                )
                with opener.open(request) as response:
                    return bytes(response.read())

            send_request("GET", "cluster")
            yield send_request
        finally:
            server.terminate()


@contextlib.contextmanager
def open_http_operations(cluster: Cluster) -> Iterator[Operations]:
    """Yields operations on two servers that are already connected."""
    with start_server(cluster, RISK_DESK) as desk, start_server(cluster, BANK) as bank:
        yield {
            "job create": lambda job: desk("PUT", f"jobs/{job.id}", job.list_path),
            "job show": lambda job: bank("GET", f"jobs/{job.id}/specification"),
            "input check": lambda job: bank("POST", f"jobs/{job.id}/input/check", job.input_path),
            "input submit": lambda job: bank("PUT", f"jobs/{job.id}/input", job.input_path),
            "job status": lambda job: desk("GET", f"jobs/{job.id}"),
            "job list": lambda _: desk("GET", "jobs"),
            "cluster status": lambda _: desk("GET", "cluster"),
            "job cancel": lambda job: desk("POST", f"jobs/{job.id}/cancel"),
            "job result": lambda job: desk("GET", f"jobs/{job.id}/result"),
        }


@contextlib.contextmanager
def open_python_operations(cluster: Cluster) -> Iterator[Operations]:
    """Yields operations on two clients that are already connected."""
    # No other group needs the package to be installed.
    import quorate

    with (
        quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT) as desk,
        quorate.Client(cluster.get_config_path(BANK), timeout=TIMEOUT) as bank,
    ):
        desk.get_cluster_status()
        bank.get_cluster_status()
        yield {
            "job create": lambda job: desk.create_report(job.id, job.list_path),
            "input submit": lambda job: bank.submit_exposures(job.id, job.input_path),
            "job status": lambda job: desk.get_status(job.id),
            "job list": lambda _: desk.list_jobs(),
            "cluster status": lambda _: desk.get_cluster_status(),
            "job cancel": lambda job: desk.cancel_job(job.id),
            "job result": lambda job: desk.get_report(job.id),
        }
