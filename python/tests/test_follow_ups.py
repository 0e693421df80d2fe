"""Jobs on saved inputs, through the client and the dashboard."""

from decimal import Decimal

import pandas as pd
import pytest
from dashboard_page import get_detail, open_job
from local_cluster import RISK_DESK, TIMEOUT_SECONDS
from playwright.sync_api import expect

import quorate

LIST = pd.DataFrame(
    {
        "counterparty_id": ["A", "B", "C", "D"],
        "parent": ["P", 'Q "1"', "P", 'Q "1"'],
        "sector": ["energy", "energy", "retail", "retail"],
    }
)
AMOUNTS = {"A": 1, "B": 2, "C": 3, "D": 4}


def run_source(cluster, desk, job_id, replacements):
    """Ranks the parents. Each bank's policy has the `replacements`."""
    desk.create_report(job_id, LIST, reports=[{"name": "parents", "group_by": "parent"}])
    for name in cluster.banks:
        text = cluster.get_config_path(name).read_text()
        for old, new in replacements.items():
            assert old in text
            text = text.replace(old, new)
        path = cluster.get_config_path(name).with_name("consenting.toml")
        path.write_text(text)
        with quorate.Client(path, timeout=TIMEOUT_SECONDS) as bank:
            bank.submit_exposures(job_id, AMOUNTS)
    desk.get_report(job_id)


def test_reports_and_an_approved_program_share_one_budget(cluster, clients):
    desk, bank, *_ = clients
    builder = quorate.ProgramBuilder(cluster.banks)
    builder.declare_list(10)
    amounts = builder.declare_input("x", minimum=0, maximum=99, decimal_places=2, by_id=True)
    builder.declare_output("sector", amounts.sum(axis=0).sum_groups("sector", 5), RISK_DESK)
    program = builder.build_program()
    policy = {"follow_up_count = 8": "follow_up_count = 2"}
    policy["programs = []"] = f'programs = ["{program.digest}"]'
    run_source(cluster, desk, "asked", policy)

    reports = [{"name": "energy", "where": {"sector": "energy"}}]
    desk.create_follow_up("asked-energy", "asked", reports=reports)
    rows = desk.get_report("asked-energy").rows
    assert [(row.counterparty_id, row.total_exposure) for row in rows] == [("B", 8), ("A", 4)]
    assert desk.get_status("asked-energy")["inputs_from"] == "asked"
    budget = desk.get_follow_up_budget("asked")
    assert (budget["remaining_count"], budget["programs"]) == (1, [program.digest])

    desk.create_follow_up("asked-program", "asked", program)
    assert list(desk.get_outputs("asked-program").outputs["sector"]) == [Decimal(12), Decimal(28)]
    with pytest.raises(quorate.RefusedError, match="max_follow_up_count"):
        desk.create_follow_up("asked-again", "asked", reports=reports)
    with pytest.raises(quorate.InvalidInputError, match="either reports or a program"):
        desk.create_follow_up("asked-again", "asked")
    listed_ids = [follow_up["job"]["id"] for follow_up in bank.list_follow_ups("asked")]
    assert listed_ids == ["asked-program", "asked-energy"]


def test_the_dashboard_shows_the_members_of_a_group(page, cluster, clients):
    run_source(cluster, clients[0], "drilled", {"follow_up_count = 8": "follow_up_count = 2"})
    with cluster.start_server(RISK_DESK) as server:
        open_job(page, server, "drilled")
        budget = page.locator("#follow-up-budget")
        expect(budget).to_contain_text("2 of 2 follow-ups left")
        # The repeated request spends nothing.
        for group, rows in [('Q "1"', ["D", "B"]), ('Q "1"', ["D", "B"]), ("P", ["C", "A"])]:
            page.get_by_role("button", name=f"Members of {group}").click()
            expect(page.locator("#report td.text.muted")).to_have_text(rows)
            expect(page.locator("#jobs tr.selected")).to_contain_text("follows up drilled")
            get_detail(page, "Inputs from").get_by_role("link").click()
        expect(budget).to_contain_text("the budget is spent")
        expect(page.get_by_role("button", name="Members of")).to_have_count(0)
