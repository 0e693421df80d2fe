//! Message authentication between two members whose messages a third one passes on.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::{LiveRoster, Roster};
use quorate_types::signed::Signable;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// A keyed BLAKE3 hash. Only [`MacKey::verify_mac`] compares it, in constant time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mac([u8; 32]);

/// The key of one roster, sender and receiver. The opposite direction has another key, so a message
/// cannot be reflected to its sender.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, derive_more::Debug)]
#[debug("MacKey(<redacted>)")]
pub struct MacKey([u8; 32]);

impl MacKey {
    /// Authenticates `value`.
    pub fn compute_mac<T: Signable>(&self, value: &T) -> Mac {
        Mac(blake3::keyed_hash(&self.0, &Digest::from_value(T::CONTEXT, value).0).into())
    }

    /// Returns whether `mac` authenticates `value`.
    pub fn verify_mac<T: Signable>(&self, value: &T, mac: Mac) -> bool {
        blake3::Hash::from(self.compute_mac(value).0) == mac.0
    }
}

/// One member's keys with all others. Each pairwise secret is derived at its first use.
pub struct MacKeys {
    roster: LiveRoster,
    identity: Arc<Identity>,
    member: MemberId,
    /// Replaces the roster's epoch in the derivation of the keys.
    scope: Option<Digest>,
    /// By the other member's sealing key.
    secrets: Mutex<BTreeMap<[u8; 32], Zeroizing<[u8; 32]>>>,
}

impl MacKeys {
    /// Creates the keys of `member`, which has `identity`.
    pub fn new(roster: impl Into<LiveRoster>, identity: Arc<Identity>, member: MemberId) -> Self {
        Self {
            secrets: Mutex::default(),
            roster: roster.into(),
            identity,
            member,
            scope: None,
        }
    }

    /// Binds the keys to `scope` instead of an epoch, for two ends whose rosters differ.
    pub fn with_scope(mut self, scope: Digest) -> Self {
        self.scope = Some(scope);
        self
    }

    /// Returns the roster that the keys belong to.
    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns the key of messages to `receiver`, or `None` if that is not in the roster.
    pub fn derive_sending_key(&self, receiver: MemberId) -> Option<MacKey> {
        self.derive_key(receiver, (self.member, receiver))
    }

    /// Returns the key of messages from `sender`, or `None` if that is not in the roster.
    pub fn derive_receiving_key(&self, sender: MemberId) -> Option<MacKey> {
        self.derive_key(sender, (sender, self.member))
    }

    fn derive_key(&self, peer: MemberId, direction: (MemberId, MemberId)) -> Option<MacKey> {
        let sealing_key = self.roster.get_member(peer)?.keys.sealing_key;
        let mut secrets = self.secrets.lock().ok()?;
        let secret = secrets
            .entry(sealing_key)
            .or_insert_with(|| self.identity.derive_pairwise_secret(sealing_key));
        let scope = (self.scope.unwrap_or(self.roster.get_epoch()), direction);
        let label = Digest::from_value("quorate v4 MAC key", &scope);
        Some(MacKey(blake3::keyed_hash(secret, &label.0).into()))
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn key_is_shared_by_both_ends_and_specific_to_roster_sender_and_receiver() {
        let parameters = SharingParameters::new(4, 1).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let other_roster = Roster::new(parameters, roster.list_members()[..4].to_vec()).unwrap();
        let identities = Vec::from_iter(identities.into_iter().map(Arc::new));
        let mut seen_keys = std::collections::BTreeSet::new();
        for roster in [roster, other_roster].map(Arc::new) {
            let create_keys = |index: u16| {
                let identity = identities[usize::from(index)].clone();
                MacKeys::new(roster.clone(), identity, MemberId(index))
            };
            for (sender, receiver) in [(0, 1), (1, 0), (0, 2), (2, 1)] {
                let key = create_keys(sender).derive_sending_key(MemberId(receiver));
                let expected = create_keys(receiver).derive_receiving_key(MemberId(sender));
                assert_eq!(key, expected);
                assert!(seen_keys.insert(key.unwrap()));
            }
            assert_eq!(create_keys(0).derive_receiving_key(MemberId(5)), None);
        }
    }
}
