"""Reduces samples to figures, and formats them as Markdown."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from statistics import mean, median
from typing import NamedTuple

from .runner import Summary


def format_number(value: float) -> str:
    """Returns `value` with three significant digits, at most two decimals, and no exponent."""
    if value == round(value) and abs(value) < 100:
        return f"{value:.0f}"
    return f"{value:,.{0 if value >= 100 else 1 if value >= 10 else 2}f}"


def format_list(samples: Sequence[float]) -> str:
    """Returns every sample."""
    return ", ".join(map(format_number, samples))


def format_mean(samples: Sequence[float]) -> str:
    """Returns the mean of the samples."""
    return format_number(mean(samples))


def format_maximum(samples: Sequence[float]) -> str:
    """Returns the largest sample."""
    return format_number(max(samples))


def format_spread(samples: Sequence[float]) -> str:
    """Returns the median of the samples, with their range in parentheses."""
    lowest, highest = format_number(min(samples)), format_number(max(samples))
    return format_number(median(samples)) + (f" ({lowest}-{highest})" if lowest != highest else "")


def get_percentile(samples: Iterable[float], percent: int) -> float:
    """Returns the percentile by nearest rank, as `quorate-bench` does."""
    ordered = sorted(samples)
    return ordered[max(math.ceil(percent * len(ordered) / 100) - 1, 0)]


class Figure(NamedTuple):
    """A row or column of a table: its label, its key in a summary, and how runs are combined."""

    label: str
    key: str
    format_samples: Callable[[Sequence[float]], str] = format_mean

    def format_cell(self, summaries: Sequence[Summary]) -> str:
        """Returns the figure over `summaries`, or nothing if the scenario does not report it."""
        samples = [summary[self.key] for summary in summaries if self.key in summary]
        return self.format_samples(samples) if samples else ""


def format_table(header: Sequence[object], rows: Iterable[Sequence[object]]) -> str:
    """Returns a Markdown table."""
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in lines)


def format_figure_rows(figures: Sequence[Figure], runs: Mapping[str, Sequence[Summary]]) -> str:
    """Returns a table with a row for each figure, and a column for each entry of `runs`."""
    rows = ([figure.label, *map(figure.format_cell, runs.values())] for figure in figures)
    return format_table(["", *runs], rows)


def format_figure_columns(
    title: str, figures: Sequence[Figure], runs: Mapping[str, Sequence[Summary]]
) -> str:
    """Returns a table with a column for each figure, and a row for each entry of `runs`."""
    rows = (
        [name, *(figure.format_cell(summaries) for figure in figures)]
        for name, summaries in runs.items()
    )
    return format_table([title, *(figure.label for figure in figures)], rows)
