"""Applies public market shocks to the banks' secret positions, as a matrix product.

Per scenario, the risk desk learns the largest and the total loss beyond a bank's secret margin,
and not whose loss it is.
"""

import numpy as np
import numpy.typing as npt
from consortium import RISK_DESK, Consortium

import quorate

RISK_FACTOR_COUNT = 300
SCENARIO_COUNT = 50


def build_program(banks: list[str], shocks: npt.NDArray[np.float64]) -> quorate.Program:
    """Returns the program. `shocks` has the return of each risk factor in each scenario."""
    builder = quorate.ProgramBuilder(banks)
    positions = builder.declare_input(
        "position", RISK_FACTOR_COUNT, minimum=-(10**10), maximum=10**10
    )
    margins = builder.declare_input("margin", minimum=0, maximum=10**10)
    # The shocks have 4 decimal places, and so has the exact product until it is rescaled.
    losses = -(positions @ shocks).rescale(0)
    shortfalls = quorate.maximum(losses - margins[:, None], 0)
    builder.declare_output("largest_shortfall", shortfalls.max(axis=0), RISK_DESK)
    builder.declare_output("total_shortfall", shortfalls.sum(axis=0), RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__)
    generator = np.random.default_rng(3)
    bank_count = len(consortium.banks)
    basis_points = generator.integers(-2000, 2000, (RISK_FACTOR_COUNT, SCENARIO_COUNT))
    positions = generator.integers(-(10**8), 10**8, (bank_count, RISK_FACTOR_COUNT))
    margins = generator.integers(5 * 10**7, 10**8, bank_count)
    inputs: dict[str, dict[str, npt.ArrayLike]] = {
        bank: {"position": positions[index], "margin": margins[index]}
        for index, bank in enumerate(consortium.banks)
    }

    program = build_program(consortium.banks, basis_points / 10_000)
    outputs = consortium.run_program(program, inputs)

    shortfalls = np.maximum(-(positions @ basis_points // 10_000) - margins[:, None], 0)
    np.testing.assert_array_equal(outputs["largest_shortfall"], shortfalls.max(axis=0))
    np.testing.assert_array_equal(outputs["total_shortfall"], shortfalls.sum(axis=0))
    worst = outputs["total_shortfall"].argmax()
    print(f"Worst scenario: {worst}, with a shortfall of {outputs['total_shortfall'][worst]:,}")


if __name__ == "__main__":
    run_example()
