//! The jobs that the engine knows only by their stored snapshots.

use super::job::Summary;
use super::{Engine, RunState, RunStatus, list_snapshot_names};
use crate::context::Context;
use crate::ids::PlanDigest;

impl Engine {
    /// Drops a job from memory, so that [`Self::start_job`] finds it as after a start of the party.
    pub(crate) fn unload_job(&mut self, context: &mut Context, plan: PlanDigest) {
        if let Some(job) = self.scheduler.get_job(plan)
            && let (commit, committee) = (&job.state.commit, &job.state.committee)
            && (commit.get_stored().is_some()
                || commit.is_restoring()
                || commit.has_pending_write())
        {
            let result = (commit.get_stored().zip(commit.get_finished_at()))
                .filter(|_| commit.is_result_committed());
            let summary = result.map(|(position, finished_at)| Summary {
                position,
                finished_at,
                committee: committee.get_serving_members(),
                handoff_counts: committee.get_handoff_counts(),
            });
            self.stored_jobs.insert(plan, summary);
        }
        self.stop_job(context, plan);
        (self.resources.mask_recovery).cancel_requests(|(other, _), _| *other == plan);
    }

    fn get_summary(&self, plan: PlanDigest) -> Option<&Summary> {
        (list_snapshot_names(plan).iter()).find_map(|name| self.stored_jobs.get(name)?.as_ref())
    }

    /// Returns whether this party has stored the result of `plan` that is durable at 2t+1 parties.
    pub(crate) fn has_committed_result(&self, plan: PlanDigest) -> bool {
        self.get_summary(plan).is_some()
            || (self.scheduler.get_job(plan))
                .is_some_and(|job| job.state.commit.is_result_committed())
    }

    /// Returns whether the engine has no work for `plan`, and no responsive peer is known to lack its result.
    pub(crate) fn is_job_idle(&self, context: &Context, plan: PlanDigest) -> bool {
        self.scheduler.get_job(plan).is_none_or(|job| {
            let mut reports = job.state.reports.iter_progress(context.responsive_peers);
            job.is_idle(context) && reports.all(|(_, peer)| peer.is_result_committed)
        })
    }

    /// Like [`Self::get_status`], also for a committed result whose job is not started.
    pub(crate) fn get_stored_status(
        &self,
        context: &Context,
        plan: PlanDigest,
    ) -> Option<RunStatus> {
        let Some(summary) = self.get_summary(plan) else {
            return self.get_status(context, plan);
        };
        Some(RunStatus {
            state: RunState::Finished,
            layer: summary.position.layer,
            committed_layer: summary.position.layer,
            committee: summary.committee,
            handoff_counts: summary.handoff_counts.clone(),
            finished_at: Some(summary.finished_at),
        })
    }

    /// Reads the stored result of `plan`, so that a corrupted one is replaced. Returns whether the job is started.
    pub(crate) fn verify_result(&mut self, context: &mut Context, plan: PlanDigest) -> bool {
        self.update_job(context, plan, |job, context| {
            if job.state.commit.is_settled() {
                job.state.commit.start_read(context, plan);
            }
        });
        self.scheduler.get_job(plan).is_some()
    }

    /// Returns the plans that this party has not started, and of which a peer lacks the committed result.
    pub(crate) fn iter_requested_plans(&self) -> impl Iterator<Item = PlanDigest> {
        self.early_messages.iter_requested_plans()
    }
}
