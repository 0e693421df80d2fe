//! What members sign to change the roster, and what a party reports about such changes.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::{Roster, RosterChange, RosterLink};
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The number of proposals and withdrawals that one member can make for one version.
pub const MAX_PROPOSAL_COUNT: u32 = 32;
/// The largest encoded proposal. It has room for 2,048 new members.
pub const MAX_PROPOSAL_BYTES: usize = 512 << 10;
/// Of this many key rotations of one member, with no other kind of change between them, the last needs
/// approvals. So no member can lengthen the chain without bound.
pub const MAX_ROTATION_COUNT: usize = 64;

/// A member's proposal for the next version. It replaces the member's earlier proposals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedProposal", into = "EncodedProposal")]
pub struct RosterProposal {
    /// The fingerprint of the version that is changed.
    pub parent: Digest,
    /// The number of the member's earlier proposals with this `parent`.
    pub position: u32,
    /// `None` only withdraws.
    pub change: Option<RosterChange>,
    /// Whether the parties decide `change` only after it is final, and seal their epoch only after the new parties have
    /// signed their readiness. Releases up to 0.4.0 did neither, so a party cannot demand that for their proposals.
    pub requires_evidence: bool,
}

/// The signed and stored form of a [`RosterProposal`].
#[derive(Serialize, Deserialize)]
struct EncodedProposal(Digest, u32, EncodedChange);

/// The first two variants have the encoding of release 0.4.0.
#[derive(Serialize, Deserialize)]
enum EncodedChange {
    Withdrawal,
    Change(RosterChange),
    RequiringEvidence(Option<RosterChange>),
}

impl From<RosterProposal> for EncodedProposal {
    fn from(proposal: RosterProposal) -> Self {
        let change = match proposal.change {
            change if proposal.requires_evidence => EncodedChange::RequiringEvidence(change),
            change => change.map_or(EncodedChange::Withdrawal, EncodedChange::Change),
        };
        Self(proposal.parent, proposal.position, change)
    }
}

impl From<EncodedProposal> for RosterProposal {
    fn from(EncodedProposal(parent, position, change): EncodedProposal) -> Self {
        let (change, requires_evidence) = match change {
            EncodedChange::Withdrawal => (None, false),
            EncodedChange::Change(change) => (Some(change), false),
            EncodedChange::RequiringEvidence(change) => (change, true),
        };
        Self {
            parent,
            position,
            change,
            requires_evidence,
        }
    }
}

impl Signable for RosterProposal {
    const CONTEXT: &'static str = "quorate v4 roster proposal";
}

/// A member's consent to one version, and so to all earlier ones. That version may already be in effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterApproval {
    /// The fingerprint of the version.
    pub fingerprint: Digest,
    /// When the member approved. Its earlier inputs accept the recipients that the version has added.
    pub approved_at: Timestamp,
}

impl Signable for RosterApproval {
    const CONTEXT: &'static str = "quorate v4 roster approval";
}

/// A request that concerns the roster. A party answers `Busy` until it knows the decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterRequest {
    /// Answered with `Roster`, also below quorum.
    Read {
        /// The last version that the client has.
        known_version: u32,
    },
    /// Answered with `Done`, or with `Superseded` if the roster has changed or the position is taken.
    Propose(Signed<RosterProposal>),
    /// Answered with `Done`.
    Approve(Signed<RosterApproval>),
}

/// What one party knows about the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterView {
    /// The version under which the party acts.
    pub version: u32,
    /// Whether the party has caught up since its start. Only then does it count toward a quorum.
    pub is_synced: bool,
    /// The links from the client's version to the last one that 2t+1 parties have signed.
    pub links: Vec<RosterLink>,
    /// The proposals to change `version`.
    pub proposals: Vec<ProposalView>,
    /// By proposer, the last [`RosterProposal::position`], also of a withdrawal.
    pub last_positions: BTreeMap<MemberId, u32>,
    /// The latest version that the client's member has approved, or else the one that added it.
    pub approved_version: u32,
    /// Whether the party knows that the epoch before its own, if any, has retired.
    pub is_predecessor_retired: bool,
}

/// A pending proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProposalView {
    /// The proposal.
    pub proposal: Signed<RosterProposal>,
    /// The members that have approved it.
    pub approvers: Vec<MemberId>,
    /// Whether it takes effect without approvals. See [`is_key_rotation`].
    pub is_exempt: bool,
    /// The banks whose approvals it still needs, because it would move their inputs to other parties.
    pub awaited_approvers: BTreeSet<MemberId>,
}

/// Returns whether `proposed` only replaces the key of its `proposer`, who runs no party, within
/// [`MAX_ROTATION_COUNT`]. The signature of the old key then stands for the approvals.
pub fn is_key_rotation(proposed: &Roster, proposer: MemberId) -> bool {
    let own_name = proposed.get_name(proposer);
    let mut names = (proposed.iter_links(0).rev())
        .map_while(|link| find_rotated_name(&link.change))
        .map(Some);
    names.next() == Some(own_name)
        && proposed.get_party(proposer).is_none()
        && !(names.filter(|name| *name == own_name).count() + 1).is_multiple_of(MAX_ROTATION_COUNT)
}

/// Returns the member whose key `change` replaces, if it changes nothing else.
fn find_rotated_name(change: &RosterChange) -> Option<&str> {
    let (name, keys) = change.replaced_keys.first_key_value()?;
    let rotation = RosterChange {
        replaced_keys: [(name.clone(), *keys)].into(),
        ..RosterChange::default()
    };
    (*change == rotation).then_some(name)
}
