//! The old epoch of a roster change: the successor register, the seal and the reports, around a job.
//!
//! The successor register is the product's seal register. That has one possible value, so the searches with two
//! proposals cover more than the product does.

use itertools::chain;

use crate::cluster::{self, Limits, Party, SUCCESSOR};
use crate::job::{self, JobModel, State};
use crate::job_checks::{REPEATED, SINGLE, build_open_job, list_wipe_steps};
use crate::search::{
    PROGRESS, Protocol, assert_correct, assert_random_schedules, assert_violation, run_schedule,
};
use crate::vote::{Value, Vote};

const COMPLETE_HANDOVER: &str = "any 2t+1 reports contain every decision other than Moved";
const UNSEALED_CHECK: &str = "fewer than n-2t synced parties are unsealed after the decision";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    UploadIsEndorsedAfterSeal,
    ReceiptsOverrideSeal,
    PartialUploadStartsNoBallot,
    ReportIgnoresEndorsements,
    ReportPrecedesDecision,
    TooFewReports,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Job(job::Step),
    Report { party: usize },
}

#[derive(Clone)]
struct SealModel {
    job: JobModel,
    /// With 0, one successor has its 2t+1 endorsements from the start.
    proposal_count: u8,
    successor_ballot_count: u8,
    defect: Option<Defect>,
}

impl SealModel {
    fn new(job: JobModel) -> Self {
        Self {
            job,
            proposal_count: 0,
            successor_ballot_count: 0,
            defect: None,
        }
    }

    fn with_two_proposals(job: JobModel) -> Self {
        Self {
            proposal_count: 2,
            successor_ballot_count: job.limits.ballot_count,
            ..Self::new(job)
        }
    }

    fn has_reports(&self, state: &State, is_counted: impl Fn(u8) -> bool) -> bool {
        let required_count = match self.defect {
            Some(Defect::TooFewReports) => self.job.limits.get_slack(),
            _ => self.job.limits.quorums.vote_count,
        };
        state
            .cluster
            .count_parties(|party| party.extension.is_some_and(&is_counted))
            >= required_count
    }

    fn is_permitted(&self, state: &State, step: cluster::Step) -> bool {
        let cluster = &state.cluster;
        let is_permitted_in_job = || self.job.is_enabled(state, job::Step::Party(step));
        match step {
            cluster::Step::Endorse {
                index: SUCCESSOR, ..
            } => self.proposal_count > 0,
            cluster::Step::Choose {
                index: SUCCESSOR, ..
            } => true,
            cluster::Step::Endorse {
                party,
                value: Value::Moved,
                ..
            } => cluster.parties[party].is_sealed(),
            cluster::Step::Endorse { party, .. } => {
                !cluster.parties[party].is_sealed() && is_permitted_in_job()
            }
            cluster::Step::Choose {
                index,
                value: Value::Moved,
                ..
            } => {
                let is_blocked = self.defect == Some(Defect::PartialUploadStartsNoBallot)
                    && cluster.registers[index].stored_inputs == 0
                    && cluster.count_parties(|party| party.held_inputs[index] != 0) > 0;
                cluster.count_parties(Party::is_sealed) > 0 && !is_blocked
            }
            cluster::Step::Choose { index, ballot, .. } => {
                let is_counted = |accepted: Option<u8>, is_sealed: bool| {
                    accepted.is_none()
                        && (!is_sealed || self.defect == Some(Defect::ReceiptsOverrideSeal))
                };
                is_permitted_in_job()
                    && cluster.has_promises(&self.job.limits, (index, ballot), is_counted)
            }
            _ => is_permitted_in_job(),
        }
    }
}

impl Protocol for SealModel {
    type State = State;
    type Step = Step;

    fn get_limits(&self) -> &Limits {
        &self.job.limits
    }

    fn create_state(&self) -> State {
        let mut state = self.job.create_state();
        state.cluster.registers[SUCCESSOR].endorsed_value =
            (self.proposal_count == 0).then_some(Value::Successor(0));
        state
    }

    fn list_steps(&self) -> Vec<Step> {
        let limits = self.job.limits;
        let successors = Vec::from_iter((0..self.proposal_count.max(1)).map(Value::Successor));
        let successor_limits = Limits {
            ballot_count: self.successor_ballot_count,
            ..limits
        };
        let moving_steps = (0..self.job.position_count)
            .flat_map(|index| limits.list_voting_steps(index, &[Value::Moved]))
            .filter(|step| {
                matches!(
                    step,
                    cluster::Step::Endorse { .. } | cluster::Step::Choose { .. }
                )
            });
        chain(
            successor_limits.list_voting_steps(SUCCESSOR, &successors),
            moving_steps,
        )
        .map(job::Step::Party)
        .chain(self.job.list_steps())
        .map(Step::Job)
        .chain((0..limits.party_count).map(|party| Step::Report { party }))
        .collect()
    }

