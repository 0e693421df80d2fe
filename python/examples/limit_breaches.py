"""Finds the counterparties whose combined exposure exceeds the sum of the banks' secret limits.

The risk desk learns one bit per counterparty, and no exposure or limit.
"""

import numpy as np
from consortium import RISK_DESK, Consortium

import quorate

COUNTERPARTY_COUNT = 2000


def build_program(banks: list[str]) -> quorate.Program:
    """Returns the program. Each input has one row per bank."""
    builder = quorate.ProgramBuilder(banks)
    exposures = builder.declare_input(
        "exposure", COUNTERPARTY_COUNT, minimum=-(10**12), maximum=10**12, decimal_places=2
    )
    limits = builder.declare_input("limit", COUNTERPARTY_COUNT, minimum=0, maximum=10**12)
    builder.declare_output("is_breached", exposures.sum(axis=0) > limits.sum(axis=0), RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__)
    generator = np.random.default_rng(1)
    shape = (len(consortium.banks), COUNTERPARTY_COUNT)
    exposures = (1e6 * generator.pareto(1.5, shape)).round(2)
    limits = generator.integers(10**7, 10**8, shape)
    inputs = {
        bank: {"exposure": exposures[index], "limit": limits[index]}
        for index, bank in enumerate(consortium.banks)
    }

    outputs = consortium.run_program(build_program(consortium.banks), inputs)

    np.testing.assert_array_equal(outputs["is_breached"], exposures.sum(0) > limits.sum(0))
    print("Counterparties over their limit:", np.flatnonzero(outputs["is_breached"]).tolist())


if __name__ == "__main__":
    run_example()
