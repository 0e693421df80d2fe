//! Passes ticks, messages, storage outcomes and task outputs to the jobs that they concern.

use bytes::Bytes;
use quorate_component::storage::{ReadResult, WriteError, WriteId};
use quorate_types::delivery::Delivery;
use quorate_types::ids::{JobDigest, PartyId, PartySet, PlanDigest};

use super::chunked::{Downloads, Head};
use super::dealt::{Decision, PoolBody, SegmentPool, cancel_mask_pieces};
use super::job::Job;
use super::message::ChunkControl;
use super::mode::ModeEvent;
use super::progress::Progress;
use super::resources::JobContext;
use super::scheduler::Scheduler;
use super::task::Output;
use super::{Body, Engine, Message, PieceKind, TaskOutput, list_snapshot_names};
use crate::engine::context::Context;

/// The most jobs in one progress message.
const MAX_ANNOUNCED_JOB_COUNT: usize = 512;

impl Engine {
    /// Runs all timers.
    pub fn handle_tick(&mut self, context: &mut Context) {
        let (now, resources) = (context.now, &mut self.resources);
        self.early_messages.expire_messages(now);
        resources.catch_up.expire_requests(context);
        let expired_requests = resources.mask_recovery.expire_requests(context);
        cancel_mask_pieces(context, expired_requests);
        self.offers.expire_offers(context);
        resources.offer_receivers = self.offers.list_receivers();
        (resources.downloads).handle_tick(context, |context, head| {
            is_payload_obsolete(context, &self.scheduler, head)
        });
        let is_idle = !(self.scheduler.iter_active_jobs())
            .any(|(_, job)| job.state.is_running() && !job.state.is_background());
        for job in (self.open_jobs).advance_pools(&mut resources.extend_context(context), is_idle) {
            self.dispatch_early_messages(context, PlanDigest(job.0));
        }
        self.resources.faults.start_audit(context);
        if !self.scheduler.is_idle() {
            self.scheduler
                .handle_tick(&mut self.resources.extend_context(context));
            // An idle job is not announced, so its last change must be.
            if (self.announcer).poll_announcement(now, context.peers.len() + 1) {
                self.announce_progress(context);
                self.scheduler.deactivate_idle_jobs(context);
            }
        }
    }

    /// Handles that messages to and from `peer` may have been lost.
    pub fn handle_link_reset(&mut self, context: &mut Context, peer: PartyId) {
        (self.resources.catch_up).cancel_requests(|_, sources| sources.contains(peer));
        let requests =
            (self.resources.mask_recovery).cancel_requests(|_, sources| sources.contains(peer));
        cancel_mask_pieces(context, requests);
        self.resources.downloads.handle_link_reset(context, peer);
        (self.resources.faults).send_report(context, PartySet::from_iter([peer]));
        let plans = self.scheduler.list_active_plans();
        self.send_progress(context, PartySet::from_iter([peer]), &plans);
        for plan in plans {
            self.update_job(context, plan, |job, context| {
                job.handle_link_reset(context, peer)
            });
        }
    }

