//! The successive connections of a client to one party.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quorate_types::ids::PartyId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{ClientEvent, ClientState};
use crate::connection::Connection;
use crate::connector::{ConnectedSocket, RedialBackoff, Stream, add_jitter};
use crate::error::ConnectionError;
use crate::tls::ConnectionKind;

const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);

/// A connection after its handshake, with its remote address.
pub(super) type OpenConnection = (Stream, SocketAddr);

/// Whoever holds it dials or serves the only connection to `party`.
pub(super) struct Dialer {
    pub(super) party: PartyId,
    backoff: RedialBackoff,
    has_dialed: bool,
    /// The addresses at which the preceding dials reached a fenced process. They are skipped if the host name has another.
    fenced_addresses: Vec<SocketAddr>,
    /// The `admitted_count` of the party's last refusal for lack of capacity.
    admitted_count: Option<u32>,
}

impl Dialer {
    pub(super) fn new(party: PartyId) -> Self {
        Self {
            party,
            backoff: RedialBackoff::new(add_jitter(MAX_REDIAL_DELAY)),
            has_dialed: false,
            fenced_addresses: Vec::new(),
            admitted_count: None,
        }
    }

    /// Returns when the party may be dialed again, or `None` before its first dial.
    pub(super) fn get_next_dial_time(&self) -> Option<Instant> {
        self.has_dialed.then(|| self.backoff.get_next_dial_time())
    }

    /// Dials the party whenever it has no connection.
    pub(super) async fn maintain_connection(&mut self, state: &ClientState) {
        let closing = CancellationToken::new();
        loop {
            if let Some(connection) = self.connect_party(state, None).await {
                self.serve_connection(state, connection, &closing).await;
            }
        }
    }

    /// Completes a handshake after the backoff, over `socket` or a new one.
    pub(super) async fn connect_party(
        &mut self,
        state: &ClientState,
        socket: Option<ConnectedSocket>,
    ) -> Option<OpenConnection> {
        self.backoff.wait_for_dial().await;
        self.has_dialed = true;
        let (connector, party, kind) = (&state.connector, self.party, ConnectionKind::Client);
        let connect = async {
            if let Some(socket) = socket {
                return (connector.secure_socket(party, async { Ok(socket) }, kind)).await;
            }
            let mut addresses = connector.resolve_party(party).await?;
            if (addresses.iter()).all(|address| self.fenced_addresses.contains(address)) {
                self.fenced_addresses.clear();
            }
            addresses.retain(|address| !self.fenced_addresses.contains(address));
            connector.dial_addresses(party, &addresses, kind).await
        };
        let outcome = connect.await;
        outcome
            .map_err(|error| self.handle_error(state, error))
            .ok()
    }

    /// Exchanges messages until the connection fails or `closing` is cancelled.
    pub(super) async fn serve_connection(
        &mut self,
        state: &ClientState,
        (stream, address): OpenConnection,
        closing: &CancellationToken,
    ) {
        let (party, channel) = (self.party, &state.channels[self.party.to_index()]);
        let connection = Connection {
            channel,
            reserved_channel: None,
            remote_process: None,
            datagrams: None,
            socket: None,
            writer: &channel.attach_writer(),
            counters: &state.counters,
            budget: &state.budget,
            write_period: std::time::Duration::ZERO,
        };
        if Some(party) == state.own_party {
            state.gateways.record_own_connection();
        }
        state.emit_event(ClientEvent::Connected(party));
        let handle_frame = |frame| {
            state.gateways.record_message(party);
            state.emit_event(ClientEvent::Response { party, frame });
        };
        let exchange = connection.exchange_messages(stream, handle_frame);
        let error = (closing.run_until_cancelled(exchange).await).unwrap_or(ConnectionError::Idle);
        channel.close_queue();
        channel.is_receiving.store(false, Ordering::Relaxed);
        state.emit_event(ClientEvent::Disconnected(party));
        if matches!(error, ConnectionError::Duplicate) {
            self.fenced_addresses.push(address);
        }
        self.handle_error(state, error);
    }

    fn handle_error(&mut self, state: &ClientState, error: ConnectionError) {
        let party = self.party;
        tracing::debug!(%party, %error, "no connection");
        (state.gateways).record_failure(party, Some(party) == state.own_party, &error);
        // A fenced process does not speak for its party, which may still take part in the request.
        if matches!(error, ConnectionError::Duplicate) {
            return;
        }
        self.fenced_addresses.clear();
        if let ConnectionError::Full {
            retry_delay,
            admitted_count,
        } = error
        {
            self.backoff.postpone_dial(retry_delay);
            let previous_count = self.admitted_count.replace(admitted_count);
            let has_progressed = previous_count != Some(admitted_count);
            state.emit_event(ClientEvent::Full {
                party,
                has_progressed,
            });
        } else if let Some(reason) = error.get_refusal_reason() {
            if state.gateways.record_refusal(party) {
                state.deferral.cancel();
            }
            state.emit_event(ClientEvent::Refused { party, reason });
        }
    }
}
