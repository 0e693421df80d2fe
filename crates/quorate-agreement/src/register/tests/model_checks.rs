//! Exhaustive checks of the model, and of weakened protocols in which it must find a violation.
//!
//! Two quorums of an allowed cluster share at least two parties, so a single lost disk exposes no
//! defect there. Three parties with a quorum of two share only one, which is the harder case.

use bytes::Bytes;
use stateright::{Checker, HasDiscoveries, Model};

use super::model::{AGREEMENT, DEADLINE, EXCLUSION, Fault, RegisterModel};
use crate::register::quorums::Quorums;
use crate::register::testing::{ABSENT, INPUT, OTHER_INPUT};
use crate::register::vote::{Proposal, ProposalKind};

fn make_proposal(value: Bytes) -> Option<Proposal> {
    let kind = match value.starts_with(&ABSENT) {
        true => ProposalKind::Default,
        false => ProposalKind::Ordinary,
    };
    Some(Proposal { value, kind })
}

/// Two of four parties propose different inputs.
pub(super) fn build_four_party_model(max_ballot_count: usize, faults: &[Fault]) -> RegisterModel {
    RegisterModel {
        quorums: Quorums::new(4, 1),
        min_deadline_count: 2,
        proposals: vec![make_proposal(INPUT), make_proposal(OTHER_INPUT), None, None],
        max_ballot_count,
        has_scheduled_ballots: false,
        faults: faults.to_vec(),
        has_fencing: true,
        retirement: None,
        proofs: None,
    }
}

/// Two of three parties propose different inputs.
pub(super) fn build_three_party_model(max_ballot_count: usize, faults: &[Fault]) -> RegisterModel {
    let mut model = build_four_party_model(max_ballot_count, faults);
    model.proposals.truncate(3);
    model.quorums.vote_count = 2;
    model.quorums.responder_count = 2;
    model
}

/// One of three parties proposes an input, and `deadline_count` others pass the deadline.
fn build_deadline_model(
    deadline_count: usize,
    max_ballot_count: usize,
    faults: &[Fault],
) -> RegisterModel {
    let mut model = build_three_party_model(max_ballot_count, faults);
    model.proposals[1..=deadline_count].fill(make_proposal(ABSENT));
    model
}

pub(super) fn assert_safe(model: RegisterModel) {
    let checker = model.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

pub(super) fn assert_violation(model: RegisterModel, property: &'static str) {
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let path = checker.assert_any_discovery(property);
    println!("{:#?}", path.into_actions());
}

#[test]
fn classic_ballot_is_safe_beside_ballot_zero() {
    assert_safe(build_three_party_model(1, &[]));
}

#[test]
#[ignore = "second tier"]
fn scheduled_ballot_is_safe_beside_ballot_zero() {
    assert_safe(RegisterModel {
        has_scheduled_ballots: true,
        ..build_three_party_model(1, &[])
    });
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_scheduled_ballot_is_safe_with_a_lost_disk() {
    assert_safe(RegisterModel {
        has_scheduled_ballots: true,
        ..build_three_party_model(1, &[Fault::Wipe])
    });
}

#[test]
fn two_lost_disks_are_safe() {
    assert_safe(build_three_party_model(0, &[Fault::Wipe, Fault::Wipe]));
}

#[test]
fn rollback_within_the_limit_is_safe() {
    assert_safe(build_four_party_model(0, &[Fault::Rollback]));
}

#[test]
#[ignore = "second tier"]
fn two_processes_from_one_disk_never_both_vote() {
    assert_safe(build_four_party_model(0, &[Fault::Duplicate]));
}

#[test]
#[ignore = "second tier"]
fn two_processes_that_supersede_each_other_never_both_vote() {
    let mut model = build_three_party_model(0, &[Fault::Duplicate, Fault::Restart]);
    model.quorums = Quorums::new(3, 1);
    assert_safe(model);
}

#[test]
fn model_detects_two_voting_processes_with_one_responder_too_few() {
    let mut model = build_four_party_model(0, &[Fault::Duplicate]);
    model.quorums.responder_count -= 1;
    assert_violation(model, EXCLUSION);
}

#[test]
fn deadline_path_is_safe() {
    assert_safe(build_deadline_model(2, 1, &[]));
    assert_safe(build_deadline_model(2, 0, &[Fault::Wipe]));
    assert_safe(build_deadline_model(1, 0, &[Fault::Wipe]));
    assert_safe(build_deadline_model(1, 0, &[Fault::Restart]));
}

#[test]
fn different_defaults_are_safe() {
    for deadline_count in [2, 3] {
        let mut model = build_three_party_model(usize::from(deadline_count == 3), &[Fault::Wipe]);
        model.proposals = vec![
            make_proposal(ABSENT),
            make_proposal("absent too".into()),
            None,
        ];
        (model.quorums.default_count, model.min_deadline_count) = (deadline_count, deadline_count);
        let checker = model.checker().spawn_dfs().join();
        checker.assert_no_discovery(AGREEMENT);
        checker.assert_no_discovery(DEADLINE);
    }
}

#[test]
fn model_detects_a_quorum_of_2t() {
    let mut model = build_four_party_model(0, &[]);
    model.quorums.vote_count -= 1;
    assert_violation(model, AGREEMENT);
}

#[test]
fn model_detects_a_missing_sync() {
    let mut model = build_three_party_model(0, &[Fault::Wipe]);
    (model.quorums.responder_count, model.quorums.source_count) = (0, 0);
    assert_violation(model, AGREEMENT);
}

#[test]
fn model_detects_one_source_too_few() {
    let mut model = build_three_party_model(0, &[Fault::Wipe]);
    model.quorums.source_count -= 1;
    assert_violation(model, AGREEMENT);
}

#[test]
#[ignore = "second tier"]
fn model_detects_votes_of_forgotten_incarnations() {
    let mut model = build_three_party_model(0, &[Fault::Wipe, Fault::Wipe]);
    model.has_fencing = false;
    assert_violation(model, AGREEMENT);
}

#[test]
fn model_detects_a_rollback_beyond_the_limit() {
    assert_violation(build_three_party_model(0, &[Fault::Rollback]), AGREEMENT);
}

#[test]
fn model_detects_a_default_from_one_clock() {
    let mut model = build_deadline_model(1, 0, &[]);
    model.quorums.default_count -= 1;
    assert_violation(model, DEADLINE);
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_two_classic_ballots_are_safe() {
    assert_safe(build_three_party_model(2, &[]));
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_classic_ballot_is_safe_with_a_lost_disk() {
    assert_safe(build_three_party_model(1, &[Fault::Wipe]));
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_classic_ballot_is_safe_with_a_restart() {
    let mut model = build_three_party_model(1, &[Fault::Restart]);
    model.proposals[2] = make_proposal(ABSENT);
    assert_safe(model);
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_classic_ballot_is_safe_with_deadlines_and_a_lost_disk() {
    assert_safe(build_deadline_model(2, 1, &[Fault::Wipe]));
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_classic_ballot_is_safe_with_four_parties() {
    assert_safe(build_four_party_model(1, &[]));
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_classic_ballot_is_safe_with_two_processes() {
    let mut model = build_three_party_model(1, &[Fault::Duplicate]);
    model.quorums = Quorums::new(3, 1);
    assert_safe(model);
}
