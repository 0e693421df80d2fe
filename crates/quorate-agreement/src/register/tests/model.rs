//! A model of one register, whose steps call the production voting and recovery rules.
//!
//! Every vote stays in the network for good, and a party may act on any subset of the votes, which
//! covers loss, duplication and reordering. Timers and deadlines fire at any time. The exchange of a
//! sync with one peer is a single step. The decision log is left to the randomized test.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use quorate_types::ids::{PartyId, PartySet};
use stateright::{Model, Property};

use crate::register::instance::Instance;
use crate::register::quorums::Quorums;
use crate::register::value_versions::{ValueVersions, VersionedValues};
use crate::register::vote::{Ballot, Proposal, ProposalKind, Vote};
use crate::register::{RegisterIndex, RegisterKey};

pub(crate) const AGREEMENT: &str = "at most one value is decided";
pub(crate) const EXCLUSION: &str = "at most one process of a party can complete a new quorum";
pub(crate) const DEADLINE: &str = "a default is decided only after enough deadlines have passed";
pub(crate) const PROGRESS: &str = "a value is decided after all faults and ballots";
pub(crate) const RETIREMENT: &str = "no decision names an epoch that a quorum reports as unused";
pub(crate) const REPLACEMENT: &str = "an epoch is deleted, and its replacement is decided";
pub(crate) const RETENTION: &str = "an epoch is decided although a party reports it as unused";

pub(crate) const VALIDITY: &str = "no party supports a forged value";

pub(crate) const FORGED: Bytes = Bytes::from_static(b"forged");
pub(crate) const OLD_EPOCH: Bytes = Bytes::from_static(b"old epoch");
pub(crate) const NEW_EPOCH: Bytes = Bytes::from_static(b"new epoch");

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
    /// Like `Rollback`, but the earlier process keeps running.
    Duplicate,
}

/// The rules by which parties retire [`OLD_EPOCH`] and report it as unused.
#[derive(Clone, Copy)]
pub(crate) struct RetirementRules {
    /// The number of reports that deletes the epoch.
    pub report_count: usize,
    /// A party does not report after any vote, also one that does not name the epoch.
    pub is_any_vote_a_use: bool,
    /// A vote tells its receiver of the sender's retirement.
    pub is_sent_with_votes: bool,
    /// A sync answer tells its receiver of the sender's retirement.
    pub is_recovered: bool,
    /// Reports of superseded incarnations are discarded.
    pub has_fencing: bool,
    /// The two epochs stand for versions 0 and 1 of the roster, and [`ValueVersions`] replaces and refuses values.
    pub uses_value_versions: bool,
}

/// How parties treat the votes for a value of which they have no proof.
#[derive(Clone)]
pub(crate) struct ProofRules {
    /// Each vote for this legitimate value may or may not be proven at its receiver.
    pub delayed_value: Option<Bytes>,
    /// The last party has also sent these votes, and may answer a sync with them. [`FORGED`] has no proof.
    pub forged_votes: Vec<Vote>,
    /// The votes for an unproven value count as [`Vote::restrict_unproven`] says.
    pub restricts_votes: bool,
    /// A peer whose acceptance is deferred does not count as a responder.
    pub excludes_holders: bool,
}

impl ProofRules {
    /// Returns each way in which a receiver may count `vote`. `None` defers it.
    fn list_counted_votes(rules: Option<&Self>, vote: &Vote) -> Vec<Option<Vote>> {
        let (whole, restricted) = (Some(vote.clone()), vote.clone().restrict_unproven());
        match (
            rules.filter(|rules| rules.restricts_votes),
            vote.get_value(),
        ) {
            (Some(_), Some(value)) if *value == FORGED => vec![restricted],
            (Some(rules), Some(value)) if rules.delayed_value.as_ref() == Some(value) => {
                vec![whole, restricted]
            }
            _ => vec![whole],
        }
    }
}

/// The values of a party with this version of the roster.
pub(super) struct EpochValues(pub u32);

impl VersionedValues for EpochValues {
    fn get_own_version(&self) -> u32 {
        self.0
    }

    fn read_version(&self, _: &RegisterKey, value: &[u8]) -> Option<u32> {
        (0..)
            .zip([OLD_EPOCH, NEW_EPOCH])
            .find_map(|(version, known)| (known == value).then_some(version))
    }

    fn write_own_version(&self, _: &RegisterKey, _: &[u8]) -> Option<Bytes> {
        [OLD_EPOCH, NEW_EPOCH].into_iter().nth(self.0 as usize)
    }
}

