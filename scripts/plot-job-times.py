#!/usr/bin/env python3
"""Plots the cumulative distribution of job times from `quorate-bench --json`, as SVG on stdout.

Files of the same scenario are merged into one curve.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path

WIDTH_PX, HEIGHT_PX = 720, 380
LEFT_PX, RIGHT_PX, TOP_PX, BOTTOM_PX = 70, 700, 20, 325
LEGEND_LINE_PX = 22
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]
GRID_COLOR = "#e2e2e2"


def read_job_seconds(paths: list[Path]) -> dict[str, list[float]]:
    """Returns the sorted job times of each scenario in the summaries at `paths`."""
    job_seconds: dict[str, list[float]] = defaultdict(list)
    for path in paths:
        summary = json.loads(path.read_text())
        job_seconds[summary["scenario"]] += summary["job_seconds"]
    return {scenario: sorted(seconds) for scenario, seconds in job_seconds.items()}


def get_percentile(sorted_seconds: list[float], percent: int) -> float:
    """Returns the percentile by nearest rank, as `quorate-bench` does."""
    return sorted_seconds[math.ceil(percent * len(sorted_seconds) / 100) - 1]


def compute_x(fraction: float) -> float:
    """Returns the coordinate at `fraction` of the horizontal axis."""
    return round(LEFT_PX + fraction * (RIGHT_PX - LEFT_PX), 1)


def compute_y(fraction: float) -> float:
    """Returns the coordinate at `fraction` of the vertical axis."""
    return round(BOTTOM_PX - fraction * (BOTTOM_PX - TOP_PX), 1)


def draw_text(x: float, y: float, text: str, anchor: str = "middle") -> str:
    """Returns a text element with the SVG `text-anchor` `anchor`."""
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{text}</text>'


def draw_path(commands: str, color: str, width_px: int = 1) -> str:
    """Returns an unfilled path element."""
    return f'<path d="{commands}" fill="none" stroke="{color}" stroke-width="{width_px}"/>'


def draw_axes(limit_seconds: int) -> list[str]:
    """Returns the grid and the labels for job times up to `limit_seconds`."""
    elements = [
        draw_text(compute_x(0.5), HEIGHT_PX - 12, "seconds from due to the result"),
        f'<g transform="rotate(-90)">{draw_text(-compute_y(0.5), 18, "jobs finished")}</g>',
    ]
    for seconds in range(0, limit_seconds + 1, math.ceil(limit_seconds / 20)):
        x = compute_x(seconds / limit_seconds)
        elements.append(draw_path(f"M{x} {TOP_PX}V{BOTTOM_PX}", GRID_COLOR))
        elements.append(draw_text(x, BOTTOM_PX + 18, str(seconds)))
    for percent in range(0, 101, 25):
        y = compute_y(percent / 100)
        elements.append(draw_path(f"M{LEFT_PX} {y}H{RIGHT_PX}", GRID_COLOR))
        elements.append(draw_text(LEFT_PX - 8, y + 4, f"{percent}%", "end"))
    return elements


def draw_curve(
    index: int, scenario: str, sorted_seconds: list[float], limit_seconds: int
) -> list[str]:
    """Returns the step curve of `scenario` and line `index` of the legend."""
    color = COLORS[index % len(COLORS)]
    job_count = len(sorted_seconds)
    steps = "".join(
        f"H{compute_x(seconds / limit_seconds)}V{compute_y(rank / job_count)}"
        for rank, seconds in enumerate(sorted_seconds, start=1)
    )
    legend = (
        f"{scenario}: {job_count} jobs, p50 {get_percentile(sorted_seconds, 50):.1f} s,"
        f" p99 {get_percentile(sorted_seconds, 99):.1f} s"
    )
    legend_y = TOP_PX + LEGEND_LINE_PX * (index + 1)
    return [
        draw_path(f"M{LEFT_PX} {BOTTOM_PX}{steps}", color, 2),
        draw_path(f"M{LEFT_PX + 10} {legend_y - 4}h20", color, 2),
        draw_text(LEFT_PX + 36, legend_y, legend, "start"),
    ]


def draw_plot(job_seconds: dict[str, list[float]]) -> str:
    """Returns the SVG document for the sorted job times of each scenario."""
    limit_seconds = math.ceil(max(seconds[-1] for seconds in job_seconds.values()))
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH_PX}" height="{HEIGHT_PX}"'
        ' font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        *draw_axes(limit_seconds),
    ]
    for index, (scenario, seconds) in enumerate(job_seconds.items()):
        elements += draw_curve(index, scenario, seconds, limit_seconds)
    return "\n".join([*elements, "</svg>"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="SUMMARY.json")
    print(draw_plot(read_job_seconds(parser.parse_args().paths)))
