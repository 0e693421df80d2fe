//! The HTTP API against real parties.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use quorate_files::MAX_FILE_BYTES;
use serde_json::json;

use crate::command::wait_until;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;
use crate::programs::build_limit_program;

const COUNTERPARTIES: &str = "counterparty_id,name\nA,<b>Acme</b>\nB,=1+1\n=C,Plain\n";

#[test]
fn a_report_runs_through_the_api_and_no_amount_is_logged() {
    let cluster = TestCluster::start("--parties 3");
    let [desk, first, second] =
        [RISK_DESK, "bank-01", "bank-02"].map(|member| TestServer::start(&cluster, member));
    let create = "PUT /v1/jobs/daily?top=3&currency=EUR&as_of=2026-03-31T16:00:00Z";
    let specification = desk.call_api(create, COUNTERPARTIES).parse_json();
    assert_eq!(specification["job"]["currency"], "EUR");
    assert_eq!(specification["job"]["recipients"], json!([RISK_DESK]));
    let same_list = json!([
        {"counterparty_id": "A", "name": "<b>Acme</b>"},
        {"counterparty_id": "B", "name": "=1+1"},
        {"counterparty_id": "=C", "name": "Plain"},
    ]);
    assert_eq!(
        desk.call_api(create, &same_list.to_string()).parse_json(),
        specification
    );
    assert_eq!(
        first
            .call_api("GET /v1/jobs/daily/specification", "")
            .parse_json(),
        specification
    );
    let list = first
        .call_api("GET /v1/jobs/daily/counterparties", "")
        .expect_success();
    assert_eq!(
        list.body,
        "counterparty_id,name\nA,<b>Acme</b>\nB,'=1+1\n'=C,Plain\n"
    );

    let submit = "PUT /v1/jobs/daily/input";
    let malformed = first.call_api(submit, "counterparty_id,exposure\nA,1\nB,7364519.281\n");
    assert_eq!(
        malformed.expect_error(422, "invalid_input", "7364519.281")["line"],
        3
    );
    let unknown = r#"[{"counterparty_id": "Z", "exposure": 1}]"#;
    first
        .call_api(submit, unknown)
        .expect_error(422, "invalid_input", "unknown counterparty_id");
    let export = "Counterparty ID;Exposure\na;7.364.519,28\nb;(2,50)\n";
    let checked = first
        .call_api("POST /v1/jobs/daily/input/check", export)
        .parse_json();
    assert_eq!(
        checked,
        json!({"job_id": "daily", "row_count": 2, "total": "7364516.78"})
    );
    first
        .call_api(submit, "counterparty_id,exposure\n")
        .expect_success();
    first
        .call_api(submit, export)
        .expect_error(409, "conflict", "already submitted");
    let saved = first
        .call_api(&format!("{submit}?replace=true"), export)
        .parse_json();
    let rows = r#"[{"counterparty_id": "=C", "exposure": 0.1}, {"counterparty_id": "B", "exposure": "1"}]"#;
    second.call_api(submit, rows).expect_success();
    desk.call_api("GET /v1/jobs/daily/result", "")
        .expect_error(409, "unfinished", "not finished");
    let status = desk.call_api("GET /v1/jobs/daily", "").parse_json();
    assert_eq!(status["submitted_banks"], json!(["bank-01", "bank-02"]));
    cluster.write_file("input.csv", "counterparty_id,exposure\nA,0.02\n");
    cluster
        .run_as("bank-03", "input submit daily input.csv")
        .expect_success();

    let result = desk
        .call_api("GET /v1/jobs/daily/result?wait=true", "")
        .parse_json();
    let expected_rows = json!([
        {"rank": 1, "counterparty_id": "A", "name": "<b>Acme</b>", "total_exposure": "7364519.30"},
        {"rank": 2, "counterparty_id": "=C", "name": "Plain", "total_exposure": "0.10"},
        {"rank": 3, "counterparty_id": "B", "name": "=1+1", "total_exposure": "-1.50"},
    ]);
    assert_eq!(result["rows"], expected_rows);
    assert_eq!(
        desk.call_api("GET /v1/jobs/daily/result?format=csv", "")
            .body,
        cluster
            .run_as(RISK_DESK, "job result daily --format csv")
            .stdout
    );
    assert_eq!(
        desk.call_api("GET /v1/jobs/daily/result?format=csv&names=true", "")
            .body,
        "rank,counterparty_id,total_exposure,name\n\
         1,A,7364519.30,<b>Acme</b>\n2,'=C,0.10,Plain\n3,B,-1.50,'=1+1\n"
    );
    for document in [&saved["receipt"], &result["certificate"]] {
        cluster.write_file("document.json", &document.to_string());
        cluster
            .run("audit verify document.json --roster cluster/roster.toml")
            .expect_success();
    }

    let metrics = first
        .send_request("GET /metrics", &[], b"")
        .expect_success()
        .body;
    let counter = r#"_count{method="PUT",route="/v1/jobs/{id}/input",status="422"} 2"#;
    assert!(metrics.contains(counter), "{metrics}");
    for server in [desk, first] {
        let token = server.authorization["Bearer ".len()..].to_owned();
        let log = server.stop_server() + &metrics;
        assert!(log.contains("request failed"));
        for secret in ["7364519", "7.364.519", "7364516", &token] {
            assert!(!log.contains(secret), "{secret} is in the log");
        }
    }
}

