//! A job stays finished when every party has lost its result.

use std::fs;

use crate::command::wait_until;
use crate::harness::{RISK_DESK, TestCluster, to_party};

#[test]
#[ignore = "second tier"]
fn an_unarchived_job_from_before_a_change_stays_finished_without_its_result() {
    let (cluster, banks) = (
        TestCluster::start_cluster("--parties 5 --threshold 2"),
        1..=4,
    );
    cluster.kill_banks(1..=5);
    for bank in 1..=5 {
        let path = cluster.get_party_config_path(to_party(bank));
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            path,
            text.replace("archive_delay = \"1m\"", "archive_delay = \"1h\""),
        )
        .unwrap();
    }
    cluster.start_banks(1..=5);
    let job = cluster.create_generated_job("report", 10, "");
    job.submit_all_inputs().verify_complete_result();
    let finished = job.wait_for_status("the end time", |status| status["finished_at"].is_string());
    let change = "cluster change cluster --remove-party bank-05 --threshold 1";
    cluster.run_quorate(change).expect_success();
    wait_until("the old parties have retired", || {
        (banks.clone()).all(|bank| cluster.get_metric(bank, "is_changing_parties") == 0.0)
    });

    cluster.kill_banks(banks.clone());
    for bank in banks.clone() {
        let directory = cluster.get_data_directory(to_party(bank));
        for entry in fs::read_dir(directory.join("epochs/1/results")).unwrap() {
            fs::remove_file(entry.unwrap().path()).unwrap();
        }
    }
    cluster.start_banks(banks);
    (cluster.run_as(RISK_DESK, "job result report --wait")).expect_error(1, "lost");
    // One party's proof of the loss ends that command, and may not be among the answers to this one.
    let status = job.wait_for_status("the job is finished", |status| {
        status["state"] == "finished"
    });
    assert_eq!(status["finished_at"], finished["finished_at"]);
}
