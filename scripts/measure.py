#!/usr/bin/env python3
"""Measures groups of figures with the release binaries, and prints their Markdown tables.

docs/performance.md holds the tables. Build first with `cargo build --release`.
A wrong result or a broken promise ends the script with status 1.
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

from measurement import commands, hourly, kernels, scaling, scenarios
from measurement.runner import REPOSITORY_DIRECTORY, Options

GROUPS: dict[str, Callable[[Options], list[str]]] = {
    "hourly": hourly.measure_hourly,
    "arrivals": hourly.measure_arrivals,
    "slow-bank": hourly.measure_slow_bank,
    "hourly-set": hourly.measure_set,
    "single": scenarios.measure_single,
    "burst": scenarios.measure_burst,
    "faults": scenarios.measure_faults,
    "mixed": scenarios.measure_mixed,
    "sizes": scenarios.measure_sizes,
    "programs": scenarios.measure_programs,
    "baseline": scenarios.measure_baseline,
    "scaling": scaling.measure_scaling,
    "hundred": scaling.measure_hundred,
    "rolling-restart": scaling.measure_rolling_restart,
    "commands": commands.measure_commands,
    "limits": commands.measure_limits,
    "kernels": kernels.measure_kernels,
}


def parse_arguments() -> argparse.Namespace:
    """Returns the command-line arguments."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=GROUPS, metavar="GROUP", help="%(choices)s")
    parser.add_argument("--runs", type=int, metavar="N", help="replaces the group's run count")
    parser.add_argument(
        "--reduced", action="store_true", help="one small run, to test the script itself"
    )
    parser.add_argument(
        "--binary-directory",
        type=Path,
        default=REPOSITORY_DIRECTORY / "target/release",
        metavar="DIR",
        help="holds quorate and quorate-bench",
    )
    parser.add_argument(
        "--baseline-directory", type=Path, metavar="DIR", help="the same for the tag `baseline`"
    )
    arguments = parser.parse_args()
    if "baseline" in arguments.groups and arguments.baseline_directory is None:
        parser.error("the group baseline requires --baseline-directory")
    return arguments


def measure_groups() -> None:
    """Prints the tables of each group on the command line, with the group's duration."""
    arguments = parse_arguments()
    options = Options(
        binary_directory=arguments.binary_directory.resolve(),
        baseline_directory=arguments.baseline_directory,
        run_count=arguments.runs,
        is_reduced=arguments.reduced,
    )
    for group in arguments.groups:
        started_at = time.monotonic()
        tables = GROUPS[group](options)
        footer = f"{group} took {time.monotonic() - started_at:.0f} s"
        print(*tables, footer, sep="\n\n", flush=True)


if __name__ == "__main__":
    measure_groups()
