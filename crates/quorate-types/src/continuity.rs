//! The value that separates the randomness before a rollback from that after it.

use serde::{Deserialize, Serialize};

use crate::ids::Digest;

/// Names a period during which the parties' memory has kept every binding of a job to a plan. It
/// is public, and no restored disk makes an earlier value current again. The order selects among the
/// values that running parties know; a value from a disk may be greater than the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContinuityValue {
    /// The number of renewals that precede this value.
    pub round: u64,
    /// Drawn by the party that created the value.
    pub random_bytes: [u8; 16],
}

impl ContinuityValue {
    /// Returns the value of round 0 that has `random_bytes`.
    pub const fn from_bytes(random_bytes: [u8; 16]) -> Self {
        Self {
            round: 0,
            random_bytes,
        }
    }

    /// Returns the value that the randomness of a job names in its `binding_round` under this value.
    pub fn derive_job_value(self, binding_round: u32) -> Self {
        if binding_round == 0 {
            return self;
        }
        let digest = Digest::from_value("quorate v1 binding round", &(self, binding_round));
        Self {
            round: self.round,
            random_bytes: std::array::from_fn(|index| digest.0[index]),
        }
    }
}
