//! Clients of parties that have no descriptor for them.

use quorate_client::NetworkClient;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::command::wait_until;
use crate::harness::TestCluster;

/// A party admits a quarter of this many clients of one member.
const OPEN_FILE_LIMIT: u64 = 256;

#[test]
#[ignore = "second tier"]
fn a_client_of_full_parties_names_the_cause_and_returns_when_they_have_capacity() {
    let cluster = TestCluster::start_cluster("--parties 3");
    let job = cluster.create_generated_job("report", 10, "");
    for bank in 1..=3 {
        let path = (cluster.get_directory()).join(format!("bank-0{bank}/party.pid"));
        let pid = std::fs::read_to_string(path).unwrap().trim().parse();
        let (current, maximum) = (Some(OPEN_FILE_LIMIT), Some(OPEN_FILE_LIMIT));
        let limit = Rlimit { current, maximum };
        prlimit(Pid::from_raw(pid.unwrap()), Resource::Nofile, limit).unwrap();
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let path = cluster.get_directory().join("bank-01/client.toml");
    let connect = |_| runtime.block_on(async { NetworkClient::connect_from_file(&path).unwrap() });
    let clients = Vec::from_iter((0..OPEN_FILE_LIMIT / 4).map(connect));
    wait_until("the parties are full", || {
        (clients.iter()).all(|client| client.count_connected_parties() == 3)
    });

    (job.submit_input(1, "--timeout 3s")).expect_error(3, "capacity for a further client");
    std::thread::scope(|scope| {
        let submission = scope.spawn(|| job.submit_input(1, ""));
        job.submit_inputs(2..=3);
        drop(clients);
        submission.join().unwrap().expect_success();
    });
    job.verify_complete_result();
}
