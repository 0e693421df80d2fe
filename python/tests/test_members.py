"""Changes of the members, and how the dashboard shows them."""

import pytest
from dashboard_page import sign_in
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster
from playwright.sync_api import expect

import quorate


def test_a_bank_joins_once_a_quorum_has_approved(page, executable, tmp_path):
    with start_cluster(executable, tmp_path, 4) as cluster, cluster.start_server(RISK_DESK) as web:
        paths = map(cluster.get_config_path, [RISK_DESK, *cluster.banks])
        desk, *banks = (quorate.Client(path, timeout=TIMEOUT_SECONDS) for path in paths)
        with pytest.raises(quorate.InvalidInputError, match="is not a member"):
            desk.propose_roster_change(remove=["nobody"])
        desk.propose_roster_change(remove=[RISK_DESK])
        desk.withdraw_roster_change()
        assert desk.get_roster_status()["pending_changes"] == []

        cluster.run_command("key", "generate", "bank-05", "--bank", "--directory", tmp_path)
        change = desk.propose_roster_change(add=[tmp_path / "bank-05.member.toml"])
        for bank in banks[:2]:
            assert bank.approve_roster_change(change["fingerprint"]) == [change]
        [pending] = desk.get_cluster_status()["roster"]["pending_changes"]
        assert pending["waiting_for"] == ["bank-03", "bank-04"]
        with pytest.raises(quorate.ClusterTimeoutError):
            desk.get_roster_status(wait=True, timeout=0.5)
        sign_in(page, web)
        for text in ["add the bank bank-05", "with and without bank-05", "1 of bank-03, bank-04"]:
            expect(page.locator("#roster-changes")).to_contain_text(text)

        banks[3].approve_roster_change(change["fingerprint"])
        assert desk.get_roster_status(wait=True)["fingerprint"] == change["fingerprint"]
        assert desk.banks == [*cluster.banks, "bank-05"]
        names = [*cluster.banks, RISK_DESK, "bank-05"]
        expect(page.locator("#members td.name")).to_have_text(names)
        expect(page.locator("#roster")).to_contain_text("5 banks · 4 parties")
