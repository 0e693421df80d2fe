#!/usr/bin/env python3
"""Runs a series on a consortium that is set up as docs/deployment.md describes.

The list is amended every tenth period while one bank is silent, and every party is restarted in
turn. The script compares each report with a cleartext sort, verifies its certificate, and prints
the disk and memory use of the parties.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

TOP_COUNT = 200
RISK_DESK = "risk-desk"
AMENDMENT_INTERVAL = 10

Amounts = dict[str, int]


def parse_options() -> argparse.Namespace:
    """Returns the command-line options."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("quorate", type=lambda path: Path(path).resolve(), help="the binary")
    parser.add_argument("--parties", type=int, default=11)
    parser.add_argument("--counterparties", type=int, default=40_000)
    parser.add_argument("--periods", type=int, default=100)
    parser.add_argument("--period-seconds", type=int, default=5)
    parser.add_argument(
        "--no-restart", action="store_true", help="to see the memory of long-lived processes"
    )
    parser.add_argument(
        "--address-prefix", default="127.0.1", help="bank I listens on PREFIX.I:7400"
    )
    parser.add_argument(
        "--short-timers",
        action="store_true",
        help="delete jobs after 4 periods and rotate the PRSS keys every 15",
    )
    return parser.parse_args()


class Consortium:
    """The directories and party processes of all organizations."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.banks = [f"bank-{number:02}" for number in range(1, options.parties + 1)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, arguments: str, member: str | None = None) -> str:
        """Runs `quorate` with the configuration of `member`, and returns its standard output."""
        command = [self.options.quorate, *arguments.split()]
        command += ["--config", f"{member}/client.toml"] if member else []
        outcome = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if outcome.returncode != 0:
            raise RuntimeError(f"quorate {arguments} as {member}: {outcome.stderr}")
        return outcome.stdout

    def create_files(self) -> None:
        """Writes the keys, the roster and the configuration of every member."""
        for number, bank in enumerate(self.banks, 1):
            address = f"{self.options.address_prefix}.{number}:7400"
            self.run_command(f"key generate {bank} --address {address} --directory {bank}")
        self.run_command(f"key generate {RISK_DESK} --no-party --directory {RISK_DESK}")
        members = [*self.banks, RISK_DESK]
        member_files = " ".join(f"{member}/{member}.member.toml" for member in members)
        for member in members:
            roster = self.run_command(f"roster create {member_files} --output {member}/roster.toml")
            self.run_command(
                f"config create --fingerprint {roster.split()[-1]} --directory {member}"
            )
        for bank in self.banks:
            path = self.directory / bank / "party.toml"
            text = path.read_text()
            for key, period_count in [("retention", 4), ("key_rotation_period", 15)]:
                seconds = period_count * self.options.period_seconds
                if self.options.short_timers:
                    text = re.sub(f"(?m)^{key} = .*", f'{key} = "{seconds}s"', text)
            path.write_text(text)
            self.run_command(f"party bootstrap --config {bank}/party.toml")

    def start_party(self, bank: str) -> None:
        """Starts the party process of `bank`."""
        with (self.directory / bank / "party.log").open("a") as log:
            command = [self.options.quorate, "party", "run", "--config", f"{bank}/party.toml"]
            self.processes[bank] = subprocess.Popen(command, cwd=self.directory, stderr=log)

    def restart_parties(self, start_time: float, downtime_seconds: float) -> None:
        """Restarts one party after another, from the Unix time `start_time` on."""
        time.sleep(max(0, start_time - time.time()))
        for bank in self.banks:
            self.run_command("cluster status --safe-to-stop --min-slack 1 --wait", bank)
            self.processes[bank].terminate()
            assert self.processes[bank].wait() == 0, f"{bank} did not stop cleanly"
            time.sleep(downtime_seconds)
            self.start_party(bank)
        print("every party has been restarted", flush=True)

    def format_usage(self) -> str:
        """Returns the largest disk use and the largest resident memory of any party."""
        paths = [f"{bank}/data" for bank in self.banks]
        usage = subprocess.run(
            ["du", "-sk", *paths], cwd=self.directory, capture_output=True, text=True
        )
        disk_kib = max(int(line.split()[0]) for line in usage.stdout.splitlines())
        process_ids = ",".join(str(process.pid) for process in self.processes.values())
        memory_kib = max(
            map(int, subprocess.check_output(["ps", "-o", "rss=", "-p", process_ids]).split())
        )
        return f"disk {disk_kib / 1024:.1f} MiB, memory {memory_kib / 1024:.1f} MiB"

    def write_list(self, ids: list[str]) -> None:
        """Writes the risk desk's counterparty list."""
        rows = "".join(f"{name},Name of {name}\n" for name in ids)
        (self.directory / "list.csv").write_text("counterparty_id,name\n" + rows)

    def submit_input(self, bank: str, amounts: Amounts) -> None:
        """Submits `amounts` as the input of `bank` to the current occurrence, like its timer."""
        rows = "".join(f"{name},{amount}\n" for name, amount in amounts.items())
        (self.directory / bank / "exposures.csv").write_text("counterparty_id,exposure\n" + rows)
        self.run_command(f"input submit soak {bank}/exposures.csv", bank)

    def verify_report(
        self, occurrence: int, ids: list[str], inputs: dict[str, Amounts], stale_banks: list[str]
    ) -> int:
        """Checks the report and the certificate of `occurrence`, and counts its marked rows."""
        arguments = (
            f"job result soak@{occurrence} --wait --format json --certificate {occurrence}.json"
        )
        report = json.loads(self.run_command(arguments, RISK_DESK))
        self.run_command(f"audit verify {occurrence}.json --roster {RISK_DESK}/roster.toml")
        totals = {name: sum(amounts.get(name, 0) for amounts in inputs.values()) for name in ids}
        expected = [
            (name, f"{totals[name]}.00", [bank for bank in inputs if name not in inputs[bank]])
            for name in sorted(ids, key=lambda name: -totals[name])[:TOP_COUNT]
        ]
        rows = [
            (row["counterparty_id"], row["total_exposure"], row.get("missing_banks", []))
            for row in report["rows"]
        ]
        assert rows == expected, f"report {occurrence} is wrong"
        assert report["stale_banks"] == stale_banks, f"report {occurrence}: {report['stale_banks']}"
        return sum(bool(banks) for _, _, banks in rows)


