#!/usr/bin/env python3
"""Plots the cumulative distribution of job times, as SVG on standard output.

Standard input is Markdown that contains the percentile table of `scripts/measure.py burst`.
"""

import itertools
import math
import sys

Curve = dict[int, float]
"""The job time in seconds at each percentile."""

TABLE_HEADER_PREFIX = "| job time, s | p0 |"
WIDTH_PX, HEIGHT_PX = 720, 380
LEFT_PX, RIGHT_PX, TOP_PX, BOTTOM_PX = 70, 700, 20, 325
LEGEND_LINE_PX = 22
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]
GRID_COLOR = "#e2e2e2"


def parse_curves(markdown: str) -> dict[str, Curve]:
    """Returns the curve of each scenario in the percentile table of `markdown`."""
    lines = markdown[markdown.index(TABLE_HEADER_PREFIX) :].splitlines()
    header, _, *rows = (line.strip("| ").split(" | ") for line in itertools.takewhile(bool, lines))
    percents = [int(cell.removeprefix("p")) for cell in header[1:]]
    return {
        name.strip("`"): dict(zip(percents, map(float, cells), strict=True))
        for name, *cells in rows
    }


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


def draw_curve(index: int, scenario: str, curve: Curve, limit_seconds: int) -> list[str]:
    """Returns the curve of `scenario` and line `index` of the legend."""
    color = COLORS[index % len(COLORS)]
    segments = "".join(
        f"L{compute_x(seconds / limit_seconds)} {compute_y(percent / 100)}"
        for percent, seconds in curve.items()
    )
    legend = f"{scenario}: p50 {curve[50]:.1f} s, p99 {curve[99]:.1f} s"
    legend_y = TOP_PX + LEGEND_LINE_PX * (index + 1)
    return [
        draw_path(f"M{LEFT_PX} {BOTTOM_PX}{segments}", color, 2),
        draw_path(f"M{LEFT_PX + 10} {legend_y - 4}h20", color, 2),
        draw_text(LEFT_PX + 36, legend_y, legend, "start"),
    ]


def draw_plot(curves: dict[str, Curve]) -> str:
    """Returns the SVG document for the curve of each scenario."""
    limit_seconds = math.ceil(max(curve[100] for curve in curves.values()))
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH_PX}" height="{HEIGHT_PX}"'
        ' font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        *draw_axes(limit_seconds),
    ]
    for index, (scenario, curve) in enumerate(curves.items()):
        elements += draw_curve(index, scenario, curve, limit_seconds)
    return "\n".join([*elements, "</svg>"])


if __name__ == "__main__":
    print(draw_plot(parse_curves(sys.stdin.read())))
