//! A party whose decision too many peers contradict is not ready.

use super::wait_until_complete;
use crate::cluster::{Cluster, build_parameters, sleep_seconds};

async fn list_readiness(cluster: &Cluster) -> Vec<bool> {
    sleep_seconds(10).await;
    let status = cluster.desk.get_cluster_status(cluster.get_deadline());
    let parties = status.await.unwrap().parties;
    let world = cluster.lock_world();
    for (node, health) in world.nodes.iter().zip(&parties) {
        let statistics = node.party.as_ref().unwrap().get_statistics();
        assert_eq!(statistics.is_ready, health.is_ready);
    }
    parties.iter().map(|party| party.is_ready).collect()
}

#[tokio::test(start_paused = true)]
async fn a_party_with_another_decision_than_the_quorum_is_not_ready_until_it_is_wiped() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("daily");
    parameters.deadline *= 100;
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    let backups = [0, 1, 2].map(|index| cluster.lock_world().nodes[index].stored.records.clone());
    cluster.submit_input(&job, 0, 100).await.unwrap();
    sleep_seconds(1).await;
    cluster.stop_parties(0..4);
    for (node, backup) in cluster.lock_world().nodes.iter_mut().zip(backups) {
        node.stored.records = backup;
    }
    cluster.start_parties(0..3);
    cluster.submit_input(&job, 0, 1).await.unwrap();

    // No restart hides the conflict.
    for indices in [3..4, 3..4, 0..3, 0..4] {
        cluster.start_parties(indices);
        assert_eq!(list_readiness(cluster).await, [true, true, true, false]);
    }
    cluster.lock_world().wipe_disk(3);
    cluster.start_parties([3]);
    wait_until_complete(cluster).await;
    assert_eq!(list_readiness(cluster).await, [true; 4]);
    cluster.submit_inputs(&job, 1..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}
