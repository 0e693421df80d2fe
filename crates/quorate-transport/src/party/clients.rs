//! The client connections of a party.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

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

/// The refused clients return at this interval, so their handshakes take at most a tenth of a core.
const RETURN_INTERVAL: Duration = Duration::from_millis(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
/// It is below the clients' default timeout without progress.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
struct ClientTable {
    /// By member, then by connection number.
    channels: HashMap<MemberId, HashMap<u64, Arc<Channel>>>,
    /// The number of entries in `channels`.
    open_count: usize,
    admitted_count: u64,
    /// When the client that was refused last returns.
    last_return_at: Option<Instant>,
}

impl ClientTable {
    /// Returns the new connection, or the frame that refuses it. Any member may use `shared_count` descriptors.
    /// As many again are divided evenly, so that no member can lock out another.
    fn register_client(
        &mut self,
        member: MemberId,
        party_count: usize,
        shared_count: usize,
    ) -> Result<(ClientId, Arc<Channel>), Header> {
        let member_count = self.channels.len().max(party_count).max(1);
        let channels = self.channels.entry(member).or_default();
        if channels.len() >= MAX_CLIENT_CONNECTIONS_PER_MEMBER {
            tracing::warn!(
                member = member.0,
                MAX_CLIENT_CONNECTIONS_PER_MEMBER,
                "refused a client"
            );
            return Err(Header::ConnectionLimit);
        }
        let has_own_descriptor = channels.len() < shared_count.div_ceil(member_count)
            && self.open_count < 2 * shared_count;
        if self.open_count >= shared_count && !has_own_descriptor {
            return Err(Header::Full {
                retry_delay_ms: self.schedule_return(Instant::now()).as_millis() as u16,
                admitted_count: self.admitted_count as u32,
            });
        }
        let connection = self.admitted_count;
        self.admitted_count += 1;
        self.open_count += 1;
        let channel = channels.entry(connection).or_default().clone();
        Ok((ClientId { member, connection }, channel))
    }

    fn remove_client(&mut self, client: ClientId) {
        (self.channels.entry(client.member).or_default()).remove(&client.connection);
        self.open_count -= 1;
    }

    /// Returns the delay of a client that is refused at `now`. It follows all that were refused before.
    fn schedule_return(&mut self, now: Instant) -> Duration {
        let next_at = (self.last_return_at).map_or(now, |time| time + RETURN_INTERVAL);
        let delay = (next_at - now).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.last_return_at = Some(now + delay);
        delay
    }
}

pub(super) struct Clients {
    table: Mutex<ClientTable>,
    counters: TrafficCounters,
    budget: InboundBudget,
}

impl Clients {
    pub(super) fn new() -> Self {
        Self {
            table: Mutex::default(),
            counters: TrafficCounters::default(),
            budget: InboundBudget::create_for_uploads(),
        }
    }

    pub(super) fn send_response(&self, client: ClientId, pieces: Vec<Bytes>) {
        let channel = (self.table.lock().channels.get(&client.member))
            .and_then(|channels| channels.get(&client.connection).cloned());
        if let Some(channel) = channel {
            channel.push_message(pieces, Delivery::Control);
        }
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        self.counters.get_traffic()
    }

    /// Runs a connection of `member`, or refuses it if there are too many or this process is fenced.
    pub(super) async fn serve_connection(
        &self,
        state: &PartyState,
        member: MemberId,
        stream: Stream,
    ) {
        if state.fence.is_fenced() {
            return send_last_frame(stream, Header::Duplicate).await;
        }
        let shared_count = compute_descriptor_share(4);
        let registration =
            (self.table.lock()).register_client(member, state.peers.len(), shared_count);
        let (client, channel) = match registration {
            Ok(registration) => registration,
            Err(refusal) => return send_last_frame(stream, refusal).await,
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
            write_period: std::time::Duration::ZERO,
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
        self.table.lock().remove_client(client);
        (state.handle_event)(PartyEvent::ClientClosed(client));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_party_spaces_the_returns_and_still_admits_another_member() {
        let mut table = ClientTable::default();
        let mut register_client = |member| table.register_client(MemberId(member), 2, 4);
        let clients = [0; 4].map(|member| register_client(member).unwrap().0);
        let delays_ms = Vec::from_iter((0..1000).map(|_| match register_client(0).err() {
            Some(Header::Full { retry_delay_ms, .. }) => retry_delay_ms,
            refusal => panic!("expected Full, got {refusal:?}"),
        }));
        assert!(
            delays_ms[0] >= 500 && delays_ms[999] > 1000,
            "{delays_ms:?}"
        );
        let other_client = register_client(1).unwrap().0;
        table.remove_client(other_client);
        table.remove_client(clients[0]);
        assert!(table.register_client(MemberId(0), 2, 4).is_ok());
    }
}
