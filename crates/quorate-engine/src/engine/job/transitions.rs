//! The changes of a job's attempt and phase.

use quorate_circuit::stage::InputId;
use quorate_component::peers::timeouts::RETRANSMISSION_TIMEOUTS;
use quorate_types::ids::BankSet;

use super::executor::Executor;
use super::run::Run;
use super::state::RunPhase;
use super::{Job, Summary};
use crate::decided_plan::DecidedPlan;
use crate::engine::EngineEvent;
use crate::engine::attempt::{Attempt, MAX_RETRY_COUNT};
use crate::engine::error::AttemptError;
use crate::engine::mode::{ModeEvent, Transition};
use crate::engine::outcome::Outcome;
use crate::engine::progress::Progress;
use crate::engine::resources::JobContext;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::{JobOutput, SnapshotSource};

impl Job {
    /// Restores a job whose result was committed before the party started.
    pub(crate) fn restore_summary(&mut self, summary: &Summary) {
        let state = &mut self.state;
        (state.phase, state.attempt) = (RunPhase::Finished, summary.position.attempt);
        state.commit.restore_summary(summary);
        (state.committee).restore_history(summary.committee, &summary.handoff_counts);
    }

    /// Releases the job's share of the queues and budgets.
    pub(crate) fn cancel_traffic(&self, context: &mut JobContext) {
        let (plan, peers) = (self.state.assignment.plan, context.peers);
        context.engine.link_load.set_layer(plan, None);
        (self.state.get_channel()).cancel_pieces(context, peers, 0..u64::MAX);
        (context.engine.catch_up).cancel_requests(|key, _| key.0 == plan);
    }

    /// Passes `event` to the mode, and applies the transition that it asks for.
    pub(crate) fn notify_mode(&mut self, context: &mut JobContext, event: ModeEvent) {
        if let Some(transition) = self.mode.handle_event(context, &mut self.state, event) {
            self.apply_transition(context, transition);
        }
    }

    pub(crate) fn apply_transition(&mut self, context: &mut JobContext, transition: Transition) {
        match transition {
            Transition::Adopt(source, snapshot) => self.adopt_snapshot(context, source, *snapshot),

            Transition::Follow(attempt) if attempt <= self.state.attempt => {}
            Transition::Follow(attempt) => {
                let cause = (self.state.own_fault.clone()).unwrap_or(AttemptError::StoppedByPeer);
                self.start_attempt(context, attempt, cause)
            }
            Transition::Restart(attempt) => {
                if !self.state.is_running() {
                    (self.state.commit).start_recomputation(context, self.state.assignment.plan);
                    self.start_from_inputs(context, self.state.attempt);
                }
                self.start_attempt(context, attempt, AttemptError::RandomnessLost);
            }
            Transition::Retry(cause) if self.state.may_repeat_attempt(context, &cause) => {
                self.repeat_attempt(context, &cause)
            }
            Transition::Retry(cause) => {
                let attempt = self.state.numbering.get_next_retry(self.state.attempt);
                self.start_attempt(context, attempt, cause);
            }
        }
    }

