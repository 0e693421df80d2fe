#!/usr/bin/env python3
"""Records the disks of a small cluster for the upgrade tests. See fixtures/README.md."""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

BANKS = [f"bank-{number:02}" for number in range(1, 5)]
DESK = "risk-desk"
ROW_COUNT = 240
GROUP_SIZE = 3
TOP_COUNT = 10
# The rows of a set's second report, and of a series after its amendment.
SMALL_TOP_COUNT = 3
SET_REPORTS = f"[[report]]\nname = 'all'\n[[report]]\nname = 'few'\ntop = {SMALL_TOP_COUNT}"
SERIES_PERIOD = "60s"
# Slows the last job, so that the kill interrupts it.
SLOW_LATENCY_MS = 600
# The bitwise AND of two 4-bit values.
BRISTOL_CIRCUIT = "4 12\n2 4 4\n1 4\n\n" + "".join(
    f"2 1 {i} {i + 4} {i + 8} AND\n" for i in range(4)
)


class Recorder:
    """Runs commands on the cluster in `directory`/cluster, and collects the expected results."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.random = random.Random(1)
        self.reports: dict[str, dict[str, Any]] = {}

    def run_command(self, arguments: str, member: str | None = None) -> str:
        """Returns the standard output of a command that must succeed."""
        config = ["--config", f"cluster/{member}/client.toml"] if member else []
        command = [str(self.executable), *arguments.split(), *config]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def write_file(self, name: str, lines: list[str]) -> None:
        """Writes a file below the working directory."""
        (self.directory / name).write_text("\n".join(lines) + "\n")

    def get_status(self, job_id: str) -> Any:
        """Returns the output of `job status`."""
        return json.loads(self.run_command(f"job status {job_id} --json", DESK))

    def create_report(self, job_id: str, options: str = "", list_name: str = "list.csv") -> None:
        """Creates a report as the risk desk."""
        self.run_command(
            f"job create {job_id} --counterparties {list_name} --top {TOP_COUNT} {options}", DESK
        )

    def generate_amounts(
        self,
        job_id: str,
        carried_from: str | None = None,
        is_grouped: bool = False,
        bank_count: int = len(BANKS),
    ) -> None:
        """Draws the amounts in hundredths. The last bank keeps those of `carried_from`."""
        amounts = [[self.random.randint(-(10**9), 10**10) for _ in range(ROW_COUNT)] for _ in BANKS]
        del amounts[bank_count:]
        if carried_from:
            amounts[-1] = self.reports[carried_from]["amounts"][-1]
        totals = {f"C{index}": sum(book[index] for book in amounts) for index in range(ROW_COUNT)}
        if is_grouped:
            # `--floor` applies to each bank's net amount per group.
            totals = {
                f"G{start // GROUP_SIZE}": sum(
                    max(sum(book[start : start + GROUP_SIZE]), 0) for book in amounts
                )
                for start in range(0, ROW_COUNT, GROUP_SIZE)
            }
        rows = sorted(totals.items(), key=lambda row: -row[1])[:TOP_COUNT]
        self.reports[job_id] = {
            "amounts": amounts,
            "rows": rows,
            "stale_banks": BANKS[-1:] if carried_from else [],
        }

    def submit_inputs(self, job_id: str, banks: list[str], options: str = "") -> None:
        """Submits the generated amounts of `banks`."""
        for bank in banks:
            amounts = self.reports[job_id]["amounts"][BANKS.index(bank)]
            rows = [
                f"C{index},{Decimal(amount).scaleb(-2)}" for index, amount in enumerate(amounts)
            ]
            self.write_file("input.csv", ["counterparty_id,exposure", *rows])
            self.run_command(f"input submit {job_id} input.csv {options}", bank)

    def wait_until_deadline(self, job_id: str) -> None:
        """Sleeps until the job's deadline."""
        deadline = datetime.fromisoformat(self.get_status(job_id)["deadline_at"])
        time.sleep(deadline.timestamp() - time.time())

    def save_snapshot(self, name: str) -> None:
        """Kills all parties, and copies the cluster to `snapshots/name`."""
        cluster = self.directory / "cluster"
        for bank in BANKS:
            os.kill(int((cluster / bank / "party.pid").read_text()), signal.SIGKILL)
        manifest = {"stopped_at_us": time.time_ns() // 1000, "reports": self.reports}
        self.run_command("cluster down cluster")
        snapshot = self.directory / "snapshots" / name
        shutil.copytree(
            cluster,
            snapshot,
            ignore=shutil.ignore_patterns("party.log", "party.pid", "links.clocks"),
        )
        (snapshot / "manifest.json").write_text(json.dumps(manifest))

    def record_ended_jobs(self) -> None:
        """Saves the snapshot `ended`."""
        (self.directory / "cluster/audit").mkdir()
        self.create_report("finished", "--currency EUR --as-of 2027-01-06T17:00:00Z")
        self.generate_amounts("finished")
        self.submit_inputs("finished", BANKS, "--receipt cluster/audit")
        report = self.run_command(
            "job result finished --wait --format json --certificate cluster/audit", DESK
        )
        self.write_file("cluster/finished.json", [report])
        self.create_report("cancelled")
        self.run_command("job cancel cancelled", DESK)
        self.create_report("failed", "--deadline 2s")
        while self.get_status("failed")["state"] != "failed":
            time.sleep(0.5)
        self.save_snapshot("ended")

    def create_open_program(self) -> None:
        """Creates a job that runs `BRISTOL_CIRCUIT`, and submits the first of its two inputs."""
        self.write_file("and.txt", [BRISTOL_CIRCUIT])
        ports = f"--input left={BANKS[0]} --input right={BANKS[1]} --output both={DESK}"
        program = self.run_command(
            f"program import-bristol and.txt --roster cluster/roster.toml {ports}"
        )
        self.write_file("and.json", [program])
        self.run_command("job create program --program and.json", DESK)
        digest = json.loads(self.run_command("job show program --json", DESK))["program_digest"]
        self.write_file("input.csv", ["input,value", "left,c"])
        self.run_command(f"input submit program input.csv --approve {digest}", BANKS[0])

    def create_sets(self) -> None:
        """Creates a set with all inputs, and one with two."""
        self.write_file("reports.toml", [SET_REPORTS])
        for job_id, input_count in [("set", len(BANKS)), ("open-set", 2)]:
            self.create_report(job_id, "--reports reports.toml")
            self.generate_amounts(job_id)
            self.submit_inputs(job_id, BANKS[:input_count])

    def create_amended_series(self, options: str) -> None:
        """Creates a series whose first occurrence can be restated, and amends its later ones."""
        self.create_report("amended", options)
        for occurrence in range(1, 4):
            job_id = f"amended@{occurrence}"
            self.generate_amounts(job_id, carried_from="amended@1" if occurrence > 1 else None)
            del self.reports[job_id]["rows"][SMALL_TOP_COUNT if occurrence > 1 else TOP_COUNT :]
        for bank in BANKS:
            path = self.directory / "cluster" / bank / "client.toml"
            config = path.read_text()
            path.write_text(config.replace("window_seconds = 0", "window_seconds = 86400"))
            self.submit_inputs("amended@1", [bank])
            path.write_text(config)
        self.run_command(f"job amend amended --top {SMALL_TOP_COUNT}", DESK)

    def record_unfinished_jobs(self) -> None:
        """Saves the snapshot `unfinished`."""
        self.create_sets()
        series_options = f"--every {SERIES_PERIOD} --start-at {datetime.now(UTC):%FT%TZ}"
        self.create_report("hourly", series_options)
        self.create_amended_series(series_options)
        for occurrence in range(1, 5):
            self.generate_amounts(
                f"hourly@{occurrence}", carried_from="hourly@1" if occurrence > 1 else None
            )
        self.submit_inputs("hourly@1", BANKS)
        self.wait_until_deadline("hourly@1")
        self.submit_inputs("hourly@2", BANKS[:3])
        self.submit_inputs("amended@2", BANKS[:3])

        rows = (f"C{index},G{index // GROUP_SIZE}" for index in range(ROW_COUNT))
        self.write_file("groups.csv", ["counterparty_id,group_id", *rows])
        self.create_report("grouped", "--floor", "groups.csv")
        self.generate_amounts("grouped", is_grouped=True)
        self.submit_inputs("grouped", BANKS[:2])
        for job_id, input_count in [
            ("no-input", 0),
            ("two-inputs", 2),
            ("three-inputs", 3),
            ("running", 3),
        ]:
            self.create_report(job_id)
            self.generate_amounts(job_id)
            self.submit_inputs(job_id, BANKS[:input_count])
        self.create_open_program()

        self.wait_until_deadline("hourly@2")
        self.run_command("job result hourly@2 --wait", DESK)
        self.submit_inputs("hourly@3", BANKS[:1])
        self.run_command("job result amended@2 --wait", DESK)
        self.interrupt_report("running", "unfinished")

    def record_algorithms(self, creator: Path, algorithms: list[str]) -> None:
        """Saves one snapshot per algorithm, in which a report of that name is running."""
        for algorithm in algorithms:
            self.run_command("cluster up cluster")
            arguments = [f"cluster/{DESK}/client.toml", "list.csv", str(TOP_COUNT), algorithm]
            subprocess.check_call([str(creator), *arguments], cwd=self.directory)
            self.generate_amounts(algorithm)
            self.submit_inputs(algorithm, BANKS[:3])
            self.interrupt_report(algorithm, algorithm)

    def set_latency(self, latency_ms: int) -> None:
        """Changes the links between all parties."""
        for party, peer in itertools.combinations(range(1, len(BANKS) + 1), 2):
            link = f"--party {party} --peer {peer}"
            self.run_command(f"cluster link cluster {link} --latency-ms {latency_ms}")

    def count_party_files(self, name: str) -> int:
        """Returns the number of parties that have the file `name`."""
        return sum((self.directory / "cluster" / bank / name).exists() for bank in BANKS)

    def record_party_change(self) -> None:
        """Saves the snapshots `decided`, `sealed` and `retired` of a new key for the last party."""
        self.create_sets()
        del self.reports["open-set"]
        self.run_command("job cancel open-set", DESK)
        self.finish_report("finished")
        self.create_report("three-inputs")
        self.generate_amounts("three-inputs", bank_count=3)
        self.submit_inputs("three-inputs", BANKS[:3])

        change = f"cluster change cluster --rekey {BANKS[-1]}"
        self.set_latency(SLOW_LATENCY_MS)
        with subprocess.Popen([self.executable, *change.split()], cwd=self.directory) as process:
            while self.count_party_files("data/epochs/1/records.log") < len(BANKS) - 1:
                time.sleep(0.01)
            self.save_snapshot("decided")
            process.kill()
        self.run_command("cluster up cluster")
        self.set_latency(SLOW_LATENCY_MS)
        self.run_command(change)
        self.save_snapshot("sealed")
        if self.count_party_files("data/records.log") < len(BANKS):
            raise SystemExit("the first epoch retired before the kill; run the script again")
        self.run_command("cluster up cluster")
        while self.count_party_files("data/records.log") > 0:
            time.sleep(0.1)
        self.finish_report("later")
        self.save_snapshot("retired")

    def finish_report(self, job_id: str) -> None:
        """Runs a report with the inputs of all banks."""
        self.create_report(job_id)
        self.generate_amounts(job_id)
        self.submit_inputs(job_id, BANKS)
        self.run_command(f"job result {job_id} --wait", DESK)

    def interrupt_report(self, job_id: str, snapshot_name: str) -> None:
        """Submits the last bank's input, and saves a snapshot after the job's first commit."""
        self.set_latency(SLOW_LATENCY_MS)
        self.submit_inputs(job_id, BANKS[3:])
        while (status := self.get_status(job_id))["committed_layer"] == 0:
            pass
        self.save_snapshot(snapshot_name)
        if status["state"] != "running":
            raise SystemExit(
                f"the job '{job_id}' was {status['state']} before the kill; run the script again"
            )
        print(f"Killed after layer {status['layer']}; committed: {status['committed_layer']}")


def main() -> None:
    """Writes the archive that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the quorate executable of the release")
    parser.add_argument("output", type=Path, help="the archive's path, without .tar.xz")
    parser.add_argument("--dealt", action="store_true", help="use dealt randomness")
    parser.add_argument("--creator", type=Path, help="the release's build of create_report.rs")
    parser.add_argument("--change", action="store_true", help="record a change of the parties")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        recorder = Recorder(arguments.executable.resolve(), Path(directory))
        mode = "--dealt" if arguments.dealt else ""
        recorder.run_command(f"cluster up cluster --parties {len(BANKS)} --latency-ms 100 {mode}")
        try:
            rows = (f"C{index}" for index in range(ROW_COUNT))
            recorder.write_file("list.csv", ["counterparty_id", *rows])
            if arguments.creator:
                algorithms = ["shuffle", "radix-select"] + ["filter-first"] * arguments.dealt
                recorder.record_algorithms(arguments.creator.resolve(), algorithms)
            elif arguments.change:
                recorder.record_party_change()
            else:
                recorder.record_ended_jobs()
                recorder.run_command("cluster up cluster")
                recorder.record_unfinished_jobs()
        finally:
            recorder.run_command("cluster down cluster")
        shutil.make_archive(str(arguments.output.resolve()), "xztar", Path(directory) / "snapshots")


if __name__ == "__main__":
    main()
