//! A finished job of which the parties have kept nothing but their shares of the result.

use quorate_client::JobState;
use quorate_component::storage::BlobName;

use super::{start_archiving_cluster, wait_until_complete};
use crate::cluster::{build_parameters, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn a_result_outlasts_the_inputs_and_the_snapshots_of_its_job() {
    for (is_dealt, holder_count) in [(false, 4), (true, 4), (false, 2), (true, 2)] {
        let cluster = &start_archiving_cluster(is_dealt, 3600).await;
        let job = cluster.create_job(&build_parameters("job")).await.unwrap();
        sleep_seconds(1).await;
        let public_blobs = cluster.lock_world().nodes[0].blobs.clone();
        cluster.submit_inputs(&job, 0..4, 1).await;
        cluster.wait_for_total(&job).await;
        sleep_seconds(5).await;
        cluster.stop_parties(0..4);
        for (index, node) in cluster.lock_world().nodes.iter_mut().enumerate() {
            node.blobs.retain(|name, _| match name {
                BlobName::Result(_) => index < holder_count,
                _ => public_blobs.contains_key(name),
            });
        }
        cluster.start_parties(0..4);
        sleep_seconds(50).await;
        let (id, deadline) = (job.get_id(), cluster.get_deadline());
        let status = cluster.desk.get_status(&id, deadline).await.unwrap();
        assert_eq!((status.state, status.failure), (JobState::Finished, None));
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        wait_until_complete(cluster).await;
        cluster.stop_parties(0..4);
    }
}
