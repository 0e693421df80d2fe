//! Binds each job to its plan under the continuity value.

use super::Directory;
use super::job_id::JobRegisters;
use super::job_id::{FIRST_PREPARATION_INDEX, JobId};
use super::slot::Certainty;
use crate::context::Context;
use crate::engine::Engine;
use crate::register::ContinuityValue;

impl Directory {
    /// Returns the value that randomness must name if it is made before its job's plan is known.
    /// Every job that has not ended is advanced when it changes.
    pub fn get_continuity(&self) -> Option<ContinuityValue> {
        self.registers.get_continuity()
    }

    /// Returns the continuity value whose randomness the decided plan of the job may consume. After
    /// `None`, the job is advanced when its plan is bound.
    pub(super) fn bind_decided_plan(&mut self, id: &JobId) -> Option<ContinuityValue> {
        let plan = self.jobs.get(id)?.plan.as_ref()?.digest;
        self.registers.bind_decided_plan(&id.to_group(), plan)
    }

    /// Moves the stocks of dealt randomness to the current continuity value.
    pub(super) fn update_stock_continuity(&mut self, engine: &mut Engine) {
        if let Some(value) = self.get_continuity() {
            let jobs = engine.set_continuity(value);
            let ids = jobs.iter().filter_map(|job| self.stocked_jobs.get(job));
            self.changed_jobs.extend(ids.cloned());
        }
    }

    /// Lets the decided plan of the job consume its dealt randomness, once it is bound.
    pub(super) fn bind_stock(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        if let Some(job) = self.jobs.get(id)
            && let Some(plan) = job.plan.as_ref().map(|plan| plan.digest)
            && engine.needs_binding(job.digest)
            && let Some(value) = self.bind_decided_plan(id)
        {
            engine.record_binding(context, plan, value);
        }
    }

    /// Returns whether this party votes on the plan of the job.
    pub(super) fn is_plan_pending(&self, id: &JobId) -> bool {
        self.registers.is_synced()
            && (self.jobs.get(id)).is_some_and(|job| job.is_closing && job.plan.is_none())
    }

    /// Endorses the plan of a closing job once this party has accepted all of its registers, so
    /// that the binding completes in the same hop as the decision.
    pub(super) fn endorse_plan(&mut self, id: &JobId) {
        let Some(job) = self.jobs.get(id) else {
            return;
        };
        let group = id.to_group();
        if job.plan.is_some() {
            self.bind_decided_plan(id);
        } else if (self.registers).is_group_accepted(&group, FIRST_PREPARATION_INDEX)
            && let Some(plan) = job.build_plan(Certainty::Probable)
        {
            (self.registers).endorse_probable_plan(&group, plan.compute_digest());
        }
    }
}
