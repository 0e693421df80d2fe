"""The dashboard attributes inputs, corrections and reports to the right banks and jobs."""

import re
from datetime import UTC, datetime, timedelta

import pytest
from dashboard_page import get_detail, get_own_input, open_job, sign_in, submit_restatable_inputs
from local_cluster import RISK_DESK
from playwright.sync_api import expect
from test_dashboard_states import AMOUNTS, REPORTS, create_series, override_status, submit_inputs

ORGANIZATION_URL = re.compile(r"/v1/organization")


def finish_occurrence(clients, series, **options):
    desk, *banks = clients
    create_series(desk, series, **options)
    submit_inputs(banks, f"{series}@1")
    desk.get_report(f"{series}@1", report="top-1" if "reports" in options else None)


def test_a_late_input_is_shown_before_its_occurrence_opens(page, cluster, clients):
    desk, *banks = clients
    options = {"every": "1day", "deadline": "15s", "start_at": datetime.now(UTC), "min_banks": 3}
    desk.create_report("shown-late", list(AMOUNTS), **options)
    submit_inputs(banks[:3], "shown-late@1")
    desk.get_report("shown-late@1")
    with cluster.start_server("bank-04") as server:
        open_job(page, server, "shown-late@1")
        expect(get_own_input(page, "shown-late@1")).to_have_text("missed")
        banks[3].submit_exposures("shown-late", AMOUNTS, carry_if_late=True)
        expect(page.locator("#own-inputs")).to_contain_text("a late input is saved")
        expect(get_detail(page, "Late inputs")).to_have_text("bank-04")
        page.goto(f"{server.url}#shown-late@2")
        expect(page.locator("#details h2")).to_contain_text("shown-late@2")
        expect(get_detail(page, "Late inputs")).to_have_text("bank-04")


def test_an_open_occurrence_waits_for_a_bank_with_a_late_input(page, cluster, clients):
    create_series(clients[0], "shown-awaited")
    fields = {"stale_banks": ["bank-01"], "absent_banks": ["bank-02", "bank-03", "bank-04"]}
    override_status(page, "shown-awaited@1", fields)
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-awaited@1")
        expect(get_detail(page, "Waiting for")).to_have_text(", ".join(cluster.banks))
        page.unroute_all(behavior="ignoreErrors")


def test_the_dots_of_a_job_are_its_own_banks(page, cluster, clients):
    def replace_banks(route):
        route.fulfill(json=route.fetch().json() | {"banks": ["bank-01", "bank-09"]})

    desk, *banks = clients
    desk.create_report("shown-dots", list(AMOUNTS))
    submit_inputs(banks[:2], "shown-dots")
    page.route(ORGANIZATION_URL, replace_banks)
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-dots")
        dots = page.locator("#jobs tr.selected td:nth-child(3) .dot")
        expect(dots).to_have_count(4)
        titles = ["bank-01: member", "bank-02: member", "bank-03: absent", "bank-04: absent"]
        assert [dot.get_attribute("title") for dot in dots.all()] == titles


def test_a_restatement_is_pending_until_it_finishes(page, cluster, clients):
    desk = clients[0]
    create_series(desk, "shown-pending")
    submit_restatable_inputs(cluster, "shown-pending@1", AMOUNTS)
    desk.get_report("shown-pending@1")
    desk.restate_occurrence("shown-pending@1", "pending-fix", bank="bank-01")
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "shown-pending@1")
        expected = "pending-fix, for a correction by bank-01"
        expect(get_detail(page, "Pending restatement")).to_have_text(expected)
        expect(get_detail(page, "Restated by")).to_have_count(0)
        expect(get_own_input(page, "pending-fix")).to_have_text("not saved yet")
    override_status(page, "pending-fix", {"stale_banks": ["bank-02"]})
    with cluster.start_server("bank-02") as server:
        open_job(page, server, "shown-pending@1")
        expect(get_detail(page, "Pending restatement")).to_have_text(expected)
        expect(get_own_input(page, "shown-pending@1")).to_have_text("saved")
        expect(get_own_input(page, "pending-fix")).to_have_count(0)
        page.unroute_all(behavior="ignoreErrors")


