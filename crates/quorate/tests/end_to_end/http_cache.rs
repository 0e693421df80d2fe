//! `quorate serve` writes no job data to disk.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use quorate_node::storage::ContentListing;

use crate::command::{build_command, wait_until};
use crate::harness::TestCluster;
use crate::http_server::TestServer;

#[test]
fn the_server_caches_no_list_and_no_seed_on_disk() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.create_generated_job("report", 5000, "");
    let server = TestServer::start_server(&cluster, "bank-01");

    let reply = server.call_api("PUT /v1/jobs/report/input", "counterparty_id,exposure\n");
    reply.expect_success();

    let cache_directory = cluster.get_directory().join("bank-01/cache/quorate");
    for entry in fs::read_dir(cache_directory.join("lists")).unwrap() {
        let path = entry.unwrap().path();
        assert_eq!(path.metadata().unwrap().len(), 0, "{}", path.display());
    }
    assert!(!cache_directory.join("uploads").exists());
}

#[test]
#[ignore = "second tier"]
fn a_restarted_server_keeps_the_seed_of_an_unfinished_upload() {
    const ROW_COUNT: usize = 40_000;
    const INPUT_BYTES: u64 = 8 * ROW_COUNT as u64;
    let cluster = TestCluster::start_cluster("--parties 4 --threshold 1 --latency-ms 1-2");
    let job = cluster.create_generated_job("report", ROW_COUNT, "");
    let body = fs::read_to_string(cluster.get_working_directory().join("report/bank-01.csv"));
    let body = body.unwrap();
    let count_bundles = || {
        let directory = cluster.get_directory().join("bank-02/data");
        let listing = ContentListing::read_directory(&directory).unwrap();
        (listing.iter_blobs().map(|(_, size_bytes)| size_bytes))
            .filter(|size| (INPUT_BYTES..2 * INPUT_BYTES).contains(size))
            .count()
    };
    wait_until("the job is prepared", || {
        cluster.get_metric(2, "prepared_jobs_total") > 0.0
    });
    // The server reads the list from this command's cache, and not over the slow link.
    let arguments = "input check report ../../report/bank-01.csv --config client.toml";
    let mut command = build_command(&cluster.get_directory().join("bank-01"), arguments);
    assert!(command.output().unwrap().status.success());
    // Its own party would take the whole bundle at once, and forward it without the server.
    cluster.kill_banks([1]);
    (cluster.run_quorate("cluster link cluster --party 1 --bandwidth-mbit 1")).expect_success();

    let initial_bytes = cluster.get_metric(2, "received_bytes_total");
    let server = TestServer::start_server(&cluster, "bank-01");
    let mut stream = TcpStream::connect(&server.address).unwrap();
    let request = format!(
        "PUT /v1/jobs/report/input?timeout=10m HTTP/1.1\r\nHost: localhost\r\nAuthorization: {}\r\n\
         Content-Type: text/csv\r\nContent-Length: {}\r\n\r\n{body}",
        server.authorization,
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    wait_until("the upload has started", || {
        cluster.get_metric(2, "received_bytes_total") - initial_bytes > INPUT_BYTES as f64 / 4.0
    });
    cluster.kill_banks([3, 4]);
    wait_until("one party stores the bundle", || count_bundles() == 1);
    drop(server);

    cluster.start_banks([3, 4]);
    let server = TestServer::start_server(&cluster, "bank-01");
    (server.call_api("PUT /v1/jobs/report/input", &body)).expect_success();
    assert_eq!(count_bundles(), 1, "the upload restarts");
    job.submit_inputs(2..=4).verify_complete_result();
}
