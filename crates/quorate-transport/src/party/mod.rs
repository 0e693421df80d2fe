//! The endpoint of a party: connections to its peers, and from clients.

mod admission;
mod backlog;
mod clients;
#[cfg(test)]
mod datagram_tests;
mod fence;
mod greeting;
mod inbound_limit;
mod overflow;
mod pacer;
mod peer;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_types::delivery::Delivery;
use quorate_types::entropy::Entropy;
use quorate_types::ids::{ClientId, MemberId, PartyId, PartySet};
use rand::Rng;
use tokio_util::sync::DropGuard;

use self::clients::Clients;
pub use self::fence::FENCE_REASON;
use self::fence::Fence;
use self::inbound_limit::InboundLimit;
use self::pacer::{PacedMessage, Pacer};
use self::peer::Peer;
use crate::channel::Traffic;
use crate::config::TransportConfig;
use crate::connector::Connector;
use crate::error::TransportError;
use crate::frame::ProcessId;
use crate::inbound::{InboundBudget, InboundFrame};
use crate::listener::{AcceptedConnection, Listener, Service};
use crate::tls::{ConnectionKind, Lane};

/// An event of a [`PartyEndpoint`].
#[derive(Debug)]
pub enum PartyEvent {
    /// A peer sent a message.
    Message {
        /// The sender.
        from: PartyId,
        /// The message.
        frame: InboundFrame,
    },
    /// Both connections to a peer are ready, or one is lost. In both cases, earlier messages in either
    /// direction may be lost. `is_connected` repeats as true when a connection is replaced.
    ConnectionChange {
        /// The peer.
        peer: PartyId,
        /// Whether both connections are ready.
        is_connected: bool,
    },
    /// A client sent a message.
    Request {
        /// The connection.
        client: ClientId,
        /// The message.
        frame: InboundFrame,
    },
    /// A client's connection ended. This is its last event.
    ClientClosed(ClientId),
}

/// The state of the connections to one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerStatus {
    /// Whether both connections are ready.
    pub is_connected: bool,
    /// The recent round-trip time of the control connection.
    pub round_trip_time: Option<Duration>,
    /// The size of the messages that wait to be sent.
    pub queued_bytes: usize,
    /// The traffic since the endpoint started.
    pub traffic: Traffic,
}

/// The connections of one party. Its methods never block, and may be called from any thread.
/// Dropping the endpoint closes the connections.
pub struct PartyEndpoint {
    shared: Arc<PartyState>,
    _listener: Listener,
    _shutdown: DropGuard,
}

struct PartyState {
    connector: Connector,
    process: ProcessId,
    fence: Fence,
    /// Indexed by party. The entry of this party never connects.
    peers: Vec<Peer>,
    /// Indexed by lane, so that bulk messages cannot block control messages.
    peer_budgets: [InboundBudget; 2],
    clients: Clients,
    pacer: Pacer,
    inbound_limit: Mutex<InboundLimit>,
    /// When the channels under a peer's rate limit last got credit.
    credited_at: Mutex<Instant>,
    handle_event: Box<dyn Fn(PartyEvent) + Send + Sync>,
}