#[derive(Clone)]
pub(crate) struct RegisterModel {
    pub quorums: Quorums,
    /// The number of deadlines that the `DEADLINE` property requires.
    pub min_deadline_count: usize,
    /// What each party may propose.
    pub proposals: Vec<Option<Proposal>>,
    pub max_ballot_count: usize,
    /// A party promises the ballot of any party that it knows, as in a rotating register.
    pub has_scheduled_ballots: bool,
    /// These faults happen in order, at any time and at any party.
    pub faults: Vec<Fault>,
    /// Votes of superseded incarnations are discarded.
    pub has_fencing: bool,
    pub retirement: Option<RetirementRules>,
    pub proofs: Option<ProofRules>,
}

/// One process. Steps name it by its index, which is `identity` unless it is a duplicate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PartyState {
    identity: usize,
    vote: Vote,
    vector: Vector,
    is_damaged: bool,
    /// The responders and the sources of a sync in progress.
    sync: Option<(PartySet, PartySet)>,
    /// All votes that the party has sent, with its vector and `has_retired` at that time.
    sent_votes: BTreeSet<(Vector, Vote, bool)>,
    has_retired: bool,
    /// The party's vector at each report that the epoch is unused.
    sent_reports: BTreeSet<Vector>,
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
        /// The part of the peer's vote that counts.
        vote: Option<Vote>,
    },
    RetireEpoch {
        party: usize,
    },
}

impl RegisterModel {
    /// Calls `visit` with each set of up to a quorum of votes that a party with `vector` may count,
    /// and with whether one of them follows a retirement.
    fn visit_views(&self, state: &State, vector: Vector, visit: &mut impl FnMut(&Instance, bool)) {
        self.extend_view(state, vector, &mut Vec::new(), visit);
    }

    fn extend_view(
        &self,
        state: &State,
        vector: Vector,
        view: &mut Vec<(usize, u8, Vote, bool)>,
        visit: &mut impl FnMut(&Instance, bool),
    ) {
        let get_identity = |party: usize| state.parties[party].identity;
        let is_stale = |&(party, incarnation, ..): &(usize, u8, _, _)| {
            incarnation < vector[get_identity(party)]
        };
        if self.has_fencing && view.iter().any(is_stale) {
            return;
        }
        let mut instance = Instance::default();
        for &(party, _, ref vote, _) in view.iter() {
            instance.record_vote(PartyId(get_identity(party) as u8), vote.clone());
        }
        visit(&instance, view.iter().any(|&(.., has_retired)| has_retired));
        if view.len() == self.quorums.vote_count {
            return;
        }
        for party in view.last().map_or(0, |last| last.0 + 1)..state.parties.len() {
            for (sent_vector, vote, has_retired) in &state.parties[party].sent_votes {
                let votes = ProofRules::list_counted_votes(self.proofs.as_ref(), vote);
                for vote in votes.into_iter().flatten() {
                    view.push((party, sent_vector[get_identity(party)], vote, *has_retired));
                    self.extend_view(state, merge_vectors(vector, *sent_vector), view, visit);
                    view.pop();
                }
            }
        }
    }

    fn add_voting_steps(&self, state: &State, party: usize, steps: &mut BTreeSet<Step>) {
        let own = &state.parties[party];
        let nonce = (own.identity * 16) as u64 + u64::from(own.get_incarnation());
        let mut add_step = |vote: &Vote, starts_ballot| {
            steps.insert(Step::CastVote {
                party,
                vote: vote.clone(),
                starts_ballot,
            });
        };
        self.visit_views(state, own.vector, &mut |view, follows_retirement| {
            let is_refused = follows_retirement
                && self
                    .retirement
                    .is_some_and(|rules| rules.is_sent_with_votes);
            // A ballot needs every promise of a view.
            let refuses_value = |_, value: &Bytes| is_refused && *value == OLD_EPOCH;
            let mut instance = view.clone();
            // The proof of a peer's retirement may or may not have arrived.
            let retirements = [own.has_retired, own.has_retired || is_refused]
                .into_iter()
                .dedup();
            for (has_retired, proposal) in
                retirements.cartesian_product([&None, &self.proposals[own.identity]])
            {
                let replace_value = |value: &Bytes| match has_retired && *value == OLD_EPOCH {
                    true => NEW_EPOCH,
                    false => value.clone(),
                };
                instance.vote = own.vote.clone();
                instance.proposal = proposal.clone();
                if self
                    .retirement
                    .is_some_and(|rules| rules.uses_value_versions)
                {
                    let (key, peer) = (&RegisterKey::new(b"", RegisterIndex::FIRST), PartyId(0));
                    let mut versions =
                        ValueVersions::new(Box::new(EpochValues(has_retired.into())));
                    versions.record_peer_version(peer, is_refused.into());
                    instance.advance_vote(
                        &self.quorums,
                        nonce,
                        &|value| versions.raise_version(key, value.clone()),
                        &|_, value| versions.refuses_value(peer, key, value),
                    );
                } else {
                    instance.advance_vote(&self.quorums, nonce, &replace_value, &refuses_value);
                }
                if instance.vote != own.vote {
                    add_step(&instance.vote, false);
                }
                let promised = instance.vote.promised;
                instance.start_ballot(&self.quorums, nonce);
                if instance.vote.promised != promised && state.ballot_count < self.max_ballot_count
                {
                    add_step(&instance.vote, true);
                }
                if self.has_scheduled_ballots && state.ballot_count < self.max_ballot_count {
                    for owner in 0..self.proposals.len() {
                        instance.vote = own.vote.clone();
                        instance.promise_ballot(Ballot {
                            round: own.vote.promised.round + 1,
                            owner: (owner * 16) as u64 + u64::from(own.vector[owner]),
                        });
                        add_step(&instance.vote, true);
                    }
                }
            }
        });
    }

