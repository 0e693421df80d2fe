//! The failure of a party's disk, which clients see in its status.

use serde::{Deserialize, Serialize};

/// Why a write is not durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WriteError {
    /// The disk has no space for the data. Earlier writes are unaffected.
    #[error("the disk is full")]
    DiskFull,
    /// The operating system reported another error.
    #[error("the disk write failed: {0}")]
    Failed(String),
}
