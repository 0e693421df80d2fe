//! Carries the messages of one handover, if necessary around cut links.
//!
//! All old and new parties have links with each other from the approval of a change on, so a party relays before it
//! has started. A relayed message is encrypted to its target, and authenticated like a forwarded frame of one epoch.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::mac::MacKeys;
use quorate_component::peers::timeouts::PULL_INTERVAL;
use quorate_component::peers::{Authenticator, Forwarding, Session};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::sealing::Sealed;
use quorate_types::time::Timestamp;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::routes::{Beacon, Node, RouteTable, Side};
use crate::handover::HandoverMessage;

/// Names the connections from one party to all those of one side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkId {
    /// The later epoch of the handover.
    pub successor: Digest,
    /// The side of the local party.
    pub local: Side,
    /// The side of the remote parties.
    pub remote: Side,
}

impl LinkId {
    /// Returns the ID that the remote ends use.
    pub fn to_remote_id(self) -> Self {
        Self {
            local: self.remote,
            remote: self.local,
            ..self
        }
    }
}

/// What a link carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkFrame {
    /// A message of the link's other end.
    Direct(HandoverMessage),
    /// Its links and routes.
    Beacon(Beacon),
    /// A message that other parties pass on.
    Relayed(RelayedMessage),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayedMessage {
    source: Node,
    /// On the opposite side.
    target: PartyId,
    /// The length of the last sender's route. It must fall with each hop, which ends loops.
    hop_count: u8,
    authenticator: Authenticator,
    message: Sealed,
}

impl LinkFrame {
    /// Returns the postcard encoding, followed by its CRC-32.
    pub fn to_bytes(&self) -> Bytes {
        let mut frame = encode_value(self);
        frame.extend(crc32fast::hash(&frame).to_le_bytes());
        frame.into()
    }

    /// Inverts [`Self::to_bytes`]. Returns `None` for a malformed or corrupted frame.
    pub fn from_bytes(frame: &[u8]) -> Option<Self> {
        let (encoding, checksum) = frame.split_last_chunk()?;
        let is_intact = crc32fast::hash(encoding).to_le_bytes() == *checksum;
        is_intact.then(|| postcard::from_bytes(encoding).ok())?
    }
}

/// The state of one party on the links of one handover.
pub(super) struct Mesh {
    /// The frames to send, each with its receivers.
    pub frames: VecDeque<(LinkId, PartySet, LinkFrame)>,
    pub local: Node,
    /// By side.
    pub rosters: [Roster; 2],
    identity: Arc<Identity>,
    /// For the parties of the opposite side.
    forwarding: Forwarding,
    routes: RouteTable,
    random: Entropy,
    next_beacon_at: Timestamp,
}

impl Mesh {
    pub(super) fn new(
        rosters: [Roster; 2],
        local: Node,
        identity: Arc<Identity>,
        mut random: Entropy,
    ) -> Self {
        let member = rosters[local.0 as usize].expect_party_member(local.1);
        let remote_roster = Arc::new(rosters[local.0.to_opposite() as usize].clone());
        let scope = Digest::from_value("quorate v4 handover keys", &rosters[1].get_epoch());
        let keys = MacKeys::new(remote_roster, identity.clone(), member).with_scope(scope);
        Self {
            frames: VecDeque::new(),
            local,
            identity,
            rosters,
            forwarding: Forwarding::new(keys, Session(random.random())),
            routes: RouteTable::default(),
            random,
            next_beacon_at: Timestamp::default(),
        }
    }

    /// Returns the parties of its own side with which this one has a two-way link.
    pub(super) fn list_linked_peers(&self) -> PartySet {
        self.routes.list_linked_parties(self.local)[self.local.0 as usize]
    }

    pub(super) fn handle_tick(&mut self, now: Timestamp) {
        self.routes.expire_neighbors(now);
        if now >= self.next_beacon_at {
            self.next_beacon_at = now + PULL_INTERVAL;
            let local = self.local;
            self.send_beacons(|node| node != local);
        }
    }

