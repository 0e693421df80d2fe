//! Proposed inputs whose bundles have reached too few parties.

use std::ops::Range;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{JobState, RequestBody, ResponseBody};
use quorate_client::{ClientError, Job};
use quorate_protocol::message::{DirectoryMessage, Message};

use crate::cluster::{Cluster, build_parameters, build_values, sleep_seconds};
use crate::completeness::wait_until_complete;
use crate::held_inputs::start_job;
use crate::world::Packet;

/// Runs `future` while uploads reach only `parties`.
async fn restrict_uploads<T>(
    cluster: &Cluster,
    parties: Range<usize>,
    future: impl Future<Output = T>,
) -> T {
    let drop_ranges = |packet: Packet| match &packet {
        Packet::Message(_, receiver, Message::Directory(DirectoryMessage::Transfer(_)))
        | Packet::Request(
            _,
            receiver,
            quorate_api::request::Request {
                body: RequestBody::Transfer(_),
                ..
            },
        ) if !parties.contains(&receiver.to_index()) => Vec::new(),
        _ => vec![packet],
    };
    cluster.run_with_edits(drop_ranges, future).await
}

/// Lets bank 0 propose `amount`, and die after its bundle has reached `parties`. The restart of its party
/// ends the forwarding.
async fn upload_partially(cluster: &Cluster, job: &Job, amount: i64, parties: Range<usize>) {
    let client = &cluster.banks[0];
    let deadline = client.compute_deadline(Duration::from_secs(3));
    let submission = async {
        let outcome = client
            .submit_input(job, build_values(amount), false, deadline)
            .await;
        assert_eq!(outcome.unwrap_err().get_exit_status(), 3);
        cluster.start_parties([0]);
        sleep_seconds(1).await;
    };
    restrict_uploads(cluster, parties, submission).await;
    let response = cluster
        .send_request(0, RequestBody::GetSlot(job.get_id()))
        .await;
    assert!(
        matches!(&response, ResponseBody::Slot(slot) if slot.has_undecided_input),
        "{response:?}"
    );
}

fn set_disks_full(cluster: &Cluster, parties: Range<usize>, is_full: bool) {
    (cluster.lock_world().nodes[parties].iter_mut()).for_each(|node| node.is_disk_full = is_full)
}

async fn get_state(cluster: &Cluster, job: &Job) -> JobState {
    let status = cluster
        .desk
        .get_status(&job.get_id(), cluster.get_deadline())
        .await;
    status.unwrap().state
}

#[tokio::test(start_paused = true)]
async fn a_bare_quorum_closes_a_job_at_its_deadline_despite_a_partial_upload() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 1..4, 1).await;
    upload_partially(cluster, &job, 100, 0..2).await;
    cluster.stop_parties([2]);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
    assert!(cluster.lock_world().now >= job.instance.get_deadline());
}

/// Every party endorses one of two inputs, and with it the ends of all slots.
#[tokio::test(start_paused = true)]
async fn two_partial_uploads_that_cover_all_parties_close_the_job_only_at_its_deadline() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("daily");
    parameters.deadline = Duration::from_secs(20);
    let job = &cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(job, 1..4, 1).await;
    let bank = &cluster.banks[0];
    for (amount, receivers) in [(100, 0..2), (200, 2..4)] {
        let input = bank.store_input(job, build_values(amount), false, cluster.get_deadline());
        let input = input.await.unwrap();
        let outcome = bank.commit_input(input, bank.compute_deadline(Duration::ZERO));
        assert_eq!(outcome.await.unwrap_err().get_exit_status(), 3);
        cluster.lock_world().packets.retain(|packet| match packet {
            Packet::Request(_, receiver, _) => receivers.contains(&receiver.to_index()),
            _ => true,
        });
        sleep_seconds(1).await;
    }
    assert_eq!(cluster.replace_input(job, 1, 10).await.unwrap().revision, 1);
    assert_eq!(get_state(cluster, job).await, JobState::Collecting);
    assert_eq!(cluster.wait_for_total(job).await, 12);
}

#[tokio::test(start_paused = true)]
async fn a_partial_upload_of_the_last_bank_leaves_the_job_open_to_all_submissions() {
    for is_dealt in [false, true] {
        let (cluster, job) = &start_job(is_dealt).await;
        cluster.submit_inputs(job, 1..4, 1).await;
        upload_partially(cluster, job, 100, 0..2).await;
        sleep_seconds(30).await;
        assert_eq!(get_state(cluster, job).await, JobState::Collecting);
        cluster.stop_parties([3]);
        assert_eq!(cluster.submit_input(job, 1, 1).await.unwrap().revision, 0);
        assert_eq!(cluster.replace_input(job, 2, 20).await.unwrap().revision, 1);
        cluster.submit_input(job, 0, 200).await.unwrap();
        assert_eq!(cluster.wait_for_total(job).await, 222);
    }
}

