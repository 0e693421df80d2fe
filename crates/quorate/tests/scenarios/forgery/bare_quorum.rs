//! The quorum needs the forger, so no other parties can refute its claims.

use quorate_api::plan::InputRecord;
use quorate_api::request::InputProposal;
use quorate_client::{AmendmentOptions, Series};
use quorate_types::roster::RosterChange;
use quorate_types::signed::Signed;

use super::claimed_values::{AMENDMENT_INDEX, Claim, forge_claim};
use super::roster_changes::count_decisions;
use super::single_witness::{apply_change, assert_quorum_recovers};
use super::*;
use crate::series::wait_for_occurrence;

/// It exceeds the time in which the parties ask about a claim.
const PERIOD: Duration = Duration::from_secs(30);

/// The claims that count without other witnesses, if they are plausible.
pub(super) const BELIEVED_CLAIMS: [Claim; 2] = [Claim::Decision, Claim::Acceptance];

/// Creates the job of `parameters` with the definition that release 0.4.0 would have signed.
pub(super) async fn create_unsigned_job(cluster: &Cluster, parameters: &JobParameters) -> Job {
    let remove_requirement = |mut packet| {
        if let Packet::Request(_, _, request) = &mut packet
            && let RequestBody::CreateJob(signed) = &mut request.body
        {
            let mut definition = signed.value.clone();
            definition.specification.has_signed_slots = false;
            **signed = Signed::new(
                &cluster.roster,
                &cluster.identities[4],
                signed.signer,
                definition,
            );
        }
        vec![packet]
    };
    let job = cluster.run_with_edits(remove_requirement, cluster.create_job(parameters));
    let job = job.await.unwrap();
    assert!(!job.instance.get_specification().has_signed_slots);
    job
}

fn build_open_job(name: &str) -> JobParameters {
    JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters(name)
    }
}

fn build_series() -> JobParameters {
    JobParameters {
        deadline: PERIOD / 2,
        series: Some(Series::new(PERIOD, 3 * PERIOD).with_start_at_creation()),
        ..build_parameters("hourly")
    }
}

/// Returns the register value with which `bank` proposes `proposal` for `position` in its slot of `job`.
fn sign_proposal(
    cluster: &Cluster,
    (job, bank, position): (&Job, usize, u32),
    proposal: InputProposal,
) -> (SlotValue, Signature) {
    let register = (&job.get_id(), position);
    let signature = proposal.sign_value(&cluster.roster, &cluster.identities[bank], register);
    (proposal.to_slot_value(), signature)
}

/// Lets the forger state `value` while party 2 is stopped. Then replaces the forger with that party.
async fn forge_needed_claim(
    cluster: &Cluster,
    claim: Claim,
    register: (&str, [u8; 4]),
    value: impl Serialize,
) {
    cluster.stop_parties([2]);
    forge_claim(cluster, claim, register, value);
    sleep_seconds(10).await;
    cluster.stop_parties([FORGER]);
    cluster.start_parties([2]);
    sleep_seconds(1).await;
}

