//! Opens and erases the stores of a simulated process, and passes its frames to their epochs.

use bytes::Bytes;
use quorate_protocol::host::{Chain, LinkFrame, LinkId};
use quorate_protocol::message::Message;
use quorate_protocol::party::PartyEvent;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{MemberId, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::channel::{Channel, find_machines, find_party};
use crate::network::{Endpoint, Signal};
use crate::process::Machine;
use crate::simulation::Simulation;

impl Machine {
    fn find_remote_roster(&self, id: LinkId) -> Option<Roster> {
        let mut links = self.host.as_ref()?.list_links().into_iter();
        Some(links.find(|link| link.id == id)?.remote_roster)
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
        machine.chain = chain.clone();
        self.observe_live_epochs(&chain);
        self.observe_retirement(id);
        let machine = &mut self.machines[id.to_index()];
        for roster in chain.iter_retired_epochs() {
            machine.roles.remove(&roster.get_epoch());
            machine.disk.erase_store(roster.get_epoch_version());
        }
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

    pub(crate) fn send_link_frame(
        &mut self,
        id: PartyId,
        (link, receivers): (LinkId, PartySet),
        frame: &LinkFrame,
    ) -> Option<()> {
        let roster = self.machines[id.to_index()].find_remote_roster(link)?;
        tracing::trace!(
            "to {:?} {receivers:?}: {:.400}",
            link.remote,
            format!("{frame:?}")
        );
        let frame = frame.to_bytes();
        self.search_cleartext("handover message", &frame);
        for receiver in find_machines(&roster, receivers).iter() {
            let route = (Endpoint::Party(id), Endpoint::Party(receiver));
            self.send_on_channel(route, Channel::Handover(link.to_remote_id()), frame.clone());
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
                let chain = match peer {
                    Endpoint::Party(_) => host.get_chain(),
                    _ => &Chain::new(host.get_chain().get_effective_roster()),
                };
                let update = encode_value(&chain.build_answer(known_version));
                self.send_on_channel(route, Channel::ChainUpdate, update.into());
            }
            (Channel::ChainUpdate, Endpoint::Party(sender), _) => host.handle_chain_answer(
                MemberId(sender.0.into()),
                postcard::from_bytes(&frame).ok()?,
            ),
            (Channel::Handover(link), Endpoint::Party(sender), _) => {
                let sender = find_party(&machine.find_remote_roster(link)?, sender)?;
                let frame = LinkFrame::from_bytes(&frame)?;
                machine
                    .host
                    .as_mut()?
                    .handle_link_frame(now, (link, sender), frame);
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
