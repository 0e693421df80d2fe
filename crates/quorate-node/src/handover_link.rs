//! The connections between the parties of two epochs. The new parties are clients of the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_protocol::host::{Envelope, HandoverLink, HandoverMessage};
use quorate_transport::membership::MemberFiles;
use quorate_transport::{
    ClientEndpoint, ClientEvent, InboundFrame, Listener, PartyEndpoint, PartyEvent, TransportError,
};
use quorate_types::ids::{ClientId, Digest, PartyId};

use crate::event::{Event, EventSender};

/// One end of a [`HandoverLink`].
pub(crate) enum LinkEndpoint {
    /// With the connection on which each new party has sent its last message.
    Old(PartyEndpoint, Arc<Mutex<BTreeMap<PartyId, ClientId>>>),
    New(ClientEndpoint),
}

impl LinkEndpoint {
    pub(crate) fn open_link(
        link: &HandoverLink,
        (files, listener): (&MemberFiles, &Listener),
        sender: EventSender,
    ) -> Result<Self, TransportError> {
        let (successor, remote_roster) = (link.get_successor(), link.remote_roster.clone());
        let mut config = files.build_transport(&remote_roster, &link.role.identity);
        config.roster_fingerprint = Digest::from_value("quorate v4 handover link", &successor);
        config
            .member_keys
            .retain(|&member, _| remote_roster.get_party(member).is_some());
        let forward_frame = move |party, frame: InboundFrame| {
            if let Some(message) = HandoverMessage::from_frame(&frame.get_bytes()) {
                sender.send_event(Event::Handover((successor, party), message, frame));
            }
        };
        if link.is_dialing() {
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

    pub(crate) fn send_envelope(&self, envelope: &Envelope) {
        let frame = envelope.message.to_frame();
        for party in envelope.receivers.iter() {
            match self {
                Self::New(endpoint) => endpoint.send_request(party, vec![frame.clone()]),
                Self::Old(endpoint, clients) => {
                    if let Some(&client) = clients.lock().get(&party) {
                        endpoint.send_response(client, vec![frame.clone()]);
                    }
                }
            }
        }
    }
}