    fn iter_forged_votes(&self, party: usize) -> impl Iterator<Item = &Vote> {
        (self
            .proofs
            .iter()
            .filter(move |_| party + 1 == self.proposals.len()))
        .flat_map(|rules| &rules.forged_votes)
    }

    fn read_peer(&self, state: &mut State, party: usize, peer: usize, vote: Option<Vote>) {
        let own = &state.parties[party];
        let (identity, incarnation) = (own.identity, own.get_incarnation());
        state.parties[peer].merge_vector(std::array::from_fn(|index| {
            if index == identity { incarnation } else { 0 }
        }));
        let source = state.parties[peer].clone();
        let own = &mut state.parties[party];
        own.merge_vector(source.vector);
        let is_excluded =
            vote.is_none() && (self.proofs.as_ref()).is_some_and(|rules| rules.excludes_holders);
        own.vote.recover_from(&vote.unwrap_or_default());
        own.has_retired |=
            source.has_retired && self.retirement.is_some_and(|rules| rules.is_recovered);
        if let Some((responders, sources)) = own.sync.as_mut().filter(|_| !is_excluded) {
            responders.insert(PartyId(source.identity as u8));
            if !source.is_damaged {
                sources.insert(PartyId(source.identity as u8));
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

    /// Returns whether the next vote of `own` counts together with those of enough other parties.
    fn can_complete_quorum(&self, state: &State, own: &PartyState) -> bool {
        let peers = state.parties.iter().filter(|peer| own.can_exchange(peer));
        own.sync.is_none()
            && peers.unique_by(|peer| peer.identity).count() + 1 >= self.quorums.vote_count
    }

    /// Returns every value that some learner can decide.
    fn find_decisions(&self, state: &State) -> BTreeSet<Bytes> {
        let mut acceptances = state.clone();
        for party in &mut acceptances.parties {
            party
                .sent_votes
                .retain(|(_, vote, _)| vote.get_acceptance().is_some());
        }
        let mut decisions = BTreeSet::new();
        self.visit_views(&acceptances, Vector::default(), &mut |view, _| {
            decisions.extend(view.find_decision(&self.quorums).cloned());
        });
        decisions
    }

    /// Returns whether `own` reports the epoch as unused. A party that has learned another decision
    /// reports too, which is safe by [`AGREEMENT`].
    fn may_report(&self, own: &PartyState) -> bool {
        let has_vote = match self.retirement.is_some_and(|rules| rules.is_any_vote_a_use) {
            true => own.vote != Vote::default(),
            false => own.vote.get_value() == Some(&OLD_EPOCH),
        };
        own.has_retired && own.sync.is_none() && !has_vote
    }

    /// Returns whether some party can count enough reports to delete the epoch.
    fn is_epoch_deleted(&self, state: &State) -> bool {
        let Some(rules) = self.retirement else {
            return false;
        };
        let reports = state
            .parties
            .iter()
            .flat_map(|own| own.sent_reports.iter().map(|vector| (own.identity, vector)));
        reports.combinations(rules.report_count).any(|reports| {
            let is_current = |&(party, vector): &(usize, &Vector)| {
                reports
                    .iter()
                    .all(|(_, other)| other[party] <= vector[party])
            };
            reports.iter().map(|(party, _)| party).all_unique()
                && (!rules.has_fencing || reports.iter().all(is_current))
        })
    }
}

impl PartyState {
    fn get_incarnation(&self) -> u8 {
        self.vector[self.identity]
    }

    /// Returns whether `peer` is another party, and neither knows a later incarnation of the other.
    fn can_exchange(&self, peer: &Self) -> bool {
        self.identity != peer.identity
            && peer.vector[self.identity] <= self.get_incarnation()
            && self.vector[peer.identity] <= peer.get_incarnation()
    }

    fn send_vote(&mut self) {
        if self.vote != Vote::default() {
            self.sent_votes
                .insert((self.vector, self.vote.clone(), self.has_retired));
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
        let mut parties = Vec::from_iter((0..self.proposals.len()).map(|identity| PartyState {
            identity,
            ..PartyState::default()
        }));
        let forger = parties.len() - 1;
        parties[forger].sent_votes = (self.iter_forged_votes(forger))
            .map(|vote| (Vector::default(), vote.clone(), false))
            .collect();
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
                    let peers = state.parties.iter().positions(|peer| {
                        own.can_exchange(peer) && !sources.contains(PartyId(peer.identity as u8))
                    });
                    for peer in peers {
                        let answers =
                            (self.iter_forged_votes(peer)).chain([&state.parties[peer].vote]);
                        let votes = answers.flat_map(|vote| {
                            ProofRules::list_counted_votes(self.proofs.as_ref(), vote)
                        });
                        steps.extend(votes.map(|vote| Step::ReadPeer { party, peer, vote }));
                    }
                }
            }
            // A retirement without a report only removes choices of the old epoch.
            let retired = PartyState {
                has_retired: true,
                ..own.clone()
            };
            if self.retirement.is_some() && !own.has_retired && self.may_report(&retired) {
                steps.insert(Step::RetireEpoch { party });
            }
            let earlier_votes = own.sent_votes.iter().map(|(_, vote, _)| vote.clone());
            let stored_votes = match self.faults.get(state.fault_count) {
                None => vec![],
                Some(Fault::Restart) => vec![own.vote.clone()],
                Some(Fault::Wipe) => vec![Vote::default()],
                Some(Fault::Rollback | Fault::Duplicate) => {
                    earlier_votes.chain([Vote::default()]).collect()
                }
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
                let identity = state.parties[party].identity;
                let incarnation = state.parties.iter().map(|own| own.vector[identity]).max()? + 1;
                if fault == Fault::Duplicate {
                    state.parties.push(PartyState {
                        sent_votes: BTreeSet::new(),
                        ..state.parties[party].clone()
                    });
                }
                let own = &mut state.parties[party];
                if fault != Fault::Restart {
                    (own.vector, own.has_retired) = (Vector::default(), false);
                }
                own.vector[identity] = incarnation;
                own.vote = stored_vote;
                own.is_damaged |= fault == Fault::Wipe;
                own.sync = Some(Default::default());
                self.finish_sync(own);
            }
            Step::ReadPeer { party, peer, vote } => {
                self.read_peer(&mut state, party, peer, vote);
                self.finish_sync(&mut state.parties[party]);
            }
            Step::RetireEpoch { party } => state.parties[party].has_retired = true,
        }
        // A report stays in the network for good, so sending it at once covers every later time.
        for own in state.parties.iter_mut().filter(|own| self.may_report(own)) {
            own.sent_reports.insert(own.vector);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(AGREEMENT, |model: &Self, state| {
                model.find_decisions(state).len() <= 1
            }),
            Property::always(DEADLINE, |model: &Self, state| {
                let defaults = model
                    .proposals
                    .iter()
                    .flatten()
                    .filter(|proposal| proposal.kind == ProposalKind::Default);
                let mut values = defaults.map(|proposal| &proposal.value);
                values.clone().count() >= model.min_deadline_count
                    || values.all(|value| !model.find_decisions(state).contains(value))
            }),
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                state.fault_count == model.faults.len()
                    && state.ballot_count == model.max_ballot_count
                    && !model.find_decisions(state).is_empty()
            }),
        ];
        if self.faults.contains(&Fault::Duplicate) {
            properties.push(Property::always(
                EXCLUSION,
                |model: &Self, state: &State| {
                    let voters =
                        (state.parties.iter()).filter(|own| model.can_complete_quorum(state, own));
                    voters.map(|own| own.identity).all_unique()
                },
            ));
        }
        if self.proofs.is_some() {
            properties.push(Property::always(VALIDITY, |_, state: &State| {
                (state.parties.iter()).all(|own| own.vote.get_supported_value() != Some(&FORGED))
            }));
        }
        if self.retirement.is_some() {
            properties.extend([
                Property::always(RETIREMENT, |model: &Self, state| {
                    !(model.is_epoch_deleted(state)
                        && model.find_decisions(state).contains(&OLD_EPOCH))
                }),
                Property::sometimes(REPLACEMENT, |model: &Self, state| {
                    model.is_epoch_deleted(state)
                        && model.find_decisions(state).contains(&NEW_EPOCH)
                }),
                Property::sometimes(RETENTION, |model: &Self, state: &State| {
                    state.parties.iter().any(|own| !own.sent_reports.is_empty())
                        && model.find_decisions(state).contains(&OLD_EPOCH)
                }),
            ]);
        }
        properties
    }
}
