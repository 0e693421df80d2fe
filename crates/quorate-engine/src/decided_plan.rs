//! The registers that a job's plan is a function of, and the proof that they have decided it.

mod slot;

use std::sync::Arc;

use quorate_api::plan::{Closing, Plan};
use quorate_api::specification::JobInstance;
use quorate_types::ids::{BankId, BankSet, PlanDigest};
use quorate_types::roster::Roster;

pub use self::slot::{Candidate, Certainty, ProposalState, Slot};

/// Names a plan whose closing and slots are all decided. No other plan of its job can be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecidedPlan(PlanDigest);

impl DecidedPlan {
    /// Takes the digest of a plan that has a certificate, whose votes each needed the decision, or
    /// that of a preparation whose claim is decided.
    pub(crate) fn from_decided_digest(digest: PlanDigest) -> Self {
        Self(digest)
    }

    /// Returns a value for a test that has no registers.
    #[cfg(test)]
    pub(crate) fn from_test_digest(digest: PlanDigest) -> Self {
        Self(digest)
    }

    /// Returns the digest of the plan.
    pub fn get_digest(&self) -> PlanDigest {
        self.0
    }
}

/// A probable or decided plan.
#[derive(Clone)]
pub struct HashedPlan {
    /// The digest of `value`, or that of one of its reports.
    pub digest: PlanDigest,
    /// The plan.
    pub value: Arc<Plan>,
    /// Present once all its registers are decided.
    pub decision: Option<DecidedPlan>,
}

impl HashedPlan {
    /// Returns the plan of the report with `index`, from that of its set.
    pub fn derive_report(&self, index: Option<u8>) -> Self {
        let digest = self.digest.derive_report(index);
        Self {
            digest,
            value: self.value.clone(),
            decision: self.decision.map(|_| DecidedPlan(digest)),
        }
    }

    /// Returns the plan if `closing` and every slot end with a value of this `certainty`, and `roster` has
    /// the version that `closing` names. The plan omits the inputs of the banks that this version has removed.
    pub fn from_registers(
        roster: &Roster,
        job: &JobInstance,
        closing: &Candidate<Closing>,
        slots: &[Slot],
        certainty: Certainty,
    ) -> Option<Self> {
        let is_decided = certainty == Certainty::Decided;
        let ends = slots.iter().map(|slot| slot.find_end(certainty));
        if closing.certainty < certainty || !ends.clone().all(|end| end.is_closed) {
            return None;
        }
        let roster = closing.value.find_roster(roster)?;
        let excluded_banks = BankSet::from_indices((0..slots.len()).filter(|&bank| {
            slots[bank].is_excluded(certainty) || roster.is_bank_removed(BankId::from_index(bank))
        }));
        let inputs = (ends.zip((0..).map(BankId))).map(|(end, bank)| {
            end.record
                .filter(|_| !excluded_banks.contains(bank))
                .cloned()
        });
        let value = Arc::new(Plan {
            job: job.clone(),
            closing: closing.value,
            inputs: inputs.collect(),
            excluded_banks,
        });
        let digest = value.compute_digest();
        Some(Self {
            digest,
            value,
            decision: is_decided.then_some(DecidedPlan(digest)),
        })
    }
}
