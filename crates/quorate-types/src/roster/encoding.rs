//! The form of a roster in a file.

use std::collections::BTreeMap;

use quorate_math::SharingParameters;
use serde::{Deserialize, Serialize};

use super::{Member, Roles, Roster, RosterError};
use crate::identity::PublicKeys;
use crate::ids::MemberId;

/// The IDs and roles are omitted if the order of `members` implies them, as in [`Roster::new`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RosterFields {
    /// The names of [`Roles::parties`].
    parties: Option<Vec<String>>,
    /// The names of [`Roles::banks`].
    banks: Option<Vec<String>>,
    parameters: SharingParameters,
    members: Vec<MemberFields>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberFields {
    id: Option<MemberId>,
    name: String,
    keys: PublicKeys,
}

impl TryFrom<RosterFields> for Roster {
    type Error = RosterError;

    fn try_from(fields: RosterFields) -> Result<Self, RosterError> {
        let mut members = BTreeMap::new();
        for (index, MemberFields { id, name, keys }) in (0..=u16::MAX).zip(fields.members) {
            let id = id.unwrap_or(MemberId(index));
            if members.contains_key(&id) {
                return Err(RosterError::Duplicate(name));
            }
            members.insert(id, Member { name, keys });
        }
        let ids = BTreeMap::from_iter(members.iter().map(|(&id, member)| (&member.name, id)));
        let find_id = |name| (ids.get(&name).copied()).ok_or(RosterError::UnknownName(name));
        let find_ids = |names: Option<Vec<String>>, implied_ids| {
            names.map_or(Ok(implied_ids), |names| {
                names.into_iter().map(find_id).collect()
            })
        };
        let implied_roles = Roles::from_party_count(fields.parameters.party_count);
        let roles = Roles {
            banks: find_ids(fields.banks, implied_roles.banks)?,
            parties: find_ids(fields.parties, implied_roles.parties)?,
        };
        Self::with_roles(fields.parameters, members, roles)
    }
}

impl From<Roster> for RosterFields {
    fn from(roster: Roster) -> Self {
        let is_explicit = !roster.is_positional;
        let get_name = |id| roster.entries[id].member.name.clone();
        let members = roster.iter_members().map(|(id, member)| MemberFields {
            id: is_explicit.then_some(id),
            name: member.name.clone(),
            keys: member.keys,
        });
        let [parties, banks] = [&roster.roles.parties, &roster.roles.banks]
            .map(|ids| is_explicit.then(|| ids.iter().map(get_name).collect()));
        Self {
            parties,
            banks,
            parameters: roster.parameters,
            members: members.collect(),
        }
    }
}
