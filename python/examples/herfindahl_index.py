"""Computes the Herfindahl index of the combined exposures: the sum of the squared shares.

The risk desk learns the grand total and the sum of the squared totals, and divides them itself.
"""

import numpy as np
from consortium import RISK_DESK, Consortium

import quorate

COUNTERPARTY_COUNT = 5000
# In millions. Exposures in cents would be refused, because the sum of squares could overflow.
MAX_EXPOSURE = 10_000


def build_program(banks: list[str]) -> quorate.Program:
    """Returns the program. The inner product costs as much as one multiplication."""
    builder = quorate.ProgramBuilder(banks)
    exposures = builder.declare_input(
        "exposure", COUNTERPARTY_COUNT, minimum=0, maximum=MAX_EXPOSURE, decimal_places=1
    )
    totals = exposures.sum(axis=0)
    builder.declare_output("sum_of_squares", totals @ totals, RISK_DESK)
    builder.declare_output("grand_total", totals.sum(), RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__)
    generator = np.random.default_rng(2)
    shape = (len(consortium.banks), COUNTERPARTY_COUNT)
    exposures = generator.pareto(1.1, shape).clip(max=MAX_EXPOSURE).round(1)
    inputs = {bank: {"exposure": exposures[index]} for index, bank in enumerate(consortium.banks)}

    outputs = consortium.run_program(build_program(consortium.banks), inputs)

    index = outputs["sum_of_squares"].item() / outputs["grand_total"].item() ** 2
    shares = exposures.sum(0) / exposures.sum()
    np.testing.assert_allclose(float(index), shares @ shares, rtol=1e-12)
    print(f"Herfindahl index: {index:.6f}, as for {1 / index:.0f} equal counterparties")


if __name__ == "__main__":
    run_example()
