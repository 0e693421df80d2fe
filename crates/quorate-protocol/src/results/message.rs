//! The messages and the task outputs of the result store.

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use serde::{Deserialize, Serialize};

use super::shares::{DerivedViews, OutputShares, Sharing};
use quorate_transfer::content::Urgency;

/// What a party has of one result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// The sharing of its file, and the committee of the run.
    pub(super) stored: Option<(Sharing, PartySet)>,
    /// Another sharing that it has derived from its snapshot. It helps to recover only the tag of that.
    pub(super) derived: Option<Sharing>,
    /// Whether a resharing may still replace its file.
    pub(super) is_resharing: bool,
    /// Whether its file is durably locked, or was never provisional.
    pub(super) is_locked: bool,
}

/// A part of a party's shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    /// The result.
    pub plan: PlanDigest,
    /// The digest of the [`Sharing`].
    pub(super) sharing: Digest,
    /// The index of a chunk, or `None` for the tag alone.
    pub chunk: Option<u32>,
}

/// A message about stored results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ResultMessage {
    /// Asks what the receiver has of these results, each with [`super::Requirement::is_final`].
    Query(Vec<(PlanDigest, bool)>),
    /// Answers a `Query`, or announces a change. The sender omits the results about which it is unsure.
    Holdings(Vec<(PlanDigest, Holding)>),
    /// Asks the receiver, as one of the helpers of each part, for its pieces.
    Request(Vec<(PartId, PartySet, Urgency)>),
    /// Withdraws one part of a `Request`.
    Cancel(PartId, PartySet),
    /// Answers one part of a `Request`.
    Piece(PartId, PartySet, Bytes),
}

/// The output of a task of the result store.
pub enum ResultOutput {
    /// The shares in a file, or the digest of its invalid content.
    File(PlanDigest, Result<OutputShares, Digest>),
    /// The shares from this party's snapshot, if it gives any.
    Views(PlanDigest, Option<DerivedViews>),
    /// The same with their tag.
    Derived(PlanDigest, OutputShares),
    /// This party's piece for a peer.
    Piece(PartyId, (PartId, PartySet, Urgency), Bytes),
    /// The sum of the pieces of these helpers.
    Part(PartId, PartySet, Bytes),
    /// The recovered shares, unless their tag is wrong.
    Recovered(PlanDigest, Option<OutputShares>),
    /// The shares from the previous roster epoch, unless they were corrupted in memory.
    Reshared(PlanDigest, Option<OutputShares>),
}
