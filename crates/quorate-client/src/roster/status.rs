//! The current members, and the changes that wait for approvals.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::names::{format_list, get_member_name};
use quorate_api::roster_change::RosterView;
use quorate_types::identity::PublicKeys;
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;
use serde::Serialize;

/// The roster that is in effect, and the pending changes of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct RosterStatus {
    /// The number of changes since the first roster.
    pub version: u32,
    /// The fingerprint of this version.
    pub fingerprint: String,
    /// The largest number of colluding parties that learn nothing.
    pub threshold: usize,
    /// The current members.
    pub members: Vec<MemberSummary>,
    /// The proposals for the next version. At most one takes effect, and the others then lapse.
    pub pending_changes: Vec<PendingChange>,
    /// The changes that took effect after this member's last approval. Its policy does not reflect them.
    pub unapproved_changes: Vec<ChangeSummary>,
    /// Whether 2t+1 parties have answered. Otherwise the status may be outdated.
    pub has_quorum: bool,
}

/// One organization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct MemberSummary {
    /// Its name.
    pub name: String,
    /// Whether it supplies inputs.
    pub is_bank: bool,
    /// Whether it runs a party.
    pub has_party: bool,
    /// The fingerprint of its public keys.
    pub key_fingerprint: String,
}

/// One version of the roster, as its difference from the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ChangeSummary {
    /// The number of the version.
    pub version: u32,
    /// Its fingerprint, which approvers compare out of band.
    pub fingerprint: String,
    /// One sentence per difference.
    pub changes: Vec<String>,
    /// What the change lets others learn.
    pub disclosures: Vec<String>,
}

/// A proposal that has not taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct PendingChange {
    /// What it changes.
    #[serde(flatten)]
    pub summary: ChangeSummary,
    /// The members that have proposed it.
    pub proposed_by: Vec<String>,
    /// The members that have approved it.
    pub approved_by: Vec<String>,
    /// How many of `waiting_for` still have to approve.
    pub missing_approval_count: usize,
    /// The members that have not approved: those that run a party, until 2t+1 have, and each bank whose input would move.
    pub waiting_for: Vec<String>,
    /// What the change waits for, in words.
    pub progress: String,
}

/// What the views say about the proposals that lead to one roster.
struct MergedProposal {
    roster: Roster,
    proposers: BTreeSet<MemberId>,
    approvers: BTreeSet<MemberId>,
    awaited_approvers: BTreeSet<MemberId>,
    is_exempt: bool,
}

impl RosterStatus {
    /// Merges the `views` of several parties, whose links lead to `chain`.
    pub(crate) fn from_views(chain: &Roster, views: &[RosterView], quorum_size: usize) -> Self {
        let members = chain.iter_members().map(|(id, member)| MemberSummary {
            name: member.name.clone(),
            is_bank: chain.get_bank(id).is_some(),
            has_party: chain.get_party(id).is_some(),
            key_fingerprint: member.keys.compute_fingerprint().to_string(),
        });
        let summaries =
            iter_unapproved_versions(chain, views).map(|roster| ChangeSummary::new(&roster));
        Self {
            version: chain.get_version(),
            fingerprint: chain.get_fingerprint().to_string(),
            threshold: chain.get_parameters().threshold,
            members: members.collect(),
            pending_changes: (merge_proposals(chain, views).iter())
                .map(|proposal| proposal.summarize_progress(chain))
                .collect(),
            unapproved_changes: summaries
                .filter(|summary| !summary.disclosures.is_empty())
                .collect(),
            has_quorum: views.len() >= quorum_size,
        }
    }
}

/// Yields the versions of `chain` after the last one that the client's member has approved.
pub(super) fn iter_unapproved_versions(
    chain: &Roster,
    views: &[RosterView],
) -> impl Iterator<Item = Roster> {
    let approved_version = views.iter().map(|view| view.approved_version).max();
    (approved_version.unwrap_or(u32::MAX)..chain.get_version())
        .filter_map(|parent| chain.get_ancestor(parent + 1))
}

/// Returns the last position at which `proposer` has proposed to change `chain`.
pub(super) fn find_last_position(
    chain: &Roster,
    views: &[RosterView],
    proposer: MemberId,
) -> Option<u32> {
    (views
        .iter()
        .filter(|view| view.version == chain.get_version()))
    .filter_map(|view| view.last_positions.get(&proposer).copied())
    .max()
}

/// Yields the rosters that the pending proposals lead to, each with its proposers.
pub(super) fn iter_proposed_rosters(
    chain: &Roster,
    views: &[RosterView],
) -> impl Iterator<Item = (Roster, BTreeSet<MemberId>)> + use<> {
    (merge_proposals(chain, views).into_iter()).map(|merged| (merged.roster, merged.proposers))
}

fn merge_proposals(chain: &Roster, views: &[RosterView]) -> Vec<MergedProposal> {
    let (mut rosters, mut merged) = (BTreeMap::new(), BTreeMap::new());
    for view in views.iter().flat_map(|view| &view.proposals) {
        let (proposer, proposal) = (view.proposal.signer, &view.proposal.value);
        if proposal.parent != chain.get_fingerprint()
            || Some(proposal.position) < find_last_position(chain, views, proposer)
        {
            continue;
        }
        let apply_proposal = || {
            let change = view.proposal.verify_signature(chain).ok()?.change.clone()?;
            chain.apply_change(change).ok()
        };
        let Some(roster) = rosters.get(&proposer).cloned().or_else(apply_proposal) else {
            continue;
        };
        rosters.insert(proposer, roster.clone());
        let entry = merged
            .entry(roster.get_fingerprint())
            .or_insert(MergedProposal {
                roster,
                proposers: BTreeSet::new(),
                approvers: BTreeSet::new(),
                awaited_approvers: BTreeSet::new(),
                is_exempt: false,
            });
        entry.proposers.insert(proposer);
        entry.approvers.extend(&view.approvers);
        entry.awaited_approvers.extend(&view.awaited_approvers);
        entry.is_exempt |= view.is_exempt;
    }
    merged.into_values().collect()
}