/// Checks that bank 1 can submit to `job` after the claim of `build_value` for its slot, which gets the input of bank 0.
async fn assert_slot_stays_empty<T: Serialize>(
    (cluster, job): (&Cluster, &Job),
    claim: Claim,
    build_value: impl Fn(InputRecord) -> T,
) {
    let record = cluster.submit_input(job, 0, 1).await.unwrap().record;
    let register = (&*format!("j{}", job.get_id()), [SLOT_KIND, 0, 1, 0]);
    forge_needed_claim(cluster, claim, register, build_value(record)).await;
    cluster.submit_inputs(job, 1..4, 1).await;
    assert_eq!(cluster.wait_for_total(job).await, 4, "{claim:?}");
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_put_a_false_input_into_a_slot() {
    for claim in BELIEVED_CLAIMS {
        let cluster = &Cluster::start_default().await;
        let job = &cluster.create_job(&build_open_job("daily")).await.unwrap();
        assert_slot_stays_empty((cluster, job), claim, SlotValue::Fresh).await;
    }
}

/// A known issue: a true input of such a job can have no signature and a single witness.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "AlreadySubmitted")]
async fn a_party_that_the_quorum_needs_cannot_put_a_false_input_into_a_job_of_release_0_4_0() {
    let cluster = &Cluster::start_default().await;
    let job = &create_unsigned_job(cluster, &build_open_job("daily")).await;
    assert_slot_stays_empty((cluster, job), Claim::Decision, SlotValue::Fresh).await;
}

#[tokio::test(start_paused = true)]
async fn an_amendment_makes_a_series_of_release_0_4_0_require_signatures() {
    let cluster = &Cluster::start_default().await;
    let series = create_unsigned_job(cluster, &build_series()).await;
    let options = AmendmentOptions {
        deadline: Some(PERIOD),
        ..AmendmentOptions::default()
    };
    let id = series.get_id().with_occurrence(None);
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    amendment.await.unwrap();
    let job = &wait_for_occurrence(cluster, &series, 2).await;
    assert_slot_stays_empty((cluster, job), Claim::Decision, SlotValue::Fresh).await;
}

#[tokio::test(start_paused = true)]
async fn a_claimed_amendment_counts_only_with_the_signature_of_the_creator() {
    for (name, expected_deadline) in [("risk-desk", PERIOD), ("auditor", PERIOD / 2)] {
        let cluster = &Cluster::start_default().await;
        let auditor = quorate_types::identity::Identity::from_secret_bytes(&[1; 32]);
        let addition = RosterChange {
            added_clients: [("auditor".to_owned(), auditor.get_public_keys())].into(),
            ..RosterChange::default()
        };
        let roster = apply_change(cluster, addition).await;
        let series = cluster.create_job(&build_series()).await.unwrap();
        let mut definition = series.instance.definition.value.clone();
        definition.specification.deadline = PERIOD;
        let identity = if name == "auditor" {
            &auditor
        } else {
            &*cluster.identities[4]
        };
        let signed = Signed::new(
            &roster,
            identity,
            roster.find_by_name(name).unwrap(),
            definition,
        );
        let (amendment_variant, table_count) = (1u8, 0u8);
        let value = (amendment_variant, signed, table_count);
        forge_needed_claim(
            cluster,
            Claim::Decision,
            ("jhourly@2", AMENDMENT_INDEX),
            value,
        )
        .await;
        let job = wait_for_occurrence(cluster, &series, 2).await;
        assert_eq!(
            job.instance.get_specification().deadline,
            expected_deadline,
            "{name}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_signed_input_counts_for_no_other_bank_or_job() {
    for (signer, name) in [(0, "daily"), (1, "other")] {
        let cluster = &Cluster::start_default().await;
        let job = &cluster.create_job(&build_open_job("daily")).await.unwrap();
        let signed_job = &cluster.create_job(&build_open_job(name)).await.unwrap();
        let build_value = |record| {
            sign_proposal(
                cluster,
                (signed_job, signer, 0),
                InputProposal::Input(record),
            )
        };
        assert_slot_stays_empty((cluster, job), Claim::Decision, build_value).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_restore_a_replaced_input() {
    for claim in BELIEVED_CLAIMS {
        let cluster = &Cluster::start_default().await;
        let job = &cluster.create_job(&build_open_job("daily")).await.unwrap();
        let replaced = cluster.submit_input(job, 0, 100).await.unwrap().record;
        cluster.replace_input(job, 0, 1).await.unwrap();
        let value = sign_proposal(cluster, (job, 0, 0), InputProposal::Input(replaced));
        forge_needed_claim(cluster, claim, ("jdaily", [SLOT_KIND, 2, 0, 0]), value).await;
        cluster.submit_inputs(job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(job).await, 4, "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_fill_a_slot_before_its_job_exists() {
    let cluster = &Cluster::start_default().await;
    let other = cluster.create_job(&build_open_job("other")).await.unwrap();
    let value = SlotValue::Fresh(cluster.submit_input(&other, 0, 1).await.unwrap().record);
    forge_needed_claim(
        cluster,
        Claim::Decision,
        ("jdaily", [SLOT_KIND, 0, 0, 0]),
        value,
    )
    .await;
    let (job, _) = run_job(cluster, "daily").await;
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_use_up_a_slot_with_confirmations() {
    for claim in claimed_values::CLAIMS {
        let cluster = &Cluster::start_default().await;
        let job = cluster.create_job(&build_open_job("daily")).await.unwrap();
        cluster.submit_input(&job, 0, 1).await.unwrap();
        let value = SlotValue::Confirmed { nonce: 1 };
        forge_needed_claim(cluster, claim, ("jdaily", [SLOT_KIND, 1, 0, 0]), value).await;
        assert_eq!(
            count_decisions(cluster, 0, "jdaily", SLOT_KIND),
            1,
            "{claim:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_refuses_a_proposal_that_its_peers_could_not_verify() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_open_job("daily")).await.unwrap();
    cluster.submit_input(&job, 0, 1).await.unwrap();
    let proposal = InputProposal::Confirmation { nonce: 1 };
    let request = cluster.build_commit(1, (job.get_id(), 1), proposal, false);
    let answer = cluster.send_request(0, request).await;
    assert!(
        matches!(answer, ResponseBody::Refused(Refusal::InvalidRequest(_))),
        "{answer:?}"
    );
}

/// Checks that the third occurrence carries the last input of bank 3, after the claim of `build_end` for its slot.
/// `build_end` gets the input before that one.
async fn assert_last_input_is_carried(wipes_party: bool, build_end: fn(InputRecord) -> SlotValue) {
    let cluster = &Cluster::start_default().await;
    let series = cluster.create_job(&build_series()).await.unwrap();
    cluster.submit_inputs(&series, 0..3, 1).await;
    let earlier = cluster.submit_input(&series, 3, 100).await.unwrap().record;
    let second = wait_for_occurrence(cluster, &series, 2).await;
    cluster.submit_inputs(&second, 0..4, 1).await;
    let third = wait_for_occurrence(cluster, &series, 3).await;
    cluster.submit_inputs(&third, 0..3, 1).await;
    cluster.stop_parties(0..4);
    tokio::time::sleep(PERIOD / 2).await;
    if wipes_party {
        cluster.lock_world().wipe_disk(0);
    }
    cluster.start_parties([0, 1]);
    let register = ("jhourly@3", [SLOT_KIND, 0, 3, 0]);
    forge_needed_claim(cluster, Claim::Decision, register, build_end(earlier)).await;
    assert_eq!(cluster.wait_for_total(&third).await, 4);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_falsify_a_carried_input() {
    for wipes_party in [false, true] {
        assert_last_input_is_carried(wipes_party, SlotValue::Carried).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_drop_a_carried_input() {
    for build_end in [
        SlotValue::Expired,
        |_| SlotValue::Closed,
        |_| SlotValue::Excluded,
    ] {
        assert_last_input_is_carried(false, build_end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_signed_input_with_a_single_witness_reaches_a_wiped_party() {
    for removes_bank in [false, true] {
        let random = &mut <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(0);
        let parameters = quorate_math::SharingParameters::new(4, 1).unwrap();
        let (roster, identities) =
            quorate_types::roster::Roster::generate_with_banks(parameters, 5, random);
        let cluster = &Cluster::start_roster(roster, identities, Default::default()).await;
        let other = cluster.create_job(&build_open_job("other")).await.unwrap();
        let record = cluster.submit_input(&other, 0, 1).await.unwrap().record;
        let job = &cluster.create_job(&build_open_job("daily")).await.unwrap();
        let value = sign_proposal(cluster, (job, 5, 0), InputProposal::Input(record));
        if removes_bank {
            let change = RosterChange {
                removed_members: ["bank-05".to_owned()].into(),
                ..RosterChange::default()
            };
            apply_change(cluster, change).await;
        }
        assert_quorum_recovers(cluster, ("jdaily", [SLOT_KIND, 0, 4, 0]), value).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unsigned_values_of_release_0_4_0_with_a_single_witness_reach_a_wiped_party() {
    let cluster = &Cluster::start_default().await;
    let other = cluster.create_job(&build_open_job("other")).await.unwrap();
    let record = cluster.submit_input(&other, 0, 1).await.unwrap().record;
    for (name, position, value) in [
        ("input", 0, SlotValue::Fresh(record)),
        ("confirmation", 1, SlotValue::Confirmed { nonce: 1 }),
    ] {
        create_unsigned_job(cluster, &build_open_job(name)).await;
        let register = (&*format!("j{name}"), [SLOT_KIND, position, 1, 0]);
        assert_quorum_recovers(cluster, register, value).await;
    }
}
