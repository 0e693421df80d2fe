//! Reaches the parties that are undialed or behind a cut link through a connected party.

use std::time::Duration;

use quorate_api::request::{RelayedRequest, RequestBody, ResponseBody};
use quorate_types::ids::{Digest, PartySet, encode_value};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::environment::{Channel, ChannelEvent, Environment};
use crate::exchange::estimate_transfer_time;

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// The relaying of one request.
pub(crate) struct Relay {
    pub(crate) next_attempt_at: Timestamp,
    attempt_count: usize,
    nonce: Option<u64>,
}

impl Relay {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self {
            next_attempt_at: now + ATTEMPT_INTERVAL,
            attempt_count: 0,
            nonce: None,
        }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.attempt_count > 0
    }

    /// Relays `body` to the unconnected ones of `parties`, if the connected ones are no quorum.
    /// Each attempt uses the next connected party.
    pub(crate) fn relay_request<E: Environment>(
        &mut self,
        client: &Client<E>,
        channel: &mut E::Channel,
        parties: PartySet,
        body: &RequestBody,
    ) {
        self.next_attempt_at = client.compute_deadline(ATTEMPT_INTERVAL);
        let connected = client.environment.get_connected_parties();
        let targets = parties - connected;
        if connected.is_empty() || connected.len() >= client.get_quorum_size() || targets.is_empty()
        {
            return;
        }
        let generate_nonce = || Digest(client.environment.generate_seed()).to_prefix();
        let nonce = *self.nonce.get_or_insert_with(generate_nonce);
        let relay = connected.iter().nth(self.attempt_count % connected.len());
        self.attempt_count += 1;
        let request = RelayedRequest {
            nonce,
            body: encode_value(body).into(),
        };
        self.next_attempt_at = client.compute_scaled_deadline(ATTEMPT_INTERVAL)
            + estimate_transfer_time(request.body.len() as u64);
        let request = Box::new(Signed::new(&client.identity, client.member, request));
        channel.send_request(
            relay.into_iter().collect(),
            &RequestBody::Relay(targets, request),
        );
    }

    /// Returns a relayed response to this request as if its party had sent it directly.
    pub(crate) fn unwrap_event(&self, event: ChannelEvent) -> Option<ChannelEvent> {
        let ChannelEvent::Response(_, ResponseBody::Relayed { party, nonce, body }) = &event else {
            return Some(event);
        };
        let body = postcard::from_bytes(body)
            .ok()
            .filter(|_| self.nonce == Some(*nonce))?;
        Some(ChannelEvent::Response(*party, body))
    }
}
