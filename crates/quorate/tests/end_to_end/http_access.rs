//! A request takes effect only with a valid token, and after its line in the access log.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use crate::command::{TIMEOUT, build_command, wait_until};
use crate::harness::{RISK_DESK, TestCluster};
use crate::http_server::TestServer;
use crate::http_tokens::{INPUT, LIST, create_token, format_command};

#[test]
fn a_token_that_is_revoked_before_its_body_arrives_submits_nothing() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", LIST);
    (cluster.run_as(RISK_DESK, "job create daily --counterparties list.csv")).expect_success();
    let authorization = create_token(&cluster, "bank-01", "batch", "submitter");
    let server = TestServer::start_server(&cluster, "bank-01");

    let mut stream = TcpStream::connect(&server.address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let head = format!(
        "PUT /v1/jobs/daily/input?timeout={TIMEOUT:?} HTTP/1.1\r\nHost: localhost\r\n\
         Authorization: {authorization}\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        INPUT.len()
    );
    stream.write_all(head.as_bytes()).unwrap();
    let lines = BufReader::new(stream.try_clone().unwrap()).lines();
    let mut status_lines = (lines.map(Result::unwrap)).filter(|line| line.starts_with("HTTP/"));
    assert_eq!(status_lines.next().unwrap(), "HTTP/1.1 100 Continue");
    (cluster.run_quorate(&format_command(&cluster, "bank-01", "revoke batch"))).expect_success();
    stream.write_all(INPUT.as_bytes()).unwrap();
    assert_eq!(status_lines.next().unwrap(), "HTTP/1.1 401 Unauthorized");
    let status = cluster.run_as(RISK_DESK, "job status daily --json");
    assert_eq!(
        status.parse_json()["submitted_banks"],
        serde_json::json!([])
    );
}

#[test]
fn a_token_that_is_revoked_while_its_request_waits_creates_no_token() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let authorization = create_token(&cluster, "bank-01", "former", "administrator");
    let server = TestServer::start_server(&cluster, "bank-01");
    let directory = cluster.get_directory().join("bank-01");
    // The test takes the lock of `token revoke`, and then makes its change.
    let lock = fs::File::open(&directory).unwrap();
    lock.lock().unwrap();
    std::thread::scope(|scope| {
        let request = scope.spawn(|| {
            let headers = [("Authorization", &*authorization)];
            server.send_request("POST /v1/tokens/later?role=administrator", &headers, b"")
        });
        let process_id = format!(" {} ", server.process.id());
        wait_until("the server waits for the lock", || {
            (fs::read_to_string("/proc/locks").unwrap().lines())
                .any(|line| line.contains("->") && line.contains(&process_id))
        });
        fs::write(directory.join("api-tokens.toml"), "").unwrap();
        drop(lock);
        (request.join().unwrap()).expect_error(401, "unauthorized", "revoked");
    });
    let tokens = server.call_api("GET /v1/tokens", "").parse_json();
    assert_eq!(tokens, serde_json::json!([]));
}

#[test]
fn no_log_level_omits_an_access_line_and_no_request_runs_without_one() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let directory = cluster.get_directory().join(RISK_DESK);
    let arguments = "serve --config client.toml --listen 127.0.0.1:0";
    let mut command = build_command(&directory, arguments);
    command.env("QUORATE_LOG", "off").stderr(Stdio::piped());
    let (mut server, mut text) = (TestServer::start_command(command, &directory), [0; 1024]);
    let mut log = server.process.stderr.take().unwrap();
    server.call_api("GET /v1/tokens", "").expect_success();
    rustix::io::ioctl_fionbio(&log, true).unwrap();
    let size_bytes = log.read(&mut text).unwrap();
    assert!(String::from_utf8_lossy(&text[..size_bytes]).contains(r#""message":"access""#));

    drop(log);
    (server.call_api("GET /v1/tokens", "")).expect_error(503, "unavailable", "access log");
    server.call_api("GET /v1/organization", "").expect_success();
}
