"""Many inputs of one bank, from one manifest."""

from decimal import Decimal

import pytest

import quorate


def test_each_input_of_a_manifest_has_its_own_outcome(clients, tmp_path):
    desk, *banks = clients
    for job_id in ("listed-1", "listed-2"):
        desk.create_report(job_id, ["A", "B"], top=1)
    (tmp_path / "input.csv").write_text("counterparty_id,exposure\nB,1.50\n")
    path = tmp_path / "inputs.toml"
    text = (
        "[[input]]\njob = 'listed-1'\nfile = 'input.csv'\n"
        "[[input]]\njob = 'listed-2'\nfile = 'input.csv'\nscale = 1000\n"
    )
    path.write_text(text)
    for bank in banks[1:]:
        assert [item.job_id for item in bank.submit_manifest(path)] == ["listed-1", "listed-2"]

    path.write_text("[[input]]\njob = 'listed-3'\nfile = 'absent.csv'\n" + text)
    with pytest.raises(quorate.ManifestError, match="1 of 3 inputs") as failure:
        banks[0].submit_manifest(path)
    failed, *saved = failure.value.outcomes
    assert isinstance(failed.error, quorate.InvalidInputError)
    assert [item.receipt["job"]["id"] for item in saved] == ["listed-1", "listed-2"]
    assert desk.get_report("listed-1").rows == [(1, "B", "", Decimal("6.00"))]
    assert desk.get_report("listed-2").rows == [(1, "B", "", Decimal("6000.00"))]