    /// Fails if the job waits for an input of `banks`, and can get no later snapshot from its peers.
    pub(crate) fn handle_lost_inputs(&mut self, context: &mut JobContext, banks: BankSet) {
        let (reports, certified) = (&self.state.reports, self.state.commit.get_certified());
        let is_ahead = |peer: &Progress| peer.certified > certified || peer.may_have_result();
        let non_holders = reports.find_peers(context.peers, |peer| {
            !is_ahead(peer) && peer.stored <= certified
        });
        let own_count = usize::from(self.get_progress().may_have_result());
        // A dealt snapshot needs the shares of t+1 holders.
        let is_unrecoverable = reports.find_peers(context.peers, is_ahead).len() + own_count == 0
            || (context.parameters.is_dealt
                && (context.peers - non_holders).len() + own_count <= context.parameters.threshold);
        let is_lost = |input: &InputId| {
            (banks.iter()).any(|bank| *input == InputId::from_bank(bank.to_index(), input.part))
        };
        // The holders of a committed result and the parties that have failed the last attempt evaluate no further
        // layer. If the others are no quorum, they reach no input. A snapshot may be past it, and waits for absent peers.
        let failed_peers = reports.find_peers(context.peers, |peer| reports.is_exhausted(peer));
        let committed_peers = reports.find_peers(context.peers, |peer| peer.is_result_committed);
        let candidates = match failed_peers.is_empty() || certified.is_some() {
            true => context.peers,
            false => context.responsive_peers,
        };
        let workers = candidates - committed_peers - failed_peers;
        let is_stranded =
            !banks.is_empty() && workers.len() + 1 < context.parameters.get_quorum_size();
        if let Some(run) = self.state.phase.get_run()
            && (is_stranded
                || (run.executor.is_loading()
                    && (run.executor.get_stage())
                        .is_some_and(|stage| stage.get_inputs().iter().any(is_lost))))
            && reports.iter_progress(context.peers).count() + 1
                >= context.parameters.get_quorum_size()
            && is_unrecoverable
        {
            let end = self.state.numbering.get_end();
            self.start_attempt(context, end, AttemptError::InputLost);
        }
    }

    /// Applies the decision of the job's outcome register.
    pub(crate) fn apply_outcome(&mut self, context: &mut JobContext, outcome: Outcome) {
        if matches!(outcome, Outcome::Failed(_)) {
            self.cancel_traffic(context);
            if !self.state.has_failed() {
                self.set_phase(context, RunPhase::Failed(AttemptError::StoppedByPeer));
            }
            self.state.commit.discard_snapshot();
            if let Some(pool) = self.mode.get_pool_mut() {
                pool.clear(context);
            }
            let plan = self.state.assignment.plan;
            context.push_event(EngineEvent::Ended { plan });
        }
        self.state.outcome.set_decision(outcome);
    }

    /// Gives up a dealt result once all but t parties have failed, since t shares restore nothing. With fewer
    /// than 3t+1 parties, the failure needs this party's report.
    fn abandon_unrecoverable_result(&mut self, context: &mut JobContext) {
        let (state, parameters) = (&self.state, context.parameters);
        if !parameters.is_dealt || !matches!(state.phase, RunPhase::Finished) {
            return;
        }
        let has_failed =
            |peer: &Progress| state.reports.is_exhausted(peer) && !peer.may_have_result();
        let failed_count = state.reports.find_peers(context.peers, has_failed).len();
        if parameters.party_count - failed_count <= parameters.threshold {
            self.state.attempt = state.attempt.max(state.numbering.get_last_retry());
            self.state.commit.revoke_result();
            self.set_phase(context, RunPhase::Failed(AttemptError::StoppedByPeer));
        }
    }

    /// Abandons the job after its last attempt, and proposes the outcome of an abandoned job.
    pub(super) fn advance_outcome(&mut self, context: &mut JobContext) {
        self.abandon_unrecoverable_result(context);
        let (now, plan, state) = (context.now, self.state.assignment.plan, &mut self.state);
        if state.assignment.is_preparation() || !state.assignment.is_decided() {
            return;
        }
        let outcome = if let RunPhase::Failed(cause) = &state.phase {
            state.outcome.abandon_job();
            let reports = &state.reports;
            let failed_peers = reports.find_peers(context.peers, |peer| reports.is_exhausted(peer));
            let message = format!("{MAX_RETRY_COUNT} attempts failed; the last because {cause}");
            (failed_peers.len() + 1 >= context.parameters.get_quorum_size()
                && (*cause != AttemptError::StoppedByPeer || state.outcome.poll_cause_timeout(now)))
            .then_some(Outcome::Failed(message))
        } else {
            let result = state.commit.get_certified().filter(|own| own.is_result);
            // The shares of t holders restore no dealt result, and the decision would prevent the failure.
            let holders =
                (state.reports).find_peers(context.peers, |peer| peer.get_result().is_some());
            let is_restorable =
                !context.parameters.is_dealt || holders.len() >= context.parameters.threshold;
            (result.is_some() && is_restorable).then_some(Outcome::Finished)
        };
        state.outcome.write_record(now, context.get_outbox(), plan);
        if let Some(outcome) = outcome.filter(|_| state.outcome.poll_proposal(now)) {
            context.push_event(EngineEvent::OutcomeProposal { plan, outcome });
        }
    }

