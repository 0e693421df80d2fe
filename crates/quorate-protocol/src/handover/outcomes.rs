//! Learns how the jobs have ended whose plans the previous epoch has decided.

use std::collections::BTreeMap;
use std::mem::discriminant;

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::statement::{Signatures, sign_statement, verify_statement};
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PlanDigest};

use super::keys::propose_value;
use super::message::{OldOutcome, Query};
use super::predecessor::Predecessor;
use crate::directory::{
    Directory, EndTimes, InheritedFailure, InheritedOutcome, JobRegister, JobRegisters,
};
use crate::runs::Resources;

/// The most jobs in one query.
const MAX_JOB_COUNT: usize = 256;
const UNKNOWN_CAUSE: &str = "the report has failed before the program of its set was lost";

/// Returns the outcomes of those of the jobs `ids` that have ended at this old party.
pub(super) fn list_outcomes(
    resources: &Resources,
    identity: &Identity,
    ids: Vec<JobId>,
) -> Vec<(JobId, OldOutcome)> {
    let directory = &resources.directory;
    let find_outcome = |id: JobId| {
        // A set fails with its first failed report, although the others may have results.
        let (plan, failure, is_single) = match directory.get_archive().get_entry(&id) {
            Some(entry) => {
                let report = id.get_report();
                let is_single = report.is_some() || entry.report_failures.is_empty();
                let failure = (entry.get_failure(report).cloned())
                    .filter(|_| is_single || entry.list_results().is_empty());
                (entry.plan.derive_report(report), failure, is_single)
            }
            // The creator restores the lost program of a set only at the new parties.
            None if id.get_report().is_some() && directory.get_job(&id).is_none() => {
                let set = directory.get_job(&id.with_report(None))?;
                let plan = set.get_plan()?.digest.derive_report(id.get_report());
                let failure = match resources.has_result(plan) {
                    true => None,
                    false
                        if (EndTimes::new(directory).has_local_failure(&id)
                            || set.get_failure().is_some())
                            && resources.content.is_lost(set.get_program_blob().digest) =>
                    {
                        Some(JobFailure::Execution(UNKNOWN_CAUSE.to_owned()))
                    }
                    false => return None,
                };
                (plan, failure, true)
            }
            None => {
                let job = directory.get_job(&id).filter(|job| job.has_ended())?;
                let has_report = |has_failed| {
                    (directory.iter_reports(&id)).any(|report| {
                        report.has_ended() && report.get_failure().is_some() == has_failed
                    })
                };
                let failure = (job.get_failure().cloned()).filter(|_| {
                    !(job.is_outcome_provisional() || has_report(true) && has_report(false))
                });
                let plan = job.get_plan()?.digest;
                (plan, failure, job.is_single() || resources.has_result(plan))
            }
        };
        let outcome = match failure {
            Some(failure) => OldOutcome::Failed(
                failure,
                sign_statement(directory.get_roster(), identity, &InheritedFailure(plan)),
            ),
            None if is_single => OldOutcome::OwnResult,
            None => OldOutcome::Finished,
        };
        Some((id, outcome))
    };
    ids.into_iter()
        .take(MAX_JOB_COUNT)
        .filter_map(find_outcome)
        .collect()
}

/// By job, its plan and the answer of each old party.
#[derive(Default)]
pub(super) struct OutcomeQueries(BTreeMap<JobId, (PlanDigest, BTreeMap<PartyId, OldOutcome>)>);

impl OutcomeQueries {
    /// Asks for the undecided outcomes. Returns whether every inherited job has ended.
    pub(super) fn send_queries(
        &mut self,
        directory: &Directory,
        predecessor: &mut Predecessor,
    ) -> bool {
        let unended = (directory.get_jobs().iter())
            .filter(|(id, job)| !job.has_ended() && !directory.get_archive().contains_job(id))
            .filter_map(|(id, job)| Some((id, directory.find_inherited_plan(job)?)));
        let is_undecided = |id: &JobId| {
            let key = id.to_register_key(JobRegister::InheritedOutcome);
            directory.get_registers().get_decision(&key).is_none()
        };
        let mut previous = std::mem::take(&mut self.0);
        for (id, plan) in unended
            .clone()
            .filter(|(id, _)| is_undecided(id))
            .take(MAX_JOB_COUNT)
        {
            self.0.insert(
                id.clone(),
                previous.remove(id).unwrap_or((plan, BTreeMap::new())),
            );
        }
        if !self.0.is_empty() {
            let query = Query::Outcomes(self.0.keys().cloned().collect());
            predecessor.send_query(predecessor.roster.get_parties().iter(), query);
        }
        unended.count() == 0
    }

    /// Proposes the outcome of the job `id` once t+1 old parties have answered it.
    pub(super) fn record_outcome(
        &mut self,
        (directory, predecessor): (&mut Directory, &Predecessor),
        party: PartyId,
        (id, answer): (JobId, OldOutcome),
    ) -> Option<()> {
        let (plan, answers) = self.0.get_mut(&id)?;
        if let OldOutcome::Failed(_, signature) = &answer {
            verify_statement(
                &predecessor.roster,
                party,
                &InheritedFailure(*plan),
                signature,
            )
            .ok()?;
        }
        answers.insert(party, answer.clone());
        let equal_answers = answers
            .values()
            .filter(|other| discriminant(*other) == discriminant(&answer));
        if equal_answers.count() > predecessor.roster.get_parameters().threshold {
            let signatures = (answers.iter()).filter_map(|(&party, answer)| match answer {
                OldOutcome::Failed(_, signature) => Some((party, *signature)),
                _ => None,
            });
            let outcome = match answer {
                OldOutcome::Finished => InheritedOutcome::Finished,
                OldOutcome::Failed(cause, _) => {
                    InheritedOutcome::Failed(cause, Signatures(signatures.collect()))
                }
                OldOutcome::OwnResult => InheritedOutcome::OwnResult,
            };
            let key = id.to_register_key(JobRegister::InheritedOutcome);
            propose_value(directory.get_registers_mut(), key, &outcome);
            self.0.remove(&id);
        }
        Some(())
    }
}