impl MergedProposal {
    fn summarize_progress(&self, chain: &Roster) -> PendingChange {
        let get_name = |member: &MemberId| get_member_name(chain, *member);
        let (approved, silent): (Vec<_>, Vec<_>) = (chain.get_roles().parties.into_iter())
            .partition(|member| self.approvers.contains(member));
        let required_count =
            usize::from(!self.is_exempt) * chain.get_parameters().get_quorum_size();
        let missing_count = required_count.saturating_sub(approved.len());
        let operators = Vec::from_iter(silent.iter().filter(|_| missing_count > 0).map(get_name));
        let banks = Vec::from_iter(
            self.awaited_approvers
                .difference(&self.approvers)
                .map(get_name),
        );
        let other_banks = Vec::from_iter(
            banks
                .iter()
                .filter(|name| !operators.contains(name))
                .cloned(),
        );
        let mut conditions = Vec::new();
        if missing_count > 0 {
            conditions.push(format!("{missing_count} of {}", format_list(&operators)));
        }
        if !banks.is_empty() {
            conditions.push(format!(
                "each bank whose input would move: {}",
                format_list(&banks)
            ));
        }
        if conditions.is_empty() {
            conditions.push(self.describe_handover(chain));
        }
        PendingChange {
            summary: ChangeSummary::new(&self.roster),
            progress: format!("waits for {}", conditions.join(", and for ")),
            proposed_by: self.proposers.iter().map(get_name).collect(),
            approved_by: self.approvers.iter().map(get_name).collect(),
            missing_approval_count: (missing_count + other_banks.len()).max(banks.len()),
            waiting_for: [operators, other_banks].concat(),
        }
    }

    /// Describes what a change with all its approvals waits for.
    fn describe_handover(&self, chain: &Roster) -> String {
        let quorum_size = self.roster.get_parameters().get_quorum_size();
        let new_parties = (self.roster.iter_members()).filter(|&(id, _)| {
            self.roster.get_party(id).is_some() && chain.get_party(id).is_none()
        });
        match &Vec::from_iter(new_parties.map(|(_, member)| member.name.clone()))[..] {
            [] => format!("{quorum_size} of its parties"),
            names => format!("{quorum_size} of its parties (new: {})", format_list(names)),
        }
    }
}

impl ChangeSummary {
    /// Describes how `roster` differs from its parent.
    pub fn new(roster: &Roster) -> Self {
        let mut summary = Self {
            version: roster.get_version(),
            fingerprint: roster.get_fingerprint().to_string(),
            changes: Vec::new(),
            disclosures: Vec::new(),
        };
        let Some((parent, change)) = roster.get_parent().zip(roster.get_change()) else {
            return summary;
        };
        let (changes, disclosures) = (&mut summary.changes, &mut summary.disclosures);
        for (action, members) in [
            ("add the bank", &change.added_banks),
            ("add the client", &change.added_clients),
            ("replace the key of", &change.replaced_keys),
        ] {
            changes.extend(members.iter().map(|(name, keys): (_, &PublicKeys)| {
                format!(
                    "{action} {name}; key fingerprint {}",
                    keys.compute_fingerprint()
                )
            }));
        }
        changes.extend(
            change
                .removed_members
                .iter()
                .map(|name| format!("remove {name}")),
        );
        changes.extend(
            change
                .removed_parties
                .iter()
                .map(|name| format!("remove the party of {name}")),
        );
        changes.extend((change.added_parties.iter()).map(|(name, address)| {
            let member = parent.find_by_name(name);
            let action = match member.and_then(|id| parent.get_party(id)) {
                Some(_) => "run the party",
                None => "add a party",
            };
            format!("{action} of {name} at {}", address.escape_debug())
        }));
        let (old, new) = (parent.get_parameters(), roster.get_parameters());
        if old.threshold != new.threshold {
            changes.push(format!(
                "change the threshold from {} to {}",
                old.threshold, new.threshold
            ));
        }

        let [old_slack, new_slack] =
            [old, new].map(|side| side.party_count - side.get_quorum_size());
        if new_slack < old_slack {
            let effect = match new_slack {
                0 => ", so that any absent party pauses all jobs and blocks further changes",
                _ => "",
            };
            changes.push(format!(
                "lower the slack from {old_slack} to {new_slack}{effect}"
            ));
        }

        let was_bank = |name: &&String| {
            parent
                .find_by_name(name)
                .and_then(|id| parent.get_bank(id))
                .is_some()
        };
        let banks = change
            .added_banks
            .keys()
            .chain(change.removed_members.iter().filter(was_bank));
        if let names @ [_, ..] = &Vec::from_iter(banks.cloned())[..] {
            let names = format_list(names);
            disclosures.push(format!(
                "reports with and without {names} disclose the amounts of {names} to their recipients, who can subtract one from the other"
            ));
        }
        disclosures.extend(change.added_clients.keys().map(|name| {
            format!("{name} may receive reports: an approval adds it to `recipients` in the approver's policy")
        }));
        if roster.get_epoch() != parent.get_epoch() {
            disclosures.push(format!(
                "an approval lets the new parties hold the approver's inputs; any {} of these {} can reconstruct them",
                new.threshold + 1, new.party_count
            ));
            changes.extend(change.drops_unapproved_inputs.then(|| {
                "erase the saved inputs of the banks that do not approve; jobs that need them fail".to_owned()
            }));
        }
        summary
    }
}
