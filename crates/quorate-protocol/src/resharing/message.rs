//! The messages and the task outputs of the resharing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::Field;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use serde::{Deserialize, Serialize};

use super::coded::CodedSharing;
use super::dealer::Dealing;
use super::download::CombinedChunk;

/// A vector is dealt in chunks of this size. A message with pieces ends once it has that many bytes.
pub(super) const CHUNK_BYTES: usize = 512 << 10;

/// Names one sharing: a part of the input with this header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    pub(crate) header: Digest,
    pub(crate) index: usize,
}

/// A vector that the old parties have shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// All views of the result of this plan.
    Result(PlanDigest),
    /// One part of a saved input.
    Input(PartId),
    /// The sum of coded inputs with this ID. The old and the new parties are the same.
    Sum(Digest),
}

/// The public description of an old sharing. Only the shares of dealers with equal ones are combined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OldSharing {
    pub field: Field,
    pub size_bytes: usize,
    /// See [`super::OldShare::descriptor`].
    pub descriptor: Bytes,
    /// Set if the sharing has degree 2t. Otherwise it has degree t.
    pub coded: Option<CodedSharing>,
}

impl OldSharing {
    pub(super) fn get_chunk_bytes(&self) -> usize {
        (self.coded.as_ref()).map_or(CHUNK_BYTES, |coded| coded.chunk_bytes.max(1))
    }

    pub(super) fn count_chunks(&self) -> usize {
        self.size_bytes.div_ceil(self.get_chunk_bytes())
    }

    /// Returns whether every dealer of `item` sends its piece in place of its first offer. That saves two hops of a job,
    /// and no selection then waits for a dealer, for at most twice the bytes of one chunk.
    pub(super) fn is_pushed(&self, item: Item) -> bool {
        matches!(item, Item::Sum(_)) && self.count_chunks() == 1
    }

    pub(super) fn get_chunk_range(&self, index: usize) -> Range<usize> {
        let chunk_bytes = self.get_chunk_bytes();
        index * chunk_bytes..self.size_bytes.min((index + 1) * chunk_bytes)
    }
}

/// What one dealer can deal of an item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub(super) sharing: OldSharing,
    /// See [`super::OldShare::annotation`].
    pub(super) annotation: Bytes,
    /// Identifies the dealer's polynomials.
    pub(super) dealing: Digest,
}

/// One new party's share of one chunk of a dealer's share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub(super) item: Item,
    pub(super) dealing: Digest,
    pub(super) chunk_index: usize,
    /// Set if the piece replaces its offer; see [`OldSharing::is_pushed`].
    pub(super) offer: Option<Box<Offer>>,
    /// The field elements.
    pub data: Bytes,
}

impl Piece {
    pub(crate) fn get_item(&self) -> Item {
        self.item
    }
}

impl std::fmt::Debug for Piece {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Piece({:?}, <redacted>)", self.item)
    }
}

/// What a new party asks of a dealer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// An [`Offer`]. `is_repeated` if the earlier ones have not been enough.
    Offer { is_repeated: bool },
    /// The sender's [`Piece`] of the chunk with this index.
    Piece(usize),
}

/// From a new party to an old one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DealerQuery(pub(super) Vec<(Item, Urgency, Request)>);

/// From an old party to a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DealerAnswer {
    /// `None` denies an item, whose loss the old party has proven.
    Offers(Vec<(Item, Option<Offer>)>),
    /// Requested pieces.
    Pieces(Vec<Piece>),
}

/// The 2t+1 dealings that a new party combines. Parties adopt the greatest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Selection {
    pub round: u32,
    /// The digest of the item, its old sharing, the dealers and their dealings.
    pub id: Digest,
    pub dealers: PartySet,
}

/// How far a new party is with one item.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Announcement {
    pub selection: Selection,
    /// Its shares of the parity checks, once it has all pieces.
    pub checks: Option<Bytes>,
}

/// From a new party to its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcements {
    /// The dealers that the sender cannot reach, or has found late or wrong.
    pub(super) avoided_dealers: PartySet,
    pub(super) items: Vec<(Item, Announcement)>,
}

/// The output of a task of the resharing.
pub enum ResharingOutput {
    /// An old party's dealing, unless its share did not verify.
    Dealing(Item, Option<Arc<Dealing>>),
    /// Its pieces for this new party.
    Pieces(PartyId, Vec<Piece>),
    /// A new party's chunk with this index of the selection with this ID, unless two computations have differed.
    Chunk((Item, Digest, usize), Option<CombinedChunk>),
}

impl Announcements {
    /// Returns whether the items are sums, which have a resharing of their own.
    pub(crate) fn has_sums(&self) -> bool {
        matches!(self.items.first(), Some((Item::Sum(_), _)))
    }
}

impl ResharingOutput {
    /// See [`Announcements::has_sums`].
    pub(crate) fn has_sums(&self) -> bool {
        let item = match self {
            Self::Dealing(item, _) | Self::Chunk((item, ..), _) => Some(item),
            Self::Pieces(_, pieces) => pieces.first().map(|piece| &piece.item),
        };
        matches!(item, Some(Item::Sum(_)))
    }
}