    fn get_cluster_step(step: Step) -> Option<cluster::Step> {
        match step {
            Step::Job(step) => JobModel::get_cluster_step(step),
            Step::Report { .. } => None,
        }
    }

    fn is_enabled(&self, state: &State, step: Step) -> bool {
        match step {
            Step::Job(job::Step::Party(step)) => {
                state.cluster.is_enabled(&self.job.limits, step) && self.is_permitted(state, step)
            }
            Step::Job(step) => self.job.is_enabled(state, step),
            Step::Report { party } => {
                let own = &state.cluster.parties[party];
                let is_settled = |index: usize| {
                    let vote = own.votes[index];
                    let is_ignored = self.defect == Some(Defect::ReportIgnoresEndorsements)
                        && (vote.promised, vote.get_accepted_ballot()) == (0, None);
                    vote == Vote::default() || state.get_decision(index).is_some() || is_ignored
                };
                own.extension.is_none()
                    && own.is_voting()
                    && own.is_sealed()
                    && (is_settled(SUCCESSOR)
                        || self.defect == Some(Defect::ReportPrecedesDecision))
                    && (0..self.job.position_count).all(is_settled)
            }
        }
    }

    fn apply_step(&self, state: &mut State, step: Step) {
        match step {
            Step::Job(job::Step::Party(cluster::Step::Store {
                party,
                index,
                input,
            })) if state.cluster.parties[party].is_sealed()
                && self.defect != Some(Defect::UploadIsEndorsedAfterSeal) =>
            {
                (state.cluster).store_input(&self.job.limits, party, index, input, Value::Moved);
            }
            Step::Job(step) => self.job.apply_step(state, step),
            // In the worst case, a party knows only the decisions of registers in which it has a vote.
            Step::Report { party } => {
                let votes = state.cluster.parties[party].votes;
                let omitted_indices = (0..self.job.position_count).filter(|&index| {
                    votes[index] == Vote::default() || state.get_decision(index).is_none()
                });
                state.cluster.parties[party].extension =
                    Some(omitted_indices.map(|index| 1 << index).sum());
            }
        }
    }

    fn sort_parties(state: &mut State) {
        state.cluster.sort_parties();
    }

    fn check_invariants(&self, state: &State) -> Vec<(&'static str, bool)> {
        let is_omitted = |index: usize| {
            state
                .get_decision(index)
                .is_some_and(|value| value != Value::Moved)
                && self.has_reports(state, |omitted_indices| omitted_indices & (1 << index) != 0)
        };
        let unsealed_count = state
            .cluster
            .count_parties(|party| party.is_voting() && !party.is_sealed());
        let is_unsealed = unsealed_count >= self.job.limits.quorums.source_count;
        let mut results = self.job.check_invariants(state);
        results.extend([
            (
                COMPLETE_HANDOVER,
                !(0..self.job.position_count).any(is_omitted),
            ),
            (
                UNSEALED_CHECK,
                !(is_unsealed && state.get_decision(SUCCESSOR).is_some()),
            ),
        ]);
        results
    }

    /// All running parties must report again, without a client or a deadline.
    fn can_finish(&self, state: &State, stopped_parties: &[usize], steps: &[Step]) -> bool {
        let mut state = state.clone();
        for party in &mut state.cluster.parties {
            party.extension = None;
        }
        if !state
            .cluster
            .stop_parties(&self.job.limits, stopped_parties)
        {
            return true;
        }
        let is_internal = |step: &Step| !matches!(step, Step::Job(step) if !step.is_internal());
        self.run_steps(&mut state, steps.iter().copied().filter(is_internal));
        self.has_reports(&state, |_| true)
    }

    fn is_goal(&self, state: &State) -> bool {
        state.cluster.fault_count == self.job.limits.fault_count
            && self.has_reports(state, |_| true)
            && (self.job.commands.is_empty()
                || matches!(state.get_decision(0), Some(Value::Input(_))))
    }
}

fn assert_defect(limits: Limits, defect: Defect, invariant: &'static str) {
    let model = SealModel {
        defect: Some(defect),
        ..SealModel::new(build_open_job(limits, SINGLE, 1))
    };
    assert_violation(&model, invariant);
}

fn check_random_schedules(seed_count: u64) {
    assert_random_schedules(
        |limits| SealModel::new(build_open_job(limits, SINGLE, 1)),
        seed_count,
    );
    assert_random_schedules(
        |limits| SealModel::with_two_proposals(JobModel::new(limits, REPEATED, 3)),
        seed_count,
    );
}

