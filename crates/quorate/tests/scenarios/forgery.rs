//! One deviating party can neither speak for another member nor make the others delete data.

mod bare_quorum;
mod claimed_values;
mod follow_up_sources;
mod follow_ups;
mod roster_changes;
mod single_witness;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quorate_api::plan::{Closing, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::transfer::SignedRefusal;
use quorate_client::{ClientError, Job, JobParameters};
use quorate_component::storage::BlobName;
use quorate_engine::engine;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{Forward, Message};
use quorate_types::identity::Signature;
use quorate_types::ids::{PartyId, PartySet, encode_value};
use serde::Serialize;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::Packet;

const FORGER: usize = 3;
/// The start of the key of every register record.
const REGISTER_PREFIX: [u8; 2] = *b"r\x01";
const DECISION_PREFIX: [u8; 2] = [2, 0];
const TOMBSTONE_PREFIX: [u8; 2] = [2, 1];
const ARCHIVE_PREFIX: [u8; 2] = [2, 2];
const USABLE_EPOCHS_NAME: u8 = 3;
const ENTRY_RECORD: u8 = 3;
const CERTIFIED_ENTRY_RECORD: u8 = 5;
const CLOSING_INDEX: [u8; 4] = [1, 0, 0, 0];
const SLOT_KIND: u8 = 2;
const OUTCOME_INDEX: [u8; 4] = [128, 0, 0, 0];
/// Covers the default `archive_delay`, and the delay after which blobs are deleted.
const DELETION_SECONDS: u64 = 140;

/// Restarts the forger with a further register record, which its peers then read.
fn forge_record(cluster: &Cluster, name: impl Serialize, record: impl Serialize) {
    let key = encode_value(&(REGISTER_PREFIX, name));
    (cluster.lock_world().nodes[FORGER].stored.records).insert(key, encode_value(&record).into());
    cluster.start_parties([FORGER]);
}

/// Appends an entry to the forger's log.
fn forge_entry(cluster: &Cluster, name: impl Serialize, value: impl Serialize) {
    let sequence = 1_000_000 * cluster.lock_world().nodes[FORGER].stored.records.len();
    forge_record(
        cluster,
        name,
        (ENTRY_RECORD, sequence, encode_value(&value)),
    );
}

/// Decides the failure of the job as release 0.3.0 did, and restarts `parties` with its time of failure.
fn store_unsigned_failure(cluster: &Cluster, parties: Range<usize>) {
    let time = encode_value(&cluster.lock_world().now);
    for node in &mut cluster.lock_world().nodes[parties.clone()] {
        (node.stored.records).insert(b"d\x01daily".to_vec(), time.clone().into());
    }
    cluster.start_parties(parties);
    let failure = (1u8, "cause");
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
}

/// Rewrites the removal with the record `key` at `parties` as release 0.3.0 stored it.
fn remove_certificate(cluster: &Cluster, parties: Range<usize>, key: &[u8]) {
    for node in &mut cluster.lock_world().nodes[parties] {
        let record = node.stored.records.get_mut(key).unwrap();
        let (kind, sequence, _, value): (u8, u64, &[u8], &[u8]) =
            postcard::from_bytes(record).unwrap();
        assert_eq!(kind, CERTIFIED_ENTRY_RECORD);
        *record = encode_value(&(ENTRY_RECORD, sequence, value)).into();
    }
}

fn is_ready(cluster: &Cluster, index: usize) -> bool {
    let world = cluster.lock_world();
    (world.nodes[index].party.as_ref()).is_some_and(|party| party.get_statistics().is_ready)
}

fn list_blobs(cluster: &Cluster) -> BTreeSet<BlobName> {
    BTreeSet::from_iter(cluster.lock_world().nodes[0].blobs.keys().copied())
}

async fn run_job(cluster: &Cluster, name: &str) -> (Job, Closing) {
    let job = cluster.create_job(&build_parameters(name)).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    (job, result.certificate.plan.closing)
}

/// Checks that the result of a finished job survives the change that `forge` makes at one party.
async fn assert_result_survives(forge: impl FnOnce(&Cluster, Closing)) {
    let cluster = &Cluster::start_default().await;
    let (job, closing) = run_job(cluster, "daily").await;
    forge(cluster, closing);
    sleep_seconds(20).await;
    cluster.stop_parties([FORGER]);
    cluster.start_parties(0..FORGER);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
    sleep_seconds(DELETION_SECONDS).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 3]);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn tombstone_of_one_party_deletes_no_job() {
    assert_result_survives(|cluster, closing| {
        forge_entry(cluster, (TOMBSTONE_PREFIX, "jdaily"), closing)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn archive_entry_of_one_party_replaces_no_job() {
    assert_result_survives(|cluster, _| forge_entry(cluster, (ARCHIVE_PREFIX, "jdaily"), ())).await;
}

#[tokio::test(start_paused = true)]
async fn tombstone_of_one_party_deletes_no_key_epoch() {
    assert_result_survives(|cluster, closing| {
        let Closing::Run { key_epoch, .. } = closing else {
            panic!("expected a run, got {closing:?}");
        };
        let group = [&b"k"[..], &key_epoch.to_be_bytes()].concat();
        forge_entry(cluster, (TOMBSTONE_PREFIX, group), ());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn failure_that_one_party_claims_as_decided_deletes_no_committed_result() {
    assert_result_survives(|cluster, _| {
        let failure = (1u8, "forged cause");
        forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn retirement_by_one_party_leaves_the_key_epoch_usable() {
    let cluster = &Cluster::start_default().await;
    let (record_kind, first_epoch, earlier_count) = (4u8, u64::MAX, 0u8);
    let record = (record_kind, first_epoch, earlier_count);
    forge_record(cluster, USABLE_EPOCHS_NAME, record);
    sleep_seconds(20).await;
    cluster.stop_parties([FORGER]);
    let (job, _) = run_job(cluster, "daily").await;
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn cancellation_without_the_creators_signature_deletes_no_input_before_the_deadline() {
    for ends_series in [false, true] {
        let cluster = &Cluster::start_default().await;
        let parameters = JobParameters {
            deadline: Duration::from_secs(DELETION_SECONDS + 10),
            ..build_parameters("daily")
        };
        let job = cluster.create_job(&parameters).await.unwrap();
        let receipt = cluster.submit_input(&job, 0, 1).await.unwrap();
        let input = BlobName::Content(receipt.record.bundle.header.digest);
        let closing = Closing::Cancelled { ends_series };
        forge_entry(cluster, (DECISION_PREFIX, "jdaily", CLOSING_INDEX), closing);
        sleep_seconds(DELETION_SECONDS).await;
        assert!(list_blobs(cluster).contains(&input), "{closing:?}");
        sleep_seconds(DELETION_SECONDS).await;
        assert!(!list_blobs(cluster).contains(&input), "{closing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn forged_inputs_and_a_failure_delete_no_input_before_the_deadline() {
    let cluster = &Cluster::start_default().await;
    let parameters = JobParameters {
        deadline: Duration::from_secs(DELETION_SECONDS + 10),
        ..build_parameters("daily")
    };
    let job = bare_quorum::create_unsigned_job(cluster, &parameters).await;
    let record = cluster.submit_input(&job, 0, 1).await.unwrap().record;
    let input = BlobName::Content(record.bundle.header.digest);
    // A job is due as soon as every slot has an input. A false one counts only in such a job, if the quorum needs the forger.
    cluster.stop_parties([2]);
    for bank in 1..4 {
        let name = (DECISION_PREFIX, "jdaily", [SLOT_KIND, 0, bank, 0]);
        forge_entry(cluster, name, SlotValue::Fresh(record.clone()));
    }
    sleep_seconds(5).await;
    store_unsigned_failure(cluster, 0..4);
    sleep_seconds(DELETION_SECONDS).await;
    let outcome = cluster.wait_for_result(&job).await;
    assert!(matches!(outcome, Err(ClientError::JobFailed(..))));
    assert!(list_blobs(cluster).contains(&input));
    sleep_seconds(DELETION_SECONDS).await;
    assert!(!list_blobs(cluster).contains(&input));
}

#[tokio::test(start_paused = true)]
async fn tombstones_and_archive_entries_without_certificates_reach_a_wiped_party() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(40),
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with(4, 1, config).await;
    run_job(cluster, "deleted").await;
    sleep_seconds(45).await;
    let (job, _) = run_job(cluster, "archived").await;
    sleep_seconds(5).await;
    cluster.stop_parties(0..4);
    let key = encode_value(&(REGISTER_PREFIX, TOMBSTONE_PREFIX, "jdeleted"));
    let archive_key = encode_value(&(REGISTER_PREFIX, ARCHIVE_PREFIX, "jarchived"));
    remove_certificate(cluster, 0..4, &key);
    remove_certificate(cluster, 0..4, &archive_key);
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties(0..3);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
    assert!((cluster.lock_world().nodes[0].stored.records).contains_key(&key));
}

#[tokio::test(start_paused = true)]
async fn party_is_not_ready_while_its_quorum_has_only_t_holders_of_an_unsigned_archive_entry() {
    let cluster = &Cluster::start_with(8, 2, DirectoryConfig::default()).await;
    cluster.stop_parties(5..8);
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..8, 1).await;
    sleep_seconds(DELETION_SECONDS).await;
    cluster.stop_parties(0..5);
    let key = encode_value(&(REGISTER_PREFIX, ARCHIVE_PREFIX, "jdaily"));
    remove_certificate(cluster, 0..5, &key);
    for (parties, expected) in [(3..8, false), (2..3, true)] {
        cluster.start_parties(parties);
        sleep_seconds(30).await;
        let status = cluster
            .desk
            .get_cluster_status(cluster.get_deadline())
            .await;
        let parties = status.unwrap().parties;
        let reported = [5, 6, 7].map(|index| parties[index].is_ready);
        assert_eq!(reported, [expected; 3]);
        assert_eq!(
            [5, 6, 7].map(|index| is_ready(cluster, index)),
            [expected; 3]
        );
    }
    assert_eq!(cluster.wait_for_total(&job).await, 8);
}

#[tokio::test(start_paused = true)]
async fn tombstone_of_one_party_leaves_the_others_ready() {
    let cluster = &Cluster::start_default().await;
    let closing = Closing::Cancelled { ends_series: false };
    forge_entry(cluster, (TOMBSTONE_PREFIX, "junknown"), closing);
    sleep_seconds(20).await;
    assert!((0..FORGER).all(|index| is_ready(cluster, index)));
}

#[tokio::test(start_paused = true)]
async fn relay_cannot_send_a_message_in_the_name_of_other_parties() {
    let cluster = &Cluster::start_default().await;
    let report = engine::Message::FaultReport(PartySet::from_iter([PartyId(0)]));
    let frame = Message::Engine(report).to_frame().concat();
    let has_forged = Cell::new(true);
    // Party 0 has a link only to the forger, which replaces a frame that it passes on.
    let edit_packet = |packet| match packet {
        Packet::Message(PartyId(0), PartyId(1 | 2), _)
        | Packet::Message(PartyId(1 | 2), PartyId(0), _) => Vec::new(),
        Packet::Message(sender, PartyId(0), Message::Forward(forward))
            if !has_forged.replace(true) =>
        {
            let forge_packet = |index| {
                let message = Message::Forward(Forward {
                    source: PartyId(index),
                    frame: frame.clone().into(),
                    ..forward.clone()
                });
                Packet::Message(sender, PartyId(0), message)
            };
            [1, 2].map(forge_packet).into()
        }
        packet => vec![packet],
    };
    // The genuine reports follow each change of a route.
    let steps = async {
        sleep_seconds(3).await;
        has_forged.set(false);
        sleep_seconds(5).await;
    };
    cluster.run_with_edits(edit_packet, steps).await;
    assert!(has_forged.get());
    let world = cluster.lock_world();
    let statistics = world.nodes[0].party.as_ref().unwrap().get_statistics();
    assert_eq!(statistics.faulty_parties, PartySet::default());
}

#[tokio::test(start_paused = true)]
async fn relay_cannot_answer_a_client_in_the_name_of_a_stopped_party() {
    let cluster = &Cluster::start_default().await;
    cluster.stop_parties([0]);
    for node in &mut cluster.lock_world().nodes[..FORGER] {
        node.ignores_clients = true;
    }
    let job = cluster.create_job(&build_parameters("daily")).await;
    let id = job.unwrap().instance.get_id();
    let forged_count = Cell::new(0);
    let edit_packet = |mut packet| {
        if let Packet::Response(_, response) = &mut packet
            && let ResponseBody::Relayed { party, .. } = &mut response.body
            && *party == PartyId(1)
        {
            *party = PartyId(0);
            forged_count.set(forged_count.get() + 1);
        }
        vec![packet]
    };
    let cancel_job = || cluster.desk.cancel_job(&id, cluster.get_deadline());
    let outcome = cluster.run_with_edits(edit_packet, cancel_job()).await;
    assert!(outcome.is_err() && forged_count.get() > 0, "{outcome:?}");
    cancel_job().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn party_cannot_refuse_an_upload_in_the_name_of_others() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let refusal = SignedRefusal {
        refusal: Refusal::TooManyRevisions,
        signature: [0; 64].into(),
    };
    let has_forged = Cell::new(false);
    let edit_packet = |mut packet| {
        if let Packet::Response(_, response) = &mut packet
            && let ResponseBody::Transfer(status) = &mut response.body
            && !has_forged.replace(true)
        {
            status.outcomes = [1, 2]
                .map(|index| (PartyId(index), Err(refusal.clone())))
                .into();
        }
        vec![packet]
    };
    cluster
        .run_with_edits(edit_packet, cluster.submit_input(&job, 0, 1))
        .await
        .unwrap();
    assert!(has_forged.get());
}

#[tokio::test(start_paused = true)]
async fn signed_request_is_served_only_through_the_relay_that_it_names() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let id = job.instance.get_id();
    for node in &mut cluster.lock_world().nodes[..2] {
        node.ignores_clients = true;
    }
    // The requests for party 2 arrive at the forger, and those for the forger are lost.
    let edit_packet = |packet| match packet {
        Packet::Request(client, _, request) if matches!(&request.body, RequestBody::Relay(_, signed) if signed.value.relay == PartyId(2)) =>
        {
            vec![Packet::Request(client, PartyId(FORGER as u8), request)]
        }
        Packet::Request(_, _, request) if matches!(request.body, RequestBody::Relay(..)) => {
            Vec::new()
        }
        packet => vec![packet],
    };
    let cancel_job = || cluster.desk.cancel_job(&id, cluster.get_deadline());
    assert!(
        cluster
            .run_with_edits(edit_packet, cancel_job())
            .await
            .is_err()
    );
    cancel_job().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn party_behind_one_relay_syncs_after_a_restart_and_learns_that_its_clock_is_wrong() {
    let cluster = &Cluster::start_default().await;
    let restart_party = async {
        sleep_seconds(3).await;
        cluster.start_parties([0]);
        {
            let mut world = cluster.lock_world();
            let (now, party) = (world.now, world.nodes[0].party.as_mut().unwrap());
            party.set_wall_time(now, now + Duration::from_secs(3600));
        }
        sleep_seconds(3).await;
        cluster.lock_world().nodes[0]
            .party
            .as_ref()
            .unwrap()
            .get_statistics()
    };
    let is_cut =
        |sender, receiver, _: &Message| matches!((sender, receiver), (0, 1 | 2) | (1 | 2, 0));
    let statistics = cluster.run_with_drops(is_cut, restart_party).await;
    assert!(statistics.is_ready);
    assert_eq!(statistics.clock_error_seconds, 3600);
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_cancel_a_job() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let closing = Closing::Cancelled { ends_series: false };
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", CLOSING_INDEX), closing);
    sleep_seconds(5).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
}

#[tokio::test(start_paused = true)]
async fn failure_that_one_party_claims_as_decided_prevents_no_repair() {
    let cluster = &Cluster::start_default().await;
    let (job, _) = run_job(cluster, "daily").await;
    let failure = (1u8, "forged cause");
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
    sleep_seconds(5).await;
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties([0]);
    sleep_seconds(10).await;
    cluster.stop_parties([FORGER]);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn forged_failure_is_not_archived_by_parties_that_lose_their_disks_in_turn() {
    let signatures = [0, FORGER as u8].map(|party| (party, Signature::from([0; 64])));
    // The unsigned variant ignores the signatures.
    for variant_index in [1u8, 2] {
        let cluster = &Cluster::start_default().await;
        let (job, _) = run_job(cluster, "daily").await;
        let failure = (variant_index, "forged cause", signatures.to_vec());
        forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
        for party in 0..FORGER {
            sleep_seconds(10).await;
            cluster.lock_world().wipe_disk(party);
            cluster.start_parties([party]);
        }
        sleep_seconds(DELETION_SECONDS).await;
        cluster.stop_parties([FORGER]);
        assert_eq!(cluster.count_archived_jobs(), [1; 3]);
        assert_eq!(cluster.wait_for_total(&job).await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn job_finishes_although_one_party_has_claimed_its_failure_as_decided() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let failure = (1u8, "forged cause");
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
    sleep_seconds(5).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn unsigned_failure_stays_final_and_reaches_a_party_that_has_no_record_of_it() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    store_unsigned_failure(cluster, 1..4);
    sleep_seconds(2).await;
    cluster.stop_parties([FORGER]);
    sleep_seconds(DELETION_SECONDS).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 3]);
    let outcome = cluster.wait_for_result(&job).await;
    assert!(matches!(outcome, Err(ClientError::JobFailed(..))));
}

#[tokio::test(start_paused = true)]
async fn cancellation_that_one_party_claims_as_decided_prevents_no_repair() {
    assert_repair_despite_decision(CLOSING_INDEX, Closing::Cancelled { ends_series: false }).await;
}

/// Checks that a wiped party repairs a result after it has read the forged `value` of the register `index`.
async fn assert_repair_despite_decision(index: [u8; 4], value: impl Serialize) {
    let cluster = &Cluster::start_default().await;
    let (job, _) = run_job(cluster, "daily").await;
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", index), value);
    sleep_seconds(5).await;
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties([0]);
    // The wiped party reads the forger's log first.
    let is_honest_log = |sender, receiver, message: &Message| {
        matches!(
            (sender, receiver, message),
            (1 | 2, 0, Message::Register(_))
        )
    };
    cluster
        .run_with_drops(is_honest_log, sleep_seconds(3))
        .await;
    sleep_seconds(10).await;
    cluster.stop_parties([FORGER]);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}
