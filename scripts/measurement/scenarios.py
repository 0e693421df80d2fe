"""The scenarios of `quorate-bench` at 11 parties."""

from collections import defaultdict
from dataclasses import replace

from .figures import (
    CPU_AFTER_DUE,
    CPU_FLOOR,
    FLOORS,
    HOP_FLOOR,
    JOB_TIME,
    PEAK_MEMORY,
    RESOURCES,
    SENT_AFTER_DUE,
    SIZE_FIGURES,
    SLOWEST_JOB,
)
from .runner import Options, Summary, run_bench, run_rounds
from .tables import (
    Figure,
    format_figure_columns,
    format_figure_rows,
    format_list,
    format_maximum,
    format_number,
    format_spread,
    format_table,
    get_percentile,
)

PERCENTS = [0, 5, 10, 20, 30, 40, 50, 60, 70, 80, 90, 95, 99, 100]
COUNTERPARTY_COUNTS = [500, 40_000, 400_000, 1_000_000]


def measure_single(options: Options) -> list[str]:
    """Measures one job."""
    runs = {"`single`": run_rounds(options, "single", 10)}
    return [format_figure_rows([JOB_TIME, *RESOURCES], runs)]


def measure_burst(options: Options) -> list[str]:
    """Measures 30 jobs at once, alternately without and with faults."""
    runs: dict[str, list[Summary]] = defaultdict(list)
    for seed in options.get_seeds(10):
        for scenario in ["burst", "burst-faults"]:
            runs[f"`{scenario}`"].append(run_bench(options, scenario, seed, skip_reference=True))
    job_seconds = {
        name: [seconds for summary in summaries for seconds in summary["job_seconds"]]
        for name, summaries in runs.items()
    }
    percentile_rows = (
        [name, *(f"{get_percentile(samples, percent):.2f}" for percent in PERCENTS)]
        for name, samples in job_seconds.items()
    )
    p99_seconds, faults_p99_seconds = (get_percentile(times, 99) for times in job_seconds.values())
    # Each seed draws other links, so a job is compared with the floors of its own run.
    floor_ratios = [
        seconds / max(run[floor.key] for floor in FLOORS)
        for run in runs["`burst`"]
        for seconds in run["job_seconds"]
    ]
    ratio_rows = [
        [
            "`burst` to the largest floor of its run",
            format_number(get_percentile(floor_ratios, 99)),
        ],
        ["`burst-faults` to `burst`", format_number(faults_p99_seconds / p99_seconds)],
    ]
    return [
        format_table(["job time, s", *(f"p{percent}" for percent in PERCENTS)], percentile_rows),
        format_table(["p99", "ratio"], ratio_rows),
        format_figure_rows([SLOWEST_JOB, *RESOURCES], runs),
    ]


def measure_faults(options: Options) -> list[str]:
    """Measures the fault scenarios other than `burst-faults`."""
    runs = {
        # The outages start before the job in the first round, and during it in the second.
        "`four-down`": run_rounds(options, "four-down", 3, rounds=2),
        "`late-bank`": run_rounds(options, "late-bank", 3),
        "`handoff-storm`": run_rounds(options, "handoff-storm", 3),
        "`resume`": run_rounds(options, "resume", 3),
    }
    figures = [
        SLOWEST_JOB,
        Figure("ratio to no faults", "max_round_slowdown", format_spread),
        Figure("healthy members dropped", "dropped_member_count", format_maximum),
        Figure("first progress, s", "resume_seconds", format_spread),
    ]
    return [format_figure_columns("scenario", figures, runs)]


def measure_mixed(options: Options) -> list[str]:
    """Measures 300 jobs of different sizes."""
    figures = [
        Figure("p50, s", "p50_seconds", format_spread),
        Figure("p99, s", "p99_seconds", format_spread),
        SLOWEST_JOB,
        Figure("slowest of up to 40,000 counterparties, s", "max_small_job_seconds", format_spread),
        PEAK_MEMORY,
    ]
    return [format_figure_rows(figures, {"`mixed`": run_rounds(options, "mixed", 3)})]


def measure_sizes(options: Options) -> list[str]:
    """Measures one job for each number of counterparties."""
    runs = {
        f"{count:,}": run_rounds(options, "single", 3, counterparties=count)
        for count in COUNTERPARTY_COUNTS
    }
    return [format_figure_columns("counterparties", SIZE_FIGURES, runs)]


def measure_programs(options: Options) -> list[str]:
    """Measures the integer programs."""
    scenarios = ["multiply", "multiply-burst", "compare"]
    runs = {f"`{scenario}`": run_rounds(options, scenario, 3) for scenario in scenarios}
    figures = [SLOWEST_JOB, HOP_FLOOR, CPU_FLOOR, SENT_AFTER_DUE]
    return [format_figure_columns("scenario", figures, runs)]


def measure_baseline(options: Options) -> list[str]:
    """Runs the tag `baseline` and the current binaries alternately."""
    assert options.baseline_directory is not None
    versions = {
        "`baseline`": replace(options, binary_directory=options.baseline_directory),
        "current": options,
    }
    figures = {
        "single": [JOB_TIME, SENT_AFTER_DUE, CPU_AFTER_DUE, PEAK_MEMORY],
        "burst-faults": [
            SLOWEST_JOB,
            Figure("the same without faults, s", "no_fault_p99_seconds"),
            CPU_AFTER_DUE,
            PEAK_MEMORY,
        ],
    }
    rows = []
    for scenario, scenario_figures in figures.items():
        pairs = [
            [run_bench(version, scenario, seed) for version in versions.values()]
            for seed in options.get_seeds(3)
        ]
        for figure in scenario_figures:
            old, new = ([pair[index][figure.key] for pair in pairs] for index in range(2))
            ratio = format_number(get_percentile(new, 50) / get_percentile(old, 50))
            rows.append([f"`{scenario}`: {figure.label}", *map(format_list, [old, new]), ratio])
    return [format_table(["", *versions, "ratio of medians"], rows)]
