//! The roster names of members, for messages and documents.

use quorate_types::ids::{MemberId, PartyId};
use quorate_types::roster::Roster;

/// Returns the roster name of `member`.
pub fn get_member_name(roster: &Roster, member: MemberId) -> String {
    let entry = roster.get_member(member);
    entry.map_or_else(
        || format!("member index {}", member.0),
        |entry| entry.name.clone(),
    )
}

/// Returns the roster names of the banks with these indices.
pub fn get_bank_names(roster: &Roster, banks: impl IntoIterator<Item = usize>) -> Vec<String> {
    let get_name = |bank| get_member_name(roster, PartyId(bank as u8).into());
    banks.into_iter().map(get_name).collect()
}
