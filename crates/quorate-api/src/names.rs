//! The roster names of members, for messages and documents.

use quorate_types::ids::{BankId, MemberId, PartyId};
use quorate_types::roster::Roster;

/// Returns the roster name of `member`.
pub fn get_member_name(roster: &Roster, member: MemberId) -> String {
    (roster.get_name(member)).map_or_else(|| format!("member ID {}", member.0), str::to_owned)
}

/// Returns the roster name of `bank`.
pub fn get_bank_name(roster: &Roster, bank: BankId) -> String {
    roster.get_bank_member(bank).map_or_else(
        || format!("bank index {}", bank.0),
        |member| get_member_name(roster, member),
    )
}

/// Returns the roster name of the member that runs `party`.
pub fn get_party_name(roster: &Roster, party: PartyId) -> String {
    roster.get_party_member(party).map_or_else(
        || format!("party index {}", party.0),
        |member| get_member_name(roster, member),
    )
}

/// Returns the roster names of the members that run `parties`.
pub fn get_party_names(roster: &Roster, parties: impl IntoIterator<Item = PartyId>) -> Vec<String> {
    let get_name = |party| get_party_name(roster, party);
    parties.into_iter().map(get_name).collect()
}

/// Returns the roster names of the banks with these indices.
pub fn get_bank_names(roster: &Roster, banks: impl IntoIterator<Item = usize>) -> Vec<String> {
    let get_name = |bank| get_bank_name(roster, BankId::from_index(bank));
    banks.into_iter().map(get_name).collect()
}

/// Like [`format_list`] for banks, of which it counts a large number.
pub fn format_banks(names: &[String]) -> String {
    match names.is_empty() {
        true => format_list(names),
        false => quorate_types::names::summarize_banks(names),
    }
}

/// Returns the names of the banks that have not been removed, in roster order.
pub fn list_current_banks(roster: &Roster) -> Vec<String> {
    get_bank_names(roster, roster.get_banks().iter().map(BankId::to_index))
}

/// Returns `names` separated by commas, or a dash if there are none.
pub fn format_list(names: &[String]) -> String {
    if names.is_empty() {
        "-".to_owned()
    } else {
        names.join(", ")
    }
}
