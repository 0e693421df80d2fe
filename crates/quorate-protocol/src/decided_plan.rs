//! The proof that the registers of a job have decided its plan.

use crate::ids::Digest;

/// Names a plan whose closing and slots are all decided. No other plan of its job can be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecidedPlan(Digest);

impl DecidedPlan {
    /// Takes the digest of a plan that was built from decided register values only.
    pub(crate) fn from_decided_digest(digest: Digest) -> Self {
        Self(digest)
    }

    /// Returns a value for a test that has no registers.
    #[cfg(test)]
    pub fn from_test_digest(digest: Digest) -> Self {
        Self(digest)
    }

    /// Returns the digest of the plan.
    pub fn get_digest(&self) -> Digest {
        self.0
    }
}
