//! Collects and combines a new party's pieces of one selection, chunk by chunk.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_math::LinearHash;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use super::algebra::{combine_pieces, compute_twice};
use super::message::{Item, Offer, OldSharing, Piece, ResharingOutput};
use crate::context::Context;

/// A new party's share of one chunk.
#[derive(PartialEq)]
pub struct CombinedChunk {
    share: Zeroizing<Vec<u8>>,
    digest: Digest,
    /// Its term of the party's shares of the parity checks.
    checks: Vec<u8>,
}

/// A new party's checked share of an item.
pub(crate) struct ResharedVector {
    /// Equal exactly at the parties whose shares lie on the same polynomials.
    pub id: Digest,
    /// The dealers' [`super::OldShare::descriptor`].
    pub descriptor: Bytes,
    /// The [`super::OldShare::annotation`] of each dealer.
    pub annotations: Vec<Bytes>,
    chunks: Vec<CombinedChunk>,
}

impl ResharedVector {
    /// Returns the share, unless it has changed in memory. It belongs in a task.
    pub(crate) fn assemble_share(&self) -> Option<Zeroizing<Vec<u8>>> {
        let chunks = Vec::from_iter(self.chunks.iter().map(|chunk| &chunk.share[..]));
        let share = Zeroizing::new(chunks.concat());
        let chunk_bytes = chunks.first().map_or(1, |chunk| chunk.len().max(1));
        let digests = share.chunks(chunk_bytes).map(Digest::from_bytes);
        (digests.eq(self.chunks.iter().map(|chunk| chunk.digest))).then_some(share)
    }
}

/// A chunk that has been requested, and is not combined yet.
#[derive(Default)]
struct OpenChunk {
    /// `None` if the missing pieces must be requested again.
    requested_at: Option<Timestamp>,
    pieces: BTreeMap<PartyId, Bytes>,
}

pub(super) struct Download {
    pub id: Digest,
    pub sharing: OldSharing,
    item: Item,
    dealers: PartySet,
    offers: BTreeMap<PartyId, Offer>,
    has_started: bool,
    next_chunk_index: usize,
    open_chunks: BTreeMap<usize, OpenChunk>,
    /// `None` once they have been taken.
    combined_chunks: Option<BTreeMap<usize, CombinedChunk>>,
    checks: Vec<u8>,
}

impl Download {
    /// Returns `None` unless all `dealers` have `offers` of one sharing.
    pub(super) fn new(
        item: Item,
        dealers: PartySet,
        offers: &BTreeMap<PartyId, Offer>,
    ) -> Option<Self> {
        let sharing = offers.get(&dealers.iter().next()?)?.sharing.clone();
        let find_offer = |dealer| {
            let offer = (offers.get(&dealer)).filter(|offer| offer.sharing == sharing)?;
            Some((dealer, offer.clone()))
        };
        let offers: BTreeMap<_, _> = dealers.iter().map(find_offer).collect::<Option<_>>()?;
        let dealings = Vec::from_iter(offers.values().map(|offer| offer.dealing));
        let check_count = if sharing.coded.is_some() {
            dealers.len()
        } else {
            dealers.len() / 2
        };
        Some(Self {
            id: Digest::from_value("quorate v4 resharing", &(item, &sharing, dealers, dealings)),
            sharing,
            item,
            dealers,
            offers,
            has_started: false,
            next_chunk_index: 0,
            open_chunks: BTreeMap::new(),
            combined_chunks: Some(BTreeMap::new()),
            checks: vec![0; check_count * LinearHash::OUTPUT_SIZE_BYTES],
        })
    }

    /// Returns the size of one dealer's pieces that are requested or being combined.
    pub(super) fn count_open_bytes(&self) -> usize {
        (self.open_chunks.iter())
            .filter(|(_, chunk)| chunk.requested_at.is_some())
            .map(|(&index, _)| self.sharing.get_chunk_range(index).len())
            .sum()
    }

    /// Marks the next chunk as requested, and returns its index and the dealers to ask.
    pub(super) fn request_chunk(&mut self, now: Timestamp) -> Option<(usize, PartySet)> {
        let index = (self.open_chunks.iter())
            .find_map(|(&index, chunk)| chunk.requested_at.is_none().then_some(index))
            .or(Some(self.next_chunk_index).filter(|&index| index < self.sharing.count_chunks()))?;
        (self.has_started, self.next_chunk_index) = (true, self.next_chunk_index.max(index + 1));
        let chunk = self.open_chunks.entry(index).or_default();
        chunk.requested_at = Some(now);
        Some((index, self.dealers - chunk.pieces.keys().copied().collect()))
    }

