//! Starts and stops the attempts of a job: retries after corrupted data, and epochs.

use std::sync::Arc;

use super::{AttemptSource, Checks, EPOCHS_PER_RETRY, Execution, Job, Layers, Recovery, Run};
use crate::context::Context;
use crate::engine::corroboration::Corroboration;
use crate::engine::error::AttemptError;
use crate::engine::progress::{Progress, Readiness};
use crate::engine::shared::Shared;
use crate::engine::snapshot::Snapshot;

/// A job fails after this many attempts have found corrupted data.
pub(super) const MAX_ATTEMPT_COUNT: u32 = 8;

impl Job {
    /// Releases the job's share of the queues and budgets.
    pub fn stop_run(&mut self, context: &mut Context, shared: &mut Shared) {
        self.run = None;
        shared.link_load.set_layer(self.assignment.plan, None);
        if let Some(dealt) = &mut self.dealt {
            dealt.stop_attempt();
        }
        self.cancel_pieces(context, context.peers, 0..u64::MAX);
        shared
            .catch_up
            .cancel_requests(self.assignment.plan, |_| true);
    }

    /// Starts the current attempt from the inputs, or without a base if it is a later epoch.
    pub(super) fn start_empty_run(&mut self, shared: &mut Shared) {
        self.start_run(shared, Arc::new(Snapshot::with_no_layers(self.attempt)));
    }

    pub(super) fn start_run(&mut self, shared: &mut Shared, base: Arc<Snapshot>) {
        self.attempt = base.mark.attempt;
        if let Some(dealt) = &mut self.dealt {
            dealt.start_attempt(self.attempt, base.mark.layer);
        }

        self.run = Some(Box::new(Run {
            source: AttemptSource::new(&self.assignment, &base),
            layers: Layers::new(base.mark.layer),
            execution: Execution::new(shared, base),
            checks: Checks::default(),
            recovery: Recovery::default(),
        }));
    }

    /// Returns whether `peer` reports that the last attempt has failed.
    pub(super) fn is_exhausted(&self, peer: &Progress) -> bool {
        peer.has_failed && self.count_retries(peer.attempt) == self.get_max_attempt_count() - 1
    }

    /// Returns the attempt that `peer` asks the others to follow it to, which is the one after the
    /// last if that has failed. A number out of range counts as 0.
    pub(super) fn get_reported_attempt(&self, peer: &Progress) -> u32 {
        let end_attempt = self.get_max_attempt_count() * self.get_attempts_per_retry();
        match peer.attempt {
            _ if self.is_exhausted(peer) => end_attempt,
            attempt if attempt < end_attempt => attempt,
            _ => 0,
        }
    }

    /// Returns the latest attempt that t+1 peers report, or that the quorum can only be formed in.
    pub(super) fn find_corroborated_attempt(&self, context: &Context) -> u32 {
        let is_later = |&(_, attempt): &(_, u32)| attempt > self.attempt;
        let reports = (self.iterate_peers(context.peers))
            .map(|(peer, progress)| (peer, self.get_reported_attempt(&progress)));
        let repeated_reports = (context.responsive_peers.iter())
            .map(|peer| (peer, self.repeated_attempts[peer.to_index()]));
        // The first parties with a result are blocked until t+1 have it, but have done their work.
        let blocked = self.find_parties(context, |party| {
            party.readiness == Readiness::Blocked && party.get_result().is_none()
        });
        let rule = Corroboration::new(self.parameters);
        let required_attempt = (rule.with_workers(self.get_available_parties(context), blocked))
            .find_greatest(repeated_reports.filter(is_later));
        let reported_attempt = rule.find_greatest(reports.filter(is_later));
        reported_attempt
            .max(required_attempt)
            .unwrap_or(self.attempt)
    }

    /// Follows the peers to a later attempt, if their reports justify it.
    pub(super) fn follow_peers(&mut self, context: &mut Context, shared: &mut Shared) {
        if self.run.is_some() {
            self.follow_attempt(context, shared, self.find_corroborated_attempt(context));
        }
    }

    /// Follows any peer to the next epoch or retry, because the other parties have not sent what this
    /// attempt needs. Returns whether there was such a peer.
    pub(super) fn leave_stalled_attempt(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
    ) -> bool {
        let next_attempt = (context.responsive_peers.iter())
            .map(|peer| self.repeated_attempts[peer.to_index()])
            .filter(|&attempt| {
                attempt > self.attempt
                    && self.count_retries(attempt) <= self.count_retries(self.attempt) + 1
            })
            .min()
            .filter(|_| context.responsive_peers.len() + 1 >= self.parameters.get_quorum_size());
        self.follow_attempt(context, shared, next_attempt.unwrap_or(0));
        next_attempt.is_some()
    }

    /// Moves to `attempt` if it is later. The report of one peer does not justify this call.
    pub(super) fn follow_attempt(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        attempt: u32,
    ) {
        if attempt > self.attempt {
            self.start_attempt(context, shared, attempt, AttemptError::StoppedByPeer);
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        outcome: Result<(), AttemptError>,
    ) {
        if let Err(cause) = outcome {
            let attempt = (self.count_retries(self.attempt) + 1) * self.get_attempts_per_retry();
            self.start_attempt(context, shared, attempt, cause);
        }
    }

    pub(super) fn get_max_attempt_count(&self) -> u32 {
        if self.assignment.is_preparation() {
            1
        } else {
            MAX_ATTEMPT_COUNT
        }
    }

    pub(super) fn get_attempts_per_retry(&self) -> u32 {
        if self.dealt.is_some() || self.assignment.needs_dealers {
            EPOCHS_PER_RETRY
        } else {
            1
        }
    }

    /// Returns how often corrupted data was found before `attempt`.
    pub(super) fn count_retries(&self, attempt: u32) -> u32 {
        attempt / self.get_attempts_per_retry()
    }

    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        attempt: u32,
        cause: AttemptError,
    ) {
        if self.run.is_none() {
            return;
        }
        let plan = self.assignment.plan;
        if self.count_retries(attempt) == self.count_retries(self.attempt) {
            tracing::info!(?plan, attempt, "epoch started");
            match self.dealt {
                Some(_) => self.count_epoch_change(context, shared),
                None => self.commit.discard_checkpoint(),
            }
        } else {
            tracing::warn!(?plan, attempt = self.attempt, %cause, "attempt stopped");
            shared.statistics.stopped_attempt_count += 1;
            self.commit.discard_checkpoint();
        }
        self.stop_run(context, shared);
        if self.count_retries(attempt) < self.get_max_attempt_count() {
            self.start_run(shared, Arc::new(Snapshot::with_no_layers(attempt)));
        } else {
            let last_retry = (self.get_max_attempt_count() - 1) * self.get_attempts_per_retry();
            self.attempt = self.attempt.max(last_retry);
            self.failure = Some(cause);
        }
    }
}
