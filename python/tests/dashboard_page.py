"""Steps that the tests of the dashboard share."""

from local_cluster import TIMEOUT_SECONDS
from playwright.sync_api import expect

import quorate


def sign_in(page, server):
    page.goto(server.url)
    page.fill("#token", server.token)
    page.get_by_role("button", name="Sign in").click()


def open_job(page, server, job_id):
    sign_in(page, server)
    expect(page.locator("main")).to_be_visible()
    page.goto(f"{server.url}#{job_id}")


def get_own_input(page, job_id):
    link = page.get_by_role("link", name=job_id, exact=True)
    return page.locator("#own-inputs tr", has=link).locator(".badge")


def get_detail(page, label):
    return page.locator("#details dl div", has_text=label).locator("dd")


def submit_restatable_inputs(cluster, job_id, amounts):
    for name in cluster.banks:
        text = cluster.get_config_path(name).read_text()
        path = cluster.get_config_path(name).with_name("restating.toml")
        path.write_text(text.replace("window_seconds = 0", "window_seconds = 86400"))
        with quorate.Client(path, timeout=TIMEOUT_SECONDS) as bank:
            bank.submit_exposures(job_id, amounts)
