//! The order of a retirement that waits for an unapproved input, and a further change that drops that input.
//!
//! Registers are write-once, which the other models check. An announcement, a permission or a proposal takes effect
//! at any later time. The old parties stop for good at any time, and the new ones forget what no register has.
//! An altered party uses any signature that it has seen, and can have the change decided without a permission.

use stateright::{Checker, Model, Property};

const NO_LOSS: &str = "an input is erased only after its move, or for a decided change";
const NO_APPROVED_LOSS: &str = "an input that is approved before the decision of the change moves";
const NO_FREEZE: &str = "the retirement can follow a decided change without the old parties";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_input_approved: bool,
    is_approved_before_decision: bool,
    is_input_moved: bool,
    /// Whether 2t+1 new parties have announced that they lack only the unapproved input.
    is_preparation_announced: bool,
    is_completeness_announced: bool,
    /// Whether a new party has the signatures of 2t+1 old parties on the preparation in memory.
    has_preparation: bool,
    is_preparation_stored: bool,
    /// Whether 2t+1 old parties have signed the retirement. Every process accepts that certificate.
    has_certificate: bool,
    /// Whether the new parties have the old ones' denial of a lost item in memory.
    has_denial: bool,
    is_change_permitted: bool,
    is_change_decided: bool,
    /// By a withdrawal, or by a rival for its version.
    is_change_void: bool,
    /// By the certificate, or by the signatures of 2t+1 new parties on the change.
    is_retired: bool,
    is_old_quorum_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    ApproveInput,
    MoveInput,
    DenyLostItem,
    AnnouncePreparation,
    AnnounceCompleteness,
    SignPreparation,
    StorePreparation,
    SignRetirement,
    PublishCertificate,
    PermitChange,
    DecideChange,
    VoidChange,
    SignChange,
    StopOldQuorum,
    RestartNewParties,
}

/// What a party needs before it permits the decision of the change.
#[derive(Clone, Copy)]
enum Evidence {
    ResponsiveOldQuorum,
    Signatures,
    StoredPreparation,
}

struct DroppingChangeModel {
    evidence: Evidence,
    /// The old parties sign the retirement itself in advance, as in release 0.5.0.
    is_preparation_certificate: bool,
    /// A party signs the change only once the input has moved, if that is approved.
    awaits_approved_input: bool,
    has_altered_party: bool,
    /// The bank may approve between the permission of the change and the retirement.
    has_concurrent_approval: bool,
    /// A job names a further item that the old parties do not have, such as an input that an earlier change has dropped.
    has_lost_item: bool,
}

const RULES: DroppingChangeModel = DroppingChangeModel {
    evidence: Evidence::StoredPreparation,
    is_preparation_certificate: false,
    awaits_approved_input: true,
    has_altered_party: false,
    has_concurrent_approval: false,
    has_lost_item: false,
};

impl State {
    fn awaits_input(&self) -> bool {
        !self.is_input_moved && (self.is_input_approved || !self.is_change_decided)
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
            Step::AnnouncePreparation,
            Step::AnnounceCompleteness,
            Step::SignPreparation,
            Step::StorePreparation,
            Step::SignRetirement,
            Step::PublishCertificate,
            Step::PermitChange,
            Step::DecideChange,
            Step::VoidChange,
            Step::SignChange,
            Step::StopOldQuorum,
            Step::RestartNewParties,
        ]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let has_old_quorum = !state.is_old_quorum_stopped && !state.is_retired;
        let has_data = !self.has_lost_item || state.has_denial;
        let is_unblocked = has_data && !state.is_input_approved && !state.is_change_void;
        let has_evidence = match self.evidence {
            Evidence::ResponsiveOldQuorum => has_old_quorum,
            Evidence::Signatures => state.has_preparation,
            Evidence::StoredPreparation => state.is_preparation_stored,
        };
        let is_concurrent = state.is_change_permitted && !state.is_change_void;
        let flag = match step {
            Step::DenyLostItem if !has_data && has_old_quorum => &mut next.has_denial,
            Step::ApproveInput
                if !state.is_retired && (self.has_concurrent_approval || !is_concurrent) =>
            {
                next.is_approved_before_decision |= !state.is_change_decided;
                &mut next.is_input_approved
            }
            Step::MoveInput if state.is_input_approved && has_old_quorum => {
                &mut next.is_input_moved
            }
            Step::AnnouncePreparation if is_unblocked => &mut next.is_preparation_announced,
            Step::AnnounceCompleteness if has_data && !state.awaits_input() => {
                &mut next.is_completeness_announced
            }
            Step::SignPreparation if state.is_preparation_announced && has_old_quorum => {
                next.has_certificate |= self.is_preparation_certificate;
                &mut next.has_preparation
            }
            Step::StorePreparation if state.has_preparation => &mut next.is_preparation_stored,
            Step::SignRetirement if state.is_completeness_announced && has_old_quorum => {
                &mut next.has_certificate
            }
            Step::PublishCertificate
                if state.has_certificate
                    && (self.has_altered_party || state.is_completeness_announced) =>
            {
                &mut next.is_retired
            }
            Step::PermitChange
                if state.is_retired || self.has_altered_party || (is_unblocked && has_evidence) =>
            {
                &mut next.is_change_permitted
            }
            Step::DecideChange if is_concurrent => &mut next.is_change_decided,
            Step::VoidChange if !state.is_change_decided => &mut next.is_change_void,
            Step::SignChange
                if state.is_change_decided
                    && state.is_preparation_stored
                    && !(self.awaits_approved_input && state.awaits_input()) =>
            {
                &mut next.is_retired
            }
            Step::StopOldQuorum => &mut next.is_old_quorum_stopped,
            Step::RestartNewParties => {
                (next.has_preparation, next.has_denial) = (false, false);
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
            Property::always(NO_APPROVED_LOSS, |_, state: &State| {
                !state.is_retired || state.is_input_moved || !state.is_approved_before_decision
            }),
            Property::always(NO_FREEZE, |model: &Self, state: &State| {
                let last = model.next_state(state, Step::SignChange).unwrap_or(*state);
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
fn a_restart_that_forgets_a_denial_freezes_no_roster() {
    let model = DroppingChangeModel {
        has_lost_item: true,
        ..RULES
    };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn an_altered_party_gets_no_input_erased_after_a_withdrawal() {
    for flags in 0..8 {
        for property in [NO_LOSS, NO_APPROVED_LOSS] {
            let model = DroppingChangeModel {
                has_altered_party: flags & 1 != 0,
                has_concurrent_approval: flags & 2 != 0,
                has_lost_item: flags & 4 != 0,
                ..RULES
            };
            assert!(
                !model.detects_violation(property),
                "{property}, {flags:03b}"
            );
        }
    }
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
fn model_detects_a_decision_without_a_stored_preparation() {
    for evidence in [Evidence::ResponsiveOldQuorum, Evidence::Signatures] {
        assert!(DroppingChangeModel { evidence, ..RULES }.detects_violation(NO_FREEZE));
    }
}

#[test]
fn model_detects_a_retirement_that_is_signed_in_advance() {
    let model = DroppingChangeModel {
        is_preparation_certificate: true,
        has_altered_party: true,
        ..RULES
    };
    assert!(model.detects_violation(NO_LOSS));
}

#[test]
fn model_detects_a_change_that_is_signed_before_an_approved_input_has_moved() {
    let model = DroppingChangeModel {
        awaits_approved_input: false,
        has_concurrent_approval: true,
        ..RULES
    };
    assert!(model.detects_violation(NO_APPROVED_LOSS));
}
