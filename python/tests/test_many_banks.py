"""Banks without a party, through Python, HTTP and the dashboard."""

import http.client
from pathlib import Path

from dashboard_page import sign_in
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster
from playwright.sync_api import Page, expect

import quorate

BANKS = [f"bank-{number:02}" for number in range(1, 25)]


def test_banks_without_a_party_submit_and_are_counted_and_searchable(
    page: Page, executable: Path, tmp_path: Path
) -> None:
    with (
        start_cluster(executable, tmp_path, 4, f"--banks={len(BANKS)}") as cluster,
        quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as desk,
        cluster.start_server(BANKS[-1]) as server,
    ):
        desk.create_report("report", ["A", "B"])
        connection = http.client.HTTPConnection(server.url.removeprefix("http://").rstrip("/"))
        headers = {"Authorization": f"Bearer {server.token}"}
        body = "counterparty_id,exposure\nA,100\n"
        connection.request("PUT", "/v1/jobs/report/input", body, headers)
        assert connection.getresponse().status == 200
        connection.close()

        sign_in(page, server)
        expect(page.locator("#roster")).to_contain_text("24 banks · 4 parties")
        expect(page.locator("#own-inputs .badge")).to_have_text("saved")
        page.goto(f"{server.url}#report")
        expect(page.locator("#details")).to_contain_text("23 banks (bank-01, ")
        expect(page.locator("#bank-counts")).to_have_text("23 awaited, 1 saved")
        for query, expected in [("saved", BANKS[-1:]), ("BANK-2", BANKS[19:])]:
            page.fill("#bank-search", query)
            expect(page.locator("#banks td.name")).to_have_text(expected)

        for bank in BANKS[:-1]:
            with quorate.Client(cluster.get_config_path(bank), timeout=TIMEOUT_SECONDS) as client:
                client.submit_exposures("report", {"A": 1})
        report = desk.get_report("report")
        assert list(report.included_banks) == BANKS
        assert report.rows[0].total_exposure == 123
        expect(page.locator("#bank-counts")).to_have_text("24 saved; 5 matches")
