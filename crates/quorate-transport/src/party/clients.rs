//! The client connections of a party.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{ClientId, MemberId};

use super::greeting::send_last_frame;
use super::{PartyEvent, PartyState};
use crate::channel::{Channel, Traffic, TrafficCounters};
use crate::config::MAX_CLIENT_CONNECTIONS_PER_MEMBER;
use crate::connection::Connection;
use crate::connector::Stream;
use crate::descriptors::compute_descriptor_share;
use crate::error::ConnectionError;
use crate::frame::Header;
use crate::inbound::InboundBudget;

/// Why a client is not served.
enum Shortage {
    MemberLimit,
    Descriptors,
}

pub(super) struct Clients {
    /// By member, then by connection number.
    channels: Mutex<HashMap<MemberId, HashMap<u64, Arc<Channel>>>>,
    connection_count: AtomicU64,
    counters: TrafficCounters,
    budget: InboundBudget,
}

impl Clients {
    pub(super) fn new() -> Self {
        Self {
            channels: Mutex::default(),
            connection_count: AtomicU64::default(),
            counters: TrafficCounters::default(),
            budget: InboundBudget::create_for_uploads(),
        }
    }

    pub(super) fn send_response(&self, client: ClientId, pieces: Vec<Bytes>) {
        let channel = (self.channels.lock().get(&client.member))
            .and_then(|channels| channels.get(&client.connection).cloned());
        if let Some(channel) = channel {
            channel.push_message(pieces, Delivery::Control);
        }
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        self.counters.get_traffic()
    }

    /// Runs a connection of `member`, or closes it if the member has too many or this process is fenced.
    pub(super) async fn serve_connection(
        &self,
        state: &PartyState,
        member: MemberId,
        stream: Stream,
    ) {
        if state.fence.is_fenced() {
            return send_last_frame(stream, Header::Duplicate).await;
        }
        let (client, channel) = match self.register_client(member, state.peers.len()) {
            Ok(registration) => registration,
            // The client redials, and so waits for a descriptor.
            Err(Shortage::Descriptors) => {
                return tracing::debug!(member = member.0, "no descriptor for a client");
            }
            Err(Shortage::MemberLimit) => {
                tracing::warn!(
                    member = member.0,
                    MAX_CLIENT_CONNECTIONS_PER_MEMBER,
                    "refused a client"
                );
                return send_last_frame(stream, Header::ConnectionLimit).await;
            }
        };
        let connection = Connection {
            channel: &channel,
            reserved_channel: None,
            remote_process: None,
            datagrams: None,
            socket: None,
            writer: &channel.attach_writer(),
            counters: &self.counters,
            budget: &self.budget,
        };
        let handle_frame = |frame| (state.handle_event)(PartyEvent::Request { client, frame });
        let revocation = (state.connector.identity).wait_until_revoked(stream.get_ref().1, member);
        let error = tokio::select! {
            biased;
            () = revocation => ConnectionError::Violation("the key has left the roster"),
            error = connection.exchange_messages(stream, handle_frame) => error,
            () = state.fence.wait_for_state(true) => ConnectionError::Fenced,
        };
        tracing::debug!(?client, %error, "client closed");
        self.channels
            .lock()
            .entry(member)
            .or_default()
            .remove(&client.connection);
        (state.handle_event)(PartyEvent::ClientClosed(client));
    }

    /// Any member may use one quarter of the file descriptors. A second quarter is divided evenly,
    /// so that no member can lock out another.
    fn register_client(
        &self,
        member: MemberId,
        party_count: usize,
    ) -> Result<(ClientId, Arc<Channel>), Shortage> {
        let mut channels = self.channels.lock();
        let total_count: usize = channels.values().map(HashMap::len).sum();
        let member_count = channels.len().max(party_count).max(1);
        let channels = channels.entry(member).or_default();
        let shared_count = compute_descriptor_share(4);
        if channels.len() >= MAX_CLIENT_CONNECTIONS_PER_MEMBER {
            return Err(Shortage::MemberLimit);
        }
        let has_own_descriptor =
            channels.len() < shared_count.div_ceil(member_count) && total_count < 2 * shared_count;
        if total_count >= shared_count && !has_own_descriptor {
            return Err(Shortage::Descriptors);
        }
        let connection = self.connection_count.fetch_add(1, Ordering::Relaxed);
        Ok((
            ClientId { member, connection },
            channels.entry(connection).or_default().clone(),
        ))
    }
}
