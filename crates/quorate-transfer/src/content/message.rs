//! The messages that move blobs between parties.

use std::ops::Range;

use bytes::Bytes;
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{Digest, PartyId, PartySet};
use serde::{Deserialize, Serialize};

use super::fetcher::MAX_REQUEST_CHUNK_COUNT;
use super::{count_chunks, get_byte_range};
use crate::content::context::{Action, Context};

/// Why a blob is fetched. The lowest value is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A job or a client waits for it, with this priority.
    Needed(u64),
    /// A due job with this rank waits for it, and jobs use a link one after another. It travels in
    /// the class of their openings, because another class would take a share of the link from earlier jobs.
    InJobOrder(u64),
    /// A due job needs it if another blob is late. It is sent last, but also over a reserved link.
    Spare,
    /// A job that is not yet due will need it, with this rank.
    Ahead(u64),
    /// It restores the replication factor, with this rank.
    Repair(u64),
}

impl Urgency {
    /// The urgency of a blob that no unended job references.
    pub const LOWEST: Self = Self::Repair(u64::MAX);

    /// Returns whether a due job or a client waits for the blob.
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Needed(_) | Self::InJobOrder(_) | Self::Spare)
    }

    /// Returns 1 for repair and otherwise 0. Repair has request windows of its own, because its
    /// small share of a busy link would shrink the others.
    pub fn get_lane_index(self) -> usize {
        usize::from(matches!(self, Self::Repair(_)))
    }

    /// Returns the priority of the tasks and messages for a blob.
    pub fn to_priority(self) -> u64 {
        match self {
            Self::Needed(priority) | Self::InJobOrder(priority) => priority,
            Self::Ahead(rank) => rank.saturating_add(1 << 63),
            Self::Spare | Self::Repair(_) => u64::MAX,
        }
    }

    /// Returns the queue position of chunk `index` of the transfer with the tag `group`.
    pub fn to_delivery(self, group: u64, index: u32) -> Delivery {
        Delivery::Bulk {
            class: match self {
                Self::Needed(_) | Self::Spare | Self::Ahead(_) => TrafficClass::CatchUp,
                Self::InJobOrder(_) => TrafficClass::Live,
                Self::Repair(_) => TrafficClass::Repair,
            },
            priority: self.to_priority(),
            tag: Some(SendTag {
                group,
                sequence: index.into(),
            }),
        }
    }
}

/// A content message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks for these chunks of a blob.
    Fetch(Digest, Range<u32>, Urgency),
    /// Withdraws a `Fetch`.
    Cancel(Digest, Range<u32>),
    /// The sender does not hold the blob.
    Missing(Digest),
    /// The sender may hold the blob, but cannot serve it now.
    Unavailable(Digest),
    /// The chunk of this blob with this index. The receiver verifies the digest of the whole blob,
    /// so the chunk follows the checksum in its frame.
    Data((Digest, u32), #[serde(skip)] Bytes),
}

/// A peer's `Fetch`.
#[derive(PartialEq, Eq)]
pub(super) struct PeerRequest {
    pub(super) peer: PartyId,
    pub(super) chunks: Range<u32>,
    pub(super) urgency: Urgency,
}

impl PeerRequest {
    /// Sends the requested chunks of `data`, and returns whether the blob has further ones.
    pub(super) fn send_chunks(self, context: &mut Context, digest: Digest, data: &Bytes) -> bool {
        let (receivers, size_bytes) = (PartySet::from_iter([self.peer]), data.len() as u64);
        let chunk_count = count_chunks(size_bytes);
        let chunks = self.chunks.start..self.chunks.end.min(chunk_count);
        for index in chunks.take(MAX_REQUEST_CHUNK_COUNT as usize) {
            let chunk = data.slice(get_byte_range(index..index + 1, size_bytes));
            let delivery = self.urgency.to_delivery(digest.to_prefix(), index);
            let message = Message::Data((digest, index), chunk);
            context.outbox.send_message(receivers, message, delivery);
        }
        self.chunks.end < chunk_count
    }
}

/// Drops those `chunks` of the transfer with the tag `group` that are still queued for `peer`.
pub fn cancel_chunks(context: &mut Context, peer: PartyId, group: u64, chunks: Range<u32>) {
    context.outbox.push_action(Action::CancelSends {
        receivers: PartySet::from_iter([peer]),
        group,
        sequences: chunks.start.into()..chunks.end.into(),
    });
}
