//! The endpoint of a client: reconnecting connections to all parties, or to a few gateways.

mod dialer;
mod gateways;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{PartyId, PartySet};
use tokio::sync::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::dialer::Dialer;
use self::gateways::Gateways;
use crate::channel::{Channel, Traffic, TrafficCounters};
use crate::config::TransportConfig;
use crate::connector::{Connector, SocketFactory};
use crate::error::TransportError;
use crate::inbound::{InboundBudget, InboundFrame};
use crate::listener::Listener;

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
    /// The party has no capacity for a further client. The endpoint returns at the time that the party has named.
    Full {
        /// The party that was dialed.
        party: PartyId,
        /// Whether it has admitted other clients since its last refusal, or this is its first.
        has_progressed: bool,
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
    /// The bank's own party, or the nearest one if it has none. One other follows if that connection
    /// fails, or on request.
    Nearest,
    /// Like `Nearest`, but a bank without a party starts at this index, modulo the number of parties.
    Spread(usize),
}

/// Connections from a client to the parties. Dropping the endpoint closes them.
pub struct ClientEndpoint {
    shared: Arc<ClientState>,
    shutdown: DropGuard,
}

struct ClientState {
    connector: Connector,
    own_party: Option<PartyId>,
    channels: Vec<Channel>,
    dialers: Vec<Arc<Mutex<Dialer>>>,
    gateways: Gateways,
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
            dialers: (connector.get_parties())
                .map(|party| Arc::new(Mutex::new(Dialer::new(party))))
                .collect(),
            gateways: Gateways::default(),
            own_party: connector.find_party(connector.member),
            connector,
            counters: TrafficCounters::default(),
            budget: InboundBudget::default(),
            events,
            deferral: CancellationToken::new(),
        });
        if dialing == Dialing::AllParties {
            shared.deferral.cancel();
        } else {
            if shared.own_party.is_none() {
                shared.gateways.request_gateway();
            }
            let task = shared.clone().maintain_gateways(dialing);
            let task = shared.deferral.clone().run_until_cancelled_owned(task);
            (shared.connector).spawn_task(async { task.await.unwrap_or_default() });
        }
        for party in shared.connector.get_parties() {
            (shared.connector).spawn_task(shared.clone().maintain_connection(party));
        }
        Ok((Self { shared, shutdown }, receiver))
    }

    /// Returns whether the endpoint keeps only its gateways, in place of a connection to each party.
    pub fn is_dialing_deferred(&self) -> bool {
        !self.shared.deferral.is_cancelled()
    }

    /// Closes the connections and stops dialing, as dropping the endpoint does.
    pub fn close_connections(&self) {
        self.shutdown.token().cancel();
    }

    /// Connects to one further party, because those that are connected do not suffice. At the limit of gateways,
    /// it replaces an idle one. A request during or just after another one has no effect.
    pub fn add_gateway(&self) {
        self.shared.gateways.request_gateway();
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
    /// Connects to the bank's own party at once, and to any other `party` once all are dialed.
    async fn maintain_connection(self: Arc<Self>, party: PartyId) {
        if Some(party) != self.own_party {
            self.deferral.cancelled().await;
        }
        let mut dialer = self.dialers[party.to_index()].lock().await;
        dialer.maintain_connection(&self).await;
    }

    fn emit_event(&self, event: ClientEvent) {
        // An application that dropped the receiver only sends.
        let _ = self.events.send(event);
    }
}
