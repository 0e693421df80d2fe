//! A party repairs whatever it must keep, and counts it as missing until it has it.

use quorate_client::{PartyHealth, Policy};
use quorate_protocol::directory::DirectoryConfig;

use crate::amendments::{
    choose_parameters, create_series, format_rows, restate_occurrence, submit_input, submit_inputs,
};
use crate::cluster::{Cluster, sleep_seconds};

/// Waits until every running party is ready and reports no missing blob.
pub async fn wait_until_complete(cluster: &Cluster) {
    let deadline = cluster.get_deadline();
    let is_complete = |party: &PartyHealth| {
        !party.is_responsive || (party.is_ready && party.missing_blob_count == Some(0))
    };
    loop {
        let status = cluster.desk.get_cluster_status(deadline).await.unwrap();
        if status.parties.iter().all(is_complete) {
            return;
        }
    }
}

/// Wipes each disk in turn, as soon as all parties report that they are complete.
pub async fn wipe_each_disk(cluster: &Cluster) {
    for index in 0..cluster.banks.len() {
        wait_until_complete(cluster).await;
        cluster.lock_world().wipe_disk(index);
        cluster.start_parties([index]);
    }
    wait_until_complete(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn approved_wipes_keep_the_dealt_inputs_of_a_restatable_occurrence() {
    let mut cluster =
        Cluster::start_with_parameters(choose_parameters(true), DirectoryConfig::default()).await;
    let policy = Policy {
        restatement_window_seconds: 3600,
        ..Policy::default()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let series = create_series(&cluster, None).await;
    for occurrence in 1..=2 {
        submit_inputs(&cluster, &series, occurrence, 0..4).await;
    }
    sleep_seconds(5).await;
    let expected = format_rows(&cluster, "hourly@1", None).await;
    let list_blobs = |index: usize| cluster.lock_world().nodes[index].blobs.clone();
    let initial_blobs = [0, 1, 2, 3].map(list_blobs);

    wipe_each_disk(&cluster).await;
    for (index, initial) in initial_blobs.iter().enumerate() {
        let blobs = list_blobs(index);
        let mut contents = (initial.keys())
            .filter(|name| matches!(name, quorate_protocol::storage::BlobName::Content(_)));
        assert!(contents.all(|name| blobs.contains_key(name)), "{index}");
    }
    let job = restate_occurrence(&cluster, "hourly@1", "fix").await;
    let job = job.unwrap().with_restatement_consent(true);
    submit_input(&cluster, &job, 0, 1).await.unwrap();
    assert_eq!(format_rows(&cluster, "fix", None).await, expected);
}
