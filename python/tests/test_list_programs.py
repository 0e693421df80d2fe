"""Programs with inputs by ID."""

from datetime import UTC, datetime, timedelta
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest

import quorate

LIST = pd.DataFrame(
    {
        "counterparty_id": [f"C{index}" for index in range(100)],
        "sector": ["energy", "retail"] * 50,
        "limit": 10,
    }
)


def build_program(banks):
    builder = quorate.ProgramBuilder(banks)
    row_count = builder.declare_list(200)
    losses = builder.declare_input("loss", 2, minimum=-99, maximum=99, decimal_places=2, by_id=True)
    totals = losses.sum(axis=(0, 2))
    limits = builder.read_list_column("limit", minimum=0, maximum=99)
    builder.declare_output("excess", totals - limits, "risk-desk")
    builder.declare_output("sector", totals.sum_groups("sector", 5), "risk-desk")
    builder.declare_output("largest", quorate.find_top_k(totals, 2)[1], "risk-desk")
    builder.declare_output("mean", totals.sum() / row_count, "risk-desk")
    return builder.build_program()


def test_every_form_of_an_input_is_aligned_by_id(cluster, clients):
    desk, *banks = clients
    program = build_program(cluster.banks)
    desk.create_program_job("by-id", program, LIST)
    frame = pd.DataFrame({"LEI": ["C7", "c2"], "loss_0": [1.5, 2], "loss_1": [0, 30]})
    banks[0].submit_arrays(
        "by-id",
        frame,
        approved_program=program,
        column={"counterparty_id": "LEI"},
        expect_total={"loss_0": Decimal("3.5"), "loss_1": 30},
    )
    content = b"counterparty_id,loss_1,loss_0\nC7,1,2\n"
    banks[1].submit_arrays("by-id", content, approved_program=program)
    arrays = {"counterparty_id": ["C9", " c7", "C9"], "loss": np.array([[1, 2], [3, 4], [5, 6]])}
    banks[2].submit_arrays("by-id", arrays, approved_program=program)
    unlisted = {"counterparty_id": ["X", *LIST["counterparty_id"]], "loss": np.zeros((101, 2), int)}
    with pytest.raises(quorate.InvalidInputError, match='unknown counterparty_id "X"'):
        banks[3].submit_arrays("by-id", unlisted, approved_program=program)
    with pytest.raises(quorate.InvalidInputError, match="counterparty_id must list the IDs"):
        banks[3].submit_arrays("by-id", {"loss": np.zeros((100, 2))}, approved_program=program)
    with pytest.warns(quorate.SkippedIdsWarning, match="'X'"):
        banks[3].submit_arrays("by-id", unlisted, approved_program=program, skip_unknown=True)

    result = desk.get_outputs("by-id")
    excesses = dict(zip(result.ids["excess"], result.outputs["excess"], strict=True))
    expected = {"C2": 22, "C7": Decimal("1.5"), "C9": 4}
    assert excesses == dict.fromkeys(LIST["counterparty_id"], -10) | expected
    assert result.ids["sector"] == ["energy", "retail"]
    assert result.outputs["sector"].tolist() == [32, Decimal("25.5")]
    assert result.ids["largest"] == ["C2", "C9"]
    assert result.outputs["mean"] == Decimal("0.575")
    assert result.skipping_banks == ["bank-04"]


def test_an_amendment_keeps_the_approved_program(cluster, clients):
    desk, bank, *_ = clients
    program, start_at = build_program(cluster.banks), datetime.now(UTC) + timedelta(days=1)
    with pytest.raises(quorate.InvalidInputError, match="inputs by ID"):
        desk.create_program_job("amended-program", program)
    desk.create_program_job("amended-program", program, LIST, every="1h", start_at=start_at)
    with pytest.raises(quorate.InvalidInputError, match="sector"):
        desk.amend_series("amended-program", ["C1"])
    desk.amend_series("amended-program", LIST[:3])
    assert len(bank.get_counterparties("amended-program")) == 3
    cells = bank.get_list_cells("amended-program")
    assert (cells["sector"], cells["limit"]) == (["energy", "retail", "energy"], ["10"] * 3)
    assert bank.get_program("amended-program").digest == program.digest
    desk.cancel_job("amended-program")


