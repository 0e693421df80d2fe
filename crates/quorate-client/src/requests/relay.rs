//! Reaches the parties that are undialed or behind a cut link through a connected party.

use std::time::Duration;

use quorate_api::request::{RelayedRequest, RelayedResponse, RequestBody, ResponseBody};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::host::environment::{Channel, ChannelEvent, Environment};
use crate::requests::exchange::{estimate_transfer_time, estimate_upload_time};

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// With 2t+1 usable connections, or with gateways, the interval doubles up to this. A party keeps a relayed request for 10 s.
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(4);

/// The relaying of one request.
pub(crate) struct Relay {
    pub(crate) next_attempt_at: Timestamp,
    started_at: Timestamp,
    attempt_count: usize,
    nonce: Option<u64>,
    /// When the last attempt was due, also if no party was connected.
    attempted_at: Option<Timestamp>,
    /// The relay of the next attempt.
    selected_relay: Option<PartyId>,
    /// That of the last one.
    pub(crate) last_relay: Option<PartyId>,
}

impl Relay {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self {
            next_attempt_at: now + ATTEMPT_INTERVAL,
            started_at: now,
            attempt_count: 0,
            nonce: None,
            attempted_at: None,
            selected_relay: None,
            last_relay: None,
        }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.attempt_count > 0
    }

    /// Selects `party` for the next attempt, and returns whether one has been due before.
    pub(crate) fn select_relay(&mut self, party: PartyId) -> bool {
        self.selected_relay = Some(party);
        self.attempted_at.is_some()
    }

    /// Lets the next attempt follow at the shortest interval, because a party has asked for a repetition.
    pub(crate) fn reset_backoff(&mut self) {
        if let Some(time) = self.attempted_at {
            self.next_attempt_at = self.next_attempt_at.min(time + ATTEMPT_INTERVAL);
        }
    }

    /// Relays `body` to the unconnected ones of `parties`, which owe an answer. A connection does not
    /// prove that its party can answer, so 2t+1 of them only delay this. Each attempt uses the next one.
    pub(crate) fn relay_request<E: Environment>(
        &mut self,
        client: &Client<E>,
        channel: &mut E::Channel,
        (parties, refusing_parties): (PartySet, PartySet),
        body: &RequestBody,
    ) {
        self.next_attempt_at = client.compute_deadline(ATTEMPT_INTERVAL);
        self.attempted_at = Some(client.environment.get_time());
        let connected = client.environment.get_connected_parties();
        let targets = parties - connected;
        let has_quorum = (connected - refusing_parties).len() >= client.get_quorum_size();
        let upload_time = u32::from(has_quorum) * estimate_upload_time(client, body);
        let elapsed = client.environment.get_time() - self.started_at;
        if connected.is_empty() || targets.is_empty() || elapsed < upload_time {
            return;
        }
        let size_bytes = self.forward_request(client, channel, (parties, targets), body);
        let interval = match has_quorum || client.environment.is_dialing_deferred() {
            true => elapsed.clamp(ATTEMPT_INTERVAL, MAX_ATTEMPT_INTERVAL),
            false => ATTEMPT_INTERVAL,
        };
        self.next_attempt_at = (client.compute_scaled_deadline(ATTEMPT_INTERVAL))
            .max(client.compute_deadline(interval))
            + upload_time
            + estimate_transfer_time(size_bytes as u64);
    }

    /// Has one connected party pass `body` on to `targets`, and returns its encoded size. `parties` owe an answer.
    pub(crate) fn forward_request<E: Environment>(
        &mut self,
        client: &Client<E>,
        channel: &mut E::Channel,
        (parties, targets): (PartySet, PartySet),
        body: &RequestBody,
    ) -> usize {
        let connected = client.environment.get_connected_parties();
        let generate_nonce = || Digest(client.environment.generate_seed()).to_prefix();
        let nonce = *self.nonce.get_or_insert_with(generate_nonce);
        // The parties that have given their final answer are the likeliest to work.
        let relays = (connected - parties)
            .iter()
            .chain((connected & parties).iter());
        let mut relays = Vec::from_iter(relays);
        relays.rotate_left(self.attempt_count % connected.len().max(1));
        relays.sort_by_key(|&party| Some(party) == self.last_relay);
        let relay = (self.selected_relay.take())
            .filter(|&party| connected.contains(party))
            .or_else(|| relays.first().copied());
        (self.attempt_count, self.last_relay) = (self.attempt_count + 1, relay);
        let Some(relay) = relay else {
            return 0;
        };
        let request = RelayedRequest {
            relay,
            nonce,
            body: encode_value(body).into(),
        };
        let size_bytes = request.body.len();
        let request = Box::new(Signed::new(
            &client.roster,
            &client.identity,
            client.member,
            request,
        ));
        channel.send_request(
            PartySet::from_iter([relay]),
            &RequestBody::Relay(targets, request),
        );
        size_bytes
    }

    /// Returns a relayed response as if its party had sent it directly, or `None` unless that party has
    /// sent it for this request.
    pub(crate) fn unwrap_event(
        &self,
        client: &Client<impl Environment>,
        event: ChannelEvent,
    ) -> Option<ChannelEvent> {
        let ChannelEvent::Response(
            _,
            ResponseBody::Relayed {
                party,
                nonce,
                body,
                mac,
            },
        ) = &event
        else {
            return Some(event);
        };
        let nonce = self.nonce.filter(|own| own == nonce)?;
        let key = client
            .mac_keys
            .derive_receiving_key(client.roster.get_party_member(*party)?)?;
        let is_authentic = client.roster.get_parties().contains(*party)
            && key.verify_mac(&RelayedResponse { nonce, body }, *mac);
        let body = postcard::from_bytes(body).ok().filter(|_| is_authentic)?;
        Some(ChannelEvent::Response(*party, body))
    }
}