    /// Handles that `peer` has become responsive.
    pub fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        for plan in Vec::from_iter(self.scheduler.iter_active_jobs().map(|(plan, _)| plan)) {
            if let Some(job) = self.scheduler.get_job_mut(plan) {
                job.handle_peer_returned(&mut self.resources.extend_context(context), peer);
            }
        }
    }

    /// Applies the outcome of a write. Returns whether it was a job's.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        id: WriteId,
        outcome: &Result<(), WriteError>,
    ) -> bool {
        let writer = (self.scheduler.iter_active_jobs())
            .find(|(_, job)| job.state.commit.is_writing(id) || job.state.outcome.is_writing(id));
        let Some((plan, _)) = writer else {
            return false;
        };
        self.update_job(context, plan, |job, context| {
            job.handle_written(context, id, outcome)
        });
        true
    }

    /// Applies the result of reading a checkpoint blob.
    pub fn handle_read(&mut self, context: &mut Context, name: PlanDigest, result: ReadResult) {
        let slot = usize::from(self.scheduler.get_job(name).is_none());
        self.update_job(context, list_snapshot_names(name)[slot], |job, context| {
            job.handle_read(context, slot, result)
        });
    }

    /// Applies the output of a task.
    pub fn handle_computed(&mut self, context: &mut Context, output: TaskOutput) {
        match *output.0 {
            Output::Job(plan, attempt, output) => self.update_job(context, plan, |job, context| {
                job.handle_output(context, attempt, output);
            }),
            Output::Audit(parties) => self.resources.faults.record_findings(context, parties),
            Output::Pool(job, output) => self.update_pool(context, job, |pool, context| {
                pool.handle_output(context, output)
            }),
        }
    }

    pub(super) fn dispatch_early_messages(&mut self, context: &mut Context, digest: PlanDigest) {
        for (sender, message) in self.early_messages.take_messages(digest) {
            self.handle_message(context, sender, message);
        }
    }

    pub(super) fn send_progress(
        &self,
        context: &mut Context,
        peers: PartySet,
        plans: &[PlanDigest],
    ) {
        for plans in plans.chunks(MAX_ANNOUNCED_JOB_COUNT) {
            let mut jobs = self.list_progress(plans);
            for (plan, progress) in &mut jobs {
                progress.transfer_peers = self.resources.find_transfer_peers(*plan);
            }
            Message::Progress {
                sent_at: context.now,
                jobs,
            }
            .send_to(context, peers, Delivery::Control);
        }
    }

    fn list_progress(&self, plans: &[PlanDigest]) -> Vec<(PlanDigest, Progress)> {
        let get_progress = |plan| self.scheduler.get_job(plan).map(Job::get_progress);
        Vec::from_iter((plans.iter()).map(|&plan| (plan, get_progress(plan).unwrap_or_default())))
    }

    fn announce_progress(&mut self, context: &mut Context) {
        let (now, peers, resources) = (context.now, context.peers, &mut self.resources);
        let is_standby = context.peer_view.standbys.contains(context.party);
        let is_full = self.announcer.poll_full_announcement(now, is_standby);
        if is_full {
            if resources.faults.has_findings(context.party) {
                resources.faults.send_report(context, peers);
            }
            let row = resources
                .latencies
                .publish_row(context.party, context.peer_view.round_trip_times);
            Message::Latencies(row).send_to(context, peers, Delivery::Control);
        }
        let interval = resources.mode.layer_announcement_interval * (peers.len() as u32 + 1);
        let jobs = self.list_progress(&self.scheduler.list_active_plans());
        let plans = self.announcer.select_plans(now, jobs, is_full, interval);
        self.send_progress(context, peers, &plans);
    }

    /// Applies a peer's message.
    pub fn handle_message(&mut self, context: &mut Context, sender: PartyId, message: Message) {
        let (plan, attempt, body, payload) = match message {
            Message::Progress { jobs, .. } => return self.handle_progress(context, sender, jobs),
            Message::FaultReport(report) => {
                return self.resources.faults.set_report(sender, report);
            }
            Message::Latencies(row) => return self.resources.latencies.set_row(sender, row),
            Message::Offer {
                plan,
                attempt,
                body,
                offer,
            } => {
                let head = Head {
                    sender,
                    plan,
                    attempt,
                    body,
                };
                return match is_payload_obsolete(context, &self.scheduler, &head) {
                    true => Downloads::decline_offer(context, &head, &offer),
                    false => (self.resources.downloads).accept_offer(context, head, offer),
                };
            }
            Message::Chunks(id, ChunkControl::Unavailable) => {
                return (self.resources.downloads).remove_source(context.now, id, sender);
            }
            Message::Chunks(id, control) => {
                return (self.offers).apply_control(context.get_outbox(), (id, sender), control);
            }
            Message::Job {
                plan,
                attempt,
                body,
                payload,
            } => (plan, attempt, body, payload),
        };
        match (body, self.scheduler.get_job(plan)) {
            (Body::Chunk(id, index), _) => {
                let downloads = &mut self.resources.downloads;
                if let Some((head, payload)) =
                    downloads.add_chunk(context, sender, (id, index), payload)
                {
                    let message = Message::Job {
                        plan: head.plan,
                        attempt: head.attempt,
                        body: head.body,
                        payload,
                    };
                    self.handle_message(context, head.sender, message);
                }
            }
            (Body::Pool(body), _) => {
                self.handle_pool_message(context, (JobDigest(plan.0), sender), body, payload)
            }
            // The sender has missed that this party dropped a preparation.
            (Body::RequestSnapshot { .. } | Body::RequestValue(_), None) => {
                self.send_progress(context, PartySet::from_iter([sender]), &[plan]);
            }
            (body, None) => {
                let message = Message::Job {
                    plan,
                    attempt,
                    body,
                    payload,
                };
                (self.early_messages).add_message(context.now, plan, sender, message);
            }
            (body, Some(job)) => {
                if let Body::Piece(header, kind) = body {
                    if kind == PieceKind::Shares {
                        (self.resources.faults).add_shares(context.now, sender, header, &payload);
                    }
                    let is_awaited = job.is_waiting_for(header.layer)
                        || (job.state.phase.get_run()).is_some_and(|run| {
                            run.executor.is_suspended() && run.get_opened_count() == header.layer
                        });
                    if self.resources.memory.is_buffer_full() && !is_awaited {
                        return;
                    }
                    self.resources.memory.add_buffered_bytes(payload.len());
                }
                self.update_job(context, plan, |job, context| {
                    job.handle_message(context, sender, attempt, body, payload);
                });
            }
        }
    }

    fn handle_progress(
        &mut self,
        context: &mut Context,
        sender: PartyId,
        jobs: Vec<(PlanDigest, Progress)>,
    ) {
        let mut answered_plans = Vec::new();
        for (plan, progress) in jobs {
            // Every peer repeats the report of every job, and a repetition starts no work.
            if let Some(Job { state, .. }) = self.scheduler.get_job_mut(plan)
                && state.is_running()
                && state.reports.get_progress(sender) == Some(progress)
                && state.reports.read_attempt(Some(progress)) <= state.attempt
            {
                state.reports.record_progress(context.now, sender, progress);
                continue;
            }
            if self.scheduler.get_job(plan).is_none() {
                let jobs = vec![(plan, progress)];
                let message = Message::Progress {
                    sent_at: context.now,
                    jobs,
                };
                (self.early_messages).add_message(context.now, plan, sender, message);
            }
            self.update_job(context, plan, |job, context| {
                if job.handle_progress(context, sender, progress) {
                    answered_plans.push(plan);
                }
            });
        }
        self.send_progress(context, PartySet::from_iter([sender]), &answered_plans);
    }

    /// Applies the decision of one of the registers of `job`. Every decision must be passed, in any
    /// order, and again after [`Self::start_job`] with a decided plan.
    pub fn handle_decision(&mut self, context: &mut Context, job: JobDigest, value: &[u8]) {
        let Ok((decision, continuity)) = postcard::from_bytes::<(Decision, _)>(value) else {
            return tracing::error!(?job, "a register value does not decode");
        };
        if let Some(pool) = self.find_pool(job) {
            pool.record_decision(context, &decision, continuity);
        }
        if let Some(plan) = self.open_jobs.get_plan(job) {
            self.update_job(context, plan, |job, context| {
                job.notify_mode(context, ModeEvent::Decision(decision))
            });
        }
    }

    /// Applies a message about the pool of `job`, or queues it while that pool may hold nothing.
    fn handle_pool_message(
        &mut self,
        context: &mut Context,
        (job, sender): (JobDigest, PartyId),
        body: PoolBody,
        payload: Bytes,
    ) {
        if self.open_jobs.is_dealing(job) || matches!(body, PoolBody::OpenReport(_)) {
            return self.update_pool(context, job, |pool, context| {
                pool.handle_message(context, sender, body, payload)
            });
        }
        let message = Message::from_pool_body(job, body, payload);
        (self.early_messages).add_message(context.now, PlanDigest(job.0), sender, message);
    }

    /// Applies `change` to the pool of `job`, if it exists. That of an open job advances on the
    /// next tick.
    pub(super) fn update_pool(
        &mut self,
        context: &mut Context,
        job: JobDigest,
        change: impl FnOnce(&mut SegmentPool, &mut JobContext),
    ) {
        if let Some(pool) = self.open_jobs.get_pool_mut(job) {
            change(pool, &mut self.resources.extend_context(context));
        } else if let Some(plan) = self.open_jobs.get_plan(job) {
            self.update_job(context, plan, |job, context| {
                if let Some(pool) = job.mode.get_pool_mut() {
                    change(pool, context);
                }
            });
        }
    }
}

/// Returns whether `head` answers a request that its job would not repeat. The sender of any other
/// payload withdraws it.
fn is_payload_obsolete(context: &Context, scheduler: &Scheduler, head: &Head) -> bool {
    let job = scheduler.get_job(head.plan);
    match head.body {
        Body::Snapshot => !job.is_some_and(|job| job.needs_snapshot(context)),
        Body::Piece(header, PieceKind::Value) => {
            !job.is_some_and(|job| job.needs_value(head.attempt, header.layer))
        }
        _ => false,
    }
}
