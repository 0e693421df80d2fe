//! The wire format of a transfer.

use std::time::Duration;

use bytes::Bytes;
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, Digest, PartyId};
use quorate_types::time::Timestamp;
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

/// What the receiver of a range is to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To store its own copy.
    #[default]
    Store,
    /// To split an upload, and to give each party its copy.
    Forward,
    /// Only to answer, which measures the sender's link.
    Measure,
    /// To stop working on the transfer for this sender.
    Withdraw,
}

/// A range of an encoded [`super::BundleData`]. Without `data`, it announces the transfer and asks for its status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferRange {
    /// The transfer.
    pub id: TransferId,
    /// What the receiver is to do.
    pub purpose: Purpose,
    /// The size of the whole encoding.
    pub size_bytes: u64,
    /// The start of `data`. The sender has sent everything before it.
    pub offset: u64,
    /// Counts the sender's ranges from 1.
    pub sequence: u64,
    /// Whether further uploads wait behind this one, so that its copies can wait for their grants.
    pub has_successors: bool,
    /// The bytes.
    #[serde(deserialize_with = "deserialize_blob")]
    pub data: Bytes,
}

impl TransferRange {
    /// Returns the announcement of a copy of which nothing has been sent.
    pub fn new_query(id: TransferId, size_bytes: u64) -> Self {
        Self {
            id,
            purpose: Purpose::Store,
            size_bytes,
            offset: 0,
            sequence: 0,
            has_successors: false,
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
    /// The purpose of the ranges that the sizes refer to.
    pub purpose: Purpose,
    /// The [`TransferRange::sequence`] that this answers, or 0.
    pub sequence: u64,
    /// The receiver's monotonic time, by which the sender tells its own queue from a late answer.
    pub time: Timestamp,
    /// The size of the prefix that has arrived.
    pub received_bytes: u64,
    /// The size of the prefix that the sender may send.
    pub granted_bytes: u64,
    /// Whether that range followed a gap or was dropped. Its sender continues at `received_bytes`.
    pub is_misaligned: bool,
    /// Whether the receiver has measured its own uplink as slow.
    pub is_uplink_slow: bool,
    /// The state of an upload at its gateway or relay.
    pub forwarding: Option<ForwardingStatus>,
    /// Outcomes of the receiver and of the parties that it forwards to.
    pub outcomes: Vec<(PartyId, StorageOutcome)>,
}

/// The state of an upload at its gateway or relay.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ForwardingStatus {
    /// False if the party reaches no quorum, or if its link is slow and those of most others are not.
    pub can_forward: bool,
    /// Whether the copies for a quorum have left, or will without a wait. A proposal then arrives about when they do.
    pub is_leaving: bool,
    /// Whether the party has stopped, because the outcomes decide the attempt.
    pub is_ended: bool,
    /// How much of the upload has left the party, on the scale of [`TransferStatus::received_bytes`].
    pub forwarded_bytes: u64,
    /// Grows with the party's other transfers, while this one waits for them.
    pub activity_bytes: u64,
    /// How many senders have uploaded through the party in the last seconds, beside its own bank.
    pub sender_count: u32,
    /// The time until the next report.
    pub report_interval: Duration,
}

impl ForwardingStatus {
    /// Returns `report_interval`, within the limit that a faulty party may exceed.
    pub fn get_report_interval(&self) -> Duration {
        self.report_interval.min(super::timeouts::MAX_INTERVAL)
    }
}

/// A transfer message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a sender.
    Range(Box<TransferRange>),
    /// From a receiver.
    Status(TransferId, Box<TransferStatus>),
}