    /// Sends `message` to `receivers` of the opposite side: directly, unless only a longer route is known.
    pub(super) fn send_message(&mut self, mut receivers: PartySet, message: HandoverMessage) {
        let remote = self.local.0.to_opposite();
        let linked_parties = self.routes.list_linked_parties(self.local)[remote as usize];
        for target in (receivers - linked_parties).iter() {
            if self.relay_message((remote, target), &message).is_some() {
                receivers = receivers.without_party(target);
            }
        }
        self.queue_frame(remote, receivers, LinkFrame::Direct(message));
    }

    /// Applies a frame of `sender`. Returns the message for this party, if any, with its source on the opposite side.
    pub(super) fn handle_frame(
        &mut self,
        now: Timestamp,
        sender: Node,
        frame: LinkFrame,
    ) -> Option<(PartyId, HandoverMessage)> {
        self.routes.record_frame(now, sender);
        match frame {
            LinkFrame::Direct(message) => (sender.0 != self.local.0).then_some((sender.1, message)),
            LinkFrame::Beacon(beacon) => {
                if self.routes.record_beacon(now, (self.local, sender), beacon) {
                    self.send_beacons(|node| node == sender);
                }
                None
            }
            LinkFrame::Relayed(relayed) => self.handle_relayed_message(relayed),
        }
    }

    fn handle_relayed_message(
        &mut self,
        mut relayed: RelayedMessage,
    ) -> Option<(PartyId, HandoverMessage)> {
        let (source, target) = (
            relayed.source,
            (relayed.source.0.to_opposite(), relayed.target),
        );
        if target != self.local {
            let ((side, party), route) = self.routes.find_route(self.local, target)?;
            if route.hop_count < std::mem::replace(&mut relayed.hop_count, route.hop_count) {
                self.queue_frame(
                    side,
                    PartySet::from_iter([party]),
                    LinkFrame::Relayed(relayed),
                );
            }
            return None;
        }
        let context = self.derive_context(source, target);
        let digest = compute_digest(context, &relayed.message);
        (self
            .forwarding
            .accept_frame(source.1, relayed.authenticator, digest))
        .then_some(())?;
        let plaintext = relayed.message.open_ciphertext(&self.identity, context);
        Some((source.1, postcard::from_bytes(&plaintext.ok()?).ok()?))
    }

    fn relay_message(&mut self, target: Node, message: &HandoverMessage) -> Option<()> {
        let ((side, party), route) = self.routes.find_route(self.local, target)?;
        let roster = &self.rosters[target.0 as usize];
        let keys = roster.get_member(roster.get_party_member(target.1)?)?.keys;
        let context = self.derive_context(self.local, target);
        let plaintext = zeroize::Zeroizing::new(encode_value(message));
        let message = Sealed::seal_plaintext(&keys, context, &plaintext, &mut self.random).ok()?;
        let digest = compute_digest(context, &message);
        let relayed = RelayedMessage {
            source: self.local,
            target: target.1,
            hop_count: route.hop_count,
            authenticator: self
                .forwarding
                .authenticate_frame((target.1, route.session), digest)?,
            message,
        };
        self.queue_frame(
            side,
            PartySet::from_iter([party]),
            LinkFrame::Relayed(relayed),
        );
        Some(())
    }

    fn send_beacons(&mut self, is_receiver: impl Fn(Node) -> bool) {
        let nodes = Vec::from_iter(Side::ALL.into_iter().flat_map(|side| {
            let parties = self.rosters[side as usize].get_parties();
            parties.iter().map(move |party| (side, party))
        }));
        let receivers = nodes.iter().copied().filter(|&node| is_receiver(node));
        let local = (self.local, self.forwarding.get_session());
        for ((side, party), beacon) in self.routes.build_beacons(local, &nodes, receivers) {
            self.queue_frame(
                side,
                PartySet::from_iter([party]),
                LinkFrame::Beacon(beacon),
            );
        }
    }

    fn queue_frame(&mut self, remote: Side, receivers: PartySet, frame: LinkFrame) {
        let (successor, local) = (self.rosters[1].get_epoch(), self.local.0);
        self.frames.push_back((
            LinkId {
                successor,
                local,
                remote,
            },
            receivers,
            frame,
        ));
    }

    fn derive_context(&self, source: Node, target: Node) -> Digest {
        let route = (self.rosters[1].get_epoch(), source, target);
        Digest::from_value("quorate v4 relayed handover message", &route)
    }
}

