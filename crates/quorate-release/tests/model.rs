//! A model of the activation rule, which calls the production functions.
//!
//! Four parties with a quorum of three are the fewest that two releases can split.
//! A vote stays in the network for good, each party learns each certificate at any time, and every timeout may fire
//! early. Learning and switching are one step, since a late switch equals late learning. Release 0 is the first.

use std::collections::BTreeSet;

use quorate_release::{Decision, Observation};
use stateright::{Checker, Model, Property};

const PARTY_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
const MAX_TRIAL_NUMBER: u32 = 2;
const READABLE_DATA: &str = "a party's data is readable by the release that its decision activates";
const WORKING_FORMAT: &str = "no data has the format of a release that crashes";
const HELD_RELEASE: &str = "without a fault, a party switches only to a release that a quorum has";
const RECOVERY: &str = "a quorum that has a usable release comes to run one release";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Party {
    /// In ascending order.
    available: Vec<u8>,
    decision: Decision<u8>,
    /// The release whose format the data has.
    format: u8,
    /// Those in the current epoch, for decisions above all certificates. An earlier vote could have been counted earlier.
    votes: BTreeSet<Decision<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    parties: [Party; PARTY_COUNT],
    certificates: BTreeSet<Decision<u8>>,
    fault_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Install,
    Vote(Decision<u8>),
    Learn(Decision<u8>),
    /// The bank removes its latest release.
    GoBack,
    /// The machine has its first data again, or none.
    RollBack,
    /// A change of the parties replaces this bit set by parties that have only the running release.
    ChangeParties(u8),
}

#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    SwitchWithoutCertificate,
    MigrateDuringTrial,
    NoFailureVote,
    NoRepeatedTrial,
    FinalizeWithoutProof,
}

#[derive(Clone, Copy)]
struct UpgradeModel {
    last_release: u8,
    crashing_release: Option<u8>,
    max_fault_count: u8,
    mutation: Option<Mutation>,
}

const RULES: UpgradeModel = UpgradeModel {
    last_release: 1,
    crashing_release: None,
    max_fault_count: 2,
    mutation: None,
};

impl State {
    fn has_holders(&self, release: u8) -> bool {
        let holders = self
            .parties
            .iter()
            .filter(|party| party.available.contains(&release));
        holders.count() >= QUORUM_SIZE
    }
}

impl UpgradeModel {
    /// Returns `None` for a party that crashes, or cannot read its data.
    fn find_running_release(&self, party: &Party) -> Option<u8> {
        let is_crashing = Some(*party.decision.get_active_release()) == self.crashing_release;
        let release = *party
            .decision
            .select_release(&party.available, is_crashing)?;
        (Some(release) != self.crashing_release && release >= party.format).then_some(release)
    }

    fn has_quorum(&self, state: &State, release: u8) -> bool {
        let runs_release = |party: &&Party| self.find_running_release(party) == Some(release);
        state.parties.iter().filter(runs_release).count() >= QUORUM_SIZE
    }

    fn select_vote(
        &self,
        state: &State,
        index: usize,
        (is_stalled, is_due): (bool, bool),
    ) -> Option<Decision<u8>> {
        let party = &state.parties[index];
        let running_release = self.find_running_release(party)?;
        let is_ready = !is_stalled && self.has_quorum(state, running_release);
        let observation = Observation {
            running_release,
            due_release: party.available.last().copied().filter(|_| is_due),
            is_proven: is_ready,
            is_stalled,
            has_final_quorum: self.has_quorum(state, party.decision.final_release),
        };
        let vote = party.decision.select_vote(&party.available, &observation)?;
        assert!(vote > party.decision);
        match self.mutation {
            Some(Mutation::NoFailureVote) if vote.get_failed_release().is_some() => None,
            Some(Mutation::NoRepeatedTrial) if vote.get_next_trial_number() > 2 => None,
            Some(Mutation::FinalizeWithoutProof) => Some(Decision::new(*vote.get_active_release())),
            _ => Some(vote),
        }
    }

    fn learn_decision(&self, party: &mut Party, decision: &Decision<u8>) {
        party.decision = decision.clone().max(party.decision.clone());
        let release = match self.mutation {
            Some(Mutation::MigrateDuringTrial) => *party.decision.get_active_release(),
            _ => party.decision.final_release,
        };
        if party.available.contains(&release) {
            party.format = party.format.max(release);
        }
    }

    fn apply_vote(&self, state: &mut State, index: usize, vote: Decision<u8>) {
        if self.mutation == Some(Mutation::SwitchWithoutCertificate) {
            self.learn_decision(&mut state.parties[index], &vote);
        }
        if Some(&vote) > state.certificates.last() {
            state.parties[index].votes.insert(vote.clone());
        }
        let signers = state
            .parties
            .iter()
            .filter(|party| party.votes.contains(&vote));
        if signers.count() >= QUORUM_SIZE {
            (state.parties.iter_mut()).for_each(|party| party.votes.retain(|other| *other > vote));
            state.certificates.insert(vote);
        }
    }

    /// Runs `state` with accurate timeouts, and without an operator or a further fault.
    fn can_recover(&self, state: &State) -> bool {
        let mut state = state.clone();
        for _ in 0..4 {
            let decision = state.certificates.iter().max().cloned();
            let decision = decision.unwrap_or(Decision::new(0));
            for party in &mut state.parties {
                self.learn_decision(party, &decision);
            }
            let trial_release = decision.trial.as_ref().map(|trial| trial.release);
            let is_usable =
                |release| Some(release) != self.crashing_release && state.has_holders(release);
            // Otherwise the banks must install the active release, which the parties name.
            if !is_usable(decision.final_release) && !trial_release.is_some_and(is_usable)
                || (0..=self.last_release).any(|release| self.has_quorum(&state, release))
            {
                return true;
            }
            for index in 0..PARTY_COUNT {
                if let Some(vote) = self.select_vote(&state, index, (true, false)) {
                    self.apply_vote(&mut state, index, vote);
                }
            }
        }
        false
    }
}