def test_a_link_keeps_the_report_of_a_set(page, cluster, clients):
    def add_predecessor(route):
        route.fulfill(json=route.fetch().json() | {"previous_job_id": "shown-linked@1"})

    finish_occurrence(clients, "shown-linked", reports=REPORTS[:2])
    page.route(re.compile(r"/changes\?"), add_predecessor)
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-linked@1/top-2")
        expect(page.locator("#changes h2 a")).to_have_attribute("href", "#shown-linked@1/top-2")
        page.locator("#jobs").get_by_role("link", name="shown-linked@1").click()
        expect(page).to_have_url(f"{server.url}#shown-linked@1/top-2")
        page.unroute_all(behavior="ignoreErrors")


def test_a_job_without_a_set_has_no_named_report(page, cluster, ended_series):
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, f"{ended_series[0]}/breaches")
        expect(page.locator("#report")).to_contain_text("no report named breaches")


@pytest.mark.parametrize("width", [390, 700, 820, 960, 1220])
def test_the_changes_are_readable_below_their_headings(page, cluster, ended_series, width):
    def lengthen_rows(route):
        changes = route.fetch().json()
        amounts = dict.fromkeys(["previous_total_exposure", "difference"], "-3999999999999.00")
        fields = {"name": "Westminster Mortgage Ltd", "cause": "amended_top", **amounts}
        route.fulfill(json=changes | {"rows": [row | fields for row in changes["rows"]]})

    page.route(re.compile(r"/changes\?"), lengthen_rows)
    page.set_viewport_size({"width": width, "height": 900})
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, ended_series[1])
        cells = page.locator("#changes tbody tr").first.locator("td")
        expect(cells).to_have_count(8)
        for heading, cell in zip(page.locator("#changes th").all(), cells.all(), strict=True):
            right_edges = [
                box["x"] + box["width"] for box in (heading.bounding_box(), cell.bounding_box())
            ]
            assert abs(right_edges[0] - right_edges[1]) <= 1
            assert right_edges[1] <= width
            assert cell.evaluate("cell => cell.scrollWidth <= cell.clientWidth")


def test_a_carried_input_has_its_age(page, cluster, ended_series):
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, ended_series[1])
        expect(get_detail(page, "Carried forward")).to_have_text(re.compile(r"bank-04 \(.*\ds old"))


def test_a_series_that_is_cancelled_between_occurrences_is_shown_as_ended(page, cluster, clients):
    finish_occurrence(clients, "shown-paused")
    clients[0].cancel_job("shown-paused")
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.get_by_label("Search jobs").fill("shown-paused")
        page.locator("#jobs").get_by_role("link", name="shown-paused@1").wait_for()
        assert "ended" in page.locator("#jobs").inner_text()


def test_an_input_to_a_closed_job_is_shown_after_a_reload(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("shown-closed", list(AMOUNTS))
    submit_inputs(banks, "shown-closed")
    desk.get_report("shown-closed")
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "shown-closed")
        expect(get_own_input(page, "shown-closed")).to_have_text("saved")
        expect(get_detail(page, "Submitted by")).to_have_text(", ".join(cluster.banks))


def test_the_chart_of_a_report_by_utilization_names_its_values(page, cluster, clients, tmp_path):
    desk, *banks = clients
    path = tmp_path / "limits.csv"
    path.write_text("counterparty_id,limit\nA,4\nB,1\n")
    reports = [{"name": "used", "above": "limit", "rank_by": "utilization"}]
    desk.create_report("shown-charted", path, reports=reports)
    submit_inputs(banks, "shown-charted")
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-charted")
        expect(page.locator(".chart")).to_contain_text("Total exposure")


def test_a_cancelled_set_has_no_reports(page, cluster, clients):
    clients[0].create_report("shown-withdrawn", list(AMOUNTS), reports=REPORTS[:2])
    clients[0].cancel_job("shown-withdrawn")
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-withdrawn")
        expect(get_detail(page, "Creator")).to_have_text(RISK_DESK)
        expect(page.locator("#report")).to_be_empty()


def test_a_brief_failure_keeps_the_token(page, cluster):
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        expect(page.locator("main")).to_be_visible()
        page.route(ORGANIZATION_URL, lambda route: route.fulfill(status=503, json={}))
        page.reload()
        expect(page.locator("#sign-in-error")).to_contain_text("503")
        page.unroute_all(behavior="wait")
        expect(page.locator("main")).to_be_visible()