    /// Opens the first chunk without a request, unless that has been opened before.
    pub(super) fn open_first_chunk(&mut self) -> bool {
        let is_first_call = !std::mem::replace(&mut self.has_started, true);
        if is_first_call {
            self.open_chunks.insert(0, OpenChunk::default());
            self.next_chunk_index = 1;
        }
        is_first_call
    }

    /// Returns the dealers whose pieces were requested more than `timeout` ago, and ends those requests.
    pub(super) fn expire_requests(&mut self, now: Timestamp, timeout: Duration) -> PartySet {
        let mut late_dealers = PartySet::default();
        for chunk in self.open_chunks.values_mut() {
            if chunk.pieces.len() < self.dealers.len()
                && (chunk.requested_at.take_if(|time| now - *time > timeout)).is_some()
            {
                late_dealers =
                    late_dealers | (self.dealers - chunk.pieces.keys().copied().collect());
            }
        }
        late_dealers
    }

    /// Applies a piece of `dealer`. If it completes its chunk, returns how long the request has taken.
    pub(super) fn add_piece(
        &mut self,
        context: &mut Context,
        (dealer, piece): (PartyId, Piece),
        priority: u64,
    ) -> Option<Duration> {
        let index = piece.chunk_index;
        let chunk = self.open_chunks.get_mut(&index)?;
        let is_expected = self.offers.get(&dealer)?.dealing == piece.dealing
            && piece.data.len() == self.sharing.get_chunk_range(index).len();
        (is_expected
            && chunk.pieces.insert(dealer, piece.data).is_none()
            && chunk.pieces.len() == self.dealers.len())
        .then_some(())?;
        let (item, id, dealers, field) = (self.item, self.id, self.dealers, self.sharing.field);
        let (pieces, coded) = (
            Vec::from_iter(chunk.pieces.values().cloned()),
            self.sharing.coded.clone(),
        );
        context.outbox.spawn_task(priority, move || {
            let pieces = Vec::from_iter(pieces.iter().map(|piece| &piece[..]));
            let chunk = compute_twice(|| {
                let (share, checks) = match &coded {
                    Some(coded) => coded.combine_pieces((dealers, &pieces), index)?,
                    None => combine_pieces(field, (dealers, &pieces), (&id.0, index)),
                };
                let digest = Digest::from_bytes(&share);
                Some(CombinedChunk {
                    share,
                    digest,
                    checks,
                })
            });
            ResharingOutput::Chunk((item, id, index), chunk)
        });
        Some(context.now - chunk.requested_at.replace(context.now)?)
    }

    /// Applies [`ResharingOutput::Chunk`]. Without a `chunk`, its pieces are requested again.
    pub(super) fn add_chunk(&mut self, index: usize, chunk: Option<CombinedChunk>) -> Option<()> {
        self.open_chunks.remove(&index)?;
        match chunk {
            Some(chunk) => {
                (self.sharing.field).add_vector(&mut self.checks, &chunk.checks);
                self.combined_chunks.as_mut()?.insert(index, chunk);
            }
            None => _ = self.open_chunks.insert(index, OpenChunk::default()),
        }
        Some(())
    }

    /// Frees the memory of all chunks, which are then requested again.
    pub(super) fn discard_chunks(&mut self) {
        if let Some(chunks) = &mut self.combined_chunks {
            chunks.clear();
            self.open_chunks.clear();
            self.checks.fill(0);
            self.next_chunk_index = 0;
        }
    }

    /// Returns this party's shares of the parity checks, once every chunk is combined.
    pub(super) fn get_checks(&self) -> Option<&[u8]> {
        (self.next_chunk_index == self.sharing.count_chunks() && self.open_chunks.is_empty())
            .then_some(&self.checks)
    }

    /// Returns whether [`Self::take_vector`] has been called.
    pub(super) fn is_taken(&self) -> bool {
        self.combined_chunks.is_none()
    }

    /// Takes the share, whose checks have passed.
    pub(super) fn take_vector(&mut self) -> Option<ResharedVector> {
        Some(ResharedVector {
            chunks: self.combined_chunks.take()?.into_values().collect(),
            id: self.id,
            descriptor: self.sharing.descriptor.clone(),
            annotations: (self.offers.values().map(|offer| offer.annotation.clone())).collect(),
        })
    }
}
