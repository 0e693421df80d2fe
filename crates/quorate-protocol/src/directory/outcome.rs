//! Connects the engine's agreement on failures to a register of each job.

use super::Directory;
use super::job_id::FIRST_ENGINE_INDEX;
use super::job_id::JobRegisters;
use crate::engine::Outcome;
use crate::ids::{Digest, encode_value};
use crate::register::RegisterKey;

/// The index of the outcome register. Dealing leaves it free, because attempt 0 has no base.
pub(super) const OUTCOME_INDEX: u32 = FIRST_ENGINE_INDEX;

impl Directory {
    /// Proposes the `outcome` of `plan`. A failure takes effect once t+1 parties propose it.
    pub(super) fn propose_outcome(&mut self, plan: Digest, outcome: &Outcome) {
        let Some(id) = self.started_plans.get(&plan) else {
            return;
        };
        let key = RegisterKey::new(&id.to_group(), OUTCOME_INDEX);
        let value = match (outcome, self.describe_lost_inputs(id)) {
            (Outcome::Failed(_), Some(cause)) => encode_value(&Outcome::Failed(cause)).into(),
            _ => encode_value(outcome).into(),
        };
        let result = match outcome {
            Outcome::Finished => self.registers.propose_value(key, value),
            Outcome::Failed(_) => self.registers.propose_default(key, value),
        };
        if let Err(error) = result {
            tracing::warn!(job = %id, %error, "the proposal of the outcome will be repeated");
        }
    }
}
