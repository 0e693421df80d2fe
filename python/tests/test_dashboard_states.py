"""The dashboard shows nothing that the API contradicts."""

import concurrent.futures
import re
from datetime import UTC, datetime, timedelta

import pytest
from dashboard_page import get_detail, get_own_input, open_job, sign_in
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster
from playwright.sync_api import expect

import quorate

JOB_LIST_URL = re.compile(r"/v1/jobs\?")
RESULT_URL = re.compile(r"/result\?")
REPORTS = [{"name": f"top-{count}", "top": count} for count in range(1, 7)]
AMOUNTS = {"A": 2, "B": 1}


def submit_inputs(banks, job_id, amounts=AMOUNTS):
    for bank in banks:
        bank.submit_exposures(job_id, amounts)


def create_series(desk, series, **options):
    options = {"start_at": datetime.now(UTC), **options}
    desk.create_report(series, list(AMOUNTS), every="1day", deadline="1h", **options)


def override_status(page, job_id, fields):
    """Replaces the job's fields in every status with the content that `fields` then has."""

    def change_status(job):
        return job | fields if job["id"] == job_id else job

    def change_response(route):
        response = route.fetch()
        body = response.json()
        if response.ok:
            body = list(map(change_status, body)) if isinstance(body, list) else change_status(body)
        route.fulfill(status=response.status, json=body)

    page.route(re.compile(r"/v1/jobs(/[^/?]+)?\?"), change_response)


@pytest.mark.parametrize("width", [700, 1024, 1100, 1152])
def test_totals_are_whole_beside_long_names(page, cluster, clients, width):
    desk, *banks = clients
    job_id, counterparty_id = f"wide-{width}", "W" * 20
    names = {counterparty_id: "Westminster Mortgage and Warehouse Holdings Ltd"}
    desk.create_report(job_id, names)
    submit_inputs(banks, job_id, {counterparty_id: "3123456789.01"})
    page.set_viewport_size({"width": width, "height": 900})
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, job_id)
        total = page.locator("#report tbody td").last
        expect(total).to_have_text("12,493,827,156.04")
        cell, area = total.bounding_box(), page.locator("#report .scroll").bounding_box()
        assert cell["x"] + cell["width"] <= area["x"] + area["width"] + 1


def test_a_lost_input_is_not_shown_as_saved(page, cluster, clients):
    desk, first_bank, *_ = clients
    desk.create_report("lost", list(AMOUNTS))
    submit_inputs([first_bank], "lost")
    override_status(page, "lost", {"lost_banks": ["bank-01"]})
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "lost")
        expect(get_own_input(page, "lost")).to_have_text("lost; submit it again with --replace")
        expect(get_detail(page, "Lost inputs")).to_have_text("bank-01")
        page.unroute_all(behavior="ignoreErrors")


def test_a_refused_input_is_shown_until_another_is_saved(page, cluster, clients):
    desk, first_bank, *_ = clients
    desk.create_report("refused", list(AMOUNTS))
    assert desk.get_status("refused")["refused_banks"] == []
    override_status(page, "refused", {"refused_banks": ["bank-01"]})
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "refused")
        expect(get_own_input(page, "refused")).to_contain_text("ranges are not proven")
        submit_inputs([first_bank], "refused")
        expect(get_own_input(page, "refused")).to_have_text("saved")
        expect(get_detail(page, "Uploads refused for their ranges")).to_have_text("bank-01")
        page.unroute_all(behavior="ignoreErrors")


def test_an_unavailable_input_is_not_shown_as_saved(page, cluster, clients):
    desk, first_bank, *_ = clients
    desk.create_report("unavailable", list(AMOUNTS))
    submit_inputs([first_bank], "unavailable")
    override_status(page, "unavailable", {"unavailable_banks": ["bank-01"]})
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "unavailable")
        expect(get_own_input(page, "unavailable")).to_contain_text("too few responsive parties")
        expect(get_detail(page, "Unavailable inputs")).to_have_text("bank-01")
        page.unroute_all(behavior="ignoreErrors")


def test_the_specification_of_an_open_job_is_read_again(page, cluster, clients):
    def answer_before_amendment(route):
        specification = route.fetch().json()
        specification["job"]["recipients"] = ["bank-02"]
        specification["report"]["rounding_unit"] = "0.01"
        route.fulfill(json=specification)

    desk, *banks = clients
    create_series(desk, "rounded", round_to=100)
    page.route(re.compile("/specification"), answer_before_amendment)
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "rounded@1")
        expect(get_detail(page, "Recipients")).to_have_text("bank-02")
        page.unroute_all(behavior="wait")
        expect(get_detail(page, "Recipients")).to_have_text(RISK_DESK)
        submit_inputs(banks, "rounded@1")
        expect(page.locator("#report tbody td").last).to_have_text("0.00")
        expect(page.locator("#qualifiers")).to_contain_text("multiples of 100.00")


