//! All versions of a roster, in a form whose size is linear in their changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use imbl::{OrdMap, Vector};
use quorate_math::SharingParameters;

use super::{Member, RosterError, RosterLink, validate_member};
use crate::ids::{BankId, BankSet, Digest, MemberId, PartyId};

/// Clones share what they have in common.
#[derive(Clone, Default)]
pub(super) struct History {
    /// Every member of any version.
    pub entries: OrdMap<MemberId, Entry>,
    pub names: OrdMap<String, MemberId>,
    /// Every bank of any version, indexed by [`BankId`].
    pub banks: Vector<MemberId>,
    pub versions: Vector<Version>,
    /// Whether the order of the first members implies their IDs and roles, as in [`super::Roster::new`].
    pub is_positional: bool,
    /// The version that introduced each signing key and sealing key.
    key_versions: OrdMap<[u8; 32], u32>,
}

#[derive(Clone, Default)]
pub(super) struct Entry {
    /// In ascending order of their versions.
    pub keys: Vec<KeyEntry>,
    /// The first version that lacks the member.
    pub removal_version: Option<u32>,
    pub bank: Option<BankId>,
}

#[derive(Clone)]
pub(super) struct KeyEntry {
    /// The first version with these keys.
    pub version: u32,
    pub member: Member,
    pub verifying_key: VerifyingKey,
}

#[derive(Clone)]
pub(super) struct Version {
    pub fingerprint: Digest,
    /// The number of banks so far, removed ones included.
    pub bank_count: usize,
    pub banks: BankSet,
    pub epoch: Arc<Epoch>,
    /// The first version has none.
    pub link: Option<Arc<RosterLink>>,
}

/// What consecutive versions with the same threshold, parties and party keys have in common.
pub(super) struct Epoch {
    /// The first of those versions.
    pub version: u32,
    pub parameters: SharingParameters,
    /// Indexed by [`PartyId`].
    pub members: Vec<MemberId>,
    pub parties: BTreeMap<MemberId, PartyId>,
}

impl Epoch {
    pub(super) fn new(version: u32, parameters: SharingParameters, members: Vec<MemberId>) -> Self {
        Self {
            version,
            parameters,
            parties: members.iter().copied().zip((0..).map(PartyId)).collect(),
            members,
        }
    }
}

impl Entry {
    /// Returns the keys that the member has in `version`, if it belongs to that version.
    pub(super) fn find_keys(&self, version: u32) -> Option<&KeyEntry> {
        let is_removed = self.removal_version.is_some_and(|first| first <= version);
        (self.keys.iter().rfind(|keys| keys.version <= version)).filter(|_| !is_removed)
    }
}

impl History {
    /// Adds `member` to the version that is pushed next. No member may ever have had its name or a key of it.
    pub(super) fn add_member(&mut self, id: MemberId, member: Member) -> Result<(), RosterError> {
        if self.names.insert(member.name.clone(), id).is_some() {
            return Err(RosterError::Duplicate(member.name));
        }
        self.add_keys(id, member)
    }

    /// Gives the member `id` the keys of `member`, from the version that is pushed next.
    pub(super) fn add_keys(&mut self, id: MemberId, member: Member) -> Result<(), RosterError> {
        let (version, verifying_key) = (self.versions.len() as u32, validate_member(&member)?);
        for key in [member.keys.signing_key, member.keys.sealing_key] {
            if self.key_versions.insert(key, version).is_some() {
                return Err(RosterError::Duplicate(member.name));
            }
        }
        let keys = &mut self.entries.entry(id).or_default().keys;
        keys.reserve_exact(1);
        keys.push(KeyEntry {
            version,
            member,
            verifying_key,
        });
        Ok(())
    }

    /// Gives the member `id` the next [`BankId`], and returns that.
    pub(super) fn add_bank(&mut self, id: MemberId) -> BankId {
        let bank = BankId::from_index(self.banks.len());
        self.banks.push_back(id);
        self.entries.entry(id).or_default().bank = Some(bank);
        bank
    }

    /// Drops the versions after `last`.
    pub(super) fn truncate_versions(&mut self, last: u32) {
        if self.versions.len() == last as usize + 1 {
            return;
        }
        self.versions.truncate(last as usize + 1);
        self.banks.truncate(self.versions[last as usize].bank_count);
        let key_versions = std::mem::take(&mut self.key_versions).into_iter();
        self.key_versions = key_versions.filter(|(_, first)| *first <= last).collect();
        for (id, mut entry) in std::mem::take(&mut self.entries) {
            if entry.keys[0].version > last {
                self.names.remove(&entry.keys[0].member.name);
                continue;
            }
            entry.keys.retain(|keys| keys.version <= last);
            entry.removal_version.take_if(|version| *version > last);
            self.entries.insert(id, entry);
        }
    }
}
