//! Owns the jobs, and runs and admits them in the order that all parties share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::job::Job;
use super::mode::Transition;
use super::resources::JobContext;
use crate::engine::context::Context;

/// How much earlier than its due job a preparation ranks, in layers. It covers the preparation's
/// own layers and size, so that the jobs with the most layers left go first.
const RANK_LEAD_LAYER_COUNT: u64 = 10;

/// Due jobs share the memory of one stage once they have competed for it this long.
pub(super) const TIME_SHARING_DELAY: Duration = Duration::from_secs(10);
/// Replaying a larger stage for each of its layers would take longer than the hops that it overlaps.
const MAX_SHARED_STAGE_BYTES: usize = 8 << 20;

/// A job that waits for memory behind this many others runs its timers only at every such tick.
const QUEUED_TICK_STRIDE: usize = 8;

/// The jobs and preparations of one party, by plan.
#[derive(Default)]
pub(crate) struct Scheduler {
    jobs: BTreeMap<PlanDigest, Job>,
    /// The jobs that are not idle.
    active_plans: BTreeSet<PlanDigest>,
    /// The first and the latest time at which a due stage has waited for the only admitted one.
    contention: Option<(Timestamp, Timestamp)>,
    tick_count: usize,
}

impl Scheduler {
    /// Adds `job`, which becomes active with its first [`Self::update_job`].
    pub(crate) fn insert_job(&mut self, job: Job) {
        self.jobs.insert(job.state.assignment.plan, job);
    }

    pub(crate) fn remove_job(&mut self, plan: PlanDigest) -> Option<Job> {
        self.active_plans.remove(&plan);
        self.jobs.remove(&plan)
    }

    pub(crate) fn get_job(&self, plan: PlanDigest) -> Option<&Job> {
        self.jobs.get(&plan)
    }

    pub(crate) fn get_job_mut(&mut self, plan: PlanDigest) -> Option<&mut Job> {
        self.jobs.get_mut(&plan)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.active_plans.is_empty()
    }

    pub(crate) fn iter_active_jobs(&self) -> impl Iterator<Item = (PlanDigest, &Job)> {
        (self.active_plans.iter()).map(|plan| (*plan, &self.jobs[plan]))
    }

    /// Returns the jobs that are not idle in their order, each after its preparation.
    pub(crate) fn list_active_plans(&self) -> Vec<PlanDigest> {
        let mut plans = Vec::from_iter(self.active_plans.iter().copied());
        plans.sort_by_cached_key(|plan| {
            let assignment = &self.jobs[plan].state.assignment;
            (assignment.position, !assignment.is_preparation())
        });
        plans
    }

    /// Applies `change` to a job, if it exists, and starts what has become possible.
    pub(crate) fn update_job(
        &mut self,
        context: &mut JobContext,
        plan: PlanDigest,
        change: impl FnOnce(&mut Job, &mut JobContext),
    ) {
        let Some(job) = self.jobs.get_mut(&plan) else {
            return;
        };
        let previous_bytes = (job.get_memory_demand(context)).map(|demand| demand.size_bytes);
        change(job, context);
        job.advance_state(context);
        if !job.is_idle(context) {
            self.active_plans.insert(plan);
        }
        if (job.get_memory_demand(context)).map(|demand| demand.size_bytes) != previous_bytes {
            self.update_admission(context);
        }
        self.advance_preparation(context, plan);
    }

    /// Runs the timers of the active jobs, in their order, so that earlier jobs catch up first. The
    /// repairs that no recipient waits for follow from the newest to the oldest, and only one of them
    /// requests data while another job is running.
    pub(crate) fn handle_tick(&mut self, context: &mut JobContext) {
        let (mut is_first, mut is_link_needed) = (true, false);
        let (mut repairs, mut queued_count, mut backlog) = (Vec::new(), 0, Duration::ZERO);
        self.tick_count += 1;
        context.engine.memory.reset_buffered_bytes();
        for plan in self.list_active_plans() {
            let Some(job) = self.jobs.get_mut(&plan) else {
                continue;
            };
            if job.is_background_repair(context) {
                repairs.push(plan);
                continue;
            }
            let is_repair = job.state.is_repair(context);
            let is_queued = job.state.waiting_since.is_some();
            queued_count += usize::from(is_queued);
            let turn = (plan.0.to_prefix() as usize).wrapping_add(self.tick_count);
            if !is_queued
                || queued_count <= QUEUED_TICK_STRIDE
                || turn.is_multiple_of(QUEUED_TICK_STRIDE)
            {
                job.handle_tick(context, is_first && !is_repair);
            }
            is_first &= !job.state.is_running() || is_repair;
            let is_obtainable = !is_repair || job.is_superseded(context);
            is_link_needed |= job.state.is_running() && !job.state.is_background() && is_obtainable;
            if !is_repair {
                backlog += job.estimate_backlog();
            }
            (context.engine.memory).add_buffered_bytes(job.get_buffered_bytes());
            self.advance_preparation(context, plan);
        }
        context.engine.backlog = backlog;
        for plan in repairs.into_iter().rev() {
            if let Some(job) = self.jobs.get_mut(&plan) {
                job.handle_tick(context, false);
                if is_link_needed && job.is_superseded(context) {
                    break;
                }
            }
        }
        self.share_memory(context);
        self.update_admission(context);
    }

