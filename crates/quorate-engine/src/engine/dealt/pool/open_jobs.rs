//! Dealing for the jobs that still collect inputs.

use std::collections::BTreeMap;

use quorate_component::peers::timeouts::DEALING_REPEAT_INTERVAL;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{JobDigest, PlanDigest};

use super::open_epoch::Observation;
use super::{
    Consumer, Decision, MAX_STAGE_COUNT, PoolBody, SegmentPool, forecast_stages, spooling,
};
use crate::engine::OpenJob;
use crate::engine::context::Context;
use crate::engine::resources::JobContext;
use crate::job_order::compute_order_rank;
use crate::preparation::AttemptState;

/// Where the pool of each job is, by the digest of the job.
#[derive(Default)]
pub struct OpenJobs {
    /// The pools of the jobs that have no plan in the engine.
    pools: BTreeMap<JobDigest, (OpenJob, SegmentPool)>,
    /// The plan that has each other pool.
    plans: BTreeMap<JobDigest, (OpenJob, PlanDigest)>,
}

impl OpenJobs {
    /// Returns the size of the segments that are ready.
    pub(crate) fn get_pool_bytes(&self) -> usize {
        let pools = self.pools.values();
        pools.map(|(_, pool)| pool.get_sizes_bytes().0).sum()
    }

