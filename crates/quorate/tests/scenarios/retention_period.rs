//! Parties whose `retention` is the default one, in a cluster that has had a longer one.

use std::time::Duration;

use quorate_protocol::directory::DirectoryConfig;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};

const YEAR: Duration = Duration::from_secs(366 * 24 * 3600);

fn restart_with(cluster: &Cluster, retentions: [Duration; 4], outage: Duration) {
    cluster.stop_parties(0..4);
    let mut world = cluster.lock_world();
    world.now = world.now + outage;
    for (node, retention) in world.nodes.iter_mut().zip(retentions) {
        node.config.directory.retention = retention;
    }
    drop(world);
    cluster.start_parties(0..4);
}

/// Returns whether a result outlasts 2 years, if the parties have `first_retentions` and then `later_retentions`.
async fn is_result_kept(first_retentions: [Duration; 4], later_retentions: [Duration; 4]) -> bool {
    let config = DirectoryConfig {
        archive_delay: Duration::ZERO,
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with(4, 1, config).await;
    restart_with(cluster, first_retentions, Duration::ZERO);
    let job = cluster
        .create_job(&build_parameters("report"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_result(&job).await.unwrap();
    sleep_seconds(70).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    restart_with(cluster, later_retentions, 2 * YEAR);
    sleep_seconds(70).await;
    let is_kept = cluster.wait_for_result(&job).await.is_ok();
    cluster.stop_parties(0..4);
    is_kept
}

#[tokio::test(start_paused = true)]
async fn the_default_setting_does_not_shorten_the_period_of_the_cluster() {
    let default = DirectoryConfig::default().retention;
    assert!(is_result_kept([7 * YEAR; 4], [default; 4]).await);
}

#[tokio::test(start_paused = true)]
async fn one_longer_setting_outweighs_the_default_and_t_plus_one_settings_shorten_it() {
    let (default, long) = (DirectoryConfig::default().retention, 7 * YEAR);
    let retentions = [long, default, default, default];
    assert!(is_result_kept(retentions, retentions).await);
    assert!(!is_result_kept([default; 4], [default; 4]).await);
    assert!(!is_result_kept([long; 4], [YEAR, YEAR, long, default]).await);
}
