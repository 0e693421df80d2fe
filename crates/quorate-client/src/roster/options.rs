//! The options of a proposal, as the command line, HTTP and Python take them.

use std::collections::BTreeMap;
use std::path::Path;

use quorate_transport::membership::MemberFile;
use quorate_types::ids::Digest;
use quorate_types::roster::{Roster, RosterChange, RosterError};
use serde::{Deserialize, Deserializer, de};

use crate::error::ClientError;

/// The options of `quorate roster propose`.
#[derive(Clone, Debug, Default, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ProposalOptions {
    /// The text of each new member's file. With an address, that of an existing bank adds its party.
    #[serde(deserialize_with = "parse_member_files")]
    #[schema(value_type = Vec<String>)]
    pub add: Vec<MemberFile>,
    /// The text of each member file that has the new key of an existing member, and the address of its party.
    #[serde(deserialize_with = "parse_member_files")]
    #[schema(value_type = Vec<String>)]
    pub rekey: Vec<MemberFile>,
    /// The members that leave.
    pub remove: Vec<String>,
    /// The banks that stop running a party, and still submit.
    pub remove_party: Vec<String>,
    /// The new t.
    pub threshold: Option<usize>,
    /// Whether a change of the parties erases the inputs of the banks that have not approved it, instead of waiting.
    pub drop_unapproved_inputs: bool,
}

impl ProposalOptions {
    /// Returns the change of `roster`. It stays the same after it has taken effect.
    pub(super) fn build_change(&self, roster: &Roster) -> Result<RosterChange, RosterError> {
        let mut change = RosterChange {
            threshold: self.threshold,
            drops_unapproved_inputs: self.drop_unapproved_inputs,
            removed_members: self.remove.iter().cloned().collect(),
            removed_parties: self.remove_party.iter().cloned().collect(),
            ..RosterChange::default()
        };
        let mut names = std::collections::BTreeSet::new();
        if let Some(file) =
            (self.add.iter().chain(&self.rekey)).find(|file| !names.insert(&file.member.name))
        {
            return Err(RosterError::Duplicate(file.member.name.clone()));
        }
        for MemberFile {
            address, member, ..
        } in &self.rekey
        {
            if let Some(address) = address
                && !self.remove_party.contains(&member.name)
            {
                if (roster.find_by_name(&member.name))
                    .is_some_and(|id| roster.get_party(id).is_none())
                {
                    return Err(RosterError::UnusedAddress(member.name.clone()));
                }
                (change.added_parties).insert(member.name.clone(), address.clone());
            }
            change
                .replaced_keys
                .insert(member.name.clone(), member.keys);
        }
        for MemberFile {
            address,
            is_bank,
            member,
        } in &self.add
        {
            let name = member.name.clone();
            change
                .added_parties
                .extend(address.clone().map(|address| (name.clone(), address)));
            let mut versions = std::iter::successors(Some(roster.clone()), Roster::get_parent);
            // A rotation leaves the earlier key in the member file.
            let has_lacked_party = roster.find_by_name(&name).is_some_and(|id| {
                (versions.clone()).any(|version| version.get_member(id) == Some(member))
                    && versions.any(|version| {
                        version.get_member(id).is_some() && version.get_party(id).is_none()
                    })
            });
            match address {
                Some(_) if has_lacked_party => None,
                None if !is_bank => change.added_clients.insert(name, member.keys),
                _ => change.added_banks.insert(name, member.keys),
            };
        }
        Ok(change)
    }
}

/// Fails if `change` gives a party the address of another one that stays. `addresses` are those of `roster`.
pub(super) fn check_addresses(
    roster: &Roster,
    change: &RosterChange,
    mut addresses: BTreeMap<String, String>,
) -> Result<(), RosterError> {
    addresses.retain(|name, _| {
        (roster.find_by_name(name)).is_some_and(|id| roster.get_party(id).is_some())
            && !change.removed_parties.contains(name)
            && !change.removed_members.contains(name)
    });
    addresses.extend(change.added_parties.clone());
    for (name, address) in &change.added_parties {
        if let Some((other, _)) = (addresses.iter())
            .find(|(other, known)| *other != name && known.eq_ignore_ascii_case(address))
        {
            return Err(RosterError::SharedAddress(name.clone(), other.clone()));
        }
    }
    Ok(())
}

fn parse_member_files<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<MemberFile>, D::Error> {
    let parse_file = |text: String| {
        MemberFile::parse_text(Path::new("member file"), &text).map_err(de::Error::custom)
    };
    Vec::deserialize(deserializer)?
        .into_iter()
        .map(parse_file)
        .collect()
}

/// Parses the hexadecimal fingerprint of a roster.
pub fn parse_fingerprint(text: &str) -> Result<Digest, ClientError> {
    (text.trim().parse()).map_err(|_| {
        ClientError::InvalidOption("fingerprint", "expected 64 hexadecimal digits".to_owned())
    })
}
