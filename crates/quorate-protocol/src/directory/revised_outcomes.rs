//! The outcomes that a party records or revokes because a job has, or may have, a stored result.

use quorate_api::plan::JobFailure;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::{Directory, InheritedOutcome, JobId, JobRegister, JobRegisters};
use crate::context::Context;

impl Directory {
    /// Records that the job `id` has finished. It runs again once its program and its lists are available.
    pub(crate) fn record_provisional_success(&mut self, now: Timestamp, id: &JobId) {
        self.record_provisional_outcome(now, id, None);
    }

    /// Records the failure of the set `id`. It is not archived until its program names the results to keep.
    pub(crate) fn record_provisional_failure(
        &mut self,
        now: Timestamp,
        id: &JobId,
        failure: JobFailure,
    ) {
        self.record_provisional_outcome(now, id, Some(failure));
    }

    fn record_provisional_outcome(
        &mut self,
        now: Timestamp,
        id: &JobId,
        failure: Option<JobFailure>,
    ) {
        self.record_outcome(now, id, failure);
        if let Some(job) = self.jobs.get_mut(id) {
            job.mark_outcome_provisional();
        }
    }

    /// Reverts the failure of the job `id`, if it has one.
    pub(crate) fn revoke_failure(&mut self, context: &mut Context, id: &JobId) {
        if let Some(job) = (self.jobs.get_mut(id)).filter(|job| job.get_failure().is_some()) {
            let has_ended = job.has_ended();
            job.revoke_outcome();
            if has_ended {
                self.history.remove_candidate(id);
                self.local_end_times.remove_times(context, id, true);
                self.changed_jobs.insert(id.clone());
            }
        }
    }

    /// Proposes to look for the result of the job `id`, if it is inherited and has no outcome after the retirement.
    /// That is so for the reports of a set that had failed without its program, and for the jobs that release 0.4.0
    /// has overlooked. They would otherwise never end, and block the next retirement.
    pub(crate) fn propose_missing_outcome(&mut self, id: &JobId) {
        let key = id.to_register_key(JobRegister::InheritedOutcome);
        if self.is_synced()
            && (self.jobs.get(id)).is_some_and(|job| self.find_inherited_plan(job).is_some())
            && self.registers.get_decision(&key).is_none()
            && !self.registers.is_pending(&key)
            && let value = encode_value(&InheritedOutcome::Finished)
            && let Err(error) = self.registers.propose_value(key, value.into())
        {
            tracing::debug!(job = %id, %error, "the proposal of an outcome will be repeated");
        }
    }

    /// Records that the plan of the job `id` has a result, and so is no set.
    pub(crate) fn record_own_result(&mut self, id: &JobId) {
        if let Some(job) = self.jobs.get_mut(id) {
            job.record_own_result();
        }
    }
}
