//! A model of a job whose last bank is removed while its input is proposed. The deadline does not pass.
//!
//! The closing register calls the production voting rules, at three parties with a quorum of two. A party may act
//! on any of the votes that were sent. The bank's slot is a write-once register, in which a ballot can drop an
//! input that less than a quorum has accepted.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use quorate_types::ids::{PartyId, PartySet};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::model::{AGREEMENT, EpochValues, NEW_EPOCH, OLD_EPOCH};
use crate::register::instance::Instance;
use crate::register::quorums::Quorums;
use crate::register::value_versions::ValueVersions;
use crate::register::vote::{Proposal, ProposalKind, Vote};
use crate::register::{RegisterIndex, RegisterKey};

const DUE_TIME: &str = "a closing names the earlier roster only if the job was due under it";
const EXCLUSION: &str = "the removed bank is neither carried nor absent in the plan";
const PROGRESS: &str = "any quorum that knows the removal decides the closing";

const PARTY_COUNT: usize = 3;
const QUORUMS: Quorums = Quorums {
    vote_count: 2,
    default_count: 2,
    responder_count: 2,
    source_count: 2,
};

#[derive(Clone, Copy)]
struct ClosingModel {
    max_ballot_count: usize,
    /// A party applies [`Instance::is_end_outdated`].
    skips_outdated_end: bool,
    /// A party that knows the removal ends the bank's slot with its exclusion.
    excludes_removed_bank: bool,
}

