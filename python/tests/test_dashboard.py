"""The dashboard in a real browser: `chromium` on PATH, or the program in QUORATE_BROWSER."""

import csv
import json
import re
import signal
import urllib.parse
import urllib.request
from datetime import UTC, datetime

import openapi_spec_validator
from dashboard_page import sign_in
from local_cluster import RISK_DESK, run_occurrence, start_cluster
from playwright.sync_api import expect

HTML_NAME = '<img src="icon.svg" onerror="document.title=1"><b>Acme</b>'
FORMULA_NAME = "=SUM(1,2)"


def write_csv(path, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    return path


def create_report(cluster, directory, job_id):
    """Creates a job and returns the file that every bank submits to it."""
    names = [("counterparty_id", "name"), ("A", HTML_NAME), ("B", FORMULA_NAME), ("@C", "")]
    path = write_csv(directory / "counterparties.csv", names)
    cluster.run_as(RISK_DESK, "job", "create", job_id, "--counterparties", path, "--currency=EUR")
    amounts = [("counterparty_id", "exposure"), ("A", "9999999999999.99"), ("B", 5), ("@C", -1000)]
    return write_csv(directory / "input.csv", amounts)


def test_the_risk_desk_sees_the_report_with_names_as_text(page, cluster, tmp_path):
    input_path = create_report(cluster, tmp_path, "dashboard")
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.locator("#jobs").get_by_role("link", name="dashboard").click()
        row = page.locator("#jobs tr.selected")
        expect(row).to_contain_text(re.compile("^dashboardcollecting"))
        for bank in cluster.banks:
            cluster.run_as(bank, "input", "submit", "dashboard", input_path)

        cells = ["1", HTML_NAME, "A", "39,999,999,999,999.96"]
        cells += ["2", FORMULA_NAME, "B", "20.00", "3", "", "@C", "-4,000.00"]
        expect(page.locator("#report tbody td")).to_have_text(cells)
        expect(page.locator(".chart bdi")).to_have_text([HTML_NAME, FORMULA_NAME, "@C"])
        expect(page.locator("#report img, #report b")).to_have_count(0)
        widths = [bar.bounding_box()["width"] for bar in page.locator(".chart .bar").all()]
        assert widths[0] > 100 > widths[1]
        expect(page.locator("#details")).to_contain_text("EUR")

        status = json.loads(cluster.run_as(RISK_DESK, "job", "status", "dashboard", "--json"))
        expect(row.locator("td").nth(3)).to_have_text(f"{status['layer']} / {status['layer']}")
        expect(row.locator("td").nth(4)).to_have_text(re.compile("^[34]$"))
        expect(row.locator("td").nth(5)).to_have_text(re.compile(r"^\d+$"))

        with page.expect_download() as download:
            page.get_by_role("button", name="Export CSV").click()
        assert download.value.suggested_filename == "dashboard.csv"
        assert list(csv.reader(download.value.path().read_text().splitlines())) == [
            ["rank", "counterparty_id", "total_exposure", "name"],
            ["1", "A", "39999999999999.96", HTML_NAME],
            ["2", "B", "20.00", f"'{FORMULA_NAME}"],
            ["3", "'@C", "-4000.00", ""],
        ]

    with cluster.start_server("bank-01") as server:
        sign_in(page, server)
        page.locator("#jobs").get_by_role("link", name="dashboard").click()
        expect(page.locator("#report")).to_have_text(
            "bank-01 is not a recipient of this job's result."
        )


def test_the_risk_desk_chooses_a_report_of_a_set(page, cluster, tmp_path):
    reports = "[[report]]\nname = 'top'\ntop = 1\n[[report]]\nname = 'breaches'\nabove = 'limit'\n"
    amounts = [("counterparty_id", "exposure"), ("A", 2), ("B", 1)]
    input_path = write_csv(tmp_path / "input.csv", amounts)
    with cluster.start_server(RISK_DESK) as server:
        request = urllib.request.Request(
            urllib.parse.urljoin(
                server.url, f"/v1/jobs/menu?reports={urllib.parse.quote(reports)}"
            ),
            b"counterparty_id,name,limit\nA,Acme,8\nB,Bolt,3.5\n",
            {"Authorization": f"Bearer {server.token}"},
            method="PUT",
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            assert json.load(response)["report"]["reports"][1]["above"] == "limit"
        for bank in cluster.banks:
            cluster.run_as(bank, "input", "submit", "menu", input_path)
        sign_in(page, server)
        page.get_by_role("link", name="menu").click()
        cells = page.locator("#report tbody td")
        expect(cells).to_have_text(["1", "Acme", "A", "8.00"])
        page.select_option("#report-name", "breaches")
        expect(cells).to_have_text(["1", "Bolt", "B", "4.00", "3.50"])
        expect(page.locator("#qualifiers")).to_contain_text("Only totals above limit")
        with page.expect_download() as download:
            page.get_by_role("button", name="Export CSV").click()
        assert download.value.suggested_filename == "menu-breaches.csv"
        assert "1,B,4.00,3.50,Bolt" in download.value.path().read_text()


def test_a_bank_sees_whether_its_party_may_go_down(page, executable, tmp_path):
    with start_cluster(executable, tmp_path, 4, "--latency-ms=20") as cluster:
        with cluster.start_server("bank-01") as server:
            sign_in(page, server)
            values = page.locator(".card strong")
            expect(values).to_have_text(["Operational", "4 of 4", "1", "Yes"])
            expect(page.locator(".matrix .up")).to_have_count(12)
            assert min(map(float, page.locator(".matrix .up").all_inner_texts())) >= 39

            cluster.run_command("cluster", "link", cluster.directory, "--party=4", "--cut")
            expect(values).to_have_text(["Operational", "3 of 4", "0", "No"])
            expect(page.locator("#parties tbody tr").last).to_contain_text("unresponsive")
            expect(page.locator(".matrix .down")).to_have_count(3)

            cluster.run_command("cluster", "link", cluster.directory, "--party=3", "--cut")
            expect(values.first).to_have_text("No quorum")
            expect(page.locator("#quorum-error")).to_contain_text("Jobs are paused")

        expect(page.locator("#cluster-error")).to_contain_text("the server does not respond")
        expect(values).to_have_count(0)


def test_nothing_is_shown_without_the_token(page, cluster):
    with cluster.start_server(RISK_DESK) as server:
        page.goto(server.url)
        page.fill("#token", "other")
        page.keyboard.press("Enter")
        expect(page.locator("#sign-in-error")).to_contain_text("does not match")
        expect(page.locator("main")).to_be_hidden()
        sign_in(page, server)
        expect(page.locator("#organization")).to_have_text(RISK_DESK)
        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#sign-in")).to_be_visible()
        assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_the_openapi_document_is_valid(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        cluster.start_server(RISK_DESK) as server,
        opener.open(f"{server.url}openapi.json") as body,
    ):
        openapi_spec_validator.validate(json.load(body))


def test_a_status_expires_while_the_server_hangs(page, cluster):
    with cluster.start_server("bank-01") as server:
        sign_in(page, server)
        expect(page.locator("#stop strong")).to_have_text("Yes")
        server.process.send_signal(signal.SIGSTOP)
        try:
            expect(page.locator("#cluster-error")).to_contain_text("The status is unknown")
            expect(page.locator("#stop")).to_have_count(0)
        finally:
            server.process.send_signal(signal.SIGCONT)
        expect(page.locator("#stop strong")).to_have_text("Yes")


def test_a_link_shows_its_own_job_and_a_bank_its_own_input(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("linked", ["A"], every="1day", deadline="1h", start_at=datetime.now(UTC))
    with cluster.start_server("bank-01") as server:
        sign_in(page, server)
        cells = page.locator("#own-inputs tr", has_text="linked@1").locator("td")
        deadline = desk.get_status("linked")["deadline_at"][:19].replace("T", " ")
        expect(cells).to_have_text(["linked@1", "not saved yet", deadline])
        for bank in banks:
            bank.submit_exposures("linked", {"A": 1})
        expect(cells).to_have_text(["linked@1", "saved", deadline])
        page.set_viewport_size({"width": 1280, "height": 400})
        for fragment in ("linked%401", "linked"):
            page.goto(f"{server.url}#{fragment}")
            expect(page.locator("#details h2")).to_have_text("linked@1finished")
            expect(page.locator("#details h2")).to_be_in_viewport()
            page.goto(f"{server.url}#nonexistent")
            expect(page.locator("#details")).to_contain_text("nonexistentThe job cannot be shown")
            expect(page.locator("#report")).to_be_empty()


def test_a_report_is_labelled_and_searchable_and_stays_while_jobs_change(page, cluster, clients):
    desk, *banks = clients

    def run_report(job_id):
        counterparties = "counterparty_id,name,group_id\nA,Acme,\nB,,G\nG,Société,\n".encode()
        desk.create_report(job_id, counterparties, round_to=1000, floor=True, min_holders=2)
        for bank in banks:
            bank.submit_exposures(job_id, {"A": 1000, "B": 260})
        desk.get_report(job_id)

    run_report("read-first")
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        qualifiers = re.compile("1,000.00.*floored.*at least 2 of the banks.*grouped")
        expect(page.locator("#qualifiers")).to_have_text(qualifiers)
        page.get_by_label("Search by name or ID").fill("societe")
        link = page.locator("#jobs").get_by_role("link", name="read-first")
        link.focus()
        run_report("read-second")
        expect(page.locator("#details a")).to_have_text("read-second")
        expect(page.locator("#details h2")).to_have_text("read-firstfinished")
        expect(page.locator("#report tbody td")).to_have_text(["2", "Société", "G", "1,000.00"])
        expect(link).to_be_focused()
        page.get_by_label("Search jobs").fill("READ-S")
        expect(page.locator("#jobs a")).to_have_text(["read-second"])


def test_a_stale_input_is_named_and_does_not_count_as_submitted(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("carried", ["A"], every="3s", start_at=datetime.now(UTC))

    run_occurrence(desk, banks, "carried", {"A": 4})
    job_id = run_occurrence(desk, banks[:3], "carried", {"A": 3})
    desk.cancel_job("carried")
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.locator("#jobs").get_by_role("link", name=job_id, exact=True).click()
        expect(page.locator("#details h2")).to_have_text(f"{job_id}finished")
        expect(page.locator("#jobs tr.selected td").nth(2)).to_have_text("3+1 stale")
        expect(page.locator("#qualifiers")).to_contain_text("carried forward for bank-04")
        with page.expect_download() as download:
            page.get_by_role("button", name="Export CSV").click()
        assert download.value.path().read_text().splitlines() == [
            "rank,counterparty_id,total_exposure,name,absent_banks,stale_banks",
            "1,A,13.00,,,bank-04",
        ]


def test_an_occurrence_shows_its_changes(page, cluster, ended_series):
    first_id, job_id = ended_series
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.locator("#jobs").get_by_role("link", name=job_id, exact=True).click()
        expect(page.locator("#changes h2 small")).to_have_text("1 entry, 1 exit, 1 move")
        cells = ["entry", "Gamma", "C", "\N{EN DASH} → 2", "\N{EN DASH}", "7.00", "\N{EN DASH}"]
        cells += ["exit", "Alpha", "A", "1 → \N{EN DASH}", "12.00", "\N{EN DASH}", "\N{EN DASH}"]
        cells += ["move", "Beta", "B", "2 → 1", "8.00", "17.00", "9.00"]
        expect(page.locator("#changes td")).to_have_text(cells)
        page.locator("#changes").get_by_role("link", name=first_id).click()
        expect(page.locator("#changes")).to_contain_text("no previous report")


def test_breaches_by_utilization_show_their_percentage(page, cluster, clients):
    desk, *banks = clients
    counterparties = b"counterparty_id,limit\nA,300\nB,0.3\nC,0\nD,5\n"
    reports = [{"name": "used", "above": "limit", "rank_by": "utilization"}]
    desk.create_report("utilization", counterparties, reports=reports)
    for bank in banks:
        bank.submit_exposures("utilization", {"A": 100, "B": 2, "C": 1, "D": 1})
    rows = desk.get_report("utilization").rows
    totals = [(row.counterparty_id, row.total_exposure) for row in rows]
    assert totals == [("C", 4), ("B", 8), ("A", 400)]
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.goto(f"{server.url}#utilization")
        expect(page.locator("#qualifiers")).to_contain_text("ranked by utilization")
        percentages = page.locator("#report tbody td:last-child")
        expect(percentages).to_have_text(["∞", "2,666.66%", "133.33%"])
