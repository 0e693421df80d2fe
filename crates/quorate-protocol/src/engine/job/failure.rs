//! Connects a job to the agreement on its outcome.

use super::Job;
use super::attempts::MAX_ATTEMPT_COUNT;
use crate::context::Context;
use crate::engine::EngineEvent;
use crate::engine::error::AttemptError;
use crate::engine::outcome::Outcome;
use crate::engine::shared::Shared;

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
