//! A stream of results that starts below quorum.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::command::TIMEOUT;
use crate::harness::TestCluster;
use crate::http_server::TestServer;

#[test]
#[ignore = "second tier"]
fn a_stream_that_starts_below_quorum_waits_for_it() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let desk = TestServer::start_server(&cluster, "risk-desk");
    let list = "counterparty_id\nA\n";
    (desk.call_api("PUT /v1/jobs/hourly?every=1h&top=1", list)).expect_success();
    cluster.kill_banks([3, 4]);
    let mut stream = TcpStream::connect(&desk.address).unwrap();
    stream.set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    let headers = format!("Host: localhost\r\nAuthorization: {}", desk.authorization);
    let request_line = "GET /v1/jobs/hourly@3/results?timeout=5s HTTP/1.1";
    write!(stream, "{request_line}\r\n{headers}\r\n\r\n").unwrap();
    let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
    assert_eq!(status_line, "HTTP/1.1 200 OK");
}
