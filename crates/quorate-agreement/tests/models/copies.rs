//! The sync with disks that have either moved or been restored from a backup of their last run.
//!
//! One value is accepted by some parties. A syncing party reads its peers one at a time, and takes over their
//! acceptances. A later fault of a peer voids its answer. Each party is restored or wiped at most once.

use itertools::{chain, iproduct};

use crate::cluster::{self, Limits};
use crate::search::{PROGRESS, Protocol, assert_correct, assert_violation};

const RECOVERY: &str = "a sync finds a decided value, unless all its 2t+1 acceptors have lost it";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CopyIsSource,
    OwnCopyIsSource,
    CopyNeverCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Disk {
    #[default]
    Intact,
    Copy,
    Damaged,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Party {
    disk: Disk,
    has_accepted: bool,
    has_lost_votes: bool,
    has_failed: bool,
    /// During a sync, the disk of each party when it was read.
    answers: Option<Vec<Option<Disk>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    parties: Vec<Party>,
    fault_count: u8,
    has_missed_value: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Restarts `party` with `disk`, which has lost the acceptance if `is_rolled_back`.
    Restart {
        party: usize,
        disk: Disk,
        is_rolled_back: bool,
    },
    ReadPeer {
        party: usize,
        peer: usize,
    },
}

#[derive(Clone)]
struct CopyModel {
    limits: Limits,
    defect: Option<Defect>,
}

impl CopyModel {
    fn new(party_count: usize, fault_count: u8, defect: Option<Defect>) -> Self {
        let limits = Limits::new(party_count, 0, fault_count);
        Self { limits, defect }
    }

    fn is_sync_complete(&self, party: usize, answers: &[Option<Disk>]) -> bool {
        let responder_count = answers.iter().flatten().count();
        let is_source = |&(peer, &disk): &(usize, &Option<Disk>)| match (disk, self.defect) {
            (Some(Disk::Intact), _) | (Some(Disk::Copy), Some(Defect::CopyIsSource)) => true,
            (Some(Disk::Copy), Some(Defect::OwnCopyIsSource)) if peer == party => true,
            (None | Some(Disk::Damaged), _) | (_, Some(Defect::CopyNeverCounts)) => false,
            (Some(Disk::Copy), _) => responder_count == self.limits.party_count,
        };
        let source_count = answers.iter().enumerate().filter(is_source).count();
        (self.limits.quorums).is_sync_complete(responder_count, source_count)
    }
}

impl Protocol for CopyModel {
    type State = State;
    type Step = Step;

    fn get_limits(&self) -> &Limits {
        &self.limits
    }

    /// Exactly 2t+1 parties have accepted the value, so it is decided.
    fn create_state(&self) -> State {
        let build_party = |party| Party {
            has_accepted: party < self.limits.quorums.vote_count,
            ..Party::default()
        };
        State {
            parties: Vec::from_iter((0..self.limits.party_count).map(build_party)),
            fault_count: 0,
            has_missed_value: false,
        }
    }

    fn list_steps(&self) -> Vec<Step> {
        let parties = 0..self.limits.party_count;
        let faults = [
            (Disk::Intact, false),
            (Disk::Copy, false),
            (Disk::Copy, true),
            (Disk::Damaged, true),
        ];
        chain(
            iproduct!(parties.clone(), faults).map(|(party, (disk, is_rolled_back))| {
                Step::Restart {
                    party,
                    disk,
                    is_rolled_back,
                }
            }),
            iproduct!(parties.clone(), parties).map(|(party, peer)| Step::ReadPeer { party, peer }),
        )
        .collect()
    }

    fn get_cluster_step(_: Step) -> Option<cluster::Step> {
        None
    }

    fn is_enabled(&self, state: &State, step: Step) -> bool {
        match step {
            Step::Restart { party, .. } => {
                !state.parties[party].has_failed && state.fault_count < self.limits.fault_count
            }
            Step::ReadPeer { party, peer } => (state.parties[party].answers.as_ref())
                .is_some_and(|answers| answers[peer] != Some(state.parties[peer].disk)),
        }
    }

    fn apply_step(&self, state: &mut State, step: Step) {
        match step {
            Step::Restart {
                party,
                disk,
                is_rolled_back,
            } => {
                state.fault_count += 1;
                for answers in (state.parties.iter_mut()).filter_map(|own| own.answers.as_mut()) {
                    answers[party] = None;
                }
                let mut answers = vec![None; self.limits.party_count];
                answers[party] = Some(disk);
                state.parties[party] = Party {
                    disk,
                    has_accepted: state.parties[party].has_accepted && !is_rolled_back,
                    has_lost_votes: is_rolled_back,
                    has_failed: true,
                    answers: Some(answers),
                };
            }
            Step::ReadPeer { party, peer } => {
                let acceptors = &state.parties[..self.limits.quorums.vote_count];
                let is_known = acceptors.iter().any(|own| !own.has_lost_votes);
                let (disk, has_accepted) =
                    (state.parties[peer].disk, state.parties[peer].has_accepted);
                let own = &mut state.parties[party];
                own.has_accepted |= has_accepted;
                let answers = own.answers.as_mut().expect("the step is enabled");
                answers[peer] = Some(disk);
                if self.is_sync_complete(party, answers) {
                    (own.disk, own.answers) = (Disk::Intact, None);
                    state.has_missed_value |= is_known && !own.has_accepted;
                }
            }
        }
    }

    /// The answers name the parties, so the search uses no symmetry.
    fn sort_parties(_: &mut State) {}

    fn check_invariants(&self, state: &State) -> Vec<(&'static str, bool)> {
        vec![(RECOVERY, !state.has_missed_value)]
    }

    /// With all parties running, every sync ends unless more than 2t disks are damaged.
    fn can_finish(&self, state: &State, stopped_parties: &[usize], steps: &[Step]) -> bool {
        let damaged_parties = state.parties.iter().filter(|own| own.disk == Disk::Damaged);
        // No party stops, so one of the equivalent calls is enough.
        if damaged_parties.count() >= self.limits.quorums.vote_count
            || (stopped_parties.iter()).any(|&party| party >= self.limits.get_slack())
        {
            return true;
        }
        let mut state = state.clone();
        let reads = (steps.iter().copied()).filter(|step| matches!(step, Step::ReadPeer { .. }));
        self.run_steps(&mut state, reads);
        state.parties.iter().all(|own| own.answers.is_none())
    }

    fn is_goal(&self, state: &State) -> bool {
        state.fault_count == self.limits.fault_count
            && (state.parties.iter()).all(|own| own.answers.is_none())
    }
}

#[test]
#[ignore = "second tier"]
fn a_sync_finds_the_decision_despite_three_copied_or_lost_disks() {
    assert_correct(&CopyModel::new(3, 3, None));
    assert_correct(&CopyModel::new(4, 3, None));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_copies_of_all_disks() {
    assert_correct(&CopyModel::new(4, 4, None));
    assert_correct(&CopyModel::new(7, 2, None));
}

#[test]
fn copies_that_count_as_sources_hide_a_decision() {
    for defect in [Defect::CopyIsSource, Defect::OwnCopyIsSource] {
        assert_violation(&CopyModel::new(4, 2, Some(defect)), RECOVERY);
    }
}

#[test]
fn copies_that_never_count_as_sources_block_a_moved_cluster() {
    let model = CopyModel::new(3, 3, Some(Defect::CopyNeverCounts));
    assert_violation(&model, PROGRESS);
}
