//! The requests that the HTTP API refuses.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use quorate_files::MAX_FILE_BYTES;

use crate::harness::{RISK_DESK, TestCluster};
use crate::http::COUNTERPARTIES;
use crate::http_server::TestServer;

#[test]
fn each_refusal_names_its_cause() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let [desk, bank] =
        [RISK_DESK, "bank-01"].map(|member| TestServer::start_server(&cluster, member));
    let input = "counterparty_id,exposure\n";
    for query in [
        "daily?top=2",
        "open?recipients=risk-desk,bank-02",
        "hourly?every=365d&start_at=2020-02-02T02:02:02Z",
    ] {
        desk.call_api(&format!("PUT /v1/jobs/{query}"), COUNTERPARTIES)
            .expect_success();
    }
    desk.call_api("POST /v1/jobs/hourly@1/cancel", "")
        .expect_success();
    let jobs = bank.call_api("GET /v1/jobs", "").parse_json();
    assert_eq!(jobs.as_array().unwrap().len(), 3);
    for (server, request_line, body, status, code, cause) in [
        (
            &desk,
            "PUT /v1/jobs/daily?top=1",
            COUNTERPARTIES,
            409,
            "conflict",
            "other parameters",
        ),
        (
            &desk,
            "PUT /v1/jobs/new?tpo=1",
            COUNTERPARTIES,
            400,
            "invalid_request",
            "tpo",
        ),
        (
            &desk,
            "PUT /v1/jobs/new?deadline=soon",
            COUNTERPARTIES,
            400,
            "invalid_request",
            "deadline",
        ),
        (
            &desk,
            "PUT /v1/jobs/new?recipients=nobody",
            COUNTERPARTIES,
            422,
            "invalid_input",
            "nobody",
        ),
        (
            &desk,
            "PUT /v1/jobs/new",
            "name\nAcme\n",
            422,
            "invalid_input",
            "no header row",
        ),
        (
            &desk,
            "PUT /v1/jobs/daily/input",
            input,
            403,
            "forbidden",
            "only banks",
        ),
        (
            &desk,
            "GET /v1/jobs/a%20b",
            "",
            400,
            "invalid_request",
            "a b",
        ),
        (
            &desk,
            "GET /v1/jobs/missing",
            "",
            404,
            "not_found",
            "does not exist",
        ),
        (
            &desk,
            "GET /v1/jobs?timeout=2h",
            "",
            400,
            "invalid_request",
            "limit",
        ),
        (
            &desk,
            "GET /v1/jobs/hourly@1/result?wait=true",
            "",
            409,
            "job_failed",
            "cancelled",
        ),
        (
            &bank,
            "PUT /v1/jobs/hourly/input?as_of=2020-01-01T00:00:00Z",
            input,
            422,
            "invalid_input",
            "no job as of",
        ),
        (&desk, "GET /v2/jobs", "", 404, "not_found", "unknown path"),
        (
            &desk,
            "DELETE /v1/jobs/daily",
            "",
            405,
            "method_not_allowed",
            "unknown method",
        ),
        (
            &bank,
            "PUT /v1/jobs/new",
            COUNTERPARTIES,
            403,
            "forbidden",
            "banks cannot create",
        ),
        (
            &bank,
            "PUT /v1/jobs/open/input",
            input,
            403,
            "outside_policy",
            "bank-02",
        ),
        (
            &bank,
            "POST /v1/jobs/open/input/check",
            input,
            403,
            "outside_policy",
            "bank-02",
        ),
        (
            &bank,
            "POST /v1/jobs/daily/cancel",
            "",
            403,
            "forbidden",
            "creator",
        ),
        (
            &bank,
            "GET /v1/jobs/daily/result",
            "",
            403,
            "forbidden",
            "not a recipient",
        ),
    ] {
        server
            .call_api(request_line, body)
            .expect_error(status, code, cause);
    }
}

#[test]
fn every_api_route_needs_the_token_and_the_own_origin() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let desk = TestServer::start_server(&cluster, RISK_DESK);
    let document = desk
        .send_request("GET /openapi.json", &[], b"")
        .parse_json();
    let paths = document["paths"].as_object().unwrap().iter();
    let api_paths: Vec<_> = paths.filter(|(path, _)| path.starts_with("/v1/")).collect();
    assert!(api_paths.len() >= 13);
    for (path, operations) in api_paths {
        for method in operations.as_object().unwrap().keys() {
            let request_line = format!(
                "{} {}",
                method.to_uppercase(),
                path.replace("{id}", "daily")
            );
            let token = ("authorization", &*desk.authorization);
            for (headers, status, code, cause) in [
                (&[][..], 401, "unauthorized", "missing"),
                (
                    &[("authorization", "Bearer other")],
                    401,
                    "unauthorized",
                    "does not match",
                ),
                (
                    &[token, ("host", "other.example")],
                    421,
                    "unknown_host",
                    "other.example",
                ),
                (
                    &[token, ("origin", "https://other.example")],
                    403,
                    "cross_site_request",
                    "origin",
                ),
            ] {
                desk.send_request(&request_line, headers, b"")
                    .expect_error(status, code, cause);
            }
        }
    }
    let page = desk.send_request("GET /", &[], b"").expect_success();
    assert!(
        page.headers["content-security-policy"]
            .to_str()
            .unwrap()
            .contains("default-src 'none'")
    );

    let status_line = desk.declare_body("/v1/jobs/large", &desk.authorization, MAX_FILE_BYTES + 1);
    assert!(status_line.contains("413"), "{status_line}");
    let status_line = desk.declare_body("/v1/jobs/large", "Bearer other", 1000);
    assert!(status_line.contains("401"), "{status_line}");
    // This client reads the response only after it has sent the whole body.
    desk.send_request("PUT /v1/jobs/large", &[], &vec![b'x'; 8 << 20])
        .expect_error(401, "unauthorized", "missing");

    let token_path = cluster.get_directory().join(RISK_DESK).join("api.token");
    std::fs::set_permissions(token_path, Permissions::from_mode(0o644)).unwrap();
    let serve = "serve --config cluster/risk-desk/client.toml --listen";
    cluster
        .run_quorate(&format!("{serve} 127.0.0.1:0"))
        .expect_error(2, "chmod 600");
    cluster
        .run_quorate(&format!("{serve} 0.0.0.0:0"))
        .expect_error(2, "not a loopback address");
}
