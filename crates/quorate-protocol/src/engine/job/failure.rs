//! Connects a job to the agreement on its outcome.

use quorate_circuit::stage::InputId;

use super::Job;
use super::attempts::MAX_ATTEMPT_COUNT;
use crate::context::Context;
use crate::engine::error::AttemptError;
use crate::engine::outcome::Outcome;
use crate::engine::shared::Shared;
use crate::engine::{Engine, EngineEvent};
use crate::ids::{Digest, PartySet};

impl Engine {
    /// Abandons `plan` if it cannot go on without the inputs of `banks`, which no party can restore.
    pub fn handle_lost_inputs(&mut self, context: &mut Context, plan: Digest, banks: PartySet) {
        self.update_job(context, plan, |job, context, shared| {
            if job.depends_on_inputs(context, banks) {
                let end_attempt = job.get_max_attempt_count() * job.get_attempts_per_retry();
                job.start_attempt(context, shared, end_attempt, AttemptError::InputLost);
            }
        });
    }

    /// Returns whether peers may have a result of `plan`, which has not ended at this party.
    pub fn may_lack_result(&self, context: &Context, plan: Digest) -> bool {
        self.jobs.get(&plan).is_none_or(|job| {
            job.find_peers(context.peers, |_| true).len() <= job.parameters.threshold
                || !job
                    .find_peers(context.peers, |peer| peer.get_result().is_some())
                    .is_empty()
        })
    }
}

impl Job {
    /// Applies the decision of the job's outcome register.
    pub fn apply_outcome(&mut self, context: &mut Context, shared: &mut Shared, outcome: Outcome) {
        if matches!(outcome, Outcome::Failed(_)) {
            self.stop_run(context, shared);
            self.commit.discard_checkpoint();
            if let Some(stock) = self.get_stock_mut() {
                stock.clear(context);
            }
            self.failure.get_or_insert(AttemptError::StoppedByPeer);
            let plan = self.assignment.plan;
            shared.events.push_back(EngineEvent::Ended { plan });
        }
        self.outcome.set_decision(outcome);
    }

    /// Returns whether the job waits for an input of `banks`, and no peer has a later snapshot.
    fn depends_on_inputs(&self, context: &Context, banks: PartySet) -> bool {
        let Some(run) = &self.run else {
            return false;
        };
        let certified = self.commit.get_certified();
        let is_lost = |input: &InputId| {
            (banks.iter()).any(|bank| *input == InputId::from_bank(bank.to_index(), input.part))
        };
        let stage = run
            .execution
            .get_stage()
            .filter(|_| run.execution.is_loading());
        stage.is_some_and(|stage| stage.get_inputs().iter().any(is_lost))
            && self.find_peers(context.peers, |_| true).len() + 1
                >= self.parameters.get_quorum_size()
            && self
                .find_peers(context.peers, |peer| peer.certified > certified)
                .is_empty()
    }

    /// Returns whether peers are told that this party's last attempt has failed.
    pub(super) fn is_failure_reported(&self) -> bool {
        self.failure.is_some()
            && (self.assignment.is_preparation() || self.outcome.may_report_failure())
    }

    /// Abandons the job after its last attempt, and proposes the outcome of an abandoned job.
    pub(super) fn advance_outcome(&mut self, context: &mut Context, shared: &mut Shared) {
        let plan = self.assignment.plan;
        if self.assignment.is_preparation() || !self.assignment.is_final {
            return;
        }
        let outcome = if let Some(cause) = &self.failure {
            self.outcome.abandon_job();
            let failed_peers = self.find_peers(context.peers, |peer| self.is_exhausted(peer));
            (failed_peers.len() + 1 >= shared.parameters.get_quorum_size()).then(|| {
                Outcome::Failed(format!(
                    "{MAX_ATTEMPT_COUNT} attempts failed; the last because {cause}"
                ))
            })
        } else {
            let result = self.commit.get_certified().filter(|mark| mark.is_result);
            result.map(|_| Outcome::Finished)
        };
        self.outcome.write_record(context.now, context.outbox, plan);
        if let Some(outcome) = outcome.filter(|_| self.outcome.poll_proposal(context.now)) {
            (shared.events).push_back(EngineEvent::OutcomeProposal { plan, outcome });
        }
    }
}
