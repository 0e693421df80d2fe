//! The wire format of a transfer.

use std::time::Duration;

use bytes::Bytes;
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, Digest, PartyId, PartySet};
use serde::{Deserialize, Serialize};

use crate::client_frame::deserialize_blob;
use crate::job_id::JobId;
use crate::refusal::Refusal;

/// Names a bundle on its way to the parties.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId {
    /// The digest of the bundle's header.
    pub header: Digest,
    /// The bank that submits it.
    pub bank: BankId,
    /// The job.
    pub job: JobId,
    /// Zero, or a random number if the receipts of earlier transfers must not count, because their parties
    /// have stopped or lost the bundle.
    pub attempt: u32,
}

impl TransferId {
    /// The `header` of a transfer that only measures the bank's link. A query for it from the bank's client
    /// makes the bank's party send [`PROBE_PADDING`].
    pub const PROBE_HEADER: Digest = Digest([0xff; 32]);

    /// Returns whether the transfer has no bundle.
    pub fn is_probe(&self) -> bool {
        self.header == Self::PROBE_HEADER
    }
}

/// What a party measures its link with, while a client still prepares the first bundle.
pub static PROBE_PADDING: [u8; 128 << 10] = [0; _];

/// A range of an encoded [`super::BundleData`]. Without `data`, it only asks for a [`TransferStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferRange {
    /// The transfer.
    pub id: TransferId,
    /// The size of the whole encoding.
    pub size_bytes: u64,
    /// The start of `data`. The sender has sent everything before it.
    pub offset: u64,
    /// How often the sender has followed [`TransferStatus::misaligned_generation`].
    pub generation: u32,
    /// The parties to which the receiver forwards the bundle.
    pub targets: PartySet,
    /// Whether the sender waits for [`TransferStatus::is_admitted`] before it sends data.
    pub awaits_admission: bool,
    /// The bytes.
    #[serde(deserialize_with = "deserialize_blob")]
    pub data: Bytes,
}

impl TransferRange {
    /// Returns a request for the status of a transfer of which nothing has been sent.
    pub fn new_query(id: TransferId, size_bytes: u64) -> Self {
        Self {
            id,
            size_bytes,
            offset: 0,
            generation: 0,
            targets: PartySet::default(),
            awaits_admission: false,
            data: Bytes::new(),
        }
    }

    /// Returns the offset after `data`.
    pub fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.data.len() as u64)
    }
}

/// A party's signature on [`directory::BundleStored`], or why it does not store the bundle.
pub type StorageOutcome = Result<Signature, SignedRefusal>;

/// A refusal that other parties can pass on, but not invent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRefusal {
    /// The reason.
    pub refusal: Refusal,
    /// On [`crate::statement::BundleRefused`].
    pub signature: Signature,
}

/// What the receiver of a transfer reports to its sender.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransferStatus {
    /// The size of the prefix that has arrived.
    pub received_bytes: u64,
    /// The generation of a range that followed a gap or was not needed. Its sender continues at
    /// `received_bytes`.
    pub misaligned_generation: Option<u32>,
    /// How fast the ranges arrived.
    pub rate: RateSample,
    /// Whether the receiver has reserved memory for the transfer.
    pub is_admitted: bool,
    /// Whether the receiver reaches a quorum and has bandwidth for this bank's bundles.
    pub can_forward: bool,
    /// Whether the receiver's own bank fills its slow link. Copies would delay that bank's confirmations.
    pub is_link_saturated: bool,
    /// Whether the receiver has found that it would forward slowly. Another forwarder is then better.
    pub is_uplink_slow: bool,
    /// How much of the bundle has left the receiver, on the scale of `received_bytes`.
    pub forwarded_bytes: u64,
    /// What the receiver must send over a slow link before it starts to forward the bundle.
    pub queued_bytes: u64,
    /// Grows while any transfer of the same bank makes progress at the receiver. For a bank without a
    /// party, it counts what the receiver has taken from all other banks and forwarded for them.
    pub activity_bytes: u64,
    /// Outcomes of the receiver and of its targets.
    pub outcomes: Vec<(PartyId, StorageOutcome)>,
}

/// The bytes that followed a first range, and the time that they took. The receiver measures both, so
/// they depend neither on the latency nor on the sender's socket buffers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateSample {
    /// The size of the later ranges.
    pub size_bytes: u64,
    /// The time from the first range to the last.
    pub duration: Duration,
}

/// A transfer message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a sender.
    Range(Box<TransferRange>),
    /// From a receiver.
    Status(TransferId, Box<TransferStatus>),
}
