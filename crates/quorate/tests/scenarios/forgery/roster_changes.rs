//! One party can neither block the changes of the roster with invented values, nor force one early.

use quorate_api::roster_change::{RosterApproval, RosterProposal};
use quorate_math::SharingParameters;
use quorate_types::identity::Identity;
use quorate_types::ids::MemberId;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::signed::Signed;
use rand::SeedableRng;

use super::claimed_values::{CLAIMS, Claim, FIRST_INDEX, forge_claim, spread_claims};
use super::*;

const SIGNATURE_KIND: u8 = 1;
pub(super) const PROPOSAL_KIND: u8 = 2;
pub(super) const FINAL_MARKER: u8 = 0;

pub(super) fn build_party_removal(name: &str) -> RosterChange {
    RosterChange {
        removed_parties: [name.to_owned()].into(),
        ..RosterChange::default()
    }
}

/// Proposes `change`, and approves it with the three members whose parties are unaltered.
pub(super) async fn approve_change(cluster: &Cluster, change: &RosterChange) -> Roster {
    let deadline = cluster.get_deadline();
    let roster = cluster.banks[0].propose_roster_change(change, deadline);
    let roster = roster.await.unwrap();
    for bank in &cluster.banks[..FORGER] {
        let approval = bank.approve_roster_change(roster.get_fingerprint(), deadline);
        approval.await.unwrap();
    }
    roster
}

