//! The messages of the registers, and the limit on their size.

use std::iter::Peekable;

use bytes::Bytes;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::continuity;
use super::incarnation::{Incarnation, VectorEncoding};
use super::key::{RegisterIndex, RegisterKey};
use super::log::{CertifiedEntry, Cursor, Subject};
use super::receipts::ValueNames;
use super::removal::{Attestation, RemovalKind, Signatures};
use super::retirement::UsableEpochs;
use super::vote::Vote;
use super::vote_batch::{ShortVote, VoteBatch};
use super::witnesses::WitnessReport;

/// A list of votes or entries ends with the item that reaches this size.
pub(super) const PAGE_BYTES: usize = 256 << 10;

/// The most entries in the answer to a request that may go to all peers, and may be repeated.
pub(super) const MAX_UNPAGED_BYTES: usize = 16 << 10;

/// Full pages stay off the control connection, where they would delay votes.
pub(super) const FULL_PAGE_DELIVERY: Delivery = Delivery::Bulk {
    class: TrafficClass::CatchUp,
    priority: 0,
    tag: None,
};

/// A message between the registers of two parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(super) sender: Incarnation,
    pub(super) vector: VectorEncoding,
    pub(super) usable_epochs: UsableEpochs,
    pub(super) is_sealed: bool,
    pub(super) body: Box<Body>,
    pub(super) roster_version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// New durable votes of the sender.
    Votes(VoteBatch),
    /// Outcomes of registers on which the receiver still votes.
    Outcomes(Vec<CertifiedEntry>),
    /// The receiver's incarnation is lower than the one in the vector.
    Superseded,
    PullRequest(PullRequest),
    PullResponse(PullResponse),
    Continuity(continuity::Message),
    /// All removals of this kind that the sender supports.
    Support(RemovalKind, Signatures),
    /// Asks which of these removals the receiver holds.
    RemovalQuery(Vec<Subject>),
    /// The answer to a `RemovalQuery`.
    Attestations(Vec<Attestation>),
    /// Durable votes of the sender. The receiver answers with the outcomes that it knows.
    RepeatedVotes(Vec<(RegisterKey, Vote)>),
    /// The values that the sender misses.
    ReceiptQuery(ValueNames),
    /// The values of a `ReceiptQuery` that the sender neither has a receipt for nor misses.
    Denials {
        requester: Incarnation,
        names: ValueNames,
    },
    /// Asks for values that a quorum has voted for by their digests.
    ValueQuery(ValueNames),
    /// The answer to a `ValueQuery`.
    Values(Vec<(RegisterKey, Bytes)>),
    /// Asks about values that a peer has decided or accepted.
    WitnessQuery(ValueNames),
    /// The answer to a `WitnessQuery`.
    WitnessReports(Vec<(WitnessReport, (RegisterKey, Digest))>),
    /// Asks for a signature on each of these removals that the receiver holds. The number identifies the query.
    HolderQuery(u64, Vec<Subject>),
    /// The answer to a `HolderQuery`.
    HolderSignatures(u64, Signatures),
}

impl Body {
    /// Returns whether every ballot in this message has a successor that is plausible after the wall time `now`.
    pub(super) fn has_plausible_ballots(&self, now: Timestamp) -> bool {
        let is_plausible = |vote: &Vote| vote.has_plausible_ballots(now);
        match self {
            Self::Votes(batch) => (batch.values().flatten()).all(|(vote, _)| match vote {
                ShortVote::Whole(vote) => is_plausible(vote),
                ShortVote::Endorsement(_) | ShortVote::Acceptance(_) => true,
            }),
            Self::RepeatedVotes(votes) => votes.iter().all(|(_, vote)| is_plausible(vote)),
            Self::PullResponse(response) => (response.vote_page.iter())
                .all(|page| page.votes.iter().all(|(_, vote, _)| is_plausible(vote))),
            _ => true,
        }
    }
}

/// Asks for the entries that the sender has not read, and during a sync for the votes too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PullRequest {
    pub cursor: Cursor,
    /// If the receiver's log has this digest too, it sends no entries.
    pub log_digest: u128,
    /// The first register whose vote is requested.
    pub first_vote: Option<RegisterKey>,
    /// Otherwise the receiver sends the entries only if they fit into [`MAX_UNPAGED_BYTES`].
    pub is_page_requested: bool,
    /// By the sender's monotonic clock.
    pub sent_at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PullResponse {
    pub requester: Incarnation,
    pub request: PullRequest,
    pub entries: Vec<CertifiedEntry>,
    pub next_cursor: Cursor,
    pub has_more_entries: bool,
    /// Present if it was requested and `has_more_entries` is false, so that a register that is
    /// decided during a sync appears in one of the two lists.
    pub vote_page: Option<VotePage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct VotePage {
    /// The sender has an intact disk, or has completed its own sync.
    pub is_source: bool,
    /// The sender's disk may be a backup all the same.
    pub is_copy: bool,
    /// Each with the values that the sender has a receipt for, or misses.
    pub votes: Vec<(RegisterKey, Vote, Vec<Bytes>)>,
    pub next_key: Option<RegisterKey>,
}

/// Takes items until their encoding reaches [`PAGE_BYTES`].
pub(super) fn take_page<T: Serialize>(items: &mut Peekable<impl Iterator<Item = T>>) -> Vec<T> {
    let mut page = Vec::new();
    let mut size_bytes = 0;
    while let Some(item) = items.next_if(|_| size_bytes < PAGE_BYTES) {
        size_bytes += postcard::experimental::serialized_size(&item).unwrap_or(PAGE_BYTES);
        page.push(item);
    }
    page
}

/// Returns all of `items` if their encoding fits into [`MAX_UNPAGED_BYTES`].
pub(super) fn take_unpaged<T: Serialize>(items: impl Iterator<Item = T>) -> Option<Vec<T>> {
    let mut size_bytes = 0;
    let check_size = |item: T| {
        size_bytes += postcard::experimental::serialized_size(&item).ok()?;
        (size_bytes <= MAX_UNPAGED_BYTES).then_some(item)
    };
    items.map(check_size).collect()
}

pub(super) fn select_page_delivery<T: Serialize>(page: &[T]) -> Delivery {
    take_unpaged(page.iter()).map_or(FULL_PAGE_DELIVERY, |_| Delivery::Control)
}

/// Splits `items` into pages, none of which is empty.
pub(super) fn split_pages<T: Serialize>(items: Vec<T>) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter().peekable();
    std::iter::from_fn(move || Some(take_page(&mut items)).filter(|page| !page.is_empty()))
}

/// The lowest key, at which a sync starts.
pub(super) const FIRST_KEY: RegisterKey = RegisterKey {
    group: Bytes::new(),
    index: RegisterIndex::FIRST,
};
