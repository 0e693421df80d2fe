//! An upload ends with its job, and outlasts a passing refusal.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::RequestBody;
use quorate_api::transfer;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_types::ids::PartyId;

use super::{LONG_DEADLINE, create_large_job, start_job};
use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters, get_refusal, sleep_seconds};
use crate::world::{LATENCY, Packet};

const ROW_COUNT: usize = 20_000;

/// Returns the receiver and the size of a range that the first bank's client or party sends to another party.
fn find_range(packet: &Packet) -> Option<(PartyId, usize)> {
    let (party, range) = match packet {
        Packet::Request(_, party, request) => match &request.body {
            RequestBody::Transfer(range) => (party, range),
            _ => return None,
        },
        Packet::Message(
            PartyId(0),
            party,
            Message::Directory(DirectoryMessage::Transfer(transfer::Message::Range(range))),
        ) => (party, range),
        _ => return None,
    };
    (*party != PartyId(0) && range.get_end() > 0).then_some((*party, range.data.len()))
}

#[tokio::test(start_paused = true)]
async fn an_upload_asks_a_party_again_once_its_disk_has_space() {
    for is_dealt in [false, true] {
        let (cluster, job) = start_job(is_dealt).await;
        cluster.stop_parties([0]);
        cluster.lock_world().nodes[1].is_disk_full = true;
        let free_space = async {
            sleep_seconds(4).await;
            cluster.lock_world().nodes[1].is_disk_full = false;
        };
        let (receipt, ()) = tokio::join!(cluster.submit_input(&job, 0, 5), free_space);
        receipt.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_refusals_do_not_extend_the_deadline_of_an_upload() {
    for is_dealt in [false, true] {
        let (cluster, job) = start_job(is_dealt).await;
        cluster.stop_parties([0]);
        cluster.lock_world().nodes[1].is_disk_full = true;
        let timeout = Duration::from_secs(60);
        let client = cluster.banks[0].clone().with_progress_timeout(timeout);
        let submission =
            client.submit_input(&job, vec![1; 3], false, client.compute_deadline(timeout));
        let outcome = tokio::time::timeout(2 * timeout, submission).await.unwrap();
        assert_eq!(outcome.unwrap_err().get_exit_status(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_forwarded_past_a_connected_party_with_a_full_disk() {
    for is_dealt in [false, true] {
        let (cluster, job) = start_job(is_dealt).await;
        cluster.lock_world().nodes[0].ignores_clients = true;
        cluster.lock_world().nodes[1].is_disk_full = true;
        let client = &cluster.banks[0];
        let input = client.store_input(&job, vec![1; 3], false, cluster.get_deadline());
        input.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_slow_upload_ends_when_its_job_closes_or_is_cancelled() {
    for (is_dealt, is_own_party_down, is_cancelled) in
        (0..8).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0))
    {
        let parameters = choose_parameters(is_dealt);
        let cluster = Cluster::start_with_parameters(parameters, DirectoryConfig::default()).await;
        let deadline = [JOB_DEADLINE, LONG_DEADLINE][usize::from(is_cancelled)];
        let job = create_large_job(&cluster, (ROW_COUNT, 1), deadline).await;
        cluster.stop_parties(is_own_party_down.then_some(0));
        let (client, id) = (&cluster.banks[0], job.get_id());
        let deadline = client.compute_deadline(LONG_DEADLINE);
        let cancel_job = async {
            if is_cancelled {
                tokio::time::sleep(JOB_DEADLINE).await;
                cluster.desk.cancel_job(&id, deadline).await.unwrap();
            }
        };
        let submission = client.submit_input(&job, vec![1; ROW_COUNT], false, deadline);
        let get_size_bytes = |packet: &Packet| Some(find_range(packet)?.1);
        let steps = async { tokio::join!(submission, cancel_job).0 };
        let (outcome, duration, _) = cluster
            .run_with_slow_link(4000, get_size_bytes, steps)
            .await;
        assert_eq!(get_refusal(outcome), Refusal::JobClosed(id));
        assert!(
            duration < JOB_DEADLINE + Duration::from_secs(3),
            "{duration:?} with {is_dealt} {is_own_party_down} {is_cancelled}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_two_parties_store_before_the_deadline_does_not_wait_for_a_stopped_one() {
    let parameters = choose_parameters(true);
    let cluster = Cluster::start_with_parameters(parameters, DirectoryConfig::default()).await;
    let job = (cluster.create_job(&build_parameters("daily")).await).unwrap();
    cluster.stop_parties([3]);
    // The share of the third party arrives after the deadline, whichever party sends it.
    let get_size_bytes = |packet: &Packet| match packet {
        Packet::Message(
            _,
            PartyId(2),
            Message::Directory(DirectoryMessage::Transfer(transfer::Message::Range(range))),
        ) => (range.get_end() > 0).then_some(12),
        _ => (find_range(packet)?.0 == PartyId(2)).then_some(12),
    };
    let submission = cluster.submit_input(&job, 0, 5);
    let (outcome, _, _) = (cluster.run_with_slow_link(1, get_size_bytes, submission)).await;
    assert_eq!(get_refusal(outcome), Refusal::JobClosed(job.get_id()));
}

#[tokio::test(start_paused = true)]
async fn only_content_that_was_sent_twice_is_cancelled_once_a_quorum_stores_it() {
    for (delay_seconds, expected_count) in [(0, 0), (5, 4)] {
        let cluster = Cluster::start_default().await;
        let set_ignoring = |is_ignoring| {
            (cluster.lock_world().nodes.iter_mut())
                .for_each(|node| node.ignores_clients = is_ignoring)
        };
        // The first copies get no answer, as while they are queued on a slow link.
        let delay_answers = async {
            let is_content = |packet: &Packet| matches!(packet, Packet::Request(.., request) if matches!(request.body, RequestBody::StoreContent(_)));
            while !cluster.lock_world().packets.iter().any(is_content) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            if delay_seconds > 0 {
                set_ignoring(true);
                sleep_seconds(delay_seconds).await;
                set_ignoring(false);
            }
        };
        let parameters = build_parameters("daily");
        let (job, ()) = tokio::join!(cluster.create_job(&parameters), delay_answers);
        job.unwrap();
        let parties = cluster.lock_world().cancelled_upload_parties;
        assert_eq!(parties.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_outlasts_its_progress_timeout_while_another_of_its_client_has_the_link() {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let cluster = &Cluster::start_default().await;
    let large_job = create_large_job(cluster, (4 * ROW_COUNT, 1), LONG_DEADLINE).await;
    let mut parameters = build_parameters("starved");
    parameters.deadline = LONG_DEADLINE;
    let starved_job = cluster.create_job(&parameters).await.unwrap();
    cluster.stop_parties([0]);
    let submit_input = async |job, value_count| {
        let client = cluster.banks[0].clone().with_progress_timeout(TIMEOUT);
        let deadline = client.compute_deadline(TIMEOUT);
        (client.submit_input(job, vec![1; value_count], false, deadline)).await
    };
    // Only the large upload has the link until it ends.
    let is_starved = |packet: &Packet| {
        matches!(packet, Packet::Request(.., request)
            if matches!(&request.body, RequestBody::Transfer(range) if range.id.job == starved_job.get_id()))
    };
    let drop_starved_ranges = async {
        loop {
            (cluster.lock_world().packets).retain(|packet| !is_starved(packet));
            tokio::time::sleep(LATENCY / 2).await;
        }
    };
    let get_size_bytes = |packet: &Packet| Some(find_range(packet)?.1);
    let submission = submit_input(&large_job, 4 * ROW_COUNT);
    let submit_large_input = async {
        tokio::select! {
            biased;
            output = cluster.run_with_slow_link(8000, get_size_bytes, submission) => output,
            () = drop_starved_ranges => unreachable!(),
        }
    };
    let ((large_outcome, duration, _), starved_outcome) =
        tokio::join!(submit_large_input, submit_input(&starved_job, 3));
    large_outcome.unwrap();
    assert!(duration > TIMEOUT + TIMEOUT / 10, "{duration:?}");
    starved_outcome.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_proposal_is_not_relayed_through_the_silent_party_that_its_upload_has_left() {
    let (cluster, job) = start_job(false).await;
    (cluster.lock_world().nodes[2..].iter_mut()).for_each(|node| node.ignores_clients = true);
    let relays = std::cell::RefCell::new(Vec::new());
    let edit_packet = |packet: Packet| {
        if let Packet::Request(_, party, request) = &packet {
            if matches!(request.body, RequestBody::Relay(..)) {
                relays.borrow_mut().push(*party);
            }
            if *party == PartyId(0) {
                return Vec::new();
            }
        }
        vec![packet]
    };
    let submission = cluster.submit_input(&job, 0, 5);
    (cluster.run_with_edits(edit_packet, submission).await).unwrap();
    assert_eq!(relays.borrow().first(), Some(&PartyId(1)));
}
