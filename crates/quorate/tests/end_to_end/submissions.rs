//! What a submission costs a bank's link, counted in bytes.

use std::path::PathBuf;

use crate::command::{build_command, run_concurrently, wait_until};
use crate::harness::TestCluster;

const ROW_COUNT: usize = 40_000;
const INPUT_BYTES: f64 = 8.0 * ROW_COUNT as f64;

fn list_cached_files(cluster: &TestCluster, kind: &str) -> Vec<PathBuf> {
    let directory = cluster
        .get_working_directory()
        .join("cache/quorate")
        .join(kind);
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_none()).collect()
}

/// Kills a submission of bank 1 and repeats it, while the parties of banks 1 and 3 are down.
///
/// An upload needs n-2t parties that confirm the epoch. They are no quorum, so they receive nothing else.
fn resume_killed_submission(party_count: usize) {
    let options = format!("--parties {party_count} --threshold 1 --latency-ms 1-2");
    let cluster = TestCluster::start_cluster(&options);
    let job = cluster.create_generated_job("report", ROW_COUNT, "");
    job.submit_inputs(2..=party_count);
    let running_banks = Vec::from_iter((2..=party_count).filter(|&bank| bank != 3));
    wait_until("the job is prepared", || {
        (running_banks.iter()).all(|&bank| cluster.get_metric(bank, "prepared_jobs_total") > 0.0)
    });
    cluster.kill_banks([1, 3]);
    // The last 30% of the upload, in which the command must be killed, then take 3 s.
    (cluster.run_quorate("cluster link cluster --party 1 --bandwidth-mbit 0.25")).expect_success();
    let get_mean_metric = |name| -> f64 {
        let values = running_banks
            .iter()
            .map(|&bank| cluster.get_metric(bank, name));
        values.sum::<f64>() / running_banks.len() as f64
    };
    let (initial_bytes, blob_bytes) = (
        get_mean_metric("received_bytes_total"),
        get_mean_metric("blob_bytes"),
    );
    let count_copies = || (get_mean_metric("received_bytes_total") - initial_bytes) / INPUT_BYTES;
    let has_stored_input = || get_mean_metric("blob_bytes") > blob_bytes + INPUT_BYTES;
    let start_command = || {
        let arguments = "input submit report report/bank-01.csv --config cluster/bank-01/client.toml --timeout 10m";
        build_command(cluster.get_working_directory(), arguments)
            .spawn()
            .unwrap()
    };
    let mut first = start_command();
    wait_until("most of the input has arrived", || count_copies() > 0.7);
    first.kill().unwrap();
    first.wait().unwrap();
    assert_eq!(list_cached_files(&cluster, "uploads").len(), 1);

    let mut second = start_command();
    wait_until("the parties store the input", has_stored_input);
    let copy_count = count_copies();
    (cluster.run_quorate("cluster link cluster --party 1 --heal")).expect_success();
    cluster.start_banks([1, 3]);
    assert!(second.wait().unwrap().success());
    assert!(copy_count < 1.5, "{copy_count}");
    assert!(list_cached_files(&cluster, "uploads").is_empty());
    job.verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn a_killed_submission_is_resumed_by_the_next_command() {
    resume_killed_submission(3);
}

#[test]
#[ignore = "second tier"]
fn a_killed_submission_is_resumed_at_two_of_four_parties() {
    resume_killed_submission(4);
}

#[test]
fn concurrent_commands_download_a_list_once_and_replace_a_corrupted_copy() {
    let cluster = TestCluster::start_cluster("--parties 4 --threshold 1");
    cluster.create_generated_job("report", ROW_COUNT, "");
    let check_input = || {
        drop(
            cluster
                .run_as("bank-01", "input check report report/bank-01.csv")
                .expect_success(),
        )
    };
    check_input();
    cluster.kill_banks(2..=4);
    let path = list_cached_files(&cluster, "lists").remove(0);
    let list = std::fs::read(&path).unwrap();
    std::fs::write(&path, vec![0; list.len()]).unwrap();
    let initial_bytes = cluster.get_metric(1, "sent_bytes_total");
    run_concurrently(0..4, |_| check_input());
    let sent_bytes = cluster.get_metric(1, "sent_bytes_total") - initial_bytes;
    assert_eq!((sent_bytes / list.len() as f64).round(), 1.0);
    assert!(std::fs::read(&path).unwrap() == list);
}

#[test]
fn further_jobs_do_not_upload_their_list_again() {
    let cluster = TestCluster::start_cluster("--parties 3 --threshold 1");
    // A party writes every copy that it receives. Its traffic also includes the preparations.
    let count_bytes = || cluster.get_metric(1, "disk_written_bytes_total");
    let rows = (0..2000).map(|row| format!("C{row},{}\n", "n".repeat(200)));
    let list = format!("counterparty_id,name\n{}", String::from_iter(rows));
    std::fs::write(cluster.get_working_directory().join("list.csv"), &list).unwrap();
    let create_job = |index: usize| {
        let arguments = format!("job create job-{index} --counterparties list.csv --top 2000");
        cluster.run_as("risk-desk", &arguments).expect_success();
    };
    create_job(0);
    let initial_bytes = count_bytes();
    assert!(initial_bytes > list.len() as f64 / 2.0);
    run_concurrently(1..4, create_job);
    let written_bytes = count_bytes() - initial_bytes;
    assert!(written_bytes < list.len() as f64 / 2.0, "{written_bytes}");
}