    /// Follows the granted preparation to its attempt, and starts that attempt from it.
    pub(super) fn apply_grant(&mut self, context: &mut JobContext) {
        let granted =
            self.state
                .grant
                .as_ref()
                .map(|grant| match self.state.assignment.is_preparation() {
                    true => (Attempt::default(), grant.preparation.id),
                    false => (Attempt(grant.preparation.attempt), grant.preparation.id),
                });
        self.follow_attempt(context, granted.map(|(attempt, _)| attempt));
        let state = &mut self.state;
        let is_unstarted = state.lacks_dealers() && !self.mode.lacks_base();
        let Some(run) = state.phase.get_run_mut() else {
            state.grant = None;
            return;
        };
        if let Some((attempt, id)) = granted.filter(|_| is_unstarted)
            && attempt == state.attempt
        {
            let base = run.executor.get_base().with_preparation(id);
            match state
                .assignment
                .get_program_context(&base)
                .find_packed_parameters()
            {
                // The first stage may be built already, for unpacked bundles.
                Some(_) => run.executor = Executor::new(context, base.into()),
                None => run.executor.set_base(base),
            }
        }
        let base = run.executor.get_base();
        (run.source).update_base(&state.assignment, base, granted.is_some());
    }

    /// Moves to `attempt` if it is later. The report of one peer does not justify this call.
    pub(super) fn follow_attempt(&mut self, context: &mut JobContext, attempt: Option<Attempt>) {
        self.apply_transition(context, Transition::Follow(attempt.unwrap_or_default()));
    }

    /// Starts `attempt` from the inputs. Its mode may then continue from a snapshot, or decide a base.
    pub(super) fn start_from_inputs(&mut self, context: &mut JobContext, attempt: Attempt) {
        let run = Run::from_inputs(context, &self.state.assignment, attempt);
        self.state.attempt = attempt;
        self.set_phase(context, RunPhase::Running(run));
    }

    fn set_phase(&mut self, context: &mut JobContext, phase: RunPhase) {
        self.state.phase = phase;
        self.notify_mode(context, ModeEvent::RunChanged);
    }

    fn start_attempt(&mut self, context: &mut JobContext, attempt: Attempt, cause: AttemptError) {
        let (plan, numbering) = (self.state.assignment.plan, self.state.numbering);
        if !self.state.is_running() {
            return;
        }
        if numbering.is_same_retry(attempt, self.state.attempt) {
            tracing::info!(?plan, attempt = attempt.0, "epoch started");
            self.notify_mode(context, ModeEvent::EpochEnding);
        } else {
            tracing::warn!(?plan, attempt = self.state.attempt.0, %cause, "attempt stopped");
            context.engine.statistics.stopped_attempt_count += 1;
            if !self.state.has_resumable_cache(attempt) {
                self.state.commit.discard_snapshot();
            }
        }
        self.cancel_traffic(context);
        if attempt < numbering.get_end() {
            let is_retry = !numbering.is_same_retry(attempt, self.state.attempt);
            self.start_from_inputs(context, attempt);
            if is_retry {
                self.check_cached_snapshot(context);
            }
        } else {
            self.state.attempt = self.state.attempt.max(numbering.get_last_retry());
            self.set_phase(context, RunPhase::Failed(cause));
        }
    }

