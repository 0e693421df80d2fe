//! A model of the continuity value for one job with two plans, which calls the production rules.
//!
//! It has no disks and no registers: any party may endorse either plan, as after any number of
//! rollbacks, and may start the next binding round. A request and its answer are one step. Votes stay in flight forever, and a plan counts
//! as bound as soon as some receiver could count 2t+1 of them.

use std::collections::BTreeSet;

use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, PartyId, PlanDigest};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::register::continuity::{ContinuityState, Endorsement, JobKey, Origin, Rounds};
use crate::register::incarnation::{Incarnation, IncarnationVector};
use crate::register::quorums::Quorums;

const JOB: JobKey = 0;
const PLANS: [PlanDigest; 2] = [PlanDigest(Digest([0; 32])), PlanDigest(Digest([1; 32]))];
const SINGLE_PLAN: &str = "no value binds two plans";

/// A rule that the model leaves out.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Weakening {
    /// Every party adopts a value on one peer's word, or from its disk.
    AdoptionWithoutRecovery,
    /// A recovering party adopts the value without the endorsements.
    RecoveryWithoutEndorsements,
    /// Votes and answers of earlier incarnations still count.
    NoFencing,
    /// A value is a counter that a restored disk repeats.
    RepeatedValue,
    /// An answer omits the binding round of a job that has no endorsement in it.
    RecoveryWithoutEmptyRounds,
    /// A vote counts in the round that its sender has reached later.
    VoteWithoutRound,
}

#[derive(Clone)]
struct ContinuityModel {
    party_count: usize,
    quorums: Quorums,
    max_restart_count: u64,
    max_renewal_count: u8,
    /// The last binding round.
    max_round: u32,
    weakening: Option<Weakening>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    rules: ContinuityState,
    vector: IncarnationVector,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vote {
    /// The value of the job in the round of the vote.
    value: ContinuityValue,
    plan: PlanDigest,
    sender: PartyId,
    vector: IncarnationVector,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    processes: Vec<Process>,
    votes: BTreeSet<Vote>,
    restart_count: u64,
    renewal_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Restart(usize),
    Renew(usize),
    AdvanceRound(usize),
    Request { requester: usize, responder: usize },
    Endorse { party: usize, plan_index: usize },
}

impl ContinuityModel {
    fn new(party_count: usize, max_restart_count: u64, max_renewal_count: u8) -> Self {
        Self {
            party_count,
            quorums: Quorums::new(party_count, 1),
            max_restart_count,
            max_renewal_count,
            max_round: 0,
            weakening: None,
        }
    }

    /// Two quorums of an allowed cluster share at least two parties. Three parties with a quorum of
    /// two share only one, so that fewer restarts expose a defect.
    fn with_minimal_overlap(max_restart_count: u64, max_renewal_count: u8) -> Self {
        let mut model = Self::new(3, max_restart_count, max_renewal_count);
        (model.quorums.vote_count, model.quorums.source_count) = (2, 2);
        model
    }

    fn start_process(&self, party: usize, counter: u64) -> Process {
        let (party, incarnation) = (PartyId(party as u8), Incarnation { counter, nonce: 0 });
        Process {
            rules: ContinuityState::new(party, self.quorums, incarnation),
            vector: [(party, incarnation)].into(),
        }
    }

    fn receive_vector(&self, receiver: &mut Process, vector: &IncarnationVector) {
        for (&party, &incarnation) in vector {
            if receiver.vector.get(&party) < Some(&incarnation) {
                receiver.vector.insert(party, incarnation);
                if self.weakening != Some(Weakening::NoFencing) {
                    receiver.rules.discard_peer(party);
                }
            }
        }
    }

    fn receive_origin(&self, receiver: &mut Process, sender: &Process) {
        self.receive_vector(receiver, &sender.vector);
        if let Some(mut origin) = sender.rules.get_origin().cloned() {
            if self.weakening == Some(Weakening::AdoptionWithoutRecovery) {
                origin.founders = receiver.vector.clone();
            }
            receiver.rules.learn_origin(origin);
        }
    }