#[test]
fn a_program_runs_through_the_api_once_the_policy_lists_it() {
    let cluster = TestCluster::start("--parties 3");
    let [desk, bank] = [RISK_DESK, "bank-02"].map(|member| TestServer::start(&cluster, member));
    let (create, program) = ("PUT /v1/jobs/limits/program", build_limit_program(3));
    desk.call_api(create, "{}")
        .expect_error(422, "invalid_input", "format");
    let specification = desk.call_api(create, &program).parse_json();
    let digest = specification["job"]["program_digest"].as_str().unwrap();
    assert_eq!(
        bank.call_api("GET /v1/jobs/limits/program", "").body,
        program
    );

    let submit = "PUT /v1/jobs/limits/arrays";
    let input = "input,value\nexposure,1.50\nexposure,-2\nexposure,10\n";
    bank.call_api(submit, input)
        .expect_error(403, "outside_policy", digest);
    let config_path = cluster.get_client_config_path(to_party(2));
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(
        config_path,
        config.replace("programs = []", &format!("programs = [{digest:?}]")),
    )
    .unwrap();
    bank.stop_server();
    let bank = TestServer::start(&cluster, "bank-02");
    bank.call_api(submit, &input.replace("10", "1001"))
        .expect_error(422, "invalid_input", "line 4");
    bank.call_api(submit, input).expect_success();
    cluster.write_file(
        "bank-01.csv",
        &format!("{input}limit,0\nlimit,0\nlimit,0\n"),
    );
    cluster.write_file("bank-03.csv", input);
    for name in ["bank-01", "bank-03"] {
        cluster
            .run_as(
                name,
                &format!("input submit limits {name}.csv --approve {digest}"),
            )
            .expect_success();
    }

    let result = desk
        .call_api("GET /v1/jobs/limits/outputs?wait=true", "")
        .parse_json();
    assert_eq!(
        result["outputs"],
        json!([{"name": "largest", "shape": [2], "values": ["30.00", "4.50"]}])
    );
    assert_eq!(result["certificate"]["job"]["program_digest"], digest);
    assert_eq!(
        desk.call_api("GET /v1/jobs/limits/outputs?format=csv", "")
            .body,
        cluster
            .run_as(RISK_DESK, "job result limits --format csv")
            .stdout
    );
    desk.call_api("GET /v1/jobs/limits/result", "")
        .expect_error(409, "conflict", "no counterparty list");
}

#[test]
fn each_refusal_names_its_cause() {
    let cluster = TestCluster::start("--parties 3");
    let [desk, bank] = [RISK_DESK, "bank-01"].map(|member| TestServer::start(&cluster, member));
    let input = "counterparty_id,exposure\n";
    for query in [
        "daily?top=2",
        "open?recipients=risk-desk,bank-02",
        "hourly?every=1h",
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
    let cluster = TestCluster::start("--parties 3");
    let desk = TestServer::start(&cluster, RISK_DESK);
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
        .run(&format!("{serve} 127.0.0.1:0"))
        .expect_error(2, "chmod 600");
    cluster
        .run(&format!("{serve} 0.0.0.0:0"))
        .expect_error(2, "not a loopback address");
}

#[test]
fn the_server_reports_a_lost_quorum_and_reconnects() {
    let cluster = TestCluster::start("--parties 3");
    let desk = TestServer::start(&cluster, RISK_DESK);
    let get_readiness = || desk.send_request("GET /readyz", &[], b"").status;
    wait_until("the server is ready", || get_readiness() == 200);
    cluster.kill_banks([2]);
    assert_eq!(get_readiness(), 503);
    desk.send_request("GET /healthz", &[], b"").expect_success();
    let status = desk.call_api("GET /v1/cluster", "").parse_json();
    assert!(status["slack"].as_i64().unwrap() < 0);
    assert_eq!(status["parties"][1]["is_responsive"], false);
    desk.call_api("PUT /v1/jobs/daily?timeout=1s", COUNTERPARTIES)
        .expect_error(504, "timeout", "parties answered");
    cluster.start_banks([2]);
    desk.call_api("PUT /v1/jobs/daily", COUNTERPARTIES)
        .expect_success();
}
