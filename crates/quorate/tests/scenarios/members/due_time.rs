//! The time at which the removal of a bank makes a job due.

use std::time::Duration;

use quorate_client::Policy;
use quorate_protocol::directory::DirectoryConfig;

use super::{build_removal, change_roster, start_cluster};
use crate::cluster::{build_parameters, sleep_seconds};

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
