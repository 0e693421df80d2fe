//! The contract between the state machine and its spool, a cache of prepared randomness on disk.
//!
//! The spool promises nothing: a file may be lost, truncated, restored or swapped with another. Its
//! writes are not synced, and the state machine authenticates what it reads.

use bytes::Bytes;
use quorate_types::ids::{Digest, JobDigest};

/// The name of a spool file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpoolKey {
    /// The job that the file belongs to.
    pub job: JobDigest,
    /// A job has one file per slot.
    pub slot: u32,
    /// The digest of the ID of the randomness in the file.
    pub content: Digest,
}

/// An operation on the spool. Writes and deletions are applied in order.
pub enum SpoolOperation {
    /// Creates or replaces a file. The function encodes its content, and must run off the event loop.
    Write(SpoolKey, Box<dyn FnOnce() -> Bytes + Send>),
    /// Reads a file.
    Read(SpoolKey),
    /// Deletes a file, if it exists. No event follows.
    Delete(SpoolKey),
}

/// The outcome of a [`SpoolOperation`].
#[derive(Debug, PartialEq, Eq)]
pub enum SpoolEvent {
    /// The file has this size in bytes.
    Written(SpoolKey, u64),
    /// The file has this unverified content.
    Read(SpoolKey, Bytes),
    /// A write or a read of the file has failed, or it was deleted for lack of space.
    Lost(SpoolKey),
}
