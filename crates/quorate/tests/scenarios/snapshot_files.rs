//! What the storage layer can tell from the file of a snapshot.

use quorate_component::storage::BlobName;
use quorate_engine::engine::is_result_snapshot;

use quorate_client::{JobParameters, ReportOptions};
use quorate_files::{Counterparty, CounterpartyList};

use crate::cluster::{Cluster, sleep_seconds};
use crate::world::LATENCY;

/// Enough for a selection in several stages.
const ROW_COUNT: i64 = 500;

/// Returns whether each snapshot file of the first party is a last one.
fn classify_snapshots(cluster: &Cluster) -> Vec<bool> {
    let blobs = &cluster.lock_world().nodes[0].blobs;
    (blobs.iter())
        .filter(|(name, _)| matches!(name, BlobName::Checkpoint(_)))
        .map(|(_, data)| is_result_snapshot(data))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn only_the_last_snapshot_of_a_job_is_a_result() {
    let cluster = &Cluster::start_default().await;
    let rows = (0..ROW_COUNT).map(|index| Counterparty {
        id: format!("C{index}"),
        name: String::new(),
        group_id: None,
    });
    let (list, options) = (
        CounterpartyList::new(rows.collect()).unwrap(),
        ReportOptions::default(),
    );
    let parameters = JobParameters::new_report("report".parse().unwrap(), list, &options).unwrap();
    let job = cluster.create_job(&parameters).await.unwrap();
    for bank in &cluster.banks {
        let values = Vec::from_iter(0..ROW_COUNT);
        (bank
            .submit_input(&job, values, false, cluster.get_deadline())
            .await)
            .unwrap();
    }
    let mut has_seen_earlier_snapshot = false;
    for _ in 0..200 {
        has_seen_earlier_snapshot |= classify_snapshots(cluster).contains(&false);
        tokio::time::sleep(LATENCY).await;
    }
    cluster.wait_for_result(&job).await.unwrap();
    sleep_seconds(1).await;
    assert!(has_seen_earlier_snapshot && classify_snapshots(cluster).contains(&true));
}
