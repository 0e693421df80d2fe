//! Computes preparations, and passes them to the due jobs.
//!
//! With PRSS, the work on the dealers' bundles that needs no input is a job of its own, with its own
//! digest and labels. It has one attempt, so all parties that hold its result hold shares of one
//! polynomial. It is never written to disk: a party that lacks it fetches it from a peer, or the
//! parties compute it again.

use std::sync::Arc;
use std::time::Duration;

use super::{Assignment, Engine, PreparationGrant};
use crate::context::Context;
use crate::ids::{Digest, PartySet};
use crate::preparation::{AttemptState, Preparation, PreparationId};
use crate::time::Timestamp;

/// How much earlier than its due job a preparation ranks, in layers. It covers the preparation's
/// own layers and size, so that the jobs with the most layers left go first.
const RANK_LEAD_LAYER_COUNT: u32 = 10;

impl Engine {
    /// Returns the digest of the preparation that the current attempt of `plan` uses.
    pub fn get_used_preparation(&self, plan: Digest) -> Option<Digest> {
        self.jobs.get(&plan)?.get_used_preparation()
    }

    /// Starts to compute `preparation`, whose digest and phase `assignment` has.
    pub fn start_preparation(
        &mut self,
        context: &mut Context,
        assignment: Assignment,
        preparation: Arc<Preparation>,
    ) {
        let digest = assignment.plan;
        if !self.jobs.contains_key(&digest) {
            self.start_job(context, assignment);
            let grant = PreparationGrant {
                preparation,
                is_bound: true,
            };
            self.set_preparation(context, digest, Some(grant));
        }
    }

    /// Replaces the preparation that the job `plan` may use.
    pub fn set_preparation(
        &mut self,
        context: &mut Context,
        plan: Digest,
        grant: Option<PreparationGrant>,
    ) {
        self.update_job(context, plan, |job, _, _| job.grant = grant);
    }

    /// Stops computing the preparation `id`, and takes it from the job that has it.
    pub fn revoke_preparation(&mut self, context: &mut Context, id: PreparationId) {
        self.stop_job(context, id.digest);
        let has_grant = |plan: &Digest| {
            (self.jobs[plan].grant.as_ref()).is_some_and(|grant| grant.preparation.id == id)
        };
        if let Some(plan) = self.active_jobs.iter().copied().find(has_grant) {
            self.set_preparation(context, plan, None);
        }
    }

    /// Returns [`super::EngineConfig::memory_budget_bytes`].
    pub fn get_memory_budget_bytes(&self) -> usize {
        self.shared.config.memory_budget_bytes
    }

    /// Returns the plans that may still read a preparation.
    pub fn list_unshuffled_plans(&self, context: &Context) -> Vec<(Digest, AttemptState)> {
        let find_state = |plan: &Digest| Some((*plan, self.jobs[plan].get_attempt_state(context)?));
        self.active_jobs.iter().filter_map(find_state).collect()
    }

    /// Returns whether the check of the preparation `digest` has failed before a due job needed it.
    pub fn has_unused_preparation_failed(&self, digest: Digest) -> bool {
        (self.jobs.get(&digest)).is_some_and(|job| job.is_background() && job.has_failed())
    }

    /// Returns the parties that neither are slow nor have sent corrupted data.
    pub fn get_preferred_dealers(&self, context: &Context) -> PartySet {
        self.shared.health.get_healthy_parties(context) - self.get_faulty_parties()
    }

    /// Ranks the preparation of the job `plan` with that job, and passes its outcome on.
    pub(super) fn advance_preparation(&mut self, context: &mut Context, plan: Digest) {
        let Some(job) = self.jobs.get(&plan) else {
            return;
        };
        if let Some(dependent) = job.dependent.filter(|_| !job.is_running()) {
            return self.advance_preparation(context, dependent);
        }
        let layer_rank = Duration::from_millis(self.shared.config.layer_rank_ms.into());
        let lead_us = (layer_rank * RANK_LEAD_LAYER_COUNT).as_micros() as u64;
        let due_at = Timestamp(job.assignment.due_at.0.saturating_sub(lead_us));
        let awaited = job.get_awaited_preparation();
        let Some(preparation) = awaited.and_then(|digest| self.jobs.get_mut(&digest)) else {
            return;
        };
        (preparation.dependent, preparation.assignment.due_at) = (Some(plan), due_at);
        if let Some(outcome) = preparation.get_preparation_outcome() {
            self.update_job(context, plan, |job, context, shared| {
                job.accept_preparation(context, shared, outcome)
            });
        }
    }
}