fn compute_digest(context: Digest, message: &Sealed) -> Digest {
    Digest::from_value("quorate v4 relayed handover frame", &(context, message))
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use quorate_types::roster::RosterChange;
    use rand::SeedableRng;

    use super::*;
    use crate::handover::message::Answer;

    const SECRET: &[u8] = b"a piece of a dealing";

    /// Returns three old parties, and then three new ones with other keys. Each has links only to its two neighbors.
    fn connect_in_line() -> Vec<Mesh> {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (old, mut identities) =
            Roster::generate_local(SharingParameters::new(3, 1).unwrap(), random);
        identities.splice(3.., [(); 3].map(|()| Identity::generate_keys(random)));
        let replaced_keys = (old.iter_party_members().zip(&identities[3..]))
            .map(|(member, identity)| (member.name.clone(), identity.get_public_keys()))
            .collect();
        let change = RosterChange {
            replaced_keys,
            ..RosterChange::default()
        };
        let rosters = [old.clone(), old.apply_change(change).unwrap()];
        let mut meshes = Vec::from_iter((0..).zip(identities).map(|(index, identity): (u8, _)| {
            let local = (Side::ALL[usize::from(index / 3)], PartyId(index % 3));
            Mesh::new(rosters.clone(), local, identity.into(), [index; 32].into())
        }));
        for _ in 0..meshes.len() {
            meshes
                .iter_mut()
                .for_each(|mesh| mesh.send_beacons(|_| true));
            deliver_frames(&mut meshes, |_, _| true);
        }
        meshes
    }

    /// Returns the index of the receiver and the source of each delivered message.
    fn deliver_frames(
        meshes: &mut [Mesh],
        mut is_delivered: impl FnMut(usize, &LinkFrame) -> bool,
    ) -> Vec<(usize, PartyId)> {
        let mut deliveries = Vec::new();
        while let Some(sender) = meshes.iter().position(|mesh| !mesh.frames.is_empty()) {
            let (link, receivers, frame) = meshes[sender].frames.pop_front().unwrap();
            let sender_node = meshes[sender].local;
            for party in receivers.iter() {
                let index = 3 * link.remote as usize + party.to_index();
                if index.abs_diff(sender) == 1 && is_delivered(index, &frame) {
                    let message = meshes[index].handle_frame(
                        Timestamp::default(),
                        sender_node,
                        frame.clone(),
                    );
                    deliveries.extend(message.map(|(source, _)| (index, source)));
                }
            }
        }
        deliveries
    }

    #[test]
    fn a_message_crosses_four_relays_which_cannot_read_alter_or_repeat_it() {
        let meshes = &mut connect_in_line();
        let answer = Answer::Range(Digest::default(), 0, SECRET.into());
        meshes[0].send_message(
            PartySet::from_iter([PartyId(2)]),
            HandoverMessage::Answer(answer),
        );
        let mut last_frame = None;
        let deliveries = deliver_frames(meshes, |index, frame| {
            assert!(
                !frame
                    .to_bytes()
                    .windows(SECRET.len())
                    .any(|window| window == SECRET)
            );
            last_frame = Some(frame.clone());
            index != 5
        });
        assert_eq!(deliveries, []);
        let Some(LinkFrame::Relayed(relayed)) = last_frame else {
            panic!("the message was not relayed");
        };
        let (keys, target) = (meshes[5].identity.get_public_keys(), meshes[5].local);
        let context = meshes[5].derive_context(relayed.source, target);
        let denial = encode_value(&HandoverMessage::Answer(Answer::Denial(Digest::default())));
        let message =
            Sealed::seal_plaintext(&keys, context, &denial, &mut Entropy::System).unwrap();
        let source = (Side::Old, PartyId(1));
        for (frame, expected_source) in [
            (
                RelayedMessage {
                    message,
                    ..relayed.clone()
                },
                None,
            ),
            (
                RelayedMessage {
                    source,
                    ..relayed.clone()
                },
                None,
            ),
            (relayed.clone(), Some(PartyId(0))),
            (relayed, None),
        ] {
            let (relay, frame) = (meshes[4].local, LinkFrame::Relayed(frame));
            let delivery = meshes[5].handle_frame(Timestamp::default(), relay, frame);
            assert_eq!(delivery.map(|(source, _)| source), expected_source);
        }
    }
}
