//! A quorum of one informed, one lagging and one wiped party verifies a value without any other party.

use quorate_api::statement::JobCancelled;
use quorate_types::identity::Identity;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::signed::Signed;

use super::bare_quorum::BELIEVED_CLAIMS;
use super::claimed_values::{CLAIMS, Claim, FIRST_INDEX, forge_claim};
use super::roster_changes::{
    FINAL_MARKER, PROPOSAL_KIND, approve_change, build_decision, build_party_removal,
    build_removal_decision, count_decisions,
};
use super::*;

const NONCE_INDEX: [u8; 4] = [1, 0, 0, 0];
const READINESS_KIND: u8 = 3;

/// Gives only party 3 the decision `value` of `register`, stops party 2 and wipes party 0.
/// Checks that parties 0 and 1 learn the decision, and that party 0 syncs.
pub(super) async fn assert_quorum_recovers(
    cluster: &Cluster,
    register @ (group, index): (&str, [u8; 4]),
    value: impl Serialize,
) {
    cluster.stop_parties(0..4);
    cluster.lock_world().wipe_disk(0);
    forge_claim(cluster, Claim::Decision, register, value);
    cluster.start_parties([0, 1]);
    sleep_seconds(10).await;
    let counts = [0, 1].map(|party| count_decisions(cluster, party, group, index[0]));
    assert_eq!(counts, [1; 2], "{register:?}");
    assert!(is_ready(cluster, 0), "{register:?}");
}

/// Stores a decided change at all parties, which then certify it. No party of the returned successor runs.
async fn certify_successor(cluster: &Cluster, requires_evidence: bool) -> Roster {
    let decision = build_decision(cluster, build_party_removal("bank-04"), requires_evidence);
    forge_claim(cluster, Claim::Decision, ("m1", FIRST_INDEX), decision);
    let key = encode_value(&(REGISTER_PREFIX, DECISION_PREFIX, "m1", FIRST_INDEX));
    {
        let nodes = &mut cluster.lock_world().nodes;
        let record = nodes[FORGER].stored.records[&key].clone();
        nodes[2].stored.records.insert(key, record);
    }
    cluster.start_parties([2]);
    sleep_seconds(5).await;
    let change = build_party_removal("bank-04");
    cluster.roster.apply_change(change).unwrap()
}

pub(super) async fn apply_change(cluster: &Cluster, change: RosterChange) -> Roster {
    let roster = approve_change(cluster, &change).await;
    let fingerprints = [roster.get_fingerprint()];
    let outcome = cluster.banks[0].wait_for_roster(&fingerprints, cluster.get_deadline());
    outcome.await.unwrap();
    roster
}

