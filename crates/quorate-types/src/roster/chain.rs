//! The chain of a roster's versions, and the signatures that let anyone follow it.
//!
//! A fingerprint covers that of its parent, so the signatures of a version also certify the earlier
//! versions of the signers' epoch. Only the last link, and each one that ends an epoch, need them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Roster, RosterChange, RosterError};
use crate::identity::{Identity, Signature};
use crate::ids::{Digest, PartyId, PartySet};

const SIGNATURE_CONTEXT: &str = "quorate v4 roster decided";

/// What leads from one version to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterLink {
    /// The difference.
    pub change: RosterChange,
    /// Those of 2t+1 parties of the parent, or none.
    pub signatures: Vec<LinkSignature>,
}

/// A party's statement that a version is decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSignature {
    /// The signer's index in the parent version.
    pub party: PartyId,
    #[serde(with = "hex")]
    signature: [u8; Signature::BYTE_SIZE],
}

impl Roster {
    /// Returns the number of changes since the first roster.
    pub fn get_version(&self) -> u32 {
        self.version
    }

    /// Returns the fingerprint of version 0, which names the cluster.
    pub fn get_first_fingerprint(&self) -> Digest {
        self.history.versions[0].fingerprint
    }

    /// Returns the first version with this threshold, these parties and their keys.
    pub fn get_epoch_version(&self) -> u32 {
        self.get_current().epoch.version
    }

    /// Returns the fingerprint of [`Self::get_epoch_version`]. Connections, stores, seeds and
    /// signatures are bound to it, so they outlast a change of the members that hold no shares.
    pub fn get_epoch(&self) -> Digest {
        self.history.versions[self.get_epoch_version() as usize].fingerprint
    }

    /// Returns this version or an earlier one.
    pub fn get_ancestor(&self, version: u32) -> Option<Self> {
        let history = self.history.clone();
        (version <= self.version).then_some(Self { history, version })
    }

    /// Returns the previous version.
    pub fn get_parent(&self) -> Option<Self> {
        self.get_ancestor(self.version.checked_sub(1)?)
    }

    /// Returns this version or the earlier one that has `fingerprint`.
    pub fn find_version(&self, fingerprint: Digest) -> Option<Self> {
        let mut versions = self.history.versions.iter();
        self.get_ancestor(versions.rposition(|version| version.fingerprint == fingerprint)? as u32)
    }

    /// Yields the last version of each epoch, from this one back to the first epoch.
    pub fn iter_epochs(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::successors(Some(self.clone()), |roster| {
            roster.get_ancestor(roster.get_epoch_version().checked_sub(1)?)
        })
    }

    /// Yields the links from `known_version` to this version.
    pub fn iter_links(&self, known_version: u32) -> impl DoubleEndedIterator<Item = &RosterLink> {
        (known_version..self.version)
            .filter_map(|parent| self.history.versions[parent as usize + 1].link.as_deref())
    }

    /// Returns what this version has changed, unless it is the first.
    pub fn get_change(&self) -> Option<&RosterChange> {
        Some(&self.get_current().link.as_ref()?.change)
    }

    /// Returns the latest version that [`Self::extend_chain`] accepts as the end of a chain.
    pub fn get_certified_ancestor(&self) -> Self {
        let mut certified = self.clone();
        for (number, version) in (0..=self.version).zip(&self.history.versions) {
            match &version.link {
                Some(link) if link.signatures.is_empty() && version.epoch.version == number => {
                    break;
                }
                Some(link) if link.signatures.is_empty() => {}
                _ => certified.version = number,
            }
        }
        certified
    }

    /// Returns the statement of this version's `party` that the next version has `fingerprint`.
    pub fn sign_successor(
        &self,
        identity: &Identity,
        party: PartyId,
        fingerprint: Digest,
    ) -> LinkSignature {
        let signature = identity.sign_value(self, SIGNATURE_CONTEXT, &fingerprint);
        let signature = signature.to_bytes();
        LinkSignature { party, signature }
    }

    /// Returns whether `signature` is a result of [`Self::sign_successor`] for `fingerprint`.
    pub fn verify_successor(&self, fingerprint: Digest, signature: &LinkSignature) -> bool {
        self.get_party_member(signature.party)
            .is_some_and(|signer| {
                let signature = Signature::from_bytes(&signature.signature);
                (self.verify_value(signer, SIGNATURE_CONTEXT, &fingerprint, &signature)).is_ok()
            })
    }

    /// Returns this version with the `signatures` of 2t+1 parties of its parent.
    pub fn with_signatures(mut self, signatures: Vec<LinkSignature>) -> Result<Self, RosterError> {
        let version = &mut Arc::make_mut(&mut self.history).versions[self.version as usize];
        if let Some(link) = &mut version.link {
            Arc::make_mut(link).signatures = signatures;
        }
        self.verify_link().map(|()| self)
    }

    /// Returns the version that `links` lead to from this one, if the parties have certified it.
    pub fn extend_chain(&self, links: Vec<RosterLink>) -> Result<Self, RosterError> {
        let last_version = self.version as usize + links.len();
        links
            .into_iter()
            .try_fold(self.clone(), |parent, mut link| {
                let signatures = std::mem::take(&mut link.signatures);
                let roster = parent.push_link(link)?;
                let is_last = roster.version as usize == last_version;
                match is_last || roster.get_epoch_version() == roster.version {
                    true => roster.with_signatures(signatures),
                    false => Ok(roster),
                }
            })
    }

    fn verify_link(&self) -> Result<(), RosterError> {
        let Some((parent, link)) = self.get_parent().zip(self.get_current().link.as_ref()) else {
            return Ok(());
        };
        let signers = PartySet::from_iter(link.signatures.iter().map(|signature| signature.party));
        let is_valid = |signature| parent.verify_successor(self.get_fingerprint(), signature);
        let is_certified = signers.len() == link.signatures.len()
            && signers.len() >= parent.get_parameters().get_quorum_size()
            && link.signatures.iter().all(is_valid);
        (is_certified.then_some(())).ok_or(RosterError::Uncertified(self.version))
    }
}
