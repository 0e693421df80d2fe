//! The two connections to one peer.
//!
//! Either party dials a missing connection, so a restarted party never waits for its peers' backoff.
//! A new connection replaces the old one, whose remote end may be gone. If both parties dial at once,
//! both keep the connection that the lower index dialed, and read the other to its end.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_types::ids::{MemberId, PartyId};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{PartyEvent, PartyState, PeerStatus};
use crate::channel::{Channel, Traffic, TrafficCounters, WriterHandle};
use crate::connection::Connection;
use crate::connector::{HANDSHAKE_TIMEOUT, RedialBackoff, Stream};
use crate::error::ConnectionError;
use crate::tls::{ConnectionKind, Lane};

const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);

/// The connection that a lane sends on.
struct ActiveConnection {
    writer: WriterHandle,
    dialer: MemberId,
    established_at: Instant,
}

/// The arrays are indexed by lane.
pub(super) struct Peer {
    party: PartyId,
    channels: [Channel; 2],
    connections: Mutex<[Option<ActiveConnection>; 2]>,
    connection_lost: [Notify; 2],
    counters: TrafficCounters,
}

impl Peer {
    pub(super) fn new(party: PartyId) -> Self {
        Self {
            party,
            channels: Default::default(),
            connections: Mutex::default(),
            connection_lost: Default::default(),
            counters: TrafficCounters::default(),
        }
    }

    pub(super) fn get_channel(&self, lane: Lane) -> &Channel {
        &self.channels[lane as usize]
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        self.counters.get_traffic()
    }

    pub(super) fn get_status(&self) -> PeerStatus {
        let is_connected = self.connections.lock().iter().all(Option::is_some);
        PeerStatus {
            is_connected,
            round_trip_time: self.get_channel(Lane::Control).get_round_trip_time(),
            queued_bytes: self.channels.iter().map(Channel::get_queued_bytes).sum(),
            traffic: self.get_traffic(),
        }
    }

    /// Dials whenever `lane` has no connection.
    pub(super) async fn maintain_lane(&self, state: &PartyState, lane: Lane) {
        let mut backoff = RedialBackoff::new(MAX_REDIAL_DELAY);
        let mut was_refused = false;
        loop {
            backoff.wait_for_dial().await;
            if self.connections.lock()[lane as usize].is_some() {
                self.connection_lost[lane as usize].notified().await;
                continue;
            }
            let error = match state
                .connector
                .dial_party(self.party, ConnectionKind::Party(lane))
                .await
            {
                Ok(stream) => {
                    self.serve_connection(state, lane, state.connector.member, stream)
                        .await
                }
                Err(error) => error,
            };
            let reason = error.get_refusal_reason();
            match &reason {
                Some(reason) if !was_refused => {
                    tracing::warn!(peer = %self.party, reason, "dial refused")
                }
                _ => tracing::debug!(peer = %self.party, ?lane, %error, "no dialed connection"),
            }
            was_refused = reason.is_some();
        }
    }

    /// Runs a connection that `dialer` opened, and returns the cause of its end.
    pub(super) async fn serve_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        dialer: MemberId,
        stream: Stream,
    ) -> ConnectionError {
        let connection = Connection {
            channel: self.get_channel(lane),
            reserved_channel: (lane == Lane::Control).then(|| self.get_channel(Lane::Bulk)),
            writer: &self.activate_connection(state, lane, dialer),
            counters: &self.counters,
            budget: &state.peer_budgets[lane as usize],
        };
        let from = self.party;
        let handle_frame = |frame| (state.handle_event)(PartyEvent::Message { from, frame });
        let error = connection.exchange_messages(stream, handle_frame).await;
        self.deactivate_connection(state, lane, connection.writer, &error);
        error
    }

    /// Returns the writer of a new connection, which is detached if it loses a simultaneous dial.
    fn activate_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        dialer: MemberId,
    ) -> WriterHandle {
        let mut connections = self.connections.lock();
        let active = &mut connections[lane as usize];
        if active.as_ref().is_some_and(|active| {
            active.dialer < dialer && active.established_at.elapsed() < HANDSHAKE_TIMEOUT
        }) {
            return WriterHandle::default();
        }
        // A message on this lane may be answered on the other, which is about to connect.
        self.channels.iter().for_each(Channel::open_queue);
        let writer = self.get_channel(lane).attach_writer();
        *active = Some(ActiveConnection {
            writer: writer.clone(),
            dialer,
            established_at: Instant::now(),
        });
        if connections.iter().all(Option::is_some) {
            tracing::debug!(peer = %self.party, "connected");
            self.report_change(state, true);
        }
        writer
    }

    fn deactivate_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        writer: &WriterHandle,
        error: &ConnectionError,
    ) {
        let mut connections = self.connections.lock();
        if connections[lane as usize]
            .take_if(|active| active.writer == *writer)
            .is_none()
        {
            return;
        }
        if connections.iter().any(Option::is_some) {
            tracing::info!(peer = %self.party, ?lane, %error, "connection lost");
            self.report_change(state, false);
        } else {
            self.channels.iter().for_each(Channel::close_queue);
        }
        self.connection_lost[lane as usize].notify_one();
    }

    /// Is called with `connections` locked, which orders the events.
    fn report_change(&self, state: &PartyState, is_connected: bool) {
        (state.handle_event)(PartyEvent::ConnectionChange {
            peer: self.party,
            is_connected,
        });
    }
}
