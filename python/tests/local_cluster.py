"""Drives a real cluster through the `quorate` binary."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import quorate

RISK_DESK = "risk-desk"
# Long enough for a loaded machine with two cores. Only a failing test waits this long.
TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Server:
    """A running `quorate serve`."""

    url: str
    token: str
    process: subprocess.Popen[str]


@dataclass(frozen=True)
class LocalCluster:
    """A cluster in the layout of `quorate cluster up`."""

    executable: Path
    directory: Path
    banks: list[str]

    def get_config_path(self, member: str) -> Path:
        return self.directory / member / "client.toml"

    def run_command(self, *arguments: object) -> str:
        command = [self.executable, *map(str, arguments)]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        assert process.returncode == 0, process.stderr
        return process.stdout

    def run_as(self, member: str, *arguments: object) -> str:
        config_path = self.get_config_path(member)
        return self.run_command(
            *arguments, "--config", config_path, f"--timeout={TIMEOUT_SECONDS}s"
        )

    @contextlib.contextmanager
    def start_server(self, member: str) -> Iterator[Server]:
        config_path = self.get_config_path(member)
        command = [self.executable, "serve", "--config", config_path, "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                url = process.stdout.readline().split()[-1]
                yield Server(url, config_path.with_name("api.token").read_text().strip(), process)
            finally:
                process.terminate()


@contextlib.contextmanager
def start_cluster(
    executable: Path, directory: Path, party_count: int, *options: str
) -> Iterator[LocalCluster]:
    banks = [f"bank-{number:02}" for number in range(1, party_count + 1)]
    cluster = LocalCluster(executable, directory / "cluster", banks)
    try:
        timeout = f"--timeout={TIMEOUT_SECONDS}s"
        cluster.run_command(
            "cluster", "up", cluster.directory, "--parties", party_count, timeout, *options
        )
        yield cluster
    finally:
        cluster.run_command("cluster", "down", cluster.directory)


def run_occurrence(
    desk: quorate.Client, banks: list[quorate.Client], series: str, exposures: dict[str, int]
) -> str:
    """Repeats the submissions until they all reach one occurrence, and returns its ID."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        job_id = desk.get_status(series)["id"]
        with contextlib.suppress(quorate.RefusedError):
            for bank in banks:
                bank.submit_exposures(job_id, exposures)
            return desk.get_report(job_id).job_id
        time.sleep(0.1)
    raise TimeoutError
