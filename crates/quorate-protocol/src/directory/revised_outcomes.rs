//! The outcomes that a party records or revokes because a job has a stored result.

use quorate_types::time::Timestamp;

use super::{Directory, JobId};
use crate::context::Context;

impl Directory {
    /// Records that the job `id` has finished. It runs again once its program and its lists are available.
    pub(crate) fn record_provisional_success(&mut self, now: Timestamp, id: &JobId) {
        self.record_outcome(now, id, None);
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
                self.failure_times.remove_job(context, id);
                self.changed_jobs.insert(id.clone());
            }
        }
    }

    /// Records that the plan of the job `id` has a result, and so is no set.
    pub(crate) fn record_own_result(&mut self, id: &JobId) {
        if let Some(job) = self.jobs.get_mut(id) {
            job.record_own_result();
        }
    }
}
