//! Dealing for the jobs that still collect inputs, and the dispatch of events to stocks.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Consumer, Decision, Stock, StockBody, StockOutput, forecast_stages};
use crate::context::Context;
use crate::engine::message::{Body, Message};
use crate::engine::shared::Shared;
use crate::engine::{Engine, OpenJob};
use crate::ids::{Digest, PartyId};
use crate::register::ContinuityValue;

/// The stocks of open jobs together take at most the memory budget divided by this.
const BUDGET_DIVISOR: usize = 2;

/// Where the stock of each job is, by the digest of the job.
#[derive(Default)]
pub struct OpenJobs {
    /// The stocks of the jobs that have no plan in the engine.
    stocks: BTreeMap<Digest, (OpenJob, Stock)>,
    /// The plan that has each other stock.
    plans: BTreeMap<Digest, (OpenJob, Digest)>,
    /// Whether due jobs need the memory, so that open jobs deal nothing more.
    is_paused: bool,
    /// The latest value that this party has held.
    continuity: Option<ContinuityValue>,
}

impl OpenJobs {
    /// Returns the size of the segments that are ready.
    pub fn get_stock_bytes(&self) -> usize {
        let stocks = self.stocks.values();
        stocks.map(|(_, stock)| stock.get_sizes_bytes().0).sum()
    }

    /// Records the memory that all due jobs need.
    pub fn set_due_demand(&mut self, demand_bytes: usize, budget_bytes: usize) {
        self.is_paused = demand_bytes > budget_bytes - budget_bytes / BUDGET_DIVISOR;
    }

    /// Replaces the empty `stock` of the new `plan` with that of its job. Returns the job's digest.
    pub fn hand_over_stock(&mut self, stock: &mut Stock, plan: Digest) -> Digest {
        if let Some((open_job, filled_stock)) = self.stocks.remove(&stock.job) {
            self.plans.insert(stock.job, (open_job, plan));
            *stock = filled_stock;
        }
        stock.job
    }

    /// Takes the stock of a plan that was removed, for the next plan of its job.
    pub fn return_stock(&mut self, stock: Stock) {
        if let Some((open_job, _)) = self.plans.remove(&stock.job) {
            self.stocks.insert(stock.job, (open_job, stock));
        }
    }
}

impl Engine {
    /// Creates the stock of a job, which is filled before the job is due if memory allows. With
    /// dealt randomness, one call must precede [`Self::start_job`].
    pub fn open_stock(&mut self, open_job: OpenJob) {
        let mut stock = Stock::new(open_job.job, open_job.keys.clone());
        stock.consumer.limit_bytes = Some(0);
        stock.continuity.set_value(self.open_jobs.continuity);
        (self.open_jobs.stocks).insert(open_job.job, (open_job, stock));
    }

    /// Discards the stock of a job that has no plan in the engine and will get none.
    pub fn discard_stock(&mut self, context: &mut Context, job: Digest) {
        if let Some((_, mut stock)) = self.open_jobs.stocks.remove(&job) {
            stock.clear(context);
        }
    }

    /// Applies the decision of one of the registers of `job`. Every decision must be passed, in any
    /// order, and again after [`Self::start_job`] with a decided plan.
    pub fn handle_decision(&mut self, context: &mut Context, job: Digest, value: &[u8]) {
        let Ok((decision, continuity)) = Decision::decode_value(value) else {
            return tracing::error!(?job, "a register value does not decode");
        };
        if let Some(stock) = self.find_stock(job) {
            stock.record_decision(context, &decision, continuity);
        }
        if let Some(&(_, plan)) = self.open_jobs.plans.get(&job) {
            self.update_job(context, plan, |job, context, shared| {
                job.handle_decision(context, shared, decision)
            });
        }
    }

    /// Moves all stocks to `value`. Returns the jobs that then need [`Self::record_binding`].
    pub fn set_continuity(&mut self, value: ContinuityValue) -> Vec<Digest> {
        self.open_jobs.continuity = Some(value);
        let OpenJobs { stocks, plans, .. } = &self.open_jobs;
        let mut jobs = Vec::from_iter(stocks.keys().chain(plans.keys()).copied());
        jobs.retain(|&job| {
            self.find_stock(job).is_some_and(|stock| {
                stock.continuity.set_value(Some(value));
                stock.is_changed = true;
                stock.continuity.needs_binding()
            })
        });
        jobs
    }

