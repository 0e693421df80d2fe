"""Computes the Herfindahl index of each sector: the sum of its counterparties' squared shares.

The risk desk learns one index per sector, and no total.
"""

import numpy as np
from consortium import RISK_DESK, Consortium

import quorate
from quorate.program import BankArrays

SECTOR_COUNT = 11


def build_program(banks: list[str]) -> quorate.Program:
    """Returns the program. Shares are rounded down, which lowers an index by less than 2e-6."""
    builder = quorate.ProgramBuilder(banks)
    builder.declare_list(max_row_count=50_000)
    exposures = builder.declare_input("exposure", minimum=0, maximum=5 * 10**11, by_id=True)
    totals = exposures.sum(axis=0)
    sector_totals = totals.sum_groups("sector", max_group_count=20)
    shares = quorate.divide(totals, sector_totals.expand_groups(), decimal_places=6, limit=1)
    indices = (shares * shares).sum_groups("sector", max_group_count=20)
    builder.declare_output("herfindahl_index", indices.rescale(4), RISK_DESK)
    return builder.build_program()


def run_example() -> None:
    """Runs the program on generated data, and compares the result with NumPy's."""
    consortium = Consortium(__doc__, counterparty_count=40_000)
    generator = np.random.default_rng(2)
    shape = (len(consortium.banks), consortium.counterparty_count)
    sectors = generator.permutation(consortium.counterparty_count) % SECTOR_COUNT
    exposures = (1e6 * generator.pareto(1.1, shape)).clip(max=5e11).astype(np.int64)
    inputs: dict[str, BankArrays] = {
        bank: {"counterparty_id": consortium.ids, "exposure": exposures[index]}
        for index, bank in enumerate(consortium.banks)
    }
    rows = "".join(map("{},{}\n".format, consortium.ids, sectors))
    list_file = f"counterparty_id,sector\n{rows}".encode()

    result = consortium.run_job(build_program(consortium.banks), inputs, list_file)

    name = "herfindahl_index"
    for sector, index in sorted(zip(map(int, result.ids[name]), result.outputs[name], strict=True)):
        members = exposures.sum(axis=0)[sectors == sector].astype(object)
        shares = members * 10**6 // members.sum()
        np.testing.assert_equal(int(index * 10**4), shares @ shares // 10**8)
        print(f"Herfindahl index of sector {sector}: {index}")


if __name__ == "__main__":
    run_example()
