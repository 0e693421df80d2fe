//! Exhaustive checks that a deleted key epoch is never decided, and that each rule is needed for it.

use super::model::{Fault, OLD_EPOCH, RETIREMENT, RegisterModel, RetirementRules};
use super::model_checks::{
    assert_safe, assert_violation, build_four_party_model, build_three_party_model,
};
use crate::register::vote::{Proposal, ProposalKind};

const RULES: RetirementRules = RetirementRules {
    report_count: 2,
    is_any_vote_a_use: true,
    is_sent_with_votes: true,
    is_recovered: true,
    has_fencing: true,
    uses_value_versions: false,
};

const VERSION_RULES: RetirementRules = RetirementRules {
    uses_value_versions: true,
    ..RULES
};

/// Lets the first party propose the old epoch, and every party retire it. The proposal is no default,
/// so it spreads without further support, which is the harder case.
fn add_retirement(mut model: RegisterModel, rules: RetirementRules) -> RegisterModel {
    model.proposals[0] = Some(Proposal {
        value: OLD_EPOCH,
        kind: ProposalKind::Ordinary,
    });
    model.retirement = Some(rules);
    model
}

#[test]
#[ignore = "second tier"]
fn deleted_epoch_is_not_decided_in_a_classic_ballot() {
    assert_safe(add_retirement(build_three_party_model(1, &[]), RULES));
}

#[test]
fn deleted_epoch_is_not_decided_after_a_lost_disk() {
    assert_safe(add_retirement(
        build_three_party_model(0, &[Fault::Wipe]),
        RULES,
    ));
}

#[test]
fn deleted_epoch_is_not_decided_among_four_parties() {
    let rules = RetirementRules {
        report_count: 3,
        ..RULES
    };
    assert_safe(add_retirement(build_four_party_model(0, &[]), rules));
}

#[test]
fn outdated_roster_version_is_not_decided_after_a_lost_disk() {
    assert_safe(add_retirement(
        build_three_party_model(0, &[Fault::Wipe]),
        VERSION_RULES,
    ));
}

#[test]
#[ignore = "takes a minute"]
fn exhaustive_outdated_roster_version_is_not_decided_in_a_classic_ballot() {
    let model = build_three_party_model(1, &[]);
    assert_safe(add_retirement(model.clone(), VERSION_RULES));
    let rules = RetirementRules {
        is_sent_with_votes: false,
        ..VERSION_RULES
    };
    assert_violation(add_retirement(model, rules), RETIREMENT);
}

#[test]
fn reports_of_less_than_a_quorum_are_unsafe() {
    let rules = RetirementRules {
        report_count: 1,
        ..RULES
    };
    assert_violation(
        add_retirement(build_three_party_model(0, &[]), rules),
        RETIREMENT,
    );
}

#[test]
fn report_after_a_vote_for_another_value_is_unsafe() {
    let rules = RetirementRules {
        is_any_vote_a_use: false,
        ..RULES
    };
    assert_violation(
        add_retirement(build_three_party_model(1, &[]), rules),
        RETIREMENT,
    );
}

#[test]
fn promise_without_the_retirement_is_unsafe() {
    let rules = RetirementRules {
        is_sent_with_votes: false,
        ..RULES
    };
    assert_violation(
        add_retirement(build_three_party_model(1, &[]), rules),
        RETIREMENT,
    );
}

#[test]
fn sync_without_the_retirement_is_unsafe() {
    let rules = RetirementRules {
        is_recovered: false,
        ..RULES
    };
    let model = build_three_party_model(0, &[Fault::Wipe]);
    assert_violation(add_retirement(model, rules), RETIREMENT);
}

#[test]
fn report_of_a_superseded_incarnation_is_unsafe() {
    let rules = RetirementRules {
        has_fencing: false,
        ..RULES
    };
    let model = build_three_party_model(0, &[Fault::Wipe]);
    assert_violation(add_retirement(model, rules), RETIREMENT);
}
