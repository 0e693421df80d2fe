//! A value that a party believes from a single witness only if another register has *evidence* for it.
//!
//! For an unsigned input, the evidence is a definition of an earlier release. For a seal, it is the new parties'
//! readiness, and for a change of the roster its final marker. A sync waits for such a value, so its evidence must
//! reach the syncing party without a further decision. Four parties have a quorum of three, and each may know a
//! decision only as its own acceptance. A sync is a single step.

use itertools::{Itertools, iproduct};
use stateright::{Checker, Model, Property};

const PARTY_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
const VALIDITY: &str = "no party believes a value that has no evidence";
const PROGRESS: &str = "every quorum can verify the values of its parties";

/// What a party knows of the register with the evidence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Knowledge {
    #[default]
    None,
    Accepted,
    Decided,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Party {
    evidence: Knowledge,
    is_supporter: bool,
    has_value: bool,
    /// The party has lost its disk or was rolled back, and has not synced since.
    is_syncing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    parties: [Party; PARTY_COUNT],
    is_evidence_proposed: bool,
    is_evidence_decided: bool,
    is_value_chosen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    AcceptEvidence,
    LearnEvidence,
    SupportValue,
    /// The party has t+1 witnesses, and so needs no evidence.
    AcceptValue,
    /// An altered party that the quorum needs claims the value.
    BelieveClaim,
    Forget,
    Sync {
        absent_party: usize,
    },
}

#[derive(Clone, Copy)]
struct EvidenceModel {
    /// The number of parties that must support the value before any accepts it.
    supporter_count: usize,
    /// What such a party must know.
    supporter_knowledge: Knowledge,
    /// What a party must know to believe a single witness.
    verifier_knowledge: Knowledge,
}

/// An input needs 2t+1 receipts, each of a party that knows the job.
const INPUT_RULES: EvidenceModel = EvidenceModel {
    supporter_count: QUORUM_SIZE,
    supporter_knowledge: Knowledge::Decided,
    verifier_knowledge: Knowledge::Decided,
};

/// One party's proposal suffices for a seal or a change.
const SEAL_RULES: EvidenceModel = EvidenceModel {
    supporter_count: 1,
    supporter_knowledge: Knowledge::Decided,
    verifier_knowledge: Knowledge::Accepted,
};

impl EvidenceModel {
    /// Returns the state of `party` after a sync without `absent_party`, unless it cannot verify a value.
    fn sync_party(&self, state: &State, party: usize, absent_party: usize) -> Option<Party> {
        let quorum = (0..PARTY_COUNT).filter(|&other| other != absent_party);
        let quorum = quorum.map(|other| state.parties[other]);
        let evidence = quorum.clone().map(|peer| peer.evidence).max()?;
        let has_value = quorum.clone().any(|peer| peer.has_value);
        (!has_value || evidence >= self.verifier_knowledge).then_some(Party {
            evidence,
            has_value,
            is_syncing: false,
            ..state.parties[party]
        })
    }
}

impl State {
    fn count_parties(&self, is_counted: fn(&&Party) -> bool) -> usize {
        self.parties.iter().filter(is_counted).count()
    }
}

impl Model for EvidenceModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        Vec::from([false, true].map(|is_evidence_proposed| State {
            is_evidence_proposed,
            ..State::default()
        }))
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        let steps = [
            Step::AcceptEvidence,
            Step::LearnEvidence,
            Step::SupportValue,
            Step::AcceptValue,
            Step::BelieveClaim,
            Step::Forget,
        ];
        let syncs = (0..PARTY_COUNT).map(|absent_party| Step::Sync { absent_party });
        actions.extend(iproduct!(0..PARTY_COUNT, syncs.chain(steps)));
    }

    fn next_state(&self, previous: &State, (party, step): (usize, Step)) -> Option<State> {
        let mut state = previous.clone();
        let own = &mut state.parties[party];
        match step {
            Step::Sync { absent_party } if absent_party != party => {
                *own = self.sync_party(previous, party, absent_party)?
            }
            Step::BelieveClaim if !state.is_evidence_proposed => {
                own.has_value |= own.evidence >= self.verifier_knowledge
            }
            _ if own.is_syncing => return None,
            Step::AcceptEvidence if state.is_evidence_proposed => {
                own.evidence = own.evidence.max(Knowledge::Accepted)
            }
            Step::LearnEvidence if state.is_evidence_decided => own.evidence = Knowledge::Decided,
            Step::SupportValue if own.evidence >= self.supporter_knowledge => {
                own.is_supporter = true
            }
            Step::AcceptValue if state.is_value_chosen => own.has_value = true,
            // The registers allow 4t+1-n such parties at a time.
            Step::Forget if previous.count_parties(|peer| peer.is_syncing) == 0 => {
                *own = Party {
                    is_syncing: true,
                    ..Party::default()
                }
            }
            _ => return None,
        }
        state.is_evidence_decided |=
            state.count_parties(|peer| peer.evidence > Knowledge::None) >= QUORUM_SIZE;
        state.is_value_chosen |=
            state.count_parties(|peer| peer.is_supporter) >= self.supporter_count;
        state.parties.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VALIDITY, |_, state: &State| {
                state.is_evidence_proposed || state.count_parties(|own| own.has_value) == 0
            }),
            Property::always(PROGRESS, |model: &Self, state| {
                ((0..PARTY_COUNT).permutations(2))
                    .all(|pair| model.sync_party(state, pair[0], pair[1]).is_some())
            }),
            Property::sometimes(
                "a syncing party has a single witness, which lacks the evidence",
                |_, state: &State| {
                    state.count_parties(|own| own.is_syncing) == 1
                        && state.count_parties(|own| own.has_value) == 1
                        && state
                            .count_parties(|own| own.has_value && own.evidence == Knowledge::None)
                            == 1
                },
            ),
        ]
    }
}

fn assert_violation(model: EvidenceModel, property: &'static str) {
    (model.checker().spawn_bfs().join()).assert_any_discovery(property);
}

#[test]
fn every_quorum_has_the_evidence_for_an_input_and_for_a_seal() {
    for model in [INPUT_RULES, SEAL_RULES] {
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn model_detects_a_belief_while_the_evidence_is_unknown() {
    let model = EvidenceModel {
        verifier_knowledge: Knowledge::None,
        ..INPUT_RULES
    };
    assert_violation(model, VALIDITY);
}

#[test]
fn model_detects_a_verifier_that_waits_for_the_decision_of_the_readiness() {
    let model = EvidenceModel {
        verifier_knowledge: Knowledge::Decided,
        ..SEAL_RULES
    };
    assert_violation(model, PROGRESS);
}

#[test]
fn model_detects_a_seal_before_the_decision_of_the_readiness() {
    let model = EvidenceModel {
        supporter_knowledge: Knowledge::Accepted,
        ..SEAL_RULES
    };
    assert_violation(model, PROGRESS);
}
