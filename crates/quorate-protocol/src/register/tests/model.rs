//! A model of one register, whose steps call the production voting and recovery rules.
//!
//! Every vote stays in the network for good, and a party may act on any subset of the votes, which
//! covers loss, duplication and reordering. Timers and deadlines fire at any time. The exchange of a
//! sync with one peer is a single step. The decision log is left to the randomized test.

use std::collections::BTreeSet;

use quorate_types::ids::{PartyId, PartySet};
use stateright::{Model, Property};

use crate::register::instance::Instance;
use crate::register::quorums::Quorums;
use crate::register::vote::{Proposal, Vote};

pub(crate) const AGREEMENT: &str = "at most one value is decided";
pub(crate) const DEADLINE: &str = "a default is decided only after enough deadlines have passed";
pub(crate) const PROGRESS: &str = "a value is decided after all faults and ballots";

const MAX_PARTY_COUNT: usize = 4;

/// The known incarnation of each party.
type Vector = [u8; MAX_PARTY_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// A restart with an intact disk.
    Restart,
    /// A restart with an empty disk, which the party detects.
    Wipe,
    /// A restart with any earlier vote, which the party does not detect.
    Rollback,
}

#[derive(Clone)]
pub(crate) struct RegisterModel {
    pub quorums: Quorums,
    /// The number of deadlines that the `DEADLINE` property requires.
    pub min_deadline_count: usize,
    /// What each party may propose.
    pub proposals: Vec<Option<Proposal>>,
    pub max_ballot_count: usize,
    /// These faults happen in order, at any time and at any party.
    pub faults: Vec<Fault>,
    /// Votes of superseded incarnations are discarded.
    pub has_fencing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PartyState {
    vote: Vote,
    vector: Vector,
    is_damaged: bool,
    /// The responders and the sources of a sync in progress.
    sync: Option<(PartySet, PartySet)>,
    /// All votes that the party has sent, with its vector at that time.
    sent_votes: BTreeSet<(Vector, Vote)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    parties: Vec<PartyState>,
    ballot_count: usize,
    fault_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    CastVote {
        party: usize,
        vote: Vote,
        starts_ballot: bool,
    },
    Crash {
        party: usize,
        stored_vote: Vote,
    },
    ReadPeer {
        party: usize,
        peer: usize,
    },
}

impl RegisterModel {
    /// Calls `visit` with each set of up to a quorum of votes that a party with `vector` may count.
    fn visit_views(&self, state: &State, vector: Vector, visit: &mut impl FnMut(&Instance)) {
        self.extend_view(state, vector, &mut Vec::new(), visit);
    }

    fn extend_view<'a>(
        &self,
        state: &'a State,
        vector: Vector,
        view: &mut Vec<(usize, u8, &'a Vote)>,
        visit: &mut impl FnMut(&Instance),
    ) {
        let is_stale = |&(party, incarnation, _): &(usize, u8, _)| incarnation < vector[party];
        if self.has_fencing && view.iter().any(is_stale) {
            return;
        }
        let mut instance = Instance::default();
        for &(party, _, vote) in view.iter() {
            instance.record_vote(PartyId(party as u8), vote.clone());
        }
        visit(&instance);
        if view.len() == self.quorums.vote_count {
            return;
        }
        for party in view.last().map_or(0, |last| last.0 + 1)..state.parties.len() {
            for (sent_vector, vote) in &state.parties[party].sent_votes {
                view.push((party, sent_vector[party], vote));
                self.extend_view(state, merge_vectors(vector, *sent_vector), view, visit);
                view.pop();
            }
        }
    }

    fn add_voting_steps(&self, state: &State, party: usize, steps: &mut BTreeSet<Step>) {
        let own = &state.parties[party];
        let nonce = (party * 16) as u64 + u64::from(own.vector[party]);
        let mut add_step = |vote: &Vote, starts_ballot| {
            steps.insert(Step::CastVote {
                party,
                vote: vote.clone(),
                starts_ballot,
            });
        };
        self.visit_views(state, own.vector, &mut |view| {
            let mut instance = view.clone();
            for proposal in [&None, &self.proposals[party]] {
                instance.vote = own.vote.clone();
                instance.proposal = proposal.clone();
                instance.advance_vote(&self.quorums, nonce);
                if instance.vote != own.vote {
                    add_step(&instance.vote, false);
                }
                let promised = instance.vote.promised;
                instance.start_ballot(&self.quorums, nonce);
                if instance.vote.promised != promised && state.ballot_count < self.max_ballot_count
                {
                    add_step(&instance.vote, true);
                }
            }
        });
    }