pub(super) fn count_decisions(cluster: &Cluster, party: usize, group: &str, kind: u8) -> usize {
    let prefix = encode_value(&(REGISTER_PREFIX, DECISION_PREFIX, group, kind));
    (cluster.lock_world().nodes[party].stored.records.iter())
        .filter(|(key, record)| key.starts_with(&prefix) && record[0] == ENTRY_RECORD)
        .count()
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_block_a_change() {
    let keys = Identity::from_secret_bytes(&[1; 32]).get_public_keys();
    let change = RosterChange {
        added_clients: [("auditor".to_owned(), keys)].into(),
        ..RosterChange::default()
    };
    let indices = [
        FIRST_INDEX,
        [SIGNATURE_KIND, 0, 0, 0],
        [PROPOSAL_KIND, 0, 0, 0],
        [PROPOSAL_KIND, 0, 1, 0],
    ];
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        for index in indices {
            forge_claim(cluster, claim, ("m1", index), (FINAL_MARKER, 0u8));
        }
        forge_claim(cluster, claim, ("m1", indices[2]), FINAL_MARKER);
        spread_claims(cluster).await;
        let fingerprints = [approve_change(cluster, &change).await.get_fingerprint()];
        let outcome = (cluster.desk).wait_for_roster(&fingerprints, cluster.get_deadline());
        outcome.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_block_the_approvals_of_its_removal() {
    let change = build_party_removal("bank-04");
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let proposed = cluster.roster.apply_change(change.clone()).unwrap();
        let group = format!("a{}", proposed.get_fingerprint());
        forge_claim(cluster, claim, (&group, FIRST_INDEX), ());
        spread_claims(cluster).await;
        approve_change(cluster, &change).await;
        let status = cluster.desk.get_roster_status(cluster.get_deadline()).await;
        let approvers = &status.unwrap().pending_changes[0].approved_by;
        assert_eq!(approvers, &["bank-01", "bank-02", "bank-03"], "{claim:?}");
    }
}

/// Starts four parties whose predecessor never retires. Returns the decision of an approved change of them.
async fn start_second_epoch() -> (Cluster, impl Serialize) {
    let random = &mut rand_chacha::ChaCha20Rng::seed_from_u64(0);
    let (first, identities) = Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
    let mut identities = Vec::from_iter(
        identities
            .into_iter()
            .chain([Identity::generate_keys(random)]),
    );
    let change = RosterChange {
        replaced_keys: [("bank-04".to_owned(), identities[5].get_public_keys())].into(),
        ..RosterChange::default()
    };
    let roster = first.apply_change(change).unwrap();
    let signatures = (first.get_parties().iter()).map(|party| {
        first.sign_successor(
            &identities[party.to_index()],
            party,
            roster.get_fingerprint(),
        )
    });
    let signatures = signatures.collect();
    let roster = roster.with_signatures(signatures).unwrap();
    identities.swap_remove(FORGER);

    let cluster = Cluster::start_roster(roster, identities, DirectoryConfig::default()).await;
    let decision = build_removal_decision(&cluster);
    (cluster, decision)
}

/// Returns the decision of an approved change that removes the party of bank-04, as release 0.4.0 proposed it.
pub(super) fn build_removal_decision(cluster: &Cluster) -> impl Serialize + use<> {
    build_decision(cluster, build_party_removal("bank-04"), false)
}

/// Returns the decision of `change` as the first proposal of bank-01, with three approvals.
pub(super) fn build_decision(
    cluster: &Cluster,
    change: RosterChange,
    requires_evidence: bool,
) -> impl Serialize + use<> {
    let (roster, identities) = (&cluster.roster, &cluster.identities);
    let approval = RosterApproval {
        fingerprint: (roster.apply_change(change.clone()).unwrap()).get_fingerprint(),
        approved_at: Default::default(),
    };
    let approvals = Vec::from_iter((0..3).map(|member| {
        Signed::new(
            roster,
            &identities[usize::from(member)],
            MemberId(member),
            approval,
        )
    }));
    let proposal = RosterProposal {
        parent: roster.get_fingerprint(),
        position: 0,
        change: Some(change),
        requires_evidence,
    };
    let proposal = Signed::new(roster, &identities[0], MemberId(0), proposal);
    (proposal, approvals)
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_decide_a_change_of_the_parties_before_the_previous_retirement() {
    for claim in CLAIMS {
        let (cluster, decision) = &start_second_epoch().await;
        forge_claim(cluster, claim, ("m2", FIRST_INDEX), decision);
        spread_claims(cluster).await;
        let counts = [0, 1, 2].map(|party| count_decisions(cluster, party, "m2", 0));
        assert_eq!(counts, [0; 3], "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_party_signs_a_decided_change_of_the_parties_before_the_previous_retirement() {
    let (cluster, decision) = &start_second_epoch().await;
    forge_claim(cluster, Claim::Decision, ("m2", FIRST_INDEX), decision);
    let key = encode_value(&(REGISTER_PREFIX, DECISION_PREFIX, "m2", FIRST_INDEX));
    {
        let nodes = &mut cluster.lock_world().nodes;
        let record = nodes[FORGER].stored.records[&key].clone();
        nodes[2].stored.records.insert(key, record);
    }
    cluster.start_parties([2]);
    sleep_seconds(10).await;
    assert_eq!(count_decisions(cluster, 0, "m2", 0), 1);
    assert_eq!(count_decisions(cluster, 0, "m2", SIGNATURE_KIND), 0);
}

#[tokio::test(start_paused = true)]
async fn one_party_cannot_decide_a_change_whose_withdrawal_is_confirmed() {
    assert_withdrawal_holds(None, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_party_that_the_quorum_needs_cannot_decide_a_withdrawn_change() {
    assert_withdrawal_holds(Some(2), true).await;
}

async fn assert_withdrawal_holds(stopped_party: Option<usize>, requires_evidence: bool) {
    let keys = Identity::from_secret_bytes(&[1; 32]).get_public_keys();
    let change = RosterChange {
        added_clients: [("auditor".to_owned(), keys)].into(),
        ..RosterChange::default()
    };
    for claim in CLAIMS {
        let cluster = &Cluster::start_default().await;
        let (proposer, deadline) = (&cluster.banks[0], cluster.get_deadline());
        proposer
            .propose_roster_change(&change, deadline)
            .await
            .unwrap();
        proposer.withdraw_roster_change(deadline).await.unwrap();
        cluster.stop_parties(stopped_party);
        // The forger has kept approvals that were in transit.
        forge_claim(
            cluster,
            claim,
            ("m1", FIRST_INDEX),
            build_decision(cluster, change.clone(), requires_evidence),
        );
        sleep_seconds(40).await;
        assert_eq!(count_decisions(cluster, 0, "m1", 0), 0, "{claim:?}");
    }
}
