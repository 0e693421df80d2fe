//! Passes each event of a job to the component that it concerns.

use bytes::Bytes;
use quorate_component::peers::timeouts::{PREPARATION_PROGRESS_LIFETIME, SUSPICION_DURATION};
use quorate_component::storage::{ReadResult, WriteError, WriteId};
use quorate_types::ids::{PartyId, PartySet};

use super::Job;
use super::catch_up::request_item;
use crate::engine::EngineEvent;
use crate::engine::attempt::Attempt;
use crate::engine::error::AttemptError;
use crate::engine::message::Body;
use crate::engine::mode::{ModeEvent, Transition};
use crate::engine::progress::{Progress, Readiness};
use crate::engine::resources::{CatchUpItem, JobContext};
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::{JobOutput, SnapshotSource};

impl Job {
    /// Applies the progress of `peer`. Returns whether it needs this party's progress, which an idle
    /// job does not announce by itself.
    pub(crate) fn handle_progress(
        &mut self,
        context: &mut JobContext,
        peer: PartyId,
        progress: Progress,
    ) -> bool {
        let (now, state) = (context.now, &mut self.state);
        let previous = state.reports.record_progress(now, peer, progress);
        state.committee.record_progress(now, peer, &progress);
        let attempt = state.reports.read_attempt(Some(progress));
        if attempt > state.attempt {
            self.follow_peers(context);
        } else if attempt == state.attempt
            && state.reports.read_attempt(previous) < attempt
            && let (job, Some(run), ..) = state.borrow_components(context)
        {
            // The peer has dropped what arrived before it started this attempt.
            run.repeat_messages(context, &job, peer);
        }
        let channel = self.state.get_channel();
        let has_advanced = previous.is_none_or(|previous| previous.layer < progress.layer);
        if has_advanced && progress.attempt == channel.attempt && self.state.is_running() {
            let sequences = 0..channel.get_sequence(progress.layer);
            channel.cancel_pieces(context, PartySet::from_iter([peer]), sequences);
        }
        if previous.is_some_and(|previous| previous.certified < progress.certified) {
            // The peer has dropped its answer, if it was still queued.
            let key = (channel.plan, CatchUpItem::Snapshot);
            (context.engine.catch_up)
                .cancel_requests(|&other, sources| other == key && sources.contains(peer));
        }
        if previous.is_none_or(|previous| !previous.has_same_snapshots(&progress)) {
            self.notify_mode(context, ModeEvent::PeerSnapshotsChanged);
            let (job, _, commit, committee) = self.state.borrow_components(context);
            commit.count_copies(context, &job, committee);
        }
        let state = &self.state;
        // A blocked holder may only have outdated reports of the other holders. It is not idle, so it
        // does not answer in turn.
        let needs_report = progress.readiness == Readiness::Blocked;
        let is_settled = (progress.is_result_committed && !needs_report)
            || progress.has_failed
            || (state.assignment.is_preparation() && progress.get_result().is_some());
        let is_behind = progress.certified < state.commit.get_certified() && !state.has_failed();
        self.is_idle(context) && (!is_settled || is_behind)
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut JobContext,
        sender: PartyId,
        attempt: Attempt,
        body: Body,
        payload: Bytes,
    ) {
        match body {
            Body::Snapshot => {
                self.state.is_verifying_snapshot = true;
                self.verify_snapshot(context, SnapshotSource::Peer(sender), payload)
            }
            Body::RequestSnapshot { has_preparation } => {
                self.state.commit.queue_peer(sender, has_preparation)
            }
            Body::Recovery(body) => {
                self.notify_mode(context, ModeEvent::RecoveryMessage(sender, body, payload))
            }
            _ if attempt != self.state.attempt => {}
            body => {
                if let (job, Some(run), ..) = self.state.borrow_components(context)
                    && let Err(cause) = run.handle_message(context, &job, sender, body, payload)
                {
                    self.apply_transition(context, Transition::Retry(cause));
                }
            }
        }
    }

