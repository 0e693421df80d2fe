//! The configuration and the stated limits of an endpoint.

use std::collections::BTreeMap;
use std::path::PathBuf;

use ed25519_dalek::SigningKey;
use quorate_types::ids::{Digest, MemberId};

/// The largest message. A larger one is dropped by its sender, and ends the connection at a receiver.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// The number of client connections that a party accepts from one organization.
pub const MAX_CLIENT_CONNECTIONS_PER_MEMBER: usize = 1024;

/// The identity and the peers of an endpoint.
#[derive(Clone)]
pub struct TransportConfig {
    /// The identity key.
    pub signing_key: SigningKey,
    /// The Ed25519 public key of each organization.
    pub member_keys: BTreeMap<MemberId, [u8; 32]>,
    /// The organization that runs each party.
    pub party_members: Vec<MemberId>,
    /// The `host:port` of each party, resolved on every dial.
    pub party_addresses: Vec<String>,
    /// Both ends of a connection must have the same fingerprint.
    pub roster_fingerprint: Digest,
    /// Enables link emulation with this [`Links`](crate::Links) file. All endpoints of the cluster
    /// must then run on one machine and name the same file.
    pub links_file: Option<PathBuf>,
}

impl TransportConfig {
    /// Returns the member that has the public half of `signing_key`.
    pub fn find_own_member(&self) -> Option<MemberId> {
        let own_key = self.signing_key.verifying_key().to_bytes();
        (self.member_keys.iter()).find_map(|(&member, key)| (*key == own_key).then_some(member))
    }
}
