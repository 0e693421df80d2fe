//! Model checks of the rules for votes whose values lack a proof.

use super::model::{AGREEMENT, FORGED, Fault, ProofRules, RegisterModel, VALIDITY};
use super::model_checks::{assert_safe, assert_violation, build_three_party_model};
use crate::register::testing::INPUT;
use crate::register::vote::{Ballot, Choice, EndorsementState, Proposal, ProposalKind, Vote};

const DELAY_RULES: ProofRules = ProofRules {
    delayed_value: Some(INPUT),
    forged_votes: Vec::new(),
    restricts_votes: true,
    excludes_holders: true,
};

fn build_model(max_ballot_count: usize, faults: &[Fault], rules: ProofRules) -> RegisterModel {
    RegisterModel {
        proofs: Some(rules),
        ..build_three_party_model(max_ballot_count, faults)
    }
}

/// One party proposes, and the last one sends `choice` for the forged value. Its other votes are true, and
/// a forged endorsement would hide them, so the model has no second legitimate value.
fn build_forgery_model(choice: Choice, restricts_votes: bool) -> RegisterModel {
    let rules = ProofRules {
        delayed_value: None,
        forged_votes: vec![Vote {
            choice,
            ..Vote::default()
        }],
        restricts_votes,
        ..DELAY_RULES
    };
    let mut model = build_model(0, &[Fault::Wipe], rules);
    model.proposals[1] = None;
    model
}

fn list_forged_choices() -> [Choice; 2] {
    let proposal = Proposal::new(FORGED, ProposalKind::Ordinary);
    [
        Choice::Endorsed(proposal, EndorsementState::Cast),
        Choice::Accepted(Ballot::default(), FORGED),
    ]
}

#[test]
#[ignore = "second tier"]
fn delayed_proofs_are_safe_with_a_classic_ballot_or_a_lost_disk() {
    assert_safe(build_model(1, &[], DELAY_RULES));
    assert_safe(build_model(0, &[Fault::Wipe], DELAY_RULES));
}

#[test]
fn no_party_supports_a_forged_value() {
    for choice in list_forged_choices() {
        assert_safe(build_forgery_model(choice, true));
    }
}

#[test]
fn model_detects_unrestricted_forged_votes() {
    for choice in list_forged_choices() {
        assert_violation(build_forgery_model(choice, false), VALIDITY);
    }
}

#[test]
#[ignore = "second tier"]
fn model_detects_a_responder_whose_acceptance_is_deferred() {
    let rules = ProofRules {
        excludes_holders: false,
        ..DELAY_RULES
    };
    assert_violation(build_model(0, &[Fault::Wipe], rules), AGREEMENT);
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_delayed_proofs_are_safe_with_a_classic_ballot_and_a_lost_disk() {
    assert_safe(build_model(1, &[Fault::Wipe], DELAY_RULES));
}

#[test]
#[ignore = "takes up to minutes"]
fn exhaustive_no_classic_ballot_chooses_a_forged_value() {
    for choice in list_forged_choices() {
        assert_safe(RegisterModel {
            max_ballot_count: 1,
            ..build_forgery_model(choice, true)
        });
    }
}
