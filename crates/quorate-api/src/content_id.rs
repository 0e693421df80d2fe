//! The name of an immutable blob.

use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

/// The name and size of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContentId {
    /// [`Digest::from_bytes`] of the data.
    pub digest: Digest,
    /// The length of the data.
    pub size_bytes: u64,
}

impl ContentId {
    /// Hashes `data`.
    pub fn from_bytes(data: &[u8]) -> Self {
        Self {
            digest: Digest::from_bytes(data),
            size_bytes: data.len() as u64,
        }
    }
}
