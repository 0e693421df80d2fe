//! Serves a client that cannot reach this party, through a party that it can reach.
//!
//! The client signs a relayed request, so the relay cannot act as another member. Every request is
//! idempotent, so a replay changes nothing. Each response has a MAC over the request's nonce, so the
//! relay cannot answer for another party.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::limits::MAX_PENDING_REQUEST_COUNT;
use quorate_api::mac::{Mac, MacKey, MacKeys};
use quorate_api::request::{RelayedRequest, RelayedResponse, RequestBody, ResponseBody};
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::RELAYED_REQUEST_LIFETIME;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::identity::Identity;
use quorate_types::ids::{ClientId, MemberId, PartyId, PartySet, encode_value};
use quorate_types::roster::LiveRoster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::input_commit::verify_commit_request;
use super::pending::Origin;
use super::{Requester, ServiceOutput};
use crate::context::Context;

/// Every bank's submissions are relayed, so the limit grows with the number of banks.
const ORIGIN_COUNT_PER_BANK: usize = 256;
/// A request or response of up to this size does not wait behind bulk data.
const MAX_CONTROL_BYTES: usize = 8 << 10;

/// How the responses to one relayed request reach its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReturnPath {
    pub relay: PartyId,
    nonce: u64,
    key: MacKey,
}

pub(super) struct Relay {
    roster: LiveRoster,
    keys: Arc<MacKeys>,
    /// When each origin with a relay expires.
    relayed_origins: BTreeMap<Origin, Timestamp>,
    /// Every relayed request is an origin, so they are too many for a scan per tick.
    next_scan_at: Timestamp,
}

/// A message between the relay and the party that serves the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayMessage {
    /// The client's connection to the relay.
    connection: u64,
    request_id: u64,
    payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Payload {
    Request(Box<Signed<RelayedRequest>>),
    Response {
        member: MemberId,
        nonce: u64,
        body: Bytes,
        mac: Mac,
    },
}

pub(super) fn forward_request(
    context: &mut Context,
    requester: Requester,
    targets: PartySet,
    request: Box<Signed<RelayedRequest>>,
) {
    if requester.origin.relay.is_none() && request.signer == requester.origin.client.member {
        send_payload(
            context,
            targets & context.responsive_peers,
            requester,
            Payload::Request(request),
        );
    }
}

pub(super) fn return_response(
    context: &mut Context,
    requester: Requester,
    ReturnPath { relay, nonce, key }: ReturnPath,
    body: &ResponseBody,
) {
    let body = Bytes::from(encode_value(body));
    let payload = Payload::Response {
        member: requester.origin.client.member,
        nonce,
        mac: key.compute_mac(&RelayedResponse { nonce, body: &body }),
        body,
    };
    send_payload(context, PartySet::from_iter([relay]), requester, payload);
}

fn send_payload(
    context: &mut Context,
    receivers: PartySet,
    requester: Requester,
    payload: Payload,
) {
    let size_bytes = match &payload {
        Payload::Request(request) => request.value.body.len(),
        Payload::Response { body, .. } => body.len(),
    };
    let message = RelayMessage {
        connection: requester.origin.client.connection,
        request_id: requester.request_id,
        payload,
    };
    let delivery = match size_bytes {
        ..=MAX_CONTROL_BYTES => Delivery::Control,
        _ => Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: CLIENT_PRIORITY,
            tag: None,
        },
    };
    (context.outbox).send_message(receivers, message.into(), delivery);
}

impl Relay {
    pub(crate) fn new(party: PartyId, roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
            keys: Arc::new(MacKeys::new(
                roster.clone(),
                identity,
                roster.expect_party_member(party),
            )),
            roster,
            relayed_origins: BTreeMap::new(),
            next_scan_at: Timestamp::default(),
        }
    }

    pub(crate) fn handle_message(
        &self,
        context: &mut Context,
        peer: PartyId,
        message: RelayMessage,
    ) {
        let RelayMessage {
            connection,
            request_id,
            payload,
        } = message;
        let build_requester = move |member, relay| Requester {
            origin: Origin {
                client: ClientId { member, connection },
                relay,
            },
            request_id,
        };
        match payload {
            Payload::Response {
                member,
                nonce,
                body,
                mac,
            } => {
                let body = ResponseBody::Relayed {
                    party: peer,
                    nonce,
                    body,
                    mac,
                };
                build_requester(member, None).send_response(context, body);
            }
            Payload::Request(request) if self.is_full() || request.value.relay != peer => {}
            Payload::Request(request) => {
                let (roster, keys) = (self.roster.clone(), self.keys.clone());
                context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                    let (relay, nonce) = (peer, request.value.nonce);
                    let path = (keys.derive_sending_key(request.signer)).map(|key| ReturnPath {
                        relay,
                        nonce,
                        key,
                    });
                    let requester = build_requester(request.signer, path);
                    let verified = request.verify_signature(&roster).ok();
                    let body = verified.and_then(|request| {
                        postcard::from_bytes::<RequestBody>(&request.body).ok()
                    });
                    let body = body.unwrap_or(RequestBody::Withdraw);
                    match verify_commit_request(&roster, request.signer, &body) {
                        Ok(()) => ServiceOutput::RelayedRequest(requester, body),
                        Err(refusal) => {
                            ServiceOutput::Response(requester, ResponseBody::Refused(refusal))
                        }
                    }
                });
            }
        }
    }

    fn is_full(&self) -> bool {
        let scaled_count = ORIGIN_COUNT_PER_BANK * self.roster.get_bank_count();
        self.relayed_origins.len() >= MAX_PENDING_REQUEST_COUNT.max(scaled_count)
    }

    pub(crate) fn renew_origin(&mut self, now: Timestamp, origin: Origin) {
        self.relayed_origins
            .insert(origin, now + RELAYED_REQUEST_LIFETIME);
    }

    pub(crate) fn take_expired_origins(&mut self, now: Timestamp) -> impl Iterator<Item = Origin> {
        let expired = (now >= self.next_scan_at).then(|| {
            self.next_scan_at = now + RELAYED_REQUEST_LIFETIME / 16;
            (self.relayed_origins).extract_if(.., move |_, time| *time <= now)
        });
        expired.into_iter().flatten().map(|(origin, _)| origin)
    }
}

