//! Selects the jobs of the directory that the engine works on, and records their outcomes.

mod archive;
mod backlog;
mod coded_sums;
mod committed_results;
mod execution;
mod inherited;
mod inputs;
mod lost_programs;
mod outcomes;
mod plan_program;
mod preparation;
mod preparation_queue;
mod randomness;
mod repair;
mod resources;
mod result_check;
mod stored_results;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_component::storage::{StoredState, WriteId};
use quorate_engine::decided_plan::{DecidedPlan, HashedPlan};
use quorate_engine::engine::{Engine, RunStatus};
use quorate_math::SharingParameters;
use quorate_types::ids::{BankId, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use self::backlog::Backlog;
pub(crate) use self::inherited::RunProgress;
pub(crate) use self::outcomes::{FailureQuery, FailureVote, Outcomes};
use self::preparation_queue::PreparationQueue;
pub(crate) use self::randomness::Randomness;
pub(crate) use self::repair::LostInputs;
use self::repair::RepairOrder;
pub(crate) use self::resources::Resources;
pub(crate) use self::resources::find_run_status;
use self::result_check::ResultCheck;

use crate::context::Context;
use crate::directory::{Directory, Job, ProgramLoader};
use crate::migration::results::Migration;
use crate::results::Results;

/// A job that became due within this time probably still runs, and never enters the backlog.
const RECENT_DURATION: Duration = Duration::from_secs(10);

/// What the engine has of each job.
pub(crate) struct Runs {
    /// The plan that the engine or the result store has of each job. It is tentative until it has a decision.
    started_plans: BTreeMap<JobId, HashedPlan>,
    /// The job of each plan in `started_plans`.
    jobs_by_plan: BTreeMap<PlanDigest, JobId>,
    /// The jobs that have not ended and that `backlog` does not defer.
    active_jobs: BTreeSet<JobId>,
    backlog: Backlog,
    preparation_queue: PreparationQueue,
    randomness: Randomness,
    repair_order: RepairOrder,
    pub(crate) migration: Migration,
    /// The plans whose results have another compiler version and too few holders.
    recomputed_plans: BTreeSet<PlanDigest>,
    /// It changes with the start of any party.
    incarnation_digest: Option<u64>,
    next_result_check_at: Timestamp,
    pub(crate) result_check: ResultCheck,
    /// The wall time at which this process has read its disk.
    pub(crate) restored_at: Timestamp,
    /// The plans of the unarchived jobs that have finished in an earlier roster epoch.
    inherited_results: BTreeSet<PlanDigest>,
    /// The plans of the unarchived jobs that have a result, although they cannot run again.
    unrunnable_results: BTreeSet<PlanDigest>,
    pub(crate) inherited_progress: BTreeMap<JobId, inherited::InheritedProgress>,
    /// The time from which this process could ask the previous roster epoch for that progress.
    pub(crate) queries_started_at: Option<Timestamp>,
    /// Whether the jobs without a plan continue in the next roster epoch.
    pub(crate) has_moved: bool,
    /// The number of parties that the quorum of the previous roster epoch lacks, until that has retired.
    pub(crate) missing_old_party_count: usize,
    /// What the previous roster epoch in this process uses of the memory budget.
    pub(crate) other_epoch_bytes: usize,
}

impl Runs {
    pub(crate) fn new(parameters: SharingParameters, randomness: Randomness) -> Self {
        Self {
            started_plans: BTreeMap::new(),
            jobs_by_plan: BTreeMap::new(),
            active_jobs: BTreeSet::new(),
            backlog: Backlog::new(parameters.party_count),
            randomness,
            repair_order: RepairOrder::default(),
            preparation_queue: PreparationQueue::default(),
            migration: Migration::default(),
            recomputed_plans: BTreeSet::new(),
            incarnation_digest: None,
            next_result_check_at: Timestamp::default(),
            result_check: ResultCheck::default(),
            restored_at: Timestamp::default(),
            inherited_results: BTreeSet::new(),
            unrunnable_results: BTreeSet::new(),
            inherited_progress: BTreeMap::new(),
            queries_started_at: None,
            has_moved: false,
            missing_old_party_count: 0,
            other_epoch_bytes: 0,
        }
    }

    /// Queues the unsettled archived results, and the check of all that a restored disk has.
    pub(crate) fn restore_results(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        stored: &StoredState,
    ) {
        self.result_check = ResultCheck::new(context, stored);
        self.restored_at = context.get_wall_time();
        let archive = resources.directory.get_archive();
        let entries = archive.iter_jobs().filter_map(|id| archive.get_entry(id));
        for plan in Vec::from_iter(entries.flat_map(|entry| entry.list_results())) {
            self.require_result(resources, plan);
        }
    }

    /// Adds a job whose plan this party has just learned to the backlog, if it belongs there.
    pub(crate) fn defer_old_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        let is_own = |job: &&Job| resources.directory.find_inherited_plan(job).is_none();
        let Some(plan) = resources
            .directory
            .get_job(id)
            .filter(is_own)
            .and_then(Job::get_plan)
        else {
            return;
        };
        let due_at = plan.value.get_due_time(resources.directory.get_roster());

        if context.get_wall_time() - due_at > RECENT_DURATION
            && plan
                .value
                .check_runnable(resources.directory.get_roster())
                .is_ok()
            && resources.directory.iter_reports(id).next().is_none()
            && !self.jobs_by_plan.contains_key(&plan.digest)
            && !resources.engine.is_restoring(plan.digest)
        {
            self.backlog.add_job(plan.digest, id.clone(), due_at);
            self.stop_run(context, resources, id);
            self.randomness.stop_dealing(context, resources, id);
        }
    }

    /// Applies a change of the job `id`, which may have been deleted.
    pub(crate) fn advance_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
        was_closing: bool,
    ) {
        self.activate_job(context, resources, id);

        resources.directory.advance_set(context.now, id);
        if id.get_report().is_none() {
            self.advance_recomputed_reports(resources, id);
        }
        self.repair_order.update_job(context.now, resources, id);
        resources.queue_failure_query(id);
        let is_closing = resources.directory.get_job(id).is_some_and(Job::is_closing);
        if (was_closing || is_closing) && id.get_report().is_none() {
            randomness::endorse_plan(&mut resources.directory, id);
        }
        randomness::bind_dealt_randomness(context, resources, id);
    }

    /// Applies a change of the slot of `bank` in the job `id`.
    pub(crate) fn advance_slot(
        context: &mut Context,
        resources: &mut Resources,
        (id, bank): (&JobId, BankId),
    ) {
        let (directory, bank) = (&mut resources.directory, bank.to_index());
        directory.propose_slot_ends(context, &mut resources.content, id, bank);
        if directory.is_synced() {
            resources.load_early_inputs(context, id, bank..bank + 1);
        }
    }

    /// Passes a change of the set `id`, such as the binding of its plan, to the ended reports that are computed again.
    fn advance_recomputed_reports(&self, resources: &mut Resources, id: &JobId) {
        let engine = &resources.engine;
        let is_recomputed = |plan: &HashedPlan| {
            (self.recomputed_plans.contains(&plan.digest) || engine.is_started(plan.digest))
                && !engine.has_committed_result(plan.digest)
        };
        let reports = (resources.directory.iter_reports(id))
            .filter(|report| report.has_ended() && report.get_plan().is_some_and(is_recomputed));
        let ids = Vec::from_iter(reports.map(Job::get_id));
        resources.directory.mark_changed(ids);
    }

    /// Lets the engine work on the job unless it is deferred, and updates the active jobs.
    fn activate_job(&mut self, context: &mut Context, resources: &mut Resources, id: &JobId) {
        self.preparation_queue.mark_changed(id);
        let is_foreign = self.advance_foreign_job(context, resources, id);
        if !is_foreign {
            self.review_failure(context, resources, id);
        }
        let is_final = self.hand_over_job(context, resources, id);
        let Some(job) = resources.directory.get_job(id) else {
            return;
        };
        if is_final {
            return self.deactivate_job(id, job);
        }
        let plan = job.get_plan().map(|plan| plan.digest);
        // A set can end while it is deferred.
        if plan.is_some_and(|plan| self.backlog.is_deferred(plan)) && !job.has_ended() {
            self.active_jobs.remove(id);
            return;
        }
        // During a sync, most jobs without a plan have one in a later page.
        if !is_foreign && (plan.is_some() || resources.directory.is_synced()) {
            let (directory, engine) = (&resources.directory, &mut resources.engine);
            if self.needs_engine(job) {
                (self.randomness).start_dealing(context, directory, engine, job);
            }
            resources.load_early_inputs(context, id, 0..job.get_slots().len());
            self.start_run(context, resources, id);
            self.grant_preparation(context, resources, id);
        }
        match resources.directory.get_job(id) {
            Some(job) if job.has_ended() => self.deactivate_job(id, job),
            _ => _ = self.active_jobs.insert(id.clone()),
        }
    }

    /// Returns whether `job` has yet to be computed, or to be computed again.
    fn needs_engine(&self, job: &Job) -> bool {
        !job.has_ended()
            || (job.get_plan()).is_some_and(|plan| self.recomputed_plans.contains(&plan.digest))
    }

    fn deactivate_job(&mut self, id: &JobId, job: &Job) {
        self.active_jobs.remove(id);
        if let Some(plan) = job.get_plan() {
            self.backlog.remove_job(plan.digest);
        }
    }

    /// Drops all state of a job that the directory is about to remove.
    pub(crate) fn remove_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        self.stop_run(context, resources, id);
        self.randomness.stop_dealing(context, resources, id);
        resources.outcomes.remove_job(id);
        if let Some(job) = resources.directory.get_job(id) {
            self.deactivate_job(id, job);
        }
    }

    pub(crate) fn update_continuity(&self, resources: &mut Resources) {
        self.randomness.update_continuity(resources);
    }

    pub(crate) fn advance_backlog(&mut self, context: &mut Context, resources: &mut Resources) {
        if self.backlog.is_empty() {
            return;
        }
        let (directory, engine) = (&mut resources.directory, &resources.engine);
        for (plan, state) in engine.iter_reported_plans() {
            directory.mark_changed(self.backlog.record_report(context.now, plan, state));
        }
        directory.mark_changed(self.backlog.expire_jobs(context.now));
        let may_fill_window = directory.is_in_contact(context);
        let plans = self.backlog.take_queries(context.now, may_fill_window);
        let peers = context.peers;
        engine.query_plans(context, peers, &plans);
    }

    /// Repeats the backlog's queries, which also tell `peer` that this party has no result.
    pub(crate) fn handle_peer_returned(
        &self,
        context: &mut Context,
        engine: &Engine,
        peer: PartyId,
    ) {
        let plans = self.backlog.list_queried_plans();
        engine.query_plans(context, PartySet::from_iter([peer]), &plans);
    }

    pub(crate) fn advance_repair(&mut self, context: &mut Context, resources: &mut Resources) {
        for id in (self.repair_order).handle_tick(context, resources, &self.backlog) {
            self.keep_result_without_inputs(context, resources, &id);
        }
    }

    pub(crate) fn advance_archive(&mut self, context: &mut Context, resources: &mut Resources) {
        self.result_check
            .handle_tick(context, &mut resources.engine);
        self.advance_results(context, resources);
        self.limit_programs(resources);
        archive::unload_unused_jobs(context.now, &mut resources.directory);
    }

    /// Lets the ended jobs drop their decoded programs while all programs exceed their part of the budget.
    fn limit_programs(&self, resources: &mut Resources) {
        let unfinished_ids = self
            .iter_discarded_results(resources)
            .map(|(_, id)| id.clone());
        for id in Vec::from_iter(unfinished_ids) {
            ProgramLoader::new(&mut resources.directory).restore_program(&id);
        }
        let (directory, engine) = (&mut resources.directory, &mut resources.engine);
        engine.set_program_bytes(
            directory.get_programs().get_budgeted_bytes() + self.other_epoch_bytes,
        );
        if !ProgramLoader::new(directory).check_program_excess(engine.get_memory_budget_bytes()) {
            return;
        }
        let is_settled = |(id, job): &(&JobId, &Job)| {
            let has_result = |plan: &HashedPlan| {
                engine.has_committed_result(plan.digest) || !engine.is_started(plan.digest)
            };
            job.get_program().is_some()
                && (job.get_failure().is_some()
                    || self.started_plans.get(id).is_some_and(has_result))
        };
        let ids = directory.get_jobs().iter().filter(is_settled);
        for id in Vec::from_iter(ids.map(|(id, _)| id.clone())) {
            if let Some(program) = ProgramLoader::new(directory).drop_program(&id)
                && let Some(plan) = self.started_plans.get(&id)
            {
                engine.replace_program(plan.digest, program);
            }
        }
    }

    /// Returns the finished jobs whose results are not on this party's disk, as after a corruption.
    fn iter_discarded_results<'a>(
        &'a self,
        resources: &'a Resources,
    ) -> impl Iterator<Item = (PlanDigest, &'a JobId)> {
        let has_finished = |job: &Job| job.has_ended() && job.get_failure().is_none();
        (resources.engine.iter_unfinished_plans())
            .filter_map(|plan| Some((plan, self.get_job_id(plan)?)))
            .filter(move |(_, id)| resources.directory.get_job(id).is_some_and(has_finished))
    }

    /// Returns when this party stored the committed result of `plan`, if it has, and has read it if its disk was restored.
    pub(crate) fn get_result_time(
        &self,
        context: &Context,
        (engine, results): (&Engine, &Results),
        plan: PlanDigest,
    ) -> Option<Timestamp> {
        let status = (engine.get_stored_status(context, plan))
            .filter(|_| self.result_check.has_checked_result(engine, plan));
        status.and_then(|status| status.finished_at).or_else(|| {
            Some((results.get_record(plan)?.run.finished_at).unwrap_or(RunStatus::UNKNOWN_TIME))
        })
    }

    pub(crate) fn handle_failed_write(&mut self, context: &Context, write: WriteId) {
        self.result_check.handle_failed_write(context.now, write);
    }

    pub(crate) fn handle_lost_programs(
        &mut self,
        context: &Context,
        peer: PartyId,
        ids: BTreeSet<JobId>,
    ) {
        (self.repair_order.lost_programs).record_jobs(context.now, peer, ids);
    }

    pub(crate) fn handle_lost_inputs(&mut self, message: LostInputs) {
        self.repair_order.handle_message(message);
    }

    /// Returns the number of finished jobs whose snapshots this party has discarded, or has yet to read.
    pub(crate) fn count_missing_snapshots(
        &self,
        context: &Context,
        resources: &Resources,
    ) -> usize {
        let discarded_results = (self.iter_discarded_results(resources))
            .filter(|&(plan, _)| resources.engine.may_lack_result(context, plan));
        discarded_results.count() + self.result_check.count_plans()
    }

    /// Yields when this party learned the plan of each unended job of which peers may have a result.
    pub(crate) fn iter_pending_results(
        &self,
        context: &Context,
        resources: &Resources,
    ) -> impl Iterator<Item = Timestamp> {
        self.repair_order.iter_pending_results(context, resources)
    }

    /// Lets a deferred or missing result of `plan` that a client waits for go first.
    pub(crate) fn prioritize_plan(
        &mut self,
        context: &Context,
        resources: &mut Resources,
        plan: PlanDigest,
    ) {
        self.backlog.prioritize_job(plan);
        self.check_result(context, resources, plan, true);
    }

    /// Returns whether the party has yet to ask its peers about the old job with `plan`.
    pub(crate) fn is_deferred(&self, plan: PlanDigest) -> bool {
        self.backlog.is_deferred(plan)
    }

    pub(crate) fn get_started_plan(&self, id: &JobId) -> Option<&HashedPlan> {
        self.started_plans.get(id)
    }

    /// Returns the decided plan of the job, if the engine knows that it is decided.
    pub(crate) fn get_started_decision(&self, id: &JobId) -> Option<DecidedPlan> {
        self.started_plans.get(id)?.decision
    }

    pub(crate) fn get_job_id(&self, plan: PlanDigest) -> Option<&JobId> {
        self.jobs_by_plan.get(&plan)
    }

    pub(crate) fn iter_active_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.active_jobs.iter()
    }

    /// Returns the number of jobs that are collecting inputs or running.
    pub(crate) fn count_active_jobs(&self, directory: &Directory) -> usize {
        self.iter_counted_jobs(directory).count()
    }

    /// Yields the jobs that [`Self::count_active_jobs`] counts.
    pub(crate) fn iter_counted_jobs<'a>(
        &'a self,
        directory: &'a Directory,
    ) -> impl Iterator<Item = &'a JobId> {
        let is_active = |id: &&JobId| match self.get_started_decision(id) {
            _ if directory.get_archive().contains_job(id) => false,
            Some(plan) => !self.backlog.contains_job(plan.get_digest()),
            None => (directory.get_job(id)).is_none_or(|job| {
                job.get_plan().is_none() && !job.is_skipped() && !directory.is_cancelled(id)
            }),
        };
        // A set counts as its reports.
        let has_no_reports = |id: &&JobId| directory.iter_reports(id).next().is_none();
        self.active_jobs
            .iter()
            .filter(is_active)
            .filter(has_no_reports)
    }

    /// Returns the first violated invariant.
    pub(crate) fn check_invariants(&self, directory: &Directory) -> Result<(), String> {
        let is_inactive = |id: &&JobId| directory.get_job(id).is_none_or(Job::has_ended);
        if let Some(id) = self.active_jobs.iter().find(is_inactive) {
            return Err(format!("active_jobs has the ended or deleted job {id}"));
        }
        for (id, plan) in &self.started_plans {
            let decided = directory.get_job(id).and_then(Job::get_plan);
            if self.jobs_by_plan.get(&plan.digest) != Some(id)
                || plan.decision != decided.and_then(|plan| plan.decision)
            {
                return Err(format!(
                    "the engine's plan of job {id} is not the decided one"
                ));
            }
        }
        Ok(())
    }
}