    fn read_peer(&self, state: &mut State, party: usize, peer: usize) {
        let incarnation = state.parties[party].vector[party];
        state.parties[peer].merge_vector(std::array::from_fn(|index| {
            if index == party { incarnation } else { 0 }
        }));
        let source = state.parties[peer].clone();
        let own = &mut state.parties[party];
        own.merge_vector(source.vector);
        own.vote.recover_from(&source.vote);
        if let Some((responders, sources)) = &mut own.sync {
            responders.insert(PartyId(peer as u8));
            if !source.is_damaged {
                sources.insert(PartyId(peer as u8));
            }
        }
    }

    fn finish_sync(&self, own: &mut PartyState) {
        if let Some((responders, sources)) = own.sync
            && self.quorums.is_sync_complete(
                responders.len() + 1,
                sources.len() + usize::from(!own.is_damaged),
            )
        {
            (own.sync, own.is_damaged) = (None, false);
            own.send_vote();
        }
    }

    /// Returns every value that some learner can decide.
    fn find_decisions(&self, state: &State) -> BTreeSet<bytes::Bytes> {
        let mut acceptances = state.clone();
        for party in &mut acceptances.parties {
            party
                .sent_votes
                .retain(|(_, vote)| vote.get_acceptance().is_some());
        }
        let mut decisions = BTreeSet::new();
        self.visit_views(&acceptances, Vector::default(), &mut |view| {
            decisions.extend(view.find_decision(&self.quorums).cloned());
        });
        decisions
    }
}

impl PartyState {
    fn send_vote(&mut self) {
        if self.vote != Vote::default() {
            self.sent_votes.insert((self.vector, self.vote.clone()));
        }
    }

    fn merge_vector(&mut self, other: Vector) {
        let restarted: PartySet = (0..MAX_PARTY_COUNT)
            .filter(|&party| other[party] > self.vector[party])
            .map(|party| PartyId(party as u8))
            .collect();
        self.vector = merge_vectors(self.vector, other);
        self.sync = self
            .sync
            .map(|(responders, sources)| (responders - restarted, sources - restarted));
    }
}

fn merge_vectors(left: Vector, right: Vector) -> Vector {
    std::array::from_fn(|party| left[party].max(right[party]))
}

impl Model for RegisterModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let parties = vec![PartyState::default(); self.proposals.len()];
        vec![State {
            parties,
            ballot_count: 0,
            fault_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        let mut steps = BTreeSet::new();
        for (party, own) in state.parties.iter().enumerate() {
            match own.sync {
                None => self.add_voting_steps(state, party, &mut steps),
                Some((_, sources)) => {
                    let peers =
                        PartySet::with_all(state.parties.len()).without_party(PartyId(party as u8));
                    let peers = (peers - sources).iter().map(PartyId::to_index);
                    steps.extend(peers.map(|peer| Step::ReadPeer { party, peer }));
                }
            }
            let earlier_votes = own.sent_votes.iter().map(|(_, vote)| vote.clone());
            let stored_votes = match self.faults.get(state.fault_count) {
                None => vec![],
                Some(Fault::Restart) => vec![own.vote.clone()],
                Some(Fault::Wipe) => vec![Vote::default()],
                Some(Fault::Rollback) => earlier_votes.chain([Vote::default()]).collect(),
            };
            steps.extend(
                stored_votes
                    .into_iter()
                    .map(|stored_vote| Step::Crash { party, stored_vote }),
            );
        }
        actions.extend(steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::CastVote {
                party,
                vote,
                starts_ballot,
            } => {
                state.ballot_count += usize::from(starts_ballot);
                state.parties[party].vote = vote;
                state.parties[party].send_vote();
            }
            Step::Crash { party, stored_vote } => {
                let fault = self.faults[state.fault_count];
                state.fault_count += 1;
                let own = &mut state.parties[party];
                let incarnation = own.vector[party] + 1;
                if fault != Fault::Restart {
                    own.vector = Vector::default();
                }
                own.vector[party] = incarnation;
                own.vote = stored_vote;
                own.is_damaged |= fault == Fault::Wipe;
                own.sync = Some(Default::default());
                self.finish_sync(own);
            }
            Step::ReadPeer { party, peer } => {
                self.read_peer(&mut state, party, peer);
                self.finish_sync(&mut state.parties[party]);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |model: &Self, state| {
                model.find_decisions(state).len() <= 1
            }),
            Property::always(DEADLINE, |model: &Self, state| {
                let defaults = model
                    .proposals
                    .iter()
                    .flatten()
                    .filter(|proposal| proposal.is_default);
                let mut values = defaults.map(|proposal| &proposal.value);
                values.clone().count() >= model.min_deadline_count
                    || values.all(|value| !model.find_decisions(state).contains(value))
            }),
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                state.fault_count == model.faults.len()
                    && state.ballot_count == model.max_ballot_count
                    && !model.find_decisions(state).is_empty()
            }),
        ]
    }
}
