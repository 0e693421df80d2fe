//! The inputs of the event loop.

use quorate_api::request::Request;
use quorate_protocol::message::Message;
use quorate_protocol::message::TaskOutput;
use quorate_transport::{InboundFrame, PartyEvent};
use quorate_types::ids::{ClientId, PartyId};
use tokio::sync::{mpsc, oneshot};

use crate::metrics::Snapshot;
use crate::storage::StorageEvent;

/// An input of the event loop.
pub(crate) enum Event {
    /// A message. Its frame holds the transport's receive budget until the message is handled.
    Message(PartyId, Message, InboundFrame),
    /// A request, with its frame as for a message.
    Request(ClientId, Request, InboundFrame),
    ConnectionChange {
        peer: PartyId,
        is_connected: bool,
    },
    ClientClosed(ClientId),
    Storage(StorageEvent),
    Computed(TaskOutput),
    Inspect(oneshot::Sender<Snapshot>),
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

    /// Decodes `event` on the calling I/O thread and queues it. A malformed frame is dropped.
    pub(crate) fn send_transport_event(&self, event: PartyEvent) {
        self.send_event(match event {
            PartyEvent::Message { from, frame } => match Message::from_frame(frame.get_bytes()) {
                Ok(message) => Event::Message(from, message, frame),
                Err(error) => return tracing::warn!(%from, %error, "dropping a malformed message"),
            },
            PartyEvent::Request { client, frame } => match Request::from_frame(frame.get_bytes()) {
                Ok(request) => Event::Request(client, request, frame),
                Err(error) => {
                    return tracing::warn!(?client, %error, "dropping a malformed request");
                }
            },
            PartyEvent::ConnectionChange { peer, is_connected } => {
                Event::ConnectionChange { peer, is_connected }
            }
            PartyEvent::ClientClosed(client) => Event::ClientClosed(client),
        });
    }
}