    /// Applies the output of a task that was started in `attempt`.
    pub(crate) fn handle_output(
        &mut self,
        context: &mut JobContext,
        attempt: Attempt,
        output: JobOutput,
    ) {
        if matches!(
            output,
            JobOutput::Snapshot(SnapshotSource::Peer(_) | SnapshotSource::Spool, _)
        ) {
            self.state.is_verifying_snapshot = false;
            // The spool has no shares with which a packed preparation could be computed again.
            self.state.is_restoring_result &=
                self.state.assignment.find_packed_parameters().is_some();
        }
        match output {
            _ if self.state.outcome.get_failure().is_some() => {}
            JobOutput::Recovery(output) => {
                self.notify_mode(context, ModeEvent::RecoveryOutput(output))
            }
            JobOutput::Snapshot(source, certified) => {
                self.finish_snapshot_request(context, source, certified.as_deref());
                self.notify_mode(context, ModeEvent::Snapshot(source, attempt, certified));
            }
            JobOutput::SnapshotCheck(position, is_intact) => {
                if !is_intact && self.state.commit.get_certified() == Some(position) {
                    self.state.commit.discard_snapshot();
                    let cause = AttemptError::CorruptedSnapshot;
                    self.apply_transition(context, Transition::Retry(cause));
                }
            }
            JobOutput::Answer(peer, layer, body, payload) => {
                (self.state.get_channel()).send_catch_up(context, peer, layer, body, payload)
            }
            JobOutput::FinalSnapshot(digest, file, shares) => {
                self.state.commit.set_final_snapshot(digest, file, shares)
            }
            JobOutput::Shares(view, shares) => {
                let plan = self.state.assignment.plan;
                match shares {
                    Ok(shares) => {
                        context.push_event(EngineEvent::SharesReady { plan, view, shares })
                    }
                    Err(error) => {
                        tracing::error!(?plan, %error, "the release failed and will be repeated");
                        self.state.commit.repeat_release(context.now, view);
                    }
                }
            }
            _ if attempt != self.state.attempt => {}
            output => match self.handle_run_output(context, output) {
                Ok(()) => {}
                Err(AttemptError::WrongValue { layer })
                    if self.state.may_reopen_layer(context)
                        && let Some(run) = self.state.phase.get_run_mut() =>
                {
                    let plan = self.state.assignment.plan;
                    tracing::warn!(
                        ?plan,
                        layer,
                        "a value does not match its tag, and is opened again"
                    );
                    run.reopen_layer(context, layer);
                }
                Err(cause) => self.apply_transition(context, Transition::Retry(cause)),
            },
        }
    }

    pub(crate) fn handle_read(
        &mut self,
        context: &mut JobContext,
        slot: usize,
        result: ReadResult,
    ) {
        if self.state.commit.record_read(slot, &result) {
            let data = result.unwrap_or_default();
            self.verify_snapshot(context, SnapshotSource::Disk(slot), data);
        }
    }

    pub(crate) fn handle_written(
        &mut self,
        context: &mut JobContext,
        id: WriteId,
        outcome: &Result<(), WriteError>,
    ) {
        if self.state.outcome.is_writing(id) {
            return (self.state.outcome).handle_written(context.now, outcome.is_ok());
        }
        let (job, _, commit, committee) = self.state.borrow_components(context);
        if commit.finish_summary_write(context.now, id, outcome.is_ok()) {
            return;
        }
        if let Err(error) = outcome {
            tracing::warn!(plan = ?job.channel.plan, %error, "checkpoint not written");
        }
        if let Some(position) = commit.finish_write(context.now, outcome.is_ok()) {
            commit.set_stored(context, &job, committee, position);
        }
    }

    /// Repeats what `peer` may have lost, and prepares for what this party may have lost.
    pub(crate) fn handle_link_reset(&mut self, context: &mut JobContext, peer: PartyId) {
        if let Some(pool) = self.mode.get_pool() {
            pool.request_lost_corrections(context, peer);
        }
        if let (job, Some(run), ..) = self.state.borrow_components(context) {
            run.catch_up.record_link_reset(context.now, peer);
            run.repeat_messages(context, &job, peer);
        }
    }

    /// Sends `peer` the pieces of the unopened layers.
    pub(crate) fn handle_peer_returned(&mut self, context: &mut JobContext, peer: PartyId) {
        if let (job, Some(run), ..) = self.state.borrow_components(context) {
            (run.openings).repeat_pieces(context, &job, PartySet::from_iter([peer]));
        }
    }

