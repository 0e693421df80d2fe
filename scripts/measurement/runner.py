"""Runs the binaries that are measured."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
REDUCED_BENCH_FLAGS = {"parties": 7, "counterparties": 2000, "jobs": 2}

Summary = dict[str, Any]
"""The output of `quorate-bench --json`."""


@dataclass(frozen=True)
class Options:
    """The options that all groups share."""

    binary_directory: Path
    baseline_directory: Path | None
    run_count: int | None
    is_reduced: bool

    def get_seeds(self, default_count: int) -> range:
        """Returns one seed for each run of a group."""
        return range(1, 1 + (self.run_count or (1 if self.is_reduced else default_count)))


def run_process(*command: object, **keywords: Any) -> str:
    """Returns the standard output of `command`, and exits with its last output if it fails."""
    arguments = [str(argument) for argument in command]
    process = subprocess.run(arguments, capture_output=True, text=True, **keywords)
    if process.returncode != 0:
        output = process.stdout[:600] + process.stderr.partition("Stack backtrace:")[0][-600:]
        sys.exit(f"{' '.join(arguments)} exited with status {process.returncode}:\n{output}")
    return str(process.stdout)


def run_bench(options: Options, scenario: str, seed: int, **flags: object) -> Summary:
    """Runs `scenario` once. A keyword is an option of `quorate-bench`, with `_` for `-`."""
    flags = {"seed": seed, "rounds": 1, "json": True} | flags
    flags |= REDUCED_BENCH_FLAGS if options.is_reduced else {}
    arguments = [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in flags.items()
    ]
    executable = options.binary_directory / "quorate-bench"
    summary: Summary = json.loads(run_process(executable, scenario, *arguments))
    print(f"{scenario}, seed {seed}: slowest job {summary['max_seconds']} s", file=sys.stderr)
    return summary


def run_rounds(options: Options, scenario: str, run_count: int, **flags: object) -> list[Summary]:
    """Runs `scenario` once for each seed from 1 to `run_count`."""
    return [run_bench(options, scenario, seed, **flags) for seed in options.get_seeds(run_count)]
