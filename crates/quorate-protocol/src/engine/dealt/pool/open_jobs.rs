//! Dealing for the jobs that still collect inputs, and the dispatch of events to pools.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::open_epoch::Observation;
use super::{
    Consumer, Decision, MAX_STAGE_COUNT, PoolBody, PoolOutput, SegmentPool, forecast_stages,
};
use crate::context::Context;
use crate::engine::message::Message;
use crate::engine::mode::ModeEvent;
use crate::engine::resources::JobContext;
use crate::engine::{Attempt, Engine, OpenJob};
use crate::ids::{JobDigest, PartyId, PlanDigest};
use crate::preparation::AttemptState;
use crate::register::ContinuityValue;

/// Where the pool of each job is, by the digest of the job.
#[derive(Default)]
pub(crate) struct OpenJobs {
    /// The pools of the jobs that have no plan in the engine.
    pools: BTreeMap<JobDigest, (OpenJob, SegmentPool)>,
    /// The plan that has each other pool.
    plans: BTreeMap<JobDigest, (OpenJob, PlanDigest)>,
    /// The latest value that this party has held.
    continuity: Option<ContinuityValue>,
}

impl OpenJobs {
    /// Returns the size of the segments that are ready.
    pub(crate) fn get_pool_bytes(&self) -> usize {
        let pools = self.pools.values();
        pools.map(|(_, pool)| pool.get_sizes_bytes().0).sum()
    }

    /// Replaces the empty `pool` of the new `plan` with that of its job. Returns the job's digest.
    pub(crate) fn hand_over_pool(&mut self, pool: &mut SegmentPool, plan: PlanDigest) -> JobDigest {
        if let Some((open_job, filled_pool)) = self.pools.remove(&pool.job) {
            self.plans.insert(pool.job, (open_job, plan));
            *pool = filled_pool;
        }
        pool.job
    }

    /// Takes the pool of a plan that was removed, for the next plan of its job.
    pub(crate) fn return_pool(&mut self, pool: &mut SegmentPool) {
        if let Some((open_job, _)) = self.plans.remove(&pool.job) {
            let pool = std::mem::replace(pool, SegmentPool::new(pool.job, pool.keys.clone()));
            self.pools.insert(pool.job, (open_job, pool));
        }
    }
}

impl SegmentPool {
    /// Returns the attempt that the job has reached while it was open.
    pub(crate) fn get_open_attempt(&self) -> Attempt {
        self.open_epoch.get_attempt()
    }

    /// Moves the open job to the next attempt if a party cannot obtain its claimed segments.
    fn advance_open_epoch(&mut self, context: &mut JobContext) {
        let Some(continuity) = self.get_continuity() else {
            return;
        };
        let (attempt, parameters) = (self.open_epoch.get_attempt(), context.parameters);
        let claimed_entries = (self.list_own_claims(0..MAX_STAGE_COUNT))
            .filter(|_| self.consumer.attempt == attempt)
            .filter_map(|id| self.entries.get(&id));
        let observation = Observation {
            now: context.now,
            parameters,
            party: context.party,
            responsive_parties: context.get_responsive_parties(),
            missing_dealers: claimed_entries
                .flat_map(|entry| entry.get_missing_dealers().iter())
                .collect(),
            is_outdated: self.continuity.is_outdated(attempt),
            is_admitted: self.consumer.is_admitted,
        };
        if let Some(report) = self.open_epoch.poll_report(observation) {
            let peers = context.responsive_peers;
            self.send_control(context, peers, PoolBody::OpenReport(report));
        }
        if let Some(attempt) = self.open_epoch.poll_proposal(parameters.get_quorum_size()) {
            tracing::info!(job = ?self.job, attempt = attempt.0, "epoch started before due");
            let position = None;
            context
                .push_event(Decision::Base { attempt, position }.to_proposal(self.job, continuity));
        }
    }
}

