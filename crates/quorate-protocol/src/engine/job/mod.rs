//! One job at one party. Each submodule holds one concern of [`Job`].

mod attempts;
mod checks;
mod commit;
mod committee;
mod dealt;
mod execution;
mod failure;
mod layers;
mod pieces;
mod preparation;
mod receivers;
mod recovery;
mod senders;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_math::SharingParameters;

use self::checks::Checks;
use self::commit::Commit;
pub use self::commit::{Summary, get_summary_key};
use self::committee::Committee;
use self::dealt::Dealt;
pub use self::dealt::{DealtBody, EPOCHS_PER_RETRY, MaskChunk, list_snapshot_names};
use self::execution::Execution;
use self::layers::Layers;
use self::preparation::AttemptSource;
pub use self::preparation::PreparationGrant;
use self::recovery::Recovery;
use super::corroboration::Corroboration;
use super::error::AttemptError;
use super::message::{Body, Message};
use super::outcome::OutcomeAgreement;
use super::progress::{Mark, Progress};
use super::shared::Shared;
use super::task::{JobOutput, Output, SnapshotSource, TaskOutput};
use super::{Assignment, RandomnessSource, RunState, RunStatus};
use crate::action::{self, Delivery};
use crate::context::Context;
use crate::evaluation::PreparedMasks;
use crate::ids::{Digest, PartyId, PartySet};
use crate::time::Timestamp;

/// In the job order, a stage of this size counts as much as one layer.
const RANK_BYTES_PER_LAYER: u64 = 1 << 20;

/// A peer drops a preparation without notice, so its progress in one is valid only for this long.
const PREPARATION_PROGRESS_LIFETIME: Duration = Duration::from_secs(5);

/// The state of one job.
pub struct Job {
    pub assignment: Assignment,
    /// Whether the job fits the memory budget and may compute.
    pub is_admitted: bool,
    /// The progress that the peers were last told.
    pub announced: Option<Progress>,
    /// The latest usable preparation of the job.
    pub grant: Option<PreparationGrant>,
    /// For a preparation, the due job that waits for it.
    pub dependent: Option<Digest>,
    pub outcome: OutcomeAgreement,
    /// For a finished preparation, the masks that its due job need not derive again.
    prepared_masks: Option<Arc<PreparedMasks>>,
    parameters: SharingParameters,
    layer_rank_us: u64,
    attempt: u32,
    /// The volatile state of `attempt`, until the job has a result or has failed.
    run: Option<Box<Run>>,
    /// Why the last attempt failed at this party. Only `outcome` makes that final.
    failure: Option<AttemptError>,
    commit: Commit,
    committee: Committee,
    /// The last progress of each peer.
    peers: Vec<Option<Progress>>,
    reported_at: Vec<Timestamp>,
    /// For each peer, the earlier of the attempts in its last two reports.
    repeated_attempts: Vec<u32>,
    /// The responsive peers that were not healthy at the last tick.
    unhealthy_peers: PartySet,
    dealt: Option<Box<Dealt>>,
}

struct Run {
    source: AttemptSource,
    execution: Execution,
    layers: Layers,
    checks: Checks,
    recovery: Recovery,
}

impl Job {
    /// Creates a job that starts from its inputs.
    pub fn new(context: &Context, shared: &mut Shared, assignment: Assignment) -> Self {
        let dealt = match &assignment.randomness {
            RandomnessSource::Prss(_) => None,
            RandomnessSource::Dealt(keys, job) => Some(Box::new(Dealt::new(keys.clone(), *job))),
        };
        // A job that yields keeps its dealt shares in memory, so such jobs run in strict order.
        let layer_rank_ms = if dealt.is_some() {
            0
        } else {
            shared.config.layer_rank_ms
        };
        let mut job = Self {
            is_admitted: false,
            announced: None,
            grant: None,
            dependent: None,
            outcome: OutcomeAgreement::default(),
            prepared_masks: None,
            parameters: shared.parameters,
            layer_rank_us: u64::from(layer_rank_ms) * 1000,
            attempt: 0,
            run: None,
            failure: None,
            commit: Commit::new(dealt.is_some()),
            committee: Committee::new(context, shared, &assignment),
            peers: vec![None; shared.parameters.party_count],
            reported_at: vec![context.now; shared.parameters.party_count],
            repeated_attempts: vec![0; shared.parameters.party_count],
            unhealthy_peers: PartySet::default(),
            dealt,
            assignment,
        };
        job.start_empty_run(shared);
        job
    }