const RULES: ClosingModel = ClosingModel {
    max_ballot_count: 1,
    skips_outdated_end: true,
    excludes_removed_bank: true,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum SlotDecision {
    Input,
    Excluded,
    CarriedOrAbsent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PartyState {
    knows_removal: bool,
    has_accepted_input: bool,
    vote: Vote,
    /// Each with `knows_removal` at that time.
    sent_votes: BTreeSet<(Vote, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    parties: [PartyState; PARTY_COUNT],
    slot: Option<SlotDecision>,
    ballot_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    LearnRemoval,
    AcceptInput,
    EndSlot,
    CastVote { vote: Vote, starts_ballot: bool },
}

/// The votes that a party counts, each with its sender and whether that knew the removal.
type View<'a> = [(usize, &'a (Vote, bool))];

impl ClosingModel {
    /// Returns the register of `party` after it has applied the voting rules to `view`.
    fn advance_instance(&self, party: usize, own: &PartyState, view: &View) -> Instance {
        let key = &RegisterKey::new(b"", RegisterIndex::FIRST);
        let mut versions = ValueVersions::new(Box::new(EpochValues(own.knows_removal.into())));
        let mut instance = Instance {
            vote: own.vote.clone(),
            proposal: Some(Proposal::new(OLD_EPOCH, ProposalKind::End)),
            is_end_permitted: own.knows_removal || own.has_accepted_input,
            ..Instance::default()
        };
        for &(sender, (vote, knows_removal)) in view {
            instance.record_vote(PartyId(sender as u8), vote.clone());
            versions.record_peer_version(PartyId(sender as u8), (*knows_removal).into());
        }
        instance.is_end_outdated = self.skips_outdated_end
            && (instance.find_endorsed_end(&QUORUMS))
                .is_some_and(|value| versions.precedes_own_version(key, value));
        instance.advance_vote(
            &QUORUMS,
            party as u64,
            &|value| versions.raise_version(key, value.clone()),
            &|peer, value| versions.refuses_value(peer, key, value),
        );
        instance
    }

    /// Returns whether `quorum` decides after it has learned the removal, with one ballot timeout at most.
    fn can_decide(&self, state: &State, quorum: &[usize]) -> bool {
        let mut parties = state.parties.clone();
        let voters = PartySet::from_iter(quorum.iter().map(|&party| PartyId(party as u8)));
        let (hop_count, timeout_hop) = (10, 5);
        (0..hop_count).any(|hop| {
            let votes = parties.clone().map(|own| (own.vote, true));
            let view = Vec::from_iter(quorum.iter().map(|&party| (party, &votes[party])));
            quorum.iter().any(|&party| {
                parties[party].knows_removal = true;
                let mut instance = self.advance_instance(party, &parties[party], &view);
                if instance.is_contested(&QUORUMS, voters) || hop == timeout_hop {
                    instance.start_ballot(&QUORUMS, party as u64);
                }
                parties[party].vote = instance.vote.clone();
                instance.find_decision(&QUORUMS).is_some()
            })
        })
    }
}

impl State {
    fn find_decisions(&self) -> BTreeSet<&Bytes> {
        let acceptances = self.parties.iter().flat_map(|own| {
            (own.sent_votes.iter())
                .filter_map(|(vote, _)| vote.get_acceptance())
                .unique()
        });
        (acceptances.counts().into_iter())
            .filter_map(|((_, value), count)| (count >= QUORUMS.vote_count).then_some(value))
            .collect()
    }

    fn has_decided(&self, closing: &Bytes) -> bool {
        self.find_decisions().contains(closing)
    }

    fn count_input_acceptances(&self) -> usize {
        (self.parties.iter().filter(|own| own.has_accepted_input)).count()
    }
}

impl Model for ClosingModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let sent_votes = Vec::from_iter(
            (state.parties.iter().enumerate())
                .flat_map(|(party, own)| own.sent_votes.iter().map(move |vote| (party, vote))),
        );
        let views = (0..=QUORUMS.vote_count)
            .flat_map(|count| sent_votes.iter().copied().combinations(count))
            .filter(|view| view.iter().map(|(party, _)| party).all_unique());
        let mut steps = BTreeSet::new();
        for (view, (party, own)) in views.cartesian_product(state.parties.iter().enumerate()) {
            let mut instance = self.advance_instance(party, own, &view);
            let mut add_step = |vote: &Vote, starts_ballot| {
                let vote = vote.clone();
                steps.insert((
                    party,
                    Step::CastVote {
                        vote,
                        starts_ballot,
                    },
                ));
            };
            if instance.vote != own.vote {
                add_step(&instance.vote, false);
            }
            if state.ballot_count < self.max_ballot_count {
                instance.start_ballot(&QUORUMS, party as u64);
                add_step(&instance.vote, true);
            }
        }
        actions.extend(steps);
        let other_steps = [Step::LearnRemoval, Step::AcceptInput, Step::EndSlot];
        actions.extend((0..PARTY_COUNT).cartesian_product(other_steps));
    }

    fn next_state(&self, state: &State, (party, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        let own = &mut state.parties[party];
        match step {
            Step::LearnRemoval => own.knows_removal = true,
            // After the removal, an accepted input changes no permission.
            Step::AcceptInput if !own.knows_removal && state.slot.is_none() => {
                own.has_accepted_input = true;
                state.slot = (state.count_input_acceptances() >= QUORUMS.vote_count)
                    .then_some(SlotDecision::Input);
            }
            Step::EndSlot if own.knows_removal && state.slot.is_none() => {
                state.slot = Some(match self.excludes_removed_bank {
                    true => SlotDecision::Excluded,
                    false => SlotDecision::CarriedOrAbsent,
                })
            }
            Step::CastVote {
                vote,
                starts_ballot,
            } if vote != own.vote => {
                own.sent_votes.insert((vote.clone(), own.knows_removal));
                own.vote = vote;
                state.ballot_count += usize::from(starts_ballot);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| {
                state.find_decisions().len() <= 1
            }),
            Property::always(DUE_TIME, |_, state: &State| {
                !state.has_decided(&OLD_EPOCH) || state.count_input_acceptances() > 0
            }),
            Property::always(EXCLUSION, |_, state: &State| {
                !state.has_decided(&OLD_EPOCH) || state.slot != Some(SlotDecision::CarriedOrAbsent)
            }),
            Property::always(PROGRESS, |model: &Self, state| {
                ((0..PARTY_COUNT).combinations(QUORUMS.vote_count))
                    .all(|quorum| model.can_decide(state, &quorum))
            }),
            Property::sometimes("the later roster is decided", |_, state: &State| {
                state.has_decided(&NEW_EPOCH)
            }),
            Property::sometimes(
                "the earlier roster is decided, and the input is dropped",
                |_, state: &State| {
                    state.has_decided(&OLD_EPOCH) && state.slot == Some(SlotDecision::Excluded)
                },
            ),
        ]
    }
}

fn assert_violation(model: ClosingModel, property: &'static str) {
    let checker = (model.checker()).finish_when(HasDiscoveries::AnyOf([property].into()));
    checker.spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn a_removed_bank_is_not_carried_in_ballot_zero() {
    let model = ClosingModel {
        max_ballot_count: 0,
        ..RULES
    };
    model.checker().spawn_dfs().join().assert_properties();
}

#[test]
#[ignore = "takes two minutes"]
fn exhaustive_removed_bank_is_not_carried_in_a_classic_ballot() {
    RULES.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn acceptance_of_an_outdated_closing_is_unsafe() {
    let model = ClosingModel {
        max_ballot_count: 0,
        skips_outdated_end: false,
        ..RULES
    };
    assert_violation(model, DUE_TIME);
}

#[test]
fn a_carried_input_in_the_slot_of_a_removed_bank_is_unsafe() {
    let model = ClosingModel {
        max_ballot_count: 0,
        excludes_removed_bank: false,
        ..RULES
    };
    assert_violation(model, EXCLUSION);
}
