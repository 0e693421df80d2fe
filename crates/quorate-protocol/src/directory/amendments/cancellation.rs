//! Cancels an occurrence that is not in memory yet, and whose chain may not have ended.
//!
//! The closing register decides it. The chain stays open until those before it have ended, so earlier
//! occurrences remain amendable. An amendment in it passes to the successor like any other.

use quorate_api::job_id::JobId;
use quorate_api::plan::Closing;
use quorate_api::specification::JobInstance;
use quorate_types::ids::encode_value;

use crate::directory::{Directory, JobRegister, JobRegisters, ProposalKind};

impl Directory {
    /// Returns the probable or decided closing in the register of `id`, and whether it is decided.
    pub(super) fn find_closing_vote(&self, id: &JobId) -> Option<(Closing, bool)> {
        let key = id.to_register_key(JobRegister::Closing);
        let decision = self.registers.get_decision(&key);
        let value = decision.or(self.registers.get_probable(&key))?;
        Some((postcard::from_bytes(value).ok()?, decision.is_some()))
    }

    /// Returns whether the register of the job `id`, or that of its set, has decided a cancellation.
    pub(crate) fn is_cancelled(&self, id: &JobId) -> bool {
        let vote = self.find_closing_vote(&id.with_report(None));
        matches!(vote, Some((Closing::Cancelled { .. }, true)))
    }

    /// Proposes to cancel the occurrence `id`, unless its closing has a proposal.
    pub(crate) fn propose_early_cancellation(&mut self, id: &JobId, ends_series: bool) {
        let key = id.to_register_key(JobRegister::Closing);
        if self.find_closing_vote(id).is_none() && !self.registers.is_pending(&key) {
            // The suffix says that the chain must be read.
            let value = encode_value(&(Closing::Cancelled { ends_series }, 1u8));
            if let Err(error) = self.registers.propose_value(key, value.into()) {
                tracing::warn!(job = %id, %error, "a cancellation was refused");
            }
        }
    }

    /// Proposes to end the chain of `instance` if that is cancelled, and returns whether it is.
    /// All earlier chains must have ended.
    pub(crate) fn end_cancelled_chain(&mut self, instance: &JobInstance) -> bool {
        let is_cancelled = self.is_cancelled(&instance.get_id());
        if is_cancelled {
            (self.chain_ends).propose_end(&mut self.registers, instance, ProposalKind::Requested);
        }
        is_cancelled
    }
}
