"""Computes the Herfindahl index of each sector: the sum of its counterparties' squared shares.

The risk desk learns one index per sector, and no total.
"""

import numpy as np
import numpy.typing as npt
from consortium import RISK_DESK, Consortium

import quorate

SECTOR_COUNT = 11


def build_program(banks: list[str], sectors: npt.NDArray[np.int64]) -> quorate.Program:
    """Returns the program. Shares are rounded down, which lowers an index by less than 2e-6."""
    builder = quorate.ProgramBuilder(banks)
    exposures = builder.declare_input("exposure", len(sectors), minimum=0, maximum=5 * 10**11)
    totals = exposures.sum(axis=0)
    indices = []
    for sector in np.unique(sectors):
        members = totals[sectors == sector]
        shares = quorate.divide(members, members.sum(), decimal_places=6, limit=1)
        indices.append(shares @ shares)
    builder.declare_output("herfindahl_index", quorate.stack(indices).rescale(4), RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__, counterparty_count=40_000)
    generator = np.random.default_rng(2)
    shape = (len(consortium.banks), consortium.counterparty_count)
    sectors = generator.permutation(consortium.counterparty_count) % SECTOR_COUNT
    exposures = (1e6 * generator.pareto(1.1, shape)).clip(max=5e11).astype(np.int64)
    inputs = {bank: {"exposure": exposures[index]} for index, bank in enumerate(consortium.banks)}

    outputs = consortium.run_program(build_program(consortium.banks, sectors), inputs)

    for sector, index in zip(np.unique(sectors), outputs["herfindahl_index"], strict=True):
        members = exposures.sum(axis=0)[sectors == sector].astype(object)
        shares = members * 10**6 // members.sum()
        np.testing.assert_equal(int(index * 10**4), shares @ shares // 10**8)
        print(f"Herfindahl index of sector {sector}: {index}")


if __name__ == "__main__":
    run_example()
