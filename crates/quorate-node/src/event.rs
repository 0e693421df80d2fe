//! The inputs of the event loop.

use quorate_api::request::Request;
use quorate_protocol::host::{ChainAnswer, LinkFrame, LinkId};
use quorate_protocol::message::Message;
use quorate_protocol::party::PartyEvent;
use quorate_transport::{InboundFrame, PartyEvent as TransportEvent};
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use tokio::sync::{mpsc, oneshot};

use crate::metrics::ProcessState;
use crate::storage::StorageEvent;
use crate::upgrade::UpgradeEvent;

/// An input of the event loop.
pub(crate) enum Event {
    /// An event of the party in this epoch. A frame holds the transport's receive budget until then.
    Party(Digest, PartyEvent, Option<InboundFrame>),
    /// A frame of a handover, from this party of the link.
    Handover((LinkId, PartyId), LinkFrame, InboundFrame),
    /// The answer at the address of this member.
    Chain(MemberId, ChainAnswer),
    /// A client has passed this certified roster.
    UploadedRoster(Roster),
    /// The outcome of a [`crate::store_task::StoreTask`] is available.
    StoreTaskEnded,
    /// Whether the peers have confirmed the [`crate::first_start::FirstStart`] of the epoch.
    BootstrapChecked(Digest, bool),
    Upgrade(UpgradeEvent),
    Inspect(oneshot::Sender<ProcessState>),
    Shutdown,
}

/// Queues events without blocking.
///
/// The channel itself has no bound, because a blocked producer could deadlock the event loop. Each
/// producer has one: the transport's receive budget, or the operations that the party has started.
#[derive(Clone)]
pub(crate) struct EventSender(pub(crate) mpsc::UnboundedSender<Event>);

impl EventSender {
    /// Queues `event`, or drops it if the event loop has ended.
    pub(crate) fn send_event(&self, event: Event) {
        let _ = self.0.send(event);
    }

    pub(crate) fn send_storage_event(&self, epoch: Digest, event: StorageEvent) {
        let event = match event {
            StorageEvent::Written(id, result) => PartyEvent::Written(id, result),
            StorageEvent::Read(name, data) => PartyEvent::Read(name, data),
            StorageEvent::Spool(event) => PartyEvent::Spool(event),
        };
        self.send_event(Event::Party(epoch, event, None));
    }

    /// Decodes `event` on the calling I/O thread and queues it. A malformed frame is dropped.
    pub(crate) fn send_transport_event(&self, epoch: Digest, event: TransportEvent) {
        let (event, frame) = match event {
            TransportEvent::Message { from, frame } => match Message::from_frame(frame.get_bytes())
            {
                Ok(message) => (PartyEvent::Message(from, message), Some(frame)),
                Err(error) => return tracing::warn!(%from, %error, "dropping a malformed message"),
            },
            TransportEvent::Request { client, frame } => {
                match Request::from_frame(frame.get_bytes()) {
                    Ok(request) => (PartyEvent::Request(client, request), Some(frame)),
                    Err(error) => {
                        return tracing::warn!(?client, %error, "dropping a malformed request");
                    }
                }
            }
            TransportEvent::ConnectionChange { peer, is_connected } => {
                (PartyEvent::ConnectionChange(peer, is_connected), None)
            }
            TransportEvent::ClientClosed(client) => (PartyEvent::ClientClosed(client), None),
        };
        self.send_event(Event::Party(epoch, event, frame));
    }
}
