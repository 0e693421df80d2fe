//! The endpoint of a client: one reconnecting connection to each party.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{PartyId, PartySet};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::channel::{Channel, Traffic, TrafficCounters};
use crate::config::TransportConfig;
use crate::connection::Connection;
use crate::connector::{ConnectedSocket, Connector, RedialBackoff, SocketFactory, Stream};
use crate::error::{ConnectionError, TransportError};
use crate::inbound::{InboundBudget, InboundFrame};
use crate::listener::Listener;
use crate::tls::ConnectionKind;

const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);

/// An event of a [`ClientEndpoint`].
#[derive(Debug)]
pub enum ClientEvent {
    /// A new connection is ready. The party knows nothing of the requests on earlier connections.
    Connected(PartyId),
    /// The connection and its queued messages are lost. The endpoint redials.
    Disconnected(PartyId),
    /// One end rejected the other's key, roster or version, or a limit is reached. The endpoint redials.
    Refused {
        /// The party that was dialed.
        party: PartyId,
        /// The cause, for the user.
        reason: String,
    },
    /// A party sent a message.
    Response {
        /// The sender.
        party: PartyId,
        /// The message.
        frame: InboundFrame,
    },
}

/// Which parties a [`ClientEndpoint`] dials at its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialing {
    /// All of them.
    AllParties,
    /// The bank's own party, or the nearest one if it has none. The others follow once that connection
    /// fails, or on request.
    OwnPartyFirst,
}

/// Connections from a client to all parties. Dropping the endpoint closes them.
pub struct ClientEndpoint {
    shared: Arc<ClientState>,
    shutdown: DropGuard,
}

struct ClientState {
    connector: Connector,
    channels: Vec<Channel>,
    counters: TrafficCounters,
    budget: InboundBudget,
    events: UnboundedSender<ClientEvent>,
    /// Is cancelled when the deferred dials start.
    deferral: CancellationToken,
}

impl ClientEndpoint {
    /// Starts to dial the parties that `dialing` selects. Must be called inside a tokio runtime.
    pub fn start_dialing(
        config: TransportConfig,
        dialing: Dialing,
    ) -> Result<(Self, UnboundedReceiver<ClientEvent>), TransportError> {
        let member = config.find_own_member().ok_or(TransportError::UnknownKey)?;
        let sockets = SocketFactory::new(member, config.links_file.clone(), false)?;
        Self::start_with_sockets(config, dialing, sockets)
    }

    /// Dials all parties as the member of `listener`, whose key need not be in `config`.
    pub fn start_dialing_from(
        listener: &Listener,
        config: TransportConfig,
    ) -> Result<(Self, UnboundedReceiver<ClientEvent>), TransportError> {
        Self::start_with_sockets(config, Dialing::AllParties, listener.get_sockets())
    }

    fn start_with_sockets(
        config: TransportConfig,
        dialing: Dialing,
        sockets: Arc<SocketFactory>,
    ) -> Result<(Self, UnboundedReceiver<ClientEvent>), TransportError> {
        let (connector, shutdown) = Connector::new(config, sockets)?;
        let (events, receiver) = unbounded_channel();
        let shared = Arc::new(ClientState {
            channels: connector
                .get_parties()
                .map(|_| Channel::default())
                .collect(),
            connector,
            counters: TrafficCounters::default(),
            budget: InboundBudget::default(),
            events,
            deferral: CancellationToken::new(),
        });
        let own_party = shared.connector.find_party(shared.connector.member);
        if dialing == Dialing::AllParties {
            shared.deferral.cancel();
        }
        if dialing == Dialing::OwnPartyFirst && own_party.is_none() {
            shared
                .connector
                .spawn_task(shared.clone().start_with_nearest_party());
        } else {
            shared.start_connections(own_party, None);
        }
        Ok((Self { shared, shutdown }, receiver))
    }

    /// Returns whether only one party has been dialed.
    pub fn is_dialing_deferred(&self) -> bool {
        !self.shared.deferral.is_cancelled()
    }

    /// Closes the connections and stops dialing, as dropping the endpoint does.
    pub fn close_connections(&self) {
        self.shutdown.token().cancel();
    }

    /// Starts the deferred dials.
    pub fn dial_all_parties(&self) {
        self.shared.deferral.cancel();
    }

    /// Queues a message after earlier requests and ahead of uploads, if `party` is connected.
    pub fn send_request(&self, party: PartyId, pieces: Vec<Bytes>) {
        self.queue_message(party, pieces, Delivery::Control);
    }

    /// Queues a large message after earlier uploads, if `party` is connected.
    pub fn send_upload(&self, party: PartyId, group: u64, pieces: Vec<Bytes>) {
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: 0,
            tag: Some(SendTag { group, sequence: 0 }),
        };
        self.queue_message(party, pieces, delivery);
    }

    /// Drops the queued uploads of `group`, started or not.
    pub fn cancel_uploads(&self, party: PartyId, group: u64) {
        if let Some(channel) = self.shared.channels.get(party.to_index()) {
            channel.cancel_messages(group, &(0..1));
        }
    }

    /// Waits until every queued message is handed to the operating system, or lost with its connection.
    pub async fn wait_until_drained(&self) {
        for channel in &self.shared.channels {
            channel.wait_until_drained().await;
        }
    }

    /// Returns the parties from which a part of an incomplete message has arrived.
    pub fn get_sending_parties(&self) -> PartySet {
        let channels = &self.shared.channels;
        (self.shared.connector.get_parties())
            .filter(|party| {
                channels[party.to_index()]
                    .is_receiving
                    .load(Ordering::Relaxed)
            })
            .collect()
    }

    /// Returns the traffic with all parties.
    pub fn get_traffic(&self) -> Traffic {
        self.shared.counters.get_traffic()
    }

    fn queue_message(&self, party: PartyId, pieces: Vec<Bytes>, delivery: Delivery) {
        if let Some(channel) = self.shared.channels.get(party.to_index()) {
            channel.push_message(pieces, delivery);
        }
    }
}

