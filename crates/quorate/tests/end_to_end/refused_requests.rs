//! Requests that must be refused before they have an effect or a status of 200.

use std::time::SystemTime;

use crate::command::run_concurrently;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const LIST: &str = "counterparty_id\nA\n";
const INPUT: &str = "counterparty_id,exposure\nA,1\n";

#[test]
fn a_stream_of_results_refuses_a_non_recipient_with_its_status() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let [desk, bank] =
        [RISK_DESK, "bank-01"].map(|member| TestServer::start_server(&cluster, member));
    desk.call_api("PUT /v1/jobs/daily", LIST).expect_success();
    (bank.call_api("GET /v1/jobs/daily/results", "")).expect_error(403, "forbidden", "recipient");
    (desk.call_api("GET /v1/jobs/daily/results?report=top", "")).expect_error(
        422,
        "invalid_input",
        "not a report set",
    );
}

#[test]
fn the_index_of_a_report_is_no_part_of_a_job_id() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let desk = TestServer::start_server(&cluster, RISK_DESK);
    desk.call_api("PUT /v1/jobs/daily", LIST).expect_success();
    for request in [
        "GET /v1/jobs/daily%2F0?timeout=5s",
        "GET /v1/jobs?after=daily%2F0&timeout=5s",
        "POST /v1/jobs/daily@1/restate?new_id=other%2F0&bank=bank-01&timeout=5s",
    ] {
        desk.call_api(request, "")
            .expect_error(400, "invalid_request", "is invalid");
    }
}

#[test]
fn a_partial_body_is_refused() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let [desk, bank] =
        [RISK_DESK, "bank-01"].map(|member| TestServer::start_server(&cluster, member));
    desk.call_api("PUT /v1/jobs/daily", LIST).expect_success();
    let range = format!("bytes 0-{}/100", INPUT.len() - 1);
    let headers = [
        ("authorization", &*bank.authorization),
        ("content-range", &range),
    ];
    for request in [
        "POST /v1/jobs/daily/input/check",
        "PUT /v1/jobs/daily/input",
    ] {
        let reply = bank.send_request(request, &headers, INPUT.as_bytes());
        reply.expect_error(400, "invalid_request", "Content-Range");
    }
}

#[test]
fn a_multipart_body_is_refused() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let desk = TestServer::start_server(&cluster, RISK_DESK);
    let body = format!(
        "--b7\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\n{}\r\n--b7--\r\n",
        LIST.replace('\n', "\r\n")
    );
    for content_type in [
        "multipart/form-data; boundary=b7",
        "Multipart/Mixed; boundary=b7",
    ] {
        let headers = [
            ("authorization", &*desk.authorization),
            ("content-type", content_type),
        ];
        let reply = desk.send_request("PUT /v1/jobs/daily", &headers, body.as_bytes());
        reply.expect_error(400, "invalid_request", "multipart");
    }
}

#[test]
fn an_empty_file_restates_an_occurrence_only_with_allow_empty() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", LIST);
    cluster.write_file("input.csv", INPUT);
    cluster.write_file("empty.csv", "counterparty_id,exposure\n");
    let start_at = humantime::format_rfc3339_seconds(SystemTime::now());
    let arguments =
        format!("job create daily --counterparties list.csv --every 1day --start-at {start_at}");
    cluster.run_as(RISK_DESK, &arguments).expect_success();
    run_concurrently(1..=4, |bank| {
        let path = cluster.get_client_config_path(to_party(bank));
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(
            path,
            text.replace("window_seconds = 0", "window_seconds = 86400"),
        )
        .unwrap();
        (cluster.run_as(to_party(bank), "input submit daily@1 input.csv")).expect_success();
    });
    for arguments in [
        "job result daily@1 --wait",
        "job restate daily@1 fixed --bank bank-01",
    ] {
        cluster.run_as(RISK_DESK, arguments).expect_success();
    }
    let submit = "input submit fixed empty.csv --restate";
    cluster
        .run_as("bank-01", submit)
        .expect_error(2, "--allow-empty");
    (cluster.run_as("bank-01", &format!("{submit} --allow-empty"))).expect_success();
}
