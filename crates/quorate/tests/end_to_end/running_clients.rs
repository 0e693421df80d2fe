//! What changes while a client runs: its policy file, the banks, and the time that a file takes.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use quorate_client::{ClientError, NetworkClient};

use crate::command::{TIMEOUT, build_command, wait_until};
use crate::harness::{RISK_DESK, TestCluster};
use crate::http_server::TestServer;
use crate::http_tokens::{INPUT, LIST};

#[test]
fn a_running_server_submits_for_no_recipient_that_its_policy_has_lost() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", LIST);
    (cluster.run_as(RISK_DESK, "job create daily --counterparties list.csv")).expect_success();
    let server = TestServer::start_server(&cluster, "bank-01");
    let path = cluster.get_directory().join("bank-01/client.toml");
    let text = fs::read_to_string(&path).unwrap();
    let submit_with_config = |text: &str| {
        fs::write(&path, text).unwrap();
        server.call_api("PUT /v1/jobs/daily/input", INPUT)
    };
    let recipients = format!("recipients = [\"{RISK_DESK}\"]");
    submit_with_config(&text.replace(&recipients, "recipients = []")).expect_error(
        403,
        "outside_policy",
        RISK_DESK,
    );
    submit_with_config(&text.replace(&recipients, "recipients = [")).expect_error(
        422,
        "invalid_input",
        "client.toml",
    );
    submit_with_config(&text).expect_success();
}

#[test]
fn a_configuration_from_a_pipe_is_read_once() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", LIST);
    cluster.write_file("input.csv", INPUT);
    (cluster.run_as(RISK_DESK, "job create daily --counterparties list.csv")).expect_success();
    let directory = cluster.get_directory().join("bank-01");
    let text = (fs::read_to_string(directory.join("client.toml")).unwrap())
        .replace("_file = \"", &format!("_file = \"{}/", directory.display()));
    let arguments = "input submit daily input.csv --config /dev/stdin";
    let mut command = build_command(cluster.get_working_directory(), arguments);
    let mut process = command.stdin(Stdio::piped()).spawn().unwrap();
    (process.stdin.take().unwrap().write_all(text.as_bytes())).unwrap();
    assert!(process.wait().unwrap().success());
}

#[test]
#[ignore = "second tier"]
fn a_running_client_lists_a_bank_that_has_joined_with_a_party() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = cluster.get_directory().join(RISK_DESK).join("client.toml");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { NetworkClient::connect_from_file(&path).unwrap() });
    (cluster.run_quorate("cluster change cluster --add-party bank-05")).expect_success();
    wait_until("the client follows the change", || {
        let deadline = client.compute_deadline(TIMEOUT);
        runtime.block_on(client.list_jobs(deadline)).unwrap();
        client.get_roster().get_bank_count() == 5
    });
    assert_eq!(client.get_bank_names()[4..], ["bank-05"]);
    let pid_file = fs::File::open(cluster.get_directory().join("bank-05/party.pid")).unwrap();
    drop(cluster);
    (pid_file.try_lock_shared()).expect("the added party has exited with the cluster");
}

#[test]
#[ignore = "second tier"]
fn an_idle_client_lists_a_bank_that_has_joined_without_a_party() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = cluster.get_directory().join(RISK_DESK).join("client.toml");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { NetworkClient::connect_from_file(&path).unwrap() });
    (runtime.block_on(client.list_jobs(client.compute_deadline(TIMEOUT)))).unwrap();
    (cluster.run_quorate("cluster change cluster --add-bank bank-05")).expect_success();
    wait_until("the client follows the change", || {
        client.get_bank_names().len() == 5
    });
}

#[test]
#[ignore = "second tier"]
fn a_submitting_client_follows_the_members_without_dialing_further_parties() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = cluster.get_directory().join("bank-01/client.toml");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { NetworkClient::connect_for_submission(&path).unwrap() });
    // The second change is learned by a later request than the first.
    for bank_count in [5, 6] {
        let command = format!("cluster change cluster --add-bank bank-0{bank_count}");
        cluster.run_quorate(&command).expect_success();
        wait_until("the client follows the change", || {
            client.get_bank_names().len() == bank_count
        });
    }
    assert_eq!(client.count_connected_parties(), 1);
}

#[test]
fn only_a_fixed_timeout_ends_the_parsing_of_a_file() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = cluster.get_directory().join("bank-01/client.toml");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let client = NetworkClient::connect_from_file(&path).unwrap();
        let (timeout, expired) = (
            Duration::from_secs(3600),
            client.compute_deadline(Duration::ZERO),
        );
        let parse_file = || tokio::time::sleep(Duration::from_millis(50));
        let outcome = client
            .run_computation("parsing", expired, std::future::pending::<()>())
            .await;
        assert!(matches!(outcome, Err(ClientError::LocalTimeout("parsing"))));

        let client = client.with_progress_timeout(timeout);
        (client
            .run_computation("parsing", expired, parse_file())
            .await)
            .unwrap();
        (client
            .run_local_step("the next step", expired, parse_file())
            .await)
            .unwrap();
    });
}
