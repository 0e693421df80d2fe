//! The events of a party as one type, for callers that queue them.

use quorate_api::request::Request;
use quorate_api::trace::Usage;
use quorate_component::spool::SpoolEvent;
use quorate_component::storage::{BlobName, ReadResult, WriteError, WriteId};
use quorate_types::ids::{ClientId, PartyId};
use quorate_types::time::Timestamp;

use super::Party;
use crate::action::TaskOutput;
use crate::message::Message;

/// An input of [`Party::handle_event`].
pub enum PartyEvent {
    /// See [`Party::handle_message`].
    Message(PartyId, Message),
    /// See [`Party::handle_request`].
    Request(ClientId, Request),
    /// The connections to a peer were established, or lost.
    ConnectionChange(PartyId, bool),
    /// See [`Party::handle_client_closed`].
    ClientClosed(ClientId),
    /// See [`Party::handle_written`].
    Written(WriteId, Result<(), WriteError>),
    /// See [`Party::handle_read`].
    Read(BlobName, ReadResult),
    /// See [`Party::handle_spool_event`].
    Spool(SpoolEvent),
    /// See [`Party::handle_computed`].
    Computed(TaskOutput),
    /// Whether the disk has converted snapshots, or results from such. A backup that has copied a snapshot needs its keys.
    DeferredSnapshots(bool),
    /// What the process has used so far. It is only reported to clients.
    Usage(Usage),
}

impl Party {
    /// Passes `event` to its handler.
    pub fn handle_event(&mut self, now: Timestamp, event: PartyEvent) {
        match event {
            PartyEvent::Message(sender, message) => self.handle_message(now, sender, message),
            PartyEvent::Request(client, request) => self.handle_request(now, client, request),
            PartyEvent::ConnectionChange(peer, is_connected) => {
                self.handle_connection_change(now, peer, is_connected)
            }
            PartyEvent::ClientClosed(client) => self.handle_client_closed(now, client),
            PartyEvent::Written(id, outcome) => self.handle_written(now, id, outcome),
            PartyEvent::Read(name, result) => self.handle_read(now, name, result),
            PartyEvent::Spool(event) => self.handle_spool_event(now, event),
            PartyEvent::Computed(output) => self.handle_computed(now, output),
            PartyEvent::Usage(usage) => {
                let time = self.clocks.get_wall_clock().offset.to_wall_time(now);
                let service = &mut self.components.service;
                service.get_uploads_mut().record_usage(usage);
                service.tracer.record_usage(time, usage)
            }
            PartyEvent::DeferredSnapshots(has_snapshots) => {
                self.components.runs.migration.has_deferred_snapshots = has_snapshots
            }
        }
    }
}
