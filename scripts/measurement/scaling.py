"""The scenarios of `quorate-bench` at other cluster sizes."""

from dataclasses import replace

from .figures import CPU_FLOOR, JOB_TIME, PEAK_MEMORY, SIZE_FIGURES, SLOWEST_JOB
from .runner import Options, run_rounds
from .tables import (
    Figure,
    format_figure_columns,
    format_figure_rows,
    format_maximum,
    format_spread,
)

PARTY_COUNTS = [4, 11, 13, 16, 31, 64]


def measure_scaling(options: Options) -> list[str]:
    """Measures one job for each number of parties below 100."""
    runs = {str(count): run_rounds(options, "single", 3, parties=count) for count in PARTY_COUNTS}
    return [format_figure_columns("parties", SIZE_FIGURES, runs)]


def measure_hundred(options: Options) -> list[str]:
    """Measures one job at 100 parties: without faults, with 33 parties down, and with stalls."""
    figures = [
        JOB_TIME,
        Figure("with 33 parties down, s", "down_max_seconds", format_spread),
        Figure("with stalls, s", "stalls_max_seconds", format_spread),
        CPU_FLOOR,
        *SIZE_FIGURES[1:],
        Figure("sum of all parties' peaks, MB", "summed_peak_memory_mb", format_maximum),
        Figure("file descriptors of a party", "file_descriptor_count", format_maximum),
    ]
    return [format_figure_rows(figures, {"100 parties": run_rounds(options, "hundred", 3)})]


def measure_rolling_restart(options: Options) -> list[str]:
    """Measures 30 jobs at 31 parties, while every party in turn is restarted."""
    figures = [
        Figure("p50, s", "p50_seconds", format_spread),
        SLOWEST_JOB,
        Figure("wait for randomness, s", "randomness_wait_seconds"),
        Figure("slowest job without restarts, s", "no_fault_p99_seconds"),
        Figure("epoch changes per job", "epoch_change_count"),
        Figure("discards without a new attempt", "unexplained_discard_count"),
        PEAK_MEMORY,
    ]
    # The jobs have to outlast the restarts, so a reduced run has only fewer parties.
    flags = {"parties": 7, "dealt": True} if options.is_reduced else {}
    options = replace(options, is_reduced=False)
    runs = {"`rolling-restart`": run_rounds(options, "rolling-restart", 1, **flags)}
    return [format_figure_rows(figures, runs)]
