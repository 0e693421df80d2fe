//! Before a switch to another release, the parties finish their running jobs and start no other.

use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::LATENCY;

fn set_draining(cluster: &Cluster, is_draining: bool) {
    for node in &mut cluster.lock_world().nodes {
        node.party.as_mut().unwrap().set_draining(is_draining);
    }
}

/// Returns the running and the finished jobs of each party.
fn count_jobs(cluster: &Cluster) -> Vec<(usize, u64)> {
    (cluster.lock_world().nodes.iter())
        .map(|node| node.party.as_ref().unwrap().get_statistics().engine)
        .map(|engine| (engine.running_job_count, engine.finished_job_count))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_running_job_ends_and_a_later_one_waits_for_the_end_of_the_drain() {
    let cluster = &Cluster::start_default().await;
    let bank_count = cluster.banks.len();
    let running_job = cluster
        .create_job(&build_parameters("running"))
        .await
        .unwrap();
    let later_job = cluster
        .create_job(&build_parameters("later"))
        .await
        .unwrap();
    let start_draining = async {
        while count_jobs(cluster).iter().any(|counts| counts.0 == 0) {
            tokio::time::sleep(LATENCY / 2).await;
        }
        set_draining(cluster, true);
    };
    tokio::join!(
        cluster.submit_inputs(&running_job, 0..bank_count, 7),
        start_draining
    );
    cluster.wait_for_result(&running_job).await.unwrap();
    cluster.submit_inputs(&later_job, 0..bank_count, 7).await;
    sleep_seconds(8).await;
    assert!(count_jobs(cluster).iter().all(|counts| *counts == (0, 1)));
    set_draining(cluster, false);
    sleep_seconds(3).await;
    assert!(count_jobs(cluster).iter().all(|counts| *counts == (0, 2)));
    assert_eq!(
        cluster.wait_for_total(&later_job).await,
        7 * bank_count as i128
    );
}