    /// Suspends the only admitted stage while it waits for the network and other due jobs wait for memory.
    fn share_memory(&mut self, context: &mut JobContext) {
        if !context.engine.memory.may_share_stage_memory() {
            return;
        }
        let now = context.now;
        let recent = self
            .contention
            .filter(|&(_, time)| now - time < TIME_SHARING_DELAY);
        let started_at = recent.map_or(now, |(time, _)| time);
        self.contention = Some((started_at, now));
        if now - started_at < TIME_SHARING_DELAY
            || (self.iter_active_jobs())
                .filter_map(|(_, job)| job.get_memory_demand(context))
                .any(|demand| demand.size_bytes > MAX_SHARED_STAGE_BYTES)
        {
            return;
        }
        for plan in &self.active_plans {
            if let Some(run) =
                (self.jobs.get_mut(plan)).and_then(|job| job.state.phase.get_run_mut())
            {
                run.executor.suspend_stage(context);
            }
        }
    }

    pub(crate) fn deactivate_idle_jobs(&mut self, context: &Context) {
        (self.active_plans).retain(|plan| !self.jobs[plan].is_idle(context));
    }

    pub(crate) fn check_invariants(&self) {
        assert!((self.active_plans.iter()).all(|plan| self.jobs.contains_key(plan)));
        for (plan, Job { state, .. }) in &self.jobs {
            state.check_invariants();
            let needs_events = state.is_running() || state.commit.has_pending_write();
            let is_active = self.active_plans.contains(plan);
            assert!(is_active || !needs_events, "plan {plan:?} is not scheduled");
        }
    }

    /// Admits the stages of the jobs in their order while they fit the memory budget.
    pub(crate) fn update_admission(&mut self, context: &mut JobContext) {
        let held_bytes = self
            .iter_active_jobs()
            .map(|(_, job)| count_held_bytes(job));
        context.engine.memory.restart_admission(held_bytes.sum());
        for plan in self.list_active_plans() {
            let Some(job) = self.jobs.get_mut(&plan) else {
                continue;
            };
            let demand = job.get_memory_demand(context).map(|mut demand| {
                demand.size_bytes -= job.get_reserved_bytes().min(job.get_segment_bytes());
                demand
            });
            let is_admitted =
                demand.is_some_and(|demand| context.engine.memory.admit_stage(demand));
            let position = job.state.assignment.position;
            let is_waiting = !is_admitted
                && (demand.is_some() || context.engine.memory.is_preparation_waiting(position.job));
            if is_waiting {
                job.state.postpone_rank(context.get_wall_time());
            }
            job.state.waiting_since =
                is_waiting.then(|| job.state.waiting_since.unwrap_or(context.now));
            if is_admitted != job.state.is_admitted {
                job.set_admitted(context, is_admitted);
                job.advance_state(context);
            }
        }
    }

    /// Ranks the preparation of the job `plan` with that job, and passes its outcome on.
    fn advance_preparation(&mut self, context: &mut JobContext, plan: PlanDigest) {
        let Some(Job { state, .. }) = self.jobs.get(&plan) else {
            return;
        };
        if let Some(dependent) = state.dependent.filter(|_| !state.is_running()) {
            return self.advance_preparation(context, dependent);
        }
        let lead_us = u64::from(context.engine.config.layer_rank_ms) * 1000 * RANK_LEAD_LAYER_COUNT;
        let due_at = Timestamp(state.assignment.due_at.0.saturating_sub(lead_us));
        let (awaited, position) = (state.get_awaited_preparation(), state.assignment.position);
        let Some(Job { state, .. }) = awaited.and_then(|digest| self.jobs.get_mut(&digest)) else {
            return;
        };
        (state.dependent, state.assignment.due_at) = (Some(plan), due_at);
        state.assignment.position = position;
        if let Some(outcome) = state.get_preparation_outcome() {
            self.update_job(context, plan, |job, context| {
                match (outcome, job.state.phase.get_run_mut()) {
                    (Ok(state), Some(run)) => run.source.set_prepared_state(state),
                    (Ok(_), None) => {}
                    // The next attempt has other dealers.
                    (Err(cause), _) => job.apply_transition(context, Transition::Retry(cause)),
                }
            });
        }
    }
}

