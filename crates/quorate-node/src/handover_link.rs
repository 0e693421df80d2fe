//! The connections of a handover. The new parties are clients of the old ones, and the parties of one side are peers.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_protocol::host::{HandoverLink, LinkFrame, Side};
use quorate_transport::membership::MemberFiles;
use quorate_transport::{
    ClientEndpoint, ClientEvent, InboundFrame, Listener, PartyEndpoint, PartyEvent, TransportError,
};
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::{ClientId, Digest, PartyId, PartySet};

use crate::event::{Event, EventSender};

/// One end of a [`HandoverLink`].
pub(crate) enum LinkEndpoint {
    /// With the connection on which each new party has sent its last message.
    Old(PartyEndpoint, Arc<Mutex<BTreeMap<PartyId, ClientId>>>),
    New(ClientEndpoint),
    /// It connects exactly if the endpoint of its epoch would.
    Peer(PartyEndpoint),
}

impl LinkEndpoint {
    pub(crate) fn open_link(
        link: &HandoverLink,
        (files, listener): (&MemberFiles, &Listener),
        sender: EventSender,
    ) -> Result<Self, TransportError> {
        let (id, remote_roster) = (link.id, link.remote_roster.clone());
        let mut config = files.build_transport(&remote_roster, &link.role.identity);
        let name = (id.successor, (id.local == id.remote).then_some(id.local));
        config.roster_fingerprint = Digest::from_value("quorate v4 handover link", &name);
        config
            .member_keys
            .retain(|&member, _| remote_roster.get_party(member).is_some());
        let forward_frame = move |party, frame: InboundFrame| {
            if let Some(message) = LinkFrame::from_bytes(&frame.get_bytes()) {
                sender.send_event(Event::Handover((id, party), message, frame));
            }
        };
        if id.local == id.remote {
            let endpoint = PartyEndpoint::start_listening(config, listener, move |event| {
                if let PartyEvent::Message { from, frame } = event {
                    forward_frame(from, frame);
                }
            })?;
            return Ok(Self::Peer(endpoint));
        }
        if id.local == Side::New {
            let (endpoint, mut events) = ClientEndpoint::start_dialing_from(listener, config)?;
            tokio::spawn(async move {
                while let Some(event) = events.recv().await {
                    if let ClientEvent::Response { party, frame } = event {
                        forward_frame(party, frame);
                    }
                }
            });
            return Ok(Self::New(endpoint));
        }
        (config.party_members, config.party_addresses) = Default::default();
        let clients = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let shared_clients = clients.clone();
        let endpoint = PartyEndpoint::start_serving(config, listener, move |event| {
            if let PartyEvent::Request { client, frame } = event
                && let Some(party) = remote_roster.get_party(client.member)
            {
                shared_clients.lock().insert(party, client);
                forward_frame(party, frame);
            }
        })?;
        Ok(Self::Old(endpoint, clients))
    }

    pub(crate) fn send_frame(&self, receivers: PartySet, frame: &LinkFrame) {
        let pieces = vec![frame.to_bytes()];
        match self {
            Self::New(endpoint) => receivers
                .iter()
                .for_each(|party| endpoint.send_request(party, pieces.clone())),
            Self::Old(endpoint, clients) => {
                for party in receivers.iter() {
                    if let Some(&client) = clients.lock().get(&party) {
                        endpoint.send_response(client, pieces.clone());
                    }
                }
            }
            Self::Peer(endpoint) => {
                let delivery = match frame {
                    LinkFrame::Beacon(_) => Delivery::Control,
                    _ => Delivery::Bulk {
                        class: TrafficClass::Repair,
                        priority: 0,
                        tag: None,
                    },
                };
                endpoint.send_message(receivers, &pieces, delivery);
            }
        }
    }
}
