#!/usr/bin/env python3
"""Prints the planner's counts in docs/programs.md. It needs the Python package."""

from collections.abc import Callable

import numpy as np

import quorate
from quorate import Array

BANKS = [f"bank-{number:02}" for number in range(1, 12)]
LENGTH = 40_000
ELEMENT_BYTES = 8
PUBLIC_DIVISORS = np.arange(1, LENGTH + 1) * 2**20

# The name, the shape and the bits of the operands, and the operation on two of them.
CASES: list[tuple[str, tuple[int, ...], int, Callable[[Array, Array], Array]]] = [
    ("x < y", (LENGTH,), 54, lambda x, y: x < y),
    ("x == y", (LENGTH,), 54, lambda x, y: x == y),
    ("x // 1024", (LENGTH,), 54, lambda x, _: x // 1024),
    ("x // 1000", (LENGTH,), 54, lambda x, _: x // 1000),
    ("x // public array", (LENGTH,), 54, lambda x, _: x // PUBLIC_DIVISORS),
    ("x // y[0]", (LENGTH,), 54, lambda x, y: x // y[0]),
    ("x // y", (LENGTH,), 54, lambda x, y: x // y),
    ("x % y", (LENGTH,), 54, lambda x, y: x % y),
    (
        "divide(x, y[0], 6, limit=1)",
        (LENGTH,),
        54,
        lambda x, y: quorate.divide(x, y[0], 6, limit=1),
    ),
    (
        "divide(x, y, 6, limit=1)",
        (LENGTH,),
        54,
        lambda x, y: quorate.divide(x, y, 6, limit=1),
    ),
    ("top 200 mask", (LENGTH,), 54, lambda x, _: quorate.mark_top_k(x, 200)),
    ("top 200", (LENGTH,), 54, lambda x, _: quorate.find_top_k(x, 200)[1]),
    (
        "top 200 with a payload",
        (LENGTH,),
        54,
        lambda x, y: quorate.find_top_k(x, 200, payload=y)[2],
    ),
    ("top 1 per row", (400, 100), 44, lambda x, _: quorate.find_top_k(x, 1)[1]),
    ("top 2 per row", (400, 100), 44, lambda x, _: quorate.find_top_k(x, 2)[1]),
    ("top 8 per row", (400, 100), 44, lambda x, _: quorate.find_top_k(x, 8)[1]),
    ("top 1 per row", (400, 100), 54, lambda x, _: quorate.find_top_k(x, 1)[1]),
    ("top 8 per row", (400, 100), 54, lambda x, _: quorate.find_top_k(x, 8)[1]),
    ("top 8 per row", (4, 10_000), 54, lambda x, _: quorate.find_top_k(x, 8)[1]),
    (
        "99th percentile",
        (LENGTH,),
        54,
        lambda x, _: quorate.compute_quantile(x, 0.99, method="higher"),
    ),
    (
        "interpolated 99th percentile",
        (LENGTH,),
        50,
        lambda x, _: quorate.compute_quantile(x, 0.99),
    ),
    (
        "99th percentile per row",
        (400, 100),
        44,
        lambda x, _: quorate.compute_quantile(x, 0.99, 1, method="inverted_cdf"),
    ),
    (
        "median per row",
        (400, 100),
        44,
        lambda x, _: quorate.compute_quantile(x, 0.5, 1, method="lower"),
    ),
]


def print_counts() -> None:
    """Prints the opened integers per element of an operand, and the rounds."""
    for name, shape, bit_count, apply_operation in CASES:
        builder = quorate.ProgramBuilder(BANKS)
        left, right = (
            builder.declare_input(key, shape, minimum=0, maximum=2**bit_count - 1, bank=BANKS[0])
            for key in "xy"
        )
        builder.declare_output("result", apply_operation(left, right), "risk-desk")
        summary = builder.build_program().inspect_program()
        count = summary["opened_bytes"] / ELEMENT_BYTES / LENGTH
        print(f"{name}, {shape}, {bit_count} bits: {count:.1f}, {summary['round_count']} rounds")


if __name__ == "__main__":
    print_counts()