    /// Returns the open jobs whose claimed segments this party cannot obtain.
    pub(crate) fn iter_recovering_jobs(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = JobDigest> {
        let pools = self.pools.iter();
        pools.filter_map(|(&job, (_, pool))| {
            pool.open_epoch.is_recovering(context.party).then_some(job)
        })
    }

    /// Returns the jobs that have a pool, with or without a plan.
    pub(crate) fn iter_jobs(&self) -> impl Iterator<Item = JobDigest> {
        self.pools.keys().chain(self.plans.keys()).copied()
    }

    /// Returns the pool of `job`, unless a plan has it.
    pub(crate) fn get_pool(&self, job: JobDigest) -> Option<&SegmentPool> {
        Some(&self.pools.get(&job)?.1)
    }

    /// Replaces the empty `pool` of the new `plan` with that of its job. Returns the job's digest.
    pub(crate) fn hand_over_pool(&mut self, pool: &mut SegmentPool, plan: PlanDigest) -> JobDigest {
        if let Some((open_job, filled_pool)) = self.pools.remove(&pool.state.job) {
            self.plans.insert(pool.state.job, (open_job, plan));
            *pool = filled_pool;
        }
        pool.state.job
    }

    /// Takes the pool of a plan that was removed, for the next plan of its job.
    pub(crate) fn return_pool(&mut self, pool: &mut SegmentPool) {
        if let Some((open_job, _)) = self.plans.remove(&pool.state.job) {
            let empty_pool = SegmentPool::new(pool.state.job, pool.state.keys.clone());
            let pool = std::mem::replace(pool, empty_pool);
            self.pools.insert(pool.state.job, (open_job, pool));
        }
    }

    /// Returns the plan that has the pool of `job`.
    pub(crate) fn get_plan(&self, job: JobDigest) -> Option<PlanDigest> {
        Some(self.plans.get(&job)?.1)
    }

    /// Returns the pool of `job`, unless a plan has it.
    pub(crate) fn get_pool_mut(&mut self, job: JobDigest) -> Option<&mut SegmentPool> {
        Some(&mut self.pools.get_mut(&job)?.1)
    }

    /// Returns whether the pool of `job` may hold segments.
    pub(crate) fn is_dealing(&self, job: JobDigest) -> bool {
        let has_window = |pool: &SegmentPool| !pool.state.window.get_segments().is_empty();
        self.plans.contains_key(&job)
            || (self.pools.get(&job)).is_some_and(|(_, pool)| has_window(pool))
    }

    /// Returns the attempt that `job`, which has no plan in the engine, will start in.
    pub fn get_attempt_state(&self, job: JobDigest) -> AttemptState {
        let pool = self.pools.get(&job);
        pool.map_or_else(AttemptState::default, |(_, pool)| {
            pool.open_epoch.get_attempt_state()
        })
    }

    /// Creates the pool of a job, which is filled before the job is due if memory allows. With
    /// dealt randomness, one call must precede the start of the job.
    pub fn create_pool(&mut self, open_job: OpenJob, continuity: Option<ContinuityValue>) {
        let mut pool = SegmentPool::new(open_job.job, open_job.keys.clone());
        pool.state.consumer.limit_bytes = Some(0);
        pool.state.claims.continuity.set_value(continuity);
        self.pools.insert(open_job.job, (open_job, pool));
    }

    /// Discards the pool of a job that has no plan in the engine and will get none.
    pub fn discard_pool(&mut self, context: &mut Context, job: JobDigest) {
        if let Some((_, mut pool)) = self.pools.remove(&job) {
            pool.clear(context);
        }
    }

    /// Divides the open jobs' share of the memory budget among them, in the order of their
    /// ranks, which all parties share. Then runs their timers. Returns the jobs that start dealing.
    /// A job that has not opened yet starts only while the engine `is_idle`. Any but the first starts after its packed
    /// preparation, which would otherwise share the hosts with segments that any quorum can deal later.
    pub(crate) fn advance_pools(
        &mut self,
        context: &mut JobContext,
        is_idle: bool,
    ) -> Vec<JobDigest> {
        let sizes = (self.pools.values()).map(|(_, pool)| pool.get_sizes_bytes());
        let size_bytes = sizes.map(|(ready, corrections)| ready + corrections).sum();
        let mut limit_bytes = context.engine.memory.update_open_pools(size_bytes);
        let mut pools = Vec::from_iter(self.pools.values_mut());
        pools.sort_by_key(|(open_job, _)| (open_job.rank_time, open_job.job));
        let (mut started_jobs, mut may_forecast) = (Vec::new(), true);
        let is_contended = context.engine.memory.has_waiting_stage()
            || (pools.iter()).any(|(_, pool)| pool.state.window.is_truncated());
        for (index, (open_job, pool)) in pools.into_iter().enumerate() {
            let reserved_bytes = pool.get_reserved_bytes();
            if context.now < pool.next_tick_at
                && reserved_bytes <= limit_bytes * usize::from(!is_contended)
                && is_settled(pool)
            {
                limit_bytes -= reserved_bytes;
                continue;
            }
            pool.next_tick_at = context.now + DEALING_REPEAT_INTERVAL;
            let was_empty = pool.state.window.get_segments().is_empty();
            pool.handle_tick(context);
            advance_open_epoch(pool, context);
            spooling::store_entries(&mut pool.state, context, (open_job.rank_time, is_contended));
            // A due job ranks by the time when it became due, which has passed. Corrections that are
            // still queued at the deadline already have the rank of their due job.
            let consumer = Consumer {
                rank: open_job.deadline.0 + compute_order_rank(open_job.job),
                is_admitted: !context.engine.memory.has_waiting_stage(),
                attempt: pool.get_open_attempt(),
                may_claim: pool.open_epoch.may_claim(),
                members: context.peers,
                limit_bytes: Some(limit_bytes),
                ..Consumer::default()
            };
            pool.advance_state(context, consumer);
            limit_bytes -= pool.get_reserved_bytes();
            if was_empty && !pool.state.window.get_segments().is_empty() {
                started_jobs.push(open_job.job);
            }
            if let Some(lane_count) = pool.lane_count
                && pool.forecast_lane_count != Some(lane_count)
                && (is_idle || context.get_wall_time() >= open_job.opening_time)
                && !pool.awaits_absent_parties
                && (index == 0 || !pool.is_packing)
                && std::mem::take(&mut may_forecast)
            {
                pool.forecast_lane_count = Some(lane_count);
                let mut open_job = open_job.clone();
                open_job.program_context.set_lane_count(lane_count);
                pool.start_forecast(context, move || {
                    let mut forecasts =
                        forecast_stages(&open_job.program, &open_job.program_context, Vec::new());
                    for (_, forecast) in &mut forecasts {
                        forecast.is_exact = false;
                    }
                    forecasts
                });
            }
        }
        started_jobs
    }
}

/// Returns whether the open job of `pool` has all its segments, and no event has concerned it since its last tick.
fn is_settled(pool: &SegmentPool) -> bool {
    let state = &pool.state;
    !state.is_changed
        && pool.forecast_lane_count.is_some()
        && pool
            .lane_count
            .is_none_or(|count| pool.forecast_lane_count == Some(count))
        && pool.open_epoch.is_settled()
        && !state.window.is_truncated()
        && state.claims.continuity.is_current(pool.get_open_attempt())
        && state
            .entries
            .values()
            .all(|entry| entry.spooling.is_settled())
}

/// Moves the open job to the next attempt if a party cannot obtain its claimed segments.
fn advance_open_epoch(pool: &mut SegmentPool, context: &mut JobContext) {
    let Some(continuity) = pool.get_continuity() else {
        return;
    };
    let (attempt, parameters) = (pool.open_epoch.get_attempt(), context.parameters);
    let state = &pool.state;
    let claimed_entries = (state.list_own_claims(0..MAX_STAGE_COUNT))
        .filter(|_| state.consumer.attempt == attempt)
        .filter_map(|id| state.entries.get(&id));
    let observation = Observation {
        now: context.now,
        resumed_at: context.peer_view.resumed_at,
        parameters,
        party: context.party,
        responsive_parties: context.get_responsive_parties(),
        missing_dealers: claimed_entries
            .flat_map(|entry| entry.get_missing_dealers().iter())
            .collect(),
        is_outdated: state.claims.continuity.is_outdated(attempt),
        is_admitted: state.consumer.is_admitted,
    };
    if let Some(report) = pool.open_epoch.poll_report(observation) {
        let peers = context.responsive_peers;
        state.send_control(context, peers, PoolBody::OpenReport(report));
    }
    if let Some(attempt) = pool.open_epoch.poll_proposal(parameters.get_quorum_size()) {
        tracing::info!(job = ?state.job, attempt = attempt.0, "epoch started before due");
        context.push_event(
            Decision::Base {
                attempt,
                snapshot: None,
            }
            .to_proposal(state.job, continuity),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::dealt::pool::fixture::{CONTINUITY, JOB, run_pool_test};
    use crate::engine::tests::tentative_plan::{Mode, build_assignment};
    use crate::engine::{Attempt, DealtSource};

    #[test]
    fn pool_moves_to_a_plan_and_back_with_its_state() {
        run_pool_test(|state, context| {
            let keys = state.keys.clone();
            let assignment = build_assignment(
                Mode::Dealt,
                std::sync::Arc::new(DealtSource(keys.clone(), JOB)),
            );
            let (mut jobs, mut pool) = (OpenJobs::default(), SegmentPool::new(JOB, keys.clone()));

            jobs.create_pool(
                OpenJob {
                    job: JOB,
                    opening_time: context.now,
                    deadline: context.now,
                    rank_time: context.now,
                    program: assignment.program,
                    program_context: assignment.program_context,
                    keys,
                },
                Some(CONTINUITY),
            );
            jobs.get_pool_mut(JOB)
                .unwrap()
                .update_open_job(Attempt(2), false);

            jobs.hand_over_pool(&mut pool, assignment.plan);
            assert_eq!(pool.get_continuity(), Some(CONTINUITY));
            assert_eq!(jobs.get_plan(JOB), Some(assignment.plan));
            assert!(jobs.get_pool_mut(JOB).is_none());

            jobs.return_pool(&mut pool);
            assert_eq!(jobs.get_plan(JOB), None);
            assert_eq!(jobs.get_attempt_state(JOB).attempt, 2);
        });
    }
}