impl Engine {
    /// Applies what the registers of `job` have decided: the attempt of its latest preparation, and
    /// whether it `has_plan`.
    pub(crate) fn update_open_job(&mut self, job: JobDigest, attempt: Attempt, has_plan: bool) {
        match self.find_pool(job) {
            Some(pool) if has_plan => pool.open_epoch.close_job(),
            Some(pool) => pool.open_epoch.follow_attempt(attempt),
            None => {}
        }
    }

    /// Returns the attempt that `job`, which has no plan in the engine, will start in.
    pub(crate) fn get_open_attempt_state(&self, job: JobDigest) -> AttemptState {
        let pool = self.open_jobs.pools.get(&job);
        pool.map_or_else(AttemptState::default, |(_, pool)| {
            pool.open_epoch.get_attempt_state()
        })
    }

    /// Creates the pool of a job, which is filled before the job is due if memory allows. With
    /// dealt randomness, one call must precede [`Self::start_job`].
    pub(crate) fn open_job_pool(&mut self, open_job: OpenJob) {
        let mut pool = SegmentPool::new(open_job.job, open_job.keys.clone());
        pool.consumer.limit_bytes = Some(0);
        pool.continuity.set_value(self.open_jobs.continuity);
        (self.open_jobs.pools).insert(open_job.job, (open_job, pool));
    }

    /// Discards the pool of a job that has no plan in the engine and will get none.
    pub(crate) fn discard_job_pool(&mut self, context: &mut Context, job: JobDigest) {
        if let Some((_, mut pool)) = self.open_jobs.pools.remove(&job) {
            pool.clear(context);
        }
    }

    /// Applies the decision of one of the registers of `job`. Every decision must be passed, in any
    /// order, and again after [`Self::start_job`] with a decided plan.
    pub(crate) fn handle_decision(&mut self, context: &mut Context, job: JobDigest, value: &[u8]) {
        let Ok((decision, continuity)) = Decision::decode_value(value) else {
            return tracing::error!(?job, "a register value does not decode");
        };
        if let Some(pool) = self.find_pool(job) {
            pool.record_decision(context, &decision, continuity);
            match decision {
                Decision::Claim { claim, .. } => pool.open_epoch.follow_attempt(claim.attempt),
                _ => pool.open_epoch.record_base(decision.get_attempt()),
            }
        }
        if let Some(&(_, plan)) = self.open_jobs.plans.get(&job) {
            self.update_job(context, plan, |job, context| {
                job.notify_mode(context, ModeEvent::Decision(decision))
            });
        }
    }

    /// Moves all pools to `value`. Returns the jobs that then need [`Self::record_binding`].
    pub(crate) fn set_continuity(&mut self, value: ContinuityValue) -> Vec<JobDigest> {
        self.open_jobs.continuity = Some(value);
        let OpenJobs { pools, plans, .. } = &self.open_jobs;
        let mut jobs = Vec::from_iter(pools.keys().chain(plans.keys()).copied());
        jobs.retain(|&job| {
            self.find_pool(job).is_some_and(|pool| {
                pool.continuity.set_value(Some(value));
                pool.is_changed = true;
                pool.continuity.needs_binding()
            })
        });
        jobs
    }

    /// Returns whether `job` has segments that no plan may consume before [`Self::record_binding`].
    pub(crate) fn needs_binding(&mut self, job: JobDigest) -> bool {
        (self.find_pool(job)).is_some_and(|pool| pool.continuity.needs_binding())
    }

    /// Lets `plan` consume the segments that its job has under `value`.
    pub(crate) fn record_binding(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        value: ContinuityValue,
    ) {
        self.update_job(context, plan, |job, _| {
            if let Some(pool) = job.mode.get_pool_mut() {
                pool.continuity.record_binding(plan, value);
            }
        });
    }

