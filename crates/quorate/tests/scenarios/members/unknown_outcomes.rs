//! A bank is removed between the proposal of its input and its receipt.

use std::time::Duration;

use quorate_api::request::ResponseBody;
use quorate_client::{Job, Series};

use super::*;
use crate::cluster::{build_parameters, build_values, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};
use crate::world::Packet;

#[tokio::test(start_paused = true)]
async fn a_submission_whose_bank_is_removed_before_its_receipt_has_an_unknown_outcome() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("daily");
    parameters.min_bank_count = Some(5);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    let drop_receipts = |packet| match &packet {
        Packet::Response(_, response) if matches!(response.body, ResponseBody::InputSaved(..)) => {
            Vec::new()
        }
        _ => vec![packet],
    };
    let remove_bank = async {
        assert_eq!(cluster.wait_for_total(&job).await, 104);
        change_roster(cluster, build_removal("bank-05")).await;
        sleep_seconds(1).await;
        let status = cluster.banks[4].get_roster_status(cluster.get_deadline());
        assert_eq!(status.await.unwrap_err().get_exit_status(), 1);
    };
    let steps = async { tokio::join!(cluster.submit_input(&job, 4, 100), remove_bank).0 };
    let error = (cluster.run_with_edits(drop_receipts, steps).await).unwrap_err();
    assert_eq!(error.get_exit_status(), 3, "{error}");
    assert!(error.to_string().contains("identity key"), "{error}");
}

/// Removes `bank-05` while its input to `job` is proposed, and full disks keep it from being saved.
async fn remove_bank_during_submission(cluster: &Cluster, job: &Job) {
    cluster.submit_inputs(job, 0..4, 1).await;
    for node in &mut cluster.lock_world().nodes[2..] {
        node.is_disk_full = true;
    }
    let deadline = cluster.banks[4].compute_deadline(Duration::from_secs(3));
    let outcome = cluster.banks[4].submit_input(job, build_values(100), false, deadline);
    assert_eq!(outcome.await.unwrap_err().get_exit_status(), 3);
    change_roster(cluster, build_removal("bank-05")).await;
    sleep_seconds(5).await;
    for node in &mut cluster.lock_world().nodes {
        node.is_disk_full = false;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_runs_without_a_bank_that_is_removed_while_its_input_is_proposed() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("daily");
    (parameters.min_bank_count, parameters.deadline) = (Some(5), Duration::from_secs(600));
    let job = cluster.create_job(&parameters).await.unwrap();
    let started_at = cluster.desk.get_wall_time();
    remove_bank_during_submission(cluster, &job).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    let id = job.get_id();
    let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
    assert!(status.unwrap().due_at.unwrap() >= started_at + Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn no_input_is_carried_for_a_bank_that_is_removed_while_its_next_input_is_proposed() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD;
    parameters.series = Some(Series::new(PERIOD, 2 * PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&series, 0..5, 10).await;
    assert_eq!(cluster.wait_for_total(&series).await, 50);
    let job = wait_for_occurrence(cluster, &series, 2).await;
    remove_bank_during_submission(cluster, &job).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}
