"""A local cluster on 20-150 ms links, with generated files for its jobs."""

import contextlib
import random
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .runner import Options, run_process

RISK_DESK = "risk-desk"
BANKS = [f"bank-{number:02}" for number in range(1, 12)]
TIMEOUT = "10m"


@dataclass(frozen=True)
class Cluster:
    """The directory of a running cluster."""

    executable: Path
    directory: Path

    def get_config_path(self, member: str) -> Path:
        """Returns the path of the `client.toml` of `member`."""
        return self.directory / member / "client.toml"

    def run_command(self, member: str, *arguments: object) -> str:
        """Runs `quorate` as `member`, and returns its standard output."""
        config_path = self.get_config_path(member)
        return run_process(
            self.executable, *arguments, "--config", config_path, "--timeout", TIMEOUT
        )

    def finish_job(self, job_id: str, input_path: Path) -> None:
        """Submits `input_path` for every bank, and waits for the result."""
        arguments = ["input", "submit", job_id, input_path]
        with ThreadPoolExecutor(len(BANKS)) as pool:
            list(pool.map(lambda bank: self.run_command(bank, *arguments), BANKS))
        self.run_command(RISK_DESK, "job", "result", job_id, "--wait")

    def write_counterparties(self, row_count: int, seed: int) -> Path:
        """Writes a list whose names depend on `seed`, so that no party has stored it before."""
        path = self.directory / "counterparties.csv"
        rows = (f"{format_id(row)},Counterparty {seed}-{row} Ltd\n" for row in range(row_count))
        path.write_text("counterparty_id,name\n" + "".join(rows))
        return path

    def write_exposures(self, row_count: int) -> Path:
        """Writes heavy-tailed amounts for all counterparties, in another order than the list's."""
        path = self.directory / "exposures.csv"
        generator = random.Random(row_count)
        rows = (
            f"{format_id(row)},{min(1000 * generator.paretovariate(1.1), 1e11):.2f}\n"
            for row in generator.sample(range(row_count), row_count)
        )
        path.write_text("counterparty_id,exposure\n" + "".join(rows))
        return path


def format_id(row: int) -> str:
    """Returns a counterparty ID with the 20 characters of a legal entity identifier."""
    return f"5493{row * 0x9E3779B97F4A7C15 % 2**64:016X}"


@contextlib.contextmanager
def start_cluster(options: Options) -> Iterator[Cluster]:
    """Runs 11 parties in a temporary directory."""
    executable = options.binary_directory / "quorate"
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        link_options = ["--latency-ms=20-150", "--bandwidth-mbit=1000", "--seed=1"]
        try:
            run_process(executable, "cluster", "up", directory, *link_options)
            yield Cluster(executable, directory)
        finally:
            run_process(executable, "cluster", "down", directory)
