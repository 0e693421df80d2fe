//! The contract between the state machine and its disk.
//!
//! Records are small, written in order, and all loaded at start. Blobs are large, written in any
//! order, and read on demand. Both are checksummed by the storage layer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use quorate_api::write_error::WriteError;
use quorate_types::ids::{Digest, PlanDigest};

use crate::spool::SpoolKey;

/// Identifies a write until `Party::handle_written` reports its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// The key of a record. Its first byte names the module that owns it.
pub type RecordKey = Vec<u8>;

/// The name of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BlobName {
    /// Immutable content whose [`Digest::from_bytes`] is the name.
    Content(Digest),
    /// The latest certified checkpoint of the plan with this digest; replaced atomically.
    Checkpoint(PlanDigest),
    /// This party's shares of the result of the plan with this digest; replaced atomically.
    Result(PlanDigest),
}

/// What the party finds on its disk at start.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// Whether the records can be trusted to be complete.
    pub condition: DiskCondition,
    /// Greater than that of every earlier start of this party. Kept outside the data directory.
    pub incarnation: u64,
    /// Whether the store has at most the mark of a first store, and the state file counts no other commit for its epoch and names no later store.
    pub is_new: bool,
    /// All records whose checksum is valid.
    pub records: BTreeMap<RecordKey, Bytes>,
    /// The names of all blobs.
    pub blobs: BTreeSet<BlobName>,
    /// The size in bytes of each spool file.
    pub spool_files: BTreeMap<SpoolKey, u64>,
}

/// The key of the empty record that exists until every file of a restored disk has been read.
pub const UNCHECKED_FILES_KEY: [u8; 2] = [b'u', 1];

/// The key of the empty record that exists from `party accept-data-loss` until the next register sync.
pub const ACCEPTED_LOSS_KEY: [u8; 2] = [b'u', 2];

/// The key of the empty record with which `party accept-data-loss` makes an epoch seal without waiting for its
/// certified successor. The lost records may have had the seal, so the successor may be running.
pub const FORCED_SEAL_KEY: [u8; 2] = [b'u', 3];

/// The key of the only record of a store from `party bootstrap`, until its peers have confirmed that the party never ran.
pub const BOOTSTRAP_KEY: [u8; 2] = [b'u', 4];

/// The key of the record of a store that was copied with a separate state file of release 0.4.0, until its peers have
/// confirmed that it is no backup. The value is the incarnation in that file, as a little-endian `u64`.
pub const COPIED_STATE_KEY: [u8; 2] = [b'u', 5];

/// The key of the empty record that such a store keeps until its register sync. It may be a backup of the party's last run.
pub const UNSYNCED_COPY_KEY: [u8; 2] = [b'u', 6];

impl StoredState {
    /// Returns whether a file may be incomplete, or older than the records that describe it.
    pub fn has_unchecked_files(&self) -> bool {
        self.records.contains_key(&UNCHECKED_FILES_KEY[..])
            || (self.condition == DiskCondition::Damaged && !self.blobs.is_empty())
    }
}

/// Whether the disk holds every record that the party ever acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskCondition {
    /// No acknowledged record is missing. This includes the very first start.
    #[default]
    Intact,
    /// The disk was lost, restored or corrupted. Every start reports this condition until
    /// `Action::MarkDiskIntact` has taken effect.
    Damaged,
}

/// The verified content of a blob, or why there is none.
pub type ReadResult = Result<Bytes, ReadError>;

/// Why a read returned no data.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The blob does not exist.
    #[error("the blob does not exist")]
    Missing,
    /// The checksum did not match, and the storage layer has deleted the blob.
    #[error("the checksum of the blob does not match")]
    Corrupted,
    /// The operating system reported an error, so the blob may be intact. This result is not
    /// final: the party repeats the read until it has another one.
    #[error("the disk read failed: {0}")]
    Failed(String),
}
