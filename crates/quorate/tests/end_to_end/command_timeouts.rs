//! What a command or a request does when its timeout ends.

use std::process::Stdio;
use std::time::Duration;

use crate::command::build_command;
use crate::harness::TestCluster;

#[test]
fn a_waiting_status_does_not_report_parties_that_have_stopped_answering() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let arguments =
        "cluster status --min-slack 2 --wait --timeout 12s --config cluster/bank-01/client.toml";
    let mut command = build_command(cluster.get_working_directory(), arguments);
    let process = command.stdout(Stdio::piped()).spawn().unwrap();
    // If the first poll takes longer, the expected outcome is the same.
    std::thread::sleep(Duration::from_secs(2));
    cluster.kill_banks(1..=4);
    let output = process.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}