def test_the_chosen_report_of_a_set_survives_a_reload(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("reloaded", list(AMOUNTS), reports=REPORTS[:2])
    submit_inputs(banks, "reloaded")
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "reloaded")
        page.select_option("#report-name", "top-2")
        expect(page.locator("#report tbody tr")).to_have_count(2)
        page.reload()
        expect(page.locator("#report tbody tr").first).to_be_visible()
        assert page.input_value("#report-name") == "top-2"
        expect(page.locator("#report tbody tr")).to_have_count(2)


def test_only_the_suppliers_of_a_program_are_awaited(page, cluster, clients):
    desk, *banks = clients
    builder = quorate.ProgramBuilder(cluster.banks)
    left, right = (
        builder.declare_input(name, minimum=0, maximum=9, bank=bank)
        for name, bank in [("left", "bank-01"), ("right", "bank-02")]
    )
    builder.declare_output("sum", left + right, RISK_DESK)
    program = builder.build_program()
    desk.create_program_job("pair", program)
    desk.create_report("all-banks", list(AMOUNTS))
    with cluster.start_server("bank-04") as server:
        open_job(page, server, "pair")
        expect(get_detail(page, "Waiting for")).to_have_text("bank-01, bank-02")
        expect(get_own_input(page, "all-banks")).to_have_text("not saved yet")
        expect(get_own_input(page, "pair")).to_have_count(0)
        for name, bank in zip(["left", "right"], banks, strict=False):
            bank.submit_arrays("pair", {name: 1}, approved_program=program)
        expect(page.locator("#details h2")).to_have_text("pairfinished")
        expect(get_detail(page, "Absent")).to_have_count(0)


def test_cancelled_and_future_occurrences_await_no_input(page, cluster, clients):
    desk, first_bank, *_ = clients
    create_series(desk, "stopped")
    submit_inputs([first_bank], "stopped@1")
    desk.cancel_job("stopped@1")
    create_series(desk, "future", start_at=datetime.now(UTC) + timedelta(hours=2))
    with cluster.start_server("bank-01") as server:
        open_job(page, server, "stopped@1")
        expect(get_own_input(page, "stopped@1")).to_have_text("cancelled")
        expect(get_own_input(page, "future@1")).to_have_text("not open yet")
        expect(page.locator("#details .badge.neutral")).to_have_text("cancelled")
        expect(get_detail(page, "Absent")).to_have_count(0)


def test_a_report_of_a_set_is_loaded_again_when_the_set_finishes(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("resumed", list(AMOUNTS), reports=REPORTS[:2])
    submit_inputs(banks, "resumed")
    fields = {"state": "running"}
    override_status(page, "resumed", fields)
    error = {"code": "unfinished", "message": "job resumed has not finished"}
    page.route(RESULT_URL, lambda route: route.fulfill(status=409, json=error))
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "resumed")
        expect(page.locator("#report")).to_contain_text("has not finished")
        page.unroute(RESULT_URL)
        fields.clear()
        expect(page.locator("#report tbody td")).to_have_text(["1", "", "A", "8.00"])
        page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("options", [{}, {"reports": REPORTS[:1]}], ids=["single", "set"])
def test_an_overflowed_report_causes_the_requests_of_any_other(page, cluster, clients, options):
    def answer_with_overflow(route):
        result_urls.append(route.request.url)
        error = {"code": "job_failed", "message": "a total has overflowed"}
        route.fulfill(status=409, json=error)

    desk, *banks = clients
    series, result_urls = f"overflowed-{len(options)}", []
    create_series(desk, series, **options)
    submit_inputs(banks, f"{series}@1")
    page.route(RESULT_URL, answer_with_overflow)
    with cluster.start_server(RISK_DESK) as server:
        with page.expect_response(re.compile(r"%401/changes\?")) as changes:
            open_job(page, server, f"{series}@1")
        assert changes.value.ok
        expect(page.locator("#report")).to_contain_text("a total has overflowed")
        for _ in range(2):
            page.wait_for_event("response", lambda response: JOB_LIST_URL.search(response.url))
        page.unroute_all(behavior="ignoreErrors")
    assert len(result_urls) == 1


