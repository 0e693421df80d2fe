//! Keeps the organization's key and roster files in step with the chain.

use quorate_protocol::host::{Chain, Host};
use quorate_transport::membership::{
    ConfigError, MemberFiles, RosterFile, erase_retained_identities, promote_party_identity,
    read_identity_file, read_next_identity,
};
use quorate_types::roster::Roster;

/// Passes the keys in the key files to `host`. Fails if one is unreadable while the organization has a party
/// in the latest roster, or in an approved one, whose key the process lacks.
pub(crate) fn reload_identities(
    files: &mut MemberFiles,
    host: &mut Host,
) -> Result<(), ConfigError> {
    let Some(path) = &files.identity_path else {
        return Ok(());
    };
    // In this order, a concurrent promotion cannot hide the new key.
    let (next, current) = (read_next_identity(path), read_identity_file(path));
    match current.and_then(|current| Ok([current].into_iter().chain(next?))) {
        Ok(identities) => {
            files.identities = identities.map(Into::into).collect();
            host.set_identities(files.identities.clone());
            Ok(())
        }
        Err(error) => {
            let chain = host.get_chain();
            let mut rosters = [chain.get_roster()]
                .into_iter()
                .chain(chain.list_candidates());
            match rosters.any(|roster| is_key_missing(files, roster)) {
                true => Err(error),
                false => Ok(()),
            }
        }
    }
}

/// Returns whether the organization has a party in `roster`, with a key that `files` lack.
fn is_key_missing(files: &MemberFiles, roster: &Roster) -> bool {
    is_party_member(files, roster) && !has_party(files, roster)
}

/// Returns whether the organization has a party in `roster`, with any key.
fn is_party_member(files: &MemberFiles, roster: &Roster) -> bool {
    let member = find_member_name(files, roster).and_then(|name| roster.find_by_name(&name));
    member.is_some_and(|member| roster.get_party(member).is_some())
}

/// Returns the name of the member that has one of the keys of `files` in any version of `roster`.
pub(crate) fn find_member_name(files: &MemberFiles, roster: &Roster) -> Option<String> {
    std::iter::successors(Some(roster.clone()), Roster::get_parent).find_map(|version| {
        let member = (files.identities.iter())
            .find_map(|identity| version.find_by_keys(&identity.get_public_keys()))?;
        version.get_name(member).map(str::to_owned)
    })
}

fn has_party(files: &MemberFiles, roster: &Roster) -> bool {
    (files.identities.iter())
        .any(|identity| (roster.find_party_by_keys(&identity.get_public_keys())).is_some())
}

/// Adds the change that gives this party its role to the roster file, once that is in effect.
/// The organization's client may otherwise know no address that still has a party.
pub(crate) fn admit_own_client(files: &MemberFiles, chain: &Chain) {
    let roster = chain.get_effective_roster();
    if has_party(files, &roster) && !has_party(files, &files.roster_file.roster) {
        store_roster(files, &roster);
    }
}

/// Replaces the key file by the next key, once no live epoch of `chain` needs the old one, and erases the retained keys.
pub(crate) fn erase_replaced_key(files: &MemberFiles, chain: &Chain) -> Result<(), ConfigError> {
    let Some(path) = &files.identity_path else {
        return Ok(());
    };
    let old_keys = files.identities[0].get_public_keys();
    if (chain.iter_live_epochs()).all(|roster| roster.find_by_keys(&old_keys).is_none()) {
        store_roster(files, &chain.get_effective_roster());
    }
    let live_epochs = Vec::from_iter(chain.iter_live_epochs());
    let is_removed = !(live_epochs.iter()).any(|roster| is_party_member(files, roster));
    // An unreadable next key that is not in effect has replaced nothing.
    let promotion_outcome = match promote_party_identity(path, &live_epochs) {
        Err(_) if chain.get_roster().find_by_keys(&old_keys).is_some() => Ok(()),
        outcome => outcome,
    };
    match promotion_outcome.and(erase_retained_identities(path, &live_epochs, is_removed)) {
        // A removed party must exit, and the next `key rotate` of its organization repeats the promotion.
        Err(error) if !is_party_member(files, chain.get_roster()) => {
            tracing::warn!(%error, "cannot erase the replaced key");
            Ok(())
        }
        outcome => outcome,
    }
}

fn store_roster(files: &MemberFiles, roster: &Roster) {
    if let Err(error) = RosterFile::store_chain(&files.roster_path, roster) {
        tracing::warn!(%error, "cannot update the roster file: replace it with the output of `quorate roster export`");
    }
}
