//! What a process knows about the roster epochs, and how it learns more from any party.

use std::collections::BTreeSet;

use quorate_api::statement::Signatures;
use quorate_types::identity::PublicKeys;
use quorate_types::ids::Digest;
use quorate_types::roster::{Roster, RosterChange, RosterLink};
use serde::{Deserialize, Serialize};

use crate::handover::message::EpochRetired;

/// What follows a known version of the roster. It needs no trust in its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainUpdate {
    /// The version that `links` start from.
    pub known_version: u32,
    /// The certified links. They come first, because a client decodes no further field.
    pub links: Vec<RosterLink>,
    retirement: Option<Signatures>,
    /// The approved changes of the parties, for which new parties may prepare.
    proposals: Vec<RosterChange>,
}

/// The certified roster, and which of its epochs are live. A change of the parties is signed only after the
/// retirement of the previous epoch, so at most two are.
#[derive(Clone, PartialEq, Eq)]
pub struct Chain {
    roster: Roster,
    /// The certificate of the retirement of the epoch before that of `roster`.
    pub(super) retirement: Option<Signatures>,
    /// The successors of the retired epochs in which this process had a party, and whose retirement is confirmed.
    pub(super) confirmations: BTreeSet<Digest>,
    /// The confirmations that this process has fetched without its member's key of the retired epoch. It may have no
    /// files that a restore would replace, so it neither stores nor serves them. They permit its own erasure.
    pub(super) local_confirmations: BTreeSet<Digest>,
    /// The approved rosters that would start the next epoch.
    candidates: Vec<Roster>,
    /// Whether a party of this process has seen the seal of the epoch before that of `roster`.
    has_seen_seal: bool,
}

impl Chain {
    /// Returns the chain that ends with `roster`.
    pub fn new(roster: Roster) -> Self {
        Self {
            roster,
            retirement: None,
            confirmations: BTreeSet::new(),
            local_confirmations: BTreeSet::new(),
            candidates: Vec::new(),
            has_seen_seal: false,
        }
    }

    /// Returns the last certified version.
    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns the last certified version whose epoch has begun. Clients and roster files get no later one,
    /// because the old parties run all jobs until their seal.
    pub fn get_effective_roster(&self) -> Roster {
        let has_begun = self.has_seen_seal
            || self.retirement.is_some()
            || self.roster.get_version() > self.roster.get_epoch_version();
        match self.roster.get_parent().filter(|_| !has_begun) {
            Some(parent) => parent.get_certified_ancestor(),
            None => self.roster.clone(),
        }
    }

    /// Records that the epoch before the last one is sealed, and returns whether that is new.
    pub(super) fn record_seal(&mut self) -> bool {
        !std::mem::replace(&mut self.has_seen_seal, true)
    }

    /// Yields the last version of each epoch that has not retired, the later one first.
    pub fn iter_live_epochs(&self) -> impl Iterator<Item = Roster> + use<> {
        self.roster.iter_epochs().take(self.count_live_epochs())
    }

    /// Yields the last version of each epoch whose stores must be erased.
    pub fn iter_retired_epochs(&self) -> impl Iterator<Item = Roster> + use<> {
        self.roster.iter_epochs().skip(self.count_live_epochs())
    }

    pub(super) fn count_live_epochs(&self) -> usize {
        1 + usize::from(self.retirement.is_none())
    }

    /// Returns the approved rosters that would start the next epoch.
    pub fn list_candidates(&self) -> &[Roster] {
        &self.candidates
    }

    /// Returns what a process lacks that knows `known_version`.
    pub fn build_update(&self, known_version: u32) -> ChainUpdate {
        let known_version = known_version.min(self.roster.get_version());
        ChainUpdate {
            known_version,
            links: self.roster.iter_links(known_version).cloned().collect(),
            retirement: self.retirement.clone(),
            proposals: self
                .candidates
                .iter()
                .filter_map(Roster::get_change)
                .cloned()
                .collect(),
        }
    }