def test_a_request_for_a_report_ends_when_another_is_chosen(page, cluster, clients):
    desk, *banks = clients
    desk.create_report("browsed", list(AMOUNTS), reports=REPORTS)
    submit_inputs(banks, "browsed")
    # No request is answered, as without a quorum. A browser has only six connections per server.
    page.route(RESULT_URL, lambda route: None)
    with cluster.start_server(RISK_DESK) as server:
        with page.expect_request(RESULT_URL):
            open_job(page, server, "browsed")
        for action in (
            lambda: page.select_option("#report-name", "top-2"),
            lambda: page.goto(f"{server.url}#nonexistent"),
        ):
            # The timeout of the request itself is 62 s.
            with page.expect_event("requestfailed", timeout=30_000) as failure:
                action()
            assert RESULT_URL.search(failure.value.url)
        page.unroute_all(behavior="ignoreErrors")


def test_an_open_job_is_listed_behind_a_full_page_of_newer_jobs(page, executable, tmp_path):
    with (
        start_cluster(executable, tmp_path, 4, "--latency-ms=0") as cluster,
        quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as desk,
        concurrent.futures.ThreadPoolExecutor(32) as pool,
        cluster.start_server("bank-01") as server,
    ):

        def create_cancelled_job(index):
            desk.create_report(f"newer-{index}", ["A"])
            desk.cancel_job(f"newer-{index}")

        desk.create_report("oldest", ["A"], deadline="1h")
        list(pool.map(create_cancelled_job, range(1000)))
        sign_in(page, server)
        expect(get_own_input(page, "oldest")).to_have_text("not saved yet")
        page.get_by_label("Search jobs").fill("old")
        expect(page.locator("#jobs a")).to_have_text(["oldest"])

        # The page of older open jobs becomes empty, which without a quorum is a timeout.
        desk.cancel_job("oldest")
        expect(page.locator("#jobs a")).to_have_count(0)
        for party in (3, 4):
            cluster.run_command("cluster", "link", cluster.directory, f"--party={party}", "--cut")
        expect(page.locator("#quorum-error")).to_contain_text("Jobs are paused")
        page.reload()
        page.get_by_label("Search jobs").fill("newer-999")
        expect(page.locator("#jobs a")).to_have_text(["newer-999"])


def test_slow_pages_stay_small_and_still_list_every_job(page, executable, tmp_path):
    job_count = 80
    with (
        start_cluster(executable, tmp_path, 4) as cluster,
        quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as desk,
        cluster.start_server("bank-01") as server,
    ):
        page_sizes = []

        def delay_page(route):
            response = route.fetch()
            page_sizes.append(len(response.json()) if response.ok else 0)
            page.wait_for_timeout(500)
            route.fulfill(response=response)

        desk.create_report("oldest", ["A"], deadline="1h")
        for index in range(1, job_count):
            desk.create_report(f"newer-{index}", ["A"])
            desk.cancel_job(f"newer-{index}")
        page.route(JOB_LIST_URL, delay_page)
        sign_in(page, server)
        expect(page.locator("#jobs tbody tr")).to_have_count(job_count)
        desk.cancel_job("oldest")
        page.get_by_label("Search jobs").fill("oldest")
        expect(page.locator("#jobs tbody tr")).to_contain_text("cancelled")
        page.unroute_all(behavior="ignoreErrors")
        assert max(page_sizes) < job_count / 2


def test_a_slow_page_without_a_quorum_does_not_enlarge_the_next_one(page, cluster, clients):
    clients[0].create_report("paged", ["A"], deadline="1h")
    clients[0].cancel_job("paged")
    limits = []

    def answer_late_without_quorum(route):
        match = re.search(r"\?limit=(\d+)&timeout", route.request.url)
        # An open job of another test would enlarge the next page by one, also from an older slice.
        jobs = [job | {"has_quorum": False, "state": "failed"} for job in route.fetch().json()]
        if match:
            limits.append(int(match[1]))
            page.wait_for_timeout(1000)
        return route.fulfill(json=jobs)

    with cluster.start_server("bank-01") as server:
        page.route(JOB_LIST_URL, answer_late_without_quorum)
        sign_in(page, server)
        while len(limits) < 3:
            page.wait_for_timeout(100)
        page.unroute_all(behavior="ignoreErrors")
    assert limits[:3] == [limits[0]] * 3


def test_a_report_names_the_banks_whose_inputs_are_floored_per_group(page, cluster, ended_series):
    def add_bank(route):
        route.fulfill(json=route.fetch().json() | {"group_floor_banks": ["bank-02"]})

    with cluster.start_server(RISK_DESK) as server:
        page.route(RESULT_URL, add_bank)
        open_job(page, server, ended_series[0])
        expect(page.locator("#job")).to_contain_text("bank-02, which are floored per group")
        page.unroute_all(behavior="ignoreErrors")