impl Model for UpgradeModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let party = Party {
            available: vec![0],
            decision: Decision::new(0),
            format: 0,
            votes: BTreeSet::new(),
        };
        vec![State {
            parties: std::array::from_fn(|_| party.clone()),
            certificates: BTreeSet::new(),
            fault_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        for index in 0..PARTY_COUNT {
            let votes = [(false, false), (false, true), (true, false)].into_iter();
            let votes = (votes.filter_map(|flags| self.select_vote(state, index, flags)))
                .filter(|vote| vote.get_next_trial_number() <= MAX_TRIAL_NUMBER + 1);
            let faults = (1..1 << PARTY_COUNT)
                .map(Step::ChangeParties)
                .chain([Step::GoBack, Step::RollBack]);
            let steps = (votes.map(Step::Vote))
                .chain(state.certificates.iter().cloned().map(Step::Learn))
                .chain(faults.filter(|_| state.fault_count < self.max_fault_count))
                .chain([Step::Install]);
            actions.extend(steps.map(|step| (index, step)));
        }
    }

    fn next_state(&self, previous: &State, (index, step): (usize, Step)) -> Option<State> {
        let mut state = previous.clone();
        let party = &mut state.parties[index];
        state.fault_count += u8::from(!matches!(
            step,
            Step::Install | Step::Vote(_) | Step::Learn(_)
        ));
        match step {
            Step::Install => {
                let release = party.available.last()? + 1;
                party
                    .available
                    .push((release <= self.last_release).then_some(release)?);
            }
            Step::Vote(vote) => self.apply_vote(&mut state, index, vote),
            Step::Learn(decision) => self.learn_decision(party, &decision),
            Step::GoBack if party.available.len() > 1 => _ = party.available.pop(),
            Step::GoBack => return None,
            Step::RollBack => (party.decision, party.format) = (Decision::new(0), 0),
            Step::ChangeParties(replaced_parties) => {
                let release = self.find_running_release(party)?;
                let added_party = Party {
                    available: vec![release],
                    decision: party.decision.clone(),
                    format: party.decision.final_release,
                    votes: BTreeSet::new(),
                };
                self.has_quorum(previous, release).then_some(())?;
                state
                    .parties
                    .iter_mut()
                    .for_each(|party| party.votes.clear());
                for other in (0..PARTY_COUNT).filter(|other| replaced_parties >> other & 1 == 1) {
                    state.parties[other] = added_party.clone();
                }
            }
        }
        state.parties.sort();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READABLE_DATA, |_, state: &State| {
                (state.parties.iter())
                    .all(|party| party.format <= *party.decision.get_active_release())
            }),
            Property::always(WORKING_FORMAT, |model: &Self, state: &State| {
                (state.parties.iter()).all(|party| Some(party.format) != model.crashing_release)
            }),
            Property::always(HELD_RELEASE, |_, state: &State| {
                state.fault_count > 0
                    || (state.parties.iter())
                        .all(|party| state.has_holders(*party.decision.get_active_release()))
            }),
            Property::always(RECOVERY, Self::can_recover),
            Property::sometimes(
                "a party misses every decision of the upgrade",
                |model: &Self, state: &State| {
                    let is_last = |decision: &Decision<u8>| match model.crashing_release {
                        Some(release) if release == model.last_release => {
                            decision.get_failed_release().is_some()
                        }
                        _ => decision.final_release == model.last_release,
                    };
                    state.certificates.iter().any(is_last)
                        && state
                            .parties
                            .iter()
                            .any(|party| party.decision == Decision::new(0))
                },
            ),
        ]
    }
}

fn check_model(model: UpgradeModel) {
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn one_upgrade_survives_a_fault() {
    check_model(UpgradeModel {
        max_fault_count: 1,
        ..RULES
    });
}

#[test]
fn a_release_that_crashes_everywhere_strands_no_data() {
    check_model(UpgradeModel {
        crashing_release: Some(1),
        ..RULES
    });
}

#[test]
#[ignore = "second tier"]
fn one_upgrade_survives_two_faults() {
    check_model(RULES);
}

#[test]
#[ignore = "second tier"]
fn two_upgrades_overlap() {
    for crashing_release in [None, Some(1), Some(2)] {
        check_model(UpgradeModel {
            last_release: 2,
            max_fault_count: 0,
            crashing_release,
            ..RULES
        });
    }
}

#[test]
fn the_model_detects_each_weakened_rule() {
    for (mutation, crashing_release, property) in [
        (Mutation::SwitchWithoutCertificate, None, HELD_RELEASE),
        (Mutation::MigrateDuringTrial, Some(1), WORKING_FORMAT),
        (Mutation::MigrateDuringTrial, None, READABLE_DATA),
        (Mutation::FinalizeWithoutProof, Some(1), WORKING_FORMAT),
        (Mutation::NoFailureVote, None, RECOVERY),
        (Mutation::NoRepeatedTrial, None, RECOVERY),
    ] {
        let model = UpgradeModel {
            mutation: Some(mutation),
            crashing_release,
            ..RULES
        };
        let goal = stateright::HasDiscoveries::AnyOf([property].into());
        let checker = model.checker().finish_when(goal).spawn_bfs().join();
        checker.assert_any_discovery(property);
    }
}
