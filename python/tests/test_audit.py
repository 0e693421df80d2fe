"""The verification of exports, input proofs and the documents of earlier releases."""

import json
import tarfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

import quorate

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_earlier_documents_are_valid_and_do_not_prove_the_roster(
    release: str, tmp_path: Path
) -> None:
    names = ["roster.toml", "finished.certificate.json", "finished.bank-01.receipt-0.json"]
    with tarfile.open(FIXTURE_DIRECTORY / f"{release}-prss.tar.xz") as archive:
        for name in names:
            directory = "ended" if name == "roster.toml" else "ended/audit"
            file = archive.extractfile(f"./{directory}/{name}")
            assert file is not None
            (tmp_path / name).write_bytes(file.read())
    roster_path, *paths = (tmp_path / name for name in names)
    certificate, receipt = quorate.verify_documents(paths, roster_path)
    assert receipt["is_included"]
    for verdict in (certificate, receipt):
        assert (verdict["is_valid"], verdict["proves_roster"]) == (True, False)
        assert "does not prove which roster" in str(verdict["limitation"])


def test_one_path_in_place_of_a_list_is_refused() -> None:
    with pytest.raises(quorate.InvalidInputError, match="must be a list"):
        quorate.verify_documents("certificate.json", "roster.toml")


def test_an_export_and_a_proof_connect_a_file_to_signed_rows(cluster, clients, tmp_path):
    desk, *banks = clients
    since, content = datetime.now(UTC) - timedelta(minutes=1), b"counterparty_id,exposure\nA,2\n"
    desk.create_report("audited", ["A"])
    with pytest.raises(quorate.InvalidInputError, match="CSV file or a workbook"):
        banks[0].submit_exposures("audited", {"A": 2}, with_proof=True)
    proof, *_ = [bank.submit_exposures("audited", content, with_proof=True) for bank in banks]
    desk.get_report("audited")
    path = tmp_path / "export.jsonl"
    summary = desk.export_audit(path, since=since, series="audited")
    assert summary == {"result_count": 1, "no_result_count": 0}
    result = json.loads(path.read_text().splitlines()[1])["statement"]["result"]
    assert result["content"]["rows"][0]["total_exposure"] == "8.00"

    roster_path = cluster.get_config_path("risk-desk").parents[1] / "roster.toml"
    for input_file, is_match in [(content, True), (content.replace(b"2", b"3"), False)]:
        export, verdict = quorate.verify_documents(
            [path, proof], roster_path, input_file=input_file
        )
        assert (export["is_valid"], verdict["is_included"]) == (True, True)
        assert verdict["matches_input"] is is_match