    /// Returns the position of the job's current stage in the order that all parties share.
    pub fn get_rank(&self) -> u64 {
        self.get_layer_rank(
            self.run
                .as_ref()
                .map_or(0, |run| run.execution.get_base_layer()),
        )
    }

    /// Returns the virtual deadline of `layer`, in microseconds. Jobs that are due together advance
    /// together, which keeps the links busy until the last of them ends. A large stage yields to
    /// smaller ones, but only to those that are due a bounded time after it.
    fn get_layer_rank(&self, layer: u32) -> u64 {
        let stage_bytes = self
            .run
            .as_ref()
            .map_or(0, |run| run.execution.get_stage_size_bytes());
        let offset_us = u64::from(layer) * self.layer_rank_us
            + (stage_bytes as u64 * self.layer_rank_us / RANK_BYTES_PER_LAYER);
        self.assignment.due_at.0.saturating_add(offset_us)
    }

    /// Returns what the peers are told about this job.
    pub fn get_progress(&self) -> Progress {
        let certified = self.commit.get_certified();
        Progress {
            attempt: self.attempt,
            has_failed: self.is_failure_reported(),
            layer: match &self.run {
                Some(run) => run.layers.get_opened_count(),
                None => certified.map_or(0, |mark| mark.layer),
            },
            certified,
            stored: self.commit.get_stored(),
            is_result_committed: self.commit.is_result_committed(),
            is_member: self.committee.is_member(),
            handoff_count: self.committee.get_own_handoff_count(),
            retained: self.commit.get_retained(),
            readiness: self.get_readiness(),
        }
    }

    /// Returns this party's view of the job.
    pub fn get_status(&self, context: &Context, shared: &Shared) -> RunStatus {
        let finished_at = self.commit.get_finished_at();
        let state = match self.outcome.get_failure() {
            Some(cause) => RunState::Failed(cause.to_owned()),
            None if finished_at.is_some() => RunState::Finished,
            None if context.responsive_peers.len() + 1 < shared.parameters.get_quorum_size() => {
                RunState::Paused
            }
            None => RunState::Running,
        };
        RunStatus {
            state,
            layer: self
                .get_front_layer(context.peers)
                .max(self.find_held_layer()),
            committed_layer: self.commit.get_committed_layer(),
            committee: self.committee.get_serving_members(),
            handoff_counts: self.committee.get_handoff_counts(),
            finished_at,
        }
    }

    /// Returns whether the job needs neither ticks nor periodic announcements.
    pub fn is_idle(&self, context: &Context) -> bool {
        if self.outcome.get_failure().is_some() {
            return !self.commit.has_pending_write();
        }
        let is_prepared = self.assignment.is_preparation() && !self.is_running();
        (is_prepared || self.commit.is_settled()) && !self.is_acquiring_snapshot(context)
    }

    /// Applies the progress of `sender`. Returns whether the sender needs this party's progress,
    /// which an idle job does not announce by itself.
    pub fn handle_progress(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        sender: PartyId,
        progress: Progress,
    ) -> bool {
        let previous = self.peers[sender.to_index()].replace(progress);
        self.reported_at[sender.to_index()] = context.now;
        self.committee
            .record_progress(context.now, sender, &progress);
        let attempt = self.get_reported_attempt(&progress);
        let previous_attempt = previous.map_or(0, |previous| self.get_reported_attempt(&previous));
        self.repeated_attempts[sender.to_index()] = attempt.min(previous_attempt);
        if attempt > self.attempt {
            self.follow_peers(context, shared);
        } else if attempt == self.attempt && previous_attempt < attempt {
            // The sender has dropped what arrived before it started this attempt.
            self.repeat_messages(context, shared, sender);
        }
        self.cancel_delivered_pieces(context, sender, previous, progress);
        if previous.is_some_and(|previous| previous.certified < progress.certified) {
            // The sender has dropped its answer, if it was still queued.
            (shared.catch_up).cancel_snapshot_request(self.assignment.plan, sender);
        }
        if previous.is_none_or(|previous| !previous.has_same_snapshots(&progress)) {
            self.mark_snapshots_changed();
            self.update_committed_layer(context, shared);
        }
        let is_settled = progress.is_result_committed
            || progress.has_failed
            || (self.assignment.is_preparation() && progress.get_result().is_some());
        let is_behind = progress.certified < self.commit.get_certified() && self.failure.is_none();
        self.is_idle(context) && (!is_settled || is_behind)
    }

