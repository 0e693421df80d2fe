//! Proves that no register chooses a value under a version of the roster that 2t+1 parties have left.
//!
//! A party that is free to choose a value raises the version in it to its own. Every message carries its
//! sender's version, and a promise counts for no choice of an earlier one. Any value needs the endorsements
//! or promises of 2t+1 parties, so the argument is that of a [retirement](super::retirement).

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::PartyId;

use super::{RegisterKey, Registers};

/// Defines which values name a version of the roster.
pub trait VersionedValues: Send {
    /// Returns this party's version.
    fn get_own_version(&self) -> u32;

    /// Returns the version that `value` names in the register `key`, if it names one that this party knows.
    fn read_version(&self, key: &RegisterKey, value: &[u8]) -> Option<u32>;

    /// Returns such a `value` with this party's version.
    fn write_own_version(&self, key: &RegisterKey, value: &[u8]) -> Option<Bytes>;
}

#[derive(Default)]
pub(super) struct ValueVersions {
    rules: Option<Box<dyn VersionedValues>>,
    /// The highest version that the current incarnation of each peer has claimed to have.
    peer_versions: BTreeMap<PartyId, u32>,
}

impl ValueVersions {
    pub(super) fn new(rules: Box<dyn VersionedValues>) -> Self {
        Self {
            rules: Some(rules),
            peer_versions: BTreeMap::new(),
        }
    }

    pub(super) fn get_own_version(&self) -> u32 {
        self.rules
            .as_ref()
            .map_or(0, |rules| rules.get_own_version())
    }

    pub(super) fn record_peer_version(&mut self, peer: PartyId, version: u32) {
        let known = self.peer_versions.entry(peer).or_default();
        *known = version.max(*known);
    }

    pub(super) fn discard_peer(&mut self, peer: PartyId) {
        self.peer_versions.remove(&peer);
    }

    /// Returns whether the promise of `peer` does not count for a free choice of `value` in the register `key`.
    pub(super) fn refuses_value(&self, peer: PartyId, key: &RegisterKey, value: &[u8]) -> bool {
        (self.peer_versions.get(&peer))
            .is_some_and(|&version| self.is_outdated(key, value, version))
    }

    /// Returns what this party supports for the register `key` in place of the proposed `value`.
    pub(super) fn raise_version(&self, key: &RegisterKey, value: Bytes) -> Bytes {
        let rules = (self.rules.as_ref()).filter(|_| self.precedes_own_version(key, &value));
        rules
            .and_then(|rules| rules.write_own_version(key, &value))
            .unwrap_or(value)
    }

    /// Returns whether `value` names an earlier version than this party's in the register `key`.
    pub(super) fn precedes_own_version(&self, key: &RegisterKey, value: &[u8]) -> bool {
        self.is_outdated(key, value, self.get_own_version())
    }

    fn is_outdated(&self, key: &RegisterKey, value: &[u8], version: u32) -> bool {
        let rules = self.rules.as_ref().filter(|_| version > 0);
        (rules.and_then(|rules| rules.read_version(key, value)))
            .is_some_and(|named| named < version)
    }
}

impl Registers {
    /// Defines which values name a version of the roster. The owner calls it before the first event.
    pub fn set_versioned_values(&mut self, rules: Box<dyn VersionedValues>) {
        self.value_versions = ValueVersions::new(rules);
    }

    /// Continues the ballots that have waited for [`VersionedValues::get_own_version`] to rise.
    pub fn handle_version_change(&mut self) {
        self.changed_keys
            .extend(self.open_registers.keys().cloned());
    }
}
