"""Skipped IDs and amendments are named by the command line, HTTP, Python and the dashboard."""

import csv
import json
import time
import urllib.request
import warnings
from collections.abc import Iterator

import pytest
from dashboard_page import sign_in
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, LocalCluster, Server, run_occurrence
from playwright.sync_api import Page, expect

import quorate

# The default policy lets a bank skip 1 ID beside these.
IDS = [f"C{index}" for index in range(100)]
LISTED_EXPOSURES = dict.fromkeys(IDS, 1)


@pytest.fixture(scope="module")
def server(cluster: LocalCluster) -> Iterator[Server]:
    with cluster.start_server(RISK_DESK) as running_server:
        yield running_server


def send_request(server: Server, path: str, body: str | None = None) -> str:
    request = urllib.request.Request(
        f"{server.url.rstrip('/')}/v1/jobs/{path}",
        data=None if body is None else body.encode(),
        headers={"Authorization": f"Bearer {server.token}", "Content-Type": "text/csv"},
        method="GET" if body is None else "PUT",
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return str(response.read().decode())


def parse_occurrence(job_id: str) -> int:
    return int(job_id.partition("@")[2])


def select_columns(text: str, *names: str) -> list[tuple[str, ...]]:
    return [tuple(row[name] for name in names) for row in csv.DictReader(text.splitlines())]


@pytest.mark.parametrize("job_id", ["skipped-single", "skipped-set"])
def test_every_interface_names_only_in_the_result_the_banks_that_skipped_ids(
    job_id: str, cluster: LocalCluster, clients: list[quorate.Client], server: Server, page: Page
) -> None:
    desk, *banks = clients
    if job_id == "skipped-set":
        desk.create_report(job_id, IDS, reports=[{"name": "all", "top": 1}])
    else:
        desk.create_report(job_id, IDS, top=1)
    exposures = LISTED_EXPOSURES | {"X": 10**9}
    text = "counterparty_id,exposure\n" + "".join(f"{key},{exposures[key]}\n" for key in exposures)
    path = cluster.directory / f"{job_id}.csv"
    path.write_text(text)
    cluster.run_as("bank-01", "input", "submit", job_id, path, "--skip-unknown")
    assert "skipping_banks" not in banks[1].get_status(job_id)
    with cluster.start_server("bank-02") as bank_server:
        send_request(bank_server, f"{job_id}/input?skip_unknown=true", text)
    with pytest.warns(quorate.SkippedIdsWarning):
        banks[2].submit_exposures(job_id, exposures, skip_unknown=True)
    with warnings.catch_warnings(action="error"):
        banks[3].submit_exposures(job_id, LISTED_EXPOSURES, skip_unknown=True)

    expected = cluster.banks[:3]
    report = desk.get_report(job_id)
    assert (report.skipping_banks, report.possibly_skipping_banks) == (expected, [])
    for text in [
        cluster.run_as(RISK_DESK, "job", "result", job_id, "--format=json"),
        send_request(server, f"{job_id}/result"),
    ]:
        fields = json.loads(text)
        assert fields["skipping_banks"] == expected
        assert not fields.get("possibly_skipping_banks")
    for text in [
        cluster.run_as(RISK_DESK, "job", "result", job_id, "--format=csv"),
        send_request(server, f"{job_id}/result?format=csv&columns=name"),
        desk.export_csv(job_id),
    ]:
        assert select_columns(text, "skipping_banks") == [(" ".join(expected),)]
    names = ", ".join(expected)
    assert f"unlisted IDs: {names}\n" in cluster.run_as(RISK_DESK, "job", "result", job_id)

    sign_in(page, server)
    page.locator("#jobs").get_by_role("link", name=job_id, exact=True).click()
    expect(page.locator("#omissions")).to_be_visible()
    expect(page.locator("#omissions")).to_contain_text(f"omits exposures of {names} to IDs")


def test_every_interface_names_the_amendment_that_changes_a_row(
    cluster: LocalCluster, clients: list[quorate.Client], server: Server, page: Page
) -> None:
    desk, *banks = clients
    desk.create_report("relisted", list("ABCDE"), top=4, every="3s")
    first_id = run_occurrence(desk, banks, "relisted", {"A": 9, "B": 8, "C": 7, "D": 6})
    amended_id = desk.amend_series("relisted", list("BCDEN"), top=2)
    while parse_occurrence(desk.get_status("relisted")["id"]) < parse_occurrence(amended_id):
        time.sleep(0.1)
    job_id = run_occurrence(desk, banks, "relisted", {"N": 20, "E": 10, "C": 7, "D": 6})
    desk.cancel_job("relisted")

    expected = [
        ("N", "added", "amended_list"),
        ("E", "entry", ""),
        ("A", "removed", "amended_list"),
        ("B", "exit", ""),
        ("C", "exit", "amended_other_rows"),
        ("D", "removed", "amended_top"),
    ]
    rows = desk.get_changes(job_id).rows
    assert [(row.counterparty_id, row.change, row.cause or "") for row in rows] == expected
    names = ("counterparty_id", "change", "cause")
    command = (RISK_DESK, "job", "result", "--changes")
    for text in [
        cluster.run_as(*command, job_id, "--format=json"),
        cluster.run_as(*command, first_id, "--format=json", "--follow").splitlines()[-1],
        send_request(server, f"{job_id}/changes"),
    ]:
        objects = json.loads(text)["rows"]
        assert [tuple(row.get(name, "") for name in names) for row in objects] == expected
    for text in [
        cluster.run_as(*command, job_id, "--format=csv"),
        cluster.run_as(*command, first_id, "--format=csv", "--follow"),
        send_request(server, f"{job_id}/changes?format=csv"),
        desk.export_csv(job_id, changes=True),
    ]:
        assert select_columns(text, *names)[-len(expected) :] == expected
    lines = cluster.run_as(*command, job_id).splitlines()
    assert lines[6].split() == ["D", "removed", "4", "24.00", "amended_top"]

    sign_in(page, server)
    page.locator("#jobs").get_by_role("link", name=job_id, exact=True).click()
    summary = "1 entry, 2 exits, 0 moves, 1 added and 2 removed by an amendment"
    expect(page.locator("#changes h2 small")).to_have_text(summary)
    changes = ["entry", "exit", "exit", "added", "removed", "removed"]
    expect(page.locator("#changes td:nth-child(1)")).to_have_text(changes)
    causes = [
        "",
        "",
        "amended rows above",
        "amended list",
        "amended list",
        "amended number of rows",
    ]
    expect(page.locator("#changes td:nth-child(2)")).to_have_text(causes)
