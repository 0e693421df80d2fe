//! Passes the work that precedes a plan to the due job: its preparation and its dealt randomness.
//!
//! With PRSS, the work on the dealers' bundles that needs no input is a job of its own, with its own
//! digest and labels. It has one attempt, so all parties that hold its result hold shares of one
//! polynomial. Only the spool stores it: a party that lacks it fetches it from a peer, or the
//! parties compute it again. A packed preparation is such a job too.

use std::sync::Arc;

use bytes::Bytes;
use quorate_component::spool::SpoolEvent;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Attempt, JobDigest, PlanDigest};
use quorate_types::time::Timestamp;

use super::dealt::SegmentPool;
use super::{Assignment, Engine, PreparationGrant};
use crate::decided_plan::DecidedPlan;
use crate::engine::context::Context;
use crate::preparation::{
    AttemptState, Demand, PackedProgress, Preparation, PreparationId, Preparations,
    PreparedProgram, ResultEncoder,
};
use crate::spool::{Binding, PREPARATION_SLOT, Spool, SpoolFile};

impl Engine {
    /// Returns the digest of the preparation that the current attempt of `plan` uses.
    pub fn get_used_preparation(&self, plan: PlanDigest, attempt: Attempt) -> Option<PlanDigest> {
        let job = &self.scheduler.get_job(plan)?.state;
        let id = job.phase.get_run()?.source.get_preparation()?;
        (job.attempt == attempt && !job.assignment.is_preparation()).then_some(id.digest)
    }

