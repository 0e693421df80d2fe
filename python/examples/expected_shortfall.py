"""Computes each counterparty's expected shortfall at 97.5% over 250 historical scenarios.

Each bank supplies its sensitivities to the risk factors, whose shocks are public. Per counterparty,
the risk desk learns the mean of the combined losses in the worst 2.5% of the scenarios.
"""

import numpy as np
import numpy.typing as npt
from consortium import RISK_DESK, Consortium

import quorate
from quorate.program import BankArrays

RISK_FACTOR_COUNT = 8
SCENARIO_COUNT = 250
# The tail has 6.25 scenarios, so the seventh worst counts a quarter.
TAIL_WEIGHTS = np.array([4, 4, 4, 4, 4, 4, 1])


def build_program(banks: list[str], shocks_basis_points: npt.NDArray[np.int64]) -> quorate.Program:
    """Returns the program. A sensitivity is the loss per basis point."""
    builder = quorate.ProgramBuilder(banks)
    builder.declare_list(max_row_count=41_000)
    sensitivities = builder.declare_input(
        "sensitivity", RISK_FACTOR_COUNT, minimum=-(10**7), maximum=10**7, by_id=True
    )
    losses = sensitivities.sum(axis=0) @ shocks_basis_points
    worst_losses, _ = quorate.find_top_k(losses, len(TAIL_WEIGHTS), axis=1)
    shortfalls = worst_losses @ TAIL_WEIGHTS // TAIL_WEIGHTS.sum()
    builder.declare_output("expected_shortfall", shortfalls, RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__, counterparty_count=40_000)
    generator = np.random.default_rng(6)
    shocks = (40 * generator.standard_t(4, (RISK_FACTOR_COUNT, SCENARIO_COUNT))).astype(np.int64)
    shape = (len(consortium.banks), consortium.counterparty_count)
    scales = (100 * generator.pareto(1.1, (*shape, 1))).clip(max=1e7)
    directions = generator.uniform(-1, 1, (*shape, RISK_FACTOR_COUNT))
    sensitivities = (scales * directions).astype(np.int64)
    inputs: dict[str, BankArrays] = {
        bank: {"counterparty_id": consortium.ids, "sensitivity": sensitivities[index]}
        for index, bank in enumerate(consortium.banks)
    }

    result = consortium.run_job(build_program(consortium.banks, shocks), inputs, consortium.ids)

    shortfalls = result.outputs["expected_shortfall"]
    worst_losses = -np.sort(-sensitivities.sum(axis=0) @ shocks)[:, : len(TAIL_WEIGHTS)]
    np.testing.assert_array_equal(shortfalls, worst_losses @ TAIL_WEIGHTS // TAIL_WEIGHTS.sum())
    print(
        f"Largest expected shortfall: {consortium.ids[shortfalls.argmax()]}, {shortfalls.max():,}"
    )


if __name__ == "__main__":
    run_example()
