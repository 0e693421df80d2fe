//! What a bank can do for an open job whose list or input no party holds.

use quorate_api::refusal::Refusal;
use quorate_client::{Job, JobParameters};
use quorate_protocol::storage::BlobName;

use super::start_archiving_cluster;
use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

async fn create_open_job(cluster: &Cluster) -> (JobParameters, Job) {
    let mut parameters = build_parameters("daily");
    parameters.deadline *= 100;
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    (parameters, job)
}

/// Deletes the blobs for which `is_lost` holds from every disk, and waits for the proof of their loss.
async fn lose_blobs(cluster: &Cluster, is_lost: impl Fn(&BlobName) -> bool) {
    sleep_seconds(1).await;
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        node.blobs.retain(|name, _| !is_lost(name));
    }
    cluster.start_parties(0..4);
    sleep_seconds(30).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_restores_a_lost_input() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 60).await;
        let (_, job) = create_open_job(cluster).await;
        let initial_blobs = cluster.lock_world().nodes[0].blobs.clone();
        cluster.submit_input(&job, 0, 5).await.unwrap();
        lose_blobs(cluster, |name| !initial_blobs.contains_key(name)).await;
        let refusal = get_refusal(cluster.submit_input(&job, 0, 6).await);
        assert_eq!(refusal, Refusal::AlreadySubmitted(job.get_id()));
        cluster.submit_input(&job, 0, 5).await.unwrap();
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 8);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_list_is_an_error_until_the_creation_is_repeated() {
    let cluster = &start_archiving_cluster(false, 60).await;
    let (parameters, job) = create_open_job(cluster).await;
    let list = job.instance.get_specification().counterparties.unwrap();
    lose_blobs(cluster, |name| *name == BlobName::Content(list.digest)).await;
    let id = job.get_id();
    let get_job = async || cluster.banks[0].get_job(&id, cluster.get_deadline()).await;
    assert_eq!(get_refusal(get_job().await), Refusal::ContentMissing);
    cluster.create_job(&parameters).await.unwrap();
    get_job().await.unwrap();
}
