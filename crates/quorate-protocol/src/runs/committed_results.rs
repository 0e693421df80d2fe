//! Keeps a committed result when its plan cannot run again.
//!
//! Every start evaluates the plans of the unarchived jobs again, perhaps under the stricter rules of a later
//! release, or without their inputs. The engine cannot run such a plan, so its result is final, and the result store serves and repairs it.

use quorate_api::job_id::JobId;
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_engine::engine::Outcome;

use super::{Resources, Runs};
use crate::context::Context;
use crate::directory::{EndTimes, Job};

impl Resources {
    /// Returns whether this party has the committed result of `job`, or of a report that it may have. A file that
    /// it cannot read now counts too.
    pub(super) fn has_any_result(&self, job: &Job) -> bool {
        self.has_result_among(job, (0..MAX_REPORT_COUNT as u8).map(Some).chain([None]))
    }

    /// Returns whether `job` lacks its program, and this party has a result that shows it to be a set.
    pub(super) fn has_unlisted_reports(&self, job: &Job) -> bool {
        job.get_program().is_none()
            && job.get_report().is_none()
            && self.has_result_among(job, (0..MAX_REPORT_COUNT as u8).map(Some))
    }

    fn has_result_among(&self, job: &Job, reports: impl Iterator<Item = Option<u8>>) -> bool {
        job.get_plan().is_some_and(|plan| {
            (reports.map(|index| plan.digest.derive_report(index)))
                .any(|plan| self.has_result(plan) || self.results.has_unchecked_file(plan))
        })
    }

    /// Returns whether a register says that a party had the result of the job `id`.
    fn has_decided_success(&self, id: &JobId) -> bool {
        EndTimes::new(&self.directory).has_decided_success(id)
            || self.find_outcome(id) == Some(Outcome::Finished)
    }

    /// Returns whether the parties have agreed that `job` or its set has no result, or have archived it.
    fn has_agreed_end(&self, job: &Job) -> bool {
        let has_failed = |id: &JobId| matches!(self.find_outcome(id), Some(Outcome::Failed(_)));
        let id = job.get_id();
        job.is_cancelled()
            || self.directory.get_archive().contains_job(&id)
            || has_failed(&id)
            || has_failed(&id.with_report(None))
    }
}

impl Runs {
    /// Returns whether the job `id` has a result, so that the failure of its evaluation is void.
    pub(super) fn keep_committed_result(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) -> bool {
        let job = (resources.directory.get_job(id)).filter(|job| !resources.has_agreed_end(job));
        let Some((job, plan)) = job.and_then(|job| Some((job, job.get_plan()?.digest))) else {
            return false;
        };
        let is_held = resources.has_any_result(job);
        if !is_held && !resources.has_decided_success(id) {
            return false;
        }
        // A set ends with its reports, and a job with an unknown program may be one.
        let has_own_result = job.is_single()
            || resources.has_result(plan)
            || (job.is_program_rejected() && !is_held);
        let is_finished = resources.find_outcome(id).is_some();
        let directory = &mut resources.directory;
        directory.revoke_failure(context, id);
        if has_own_result && self.unrunnable_results.insert(plan) {
            tracing::info!(job = %id, "the job cannot run again, and keeps its result");
            directory.revoke_failure(context, &id.with_report(None));
            directory.record_own_result(id);
            directory.mark_changed([id.clone()]);
            if !is_finished {
                // The parties that lack the result would otherwise fail the job.
                (resources.outcomes).propose_outcome(context, directory, id, Outcome::Finished);
            }
        }
        true
    }

    /// Takes the job `id`, whose inputs are lost, from the engine if this party has a file of its result, or a peer
    /// has said so. Without snapshots, the engine could only fail it.
    pub(super) fn keep_result_without_inputs(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        let plan = resources.directory.get_job(id).and_then(Job::get_plan);
        // A restored file is read only once its result is required, which a lost snapshot prevents.
        let results = &resources.results;
        if plan.is_some_and(|plan| {
            results.get_record(plan.digest).is_some() || results.has_unchecked_file(plan.digest)
        }) || resources.find_outcome(id) == Some(Outcome::Finished)
        {
            self.keep_committed_result(context, resources, id);
        }
    }

    /// Revokes the failure of the job `id` if a register has since shown that it has a result.
    pub(super) fn review_failure(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        let directory = &resources.directory;
        let has_failed = |job: &Job| job.has_ended() && job.get_failure().is_some();
        let Some(job) = (directory.get_job(id)).filter(|job| {
            has_failed(job)
                && !self.started_plans.contains_key(id)
                && resources.has_decided_success(id)
        }) else {
            return;
        };
        let failed_ids = match job.get_report_set() {
            Some(_) => (directory.iter_reports(id))
                .filter(|report| has_failed(report))
                .map(Job::get_id)
                .collect(),
            None => vec![id.clone()],
        };
        for id in failed_ids {
            self.keep_committed_result(context, resources, &id);
        }
    }
}
