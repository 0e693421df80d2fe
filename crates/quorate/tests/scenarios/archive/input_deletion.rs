//! Inputs are deleted soon after their last use, and archiving keeps the time at which a job ended.

use std::time::Duration;

use quorate_client::{Job, JobParameters};
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::time::Timestamp;

use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, build_parameters, sleep_seconds};

/// Covers the default `archive_delay`, the agreement, and the grace period of released blobs.
const INPUT_DELETION_SECONDS: u64 = 130;
/// The program, the list and the record.
const ARCHIVED_BLOB_COUNT: usize = 3;

async fn create_monthly_job(cluster: &Cluster, name: &str) -> Job {
    let parameters = JobParameters {
        deadline: Duration::from_secs(30 * 24 * 3600),
        ..build_parameters(name)
    };
    cluster.create_job(&parameters).await.unwrap()
}

async fn cancel_job(cluster: &Cluster, job: &Job) {
    (cluster
        .desk
        .cancel_job(&job.get_id(), cluster.get_deadline())
        .await)
        .unwrap();
}

async fn fetch_end_time(cluster: &Cluster, job: &Job) -> Timestamp {
    let status = (cluster
        .desk
        .get_status(&job.get_id(), cluster.get_deadline()))
    .await;
    status.unwrap().finished_at.unwrap()
}

fn set_disks_full(cluster: &Cluster, is_disk_full: bool) {
    for node in &mut cluster.lock_world().nodes {
        node.is_disk_full = is_disk_full;
    }
}

#[tokio::test(start_paused = true)]
async fn finished_and_cancelled_jobs_lose_their_inputs_long_before_their_deadlines() {
    for (is_dealt, is_cancelled) in [(false, true), (true, true), (true, false)] {
        let parameters = choose_parameters(is_dealt);
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let job = create_monthly_job(cluster, "monthly").await;
        cluster.submit_inputs(&job, 0..3, 1).await;
        match is_cancelled {
            true => cancel_job(cluster, &job).await,
            false => cluster.submit_inputs(&job, [3], 1).await,
        }
        sleep_seconds(INPUT_DELETION_SECONDS).await;
        assert_eq!(cluster.count_blobs(), [ARCHIVED_BLOB_COUNT; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn archived_cancelled_job_has_no_due_time_before_its_deadline() {
    let cluster = &Cluster::start_with(4, 1, DirectoryConfig::default()).await;
    let job = create_monthly_job(cluster, "monthly").await;
    cancel_job(cluster, &job).await;
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    let status = (cluster.desk)
        .get_status(&job.get_id(), cluster.get_deadline())
        .await;
    assert_eq!(status.unwrap().due_at, None);
}

#[tokio::test(start_paused = true)]
async fn archived_cancelled_job_expires_after_its_cancellation() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(100),
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with(4, 1, config).await;
    cancel_job(cluster, &create_monthly_job(cluster, "monthly").await).await;
    for (seconds, expected_count) in [(90, 1), (20, 0)] {
        sleep_seconds(seconds).await;
        assert_eq!(cluster.count_archived_jobs(), [expected_count; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn full_disks_archive_a_job_and_free_its_inputs() {
    let cluster = &Cluster::start_default().await;
    let job = create_monthly_job(cluster, "monthly").await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    sleep_seconds(1).await;
    set_disks_full(cluster, true);
    super::restart_without_record(cluster, &job);
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(cluster.count_blobs(), [ARCHIVED_BLOB_COUNT - 1; 4]);

    // The record survives a restart without its file, and gets one when there is space.
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    let count_records = || cluster.lock_world().nodes[0].stored.records.len();
    let record_count = count_records();
    set_disks_full(cluster, false);
    sleep_seconds(15).await;
    assert_eq!(cluster.count_blobs(), [ARCHIVED_BLOB_COUNT; 4]);
    assert_eq!(count_records(), record_count - 1);
}

#[tokio::test(start_paused = true)]
async fn restarts_and_archiving_keep_the_end_times_of_finished_and_failed_jobs() {
    let cluster = &Cluster::start_default().await;
    let finished = create_monthly_job(cluster, "finished").await;
    let failed = create_monthly_job(cluster, "failed").await;
    // Party 0 sees both jobs end late.
    cluster.stop_parties([0]);
    cluster.submit_inputs(&finished, 0..4, 1).await;
    cluster.wait_for_total(&finished).await;
    cancel_job(cluster, &failed).await;
    let fetch_end_times = async || {
        (
            fetch_end_time(cluster, &finished).await,
            fetch_end_time(cluster, &failed).await,
        )
    };
    sleep_seconds(30).await;
    let expected = fetch_end_times().await;

    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    for (seconds, archived_count) in [(5, 0), (INPUT_DELETION_SECONDS, 2)] {
        sleep_seconds(seconds).await;
        assert_eq!(cluster.count_archived_jobs(), [archived_count; 4]);
        assert_eq!(fetch_end_times().await, expected);
    }
}
