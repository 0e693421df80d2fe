//! `quorate serve` writes no job data to disk.

use std::fs;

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
