//! Opens and erases the stores of a simulated process, and passes its frames to their epochs.

use bytes::Bytes;
use quorate_protocol::host::{Envelope, HandoverMessage};
use quorate_protocol::message::Message;
use quorate_protocol::party::PartyEvent;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{Digest, PartyId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::channel::{Channel, find_machines, find_party};
use crate::network::{Endpoint, Signal};
use crate::process::Machine;
use crate::simulation::Simulation;

impl Machine {
    /// Returns the other epoch of the link to `successor` whose local end `is_dialing`.
    fn find_remote_roster(&self, successor: Digest, is_dialing: bool) -> Option<Roster> {
        let mut links = self.host.as_ref()?.list_links().into_iter();
        let link = links
            .find(|link| (link.get_successor(), link.is_dialing()) == (successor, is_dialing))?;
        Some(link.remote_roster)
    }
}

impl Simulation {
    pub(crate) fn update_layout(&mut self, id: PartyId, now: Timestamp) {
        let machine = &mut self.machines[id.to_index()];
        let Some(host) = &mut machine.host else {
            return;
        };
        host.set_identities(machine.identities.clone());
        for role in Vec::from_iter(host.iter_roles().cloned()) {
            let (epoch, version) = (role.roster.get_epoch(), role.roster.get_epoch_version());
            if machine.roles.insert(epoch, role).is_none() {
                host.handle_opened_store(
                    now,
                    epoch,
                    machine.disk.load_state(version, machine.start_count),
                );
                self.network
                    .reset_links(&mut self.queue, Endpoint::Party(id));
            }
        }
        let chain = host.get_chain().clone();
        if chain.get_roster().get_epoch_version() == 0 {
            return;
        }
        for roster in chain.iter_retired_epochs() {
            machine.roles.remove(&roster.get_epoch());
            machine.disk.erase_store(roster.get_epoch_version());
        }
        machine.chain = chain;
        self.observe_retirement(id);
    }

    pub(crate) fn send_on_channel(
        &mut self,
        route: (Endpoint, Endpoint),
        channel: Channel,
        frame: Bytes,
    ) {
        (self.network).send_frame(
            &mut self.queue,
            route,
            channel.wrap_frame(frame),
            Delivery::Control,
        );
    }

    pub(crate) fn send_envelope(&mut self, id: PartyId, envelope: &Envelope) -> Option<()> {
        let is_dialing = matches!(envelope.message, HandoverMessage::Query(_));
        let roster =
            self.machines[id.to_index()].find_remote_roster(envelope.successor, is_dialing)?;
        let frame = envelope.message.to_frame();
        tracing::trace!(
            "to {:?}: {:.400}",
            envelope.receivers,
            format!("{:?}", envelope.message)
        );
        self.search_cleartext("handover message", &frame);
        for receiver in find_machines(&roster, envelope.receivers).iter() {
            let route = (Endpoint::Party(id), Endpoint::Party(receiver));
            self.send_on_channel(route, Channel::Handover(envelope.successor), frame.clone());
        }
        Some(())
    }

    pub(crate) fn deliver_signal(
        &mut self,
        id: PartyId,
        now: Timestamp,
        peer: Endpoint,
        signal: Signal,
    ) -> Option<()> {
        let machine = &mut self.machines[id.to_index()];
        let host = machine.host.as_mut()?;
        let Signal::Frame(frame) = signal else {
            for (&epoch, role) in &machine.roles {
                if let Some(event) = convert_signal(&role.roster, peer, signal.clone()) {
                    host.handle_event(now, epoch, event);
                }
            }
            return Some(());
        };
        let ((channel, frame), route) = (Channel::unwrap_frame(frame), (Endpoint::Party(id), peer));
        let epoch = match channel {
            Channel::Epoch(epoch) => epoch,
            _ => self.roster.get_epoch(),
        };
        match (channel, peer, machine.roles.get(&epoch)) {
            (Channel::ChainQuery(known_version), ..) => {
                let update = encode_value(&host.get_chain().build_update(known_version));
                self.send_on_channel(route, Channel::ChainUpdate, update.into());
            }
            (Channel::ChainUpdate, ..) => {
                host.handle_chain_update(postcard::from_bytes(&frame).ok()?)
            }
            (Channel::Handover(successor), Endpoint::Party(sender), _) => {
                let message = HandoverMessage::from_frame(&frame)?;
                let roster = machine
                    .find_remote_roster(successor, matches!(message, HandoverMessage::Answer(_)))?;
                machine.host.as_mut()?.handle_handover_message(
                    now,
                    (successor, find_party(&roster, sender)?),
                    message,
                );
            }
            (.., Some(role)) => host.handle_event(
                now,
                epoch,
                convert_signal(&role.roster, peer, Signal::Frame(frame))?,
            ),
            (_, Endpoint::Client(_), None) => {
                self.send_on_channel(route, Channel::Refusal, Bytes::new())
            }
            (_, Endpoint::Party(_), None) => {}
        }
        Some(())
    }
}

fn convert_signal(roster: &Roster, peer: Endpoint, signal: Signal) -> Option<PartyEvent> {
    Some(match (peer, signal) {
        (Endpoint::Party(peer), Signal::Frame(frame)) => {
            PartyEvent::Message(find_party(roster, peer)?, Message::from_frame(frame).ok()?)
        }
        (Endpoint::Party(peer), signal) => PartyEvent::ConnectionChange(
            find_party(roster, peer)?,
            matches!(signal, Signal::Connected),
        ),
        (Endpoint::Client(client), Signal::Frame(frame)) => PartyEvent::Request(
            client,
            postcard::from_bytes(&frame).expect("a client sent the frame"),
        ),
        // A new connection of a client process ends its previous one.
        (Endpoint::Client(client), _) => PartyEvent::ClientClosed(client),
    })
}