impl ClientState {
    /// Keeps the first TCP connection that any party completes. That costs the others no TLS handshake,
    /// and needs no timeout for those that are down or cut off.
    async fn start_with_nearest_party(self: Arc<Self>) {
        let connector = &self.connector;
        let mut parties = Vec::from_iter(connector.get_parties());
        // Among equally near parties the first dial wins, so the members start at different ones.
        let first_index = usize::from(connector.member.0) % parties.len().max(1);
        parties.rotate_left(first_index);
        let connect_party = |party| async move {
            let addresses = connector.resolve_party(party).await.ok()?;
            Some((
                party,
                connector.connect_socket(party, &addresses).await.ok()?,
            ))
        };
        let find_nearest = async {
            let dials = FuturesUnordered::from_iter(parties.into_iter().map(connect_party));
            dials.filter_map(std::future::ready).next().await
        };
        let (party, socket) = self
            .deferral
            .run_until_cancelled(find_nearest)
            .await
            .flatten()
            .unzip();
        if party.is_none() {
            self.deferral.cancel();
        }
        self.start_connections(party, socket);
    }

    /// Connects to `first_party`, over `socket` if there is one, and to the others after the deferral.
    fn start_connections(
        self: &Arc<Self>,
        first_party: Option<PartyId>,
        mut socket: Option<ConnectedSocket>,
    ) {
        for party in self.connector.get_parties() {
            let is_first = Some(party) == first_party;
            let task =
                self.clone()
                    .maintain_connection(party, is_first, socket.take_if(|_| is_first));
            self.connector.spawn_task(task);
        }
    }

    async fn maintain_connection(
        self: Arc<Self>,
        party: PartyId,
        is_first: bool,
        mut socket: Option<ConnectedSocket>,
    ) {
        if !is_first {
            self.deferral.cancelled().await;
        }
        let mut backoff = RedialBackoff::new(MAX_REDIAL_DELAY);
        let mut fenced_addresses = Vec::new();
        loop {
            backoff.wait_for_dial().await;
            let Err(error) = self
                .dial_party(party, socket.take(), &mut fenced_addresses)
                .await;
            tracing::debug!(%party, %error, "no connection");
            self.deferral.cancel();
            // A fenced process does not speak for its party, which may still take part in the request.
            if !matches!(error, ConnectionError::Duplicate)
                && let Some(reason) = error.get_refusal_reason()
            {
                self.emit_event(ClientEvent::Refused { party, reason });
            }
        }
    }

    /// Runs one connection, over `socket` or a new one. `fenced_addresses` holds those at which the preceding dials
    /// reached a fenced process. They are skipped if the host name has another.
    async fn dial_party(
        &self,
        party: PartyId,
        socket: Option<ConnectedSocket>,
        fenced_addresses: &mut Vec<SocketAddr>,
    ) -> Result<Infallible, ConnectionError> {
        let mut skipped_addresses = std::mem::take(fenced_addresses);
        let mut addresses = match socket {
            Some(_) => Vec::new(),
            None => self.connector.resolve_party(party).await?,
        };
        if addresses
            .iter()
            .all(|address| skipped_addresses.contains(address))
        {
            skipped_addresses.clear();
        }
        addresses.retain(|address| !skipped_addresses.contains(address));
        let (connector, kind) = (&self.connector, ConnectionKind::Client);
        let (stream, address) = match socket {
            Some(socket) => {
                connector
                    .secure_socket(party, async { Ok(socket) }, kind)
                    .await?
            }
            None => connector.dial_addresses(party, &addresses, kind).await?,
        };
        let error = self.serve_connection(party, stream).await;
        if matches!(error, ConnectionError::Duplicate) {
            skipped_addresses.push(address);
            *fenced_addresses = skipped_addresses;
        }
        Err(error)
    }

    async fn serve_connection(&self, party: PartyId, stream: Stream) -> ConnectionError {
        let channel = &self.channels[party.to_index()];
        let connection = Connection {
            channel,
            reserved_channel: None,
            remote_process: None,
            datagrams: None,
            socket: None,
            writer: &channel.attach_writer(),
            counters: &self.counters,
            budget: &self.budget,
        };
        self.emit_event(ClientEvent::Connected(party));
        let handle_frame = |frame| self.emit_event(ClientEvent::Response { party, frame });
        let error = connection.exchange_messages(stream, handle_frame).await;
        channel.close_queue();
        channel.is_receiving.store(false, Ordering::Relaxed);
        self.emit_event(ClientEvent::Disconnected(party));
        error
    }

    fn emit_event(&self, event: ClientEvent) {
        // An application that dropped the receiver only sends.
        let _ = self.events.send(event);
    }
}
