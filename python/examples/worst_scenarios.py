"""Finds each counterparty's worst of 100 scenarios, from every bank's loss in each of them.

Per counterparty, the risk desk learns the largest combined loss and its scenario.
"""

import numpy as np
from consortium import RISK_DESK, Consortium

import quorate
from quorate.program import BankArrays

SCENARIO_COUNT = 100


def build_program(banks: list[str]) -> quorate.Program:
    """Returns the program. Of scenarios with equal losses, the first is the worst."""
    builder = quorate.ProgramBuilder(banks)
    builder.declare_list(max_row_count=41_000)
    losses = builder.declare_input(
        "loss", SCENARIO_COUNT, minimum=-(10**11), maximum=10**11, by_id=True
    )
    worst_losses, scenarios = quorate.find_top_k(losses.sum(axis=0), 1, axis=1)
    builder.declare_output("worst_loss", worst_losses[:, 0], RISK_DESK)
    builder.declare_output("worst_scenario", scenarios[:, 0], RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__, counterparty_count=40_000)
    generator = np.random.default_rng(5)
    shape = (len(consortium.banks), consortium.counterparty_count)
    exposures = (1e6 * generator.pareto(1.1, (*shape, 1))).clip(max=1e11)
    losses = (exposures * generator.uniform(-0.2, 0.6, (*shape, SCENARIO_COUNT))).astype(np.int64)
    inputs: dict[str, BankArrays] = {
        bank: {"counterparty_id": consortium.ids, "loss": losses[index]}
        for index, bank in enumerate(consortium.banks)
    }

    outputs = consortium.run_job(build_program(consortium.banks), inputs, consortium.ids).outputs

    np.testing.assert_array_equal(outputs["worst_loss"], losses.sum(axis=0).max(axis=1))
    np.testing.assert_array_equal(outputs["worst_scenario"], losses.sum(axis=0).argmax(axis=1))
    print("Most frequent worst scenario:", np.bincount(outputs["worst_scenario"]).argmax())


if __name__ == "__main__":
    run_example()