    /// Applies a message about the pool of `job`, or queues it while that pool may hold nothing.
    pub(in crate::engine) fn handle_pool_message(
        &mut self,
        context: &mut Context,
        (job, sender): (JobDigest, PartyId),
        body: PoolBody,
        payload: Bytes,
    ) {
        let OpenJobs { pools, plans, .. } = &self.open_jobs;
        if plans.contains_key(&job)
            || matches!(body, PoolBody::OpenReport(_))
            || (pools.get(&job)).is_some_and(|(_, pool)| !pool.window.is_empty())
        {
            return self.update_pool(context, job, |pool, context| {
                pool.handle_message(context, sender, body, payload)
            });
        }
        let message = Message::from_pool_body(job, body, payload);
        (self.early_messages).add_message(context.now, PlanDigest(job.0), sender, message);
    }

    pub(in crate::engine) fn handle_pool_output(
        &mut self,
        context: &mut Context,
        job: JobDigest,
        output: PoolOutput,
    ) {
        self.update_pool(context, job, |pool, context| {
            pool.handle_output(context, output)
        });
    }

    /// Divides the open jobs' share of the memory budget among them, in the order of their
    /// deadlines, which all parties share. Then runs their timers.
    pub(in crate::engine) fn advance_open_jobs(&mut self, context: &mut Context) {
        let sizes = (self.open_jobs.pools.values()).map(|(_, pool)| pool.get_sizes_bytes());
        let stock_bytes = sizes.map(|(ready, corrections)| ready + corrections).sum();
        let mut limit_bytes = self.resources.memory.update_stock(stock_bytes);
        let mut pools = Vec::from_iter(self.open_jobs.pools.values_mut());
        pools.sort_by_key(|(open_job, _)| open_job.deadline);
        let (mut started_jobs, mut may_forecast) = (Vec::new(), true);
        for (open_job, pool) in pools {
            let was_empty = pool.window.is_empty();
            pool.handle_tick(&mut self.resources.extend_context(context));
            pool.advance_open_epoch(&mut self.resources.extend_context(context));
            // A due job ranks by the time when it became due, which has passed.
            let consumer = Consumer {
                rank: open_job.deadline.0,
                is_admitted: !self.resources.memory.has_waiting_stage(),
                attempt: pool.get_open_attempt(),
                may_claim: pool.open_epoch.may_claim(),
                members: context.peers,
                limit_bytes: Some(limit_bytes),
                ..Consumer::default()
            };
            pool.advance_state(&mut self.resources.extend_context(context), consumer);
            limit_bytes -= pool.reserved_bytes;
            if was_empty && !pool.window.is_empty() {
                started_jobs.push(open_job.job);
            }
            if pool.forecast_count == 0
                && context.get_wall_time() >= open_job.opening_time
                && std::mem::take(&mut may_forecast)
            {
                let open_job = open_job.clone();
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
        for job in started_jobs {
            self.dispatch_early_messages(context, PlanDigest(job.0));
        }
    }

    fn find_pool(&mut self, job: JobDigest) -> Option<&mut SegmentPool> {
        match self.open_jobs.plans.get(&job) {
            Some((_, plan)) => self.scheduler.get_job_mut(*plan)?.mode.get_pool_mut(),
            None => Some(&mut self.open_jobs.pools.get_mut(&job)?.1),
        }
    }

    /// Applies `change` to the pool of `job`, if it exists. That of an open job advances on the
    /// next tick.
    fn update_pool(
        &mut self,
        context: &mut Context,
        job: JobDigest,
        change: impl FnOnce(&mut SegmentPool, &mut JobContext),
    ) {
        if let Some((_, pool)) = self.open_jobs.pools.get_mut(&job) {
            change(pool, &mut self.resources.extend_context(context));
        } else if let Some(&(_, plan)) = self.open_jobs.plans.get(&job) {
            self.update_job(context, plan, |job, context| {
                if let Some(pool) = job.mode.get_pool_mut() {
                    change(pool, context);
                }
            });
        }
    }
}
