//! A submission succeeds only while 2t+1 parties hold its input.

use std::ops::Range;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, Job, JobParameters, StoredInput};
use quorate_protocol::directory::DirectoryConfig;

use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, build_parameters, build_values, get_refusal, sleep_seconds};
use crate::completeness::wipe_each_disk;

pub async fn start_job(is_dealt: bool) -> (Cluster, Job) {
    let cluster =
        Cluster::start_with_parameters(choose_parameters(is_dealt), DirectoryConfig::default())
            .await;
    let parameters = JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters("daily")
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    (cluster, job)
}

/// Saves the input of the first bank, stops all parties, and starts `parties` without any blob of it.
async fn submit_and_delete_input(cluster: &Cluster, job: &Job, parties: Range<usize>) {
    let initial_blobs = cluster.lock_world().nodes[0].blobs.clone();
    cluster.submit_input(job, 0, 100).await.unwrap();
    sleep_seconds(1).await;
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        node.blobs
            .retain(|name, _| initial_blobs.contains_key(name));
    }
    cluster.start_parties(parties);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_submission_uploads_again_after_its_receipts_have_lost_their_disks() {
    for is_dealt in [false, true] {
        let (cluster, job) = start_job(is_dealt).await;
        cluster.submit_inputs(&job, 1..4, 1).await;
        let bank = &cluster.banks[0];
        let input = bank.store_input(&job, build_values(100), false, cluster.get_deadline());
        let input = input.await.unwrap();
        wipe_each_disk(&cluster).await;
        let receipt = bank.commit_input(input, cluster.get_deadline()).await;
        assert_eq!(receipt.unwrap().revision, 0);
        assert_eq!(cluster.wait_for_total(&job).await, 103);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_uploads_again_while_the_loss_cannot_be_proven() {
    for is_dealt in [false, true] {
        let (cluster, job) = start_job(is_dealt).await;
        submit_and_delete_input(&cluster, &job, 0..3).await;
        let receipt = cluster.submit_input(&job, 0, 100).await.unwrap();
        assert_eq!(receipt.revision, 1);
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 103);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_to_a_closed_job_fails_without_a_quorum_of_holders() {
    let (cluster, job) = start_job(false).await;
    submit_and_delete_input(&cluster, &job, 0..3).await;
    cluster.submit_inputs(&job, 1..4, 1).await;
    sleep_seconds(1).await;
    let outcome = cluster.submit_input(&job, 0, 100).await;
    assert!(
        matches!(outcome, Err(ClientError::Timeout { .. })),
        "{outcome:?}"
    );
    cluster.start_parties([3]);
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 0, 100).await),
        Refusal::JobClosed(job.get_id())
    );
}

/// Lets the slot of `bank` decide `input`, for a command that does not learn of it.
async fn decide_input(cluster: &Cluster, bank: usize, input: &StoredInput) {
    let client = &cluster.banks[bank];
    let outcome = client.commit_input(input.clone(), client.compute_deadline(Duration::ZERO));
    assert_eq!(outcome.await.unwrap_err().get_exit_status(), 3);
    sleep_seconds(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_submission_that_its_slot_has_decided_outlasts_a_refused_second_upload() {
    let (cluster, job) = start_job(false).await;
    let (bank, initial_blobs) = (
        &cluster.banks[0],
        cluster.lock_world().nodes[0].blobs.clone(),
    );
    let input = bank.store_input(&job, build_values(100), false, cluster.get_deadline());
    let input = input.await.unwrap();
    decide_input(&cluster, 0, &input).await;
    cluster.stop_parties(1..4);
    for node in &mut cluster.lock_world().nodes[1..] {
        (node.blobs, node.is_disk_full) = (initial_blobs.clone(), true);
    }
    cluster.start_parties(1..4);
    let free_disks = async {
        sleep_seconds(10).await;
        (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = false);
    };
    let (receipt, ()) = tokio::join!(bank.commit_input(input, cluster.get_deadline()), free_disks);
    assert_eq!(receipt.unwrap().revision, 0);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_ends_the_repeated_upload_of_a_decided_input() {
    let (cluster, job) = start_job(false).await;
    cluster.stop_parties([3]);
    let initial_blobs = cluster.lock_world().nodes[2].blobs.clone();
    let bank = &cluster.banks[3];
    let input = bank.store_input(&job, build_values(100), false, cluster.get_deadline());
    let input = input.await.unwrap();
    decide_input(&cluster, 3, &input).await;
    cluster.stop_parties([2]);
    cluster.lock_world().nodes[2].blobs = initial_blobs;
    cluster.lock_world().nodes[2].is_disk_full = true;
    cluster.start_parties([2]);
    let cancel_job = async {
        sleep_seconds(5).await;
        let (id, deadline) = (job.get_id(), cluster.get_deadline());
        cluster.desk.cancel_job(&id, deadline).await.unwrap();
        sleep_seconds(1).await;
        cluster.lock_world().nodes[2].is_disk_full = false;
    };
    let (receipt, ()) = tokio::join!(bank.commit_input(input, cluster.get_deadline()), cancel_job);
    assert_eq!(receipt.unwrap().revision, 0);
}