impl PartyEndpoint {
    /// Starts to accept on `listener` and to dial every peer. Must be called inside a tokio runtime.
    ///
    /// `handle_event` runs on the runtime's threads and must not block. It can push to an unbounded
    /// channel, because [`InboundFrame`] applies backpressure.
    pub fn start_listening(
        config: TransportConfig,
        listener: &Listener,
        handle_event: impl Fn(PartyEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let member = config.find_own_member().ok_or(TransportError::UnknownKey)?;
        let endpoint = Self::start_serving(config, listener, handle_event)?;
        let shared = &endpoint.shared;
        let own_party = (shared.connector.find_party(member)).ok_or(TransportError::NotParty)?;
        let state = shared.clone();
        shared.connector.spawn_task(async move {
            let PartyState {
                connector,
                fence,
                process,
                ..
            } = &*state;
            fence.detect_duplicate(connector, own_party, *process).await;
        });
        let state = shared.clone();
        shared.connector.spawn_task(async move {
            let send_message = |message: PacedMessage| {
                if let Some(peer) = state.peers.get(message.receiver.to_index()) {
                    (peer.get_channel(Lane::Bulk)).push_message(message.pieces, message.delivery);
                }
            };
            state.pacer.release_messages(send_message).await
        });
        for party in shared
            .connector
            .get_parties()
            .filter(|&party| party != own_party)
        {
            for lane in [Lane::Control, Lane::Bulk] {
                let state = shared.clone();
                shared.connector.spawn_task(async move {
                    state.peers[party.to_index()]
                        .maintain_lane(&state, lane)
                        .await;
                });
            }
        }
        Ok(endpoint)
    }

    /// Like [`Self::start_listening`], but dials nobody. Without parties in `config`, the endpoint only
    /// serves clients, and its own key need not be among theirs.
    pub fn start_serving(
        config: TransportConfig,
        listener: &Listener,
        handle_event: impl Fn(PartyEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let (connector, shutdown) = Connector::new(config, listener.get_sockets())?;
        let peers: Vec<Peer> = connector.get_parties().map(Peer::new).collect();
        let party_count = peers.len();
        let shared = Arc::new(PartyState {
            connector,
            process: ProcessId(Entropy::System.random()),
            fence: Fence::new(peers.len().saturating_sub(1)),
            peers,
            peer_budgets: [
                InboundBudget::default(),
                InboundBudget::create_for_uploads(),
            ],
            clients: Clients::new(),
            pacer: Pacer::default(),
            inbound_limit: InboundLimit::new(Instant::now(), party_count).into(),
            credited_at: Instant::now().into(),
            handle_event: Box::new(handle_event),
        });
        listener.add_service(&shared);
        Ok(Self {
            shared,
            _listener: listener.clone(),
            _shutdown: shutdown,
        })
    }

    /// Replaces [`TransportConfig::member_keys`], and closes the connections of the clients whose keys
    /// are no longer in it. The keys of the parties stay.
    pub fn set_member_keys(&self, keys: BTreeMap<MemberId, [u8; 32]>) {
        self.shared.connector.set_member_keys(keys);
    }

    /// Queues the concatenation of `pieces` for those of `receivers` that have a connection.
    pub fn send_message(&self, receivers: PartySet, pieces: &[Bytes], delivery: Delivery) {
        let receivers = self.shared.pacer.push_message(receivers, pieces, delivery);
        let lane = match delivery {
            Delivery::Control => Lane::Control,
            Delivery::Bulk { .. } => Lane::Bulk,
        };
        for peer in self.select_peers(receivers) {
            peer.get_channel(lane)
                .push_message(pieces.to_vec(), delivery);
        }
    }

    /// Drops the queued messages, started or not, whose tag has `group` and a sequence in `sequences`.
    pub fn cancel_sends(&self, receivers: PartySet, group: u64, sequences: Range<u64>) {
        (self.shared.pacer).cancel_messages(receivers, group, &sequences);
        for peer in self.select_peers(receivers) {
            peer.get_channel(Lane::Bulk)
                .cancel_messages(group, &sequences);
        }
    }

    /// Asks the peers to send at most `bytes_per_second` of bulk data together, besides what clients wait for, and sends
    /// no more than that besides uploads. Call it on every tick, which also paces the data for peers with such limits.
    pub fn set_rate_limit(&self, bytes_per_second: Option<u64>) {
        let (now, peers) = (Instant::now(), &self.shared.peers);
        let duration = now - std::mem::replace(&mut *self.shared.credited_at.lock(), now);
        let channels = peers.iter().map(|peer| peer.get_channel(Lane::Bulk));
        let uplink_rate = bytes_per_second.map(|rate| {
            let backlogged = channels
                .clone()
                .filter(|channel| channel.get_queued_bytes() > 0);
            rate / backlogged.count().max(1) as u64
        });
        (channels.clone()).for_each(|channel| channel.add_credit(duration, uplink_rate));
        let sizes = channels.map(|channel| channel.received_bytes.load(Ordering::Relaxed));
        let mut limit = self.shared.inbound_limit.lock();
        let rates = limit.divide_rate(now, bytes_per_second.unwrap_or(0), sizes);
        for (peer, rate) in peers.iter().zip(rates) {
            let limit_kib = rate.div_ceil(1024).try_into().unwrap_or(0);
            peer.get_channel(Lane::Control).set_local_limit(limit_kib);
        }
    }

    /// While the link is reserved, this party and its peers hold back the bulk messages between them,
    /// except for this party's uploads and the data that clients wait for. Call it on every tick.
    /// `is_dispensable` gets the peers with a reservation or a rate limit, and tells whether the cluster has a
    /// quorum without them. Otherwise all of those are ignored.
    pub fn set_link_reserved(
        &self,
        is_reserved: bool,
        is_dispensable: impl FnOnce(PartySet) -> bool,
    ) {
        let peers = &self.shared.peers;
        let is_reserving = |peer: &PartyId| {
            let channel = peers[peer.to_index()].get_channel(Lane::Bulk);
            channel.is_reserved_remotely() || channel.has_remote_limit()
        };
        let reserving_peers: PartySet = PartySet::with_all(peers.len())
            .iter()
            .filter(is_reserving)
            .collect();
        let has_limit = |peer: &Peer| peer.get_channel(Lane::Control).get_local_limit() > 0;
        let is_ignoring =
            (is_reserved || peers.iter().any(has_limit) || !reserving_peers.is_empty())
                && !is_dispensable(reserving_peers);
        for peer in peers {
            peer.get_channel(Lane::Bulk)
                .set_ignores_reservations(is_ignoring);
            for lane in [Lane::Control, Lane::Bulk] {
                peer.get_channel(lane).set_local_reservation(is_reserved);
            }
        }
    }

    /// Queues a message after the earlier responses to `client`, if it is still connected.
    pub fn send_response(&self, client: ClientId, pieces: Vec<Bytes>) {
        self.shared.clients.send_response(client, pieces);
    }

    /// Returns the state of the connections to `peer`.
    pub fn get_peer_status(&self, peer: PartyId) -> PeerStatus {
        self.shared
            .peers
            .get(peer.to_index())
            .map(Peer::get_status)
            .unwrap_or_default()
    }

    /// Returns the recent round-trip time to each party that has a connection.
    pub fn get_round_trip_times(&self) -> Vec<Option<Duration>> {
        let parties = PartySet::with_all(self.shared.peers.len()).iter();
        let statuses = parties.map(|party| self.get_peer_status(party));
        statuses
            .map(|status| status.round_trip_time.filter(|_| status.is_connected))
            .collect()
    }

    /// Returns the share of the peers that are connected and have messages waiting for their link.
    pub fn get_backlogged_peer_fraction(&self) -> f64 {
        let statuses = self.shared.peers.iter().map(Peer::get_status);
        let backlogged = statuses.filter(|status| status.is_connected && status.queued_bytes > 0);
        backlogged.count() as f64 / (self.shared.peers.len() - 1).max(1) as f64
    }

    /// Returns the traffic with all peers and clients.
    pub fn get_traffic(&self) -> Traffic {
        let peer_traffic = self.shared.peers.iter().map(Peer::get_traffic);
        peer_traffic
            .chain([self.shared.clients.get_traffic()])
            .sum()
    }

    /// Returns why this party's sockets cannot use BBR.
    pub fn get_congestion_control_error(&self) -> Option<&str> {
        self.shared.connector.sockets.congestion_control.get_error()
    }

    /// Returns whether most peers admit another process with this identity key. This process then has
    /// no connections, until they would admit it.
    pub fn is_fenced(&self) -> bool {
        self.shared.fence.is_fenced()
    }

    fn select_peers(&self, parties: PartySet) -> impl Iterator<Item = &Peer> {
        parties
            .iter()
            .filter_map(|party| self.shared.peers.get(party.to_index()))
    }
}

impl PartyState {
    fn find_peer(&self, member: MemberId) -> Option<&Peer> {
        self.peers
            .get(self.connector.find_party(member)?.to_index())
    }

    async fn serve_connection(self: Arc<Self>, connection: AcceptedConnection) {
        let (stream, member, kind) = (connection.stream, connection.member, connection.kind);
        match self.find_peer(member) {
            _ if kind == ConnectionKind::Client => {
                self.clients.serve_connection(&self, member, stream).await;
            }
            Some(peer) if member != self.connector.member || kind == ConnectionKind::Probe => {
                if let Err(error) = peer.accept_connection(&self, kind, stream).await {
                    tracing::debug!(member = member.0, ?kind, %error, "accepted connection ended");
                }
            }
            _ => tracing::warn!(member = member.0, "refused a member that is not a peer"),
        }
    }
}

impl Service for PartyState {
    fn get_connector(&self) -> &Connector {
        &self.connector
    }

    fn start_connection(self: Arc<Self>, connection: AcceptedConnection) {
        (self.connector).spawn_task(self.clone().serve_connection(connection));
    }
}
