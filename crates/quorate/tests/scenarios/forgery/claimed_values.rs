//! A value that one party invents for a register of a job, or for the seal, has no effect.

use quorate_client::Series;
use quorate_protocol::message::DirectoryMessage;

use super::roster_changes::count_decisions;
use super::*;
use crate::cluster::get_refusal;
use crate::series::{PERIOD, wait_for_occurrence};

const VOTE_RECORD: u8 = 2;
pub(super) const FIRST_INDEX: [u8; 4] = [0; 4];
pub(super) const AMENDMENT_INDEX: [u8; 4] = [4, 0, 0, 0];
const FIRST_BALLOT: (u32, u64) = (0, 0);

/// How the forger states a value.
#[derive(Clone, Copy, Debug)]
pub(super) enum Claim {
    Decision,
    Acceptance,
    Endorsement,
}

pub(super) const CLAIMS: [Claim; 3] = [Claim::Decision, Claim::Acceptance, Claim::Endorsement];

/// Lets the forger state `value` for the register `index` in `group`.
pub(super) fn forge_claim(
    cluster: &Cluster,
    claim: Claim,
    (group, index): (&str, [u8; 4]),
    value: impl Serialize,
) {
    let (name, encoded) = ((DECISION_PREFIX, group, index), encode_value(&value));
    match claim {
        Claim::Decision => forge_entry(cluster, name, value),
        Claim::Acceptance => {
            let choice = (2u8, FIRST_BALLOT, encoded);
            forge_record(cluster, name, (VOTE_RECORD, FIRST_BALLOT, choice))
        }
        Claim::Endorsement => {
            let (is_ordinary, is_cast) = (0u8, 1u8);
            let choice = (1u8, encoded, is_ordinary, is_cast);
            forge_record(cluster, name, (VOTE_RECORD, FIRST_BALLOT, choice))
        }
    }
}

/// Restarts party 0 with an empty disk and then party 1, so that both read the forger in a sync. Then stops the forger.
pub(super) async fn spread_claims(cluster: &Cluster) {
    sleep_seconds(1).await;
    cluster.lock_world().wipe_disk(0);
    for party in [0, 1] {
        cluster.start_parties([party]);
        sleep_seconds(1).await;
    }
    cluster.stop_parties([FORGER]);
}

