//! The jobs that run in another roster epoch.

use quorate_api::job_id::JobId;

use super::lost_programs::find_decided_failure;
use super::{Resources, Runs};
use crate::context::Context;

impl Runs {
    /// Returns whether the engine must not get the job `id`, because the previous epoch has its plan or the next
    /// one will. Applies the outcome of an inherited plan.
    pub(super) fn advance_foreign_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) -> bool {
        let directory = &resources.directory;
        let Some(job) = directory.get_job(id) else {
            return false;
        };
        if self.has_moved && job.get_plan().is_none() {
            self.stop_run(context, resources, id);
            self.randomness.stop_dealing(context, resources, id);
            return true;
        }
        let Some(plan) = directory.find_inherited_plan(job) else {
            return false;
        };
        if job.has_ended() {
            return true;
        }
        let own_failure =
            (job.get_failure().cloned()).or_else(|| find_decided_failure(resources, job));
        match own_failure
            .map(Err)
            .or_else(|| directory.find_inherited_outcome(id, plan))
        {
            Some(Err(failure)) => {
                (resources.directory).record_outcome(context.now, id, Some(failure))
            }
            // A set ends with its reports.
            Some(Ok(())) if job.is_program_known() && job.get_report_set().is_none() => {
                self.inherited_results.insert(plan);
            }
            _ => {}
        }
        true
    }
}