    /// Returns whether `job` has segments that no plan may consume before [`Self::record_binding`].
    pub fn needs_binding(&mut self, job: Digest) -> bool {
        (self.find_stock(job)).is_some_and(|stock| stock.continuity.needs_binding())
    }

    /// Lets `plan` consume the segments that its job has under `value`.
    pub fn record_binding(&mut self, context: &mut Context, plan: Digest, value: ContinuityValue) {
        self.update_job(context, plan, |job, _, _| {
            if let Some(stock) = job.get_stock_mut() {
                stock.continuity.record_binding(plan, value);
            }
        });
    }

    /// Applies a message about the stock of `job`, or queues it while that stock may hold nothing.
    pub(in crate::engine) fn handle_stock_message(
        &mut self,
        context: &mut Context,
        (job, sender): (Digest, PartyId),
        body: StockBody,
        payload: Bytes,
    ) {
        let OpenJobs { stocks, plans, .. } = &self.open_jobs;
        if plans.contains_key(&job)
            || (stocks.get(&job)).is_some_and(|(_, stock)| !stock.window.is_empty())
        {
            return self.update_stock(context, job, |stock, context, shared| {
                stock.handle_message(context, shared, sender, body, payload)
            });
        }
        let message = Message::Job {
            plan: job,
            attempt: 0,
            body: Body::Stock(body),
            payload,
        };
        (self.early_messages).add_message(context.now, job, sender, message);
    }

    pub(in crate::engine) fn handle_stock_output(
        &mut self,
        context: &mut Context,
        job: Digest,
        output: StockOutput,
    ) {
        self.update_stock(context, job, |stock, context, shared| {
            stock.handle_output(context, shared, output)
        });
    }

    /// Divides the open jobs' share of the memory budget among them, in the order of their
    /// deadlines, which all parties share. Then runs their timers.
    pub(in crate::engine) fn advance_open_jobs(&mut self, context: &mut Context) {
        let mut limit_bytes = self.shared.config.memory_budget_bytes / BUDGET_DIVISOR;
        let mut stocks = Vec::from_iter(self.open_jobs.stocks.values_mut());
        stocks.sort_by_key(|(open_job, _)| open_job.deadline);
        let (mut started_jobs, mut may_forecast) = (Vec::new(), true);
        for (open_job, stock) in stocks {
            let was_empty = stock.window.is_empty();
            stock.handle_tick(context, &mut self.shared);
            // A due job ranks by the time when it became due, which has passed.
            let consumer = Consumer {
                rank: open_job.deadline.0,
                is_admitted: !self.open_jobs.is_paused || self.active_jobs.is_empty(),
                may_claim: true,
                members: context.peers,
                limit_bytes: Some(limit_bytes),
                ..Consumer::default()
            };
            stock.advance_state(context, &mut self.shared, consumer);
            limit_bytes -= stock.reserved_bytes;
            if was_empty && !stock.window.is_empty() {
                started_jobs.push(open_job.job);
            }
            if stock.forecast_count == 0
                && context.get_wall_time() >= open_job.opening_time
                && std::mem::take(&mut may_forecast)
            {
                let open_job = open_job.clone();
                stock.start_forecast(context, move || {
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
            self.dispatch_early_messages(context, job);
        }
    }

    fn find_stock(&mut self, job: Digest) -> Option<&mut Stock> {
        match self.open_jobs.plans.get(&job) {
            Some((_, plan)) => self.jobs.get_mut(plan)?.get_stock_mut(),
            None => Some(&mut self.open_jobs.stocks.get_mut(&job)?.1),
        }
    }

    /// Applies `change` to the stock of `job`, if it exists. That of an open job advances on the
    /// next tick.
    fn update_stock(
        &mut self,
        context: &mut Context,
        job: Digest,
        change: impl FnOnce(&mut Stock, &mut Context, &mut Shared),
    ) {
        if let Some((_, stock)) = self.open_jobs.stocks.get_mut(&job) {
            change(stock, context, &mut self.shared);
        } else if let Some(&(_, plan)) = self.open_jobs.plans.get(&job) {
            self.update_job(context, plan, |job, context, shared| {
                if let Some(stock) = job.get_stock_mut() {
                    change(stock, context, shared);
                }
            });
        }
    }
}
