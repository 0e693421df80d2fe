#!/usr/bin/env python3
"""Times the building of programs over 1,000,000 values with the installed package."""

import resource
import time
from collections.abc import Callable

import numpy as np

import quorate

VALUE_COUNT = 1_000_000
RUN_COUNT = 5
BANKS = [f"bank-{number:02}" for number in range(1, 12)]
WEIGHTS = np.random.default_rng(1).integers(0, 10_000, VALUE_COUNT) / 10_000
ORDER = np.random.default_rng(2).permutation(VALUE_COUNT)
EXPRESSIONS: dict[str, Callable[[quorate.Array], quorate.Array]] = {
    "inner product": lambda totals: totals @ totals,
    "comparison": lambda totals: totals > 500,
    "public weights, rescaled": lambda totals: (totals * WEIGHTS).rescale(0),
    "public permutation": lambda totals: totals[ORDER],
    "maximum": lambda totals: totals.max(),
    "top 200": lambda totals: quorate.find_top_k(totals, 200)[1],
}

for name, expression in EXPRESSIONS.items():
    durations = []
    for _ in range(RUN_COUNT):
        started_at = time.perf_counter()
        builder = quorate.ProgramBuilder(BANKS)
        amounts = builder.declare_input("amount", VALUE_COUNT, minimum=0, maximum=50_000)
        builder.declare_output("result", expression(amounts.sum(axis=0)), "risk-desk")
        builder.build_program()
        durations.append(1000 * (time.perf_counter() - started_at))
    print(f"{name:26}median {np.median(durations):7.1f} ms, slowest {max(durations):7.1f} ms")
print(f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB")