    /// Returns whether `keys` are replaced ones of a member that has a party.
    fn is_replaced_party_key(&self, keys: &PublicKeys) -> bool {
        self.roster.find_by_keys(keys).is_none()
            && std::iter::successors(self.roster.get_parent(), Roster::get_parent)
                .find_map(|roster| roster.find_by_keys(keys))
                .is_some_and(|member| self.roster.get_party(member).is_some())
    }

    /// Returns the part of the chain that the owner of `keys` may fetch. A removed or replaced key gets only the proof
    /// of that, and the key of a party also the proof that its epoch has retired.
    pub fn restrict_to(&self, keys: &PublicKeys) -> Self {
        let last_valid = std::iter::successors(Some(self.roster.clone()), Roster::get_parent)
            .find(|roster| roster.find_by_keys(keys).is_some());
        let Some(last_valid) = last_valid.filter(|roster| *roster != self.roster) else {
            return self.clone();
        };
        let has_party = |roster: &Roster| {
            roster
                .find_by_keys(keys)
                .and_then(|member| roster.get_party(member))
                .is_some()
        };
        // A change of the parties proves the retirement of the epoch before the one that it ends.
        let (proof_version, retirement) = match self
            .roster
            .iter_epochs()
            .position(|roster| has_party(&roster))
        {
            Some(1) => (self.roster.get_epoch_version(), self.retirement.clone()),
            Some(age @ 2..) => (
                self.roster
                    .iter_epochs()
                    .nth(age - 2)
                    .map_or(0, |roster| roster.get_epoch_version()),
                None,
            ),
            _ => (0, None),
        };
        let version = proof_version.max(last_valid.get_version() + 1);
        // A chain that was read from a file has no signatures on most changes of the members, but on each of the parties.
        let roster = self.roster.get_ancestor(version).unwrap_or(last_valid);
        let mut chain = Self {
            retirement,
            confirmations: self.confirmations.clone(),
            ..Self::new(roster.get_certified_ancestor())
        };
        chain.retain_confirmations(|_| true);
        chain
    }

    /// Applies the valid parts of `update`, and returns whether the chain has changed.
    pub fn apply_update(&mut self, update: ChainUpdate) -> bool {
        let known_count = self.roster.get_version().checked_sub(update.known_version);
        let links = known_count.and_then(|count| update.links.get(count as usize..));
        let Ok(roster) = self.roster.extend_chain(links.unwrap_or_default().to_vec()) else {
            return false;
        };
        let candidates = Vec::from_iter(
            (update.proposals.into_iter())
                .take(roster.get_parties().len())
                .filter_map(|change| roster.apply_change(change).ok()),
        );
        self.advance_to(&roster, update.retirement, links.and(Some(&candidates)))
    }

    /// Moves on to the certified `roster` unless it is an earlier one, and returns whether the chain has changed.
    /// Without `candidates`, the known ones stay.
    pub(super) fn advance_to(
        &mut self,
        roster: &Roster,
        retirement: Option<Signatures>,
        candidates: Option<&[Roster]>,
    ) -> bool {
        let mut has_changed = roster.get_version() > self.roster.get_version()
            && roster.find_version(self.roster.get_fingerprint()).is_some();
        if has_changed {
            self.retirement
                .take_if(|_| roster.get_epoch() != self.roster.get_epoch());
            self.has_seen_seal &= roster.get_epoch() == self.roster.get_epoch();
            self.roster = roster.clone();
        }
        let statement = EpochRetired(self.roster.get_epoch());
        if let Some(certificate) = retirement.filter(|_| self.retirement.is_none())
            && let Some(predecessor) = self.roster.iter_epochs().nth(1)
            && certificate.verify_quorum(&predecessor, &statement).is_ok()
        {
            (self.retirement, has_changed) = (Some(certificate), true);
        }
        let candidates = (candidates.unwrap_or(&self.candidates).iter())
            .filter(|candidate| candidate.get_epoch_version() > roster.get_version());
        if *roster == self.roster && !candidates.clone().eq(&self.candidates) {
            (self.candidates, has_changed) = (candidates.cloned().collect(), true);
        }
        has_changed
    }
}