    /// Runs the timers. `is_first` tells whether no running job ranks before this one.
    pub(crate) fn handle_tick(&mut self, context: &mut JobContext, is_first: bool) {
        let (now, party, state) = (context.now, context.party, &mut self.state);
        if state.outcome.get_failure().is_some() {
            return;
        }
        if state.assignment.is_preparation() {
            (state.reports).expire_reports(now, PREPARATION_PROGRESS_LIFETIME);
        }
        self.follow_peers(context);
        self.update_members(context, is_first);
        if let (job, Some(run), ..) = self.state.borrow_components(context) {
            run.openings.update_relaying(context, &job);
        }
        if self.state.commit.is_disk_slow(now) {
            (context.engine.health)
                .suspect_until(PartySet::from_iter([party]), now + SUSPICION_DURATION);
        }
        self.notify_mode(context, ModeEvent::Tick { is_first });
        let next_attempt = self.request_data(context);
        self.follow_attempt(context, next_attempt);
        self.advance_state(context);
    }

    /// Updates the committee, and sends its new members what they have missed.
    pub(crate) fn update_members(&mut self, context: &mut JobContext, is_first: bool) {
        let target = self.mode.find_target(context, &self.state);
        if target.is_none_or(|target| !target.is_result)
            && !self.state.is_restoring_result
            && let (job, Some(run), _, committee) = self.state.borrow_components(context)
        {
            let layers = run.openings.get_layers();
            let change = committee.update_members(context, &job, layers, is_first);
            if change.is_takeover {
                run.catch_up.expect_gap(context.now);
            }
            if !change.new_receivers.is_empty()
                && let (job, Some(run), ..) = self.state.borrow_components(context)
            {
                (run.openings).repeat_pieces(context, &job, change.new_receivers);
            }
        }
    }

    /// Starts everything that the last event has made possible.
    pub(crate) fn advance_state(&mut self, context: &mut JobContext) {
        if self.state.outcome.get_failure().is_none() {
            self.advance_components(context);
        }
        let (now, plan) = (context.get_wall_time(), self.state.assignment.plan);
        (context.engine.traces).record_state(now, plan, self.observe_state());
    }

    fn advance_components(&mut self, context: &mut JobContext) {
        if let Err(cause) = self.advance_attempt(context) {
            self.apply_transition(context, Transition::Retry(cause));
        }
        self.advance_outcome(context);
        // A result that another one replaces would be read without end, since it does not enter the memory.
        let is_read_needed = self.state.commit.is_requested()
            && !(context.parameters.is_dealt && self.is_superseded(context));
        let (job, _, commit, committee) = self.state.borrow_components(context);
        commit.advance_state(context, &job, committee, is_read_needed);
    }

    fn advance_attempt(&mut self, context: &mut JobContext) -> Result<(), AttemptError> {
        if let (job, Some(run), ..) = self.state.borrow_components(context) {
            run.certifier.advance_state(context, &job)?;
        }
        if let Some(transition) = self.mode.poll_transition(context, &mut self.state) {
            self.apply_transition(context, transition);
        }
        self.mode.supply_masks(context, &mut self.state)?;
        self.apply_grant(context);
        if self.state.committee.is_member()
            && context.now >= self.state.paused_until
            && self.mode.may_execute(context, &self.state)
            && let (job, Some(run), ..) = self.state.borrow_components(context)
        {
            run.advance_execution(context, &job)?;
        }
        Ok(())
    }

