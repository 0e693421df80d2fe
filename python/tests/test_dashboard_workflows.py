"""The dashboard during restatements, cancellations and submissions, and on small screens."""

import dataclasses
import re
from datetime import UTC, datetime

from dashboard_page import get_detail, get_own_input, open_job, sign_in, submit_restatable_inputs
from local_cluster import RISK_DESK
from playwright.sync_api import expect

import quorate

NAMES = {"W9NG6WMZIYEU8VEDOG48": "Ørsted Wind Power Holding A/S", "B": "Łódź Straße"}
AMOUNTS = {"W9NG6WMZIYEU8VEDOG48": 999_999_999_999, "B": 1}


def create_series(desk, series, counterparties, **options):
    schedule = {"every": "1day", "deadline": "1day", "start_at": datetime.now(UTC)}
    desk.create_report(series, counterparties, **schedule, **options)


def test_a_restatement_and_its_occurrence_link_to_each_other(page, cluster, clients):
    desk, first_bank, *_ = clients
    create_series(desk, "restated-series", NAMES)
    submit_restatable_inputs(cluster, "restated-series", AMOUNTS)
    desk.get_report("restated-series@1")
    desk.restate_occurrence("restated-series@1", "fix", bank="bank-01")
    first_bank.submit_exposures(
        "fix", AMOUNTS | {"W9NG6WMZIYEU8VEDOG48": -(10**12) * 3}, restate=True
    )
    desk.get_report("fix")
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        expect(page.locator("#details h2")).to_contain_text("restated-series@1")
        expect(page.locator("#jobs tr.selected .badge")).to_have_text(["finished", "restated"])
        expect(get_detail(page, "Restated by")).to_have_text("fix, with a correction by bank-01")
        get_detail(page, "Restated by").get_by_role("link").click()
        source = get_detail(page, "Restates")
        expect(source).to_have_text("restated-series@1, with a correction by bank-01")
        expect(page.locator("#changes tbody")).to_contain_text("-3,999,999,999,999.00")

        for width in (640, 390):
            page.set_viewport_size({"width": width, "height": 900})
            is_cut_off = """cell => cell.scrollWidth > cell.clientWidth
                || cell.getBoundingClientRect().right > innerWidth"""
            cells = page.locator("#report td").all()
            assert len(cells) > 8
            assert [cell.inner_text() for cell in cells if cell.evaluate(is_cut_off)] == []


def test_an_ended_series_links_to_its_last_result(page, cluster, clients, ended_series):
    desk, series = clients[0], ended_series[0].split("@")[0]
    with cluster.start_server(RISK_DESK) as server:
        sign_in(page, server)
        page.get_by_label("Search jobs").fill(series)
        row = page.locator("#jobs tr", has=page.locator(".badge.neutral", has_text="ended"))
        row.get_by_role("link").click()
        expect(row).not_to_contain_text("stale")
        finished_ids = (job["id"] for job in desk.list_jobs() if job["state"] == "finished")
        last_id = next(job_id for job_id in finished_ids if job_id.startswith(f"{series}@"))
        expect(get_detail(page, "Last result").get_by_role("link")).to_have_text(last_id)


def test_the_last_bank_sees_that_its_input_is_saved(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("last-input", NAMES, recipients=[RISK_DESK])
    token = quorate.create_token(cluster.get_config_path("bank-04"), "feed", "submitter")
    with cluster.start_server("bank-04") as server:
        open_job(page, dataclasses.replace(server, token=token), "last-input")
        expect(get_own_input(page, "last-input")).to_have_text("not saved yet")
        for bank in banks:
            bank.submit_exposures("last-input", AMOUNTS)
        expect(page.locator("#details .badge")).to_have_text("finished")
        expect(get_own_input(page, "last-input")).to_have_text("saved")


def test_a_report_of_a_set_can_be_linked_searched_and_exported(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("shared", NAMES, reports=[{"name": f"top-{n}", "top": n} for n in (1, 2)])
    for bank in banks:
        bank.submit_exposures("shared", AMOUNTS)
    rows = page.locator("#report tbody tr")
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "shared")
        page.select_option("#report-name", "top-2")
        expect(page).to_have_url(f"{server.url}#shared/top-2")
        page.goto(f"{server.url}#shared/top-3")
        expect(page.locator("#report")).to_contain_text("no report named top-3")
        page.goto(f"{server.url}#shared/top-1")
        expect(rows).to_have_count(1)
        page.goto(f"{server.url}#shared/top-2")
        expect(rows).to_have_count(2)

        for query, name in zip(["orsted", "lodz strasse"], NAMES.values(), strict=True):
            page.get_by_label("Search by name or ID").fill(query)
            expect(rows).to_have_text([re.compile(name)])

        routes = []
        page.route(re.compile("format=csv"), lambda route: routes.append(route))
        with page.expect_request(re.compile("format=csv")):
            page.click("#export")
        expect(page.locator("#export")).to_have_text("Exporting…")
        routes[0].fulfill(status=504, json={"code": "timeout", "message": "2 parties answered"})
        expect(page.locator("#report")).to_contain_text("The export failed: 2 parties answered")
        expect(page.locator("#export")).to_have_text("Export CSV")
        page.unroute_all(behavior="ignoreErrors")
