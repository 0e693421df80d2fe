//! The jobs that run in another roster epoch.

use quorate_api::job_id::JobId;
use quorate_api::request::{JobState, JobView, StoredProgress};
use quorate_types::ids::PartySet;
use quorate_types::time::Timestamp;

use super::lost_programs::find_decided_failure;
use super::{Resources, Runs};
use crate::context::Context;

/// How far the previous epoch has computed an inherited job whose status a client has requested.
#[derive(Default)]
pub(crate) struct InheritedProgress {
    /// The greatest layer and committed layer that an old party has reported.
    pub layers: (u32, u32),
    /// The time of the client's last request.
    pub requested_at: Timestamp,
    /// The time of the last query to the old parties, and those that have answered it.
    pub query: Option<(Timestamp, PartySet)>,
    /// The time of the last query that a quorum has answered.
    pub confirmed_at: Timestamp,
}

impl Runs {
    /// Adds the previous epoch's progress to `view`, if its job is inherited. Returns false until a quorum of
    /// that epoch has reported after `requested_at`, because a status must not fall behind an earlier one.
    pub(crate) fn add_inherited_progress(
        &mut self,
        resources: &Resources,
        view: &mut JobView,
        requested_at: Timestamp,
    ) -> bool {
        let (directory, is_due) = (
            &resources.directory,
            matches!(view.state, JobState::Running | JobState::Paused),
        );
        if !is_due
            || directory
                .get_job(&view.id)
                .is_none_or(|job| directory.find_inherited_plan(job).is_none())
        {
            return true;
        }
        let progress = self.inherited_progress.entry(view.id.clone()).or_default();
        progress.requested_at = progress.requested_at.max(requested_at);
        (view.layer, view.committed_layer) = progress.layers;
        view.stored_progress = StoredProgress::Layer(view.committed_layer);
        progress.confirmed_at >= requested_at
    }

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