/// Checks that an open job takes a replacement and every input, and finishes after each claim of `value` for `register`.
async fn assert_job_finishes(register: (&str, [u8; 4]), value: impl Serialize) {
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let job = cluster.create_job(&build_parameters("daily")).await;
        let job = job.unwrap();
        cluster.submit_input(&job, 0, 2).await.unwrap();
        forge_claim(cluster, claim, register, &value);
        spread_claims(cluster).await;
        cluster.replace_input(&job, 0, 1).await.unwrap();
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4, "{claim:?}");
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn cancellation_with_an_invalid_signature_ends_no_job() {
    let closing = Closing::Cancelled { ends_series: false };
    let cancellation = (closing, true, Signature::from([0; 64]));
    assert_job_finishes(("jdaily", CLOSING_INDEX), cancellation).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_close_a_job_early() {
    let (_, closing) = run_job(&Cluster::start_default().await, "other").await;
    assert_job_finishes(("jdaily", CLOSING_INDEX), closing).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_end_an_empty_slot_early() {
    for value in [SlotValue::Closed, SlotValue::Excluded] {
        assert_job_finishes(("jdaily", [SLOT_KIND, 0, 1, 0]), value).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_seal_the_epoch() {
    assert_job_finishes(("h", FIRST_INDEX), [0u8; 32]).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_move_a_register_to_the_next_epoch() {
    assert_job_finishes(("jdaily", CLOSING_INDEX), [u8::MAX; 20]).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_occupy_a_job_id() {
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let other = cluster.create_job(&build_parameters("other")).await;
        let definition = other.unwrap().instance.definition.clone();
        forge_claim(cluster, claim, ("jdaily", FIRST_INDEX), definition);
        spread_claims(cluster).await;
        let (job, _) = run_job(cluster, "daily").await;
        assert_eq!(cluster.wait_for_total(&job).await, 3, "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_end_a_series_or_skip_its_occurrences() {
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let parameters = JobParameters {
            deadline: PERIOD / 2,
            series: Some(Series::new(PERIOD, PERIOD).with_start_at_creation()),
            ..build_parameters("hourly")
        };
        let series = cluster.create_job(&parameters).await.unwrap();
        let end = Closing::Cancelled { ends_series: true };
        forge_claim(cluster, claim, ("jhourly@1", CLOSING_INDEX), end);
        let missed_until = (4u8, u32::MAX);
        forge_claim(cluster, claim, ("jhourly@2", AMENDMENT_INDEX), missed_until);
        spread_claims(cluster).await;
        let job = wait_for_occurrence(cluster, &series, 2).await;
        cluster.submit_inputs(&job, 0..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4, "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_highest_ballot_of_one_party_blocks_no_register() {
    let cluster = &Cluster::start_default().await;
    let max_round = (1 << 24) + (cluster.lock_world().now.0 / 1_000_000) as u32;
    for (name, round) in [("first", max_round), ("second", u32::MAX)] {
        let job = cluster.create_job(&build_parameters(name)).await.unwrap();
        let (vote, group) = ((VOTE_RECORD, (round, u64::MAX), 0u8), format!("j{name}"));
        forge_record(cluster, (DECISION_PREFIX, group, CLOSING_INDEX), vote);
        spread_claims(cluster).await;
        cluster.submit_inputs(&job, 0..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4, "{round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_to_cancel_needs_the_creators_signature() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("daily")).await;
    let id = job.unwrap().get_id();
    let request = RequestBody::CancelJob(id.clone(), [0; 64].into());
    let answer = cluster.send_request(4, request).await;
    assert!(matches!(
        answer,
        ResponseBody::Refused(Refusal::NotCreator(_))
    ));
}

/// Cancels a job, and restarts all parties. `holders` have the decision, signed or as release 0.3.0 stored it,
/// and the others have empty disks.
async fn store_cancellation(cluster: &Cluster, holders: Range<usize>, is_signed: bool) -> Job {
    let job = cluster.create_job(&build_parameters("daily")).await;
    let (job, deadline) = (job.unwrap(), cluster.get_deadline());
    let cancellation = cluster.desk.cancel_job(&job.get_id(), deadline).await;
    cancellation.unwrap();
    sleep_seconds(1).await;
    cluster.stop_parties(0..4);
    let key = encode_value(&(REGISTER_PREFIX, DECISION_PREFIX, "jdaily", CLOSING_INDEX));
    let (mut world, closing) = (
        cluster.lock_world(),
        Closing::Cancelled { ends_series: false },
    );
    for node in world.nodes[holders.clone()]
        .iter_mut()
        .filter(|_| !is_signed)
    {
        let record = node.stored.records.get_mut(&key).unwrap();
        let (kind, sequence): (u8, u64) = postcard::from_bytes(record).unwrap();
        *record = encode_value(&(kind, sequence, encode_value(&closing))).into();
    }
    (0..holders.start).for_each(|party| world.wipe_disk(party));
    job
}

#[tokio::test(start_paused = true)]
async fn stored_cancellations_reach_parties_with_empty_disks() {
    for (holders, is_signed) in [(1..4, false), (2..4, false), (2..4, true)] {
        let cluster = &Cluster::start_default().await;
        let job = store_cancellation(cluster, holders.clone(), is_signed).await;
        cluster.start_parties(0..holders.start + 2);
        sleep_seconds(5).await;
        cluster.stop_parties([3]);
        let refusal = get_refusal(cluster.submit_input(&job, 0, 1).await);
        assert!(matches!(refusal, Refusal::JobClosed(..)), "{refusal:?}");
        let outcome = cluster.wait_for_result(&job).await;
        assert!(matches!(outcome, Err(ClientError::JobFailed(..))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_abandoned_a_job_alone_signs_no_claimed_failure() {
    let cluster = &Cluster::start_default().await;
    let (job, _) = run_job(cluster, "daily").await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    let plan = result.certificate.plan.compute_digest();
    let failure = (1u8, "forged cause");
    forge_entry(cluster, (DECISION_PREFIX, "jdaily", OUTCOME_INDEX), failure);
    sleep_seconds(5).await;
    // Without the result, party 0 has abandoned the job, and the forger asks for signatures.
    for party in [0, FORGER] {
        let node = &mut cluster.lock_world().nodes[party];
        (node.blobs).retain(|name, _| matches!(name, BlobName::Content(_)));
        (node.stored.records).retain(|key, _| !key.starts_with(b"e"));
    }
    let (key, record) = ([&b"ea"[..], &plan.0.0].concat(), vec![1].into());
    (cluster.lock_world().nodes[0].stored.records).insert(key, record);
    cluster.start_parties([0, FORGER]);
    let (query_count, vote_count) = (Cell::new(0), Cell::new(0));
    let count_messages = |sender, receiver, message: &Message| {
        match message {
            Message::Directory(DirectoryMessage::FailureQuery(_)) if receiver == 0 => {
                query_count.update(|count| count + 1)
            }
            Message::Directory(DirectoryMessage::FailureVote(_)) if sender == 0 => {
                vote_count.update(|count| count + 1)
            }
            _ => {}
        }
        let is_repair = matches!(
            message,
            Message::Engine(_) | Message::Directory(DirectoryMessage::Results(_))
        );
        is_repair && receiver == FORGER
    };
    cluster
        .run_with_drops(count_messages, sleep_seconds(10))
        .await;
    assert!(query_count.get() > 0);
    assert_eq!(vote_count.get(), 0);
}

/// Returns each claim for a job with signed slots, and for one of release 0.4.0, which only the peers can refute.
fn iter_slot_claims() -> impl Iterator<Item = (Claim, bool)> {
    (CLAIMS.into_iter()).flat_map(|claim| [(claim, true), (claim, false)])
}

async fn create_job(cluster: &Cluster, parameters: &JobParameters, is_signed: bool) -> Job {
    match is_signed {
        true => cluster.create_job(parameters).await.unwrap(),
        false => super::bare_quorum::create_unsigned_job(cluster, parameters).await,
    }
}

/// Creates a job that stays open for longer than the parties ask about a claim.
async fn create_open_job(cluster: &Cluster, is_signed: bool) -> Job {
    let parameters = JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters("daily")
    };
    create_job(cluster, &parameters, is_signed).await
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_put_a_false_input_into_a_slot() {
    for (claim, is_signed) in iter_slot_claims() {
        let cluster = &Cluster::start_default().await;
        let job = create_open_job(cluster, is_signed).await;
        let record = cluster.submit_input(&job, 0, 1).await.unwrap().record;
        let register = ("jdaily", [SLOT_KIND, 0, 1, 0]);
        forge_claim(cluster, claim, register, SlotValue::Fresh(record));
        sleep_seconds(10).await;
        spread_claims(cluster).await;
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(
            cluster.wait_for_total(&job).await,
            4,
            "{claim:?}, is_signed={is_signed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_confirm_an_empty_slot() {
    for is_signed in [true, false] {
        let (cluster, group) = (&Cluster::start_default().await, "jdaily");
        create_open_job(cluster, is_signed).await;
        for (bank, claim) in (0..).zip(CLAIMS) {
            forge_claim(
                cluster,
                claim,
                (group, [SLOT_KIND, 0, bank, 0]),
                SlotValue::Confirmed { nonce: 1 },
            );
        }
        sleep_seconds(10).await;
        assert_eq!(count_decisions(cluster, 0, group, SLOT_KIND), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn empty_slot_that_one_party_claims_after_the_deadline_prevents_no_repair() {
    assert_repair_despite_decision([SLOT_KIND, 0, 1, 0], SlotValue::Closed).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_end_the_slot_of_a_due_job_with_a_false_input() {
    for (claim, is_signed) in iter_slot_claims() {
        let cluster = &Cluster::start_default().await;
        let job = create_job(cluster, &build_parameters("daily"), is_signed).await;
        cluster.submit_inputs(&job, 1..3, 1).await;
        let record = cluster.submit_input(&job, 0, 1).await.unwrap().record;
        forge_claim(
            cluster,
            claim,
            ("jdaily", [SLOT_KIND, 0, 3, 0]),
            SlotValue::Carried(record),
        );
        assert_eq!(
            cluster.wait_for_total(&job).await,
            3,
            "{claim:?}, is_signed={is_signed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_end_a_slot_without_its_carried_input() {
    for (claim, is_signed) in iter_slot_claims() {
        let cluster = &Cluster::start_default().await;
        let parameters = JobParameters {
            deadline: PERIOD / 2,
            series: Some(Series::new(PERIOD, PERIOD).with_start_at_creation()),
            ..build_parameters("hourly")
        };
        let series = create_job(cluster, &parameters, is_signed).await;
        cluster.submit_inputs(&series, 0..4, 1).await;
        forge_claim(
            cluster,
            claim,
            ("jhourly@2", [SLOT_KIND, 0, 3, 0]),
            SlotValue::Closed,
        );
        let job = wait_for_occurrence(cluster, &series, 2).await;
        cluster.submit_inputs(&job, 0..3, 1).await;
        assert_eq!(
            cluster.wait_for_total(&job).await,
            4,
            "{claim:?}, is_signed={is_signed}"
        );
    }
}
