//! The messages that move blobs between parties.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::action::{Action, Delivery, SendTag, TrafficClass};
use crate::context::Context;
use crate::ids::{Digest, PartyId, PartySet};
use crate::{directory, message};

/// Why a blob is fetched. The lowest value is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A job or a client waits for it, with this priority.
    Needed(u64),
    /// It restores the replication factor.
    Repair,
}

/// A content message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a blob.
    Fetch(Digest, Urgency),
    /// Withdraws a `Fetch`.
    Cancel(Digest),
    /// The sender does not hold the blob.
    Missing(Digest),
    /// The blob. The receiver verifies the digest.
    Data(Digest, Bytes),
}

impl From<Message> for message::Message {
    fn from(message: Message) -> Self {
        Self::Directory(directory::Message::Content(message))
    }
}

/// Answers a `Fetch`.
pub(super) fn send_blob(
    context: &mut Context,
    peer: PartyId,
    digest: Digest,
    urgency: Urgency,
    data: Option<Bytes>,
) {
    let Some(data) = data else {
        return (context.outbox).send_control(peer, Message::Missing(digest).into());
    };
    let (class, priority) = match urgency {
        Urgency::Needed(priority) => (TrafficClass::CatchUp, priority),
        Urgency::Repair => (TrafficClass::Repair, 0),
    };
    let tag = Some(SendTag {
        group: digest.to_prefix(),
        sequence: 0,
    });
    let delivery = Delivery::Bulk {
        class,
        priority,
        tag,
    };
    let message = Message::Data(digest, data).into();
    (context.outbox).send_message(PartySet::from_iter([peer]), message, delivery);
}

/// Drops the answer of [`send_blob`] if it is still queued.
pub(super) fn cancel_blob(context: &mut Context, peer: PartyId, digest: Digest) {
    context.outbox.push_action(Action::CancelSends {
        receivers: PartySet::from_iter([peer]),
        group: digest.to_prefix(),
        sequences: 0..1,
    });
}
