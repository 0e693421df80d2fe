//! The difference between a version of the roster and its parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_math::{MAX_BANK_COUNT, MAX_PRSS_PARTY_COUNT, SharingParameters};
use serde::{Deserialize, Serialize};

use super::history::{Epoch, Version};
use super::{MAX_MEMBER_COUNT, Member, Roster, RosterError, RosterLink};
use crate::identity::PublicKeys;
use crate::ids::{Digest, MemberId};

/// What one version changes. Members are named, because no name is ever reused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RosterChange {
    /// The new t. Without it, t moves only as far as the new party count requires.
    pub threshold: Option<usize>,
    /// The members that leave, with their parties.
    pub removed_members: BTreeSet<String>,
    /// The members that stay, but stop running a party.
    pub removed_parties: BTreeSet<String>,
    /// The new members that supply inputs.
    pub added_banks: BTreeMap<String, PublicKeys>,
    /// The other new members.
    pub added_clients: BTreeMap<String, PublicKeys>,
    /// The new or existing banks that start to run a party, with its `host:port`. For a party whose key the change
    /// replaces, it is the address of the new key.
    pub added_parties: BTreeMap<String, String>,
    /// The new keys of existing members.
    pub replaced_keys: BTreeMap<String, PublicKeys>,
    /// Whether a change of the parties erases the inputs of the banks that have not approved it, instead of waiting.
    pub drops_unapproved_inputs: bool,
}

impl Roster {
    /// Returns the next version, which has no signatures yet.
    pub fn apply_change(&self, change: RosterChange) -> Result<Self, RosterError> {
        let signatures = Vec::new();
        self.clone().push_link(RosterLink { change, signatures })
    }

    /// Returns the version after `link`, without checking its signatures.
    pub(super) fn push_link(mut self, link: RosterLink) -> Result<Self, RosterError> {
        let change = &link.change;
        let removed = self.resolve_names(&change.removed_members)?;
        let rekeyed = self.resolve_names(change.replaced_keys.keys())?;
        let mut parties = self.list_remaining_parties(change)?;
        let (parent, version) = (self.get_current().clone(), self.version + 1);
        let mut banks = parent.banks.clone();

        let history = Arc::make_mut(&mut self.history);
        history.truncate_versions(self.version);
        for &id in &removed {
            let entry = history.entries.entry(id).or_default();
            entry.removal_version = Some(version);
            banks = entry
                .bank
                .map_or(banks.clone(), |bank| banks.without_bank(bank));
        }
        let build_member = |(name, &keys): (&String, &PublicKeys)| Member {
            name: name.clone(),
            keys,
        };
        for (&id, entry) in rekeyed.iter().zip(&change.replaced_keys) {
            history.add_keys(id, build_member(entry))?;
        }
        let added = change.added_banks.iter().chain(&change.added_clients);
        for (index, entry) in added.clone().enumerate() {
            let last_id = history.entries.get_max().map(|(id, _)| id.0);
            let id = (last_id.and_then(|id| id.checked_add(1)).map(MemberId))
                .filter(|_| history.entries.len() < MAX_MEMBER_COUNT)
                .ok_or(RosterError::Exhausted("members", MAX_MEMBER_COUNT))?;
            history.add_member(id, build_member(entry))?;
            if index < change.added_banks.len() && !banks.insert(history.add_bank(id)) {
                return Err(RosterError::Exhausted("banks", MAX_BANK_COUNT));
            }
        }
        for name in change.added_parties.keys() {
            if change.replaced_keys.contains_key(name)
                && (history.names.get(name)).is_some_and(|id| parties.contains(id))
            {
                continue;
            }
            let can_run_party = |id: &MemberId| {
                (history.entries[id].bank).is_some_and(|bank| banks.contains(bank))
                    && !parent.epoch.parties.contains_key(id)
            };
            let id = history.names.get(name).copied().filter(can_run_party);
            parties.push(id.ok_or_else(|| RosterError::NoCandidate(name.clone()))?);
        }

        let parameters = derive_parameters(parent.epoch.parameters, parties.len(), change)?;
        let min_count = (parameters.threshold + 2).min(parent.banks.len());
        if banks.len() < min_count {
            return Err(RosterError::TooFewBanks(banks.len(), min_count));
        }
        let keeps_epoch = (parameters, &parties)
            == (parent.epoch.parameters, &parent.epoch.members)
            && !rekeyed.iter().any(|id| parties.contains(id));
        if keeps_epoch && removed.len() + rekeyed.len() + added.count() == 0 {
            return Err(RosterError::EmptyChange);
        }
        history.versions.push_back(Version {
            fingerprint: Digest::from_value(
                "quorate v4 roster change",
                &(parent.fingerprint, change),
            ),
            bank_count: history.banks.len(),
            banks,
            epoch: match keeps_epoch {
                true => parent.epoch,
                false => Epoch::new(version, parameters, parties).into(),
            },
            link: Some(link.into()),
        });
        Ok(Self { version, ..self })
    }

    fn resolve_names<'a>(
        &self,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Result<Vec<MemberId>, RosterError> {
        let resolve_name = |name: &String| {
            (self.find_by_name(name)).ok_or_else(|| RosterError::NotMember(name.clone()))
        };
        names.into_iter().map(resolve_name).collect()
    }

    /// Returns the members whose parties `change` keeps, in the order of those parties.
    fn list_remaining_parties(&self, change: &RosterChange) -> Result<Vec<MemberId>, RosterError> {
        let mut kept_names = change
            .removed_parties
            .iter()
            .chain(change.replaced_keys.keys());
        if let Some(name) = kept_names.find(|name| change.removed_members.contains(*name)) {
            return Err(RosterError::Contradiction(name.clone()));
        }
        let mut leaving = self.resolve_names(&change.removed_parties)?;
        for (&id, name) in leaving.iter().zip(&change.removed_parties) {
            (self.get_party(id)).ok_or_else(|| RosterError::NoParty(name.clone()))?;
        }
        leaving.extend(self.resolve_names(&change.removed_members)?);
        let members = self.get_current().epoch.members.iter().copied();
        Ok(members.filter(|id| !leaving.contains(id)).collect())
    }
}

/// Returns the parameters of `party_count` parties after `change`.
fn derive_parameters(
    old: SharingParameters,
    party_count: usize,
    change: &RosterChange,
) -> Result<SharingParameters, RosterError> {
    // A cluster that has chosen dealt randomness keeps it, which needs n <= 3t+1.
    let keeps_dealing = old.is_dealt && old.party_count <= MAX_PRSS_PARTY_COUNT;
    let mut min_threshold = SharingParameters::with_default_threshold(party_count)?.threshold;
    if keeps_dealing {
        min_threshold = min_threshold.max((party_count - 1).div_ceil(3));
    }
    let nearest_threshold = old.threshold.clamp(min_threshold, (party_count - 1) / 2);
    let new = SharingParameters::new(party_count, change.threshold.unwrap_or(nearest_threshold))?;
    match keeps_dealing {
        true => Ok(new.with_dealt_randomness()?),
        false => Ok(new),
    }
}
