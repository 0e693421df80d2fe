"""The scenarios of `quorate-bench` in which all banks submit through the command line."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from .figures import CPU_FLOOR, HOP_FLOOR, PEAK_MEMORY
from .runner import Options, Summary, run_bench, run_rounds
from .tables import (
    Figure,
    format_figure_rows,
    format_number,
    format_spread,
    format_table,
    get_percentile,
)

MIN_P99_SAMPLE_COUNT = 300
DURATIONS = {"wait": "wait_seconds", "job time": "job_seconds", "submission": "submission_seconds"}
COSTS = [
    HOP_FLOOR,
    Figure("floor: bytes, s", "floor_bytes_seconds"),
    CPU_FLOOR,
    Figure("floor: slow link, s", "floor_slow_link_seconds"),
    Figure("received, MB", "total_received_mb"),
    Figure("CPU, s", "total_cpu_seconds"),
    Figure("retained, MB", "total_retained_mb"),
    Figure("uploaded by a bank, MB", "total_uploaded_mb"),
    Figure("CPU of a bank's client, s", "client_cpu_seconds"),
    PEAK_MEMORY,
]


class Variant(NamedTuple):
    """A scenario and its options."""

    scenario: str
    flags: Mapping[str, object] = {}


def measure_hourly(options: Options) -> list[str]:
    """Measures 30 jobs at the top of the hour: prepared, under faults, and unprepared."""
    scenarios = ["hourly", "hourly-faults", "hourly-cold"]
    return measure_variants(options, {f"`{name}`": Variant(name) for name in scenarios}, 10)


def measure_arrivals(options: Options) -> list[str]:
    """Measures one job, a series, and submissions that are spread over a minute."""
    variants = {
        "`hourly --jobs 1`": Variant("hourly", {"jobs": 1}),
        "`hourly --series`": Variant("hourly", {"series": True}),
        "`hourly --spread 60s`": Variant("hourly", {"spread": "60s"}),
    }
    return measure_variants(options, variants, 10)


def measure_slow_bank(options: Options) -> list[str]:
    """Measures one job with one bank at 10 Mbit/s and at 1 Mbit/s."""
    figures = [Figure("wait without a slow bank, s", "no_fault_wait_seconds", format_spread)]
    for cap in [10, 1]:
        figures += [
            Figure(f"wait at {cap} Mbit/s, s", f"wait_at_{cap}_mbit_seconds", format_spread),
            Figure(f"ratio at {cap} Mbit/s", f"slowdown_at_{cap}_mbit", format_spread),
        ]
    return [format_figure_rows(figures, {"`slow-bank`": run_rounds(options, "slow-bank", 3)})]


def measure_set(options: Options) -> list[str]:
    """Measures a set of 30 reports with one bank at 10 Mbit/s."""
    figures = [
        Figure("wait without a slow bank, s", "no_fault_wait_seconds", format_spread),
        Figure("wait at 10 Mbit/s, s", "wait_at_10_mbit_seconds", format_spread),
    ]
    return [format_figure_rows(figures, {"`hourly-set`": run_rounds(options, "hourly-set", 3)})]


def measure_variants(
    options: Options, variants: Mapping[str, Variant], run_count: int
) -> list[str]:
    """Runs `variants` alternately, and returns the tables of their durations and their costs."""
    runs: dict[str, list[Summary]] = {name: [] for name in variants}
    for seed in options.get_seeds(run_count):
        for name, variant in variants.items():
            runs[name].append(run_bench(options, variant.scenario, seed, **variant.flags))
    rows = (
        [
            f"{label}: {statistic}, s",
            *(format_percentile(summaries, key, percent) for summaries in runs.values()),
        ]
        for label, key in DURATIONS.items()
        for statistic, percent in [("p50", 50), ("p99", 99), ("longest", 100)]
    )
    return [format_table(["", *runs], rows), format_figure_rows(COSTS, runs)]


def format_percentile(summaries: Sequence[Summary], key: str, percent: int) -> str:
    """Returns a percentile of the samples of all runs, or nothing for a p99 of too few."""
    samples = [seconds for summary in summaries for seconds in summary[key]]
    if percent == 99 and len(samples) < MIN_P99_SAMPLE_COUNT:
        return ""
    return format_number(get_percentile(samples, percent))