@pytest.mark.parametrize("method", ["lower", "higher", "inverted_cdf"])
def test_a_quantile_follows_the_length_of_the_list(method):
    builder = quorate.ProgramBuilder(["bank-01"])
    builder.declare_list(50)
    amounts = builder.declare_input("amount", minimum=0, maximum=999, bank="bank-01", by_id=True)
    with pytest.raises(quorate.ProgramError, match="not over the list"):
        quorate.compute_quantile(amounts, 0.5)
    with pytest.raises(quorate.ProgramError, match="over the list"):
        amounts[-1]
    with pytest.raises(TypeError, match="depends on the list"):
        len(amounts)
    quantiles = [0, 0.25, 0.5, 0.875, 1]
    result = quorate.compute_quantile(amounts, quantiles, method=method)
    builder.declare_output("quantile", result, "risk-desk")
    program = builder.build_program()
    for count in (1, 2, 8, 9, 50):
        ids, values = [f"C{index}" for index in range(count)], np.arange(count) * 37 % 101
        inputs = {"bank-01": {"counterparty_id": ids, "amount": values}}
        outputs = program.evaluate_outputs(inputs, ids)
        assert (
            outputs["quantile"].tolist() == np.quantile(values, quantiles, method=method).tolist()
        )


@pytest.mark.parametrize("sign", [1, -1])
def test_sums_of_the_largest_amounts_are_exact_up_to_their_limit(sign):
    banks = [f"bank-{number:02}" for number in range(1, 12)]
    builder = quorate.ProgramBuilder(banks)
    builder.declare_list(50_000)
    amounts = builder.declare_input(
        "amount", minimum=-(10**11), maximum=10**11, decimal_places=2, by_id=True
    )
    with pytest.raises(quorate.ProgramError, match="could overflow"):
        amounts.sum(axis=0).sum_groups("sector", 5)
    with pytest.raises(quorate.ProgramError, match="over the list"):
        quorate.sort(amounts)
    sums = amounts.sum(axis=0).sum_groups("sector", 5, limit=5 * 10**13)
    builder.declare_output("sector", sums, "risk-desk")
    values = [sign * Decimal(text) for text in ["90000000000.01", "100000000000"] * 50]
    inputs = {bank: {"counterparty_id": LIST.counterparty_id, "amount": values} for bank in banks}
    outputs = builder.build_program().evaluate_outputs(inputs, LIST)
    assert outputs["sector"].tolist() == [550 * values[0], sign * 5 * 10**13]


@pytest.mark.parametrize(
    "list_file",
    [
        b"counterparty_id,pd\nA,0.000123\nB,0.25\nC,1.5E-05\n",
        b"counterparty_id;pd\nA;0,000123\nB;0,250\nC;0,000015\n",
        pd.DataFrame({"counterparty_id": list("ABC"), "pd": [0.000123, 0.25, 0.000015]}),
    ],
)
def test_a_list_column_has_six_decimal_places(list_file):
    builder = quorate.ProgramBuilder(["bank-01"])
    builder.declare_list(10)
    amounts = builder.declare_input("amount", minimum=0, maximum=99, bank="bank-01", by_id=True)
    rates = builder.read_list_column("pd", minimum=0, maximum=1, decimal_places=6)
    builder.declare_output("loss", amounts * rates, "risk-desk")
    program = builder.build_program()
    inputs = {"bank-01": {"counterparty_id": list("ABC"), "amount": [2, 3, 4]}}
    losses = program.evaluate_outputs(inputs, list_file)["loss"]
    assert list(map(str, losses)) == ["0.000246", "0.750000", "0.000060"]
    with pytest.raises(quorate.InvalidInputError, match="6 decimal places"):
        program.evaluate_outputs(inputs, b"counterparty_id,pd\nA,0.0000001\nB,0\nC,0\n")
