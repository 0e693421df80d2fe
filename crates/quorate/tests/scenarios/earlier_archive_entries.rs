//! Archive entries of release 0.4.0, whose end times can differ between the parties.

use std::time::Duration;

use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "`finished_at` depends on the parties that answer")]
async fn differing_end_times_of_an_entry_give_one_finished_at() {
    let directory = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, directory).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    sleep_seconds(15).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    let read_end_time = async || {
        let status = (cluster
            .desk
            .get_status(&job.get_id(), cluster.get_deadline()))
        .await;
        status.unwrap().finished_at.unwrap()
    };
    let time = read_end_time().await;
    let [stored, earlier] = [time, Timestamp(time.0 - 1)].map(|time| encode_value(&time));
    cluster.stop_parties([0]);
    let mut edit_count = 0;
    for value in cluster.lock_world().nodes[0].stored.records.values_mut() {
        while let Some(offset) = value
            .windows(stored.len())
            .position(|bytes| bytes == stored)
        {
            *value = [&value[..offset], &earlier, &value[offset + stored.len()..]]
                .concat()
                .into();
            edit_count += 1;
        }
    }
    assert!(edit_count > 0);
    cluster.start_parties([0]);
    cluster.stop_parties([3]);
    sleep_seconds(10).await;
    let expected = read_end_time().await;
    cluster.start_parties([3]);
    cluster.stop_parties([0]);
    sleep_seconds(10).await;
    let actual = read_end_time().await;
    assert_eq!(
        actual, expected,
        "`finished_at` depends on the parties that answer"
    );
}
