//! Distinguishes the endpoints that share the port of a machine, as the hello of a connection does.

use bytes::Bytes;
use quorate_protocol::host::LinkId;
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

/// It is no valid varint, so no message, request or response starts with it.
const MARKER: [u8; 11] = [u8::MAX; 11];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Channel {
    /// Its frames have no prefix.
    FirstEpoch,
    Epoch(Digest),
    /// With the ID that the receiver uses.
    Handover(LinkId),
    /// With the version that the sender knows.
    ChainQuery(u32),
    ChainUpdate,
    /// The machine has no endpoint for the client's epoch.
    Refusal,
}

impl Channel {
    pub fn from_roster(roster: &Roster) -> Self {
        match roster.get_epoch_version() {
            0 => Self::FirstEpoch,
            _ => Self::Epoch(roster.get_epoch()),
        }
    }

    pub fn wrap_frame(self, frame: Bytes) -> Bytes {
        match self {
            Self::FirstEpoch => frame,
            _ => [&MARKER[..], &encode_value(&self), &frame].concat().into(),
        }
    }

    pub fn unwrap_frame(frame: Bytes) -> (Self, Bytes) {
        match frame.strip_prefix(&MARKER).map(postcard::take_from_bytes) {
            Some(Ok((channel, rest))) => (channel, frame.slice_ref(rest)),
            _ => (Self::FirstEpoch, frame),
        }
    }
}

/// Returns the machines of `parties`. A machine has the ID of its member, which is its party's in the first epoch.
pub fn find_machines(roster: &Roster, parties: PartySet) -> PartySet {
    let members = parties
        .iter()
        .filter_map(|party| roster.get_party_member(party));
    members.map(|member| PartyId(member.0 as u8)).collect()
}

/// Inverts [`find_machines`].
pub fn find_party(roster: &Roster, machine: PartyId) -> Option<PartyId> {
    roster.get_party(MemberId(machine.0.into()))
}