def change_list(ids: list[str], unlisted_ids: list[str], generator: random.Random) -> list[str]:
    """Returns `ids` in another order, with 1% of them exchanged for slightly more unlisted ones."""
    ids, count = generator.sample(ids, len(ids)), len(ids) // 100
    generator.shuffle(unlisted_ids)
    added_ids = [unlisted_ids.pop() for _ in range(count + 1)]
    unlisted_ids += ids[:count]
    return added_ids + ids[count:]


def run_series(
    consortium: Consortium, options: argparse.Namespace, executor: ThreadPoolExecutor
) -> None:
    """Creates the series, submits its inputs, amends its list and verifies every report."""
    ids = [f"C{index}" for index in range(options.counterparties)]
    unlisted_ids = [f"N{index}" for index in range(len(ids) // 50 + options.periods)]
    consortium.write_list(ids)
    generator = random.Random(1)
    pool_size = 2 * len(ids) + len(unlisted_ids)
    pool = [int(1000 * generator.paretovariate(1.1)) - 1500 for _ in range(pool_size)]
    period = options.period_seconds
    opened_at = int(time.time()) + 2
    start_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(opened_at))
    consortium.run_command(
        f"job create soak --counterparties list.csv --every {period}s --start-at {start_at}",
        RISK_DESK,
    )
    duration = options.periods * period
    schedule = (opened_at + duration / 4, duration / 4 / options.parties)
    restarts = (
        [] if options.no_restart else [executor.submit(consortium.restart_parties, *schedule)]
    )
    inputs: dict[str, Amounts] = {}
    checks = []
    key_epochs: set[str] = set()
    for occurrence in range(1, options.periods + 1):
        time.sleep(max(0, opened_at + (occurrence - 1) * period - time.time()))
        # One bank is silent for two periods before each amendment and two after it.
        cycle, phase = divmod(occurrence + 1, AMENDMENT_INTERVAL)
        stale_banks = [consortium.banks[cycle % options.parties]] if cycle and phase < 4 else []
        tasks: list[Future[Any]] = []
        next_ids = ids
        if occurrence % AMENDMENT_INTERVAL == 0:
            next_ids = change_list(ids, unlisted_ids, generator)
            consortium.write_list(next_ids)
            arguments = "job amend soak --counterparties list.csv"
            tasks.append(executor.submit(consortium.run_command, arguments, RISK_DESK))
        for bank in consortium.banks:
            if bank not in stale_banks:
                offset = generator.randrange(options.counterparties)
                inputs[bank] = dict(zip(ids, pool[offset:], strict=False))
                tasks.append(executor.submit(consortium.submit_input, bank, inputs[bank]))
        for task in tasks:
            task.result()
        checks.append(
            executor.submit(consortium.verify_report, occurrence, ids, dict(inputs), stale_banks)
        )
        ids = next_ids
        if occurrence % 10 == 0:
            print(f"period {occurrence}: {consortium.format_usage()}", flush=True)
    marked_count = sum(check.result() for check in checks)
    for restart in restarts:
        restart.result()
    for bank in consortium.banks:
        log = (consortium.directory / bank / "party.log").read_text()
        key_epochs.update(re.findall(r'keys are installed","epoch":(\d+)', log))
    print(f"all {len(checks)} reports are correct")
    print(f"{marked_count} rows that a stale input lacks; {len(key_epochs)} key epochs")


def main() -> None:
    """Runs the series in a temporary directory."""
    options = parse_options()
    directory = Path(tempfile.mkdtemp(prefix="quorate-soak-"))
    print(f"the files are in {directory}, which is kept after a failure", file=sys.stderr)
    consortium = Consortium(options, directory)
    try:
        consortium.create_files()
        for bank in consortium.banks:
            consortium.start_party(bank)
        consortium.run_command("cluster status --wait", RISK_DESK)
        with ThreadPoolExecutor(options.parties + 8) as executor:
            run_series(consortium, options, executor)
    finally:
        for process in consortium.processes.values():
            process.kill()
            process.wait()
    subprocess.run(["rm", "-rf", directory], check=True)


if __name__ == "__main__":
    main()
