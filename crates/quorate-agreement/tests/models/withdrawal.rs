//! The marker that orders the withdrawal of a roster change against its decision.
//!
//! Registers are write-once, which the other models check. A proposal stays in the network for good, each party
//! learns each decision at any time, and a party that loses its disk forgets what it has learned.

use std::collections::BTreeSet;

use itertools::iproduct;
use stateright::{Checker, Model, Property};

const PARTY_COUNT: usize = 3;
const WITHDRAWAL: &str = "a change whose withdrawal is confirmed is never decided";

/// What the register after the proposal decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum NextValue {
    Withdrawal,
    Marker,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Party {
    knows_approvals: bool,
    next_value: Option<NextValue>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    parties: [Party; PARTY_COUNT],
    is_approved: bool,
    next_proposals: BTreeSet<NextValue>,
    next_decision: Option<NextValue>,
    is_change_proposed: bool,
    is_change_decided: bool,
    is_withdrawal_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Approve,
    RequestWithdrawal,
    DecideNext(NextValue),
    DecideChange,
    LearnApprovals,
    LearnNext,
    ProposeChange,
    /// The party verifies and copies the change that an altered party has endorsed.
    CopyChange,
    ConfirmWithdrawal,
    LoseDisk,
}

struct WithdrawalModel {
    /// A party proposes the change only after it has learned the marker.
    proposes_after_marker: bool,
    /// A party copies the change only after it has learned the marker.
    copies_after_marker: bool,
}

const RULES: WithdrawalModel = WithdrawalModel {
    proposes_after_marker: true,
    copies_after_marker: true,
};

impl Model for WithdrawalModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        let steps = [
            Step::Approve,
            Step::RequestWithdrawal,
            Step::DecideNext(NextValue::Withdrawal),
            Step::DecideNext(NextValue::Marker),
            Step::DecideChange,
            Step::LearnApprovals,
            Step::LearnNext,
            Step::ProposeChange,
            Step::CopyChange,
            Step::ConfirmWithdrawal,
            Step::LoseDisk,
        ];
        actions.extend(iproduct!(0..PARTY_COUNT, steps));
    }

    fn next_state(&self, state: &State, (party, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        let own = &mut state.parties[party];
        let is_final = own.next_value == Some(NextValue::Marker);
        let is_withdrawn = own.next_value == Some(NextValue::Withdrawal);
        match step {
            Step::Approve => state.is_approved = true,
            Step::RequestWithdrawal => _ = state.next_proposals.insert(NextValue::Withdrawal),
            Step::DecideNext(value) if state.next_proposals.contains(&value) => {
                state.next_decision.get_or_insert(value);
            }
            Step::DecideChange => state.is_change_decided = state.is_change_proposed,
            Step::LearnApprovals => own.knows_approvals = state.is_approved,
            Step::LearnNext => own.next_value = state.next_decision,
            Step::ProposeChange if own.knows_approvals && !is_withdrawn => {
                match is_final || !self.proposes_after_marker {
                    true => state.is_change_proposed = true,
                    false => _ = state.next_proposals.insert(NextValue::Marker),
                }
            }
            // The value carries its approvals.
            Step::CopyChange if state.is_approved && (is_final || !self.copies_after_marker) => {
                state.is_change_proposed = true
            }
            Step::ConfirmWithdrawal if is_withdrawn => state.is_withdrawal_confirmed = true,
            Step::LoseDisk => *own = Party::default(),
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WITHDRAWAL, |_, state: &State| {
                !(state.is_withdrawal_confirmed && state.is_change_decided)
            }),
            Property::sometimes(
                "the change is decided despite a request to withdraw it",
                |_, state: &State| {
                    state.is_change_decided && state.next_proposals.contains(&NextValue::Withdrawal)
                },
            ),
            Property::sometimes(
                "a withdrawal wins against the marker",
                |_, state: &State| {
                    state.is_withdrawal_confirmed
                        && state.next_proposals.contains(&NextValue::Marker)
                },
            ),
        ]
    }
}

#[test]
fn a_confirmed_withdrawal_holds() {
    RULES.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn model_detects_a_proposal_without_the_marker() {
    let model = WithdrawalModel {
        proposes_after_marker: false,
        ..RULES
    };
    model
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery(WITHDRAWAL);
}

#[test]
fn model_detects_a_copy_without_the_marker() {
    let model = WithdrawalModel {
        copies_after_marker: false,
        ..RULES
    };
    model
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery(WITHDRAWAL);
}
