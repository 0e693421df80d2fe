//! Checkpoints as they are certified, stored and handed off.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::certificate::Certificate;
use super::progress::Mark;
use crate::evaluation::Checkpoint;
use crate::ids::{Digest, encode_value};
use crate::roster::Roster;

/// The first byte of an encoded snapshot, on disk and on the wire.
const FORMAT_VERSION: u8 = 1;

/// Everything that a party needs, besides its keys and the inputs, to continue a job. All secret
/// values in it are masked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    /// The position in the job.
    pub mark: Mark,
    /// The masked live state.
    pub checkpoint: Checkpoint,
}

impl Snapshot {
    /// Returns the state before the first layer.
    pub fn with_no_layers(attempt: u32) -> Self {
        Self {
            mark: Mark {
                attempt,
                layer: 0,
                is_result: false,
            },
            checkpoint: Checkpoint::default(),
        }
    }

    /// Returns the digest that check votes sign, and that the next stage's transcript starts from.
    pub fn get_digest(&self, plan: Digest) -> Digest {
        Digest::from_value(
            "quorate v1 snapshot",
            &(plan, self.mark, self.checkpoint.get_digest()),
        )
    }
}

/// A snapshot with proof that all layers before it passed the integrity check, so that one copy
/// from any source is enough.
pub struct CertifiedSnapshot {
    /// The snapshot.
    pub snapshot: Arc<Snapshot>,
    /// The proof.
    pub certificate: Certificate,
    /// The encoding of both.
    pub encoded: Bytes,
}

impl CertifiedSnapshot {
    /// Encodes `snapshot` with the `certificate` of its digest.
    pub fn new(snapshot: Arc<Snapshot>, certificate: Certificate) -> Self {
        let encoded = encode_value(&(FORMAT_VERSION, &certificate, &snapshot)).into();
        Self {
            snapshot,
            certificate,
            encoded,
        }
    }

    /// Decodes a snapshot of `plan`. Returns `None` unless it matches a valid certificate.
    pub fn decode_verified(encoded: Bytes, plan: Digest, roster: &Roster) -> Option<Self> {
        let content = encoded.strip_prefix(&[FORMAT_VERSION])?;
        let (certificate, snapshot): (Certificate, Snapshot) =
            postcard::from_bytes(content).ok()?;
        let is_valid = certificate.claim.digest == snapshot.get_digest(plan)
            && certificate.is_valid(plan, snapshot.mark.attempt, roster);
        is_valid.then(|| Self {
            snapshot: Arc::new(snapshot),
            certificate,
            encoded,
        })
    }
}
