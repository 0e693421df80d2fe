//! Passes messages, storage outcomes and task outputs to the jobs that they concern.

use super::progress::Progress;
use super::task::Output;
use super::{Body, Engine, Message, PieceKind, TaskOutput, list_snapshot_names};
use crate::context::Context;
use crate::ids::{Digest, PartyId, PartySet};
use crate::storage::{ReadResult, WriteError, WriteId};
use crate::time::Timestamp;

impl Engine {
    /// Applies a peer's message.
    pub fn handle_message(&mut self, context: &mut Context, sender: PartyId, message: Message) {
        if let Message::Progress { suspects, .. } = &message {
            self.shared
                .health
                .record_report(context.now, sender, *suspects);
        }
        self.dispatch_message(context, sender, message);
    }

    /// Handles that this process was frozen until now.
    pub fn handle_thaw(&mut self, now: Timestamp) {
        self.shared.health.record_thaw(now);
        self.shared.catch_up.restart_timers(now);
    }

    /// Handles that messages to and from `peer` may have been lost.
    pub fn handle_link_reset(&mut self, context: &mut Context, peer: PartyId) {
        self.shared.catch_up.cancel_source(peer);
        self.send_fault_report(context, PartySet::from_iter([peer]));
        let plans = self.get_active_plans();
        self.send_progress(context, PartySet::from_iter([peer]), &plans);
        for plan in plans {
            self.update_job(context, plan, |job, context, shared| {
                job.handle_link_reset(context, shared, peer)
            });
        }
    }

    /// Handles that `peer` has become responsive.
    pub fn handle_peer_returned(&self, context: &mut Context, peer: PartyId) {
        for plan in &self.active_jobs {
            self.jobs[plan].handle_peer_returned(context, &self.shared, peer);
        }
    }

    /// Applies the outcome of a write. Returns whether it was a checkpoint's.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        id: WriteId,
        outcome: &Result<(), WriteError>,
    ) -> bool {
        let mut plans = self.active_jobs.iter().copied();
        let Some(plan) = plans.find(|plan| self.jobs[plan].is_writing(id)) else {
            return false;
        };
        self.update_job(context, plan, |job, context, shared| {
            job.handle_written(context, shared, id, outcome)
        });
        true
    }

    /// Applies the result of reading a checkpoint blob.
    pub fn handle_read(&mut self, context: &mut Context, name: Digest, result: ReadResult) {
        let slot = usize::from(!self.jobs.contains_key(&name));
        let plan = list_snapshot_names(name)[slot];
        self.update_job(context, plan, |job, context, shared| {
            job.handle_read(context, shared, slot, result)
        });
    }

    /// Applies the output of a task.
    pub fn handle_computed(&mut self, context: &mut Context, output: TaskOutput) {
        match output.0 {
            Output::Job {
                plan,
                attempt,
                output,
            } => self.update_job(context, plan, |job, context, shared| {
                job.handle_output(context, shared, attempt, output);
            }),
            Output::Audit(parties) => self.record_findings(context, parties),
            Output::Stock(job, output) => self.handle_stock_output(context, job, output),
        }
    }

    pub(super) fn dispatch_early_messages(&mut self, context: &mut Context, digest: Digest) {
        for (sender, message) in self.early_messages.take_messages(digest) {
            self.dispatch_message(context, sender, message);
        }
    }

    fn dispatch_message(&mut self, context: &mut Context, sender: PartyId, message: Message) {
        match message {
            Message::Progress { jobs, .. } => self.handle_progress(context, sender, jobs),
            Message::FaultReport(report) => {
                self.shared.health.faults.set_report(sender, report);
            }
            Message::Latencies(row) => self.shared.latencies.set_row(sender, row),
            Message::Job {
                plan: job,
                body: Body::Stock(body),
                payload,
                ..
            } => self.handle_stock_message(context, (job, sender), body, payload),
            // The sender has missed that this party dropped a preparation.
            Message::Job {
                plan,
                body: Body::RequestSnapshot { .. } | Body::RequestValue(_),
                ..
            } if !self.jobs.contains_key(&plan) => {
                self.send_progress(context, PartySet::from_iter([sender]), &[plan]);
            }
            Message::Job { plan, .. } if !self.jobs.contains_key(&plan) => {
                self.early_messages
                    .add_message(context.now, plan, sender, message);
            }
            Message::Job {
                plan,
                attempt,
                body,
                payload,
            } => {
                if let Body::Piece(header, kind) = &body {
                    if *kind == PieceKind::Shares {
                        (self.shared.health.audit).add_shares(
                            context.now,
                            sender,
                            *header,
                            &payload,
                        );
                    }
                    let is_over_budget = self.shared.statistics.buffered_bytes
                        > self.shared.config.buffer_budget_bytes;
                    if is_over_budget && !self.jobs[&plan].is_waiting_for(header.layer) {
                        return;
                    }
                    self.shared.statistics.buffered_bytes += payload.len();
                }
                self.update_job(context, plan, |job, context, shared| {
                    job.handle_message(context, shared, sender, attempt, body, payload);
                });
            }
        }
    }

    fn handle_progress(
        &mut self,
        context: &mut Context,
        sender: PartyId,
        jobs: Vec<(Digest, Progress)>,
    ) {
        let mut answered_plans = Vec::new();
        for (plan, progress) in jobs {
            if !self.jobs.contains_key(&plan) {
                let message = Message::Progress {
                    suspects: PartySet::default(),
                    jobs: vec![(plan, progress)],
                };
                self.early_messages
                    .add_message(context.now, plan, sender, message);
            }
            self.update_job(context, plan, |job, context, shared| {
                if job.handle_progress(context, shared, sender, progress) {
                    answered_plans.push(plan);
                }
            });
        }
        if !answered_plans.is_empty() {
            self.send_progress(context, PartySet::from_iter([sender]), &answered_plans);
        }
    }
}