    /// Evaluates the current attempt again from its latest snapshot, after a delay. Like a restart of the
    /// party, this opens the same values under the same masks.
    fn repeat_attempt(&mut self, context: &mut JobContext, cause: &AttemptError) {
        let (plan, attempt) = (self.state.assignment.plan, self.state.attempt);
        // A failed check may pass with an absent party in place of a faulty one, so it counts once no party is absent.
        if cause.is_own_fault() || context.responsive_peers == context.peers {
            self.state.own_fault = Some(cause.clone());
        }
        if context.now >= self.state.paused_until {
            let delay = (self.state.repetition_backoff).record_failure(RETRANSMISSION_TIMEOUTS);
            self.state.paused_until = context.now + delay;
            tracing::warn!(?plan, %cause, ?delay, "the last attempt is repeated");
            context.engine.statistics.stopped_attempt_count += 1;
        }
        self.cancel_traffic(context);
        self.start_from_inputs(context, attempt);
        let cache = self.state.commit.get_cache();
        if let Some(certified) = cache.filter(|cache| cache.snapshot.position.attempt == attempt) {
            let certified = CertifiedSnapshot::clone(certified);
            self.adopt_snapshot(context, SnapshotSource::OwnExecution, certified);
        }
        self.check_cached_snapshot(context);
    }

    /// Verifies the snapshot in memory again, because it may be the corrupted data.
    fn check_cached_snapshot(&self, context: &mut JobContext) {
        let Some(certified) = self.state.commit.get_cache().cloned() else {
            return;
        };
        let (assignment, roster) = (self.state.assignment.clone(), context.engine.roster.clone());
        self.state.get_channel().spawn_task(context, move || {
            let public = certified.encode_for_peer(false);
            let data = (assignment.randomness).append_masks(public, &certified.snapshot);
            let copy = CertifiedSnapshot::decode_verified(&data, &assignment, &roster, None, true);
            JobOutput::SnapshotCheck(certified.snapshot.position, copy.is_some())
        });
    }

    fn adopt_snapshot(
        &mut self,
        context: &mut JobContext,
        source: SnapshotSource,
        certified: CertifiedSnapshot,
    ) {
        let (plan, position) = (self.state.assignment.plan, certified.snapshot.position);
        // The job has passed the stage in which this party was contradicted.
        if Some(position) > self.state.commit.get_certified() {
            self.state.own_fault = None;
        }
        // The votes of the certificate could be sent only with a decided plan.
        self.state.assignment.decided_plan = Some(DecidedPlan::from_decided_digest(plan));
        (self.state.get_channel()).cancel_catch_up(context, position.layer);
        let has_other_masks =
            context.engine.mode.keeps_masks && position.attempt != self.state.get_mask_attempt();
        if position.is_result || position.attempt > self.state.attempt || has_other_masks {
            let phase = self.build_phase(context, source, &certified);
            self.cancel_traffic(context);
            if position.is_result || position.attempt > self.state.attempt {
                self.state.attempt = position.attempt;
            }
            self.set_phase(context, phase);
        }
        let is_from_peer = matches!(source, SnapshotSource::Peer(_));
        let (job, run, commit, committee) = self.state.borrow_components(context);
        if run.is_some_and(|run| run.skip_to_snapshot(context, &job, &certified)) && is_from_peer {
            tracing::info!(?plan, layer = position.layer, "took over from a checkpoint");
            committee.count_handoff(context, &job);
        }
        // A quorum already serves a committed result, so a fetched copy leaves memory once it is stored.
        let is_spare_copy = is_from_peer
            && (job.reports.iter_progress(context.peers)).any(|(_, peer)| peer.is_result_committed);
        let is_only_verified = commit.is_result_committed() && !commit.is_requested();
        let is_used = !is_spare_copy && !is_only_verified;
        commit.set_cache(certified, is_used.then_some(context.now));
        if matches!(source, SnapshotSource::Disk(_))
            && !commit.has_pending_write()
            && commit.get_stored() < Some(position)
        {
            commit.set_stored(context, &job, committee, position);
        }
        self.notify_mode(context, ModeEvent::Adopted(position));
    }