/// Returns the memory of `job` that a preemption does not free, with the dealt masks of its checkpoint.
pub(super) fn count_held_bytes(job: &Job) -> usize {
    job.get_held_bytes()
        + (job.state.phase.get_run()).map_or(0, |run| run.executor.get_mask_bytes())
}

#[cfg(test)]
mod tests {
    use quorate_circuit::Phase;
    use quorate_types::ids::Digest;

    use super::*;
    use crate::engine::EngineConfig;
    use crate::engine::context::Action;
    use crate::engine::memory::MemoryBudget;
    use crate::engine::task::Output;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;
    use crate::job_order::JobPosition;

    fn get_plan(index: u8) -> PlanDigest {
        PlanDigest(Digest([9 - index; 32]))
    }

    /// Runs `test` on jobs 0 to 2, whose stages are built. Their ranks and digests are in the reverse
    /// order of their positions.
    fn run_jobs(budget_bytes: usize, test: impl FnOnce(&mut Scheduler, &mut JobContext)) {
        run_test(Mode::Prss, |template, context| {
            context.engine.memory = MemoryBudget::new(&EngineConfig {
                memory_budget_bytes: budget_bytes,
                ..EngineConfig::default()
            });
            let mut scheduler = Scheduler::default();
            for index in 0..3 {
                let mut assignment = template.state.assignment.clone();
                (assignment.plan, assignment.decided_plan) = (get_plan(index), None);
                assignment.position = JobPosition::from_index(index);
                assignment.due_at = Timestamp(context.get_wall_time().0 - 1 - u64::from(index));
                assignment.needs_dealers = false;
                assignment.program_context.phase = Phase::Whole;
                scheduler.insert_job(Job::new(context, assignment));
                scheduler.update_job(context, get_plan(index), |job, context| {
                    job.update_members(context, false)
                });
            }
            while let Some(action) = context.outbox.poll_action() {
                if let Action::Compute(task) = action
                    && let Output::Job(plan, attempt, output) = *(task.run)().0
                {
                    scheduler.update_job(context, plan, |job, context| {
                        job.handle_output(context, attempt, output)
                    });
                }
            }
            test(&mut scheduler, context);
            scheduler.check_invariants();
        });
    }

    fn list_admitted_jobs(scheduler: &Scheduler) -> Vec<u8> {
        let is_admitted = |&index: &u8| {
            (scheduler.get_job(get_plan(index))).is_some_and(|job| job.state.is_admitted)
        };
        (0..3).filter(is_admitted).collect()
    }

    #[test]
    fn jobs_are_admitted_by_position_and_not_by_rank() {
        run_jobs(0, |scheduler, context| {
            assert_eq!(scheduler.list_active_plans(), [0, 1, 2].map(get_plan));
            assert_eq!(list_admitted_jobs(scheduler), [0]);
            scheduler.remove_job(get_plan(0));
            scheduler.update_admission(context);
            assert_eq!(list_admitted_jobs(scheduler), [1]);
        });
    }

    #[test]
    fn a_job_whose_preparation_has_no_memory_gets_none_for_its_stage() {
        run_jobs(1 << 30, |scheduler, context| {
            assert_eq!(list_admitted_jobs(scheduler), [0, 1, 2]);
            let demands = [0, 1].map(|index| (JobPosition::from_index(index), 300 << 20));
            context
                .engine
                .memory
                .admit_preparations(Timestamp(0), &demands, 0);
            scheduler.update_admission(context);
            assert_eq!(list_admitted_jobs(scheduler), [0, 2]);
        });
    }

    #[test]
    fn only_a_job_that_waits_for_memory_is_ranked_from_the_current_time() {
        run_jobs(0, |scheduler, context| {
            let now = context.get_wall_time();
            let is_postponed =
                |index| scheduler.jobs[&get_plan(index)].state.assignment.due_at == now;
            assert_eq!([0, 1, 2].map(is_postponed), [false, true, true]);
        });
    }
}
