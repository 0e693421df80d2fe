//! Selects the jobs that the engine gets, so that retained jobs do not delay active ones.

use std::time::Duration;

use super::Directory;
use super::job::Job;
use super::job_id::JobId;
use crate::context::Context;
use crate::engine::Engine;

/// A job that became due within this time probably still runs, and never enters the backlog.
const RECENT_DURATION: Duration = Duration::from_secs(10);

impl Directory {
    /// Adds a job whose plan this party has just learned to the backlog, if it belongs there.
    pub(super) fn defer_old_job(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        let Some(plan) = self.jobs.get(id).and_then(|job| job.plan.as_ref()) else {
            return;
        };
        let (due_at, threshold) = (
            plan.value.get_due_time(),
            self.roster.get_parameters().threshold,
        );
        if context.get_wall_time() - due_at > RECENT_DURATION
            && plan.value.check_runnable(threshold).is_ok()
            && !self.started_plans.contains_key(&plan.digest)
            && !engine.is_restoring(plan.digest)
        {
            self.backlog.add_job(plan.digest, id.clone(), due_at);
            self.stop_run(context, engine, id);
            self.discard_stock(context, engine, id);
        }
    }

    /// Lets the engine work on the job unless it is deferred, and updates the active jobs.
    pub(super) fn activate_job(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        let plan = (self.jobs.get(id)).and_then(|job| Some(job.plan.as_ref()?.digest));
        if plan.is_some_and(|plan| self.backlog.is_deferred(plan)) {
            self.active_jobs.remove(id);
            return;
        }
        // During a sync, most jobs without a plan have one in a later page.
        if plan.is_some() || self.registers.is_synced() {
            self.open_stock(context, engine, id);
            self.load_early_inputs(context, engine, id);
            self.start_run(context, engine, id);
            self.grant_preparation(context, engine, id);
        }
        if self.jobs.get(id).is_some_and(|job| job.ended_at.is_none()) {
            self.active_jobs.insert(id.clone());
        } else {
            self.deactivate_job(id);
        }
    }

    /// Removes a job that has ended or is being deleted from the active jobs and the backlog.
    pub(super) fn deactivate_job(&mut self, id: &JobId) {
        self.active_jobs.remove(id);
        if let Some(plan) = self.jobs.get(id).and_then(|job| job.plan.as_ref()) {
            self.backlog.remove_job(plan.digest);
        }
    }

    pub(super) fn advance_backlog(&mut self, context: &mut Context, engine: &Engine) {
        if self.backlog.is_empty() {
            return;
        }
        for (plan, state) in engine.iter_reported_plans() {
            (self.changed_jobs).extend(self.backlog.record_report(context.now, plan, state));
        }
        self.changed_jobs
            .extend(self.backlog.expire_jobs(context.now));
        let may_fill_window = self.registers.is_synced() && self.has_quorum(context);
        let plans = self.backlog.take_queries(context.now, may_fill_window);
        engine.query_plans(context, &plans);
    }

    /// Returns the number of jobs that are collecting inputs or running.
    pub(super) fn count_active_jobs(&self) -> usize {
        let is_active = |job: &&Job| {
            (job.plan.as_ref())
                .is_none_or(|plan| job.is_started_final && !self.backlog.contains_job(plan.digest))
        };
        let jobs = self.active_jobs.iter().filter_map(|id| self.jobs.get(id));
        jobs.filter(is_active).count()
    }
}