def test_a_token_with_other_characters_is_invalid(page, cluster):
    with cluster.start_server(RISK_DESK) as server:
        page.goto(server.url)
        page.fill("#token", "токен")
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#sign-in-error")).to_contain_text("only ASCII")


def test_an_export_keeps_the_focus(page, cluster, ended_series):
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, ended_series[0])
        routes = []
        page.route(re.compile("format=csv"), lambda route: routes.append(route))
        with page.expect_request(re.compile("format=csv")):
            page.locator("#export").press("Enter")
        page.evaluate(
            "new Promise((end) => requestAnimationFrame(() => requestAnimationFrame(end)))"
        )
        routes[0].continue_()
        expect(page.locator("#export")).to_have_text("Export CSV")
        expect(page.locator("#export")).to_be_focused()


def test_a_stale_input_that_lacks_rows_beyond_the_top_is_named(page, cluster, clients):
    def add_stale_input(route):
        stale_input = {"bank": "bank-02", "saved_at": "2027-01-06T17:00:00Z", "age_seconds": 60}
        fields = {
            "stale_banks": ["bank-02"],
            "stale_inputs": [stale_input | {"missing_row_count": 2}],
        }
        route.fulfill(json=route.fetch().json() | fields)

    finish_occurrence(clients, "shown-lacking")
    page.route(re.compile(r"/result\?"), add_stale_input)
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-lacking@1")
        expect(page.locator("#qualifiers")).to_contain_text("bank-02 lacks 2 of all rows")
        page.unroute_all(behavior="ignoreErrors")


def test_a_job_without_a_decided_end_time_has_no_job_time(page, cluster, clients):
    finish_occurrence(clients, "shown-undecided")
    override_status(page, "shown-undecided@1", {"finished_at": None})
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shown-undecided@1")
        row = page.locator("#jobs tr.selected")
        expect(row).to_contain_text("finished")
        expect(row).not_to_contain_text("NaN")
        page.unroute_all(behavior="ignoreErrors")


def test_an_open_job_is_open_on_a_computer_with_a_slow_clock(page, cluster, clients):
    clients[0].create_report("slow-clock", list(AMOUNTS))
    page.clock.install(time=datetime.now(UTC) - timedelta(hours=1))
    with cluster.start_server("bank-04") as server:
        open_job(page, server, "slow-clock")
        expect(get_own_input(page, "slow-clock")).to_have_text("not saved yet")


def test_a_missed_occurrence_is_shown_while_the_next_one_is_open(page, cluster, clients):
    desk = clients[0]
    desk.create_report("adjacent", list(AMOUNTS), every="4s", start_at=datetime.now(UTC))
    with cluster.start_server("bank-04") as server:
        open_job(page, server, "adjacent@1")
        rows = page.locator("#own-inputs tr", has_text="adjacent@")
        expect(rows.filter(has_text="missed")).to_have_count(1)
    desk.cancel_job("adjacent")


def test_a_link_leads_to_a_set_in_which_another_report_has_failed(page, cluster, clients):
    desk, *banks = clients
    for job_id in ["older-set", "newer-set"]:
        desk.create_report(job_id, list(AMOUNTS), reports=REPORTS[:2])
        submit_inputs(banks, job_id)
        desk.get_report(job_id, report="top-1")
    override_status(page, "newer-set", {"state": "failed", "failure": "top-2 has failed"})
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        expect(page.locator("#details h2")).to_contain_text("newer-set")
        page.unroute_all(behavior="ignoreErrors")


def test_a_missing_quorum_of_the_old_parties_is_shown(page, cluster):
    def add_missing_parties(route):
        route.fulfill(json=route.fetch().json() | {"missing_old_party_count": 2})

    page.route(re.compile(r"/v1/cluster\?"), add_missing_parties)
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        expect(page.locator("#quorum-error")).to_contain_text("before the last change")
        expect(page.locator("main")).to_contain_text("2 more old parties")
        expect(page.locator("main")).not_to_contain_text("Jobs can run")
        page.unroute_all(behavior="ignoreErrors")
