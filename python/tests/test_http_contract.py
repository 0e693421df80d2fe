"""The server keeps its documented statuses, and its OpenAPI document allows what it accepts."""

import json
import urllib.error
import urllib.request

import pytest
from local_cluster import RISK_DESK

import quorate

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def test_the_routes_of_a_report_answer_409_for_a_program(cluster, clients):
    builder = quorate.ProgramBuilder(cluster.banks)
    builder.declare_list(max_row_count=10)
    amounts = builder.declare_input("x", minimum=0, maximum=9, by_id=True)
    builder.declare_output("y", amounts.sum(axis=0), RISK_DESK)
    clients[0].create_program_job("other-kind", builder.build_program(), counterparties=["A"])
    with cluster.start_server("bank-01") as server:
        headers = {"Authorization": f"Bearer {server.token}"}
        url, body = f"{server.url}v1/jobs/other-kind/input", b"counterparty_id,exposure\nA,1\n"
        with pytest.raises(urllib.error.HTTPError) as failure:
            OPENER.open(urllib.request.Request(url, body, headers, method="PUT"))
        assert failure.value.code == 409
        assert "runs a user's program" in json.load(failure.value)["message"]


def test_the_document_allows_an_empty_amendment_and_a_numeric_exposure(cluster):
    with (
        cluster.start_server(RISK_DESK) as server,
        OPENER.open(f"{server.url}openapi.json") as body,
    ):
        document = json.load(body)
    for path in ("/v1/jobs/{id}/amend", "/v1/jobs/{id}/amend/check"):
        assert not document["paths"][path]["post"]["requestBody"].get("required")
    row = document["components"]["schemas"]["ExposureRow"]
    assert row["properties"]["exposure"]["type"] == ["string", "number"]
    assert "exposure" in row["required"]