    /// Applies a message about this job.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        sender: PartyId,
        attempt: u32,
        body: Body,
        payload: Bytes,
    ) {
        let outcome = match body {
            Body::Snapshot => {
                return self.verify_snapshot(
                    context,
                    shared,
                    SnapshotSource::Peer(sender),
                    payload,
                );
            }
            Body::RequestSnapshot { has_preparation } => {
                return self.serve_snapshot(sender, has_preparation);
            }
            Body::Dealt(body) => {
                return self.handle_dealt_message(context, shared, sender, body, payload);
            }
            // The engine passes it to the stock.
            Body::Stock(_) => return,
            _ if attempt != self.attempt => return,
            Body::Piece(header, kind) => {
                self.add_piece(context, shared, sender, header, kind, payload)
            }
            Body::Check(claim, vote) => self.add_vote(context, shared, sender, claim, vote),
            Body::Certificate(certificate) => return self.add_certificate(shared, certificate),
            Body::RequestPieces(layer) => return self.serve_pieces(context, shared, sender, layer),
            Body::RequestValue(layer) => return self.serve_value(context, shared, sender, layer),
            Body::RequestCertificate(layer) => {
                return self.serve_certificate(context, sender, layer);
            }
        };
        self.handle_outcome(context, shared, outcome);
    }

    /// Applies the output of a task that was started in `attempt`.
    pub fn handle_output(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        attempt: u32,
        output: JobOutput,
    ) {
        let outcome = match output {
            _ if self.outcome.get_failure().is_some() => return,
            JobOutput::Completed(mark, snapshot) => {
                return self.handle_completion(context, shared, mark, snapshot);
            }
            JobOutput::Snapshot { source, snapshot } if self.dealt.is_some() => {
                return self.handle_dealt_snapshot(context, shared, (source, attempt), snapshot);
            }
            JobOutput::Snapshot { source, snapshot } => {
                return self.handle_snapshot(context, shared, source, snapshot);
            }
            JobOutput::Release {
                request,
                attempt,
                shares,
            } => return self.handle_release(context, shared, request, attempt, shares),
            _ if attempt != self.attempt => return,
            JobOutput::Piece {
                header,
                kind,
                payload,
            } => self.add_own_piece(context, shared, header, kind, payload),
            JobOutput::Evaluation {
                execution_id,
                outcome,
            } => self.handle_evaluation(context, shared, execution_id, outcome),
            JobOutput::Vote { claim, vote } => return self.handle_own_vote(claim, vote),
        };
        self.handle_outcome(context, shared, outcome);
    }

    /// Starts everything that the last event has made possible.
    pub fn advance_state(&mut self, context: &mut Context, shared: &mut Shared) {
        if self.outcome.get_failure().is_some() {
            return;
        }
        let outcome = self
            .advance_checks(context, shared)
            .and_then(|()| self.advance_dealt(context, shared))
            .and_then(|()| self.advance_execution(context, shared));
        self.handle_outcome(context, shared, outcome);
        self.advance_outcome(context, shared);
        self.advance_commit(context, shared);
    }

    /// Runs the timers. `is_first` tells whether no running job ranks before this one.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        healthy_parties: PartySet,
        is_first: bool,
    ) {
        if self.outcome.get_failure().is_some() {
            return;
        }
        if self.assignment.is_preparation() {
            for (progress, &time) in self.peers.iter_mut().zip(&self.reported_at) {
                progress.take_if(|_| context.now - time > PREPARATION_PROGRESS_LIFETIME);
            }
        }
        self.unhealthy_peers = context.responsive_peers - healthy_parties;
        self.follow_peers(context, shared);
        self.update_committee(context, shared, healthy_parties, is_first);
        self.update_relayed_receivers(context, shared, healthy_parties);
        self.detect_slow_disk(context, shared);
        self.run_dealt_timers(context, shared, is_first);
        self.request_missing_data(context, shared, healthy_parties);
        self.advance_state(context, shared);
    }

    /// Returns whether the job has neither a result nor a failure.
    pub fn is_running(&self) -> bool {
        self.run.is_some()
    }

    /// Returns the greatest layer that this party or one of `peers` has reached in this attempt.
    fn get_front_layer(&self, peers: PartySet) -> u32 {
        let layers = self
            .iterate_peers(peers)
            .filter(|(_, progress)| progress.attempt == self.attempt);
        layers
            .map(|(_, progress)| progress.layer)
            .fold(self.get_progress().layer, u32::max)
    }

    /// Returns this party and the healthy peers, or all responsive peers if those are no quorum.
    fn get_available_parties(&self, context: &Context) -> PartySet {
        let responsive_parties = context.responsive_peers | PartySet::from_iter([context.party]);
        Some(responsive_parties - self.unhealthy_peers)
            .filter(|parties| parties.len() >= self.parameters.get_quorum_size())
            .unwrap_or(responsive_parties)
    }

    /// Returns the latest of the peers' snapshots with `predicate` that this party may wait for
    /// instead of computing.
    fn find_corroborated_mark(
        &self,
        context: &Context,
        predicate: impl Fn(&Mark) -> bool,
    ) -> Option<Mark> {
        let reports = (self.iterate_peers(context.responsive_peers))
            .filter_map(|(peer, progress)| Some((peer, progress.certified.filter(&predicate)?)));
        Corroboration::new(self.parameters)
            .with_workers(self.get_available_parties(context), PartySet::default())
            .find_greatest(reports)
    }

    fn iterate_peers(&self, peers: PartySet) -> impl Iterator<Item = (PartyId, Progress)> {
        peers
            .iter()
            .filter_map(|peer| Some((peer, self.peers[peer.to_index()]?)))
    }

    fn find_peers(&self, peers: PartySet, predicate: impl Fn(&Progress) -> bool) -> PartySet {
        self.iterate_peers(peers)
            .filter(|(_, progress)| predicate(progress))
            .map(|(peer, _)| peer)
            .collect()
    }

    fn send_body(
        &self,
        context: &mut Context,
        receivers: PartySet,
        body: Body,
        payload: Bytes,
        delivery: Delivery,
    ) {
        let message = Message::Job {
            plan: self.assignment.plan,
            attempt: self.attempt,
            body,
            payload,
        };
        context.outbox.send_message(
            receivers,
            crate::message::Message::Engine(message),
            delivery,
        );
    }

    fn send_control(&self, context: &mut Context, receivers: PartySet, body: Body) {
        self.send_body(context, receivers, body, Bytes::new(), Delivery::Control);
    }

    /// Runs a computation at the rank of the layer that the job opens next.
    fn spawn_task(&self, context: &mut Context, run: impl FnOnce() -> JobOutput + Send + 'static) {
        self.spawn_later_task(context, 0, run);
    }

    /// Runs a computation that is needed only `lead_layer_count` layers from now.
    fn spawn_later_task(
        &self,
        context: &mut Context,
        lead_layer_count: u32,
        run: impl FnOnce() -> JobOutput + Send + 'static,
    ) {
        let (plan, attempt) = (self.assignment.plan, self.attempt);
        let layer = self
            .run
            .as_ref()
            .map_or(0, |run| run.layers.get_opened_count());
        let rank = self.get_layer_rank(layer + lead_layer_count);
        context.outbox.spawn_task(rank, move || {
            action::TaskOutput::Engine(TaskOutput(Output::Job {
                plan,
                attempt,
                output: run(),
            }))
        });
    }
}