    /// Returns whether `receiver` binds a plan after some subsequence of `votes`.
    fn can_bind(&self, receiver: &Process, votes: &[&Vote]) -> bool {
        matches!(
            receiver.rules.get_endorsement(JOB),
            Some(Endorsement::Bound(_))
        ) || votes.iter().enumerate().any(|(index, vote)| {
            let mut receiver = receiver.clone();
            self.receive_vector(&mut receiver, &vote.vector);
            let is_current = receiver.vector[&vote.sender] == vote.vector[&vote.sender];
            (receiver.rules).record_endorsement(
                vote.sender,
                (JOB, 0),
                Endorsement::Plan(vote.plan),
            );
            (is_current || self.weakening == Some(Weakening::NoFencing))
                && self.can_bind(&receiver, &votes[index + 1..])
        })
    }

    /// Returns the value of each pair of a value and a plan that can be bound, in ascending order.
    fn list_bound_values(&self, state: &State) -> Vec<ContinuityValue> {
        let votes: Vec<_> = state.votes.iter().collect();
        (votes.chunk_by(|first, second| (first.value, first.plan) == (second.value, second.plan)))
            .filter(|votes| votes.len() >= self.quorums.vote_count)
            .filter_map(|votes| {
                let mut receiver = self.start_process(self.party_count, 0);
                let (value, founders) = (votes[0].value, receiver.vector.clone());
                receiver.rules.learn_origin(Origin { value, founders });
                self.can_bind(&receiver, votes).then_some(value)
            })
            .collect()
    }
}

impl Model for ContinuityModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut processes: Vec<_> = (0..self.party_count)
            .map(|party| self.start_process(party, 0))
            .collect();
        let founders: IncarnationVector = (processes.iter())
            .flat_map(|process| process.vector.clone())
            .collect();
        for process in &mut processes {
            process.vector = founders.clone();
            process.rules.renew_value([0; 16], founders.clone());
        }
        vec![State {
            processes,
            votes: BTreeSet::new(),
            restart_count: 0,
            renewal_count: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for party in 0..self.party_count {
            if state.restart_count < self.max_restart_count {
                steps.push(Step::Restart(party));
            }
            if state.renewal_count < self.max_renewal_count {
                steps.push(Step::Renew(party));
            }
            if state.processes[party].rules.get_rounds().get_round(JOB) < self.max_round {
                steps.push(Step::AdvanceRound(party));
            }
            steps.extend((0..PLANS.len()).map(|plan_index| Step::Endorse { party, plan_index }));
            let peers = (0..self.party_count).filter(|&peer| peer != party);
            steps.extend(peers.map(|responder| Step::Request {
                requester: party,
                responder,
            }));
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Restart(party) => {
                state.restart_count += 1;
                let counter = state.processes[party].rules.get_incarnation().counter;
                state.processes[party] = self.start_process(party, counter + 1);
            }
            Step::Renew(party) => {
                state.renewal_count += 1;
                let is_repeated = self.weakening == Some(Weakening::RepeatedValue);
                let random_byte = if is_repeated { 0 } else { state.renewal_count };
                let Process { rules, vector } = &mut state.processes[party];
                rules.renew_value([random_byte; 16], vector.clone());
            }
            Step::AdvanceRound(party) => {
                let rules = &mut state.processes[party].rules;
                let value = rules.get_job_value(JOB)?;
                rules.advance_round(JOB);
                if self.weakening == Some(Weakening::VoteWithoutRound) {
                    let next_value = rules.get_job_value(JOB)?;
                    let votes = previous
                        .votes
                        .iter()
                        .filter(|vote| (vote.value, vote.sender.to_index()) == (value, party));
                    state.votes.extend(votes.map(|vote| Vote {
                        value: next_value,
                        ..vote.clone()
                    }));
                }
            }
            Step::Request {
                requester,
                responder,
            } => {
                let [own, peer] =
                    (state.processes.get_disjoint_mut([requester, responder])).ok()?;
                self.receive_origin(peer, own);
                self.receive_origin(own, peer);
                let mut endorsements = peer.rules.get_endorsements().cloned();
                if self.weakening == Some(Weakening::RecoveryWithoutEndorsements) {
                    endorsements = endorsements.map(|_| Default::default());
                }
                let is_round_omitted = self.weakening
                    == Some(Weakening::RecoveryWithoutEmptyRounds)
                    && peer.rules.get_endorsement(JOB).is_none();
                let rounds = match is_round_omitted {
                    true => &Rounds::default(),
                    false => peer.rules.get_rounds(),
                };
                (own.rules).record_answer(PartyId(responder as u8), rounds, endorsements.as_ref());
            }
            Step::Endorse { party, plan_index } => {
                let Process { rules, vector } = &mut state.processes[party];
                state.votes.insert(Vote {
                    plan: rules.endorse_plan(JOB, PLANS[plan_index])?.get_plan()?,
                    value: rules.get_job_value(JOB)?,
                    sender: PartyId(party as u8),
                    vector: vector.clone(),
                });
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SINGLE_PLAN, |model: &Self, state| {
                (model.list_bound_values(state)).is_sorted_by(|first, second| first < second)
            }),
            Property::sometimes("a plan is bound", |model: &Self, state| {
                !model.list_bound_values(state).is_empty()
            }),
            Property::sometimes("a restarted party holds a value", |_, state: &State| {
                state.renewal_count == 0
                    && state.restart_count > 0
                    && (state.processes.iter()).all(|party| party.rules.get_held_value().is_some())
            }),
        ]
    }
}

fn assert_safe(model: ContinuityModel) {
    let checker = model.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_violation(model: ContinuityModel) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let path = checker.spawn_bfs().join().assert_any_discovery(SINGLE_PLAN);
    println!("{:?}", path.into_actions());
}

fn assert_rule_is_needed(weakening: Weakening, max_renewal_count: u8) {
    assert_violation(ContinuityModel {
        weakening: Some(weakening),
        ..ContinuityModel::with_minimal_overlap(1, max_renewal_count)
    });
}

#[test]
#[ignore = "second tier"]
fn restarts_are_safe() {
    assert_safe(ContinuityModel::with_minimal_overlap(2, 0));
}

#[test]
#[ignore = "second tier"]
fn renewal_is_safe() {
    assert_safe(ContinuityModel::with_minimal_overlap(1, 1));
}

#[test]
#[ignore = "second tier"]
fn allowed_clusters_are_safe() {
    assert_safe(ContinuityModel::new(3, 2, 0));
    assert_safe(ContinuityModel::new(4, 1, 0));
}

#[test]
#[ignore = "second tier"]
fn binding_rounds_are_safe() {
    assert_safe(ContinuityModel {
        max_round: 1,
        ..ContinuityModel::with_minimal_overlap(1, 0)
    });
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_three_restarts_are_safe() {
    assert_safe(ContinuityModel::with_minimal_overlap(3, 0));
}

#[test]
fn adoption_without_recovery_is_unsafe() {
    assert_rule_is_needed(Weakening::AdoptionWithoutRecovery, 0);
}

#[test]
fn recovery_without_endorsements_is_unsafe() {
    assert_rule_is_needed(Weakening::RecoveryWithoutEndorsements, 0);
}

#[test]
fn counting_earlier_incarnations_is_unsafe() {
    assert_rule_is_needed(Weakening::NoFencing, 0);
}

#[test]
fn value_without_fresh_randomness_is_unsafe() {
    assert_rule_is_needed(Weakening::RepeatedValue, 1);
}

#[test]
fn recovery_without_empty_rounds_and_votes_without_rounds_are_unsafe() {
    for weakening in [
        Weakening::RecoveryWithoutEmptyRounds,
        Weakening::VoteWithoutRound,
    ] {
        assert_violation(ContinuityModel {
            max_round: 1,
            weakening: Some(weakening),
            ..ContinuityModel::with_minimal_overlap(1, 0)
        });
    }
}

#[test]
fn recovery_from_fewer_holders_is_unsafe() {
    let mut model = ContinuityModel::with_minimal_overlap(1, 0);
    (model.quorums.source_count, model.quorums.responder_count) = (1, 2);
    assert_violation(model);
}