    /// Starts to compute `preparation`, whose digest and phase `assignment` has, unless it has a `spooled_result`.
    pub fn start_preparation(
        &mut self,
        context: &mut Context,
        mut assignment: Assignment,
        preparation: Arc<Preparation>,
        spooled_result: Option<Bytes>,
    ) {
        let digest = assignment.plan;
        if self.scheduler.get_job(digest).is_none() {
            // A register has decided the claim that the digest covers.
            assignment.decided_plan = Some(DecidedPlan::from_decided_digest(digest));
            self.start_job_from(context, assignment, spooled_result);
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
        plan: PlanDigest,
        grant: Option<PreparationGrant>,
    ) {
        self.update_job(context, plan, |job, _| job.state.grant = grant);
    }

    /// Stops computing the preparation `id`, and takes it from the job that has it.
    pub fn revoke_preparation(&mut self, context: &mut Context, id: PreparationId) {
        self.stop_job(context, id.digest);
        let owner = (self.scheduler.iter_active_jobs())
            .find(|(_, job)| (job.state.grant.iter()).any(|grant| grant.preparation.id == id));
        if let Some((plan, _)) = owner {
            self.set_preparation(context, plan, None);
        }
    }

    /// Sorts `demands`, and removes those that do not fit the memory budget. The due `queued_jobs` wait behind them.
    /// `input_bytes` is the size
    /// of the input shares that were derived early. Idle `preparations` leave the memory that the others need.
    pub fn admit_preparations(
        &mut self,
        now: Timestamp,
        preparations: &mut Preparations,
        (demands, queued_jobs): (&mut Vec<Demand>, &[JobDigest]),
        input_bytes: usize,
    ) {
        demands.sort_by_key(|demand| demand.position);
        let sizes = (demands.iter()).map(|demand| (demand.position, demand.program.size_bytes));
        let memory = &mut self.resources.memory;
        preparations
            .iter_active_jobs()
            .for_each(|job| memory.record_preparation(now, job));
        let idle_limit_bytes = memory.admit_preparations(now, &Vec::from_iter(sizes), input_bytes);
        queued_jobs
            .iter()
            .for_each(|&job| memory.record_queued_job(job));
        memory.set_idle_bytes(preparations.evict_idle_jobs(idle_limit_bytes));
        demands.retain(|demand| !memory.is_preparation_waiting(demand.position.job));
    }

    /// Returns whether preparations of `size_bytes` exceed their share of the memory budget.
    pub fn exceeds_preparation_limit(&self, size_bytes: usize) -> bool {
        self.resources.memory.exceeds_preparation_limit(size_bytes)
    }

    /// Returns whether a further preparation may be loaded for a peer, beside those of `served_bytes`.
    pub fn may_serve_preparation(&self, served_bytes: usize) -> bool {
        self.resources.memory.may_serve_preparation(served_bytes)
    }

    /// Returns what binds a preparation to `plan` in the spool, if the plan is decided and has PRSS keys.
    pub fn build_binding(&self, plan: PlanDigest) -> Option<Binding> {
        let assignment = &self.scheduler.get_job(plan)?.state.assignment;
        Some(Binding {
            job: assignment.position.job,
            plan: assignment.decided_plan?.get_digest(),
            key_digest: assignment.get_key_digest()?,
        })
    }

    /// Returns the spool, which the engine shares with the preparations.
    pub fn get_spool_mut(&mut self) -> &mut Spool {
        &mut self.resources.spool
    }

    /// Applies the outcome of an operation on the spool. Returns a file that the preparations have read.
    pub fn handle_spool_event(
        &mut self,
        context: &mut Context,
        event: SpoolEvent,
    ) -> Option<SpoolFile> {
        let file = self.resources.spool.handle_event(context.now, event)?;
        if file.key.slot == PREPARATION_SLOT {
            return Some(file);
        }
        self.update_pool(context, file.key.job, |pool, context| {
            pool.handle_file(context, file)
        });
        None
    }

    /// Returns the certified result of the preparation `digest`, if this party has it.
    pub fn get_prepared_result(&self, digest: PlanDigest) -> Option<ResultEncoder> {
        let cache = self.scheduler.get_job(digest)?.state.commit.get_cache();
        let result = cache
            .filter(|cache| cache.snapshot.position.is_result)?
            .clone();
        Some(Arc::new(move || result.encode_for_peer(false)))
    }

    /// See [`super::memory::MemoryBudget::set_upload_heap_bytes`].
    pub fn set_upload_heap_bytes(&mut self, heap_bytes: usize) {
        self.resources.memory.set_upload_heap_bytes(heap_bytes);
    }

    /// Counts decoded programs of `program_bytes` toward the budget.
    pub fn set_program_bytes(&mut self, program_bytes: usize) {
        self.resources.memory.set_program_bytes(program_bytes);
    }

    /// Returns the memory that uploads always get, and the memory that is free for them. They hold `upload_bytes`.
    pub fn compute_upload_limits(&self, upload_bytes: usize) -> (usize, usize) {
        self.resources.memory.compute_upload_limits(upload_bytes)
    }

    /// Returns [`super::EngineConfig::memory_budget_bytes`].
    pub fn get_memory_budget_bytes(&self) -> usize {
        self.resources.config.memory_budget_bytes
    }

    /// Returns the plans that may still read a preparation, with the digests of their jobs, in the job order.
    pub fn list_unshuffled_plans(
        &self,
        context: &Context,
    ) -> Vec<(PlanDigest, JobDigest, AttemptState)> {
        (self.scheduler.list_active_plans().into_iter())
            .filter_map(|plan| {
                let job = self.scheduler.get_job(plan)?;
                Some((
                    plan,
                    job.state.assignment.position.job,
                    job.get_attempt_state(context)?,
                ))
            })
            .collect()
    }

    /// Returns whether the check of the preparation `digest` has failed before a due job needed it.
    pub fn has_unused_preparation_failed(&self, digest: PlanDigest) -> bool {
        (self.scheduler.get_job(digest))
            .is_some_and(|job| job.state.is_background() && job.state.has_failed())
    }

    /// Returns where the stage of the preparation `digest` stands, if it is packed.
    pub fn get_packed_progress(&self, digest: PlanDigest) -> PackedProgress {
        (self.scheduler.get_job(digest))
            .filter(|job| job.state.assignment.find_packed_parameters().is_some())
            .map_or_else(PackedProgress::default, |job| {
                job.state.get_packed_progress(self.get_quorum_size())
            })
    }

    /// Returns the dealt randomness of `job`, with or without a plan.
    pub fn find_pool(&mut self, job: JobDigest) -> Option<&mut SegmentPool> {
        match self.open_jobs.get_plan(job) {
            Some(plan) => self.scheduler.get_job_mut(plan)?.mode.get_pool_mut(),
            None => self.open_jobs.get_pool_mut(job),
        }
    }

    /// Lets the pool of `job` deal for the stages that follow its probable preparation.
    pub fn predict_preparation(
        &mut self,
        preparations: &Preparations,
        job: JobDigest,
        program: &PreparedProgram,
    ) {
        if let Some(pool) = self.find_pool(job) {
            pool.lane_count = preparations.predict_lane_count(job, program);
            pool.is_packing = preparations.is_packing(job);
        }
    }

    /// Moves the pool of `job` to `value`. Returns whether it then needs [`Self::record_binding`].
    pub fn set_continuity(&mut self, job: JobDigest, value: ContinuityValue) -> bool {
        (self.find_pool(job)).is_some_and(|pool| pool.set_continuity(value))
    }

    /// Lets `plan` consume the segments that its job has under `value`.
    pub fn record_binding(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        value: ContinuityValue,
    ) {
        self.update_job(context, plan, |job, _| {
            if let Some(pool) = job.mode.get_pool_mut() {
                pool.record_binding(plan, value);
            }
        });
    }
}
