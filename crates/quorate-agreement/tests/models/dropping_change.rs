//! The order of a retirement that waits for an unapproved input, and a further change that drops that input.
//!
//! Registers are write-once, which the other models check. An announcement, a permission or a proposal takes effect
//! at any later time. The old parties stop for good at any time, and the new ones forget what no register has.

use stateright::{Checker, Model, Property};

const NO_LOSS: &str = "an input is erased only after its move, or for a decided change";
const NO_FREEZE: &str = "the retirement can follow a decided change without the old parties";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_input_approved: bool,
    is_input_moved: bool,
    is_announced: bool,
    /// Whether a new party has the signatures of 2t+1 old parties in memory.
    has_signatures: bool,
    is_certificate_stored: bool,
    /// Whether the new parties have the old ones' denial of a lost item in memory.
    has_denial: bool,
    is_change_permitted: bool,
    is_change_decided: bool,
    /// By a withdrawal, or by a rival for its version.
    is_change_void: bool,
    is_retirement_proposed: bool,
    is_retired: bool,
    is_old_quorum_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    ApproveInput,
    MoveInput,
    DenyLostItem,
    Announce,
    Sign,
    StoreCertificate,
    PermitChange,
    DecideChange,
    VoidChange,
    ProposeRetirement,
    DecideRetirement,
    StopOldQuorum,
    RestartNewParties,
}

/// What a party needs before it permits the decision of the change.
#[derive(Clone, Copy)]
enum Evidence {
    ResponsiveOldQuorum,
    Signatures,
    StoredCertificate,
}

struct DroppingChangeModel {
    evidence: Evidence,
    /// Only a party that awaits no input proposes the retirement.
    proposes_if_complete: bool,
    /// The bank may approve between the permission of the change and the retirement.
    has_concurrent_approval: bool,
    /// A job names a further item that the old parties do not have, such as an input that an earlier change has dropped.
    has_lost_item: bool,
}

const RULES: DroppingChangeModel = DroppingChangeModel {
    evidence: Evidence::StoredCertificate,
    proposes_if_complete: true,
    has_concurrent_approval: false,
    has_lost_item: false,
};

impl State {
    fn is_complete(&self) -> bool {
        self.is_input_moved || (self.is_change_decided && !self.is_input_approved)
    }
}

impl DroppingChangeModel {
    fn detects_violation(self, property: &'static str) -> bool {
        (self.checker().spawn_bfs().join().discovery(property)).is_some()
    }
}

impl Model for DroppingChangeModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        actions.extend([
            Step::ApproveInput,
            Step::MoveInput,
            Step::DenyLostItem,
            Step::Announce,
            Step::Sign,
            Step::StoreCertificate,
            Step::PermitChange,
            Step::DecideChange,
            Step::VoidChange,
            Step::ProposeRetirement,
            Step::DecideRetirement,
            Step::StopOldQuorum,
            Step::RestartNewParties,
        ]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let has_old_quorum = !state.is_old_quorum_stopped && !state.is_retired;
        let is_unblocked = !state.is_input_approved && !state.is_change_void;
        let has_evidence = match self.evidence {
            Evidence::ResponsiveOldQuorum => has_old_quorum,
            Evidence::Signatures => state.has_signatures,
            Evidence::StoredCertificate => state.is_certificate_stored,
        };
        let is_concurrent = state.is_change_permitted && !state.is_change_void;
        let awaits_denial = self.has_lost_item && !state.has_denial;
        let flag = match step {
            Step::DenyLostItem if awaits_denial && has_old_quorum => &mut next.has_denial,
            Step::Announce | Step::PermitChange | Step::ProposeRetirement
                if awaits_denial && !state.is_retired =>
            {
                return None;
            }
            Step::ApproveInput if self.has_concurrent_approval || !is_concurrent => {
                &mut next.is_input_approved
            }
            Step::MoveInput if state.is_input_approved && has_old_quorum => {
                &mut next.is_input_moved
            }
            Step::Announce if is_unblocked || state.is_complete() => &mut next.is_announced,
            Step::Sign if state.is_announced && has_old_quorum => &mut next.has_signatures,
            Step::StoreCertificate if state.has_signatures => &mut next.is_certificate_stored,
            Step::PermitChange if state.is_retired || (is_unblocked && has_evidence) => {
                &mut next.is_change_permitted
            }
            Step::DecideChange if is_concurrent => &mut next.is_change_decided,
            Step::VoidChange if !state.is_change_decided => &mut next.is_change_void,
            Step::ProposeRetirement
                if (state.has_signatures || state.is_certificate_stored)
                    && (state.is_complete() || !self.proposes_if_complete) =>
            {
                &mut next.is_retirement_proposed
            }
            Step::DecideRetirement if state.is_retirement_proposed => &mut next.is_retired,
            Step::StopOldQuorum => &mut next.is_old_quorum_stopped,
            Step::RestartNewParties => {
                (next.has_signatures, next.has_denial) = (false, false);
                return Some(next);
            }
            _ => return None,
        };
        *flag = true;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| {
                !state.is_retired || state.is_input_moved || state.is_change_decided
            }),
            Property::always(NO_FREEZE, |model: &Self, state: &State| {
                let steps = [Step::ProposeRetirement, Step::DecideRetirement];
                let last = (steps.into_iter()).fold(*state, |state, step| {
                    model.next_state(&state, step).unwrap_or(state)
                });
                !state.is_change_decided || last.is_retired
            }),
            Property::sometimes("the input is dropped", |_, state: &State| {
                state.is_retired && !state.is_input_moved
            }),
            Property::sometimes("the input moves after a withdrawal", |_, state: &State| {
                state.is_change_permitted && state.is_change_void && state.is_retired
            }),
        ]
    }
}

#[test]
fn a_dropping_change_loses_no_input_and_freezes_no_roster() {
    RULES.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn a_concurrent_approval_loses_no_input() {
    let model = DroppingChangeModel {
        has_concurrent_approval: true,
        ..RULES
    };
    assert!(!model.detects_violation(NO_LOSS));
}

#[test]
#[should_panic(expected = "the roster is frozen")]
fn a_concurrent_approval_freezes_no_roster() {
    let model = DroppingChangeModel {
        has_concurrent_approval: true,
        ..RULES
    };
    assert!(!model.detects_violation(NO_FREEZE), "the roster is frozen");
}

#[test]
#[should_panic(expected = "the roster is frozen")]
fn a_restart_that_forgets_a_denial_freezes_no_roster() {
    let model = DroppingChangeModel {
        has_lost_item: true,
        ..RULES
    };
    assert!(!model.detects_violation(NO_FREEZE), "the roster is frozen");
}

#[test]
fn model_detects_a_decision_without_a_stored_certificate() {
    for evidence in [Evidence::ResponsiveOldQuorum, Evidence::Signatures] {
        assert!(DroppingChangeModel { evidence, ..RULES }.detects_violation(NO_FREEZE));
    }
}

#[test]
fn model_detects_a_retirement_that_an_incomplete_party_proposes() {
    let model = DroppingChangeModel {
        proposes_if_complete: false,
        ..RULES
    };
    assert!(model.detects_violation(NO_LOSS));
}

/// An altered party proposes whether or not it is complete, and its peers accept the stored certificate.
#[test]
#[should_panic(expected = "the unapproved input is erased")]
fn an_altered_party_gets_no_input_erased_after_a_withdrawal() {
    let model = DroppingChangeModel {
        proposes_if_complete: false,
        ..RULES
    };
    let is_erased = model.detects_violation(NO_LOSS);
    assert!(!is_erased, "the unapproved input is erased");
}