    fn handle_run_output(
        &mut self,
        context: &mut JobContext,
        output: JobOutput,
    ) -> Result<(), AttemptError> {
        let (job, Some(run), ..) = self.state.borrow_components(context) else {
            return Ok(());
        };
        match output {
            JobOutput::Piece(piece) => run.openings.add_own_piece(context, &job, piece)?,
            JobOutput::Vote(layer, vote) => run.certifier.set_own_vote(layer, vote),
            JobOutput::Evaluation(id, output) => {
                // The check ranks with the next stage, so it takes a new view.
                if let Some(stage) = run.executor.handle_output(context, id, output)?
                    && let (job, Some(run), ..) = self.state.borrow_components(context)
                {
                    run.certifier.start_check(context, &job, stage);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Follows the peers to a later attempt, if their reports justify it.
    fn follow_peers(&mut self, context: &mut JobContext) {
        let attempt = (self.state.reports).find_corroborated_attempt(context, self.get_progress());
        self.follow_attempt(context, Some(attempt));
    }

    /// Requests what this party lacks. Returns a peer's later attempt if this one has stalled.
    fn request_data(&mut self, context: &mut JobContext) -> Option<Attempt> {
        let is_member = self.state.committee.is_member();
        let is_standby = !is_member && context.peer_view.standbys.contains(context.party);
        if self.state.commit.is_reading() || is_standby {
            return None;
        }
        let sources = self.mode.find_snapshot_sources(context, &self.state);
        // The values after the snapshot are fetched at the same time.
        let first_layer = match self.mode.find_target(context, &self.state) {
            Some(target) if target.is_result => u32::MAX,
            target => target.map_or(0, |target| target.layer),
        };
        let is_verifying = self.state.is_verifying_snapshot;
        let (job, run, ..) = self.state.borrow_components(context);
        if sources.is_empty() {
            let key = (job.channel.plan, CatchUpItem::Snapshot);
            (context.engine.catch_up).cancel_requests(|&other, _| other == key);
        } else if !is_verifying {
            let has_preparation =
                (run.iter()).any(|run| run.source.get_omittable_state().is_some());
            let body = Body::RequestSnapshot { has_preparation };
            request_item(context, &job, body, None, sources);
        }
        let run = run.filter(|_| is_member && !self.mode.lacks_base())?;
        let excluded_peers = run.catch_up.get_excluded_parties(context) & context.peers;
        run.openings.discard_shares(excluded_peers);
        let stage = (run.openings.get_layers(), &run.executor);
        let (catch_up, pending_layer) = (&mut run.catch_up, run.certifier.get_pending_layer());
        (catch_up.request_layers(context, &job, stage, first_layer))
            .or_else(|| catch_up.request_certificate(context, &job, pending_layer))
    }

    /// Verifies `data` from the spool, and takes it as the result of this preparation.
    pub(crate) fn restore_result(&mut self, context: &mut JobContext, data: Bytes) {
        (
            self.state.is_restoring_result,
            self.state.is_verifying_snapshot,
        ) = (true, true);
        self.verify_snapshot(context, SnapshotSource::Spool, data);
    }

    /// Decodes and verifies a snapshot from a peer or from the disk.
    fn verify_snapshot(&self, context: &mut JobContext, source: SnapshotSource, data: Bytes) {
        let (assignment, roster) = (self.state.assignment.clone(), context.engine.roster.clone());
        let run = self.state.phase.get_run();
        let prepared = run.and_then(|run| run.source.get_omittable_state().cloned());
        self.state.get_channel().spawn_task(context, move || {
            let is_stored = matches!(source, SnapshotSource::Disk(_));
            let certified = CertifiedSnapshot::decode_verified(
                &data,
                &assignment,
                &roster,
                prepared.as_ref(),
                is_stored,
            );
            JobOutput::Snapshot(source, certified.map(Box::new))
        });
    }

    fn finish_snapshot_request(
        &mut self,
        context: &mut JobContext,
        source: SnapshotSource,
        certified: Option<&CertifiedSnapshot>,
    ) {
        let (now, plan) = (context.now, self.state.assignment.plan);
        match source {
            // An invalid copy leaves the request to time out, which selects another source.
            SnapshotSource::Peer(peer) if certified.is_some() => {
                (context.engine.catch_up).finish_request(now, &(plan, CatchUpItem::Snapshot), peer);
            }
            SnapshotSource::Disk(slot) => {
                let (is_running, commit) = (self.state.is_running(), &mut self.state.commit);
                let content = commit.finish_read(context, plan, (slot, certified), is_running);
                if content.is_result_lost {
                    self.start_from_inputs(context, self.state.attempt);
                }
                self.follow_attempt(context, content.latest_attempt);
            }
            _ => {}
        }
    }
}
