//! Parties that run out of disk space, file descriptors or room in their log pipe.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use quorate_client::NetworkClient;
use quorate_node::NodeConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::command::{get_executable, run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};

/// Restarts the party of `bank` with at most `file_count` open files. It ends with its `stdin`.
fn restart_party(cluster: &TestCluster, bank: usize, file_count: usize, stderr: Stdio) -> Child {
    cluster.kill_banks([bank]);
    let script = r#"ulimit -n "$0" && exec "$1" party run --exit-on-stdin-close --config "$2""#;
    let party = Command::new("sh")
        .args(["-c", script, &file_count.to_string()])
        .args([
            get_executable(),
            &cluster.get_party_config_path(to_party(bank)),
        ])
        .stdin(Stdio::piped())
        .stderr(stderr)
        .spawn()
        .unwrap();
    wait_until("the party listens", || {
        cluster.fetch_metrics(to_party(bank)).is_ok()
    });
    (cluster.run_as(RISK_DESK, "cluster status --wait --min-slack 1")).expect_success();
    party
}

fn fetch_status(cluster: &TestCluster) -> Value {
    serde_json::from_str(&cluster.run_as(RISK_DESK, "cluster status --json").stdout).unwrap()
}

fn read_party_config(cluster: &TestCluster, bank: usize) -> NodeConfig {
    let path = cluster.get_party_config_path(to_party(bank));
    toml::from_str(&std::fs::read_to_string(path).unwrap()).unwrap()
}

#[test]
fn a_party_that_is_cut_off_fails_its_readiness_check() {
    let cluster = TestCluster::start_cluster("--parties 4 --latency-ms 0");
    let address = read_party_config(&cluster, 4).metrics_address.unwrap();
    let config = ureq::Agent::config_builder().proxy(None);
    let agent = config.http_status_as_error(false).build().new_agent();
    for (change, expected_status) in [("--heal", 200), ("--cut", 503), ("--heal", 200)] {
        (cluster.run_quorate(&format!("cluster link cluster --party 4 {change}"))).expect_success();
        wait_until(&format!("/readyz answers {expected_status}"), || {
            let response = agent.get(format!("http://{address}/readyz")).call();
            response.unwrap().status() == expected_status
        });
    }
}

#[test]
#[ignore = "second tier"]
fn a_party_whose_log_is_not_read_runs_jobs_and_stops() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut party = restart_party(&cluster, 1, 256, OwnedFd::from(writer).into());
    cluster.kill_banks([4]);
    let job = cluster.create_generated_job("report", 300, "");
    job.submit_all_inputs().verify_complete_result();
    kill_process(Pid::from_child(&party), Signal::TERM).unwrap();
    wait_until("the party stops", || party.try_wait().unwrap().is_some());
    assert!(party.wait().unwrap().success());
}

#[test]
#[ignore = "second tier"]
fn more_banks_than_descriptors_only_wait() {
    let cluster = TestCluster::start_cluster("--parties 4 --banks 60 --latency-ms 20");
    let parties = [1, 2, 3, 4].map(|bank| restart_party(&cluster, bank, 96, Stdio::null()));
    let job = cluster.create_generated_job("report", 300, "");
    // Each party has descriptors for 48 clients.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connect_client = |bank| {
        let path = cluster.get_client_config_path(cluster.get_member(bank));
        runtime.block_on(async { NetworkClient::connect_from_file(&path).unwrap() })
    };
    let clients = Vec::from_iter(cluster.get_banks().iter().map(connect_client));
    wait_until("a client times out without a descriptor", || {
        let outcome = cluster.run_as(RISK_DESK, "job list --timeout 3s");
        assert!(matches!(outcome.exit_status, Some(0 | 3)), "{outcome:?}");
        outcome.exit_status == Some(3)
    });
    drop((clients, runtime));
    job.submit_all_inputs().verify_complete_result();
    for mut party in parties {
        assert!(party.wait().unwrap().success());
    }
}

#[test]
#[ignore = "second tier"]
fn overlapping_jobs_with_more_submissions_than_descriptors_finish() {
    let cluster = TestCluster::start_cluster("--parties 4 --banks 30 --latency-ms 20");
    let parties = [1, 2, 3, 4].map(|bank| restart_party(&cluster, bank, 96, Stdio::null()));
    let jobs = ["a", "b", "c", "d", "e", "f"].map(|id| cluster.create_generated_job(id, 300, ""));
    run_concurrently(&jobs, |job| {
        job.submit_all_inputs().verify_complete_result()
    });
    for mut party in parties {
        assert!(party.wait().unwrap().success());
    }
}

#[test]
fn idle_connections_leave_file_descriptors_for_jobs_and_for_a_scraper() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let mut party = restart_party(&cluster, 1, 100, Stdio::null());
    let config = read_party_config(&cluster, 1);
    let open_connections =
        |address| Vec::from_iter((0..110).map(|_| TcpStream::connect(address).unwrap()));
    let _metrics_connections = open_connections(config.metrics_address.unwrap());
    let party_connections = open_connections(config.listen_address);
    let job = cluster.create_generated_job("report", 300, "");
    job.submit_inputs(2..=4);
    assert_eq!(cluster.get_metric(1, "is_ready"), 1.0);
    drop(party_connections);
    cluster.kill_banks([4]);
    job.submit_inputs([1]).verify_complete_result();
    assert_eq!(cluster.get_metric(1, "failed_writes_total"), 0.0);
    party.wait().unwrap();
}

#[test]
fn parties_with_full_disks_are_neither_ready_nor_safe_to_stop() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.kill_banks(1..=4);
    for party in cluster.get_parties().iter() {
        let fill_disk = |config: &mut NodeConfig| config.storage.reserve_bytes = 1 << 62;
        cluster.change_party_config(party, fill_disk).unwrap();
    }
    cluster.start_banks(1..=4);
    (1..=4).for_each(|bank| cluster.wait_until_recovered(bank));
    let status = fetch_status(&cluster);
    assert_eq!(status["ready_count"], 0);
    for party in status["parties"].as_array().unwrap() {
        assert_eq!(party["is_safe_to_stop"], false);
    }
    let outcome = cluster.run_as("bank-01", "cluster status --safe-to-stop");
    assert_eq!(outcome.exit_status, Some(3));
    assert!(outcome.stdout.contains("the disk is full"), "{outcome:?}");
}

#[test]
#[ignore = "second tier"]
fn the_slack_below_quorum_is_the_number_of_parties_that_must_return() {
    let cluster = TestCluster::start_cluster("--parties 4");
    // Restarted parties cannot sync without a quorum.
    for restarted_banks in [vec![], vec![1, 2]] {
        cluster.kill_banks([3, 4].into_iter().chain(restarted_banks.clone()));
        cluster.start_banks(restarted_banks);
        wait_until("the status counts the running parties", || {
            let summary = "2 of 4 parties are available; the quorum is 3 and the slack is -1";
            cluster
                .run_as(RISK_DESK, "cluster status")
                .stdout
                .contains(summary)
        });
    }
}
