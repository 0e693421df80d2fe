#!/usr/bin/env python3
"""Times programs on a running cluster, checks their results, and prints the mean cost per party.

Usage: scripts/time-programs.py DIRECTORY [NAME...], for a DIRECTORY of `quorate cluster up`.
It needs Linux and the Python package.
"""

import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import quorate

EXAMPLES = Path(__file__).resolve().parents[1] / "python" / "examples"
EXAMPLE_NAMES = ["herfindahl_index", "capital_ratios", "worst_scenarios", "expected_shortfall"]
BIT_COUNT = 41
DECILES = [decile / 10 for decile in range(1, 10)]

# The length of two operands, and a function of them and of the module `quorate` or `numpy`.
OPERATIONS: dict[str, tuple[int, Callable[[Any, Any, Any], Any]]] = {
    "comparisons": (10**6, lambda x, y, _: x < y),
    "divisions": (10**4, lambda x, y, _: x // y),
    "quantiles": (
        40_000,
        lambda x, _, module: (np.quantile if module is np else quorate.compute_quantile)(
            x, DECILES, method="lower"
        ),
    ),
}


def read_metrics(directory: Path) -> np.ndarray:
    """Returns the bytes that a party has sent and its CPU seconds, on average."""
    rows = []
    for path in directory.glob("*/party.toml"):
        address = tomllib.loads(path.read_text())["metrics_address"]
        with urllib.request.urlopen(f"http://{address}/metrics") as response:
            text = response.read().decode()
        sent_bytes = float(re.findall(r"^quorate_sent_bytes_total (.+)", text, re.M)[0])
        process_id = int(path.with_name("party.pid").read_text())
        user_and_system = Path(f"/proc/{process_id}/stat").read_text().split()[13:15]
        rows.append([sent_bytes, sum(map(int, user_and_system)) / os.sysconf("SC_CLK_TCK")])
    return np.asarray(np.mean(rows, axis=0))


def run_operation(directory: Path, name: str) -> None:
    """Runs one of `OPERATIONS` on an input of each of the first two banks."""
    length, apply_operation = OPERATIONS[name]
    operands = np.random.default_rng().integers(1, 2**BIT_COUNT, (2, length))
    with quorate.Client(directory / "risk-desk" / "client.toml", timeout="30m") as desk:
        builder, banks = quorate.ProgramBuilder(desk.banks), desk.banks[:2]
        left, right = (
            builder.declare_input("x", length, minimum=0, maximum=2**BIT_COUNT - 1, bank=bank)
            for bank in banks
        )
        builder.declare_output("result", apply_operation(left, right, quorate), "risk-desk")
        program, job_id = builder.build_program(), f"{name}-{time.time_ns()}"
        desk.create_program_job(job_id, program)
        start_time = time.monotonic()
        for bank, operand in zip(banks, operands, strict=True):
            with quorate.Client(directory / bank / "client.toml", timeout="30m") as client:
                client.submit_arrays(job_id, {"x": operand}, approved_program=program)
        result = desk.get_outputs(job_id).outputs["result"]
    print(f"Submitted and computed in {time.monotonic() - start_time:.1f} s", end="")
    np.testing.assert_array_equal(result, apply_operation(operands[0], operands[1], np))


def print_costs() -> None:
    """Prints one line per program."""
    directory = Path(sys.argv[1])
    for name in sys.argv[2:] or [*OPERATIONS, *EXAMPLE_NAMES]:
        before = read_metrics(directory)
        print(f"{name}: ", end="", flush=True)
        if name in OPERATIONS:
            run_operation(directory, name)
        else:
            command = [sys.executable, str(EXAMPLES / f"{name}.py"), str(directory)]
            process = subprocess.run(command, capture_output=True, text=True, check=True)
            print(process.stderr.strip(), end="")
        sent_bytes, cpu_seconds = read_metrics(directory) - before
        print(f"; {sent_bytes / 1e6:.0f} MB sent, {cpu_seconds:.1f} CPU s", flush=True)


if __name__ == "__main__":
    print_costs()
