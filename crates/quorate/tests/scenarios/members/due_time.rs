//! The time at which a job becomes due after the addition or the removal of a bank.

use std::time::Duration;

use quorate_client::{Job, Policy, Series};
use quorate_protocol::directory::DirectoryConfig;

use super::{build_addition, build_removal, change_roster, start_cluster};
use crate::cluster::{build_parameters, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};

#[tokio::test(start_paused = true)]
async fn a_job_is_due_from_the_removal_of_its_missing_bank() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    (0..4).for_each(|bank| cluster.set_policy(bank, Policy::new_for_local_cluster()));
    let cluster = &cluster;
    let mut parameters = build_parameters("job");
    parameters.deadline = Duration::from_secs(3600);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    sleep_seconds(15).await;
    let proposed_at = cluster.desk.get_wall_time();
    change_roster(cluster, build_removal("bank-05")).await;
    let removed_at = cluster.desk.get_wall_time();
    cluster.wait_for_result(&job).await.unwrap();
    let fetch_times = async || {
        let id = job.get_id();
        let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
        let status = status.unwrap();
        (status.due_at.unwrap(), status.finished_at.unwrap())
    };
    let times = fetch_times().await;
    assert!((proposed_at..removed_at).contains(&times.0), "{times:?}");
    sleep_seconds(70).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    assert_eq!(fetch_times().await, times);
}

#[tokio::test(start_paused = true)]
async fn an_occurrence_that_waits_for_an_added_bank_is_due_at_its_deadline() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    (0..4).for_each(|bank| cluster.set_policy(bank, Policy::new_for_local_cluster()));
    let cluster = &cluster;
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD / 2;
    parameters.series = Some(Series::new(PERIOD, PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    change_roster(cluster, build_addition("bank-06", 1)).await;
    let fetch_due_time = async |job: &Job| {
        let id = job.get_id();
        let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
        status.unwrap().due_at.unwrap()
    };
    let run_occurrence = async |occurrence| {
        let job = wait_for_occurrence(cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..5, 1).await;
        cluster.wait_for_result(&job).await.unwrap();
        job
    };
    let awaiting = run_occurrence(3).await;
    let deadline = awaiting.instance.get_deadline();
    assert_eq!(fetch_due_time(&awaiting).await, deadline);

    change_roster(cluster, build_removal("bank-06")).await;
    let complete = run_occurrence(4).await;
    assert!(fetch_due_time(&complete).await <= cluster.desk.get_wall_time());
    sleep_seconds(70).await;
    assert!(
        cluster
            .count_archived_jobs()
            .iter()
            .all(|&count| count >= 3)
    );
    assert_eq!(fetch_due_time(&awaiting).await, deadline);
}