#[cfg(test)]
mod tests {
    use quorate_api::request::InputProposal;

    use super::*;
    use crate::action::{Action, Outbox};
    use crate::directory::fixture::{
        create_context, create_resources, generate_roster, get_job_id,
    };
    use crate::message::TaskOutput;

    const CLIENT: ClientId = ClientId {
        member: MemberId(4),
        connection: 7,
    };

    fn create_relay() -> Relay {
        let resources = create_resources(&mut create_context(&mut Outbox::default()));
        let identity = Arc::new(Identity::from_secret_bytes(&[1; 32]));
        Relay::new(
            PartyId(0),
            resources.directory.get_roster().clone().into(),
            identity,
        )
    }

    fn create_key() -> MacKey {
        create_relay().keys.derive_sending_key(MemberId(3)).unwrap()
    }

    #[test]
    fn response_reaches_the_client_with_the_id_of_its_sender() {
        let payload = Payload::Response {
            member: CLIENT.member,
            nonce: 5,
            body: Bytes::new(),
            mac: create_key().compute_mac(&RelayedResponse {
                nonce: 5,
                body: &Bytes::new(),
            }),
        };
        let message = RelayMessage {
            connection: CLIENT.connection,
            request_id: 1,
            payload,
        };
        let mut outbox = Outbox::default();
        create_relay().handle_message(&mut create_context(&mut outbox), PartyId(2), message);
        let Some(Action::Respond { client, response }) = outbox.poll_action() else {
            panic!("expected a response")
        };
        assert_eq!(client, CLIENT);
        assert!(matches!(
            response.body,
            ResponseBody::Relayed {
                party: PartyId(2),
                nonce: 5,
                ..
            }
        ));
    }

    #[test]
    fn relayed_proposal_needs_the_signature_of_its_bank() {
        let relay = create_relay();
        let (roster, identity) = (&relay.roster, generate_roster().1.remove(1));
        let member = roster.find_by_keys(&identity.get_public_keys()).unwrap();
        let is_served = |signed_position| {
            let (job, proposal) = (get_job_id(), InputProposal::Confirmation { nonce: 0 });
            let body = RequestBody::CommitInput {
                signature: proposal.sign_value(roster, &identity, (&job, signed_position)),
                job,
                position: 1,
                proposal: Box::new(proposal),
                reports_holding: false,
            };
            let request = RelayedRequest {
                relay: PartyId(2),
                nonce: 5,
                body: encode_value(&body).into(),
            };
            let message = RelayMessage {
                connection: 0,
                request_id: 1,
                payload: Payload::Request(Signed::new(roster, &identity, member, request).into()),
            };
            let mut outbox = Outbox::default();
            relay.handle_message(&mut create_context(&mut outbox), PartyId(2), message);
            let Some(Action::Compute(task)) = outbox.poll_action() else {
                panic!("expected a task")
            };
            matches!((task.run)(), TaskOutput::Service(output)
                if matches!(*output, ServiceOutput::RelayedRequest(_, RequestBody::CommitInput { .. })))
        };
        assert_eq!([1, 2].map(is_served), [true, false]);
    }

    #[test]
    fn origin_expires_one_lifetime_after_its_last_renewal() {
        let (mut relay, start) = (create_relay(), Timestamp::default());
        let origin = Origin {
            client: CLIENT,
            relay: Some(ReturnPath {
                relay: PartyId(1),
                nonce: 0,
                key: create_key(),
            }),
        };
        relay.renew_origin(start, origin);
        relay.renew_origin(start + RELAYED_REQUEST_LIFETIME, origin);
        let expired_counts = [1, 2, 3].map(|count| {
            relay
                .take_expired_origins(start + count * RELAYED_REQUEST_LIFETIME)
                .count()
        });
        assert_eq!(expired_counts, [0, 1, 0]);
    }
}
