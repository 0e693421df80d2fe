//! Named tokens, their roles and the access log.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::command::{TIMEOUT, wait_until};
use crate::harness::TestCluster;
use crate::http_server::{Reply, TestServer};

pub const LIST: &str = "counterparty_id,name\nA,Alpha\nB,Beta\n";
pub const INPUT: &str = "counterparty_id,exposure\nA,7364519\n";

pub fn create_token(cluster: &TestCluster, member: &str, name: &str, role: &str) -> String {
    let outcome = cluster.run_quorate(&format_command(
        cluster,
        member,
        &format!("create {name} --role {role}"),
    ));
    format!("Bearer {}", outcome.expect_success().stdout.trim())
}

pub fn format_command(cluster: &TestCluster, member: &str, arguments: &str) -> String {
    let directory = cluster.get_directory().join(member);
    format!(
        "token {arguments} --config {}/client.toml",
        directory.display()
    )
}

fn call_as(server: &TestServer, authorization: &str, request_line: &str, body: &str) -> Reply {
    server.send_request(
        request_line,
        &[("authorization", authorization)],
        body.as_bytes(),
    )
}

/// Returns the operations of the OpenAPI document that the role of `authorization` permits.
fn list_permitted_operations(server: &TestServer, authorization: &str) -> Vec<String> {
    let document = server
        .send_request("GET /openapi.json", &[], b"")
        .parse_json();
    let mut names = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let path = path.replace(['{', '}'], "");
            let request_line = format!("{} {path}?unknown=1", method.to_uppercase());
            if !call_as(server, authorization, &request_line, "")
                .body
                .contains("insufficient_role")
            {
                names.push(operation["operationId"].as_str().unwrap().to_owned());
            }
        }
    }
    names
}

#[test]
fn a_token_has_the_operations_of_its_role_until_it_is_revoked() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let viewer = create_token(&cluster, "risk-desk", "analyst", "viewer");
    let desk = TestServer::start_server(&cluster, "risk-desk");
    let created = desk
        .call_api("POST /v1/tokens/feed?role=submitter", "")
        .parse_json();
    let submitter = format!("Bearer {}", created["token"].as_str().unwrap());
    let administrator = create_token(&cluster, "risk-desk", "operator", "administrator");
    for (arguments, exit_status, cause) in [
        ("create analyst --role administrator", 1, "exists"),
        ("create a/b --role viewer", 2, "must be 1 to 64"),
        ("create b --role reader", 2, "`viewer`"),
        ("revoke owner", 2, "token file"),
        ("revoke analist", 1, "no token is named"),
    ] {
        (cluster.run_quorate(&format_command(&cluster, "risk-desk", arguments)))
            .expect_error(exit_status, cause);
    }

    let [for_viewer, for_submitter] =
        [&viewer, &submitter].map(|token| list_permitted_operations(&desk, token));
    for name in &for_viewer {
        assert!(
            ["get_", "list_", "follow_", "export_"]
                .iter()
                .any(|verb| name.starts_with(verb)),
            "{name}"
        );
    }
    for name in ["get_report", "get_changes", "follow_reports", "get_outputs"].map(str::to_owned) {
        assert!(
            for_viewer.contains(&name) && !for_submitter.contains(&name),
            "{name}"
        );
    }
    assert!(!for_viewer.contains(&"list_tokens".to_owned()));
    let mut writes = Vec::from_iter(
        for_submitter
            .iter()
            .filter(|name| !for_viewer.contains(name)),
    );
    writes.sort();
    assert_eq!(
        writes,
        [
            "check_input",
            "submit_arrays",
            "submit_input",
            "submit_manifest"
        ]
    );

    call_as(
        &desk,
        &administrator,
        "PUT /v1/jobs/hourly?every=1h&top=1",
        LIST,
    )
    .expect_success();
    call_as(&desk, &viewer, "POST /v1/jobs/hourly/cancel", "").expect_error(
        403,
        "insufficient_role",
        "needs the role administrator",
    );

    // Both requests begin before the revocation, and the result exists only after it.
    let former = create_token(&cluster, "risk-desk", "former", "viewer");
    let streams = ["results", "result?wait=true"].map(|path| {
        let mut stream = TcpStream::connect(&desk.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let headers = format!("Host: localhost\r\nConnection: close\r\nAuthorization: {former}");
        write!(
            stream,
            "GET /v1/jobs/hourly/{path} HTTP/1.1\r\n{headers}\r\n\r\n"
        )
        .unwrap();
        BufReader::new(stream)
    });
    let directory = cluster.get_directory().join("risk-desk");
    wait_until("both requests are authorized", || {
        fs::read_to_string(directory.join("serve.log"))
            .unwrap()
            .matches(r#""access","token":"former""#)
            .count()
            == 2
    });
    desk.call_api("POST /v1/tokens/former/revoke", "")
        .expect_success();
    for bank in ["bank-01", "bank-02", "bank-03"] {
        let server = TestServer::start_server(&cluster, bank);
        let token = create_token(&cluster, bank, "feed", "submitter");
        call_as(
            &server,
            &token,
            "PUT /v1/jobs/hourly/input?expect_total=7364519",
            INPUT,
        )
        .expect_success();
        let log = server.stop_server();
        assert!(log.contains("/v1/jobs/hourly/input") && !log.contains("7364519"));
    }
    let result = call_as(&desk, &viewer, "GET /v1/jobs/hourly@1/result?wait=true", "").parse_json();
    assert_eq!(result["rows"][0]["total_exposure"], "22093557.00");
    for (mut stream, expected_status) in streams.into_iter().zip(["200", "401"]) {
        let mut text = String::new();
        stream.read_line(&mut text).unwrap();
        assert!(text.contains(expected_status), "{text}");
        stream.read_to_string(&mut text).unwrap();
        assert!(!text.contains("22093557"), "{text}");
        assert!(text.contains(r#""code":"unauthorized""#), "{text}");
    }

    (cluster.run_quorate(&format_command(&cluster, "risk-desk", "revoke analyst")))
        .expect_success();
    call_as(&desk, &viewer, "GET /v1/organization", "").expect_error(
        401,
        "unauthorized",
        "revoked",
    );
    let tokens = desk.call_api("GET /v1/tokens", "").parse_json();
    let names = Vec::from_iter(
        tokens
            .as_array()
            .unwrap()
            .iter()
            .map(|token| &token["name"]),
    );
    assert_eq!(names, ["feed", "operator"]);
    let log = desk.stop_server();
    let stored = fs::read_to_string(directory.join("api-tokens.toml")).unwrap() + &log;
    assert!(!stored.contains(&administrator["Bearer ".len()..]));
    let accesses = Vec::from_iter(log.lines().map(|line| {
        let line: Value = serde_json::from_str(line).unwrap();
        let fields = line.get("fields").unwrap_or(&line);
        json!(["token", "method", "object", "is_permitted"].map(|name| &fields[name]))
    }));
    for expected in [
        json!(["operator", "PUT", "/v1/jobs/hourly", true]),
        json!(["analyst", "POST", "/v1/jobs/hourly/cancel", false]),
        json!(["analyst", "GET", "/v1/jobs/hourly@1/result", true]),
        json!(["owner", "POST", "/v1/tokens/feed role=submitter", true]),
    ] {
        assert!(accesses.contains(&expected), "{expected}");
    }
}
