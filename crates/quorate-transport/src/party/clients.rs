//! The client connections of a party.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use quorate_protocol::action::Delivery;
use quorate_protocol::ids::{ClientId, MemberId};

use super::{PartyEvent, PartyState};
use crate::channel::{Channel, Traffic, TrafficCounters};
use crate::config::MAX_CLIENT_CONNECTIONS_PER_MEMBER;
use crate::connection::Connection;
use crate::connector::Stream;
use crate::inbound::InboundBudget;
use crate::lock_mutex;

#[derive(Default)]
pub(super) struct Clients {
    /// By member, then by connection number.
    channels: Mutex<HashMap<MemberId, HashMap<u64, Arc<Channel>>>>,
    connection_count: AtomicU64,
    counters: TrafficCounters,
    budget: InboundBudget,
}

impl Clients {
    pub(super) fn send_response(&self, client: ClientId, pieces: Vec<Bytes>) {
        let channel = (lock_mutex(&self.channels).get(&client.member))
            .and_then(|channels| channels.get(&client.connection).cloned());
        if let Some(channel) = channel {
            channel.push_message(pieces, Delivery::Control);
        }
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        self.counters.get_traffic()
    }

    /// Runs a connection of `member`, or closes it if the member has too many.
    pub(super) async fn serve_connection(
        &self,
        state: &PartyState,
        member: MemberId,
        stream: Stream,
    ) {
        let Some((client, channel)) = self.register_client(member) else {
            tracing::warn!(
                member = member.0,
                MAX_CLIENT_CONNECTIONS_PER_MEMBER,
                "refused a client"
            );
            return;
        };
        let connection = Connection {
            channel: &channel,
            writer: &channel.attach_writer(),
            counters: &self.counters,
            budget: &self.budget,
            epoch: state.connector.epoch,
        };
        let handle_frame = |frame| (state.handle_event)(PartyEvent::Request { client, frame });
        let error = connection.exchange_messages(stream, handle_frame).await;
        tracing::debug!(?client, %error, "client closed");
        lock_mutex(&self.channels)
            .entry(member)
            .or_default()
            .remove(&client.connection);
        (state.handle_event)(PartyEvent::ClientClosed(client));
    }

    fn register_client(&self, member: MemberId) -> Option<(ClientId, Arc<Channel>)> {
        let mut channels = lock_mutex(&self.channels);
        let channels = channels.entry(member).or_default();
        (channels.len() < MAX_CLIENT_CONNECTIONS_PER_MEMBER).then(|| {
            let connection = self.connection_count.fetch_add(1, Ordering::Relaxed);
            (
                ClientId { member, connection },
                channels.entry(connection).or_default().clone(),
            )
        })
    }
}