#[tokio::test(start_paused = true)]
async fn a_partial_upload_of_the_last_bank_does_not_prevent_a_cancellation() {
    let (cluster, job) = &start_job(false).await;
    cluster.submit_inputs(job, 1..4, 1).await;
    upload_partially(cluster, job, 100, 0..2).await;
    cluster
        .desk
        .cancel_job(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(get_state(cluster, job).await, JobState::Failed);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_party_is_incomplete_until_it_holds_an_undecided_input_and_gives_no_receipt_for_it()
{
    for is_dealt in [false, true] {
        let (cluster, job) = &start_job(is_dealt).await;
        cluster.submit_inputs(job, 1..4, 1).await;
        wait_until_complete(cluster).await;
        let earlier_blobs = cluster.lock_world().nodes[0].blobs.clone();
        upload_partially(cluster, job, 100, 0..2).await;
        cluster.lock_world().wipe_disk(2);
        cluster.start_parties([2]);
        wait_until_complete(cluster).await;
        let blobs = Vec::from_iter(
            cluster
                .lock_world()
                .nodes
                .iter()
                .map(|node| node.blobs.clone()),
        );
        let names = (blobs[0].keys())
            .filter(|name| blobs[1].contains_key(name) && !earlier_blobs.contains_key(name));
        let copies = Vec::from_iter(names.map(|name| blobs[2].contains_key(name)));
        assert!(
            copies.contains(&true) && !copies.contains(&false),
            "{copies:?}"
        );
        sleep_seconds(30).await;
        assert_eq!(get_state(cluster, job).await, JobState::Collecting);
    }
}

#[tokio::test(start_paused = true)]
async fn a_submission_reaches_another_party_after_one_with_a_storage_receipt_has_stopped() {
    for is_dealt in [false, true] {
        let (cluster, job) = &start_job(is_dealt).await;
        let bank = &cluster.banks[0];
        let store_input = async {
            let input = bank
                .store_input(job, build_values(100), false, cluster.get_deadline())
                .await;
            sleep_seconds(45).await;
            input.unwrap()
        };
        let input = restrict_uploads(cluster, 0..3, store_input).await;
        cluster.stop_parties([2]);
        cluster.start_parties([1]);
        bank.commit_input(input, cluster.get_deadline())
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn full_disks_leave_the_outcome_of_a_proposed_input_unknown() {
    let (cluster, job) = &start_job(false).await;
    set_disks_full(cluster, 2..4, true);
    let outcome = cluster.submit_input(job, 0, 100).await;
    assert!(
        matches!(
            outcome,
            Err(ClientError::Timeout {
                refusal: Some(Refusal::Storage(_)),
                ..
            })
        ),
        "{outcome:?}"
    );
    let free_disks = async {
        sleep_seconds(5).await;
        set_disks_full(cluster, 2..4, false);
    };
    tokio::join!(cluster.submit_input(job, 1, 1), free_disks)
        .0
        .unwrap();
}

/// Lets bank 0 propose `amount`, and leaves reserved endorsements of it, but too few copies to restore it.
async fn reserve_without_bundle(cluster: &Cluster, job: &Job, amount: i64) {
    let client = &cluster.banks[0];
    let deadline = client.compute_deadline(Duration::from_secs(10));
    set_disks_full(cluster, 1..4, true);
    let (outcome, ()) = tokio::join!(
        client.submit_input(job, build_values(amount), false, deadline),
        restrict_uploads(cluster, 0..1, sleep_seconds(1))
    );
    assert_eq!(outcome.unwrap_err().get_exit_status(), 3);
    // The copies of the client's last attempt end with the processes.
    cluster.lock_world().packets.clear();
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties(0..4);
    set_disks_full(cluster, 1..4, false);
}

#[tokio::test(start_paused = true)]
async fn denials_from_before_the_decision_of_an_input_do_not_prove_its_loss() {
    for is_dealt in [false, true] {
        let (cluster, job) = &start_job(is_dealt).await;
        cluster.submit_inputs(job, 1..3, 1).await;
        reserve_without_bundle(cluster, job, 100).await;
        sleep_seconds(17).await;
        wait_until_complete(cluster).await;
        let read_status = async {
            cluster.submit_input(job, 0, 100).await.unwrap();
            let status = (cluster.desk.get_cluster_status(cluster.get_deadline())).await;
            (status, cluster.count_blobs()[3])
        };
        let (status, blob_count) = restrict_uploads(cluster, 0..3, read_status).await;
        sleep_seconds(30).await;
        assert!(blob_count < cluster.count_blobs()[3], "is_dealt={is_dealt}");
        assert!(
            !status.unwrap().parties[0].is_safe_to_stop,
            "is_dealt={is_dealt}"
        );
        cluster.stop_parties([0]);
        cluster.submit_inputs(job, 3..4, 1).await;
        assert_eq!(cluster.wait_for_total(job).await, 103);
    }
}
