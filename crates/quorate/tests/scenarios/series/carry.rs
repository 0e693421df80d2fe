//! A bank's last input outlasts the occurrences that do not use it.

use std::time::Duration;

use quorate_client::{AmendmentOptions, Policy};
use quorate_protocol::directory::DirectoryConfig;

use super::{PERIOD, create_series, wait_for_occurrence};
use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, sleep_seconds};

const CONFIG: DirectoryConfig = DirectoryConfig {
    compiler_version: quorate_circuit::COMPILER_VERSION,
    retention: Duration::from_secs(3),
    archive_delay: Duration::from_secs(1),
    key_rotation_period: None,
};

async fn amend_input_age(cluster: &Cluster, max_input_age: Duration) {
    let options = AmendmentOptions {
        max_input_age: Some(max_input_age),
        ..AmendmentOptions::default()
    };
    let id = "hourly".parse().unwrap();
    let amendment = cluster
        .desk
        .amend_series(&id, options, None, cluster.get_deadline());
    amendment.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_occurrence_with_a_shorter_input_age_drops_no_input() {
    let cluster = &Cluster::start_with(4, 1, CONFIG).await;
    let series = create_series(cluster, 10 * PERIOD).await;
    cluster.submit_inputs(&series, 0..4, 100).await;
    amend_input_age(cluster, Duration::from_secs(1)).await;
    let id = "hourly@2".parse().unwrap();
    cluster
        .desk
        .cancel_job(&id, cluster.get_deadline())
        .await
        .unwrap();
    amend_input_age(cluster, 10 * PERIOD).await;
    let job = wait_for_occurrence(cluster, &series, 3).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 103);
}

#[tokio::test(start_paused = true)]
async fn a_raised_input_age_restores_an_expired_input_after_deletions_and_lost_disks() {
    for is_dealt in [false, true] {
        let cluster = &Cluster::start_with_parameters(choose_parameters(is_dealt), CONFIG).await;
        let series = create_series(cluster, PERIOD).await;
        cluster.submit_inputs(&series, 0..4, 100).await;
        for (occurrence, expected_total) in [(2, 103), (3, 3), (4, 3), (5, 3), (6, 3), (7, 103)] {
            let job = wait_for_occurrence(cluster, &series, occurrence).await;
            cluster.submit_inputs(&job, 0..3, 1).await;
            assert_eq!(
                cluster.wait_for_total(&job).await,
                expected_total,
                "{occurrence}"
            );
            if occurrence == 6 {
                amend_input_age(cluster, 10 * PERIOD).await;
            }
            let party = occurrence as usize % 4;
            cluster.lock_world().wipe_disk(party);
            cluster.start_parties([party]);
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_input_is_deleted_once_its_policy_allows_no_higher_age() {
    let mut blob_counts = Vec::new();
    for max_input_age_seconds in [None, Some(2 * PERIOD.as_secs())] {
        let mut cluster = Cluster::start_with(4, 1, CONFIG).await;
        let policy = Policy {
            max_input_age_seconds,
            ..Policy::new_for_local_cluster()
        };
        cluster.set_policy(3, policy);
        let series = create_series(&cluster, PERIOD).await;
        cluster.submit_input(&series, 3, 100).await.unwrap();
        sleep_seconds(8 * PERIOD.as_secs()).await;
        blob_counts.push(cluster.count_blobs()[0]);
        cluster.stop_parties(0..4);
    }
    assert!(blob_counts[1] < blob_counts[0], "{blob_counts:?}");
}
