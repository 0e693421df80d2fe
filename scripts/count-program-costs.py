#!/usr/bin/env python3
"""Prints the table of the planner's counts in docs/programs.md. It needs the Python package."""

from collections.abc import Callable

import numpy as np

import quorate
from quorate import Array

LENGTH = 40_000
BIT_COUNT = 54
# The larger cluster has dealt randomness.
PARTY_COUNTS = [11, 16]
PUBLIC_DIVISORS = np.arange(1, LENGTH + 1) * 2**20
DECILES = [decile / 10 for decile in range(1, 10)]

CASES: dict[str, Callable[[Array, Array], Array]] = {
    "`x < y`": lambda x, y: x < y,
    "`x // 1024`": lambda x, _: x // 1024,
    "`x // 1000`": lambda x, _: x // 1000,
    "[division](#division) by a public array": lambda x, _: x // PUBLIC_DIVISORS,
    "by one secret, with the factor 10^6 and a limit": lambda x, y: quorate.divide(
        x, y[0], 6, limit=1
    ),
    "by a secret array": lambda x, y: x // y,
    "square root": lambda x, _: quorate.sqrt(x),
    "maximum of all": lambda x, _: x.max(),
    "[top 200](#top-k), with the preparation": lambda x, _: quorate.find_top_k(x, 200)[1],
    "top 8 in each of 400 rows": lambda x, _: quorate.find_top_k(x.reshape(400, -1), 8)[1],
    "one quantile": lambda x, _: quorate.compute_quantile(x, 0.99, method="higher"),
    "nine quantiles": lambda x, _: quorate.compute_quantile(x, DECILES, method="lower"),
    "sort": lambda x, _: quorate.sort(x),
}


def count_cost(apply_operation: Callable[[Array, Array], Array], party_count: int) -> str:
    """Returns the opened bytes per element of an operand, and the rounds."""
    banks = [f"bank-{number:02}" for number in range(1, party_count + 1)]
    builder = quorate.ProgramBuilder(banks)
    left, right = (
        builder.declare_input(key, LENGTH, minimum=0, maximum=2**BIT_COUNT - 1, bank=banks[0])
        for key in "xy"
    )
    builder.declare_output("result", apply_operation(left, right), "risk-desk")
    summary = builder.build_program().inspect_program()
    return f"{round(summary['opened_bytes'] / LENGTH):,}; {summary['round_count']}"


def print_table() -> None:
    """Prints one row per case."""
    print("| operation | opened bytes; rounds, at 11 parties | at 16 parties |")
    print("| --- | --- | --- |")
    for name, apply_operation in CASES.items():
        costs = [count_cost(apply_operation, party_count) for party_count in PARTY_COUNTS]
        print(f"| {name} | {' | '.join(costs)} |")


if __name__ == "__main__":
    print_table()
