//! Learns how the jobs have ended whose plans the previous epoch has decided.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::statement::{Signatures, sign_statement, verify_statement};
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PlanDigest};

use super::keys::propose_value;
use super::message::{Query, SignedFailure};
use super::predecessor::Predecessor;
use crate::directory::{Directory, InheritedFailure, InheritedOutcome, JobRegister, JobRegisters};
use crate::runs::Resources;

/// The most jobs in one query.
const MAX_JOB_COUNT: usize = 256;

/// Returns the outcomes of those of the jobs `ids` that have ended at this old party.
pub(super) fn list_outcomes(
    resources: &Resources,
    identity: &Identity,
    ids: Vec<JobId>,
) -> Vec<(JobId, Option<SignedFailure>)> {
    let directory = &resources.directory;
    let find_outcome = |id: JobId| {
        let (plan, failure) = match directory.get_archive().get_entry(&id) {
            Some(entry) => {
                let report = id.get_report();
                (
                    entry.plan.derive_report(report),
                    entry.get_failure(report).cloned(),
                )
            }
            None => {
                let job = directory.get_job(&id).filter(|job| job.has_ended())?;
                (job.get_plan()?.digest, job.get_failure().cloned())
            }
        };
        let sign_failure =
            || sign_statement(directory.get_roster(), identity, &InheritedFailure(plan));
        Some((id, failure.map(|failure| (failure, sign_failure()))))
    };
    ids.into_iter()
        .take(MAX_JOB_COUNT)
        .filter_map(find_outcome)
        .collect()
}

/// By job, its plan and the answer of each old party.
#[derive(Default)]
pub(super) struct OutcomeQueries(
    BTreeMap<JobId, (PlanDigest, BTreeMap<PartyId, Option<SignedFailure>>)>,
);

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
        (id, failure): (JobId, Option<SignedFailure>),
    ) -> Option<()> {
        let (plan, answers) = self.0.get_mut(&id)?;
        if let Some((_, signature)) = &failure {
            verify_statement(
                &predecessor.roster,
                party,
                &InheritedFailure(*plan),
                signature,
            )
            .ok()?;
        }
        answers.insert(party, failure.clone());
        let equal_answers = answers
            .values()
            .filter(|other| other.is_some() == failure.is_some());
        if equal_answers.count() > predecessor.roster.get_parameters().threshold {
            let signatures =
                (answers.iter()).filter_map(|(&party, answer)| Some((party, answer.as_ref()?.1)));
            let outcome = failure.map_or(InheritedOutcome::Finished, |(cause, _)| {
                InheritedOutcome::Failed(cause, Signatures(signatures.collect()))
            });
            let key = id.to_register_key(JobRegister::InheritedOutcome);
            propose_value(directory.get_registers_mut(), key, &outcome);
            self.0.remove(&id);
        }
        Some(())
    }
}