    /// Returns the phase that follows `certified`.
    fn build_phase(
        &mut self,
        context: &mut JobContext,
        source: SnapshotSource,
        certified: &CertifiedSnapshot,
    ) -> RunPhase {
        let (state, snapshot) = (&mut self.state, certified.snapshot.clone());
        if !snapshot.position.is_result {
            return RunPhase::Running(Run::new(context, &state.assignment, snapshot));
        }
        (state.committee).add_final_voters(certified.certificate.votes.keys().copied().collect());
        if !state.assignment.is_preparation() {
            return RunPhase::Finished;
        }
        match source {
            SnapshotSource::Spool => context.engine.statistics.loaded_preparation_count += 1,
            _ => tracing::info!(plan = ?state.assignment.plan, "the preparation is complete"),
        }
        context.engine.statistics.prepared_job_count += 1;
        let randomness = (state.phase.get_run()).and_then(|run| run.source.get_randomness());
        let masks = randomness.map(|randomness| randomness.take_prepared_masks());
        let memory = &mut context.engine.memory;
        RunPhase::Prepared(masks.and_then(|masks| memory.admit_prepared_masks(masks)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quorate_component::peers::timeouts::FAILURE_CAUSE_TIMEOUT;
    use quorate_types::ids::PartyId;

    use super::*;
    use crate::engine::outcome::OutcomeAgreement;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;

    #[test]
    fn a_party_that_knows_the_cause_of_a_failure_proposes_it_before_those_that_follow() {
        for (cause, expected) in [
            (
                AttemptError::from_evaluation("an input is absent"),
                [true, true],
            ),
            (AttemptError::StoppedByPeer, [false, true]),
        ] {
            run_test(Mode::Dealt, |job, context| {
                let numbering = job.state.numbering;
                job.start_attempt(context, numbering.get_end(), cause);
                job.state.outcome = OutcomeAgreement::from_record();
                let progress = Progress {
                    attempt: numbering.get_last_retry(),
                    has_failed: true,
                    ..Progress::default()
                };
                for peer in context.peers.iter() {
                    (job.state.reports).record_progress(context.now, peer, progress);
                }
                let proposals = [Duration::ZERO, FAILURE_CAUSE_TIMEOUT].map(|delay| {
                    context.now = context.now + delay;
                    job.advance_outcome(context);
                    (context.engine.events.drain(..))
                        .any(|event| matches!(event, EngineEvent::OutcomeProposal { .. }))
                });
                assert_eq!(proposals, expected);
            });
        }
    }

    #[test]
    fn own_error_in_the_last_attempt_becomes_the_failure_cause_only_after_t_plus_1_reports() {
        let causes = [
            AttemptError::from_evaluation("a revealed value is inconsistent"),
            AttemptError::TranscriptMismatch { layer: 4 },
        ];
        for mode in [Mode::Prss, Mode::Dealt] {
            for cause in &causes {
                run_test(mode, |job, context| {
                    context.responsive_peers = context.peers.without_party(PartyId(3));
                    for _ in 0..8 {
                        job.apply_transition(context, Transition::Retry(cause.clone()));
                    }
                    let progress = job.get_progress();
                    for peer in context.peers.iter().take(context.parameters.threshold + 1) {
                        assert!(job.state.is_running(), "cause={cause:?}");
                        job.handle_progress(context, peer, progress);
                        job.handle_tick(context, true);
                    }
                    assert!(
                        matches!(&job.state.phase, RunPhase::Failed(actual) if actual == cause),
                        "cause={cause:?}"
                    );
                });
            }
        }
    }
}