#[test]
fn upload_that_a_sealed_party_endorses_is_omitted() {
    assert_defect(
        Limits::new(4, 0, 0),
        Defect::UploadIsEndorsedAfterSeal,
        COMPLETE_HANDOVER,
    );
}

#[test]
fn input_that_a_ballot_chooses_after_the_seal_is_omitted() {
    assert_defect(
        Limits::new(3, 1, 0),
        Defect::ReceiptsOverrideSeal,
        COMPLETE_HANDOVER,
    );
}

#[test]
fn partial_upload_without_a_ballot_blocks_the_reports() {
    assert_defect(
        Limits::new(4, 0, 0),
        Defect::PartialUploadStartsNoBallot,
        PROGRESS,
    );
}

#[test]
fn report_beside_an_endorsed_upload_omits_it() {
    assert_defect(
        Limits::new(4, 0, 0),
        Defect::ReportIgnoresEndorsements,
        COMPLETE_HANDOVER,
    );
}

#[test]
fn reports_from_outside_a_quorum_omit_an_input() {
    assert_defect(
        Limits::new(4, 0, 0),
        Defect::TooFewReports,
        COMPLETE_HANDOVER,
    );
}

#[test]
fn sync_without_the_seal_lets_a_client_upload_to_the_old_roster() {
    let limits = Limits::new(4, 0, 1).with_defect(cluster::Defect::SyncOmitsVotes);
    assert_violation(
        &SealModel::new(build_open_job(limits, &[], 0)),
        UNSEALED_CHECK,
    );
}

/// Parties 0 and 1 each report and then lose the seal with their disk. Party 3 reports last.
#[test]
fn report_before_the_decision_omits_an_input() {
    let wrap_step = |step| Step::Job(job::Step::Party(step));
    let make_acceptance = |party, index| {
        wrap_step(cluster::Step::Accept {
            party,
            index,
            ballot: 0,
        })
    };
    let mut steps = vec![Step::Job(job::Step::ReadSlot {
        command: 0,
        length: 0,
    })];
    for party in [0, 1, 3] {
        steps.extend([make_acceptance(party, SUCCESSOR), Step::Report { party }]);
        if party != 3 {
            steps.extend(list_wipe_steps(party, &[2, 3]).into_iter().map(wrap_step));
        }
    }
    steps.extend((0..3).map(|party| {
        wrap_step(cluster::Step::Store {
            party,
            index: 0,
            input: 0,
        })
    }));
    steps.extend((0..3).map(|party| make_acceptance(party, 0)));
    let mut model = SealModel::new(build_open_job(Limits::new(4, 0, 2), SINGLE, 1));
    assert_eq!(run_schedule(&model, &steps), None);
    model.defect = Some(Defect::ReportPrecedesDecision);
    assert_eq!(run_schedule(&model, &steps), Some(COMPLETE_HANDOVER));
}

#[test]
fn random_schedules_are_correct() {
    check_random_schedules(16);
}

#[test]
fn upload_races_with_the_seal() {
    assert_correct(&SealModel::new(build_open_job(
        Limits::new(4, 0, 0),
        SINGLE,
        1,
    )));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_upload_with_a_ballot_or_a_fault() {
    assert_correct(&SealModel::new(build_open_job(
        Limits::new(4, 1, 0),
        SINGLE,
        1,
    )));
    assert_correct(&SealModel::new(build_open_job(
        Limits::new(4, 0, 1).with_all_faults(),
        SINGLE,
        1,
    )));
    assert_correct(&SealModel::new(build_open_job(
        Limits::new(3, 1, 1),
        SINGLE,
        1,
    )));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_closing_with_the_seal() {
    assert_correct(&SealModel::new(JobModel::new(
        Limits::new(4, 0, 0),
        SINGLE,
        2,
    )));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_competing_proposals() {
    assert_correct(&SealModel::with_two_proposals(build_open_job(
        Limits::new(4, 1, 1),
        &[],
        0,
    )));
    assert_correct(&SealModel::with_two_proposals(build_open_job(
        Limits::new(4, 0, 2),
        &[],
        0,
    )));
    assert_correct(&SealModel::with_two_proposals(build_open_job(
        Limits::new(4, 0, 0),
        SINGLE,
        1,
    )));
    assert_correct(&SealModel::with_two_proposals(build_open_job(
        Limits::new(3, 0, 1).with_all_faults(),
        SINGLE,
        1,
    )));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_random_schedules() {
    check_random_schedules(3000);
}
