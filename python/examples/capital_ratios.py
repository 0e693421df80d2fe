"""Computes each counterparty's combined exposure as a percentage of the banks' secret capital.

The risk desk learns every percentage and their 99th percentile, and no amount.
"""

import numpy as np
from consortium import RISK_DESK, Consortium

import quorate
from quorate.program import BankArrays


def build_program(banks: list[str]) -> quorate.Program:
    """Returns the program. A percentage is rounded down to 0.01, and saturates at 1,000."""
    builder = quorate.ProgramBuilder(banks)
    builder.declare_list(max_row_count=50_000)
    exposures = builder.declare_input(
        "exposure", minimum=0, maximum=10**11, decimal_places=2, by_id=True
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
    inputs: dict[str, BankArrays] = {
        bank: {
            "counterparty_id": consortium.ids,
            "exposure": cents[index] / 100,
            "capital": capital[index],
        }
        for index, bank in enumerate(consortium.banks)
    }

    result = consortium.run_job(build_program(consortium.banks), inputs, consortium.ids)

    outputs = result.outputs
    basis_points = np.minimum(100 * cents.sum(axis=0) // capital.sum(), 100_000)
    np.testing.assert_array_equal(outputs["percentage"] * 100, basis_points)
    np.testing.assert_array_equal(
        outputs["percentile"] * 100, np.quantile(basis_points, 0.99, method="higher")
    )
    rows = sorted(zip(outputs["percentage"], result.ids["percentage"], strict=True))[:-6:-1]
    print("Largest percentages of capital:", ", ".join(f"{key} {value}" for value, key in rows))
    print("99th percentile:", outputs["percentile"])


if __name__ == "__main__":
    run_example()