#[tokio::test(start_paused = true)]
async fn a_decided_change_is_verified_while_no_new_party_is_ready() {
    let cluster = &Cluster::start_default().await;
    let decision = build_removal_decision(cluster);
    assert_quorum_recovers(cluster, ("m1", FIRST_INDEX), decision).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_and_a_nonce_are_verified_while_no_new_party_is_ready() {
    let cluster = &Cluster::start_default().await;
    let epoch = certify_successor(cluster, false).await.get_epoch();
    assert_quorum_recovers(cluster, ("h", FIRST_INDEX), epoch).await;
    assert_quorum_recovers(cluster, ("h", NONCE_INDEX), Some([7u8; 32])).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_is_verified_after_the_removal_of_its_signer() {
    let cluster = &Cluster::start_default().await;
    let parameters = JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters("daily")
    };
    let id = cluster.create_job(&parameters).await.unwrap().get_id();
    let identity = Identity::from_secret_bytes(&[1; 32]);
    let replacement = RosterChange {
        added_clients: [("second-desk".to_owned(), identity.get_public_keys())].into(),
        removed_members: ["risk-desk".to_owned()].into(),
        ..RosterChange::default()
    };
    let roster = apply_change(cluster, replacement).await;
    let signer = roster.find_by_name("second-desk").unwrap();
    let request = Signed::new(&roster, &identity, signer, JobCancelled { job: &id });
    let removal = RosterChange {
        removed_members: ["second-desk".to_owned()].into(),
        ..RosterChange::default()
    };
    apply_change(cluster, removal).await;
    let closing = Closing::Cancelled { ends_series: false };
    let cancellation = (closing, true, request.signature);
    assert_quorum_recovers(cluster, ("jdaily", CLOSING_INDEX), cancellation).await;
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_decide_an_approved_change_before_its_parties_are_ready() {
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let decision = build_removal_decision(cluster);
        forge_claim(cluster, claim, ("m1", FIRST_INDEX), decision);
        sleep_seconds(40).await;
        let decision_count = count_decisions(cluster, 0, "m1", 0);
        assert_eq!(decision_count, 0, "the change is decided: {claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_seal_the_epoch_before_its_successor_is_ready() {
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let epoch = certify_successor(cluster, false).await.get_epoch();
        forge_claim(cluster, claim, ("h", FIRST_INDEX), epoch);
        sleep_seconds(40).await;
        let decision_count = count_decisions(cluster, 0, "h", 0);
        assert_eq!(decision_count, 0, "the epoch is sealed: {claim:?}");
    }
}

/// Lets the forger state the readiness of `parties` of `successor`, each with the signature of `get_signer`.
fn forge_readiness(
    cluster: &Cluster,
    (successor, parties): (&Roster, Range<u8>),
    claim: Claim,
    get_signer: fn(usize) -> usize,
) {
    for party in parties {
        let identity = &cluster.identities[get_signer(party.into())];
        let signature =
            identity.sign_value(successor, "quorate v5 party ready", &successor.get_epoch());
        forge_claim(
            cluster,
            claim,
            ("h", [READINESS_KIND, party, 0, 0]),
            signature,
        );
    }
}

/// Checks that the forger cannot seal with the readiness of all but one of the new parties that a quorum needs.
async fn assert_epoch_stays_open(claim: Claim, requires_evidence: bool) {
    let cluster = &Cluster::start_default().await;
    let successor = &certify_successor(cluster, requires_evidence).await;
    cluster.stop_parties([2]);
    forge_readiness(cluster, (successor, 0..2), claim, |party| party);
    forge_readiness(cluster, (successor, 2..3), claim, |_| FORGER);
    forge_claim(cluster, claim, ("h", FIRST_INDEX), successor.get_epoch());
    sleep_seconds(10).await;
    cluster.stop_parties([FORGER]);
    cluster.start_parties([2]);
    sleep_seconds(10).await;
    let decision_count = count_decisions(cluster, 0, "h", 0);
    assert_eq!(decision_count, 0, "the epoch is sealed: {claim:?}");
    let (job, _) = run_job(cluster, "daily").await;
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_seal_the_epoch_before_its_successor_is_ready() {
    for claim in BELIEVED_CLAIMS {
        assert_epoch_stays_open(claim, true).await;
    }
}

/// A known issue: the true seal of such a change can have no evidence and a single witness.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the epoch is sealed")]
async fn a_party_that_the_quorum_needs_cannot_seal_a_change_of_release_0_4_0_early() {
    assert_epoch_stays_open(Claim::Decision, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_is_verified_by_readiness_that_only_its_witness_has_accepted() {
    let cluster = &Cluster::start_default().await;
    let successor = &certify_successor(cluster, true).await;
    cluster.stop_parties(0..4);
    forge_readiness(cluster, (successor, 0..3), Claim::Acceptance, |party| party);
    assert_quorum_recovers(cluster, ("h", FIRST_INDEX), successor.get_epoch()).await;
}

/// Approves a change of the parties, and lets the forger accept its marker. Returns its decision, with the signatures of
/// `signers` for the new parties.
async fn build_final_decision(cluster: &Cluster, signers: [usize; 3]) -> impl Serialize + use<> {
    let change = build_party_removal("bank-04");
    let successor = approve_change(cluster, &change).await;
    cluster.stop_parties(0..4);
    forge_claim(
        cluster,
        Claim::Acceptance,
        ("m1", [PROPOSAL_KIND, 0, 1, 0]),
        FINAL_MARKER,
    );
    let signatures = signers.map(|signer| {
        (cluster.identities[signer]).sign_value(
            &successor,
            "quorate v5 party prepared",
            &successor.get_epoch(),
        )
    });
    (
        build_decision(cluster, change, true),
        Vec::from_iter((0..).map(PartyId).zip(signatures)),
    )
}

#[tokio::test(start_paused = true)]
async fn a_change_is_verified_by_a_marker_that_only_its_witness_has_accepted() {
    let cluster = &Cluster::start_default().await;
    let decision = build_final_decision(cluster, [0, 1, 2]).await;
    assert_quorum_recovers(cluster, ("m1", FIRST_INDEX), decision).await;
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_decide_a_change_before_its_parties_are_ready() {
    for claim in BELIEVED_CLAIMS {
        let cluster = &Cluster::start_default().await;
        let decision = build_final_decision(cluster, [0, 1, FORGER]).await;
        cluster.start_parties([0, 1]);
        forge_claim(cluster, claim, ("m1", FIRST_INDEX), decision);
        sleep_seconds(20).await;
        assert_eq!(
            count_decisions(cluster, 0, "m1", PROPOSAL_KIND),
            2,
            "{claim:?}"
        );
        assert_eq!(count_decisions(cluster, 0, "m1", 0), 0, "{claim:?}");
    }
}
