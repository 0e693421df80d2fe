//! What concerns all jobs together: admission, timers and progress announcements.

use std::time::Duration;

use super::Engine;
use super::job::Job;
use super::message::Message;
use super::progress::Progress;
use crate::action::Delivery;
use crate::context::Context;
use crate::ids::{Digest, PartySet};
use crate::time::Timestamp;

/// Changes are announced on the next tick; everything is repeated at this interval.
const FULL_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// In a cluster with dealt randomness, a change of only the layer is announced at most once in
/// this time per party, which keeps the rate of messages constant as the cluster grows.
const LAYER_ANNOUNCEMENT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(5);
/// Preparations that no due job waits for run only while this fraction of the memory budget
/// suffices, because the uploads that arrive meanwhile need memory too.
const BACKGROUND_BUDGET_DIVISOR: usize = 2;
/// The most jobs in one progress message.
const MAX_ANNOUNCED_JOB_COUNT: usize = 512;

impl Engine {
    /// Runs the timers of the active jobs, in rank order, so that earlier jobs catch up first.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.early_messages.expire_messages(context.now);
        self.shared.catch_up.expire_requests(context.now);
        let round_trip_times = self.shared.latencies.get_measured();
        (self.shared.catch_up).set_round_trip_times(context.now, round_trip_times);
        self.shared.mask_recovery.expire_requests(context);
        self.advance_open_jobs(context);
        self.start_audit(context);
        if self.active_jobs.is_empty() && !self.is_link_report_due(context) {
            return;
        }
        let healthy_parties =
            self.shared.health.get_healthy_parties(context) - self.get_faulty_parties();
        let mut is_first = true;
        self.shared.statistics.buffered_bytes = 0;
        for plan in &self.get_active_plans() {
            let Some(job) = self.jobs.get_mut(plan) else {
                continue;
            };
            job.handle_tick(context, &mut self.shared, healthy_parties, is_first);
            is_first &= !job.is_running();
            self.shared.statistics.buffered_bytes += job.get_buffered_bytes();
            self.advance_preparation(context, *plan);
        }
        self.update_admission(context);
        self.announce_progress(context);
        self.active_jobs
            .retain(|plan| !self.jobs[plan].is_idle(context));
    }

    /// Keeps this party out of new jobs until `time`, while the others are a quorum without it.
    pub fn reserve_link_until(&mut self, context: &Context, time: Timestamp) {
        self.shared.health.reserve_link_until(context.party, time);
    }

    /// Returns whether the peers have to learn that the link is reserved, or that it is free again.
    fn is_link_report_due(&self, context: &Context) -> bool {
        self.shared.health.is_link_reserved(context.now)
            || self.announced_suspects.contains(context.party)
    }

    /// Admits jobs in rank order while they fit the memory budget. The first job is admitted at
    /// every party, so it always has a quorum. A running job is preempted only at one and a half
    /// times the budget, which avoids repeating work when the order changes slightly.
    pub(super) fn update_admission(&mut self, context: &mut Context) {
        let budget_bytes = self.shared.config.memory_budget_bytes;
        let mut total_bytes = 0;
        let (mut running_count, mut admitted_bytes) = (0, 0);
        for plan in &self.get_active_plans() {
            let Some(job) = self.jobs.get_mut(plan) else {
                continue;
            };
            let budget_bytes = match job.is_background() {
                true => budget_bytes / BACKGROUND_BUDGET_DIVISOR,
                false => budget_bytes,
            };
            let limit_bytes = if job.is_evaluating() {
                budget_bytes.saturating_add(budget_bytes / 2)
            } else {
                budget_bytes
            };
            let is_admitted = job
                .get_memory_demand_bytes(context)
                .is_some_and(|demand_bytes| {
                    total_bytes += demand_bytes;
                    running_count == 0 || total_bytes <= limit_bytes
                });
            if is_admitted {
                (running_count, admitted_bytes) = (running_count + 1, total_bytes);
            }
            if is_admitted != job.is_admitted {
                job.set_admitted(&mut self.shared, is_admitted);
                job.advance_state(context, &mut self.shared);
            }
        }
        self.shared.statistics.admitted_job_count = running_count;
        self.shared.statistics.admitted_bytes = admitted_bytes;
        self.open_jobs.set_due_demand(total_bytes, budget_bytes);
    }

    pub(super) fn send_progress(
        &self,
        context: &mut Context,
        receivers: PartySet,
        plans: &[Digest],
    ) {
        let suspects = self.shared.health.get_own_suspects(context);
        for plans in plans.chunks(MAX_ANNOUNCED_JOB_COUNT) {
            let jobs = plans
                .iter()
                .map(|plan| {
                    (
                        *plan,
                        self.jobs
                            .get(plan)
                            .map(Job::get_progress)
                            .unwrap_or_default(),
                    )
                })
                .collect();
            let message = crate::message::Message::Engine(Message::Progress { suspects, jobs });
            context
                .outbox
                .send_message(receivers, message, Delivery::Control);
        }
    }

    fn announce_progress(&mut self, context: &mut Context) {
        let suspects = self.shared.health.get_own_suspects(context);
        let is_full = context.now >= self.next_full_announcement_at
            || std::mem::replace(&mut self.announced_suspects, suspects) != suspects;
        if is_full {
            self.next_full_announcement_at = context.now + FULL_ANNOUNCEMENT_INTERVAL;
            if !self
                .shared
                .health
                .faults
                .get_report(context.party)
                .is_empty()
            {
                self.send_fault_report(context, context.peers);
            }
            let row = self.shared.latencies.publish_row(context.party);
            let message = crate::message::Message::Engine(Message::Latencies(row));
            (context.outbox).send_message(context.peers, message, Delivery::Control);
            if self.active_jobs.is_empty() {
                let jobs = Vec::new();
                let message = crate::message::Message::Engine(Message::Progress { suspects, jobs });
                (context.outbox).send_message(context.peers, message, Delivery::Control);
            }
        }
        let parameters = self.shared.parameters;
        let is_layer_due = !parameters.is_dealt || context.now >= self.next_layer_announcement_at;
        let mut plans = self.get_active_plans();
        plans.retain(|plan| {
            self.jobs.get_mut(plan).is_some_and(|job| {
                let progress = job.get_progress();
                let is_known = job.announced.is_some_and(|announced| {
                    let layer = if is_layer_due {
                        announced.layer
                    } else {
                        progress.layer
                    };
                    Progress { layer, ..announced } == progress
                });
                if is_full || !is_known {
                    // Peers follow a single party to another attempt only after a second report.
                    let is_new_attempt = job.announced.is_some_and(|announced| {
                        (announced.attempt, announced.has_failed)
                            != (progress.attempt, progress.has_failed)
                    });
                    job.announced = (!is_new_attempt).then_some(progress);
                }
                is_full || !is_known
            })
        });
        if is_layer_due && !plans.is_empty() {
            self.next_layer_announcement_at =
                context.now + LAYER_ANNOUNCEMENT_INTERVAL_PER_PARTY * parameters.party_count as u32;
        }
        self.send_progress(context, context.peers, &plans);
    }
}