impl super::Host {
    /// Returns whether this process has a replaced key of a member that has a party.
    pub fn has_replaced_party_key(&self) -> bool {
        (self.identities.iter()).any(|identity| {
            self.chain
                .is_replaced_party_key(&identity.get_public_keys())
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use quorate_math::SharingParameters;
    use quorate_types::identity::Identity;
    use rand::SeedableRng;

    use super::*;

    /// Returns the version after `parent`, signed by all its parties, whose keys are among `identities`.
    pub(crate) fn certify_change(
        parent: &Roster,
        change: RosterChange,
        identities: &[Identity],
    ) -> Roster {
        let roster = parent.apply_change(change).unwrap();
        let signatures = identities.iter().filter_map(|identity| {
            let party = parent.find_party_by_keys(&identity.get_public_keys())?;
            Some(parent.sign_successor(identity, party, roster.get_fingerprint()))
        });
        let signatures = signatures.collect();
        roster.with_signatures(signatures).unwrap()
    }

    #[test]
    fn a_removed_key_gets_no_chain_that_ends_without_signatures() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (first, identities) =
            Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
        let mut changes = [(); 3].map(|()| RosterChange::default());
        changes[0].removed_parties = ["bank-04".to_owned()].into();
        changes[1].removed_members = ["bank-04".to_owned()].into();
        let keys = Identity::generate_keys(random).get_public_keys();
        changes[2].added_clients = [("auditor".to_owned(), keys)].into();
        let last = (changes.into_iter()).fold(first.clone(), |parent, change| {
            certify_change(&parent, change, &identities)
        });
        let (mut loaded, mut removed) = (Chain::new(first.clone()), Chain::new(first));
        assert!(loaded.apply_update(Chain::new(last).build_update(0)));
        let restricted = loaded.restrict_to(&identities[3].get_public_keys());
        assert!(removed.apply_update(restricted.build_update(0)));
        assert_eq!(removed.roster.get_version(), 1);
    }

    #[test]
    fn a_change_of_the_parties_is_effective_only_after_its_own_seal() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (first, identities) =
            Roster::generate_local(SharingParameters::new(5, 2).unwrap(), random);
        let mut chain = Chain::new(first);
        for name in ["bank-05", "bank-04"] {
            let parent = chain.roster.clone();
            let change = RosterChange {
                removed_parties: [name.to_owned()].into(),
                ..RosterChange::default()
            };
            let roster = certify_change(&parent, change, &identities);
            assert!(chain.advance_to(&roster, None, None));
            assert_eq!(chain.get_effective_roster(), parent);
            assert!(chain.record_seal());
            assert_eq!(chain.get_effective_roster(), roster);
        }
    }

    #[test]
    fn a_replaced_key_gets_only_the_versions_that_prove_its_replacement_and_retirement() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut roster, mut identities) =
            Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
        for name in [
            "risk-desk",
            "bank-01",
            "risk-desk",
            "bank-02",
            "bank-03",
            "risk-desk",
        ] {
            let identity = Identity::generate_keys(random);
            let change = RosterChange {
                replaced_keys: [(name.to_owned(), identity.get_public_keys())].into(),
                ..RosterChange::default()
            };
            roster = certify_change(&roster, change, &identities);
            identities.push(identity);
        }
        let chain = Chain::new(roster);
        let versions = (identities[..5].iter()).map(|identity| {
            chain
                .restrict_to(&identity.get_public_keys())
                .roster
                .get_version()
        });
        assert_eq!(Vec::from_iter(versions), [4, 5, 5, 6, 1]);
    }
}
