//! Routes the messages of handovers between the parties of a process and its links.

use quorate_types::ids::PartyId;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::mesh::{LinkFrame, LinkId, Mesh};
use super::routes::Side;
use super::{Host, HostAction, Role};
use crate::handover::{Envelope, HandoverMessage};

/// The connections of one party to all old or to all new parties of a handover.
pub struct HandoverLink {
    /// The handover and the two sides.
    pub id: LinkId,
    /// The local end.
    pub role: Role,
    /// The epoch of the remote ends.
    pub remote_roster: Roster,
}

impl Host {
    /// Returns the connections that this process needs for handovers.
    pub fn list_links(&self) -> Vec<HandoverLink> {
        Vec::from_iter(
            self.list_handovers()
                .into_iter()
                .flat_map(|(rosters, local, role)| {
                    let successor = rosters[1].get_epoch();
                    Side::ALL.map(|remote| HandoverLink {
                        id: LinkId {
                            successor,
                            local,
                            remote,
                        },
                        role: role.clone(),
                        remote_roster: rosters[remote as usize].clone(),
                    })
                }),
        )
    }

    /// Applies a frame that the party `sender` has sent on `link`.
    pub fn handle_link_frame(
        &mut self,
        now: Timestamp,
        (link, sender): (LinkId, PartyId),
        frame: LinkFrame,
    ) {
        self.deliver_frame(now, (link, sender), frame);
        self.advance_epochs(now);
    }

    /// Returns each role in a decided or proposed handover, with the rosters of that and with its side.
    fn list_handovers(&self) -> Vec<([Roster; 2], Side, Role)> {
        let head = self.chain.get_roster();
        let decided = self
            .chain
            .iter_live_epochs()
            .skip(1)
            .map(|old| [old, head.clone()]);
        let proposed = self
            .chain
            .list_candidates()
            .iter()
            .map(|new| [head.clone(), new.clone()]);
        let roles = decided.chain(proposed).flat_map(|rosters| {
            Side::ALL.map(|side| {
                let index = self.find_epoch(rosters[side as usize].get_epoch())?;
                Some((rosters.clone(), side, self.epochs[index].role.clone()))
            })
        });
        roles.flatten().collect()
    }

    pub(super) fn update_meshes(&mut self) {
        let mut previous_meshes = std::mem::take(&mut self.meshes);
        for (rosters, side, role) in self.list_handovers() {
            let key = (rosters[1].get_epoch(), side);
            let mesh = previous_meshes.remove(&key).unwrap_or_else(|| {
                Mesh::new(
                    rosters,
                    (side, role.party),
                    role.identity,
                    (self.create_entropy)(),
                )
            });
            self.meshes.insert(key, mesh);
        }
    }

    pub(super) fn route_envelope(&mut self, envelope: Envelope) {
        let side = match envelope.message {
            HandoverMessage::Query(_) => Side::New,
            HandoverMessage::Answer(_) => Side::Old,
        };
        if let Some(mesh) = self.meshes.get_mut(&(envelope.successor, side)) {
            mesh.send_message(envelope.receivers, envelope.message);
        }
    }

    /// Sends the next queued frame, if there is one. A party in this process gets its copy directly.
    pub(super) fn route_frame(&mut self, now: Timestamp) -> Option<()> {
        let (sender, (link, mut receivers, frame)) = (self.meshes.values_mut())
            .find_map(|mesh| Some((mesh.local.1, mesh.frames.pop_front()?)))?;
        if let Some(mesh) = self.meshes.get(&(link.successor, link.remote))
            && receivers.contains(mesh.local.1)
        {
            receivers = receivers.without_party(mesh.local.1);
            self.deliver_frame(now, (link.to_remote_id(), sender), frame.clone());
        }
        if !receivers.is_empty() {
            self.actions
                .push_back(HostAction::SendFrame(link, receivers, frame));
        }
        Some(())
    }

    fn deliver_frame(
        &mut self,
        now: Timestamp,
        (link, sender): (LinkId, PartyId),
        frame: LinkFrame,
    ) -> Option<()> {
        let mesh = self.meshes.get_mut(&(link.successor, link.local))?;
        let (source, message) = mesh.handle_frame(now, (link.remote, sender), frame)?;
        let epoch = mesh.rosters[link.local as usize].get_epoch();
        let hosted = self
            .epochs
            .iter_mut()
            .find(|hosted| hosted.epoch == epoch)?;
        (matches!(message, HandoverMessage::Query(_)) == (link.local == Side::Old)).then_some(())?;
        match (&mut hosted.party, message) {
            (Some(party), message) => hosted.names.run_in_scope(|| {
                party.handle_handover_message(now, (link.successor, source), message)
            }),
            (None, HandoverMessage::Answer(answer)) => {
                (hosted.activation.as_mut()?).handle_answer(now, source, answer)
            }
            (None, HandoverMessage::Query(_)) => {}
        }
        Some(())
    }
}
