"""Computes each counterparty's combined exposure as a percentage of the banks' secret capital.

The risk desk learns every percentage and their 99th percentile, and no amount.
"""

import numpy as np
import numpy.typing as npt
from consortium import RISK_DESK, Consortium

import quorate


def build_program(banks: list[str], counterparty_count: int) -> quorate.Program:
    """Returns the program. A percentage is rounded down to 0.01, and saturates at 1,000."""
    builder = quorate.ProgramBuilder(banks)
    exposures = builder.declare_input(
        "exposure", counterparty_count, minimum=0, maximum=10**11, decimal_places=2
    )
    capital = builder.declare_input("capital", minimum=10**6, maximum=10**12, decimal_places=2)
    percentages = quorate.divide(100 * exposures.sum(axis=0), capital.sum(), 2, limit=1000)
    percentile = quorate.compute_quantile(percentages, 0.99, method="higher")
    builder.declare_output("percentage", percentages, RISK_DESK)
    builder.declare_output("percentile", percentile, RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__, counterparty_count=40_000)
    generator = np.random.default_rng(4)
    shape = (len(consortium.banks), consortium.counterparty_count)
    cents = (1e8 * generator.pareto(1.1, shape)).clip(max=1e13).astype(np.int64)
    capital = generator.integers(10**9, 10**10, len(consortium.banks))
    inputs: dict[str, dict[str, npt.ArrayLike]] = {
        bank: {"exposure": cents[index] / 100, "capital": capital[index]}
        for index, bank in enumerate(consortium.banks)
    }

    outputs = consortium.run_program(build_program(consortium.banks, shape[1]), inputs)

    basis_points = np.minimum(100 * cents.sum(axis=0) // capital.sum(), 100_000)
    np.testing.assert_array_equal(outputs["percentage"] * 100, basis_points)
    np.testing.assert_array_equal(
        outputs["percentile"] * 100, np.quantile(basis_points, 0.99, method="higher")
    )
    print("Largest percentages of capital:", *np.sort(outputs["percentage"])[:-6:-1])
    print("99th percentile:", outputs["percentile"])


if __name__ == "__main__":
    run_example()
