"""The trace of a job, through Python and HTTP."""

import json
import urllib.request

from local_cluster import RISK_DESK


def test_a_trace_has_every_bank_and_party(cluster, clients):
    desk, *banks = clients
    desk.create_report("traced", ["A", "B"])
    for bank in banks:
        bank.submit_exposures("traced", {"A": 2})
    desk.get_report("traced")
    with cluster.start_server(RISK_DESK) as server:
        request = urllib.request.Request(
            f"{server.url.rstrip('/')}/v1/jobs/traced/trace",
            headers={"Authorization": f"Bearer {server.token}"},
        )
        with urllib.request.urlopen(request) as response:
            served = json.load(response)
    for trace in [desk.get_trace("traced"), served]:
        assert [bank["name"] for bank in trace["banks"]] == list(cluster.banks)
        assert trace["phases"][-1]["name"] == "stored"
