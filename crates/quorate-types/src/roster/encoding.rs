//! The form of a roster in a file.

use std::collections::BTreeMap;

use quorate_math::SharingParameters;
use serde::{Deserialize, Serialize};

use super::{Member, Roles, Roster, RosterError, RosterLink};
use crate::identity::PublicKeys;
use crate::ids::MemberId;

/// The first version, and the links to the last. The IDs and roles are omitted if the order of `members`
/// implies them, as in [`Roster::new`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RosterFields {
    /// The names of [`Roles::parties`].
    parties: Option<Vec<String>>,
    /// The names of [`Roles::banks`].
    banks: Option<Vec<String>>,
    parameters: SharingParameters,
    members: Vec<MemberFields>,
    links: Option<Vec<RosterLink>>,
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
        Self::with_roles(fields.parameters, members, roles)?
            .extend_chain(fields.links.unwrap_or_default())
    }
}

impl From<Roster> for RosterFields {
    fn from(roster: Roster) -> Self {
        let links = (roster.version > 0).then(|| roster.iter_links(0).cloned().collect());
        let roster = Roster {
            version: 0,
            ..roster
        };
        let (is_explicit, roles) = (!roster.history.is_positional, roster.get_roles());
        let get_name = |id: &MemberId| Some(roster.get_name(*id)?.to_owned());
        let members = roster.iter_members().map(|(id, member)| MemberFields {
            id: is_explicit.then_some(id),
            name: member.name.clone(),
            keys: member.keys,
        });
        let [parties, banks] = [&roles.parties, &roles.banks]
            .map(|ids| is_explicit.then(|| ids.iter().filter_map(get_name).collect()));
        Self {
            parties,
            banks,
            parameters: roster.get_parameters(),
            members: members.collect(),
            links,
        }
    }
}
