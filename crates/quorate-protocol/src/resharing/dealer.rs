//! The part of an old party: it shares its shares among the parties of the certified successor.
//!
//! The polynomials of a chunk derive from a secret of this process, the item and the chunk's index and bytes. All new parties
//! therefore get pieces of the same ones whenever they ask, no coefficient masks two values, and no stored key reveals any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, RESULT_HOLDER_TIMEOUT};
use quorate_math::{Field, Keystream};
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::time::Timestamp;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::algebra::{compute_piece, compute_twice};
use super::coded::CodedSharing;
use super::message::{
    CHUNK_BYTES, DealerAnswer, DealerQuery, Item, Offer, OldSharing, Piece, Request,
    ResharingOutput,
};
use crate::context::Context;

/// The least urgent shares are dropped from memory above this size.
const MAX_CACHED_BYTES: usize = 64 << 20;

type Seed = Zeroizing<[u8; 32]>;

fn derive_seed(key: &Seed, data: &[u8]) -> Seed {
    Zeroizing::new(blake3::keyed_hash(key, data).into())
}

fn derive_chunk_seed(item_key: &Seed, (index, chunk): (usize, &[u8])) -> Seed {
    derive_seed(&derive_seed(item_key, &encode_value(&index)), chunk)
}

/// An old party's verified share of an item.
pub(crate) struct OldShare {
    pub field: Field,
    /// Public, and equal exactly at the parties whose shares lie on the same polynomials.
    pub descriptor: Bytes,
    /// Public, and may differ between the parties.
    pub annotation: Bytes,
    pub data: Bytes,
    /// Set by [`Self::from_coded`].
    pub coded: Option<CodedSharing>,
}

/// A share with the seeds of its polynomials.
#[derive(PartialEq)]
pub struct Dealing {
    item: Item,
    offer: Offer,
    data: Bytes,
    degree: usize,
    item_key: Seed,
    chunk_seeds: Vec<Seed>,
}

impl Dealing {
    fn new(secret: &Seed, (item, degree): (Item, usize), share: OldShare) -> Self {
        let sharing = OldSharing {
            field: share.field,
            size_bytes: share.data.len(),
            descriptor: share.descriptor,
            coded: share.coded,
        };
        let item_key = derive_seed(secret, &encode_value(&(item, degree, &sharing)));
        let chunks = share.data.chunks(sharing.get_chunk_bytes()).enumerate();
        let chunk_seeds = Vec::from_iter(chunks.map(|chunk| derive_chunk_seed(&item_key, chunk)));
        let mut hasher = blake3::Hasher::new_derive_key("quorate v4 dealing of a share");
        (chunk_seeds.iter()).for_each(|seed| _ = hasher.update(&**seed));
        Self {
            item,
            offer: Offer {
                sharing,
                annotation: share.annotation,
                dealing: Digest(hasher.finalize().into()),
            },
            data: share.data,
            degree,
            item_key,
            chunk_seeds,
        }
    }

    /// Returns `None` if there is no such chunk, or if it has changed in memory since it was verified.
    fn compute_piece(&self, receiver: PartyId, chunk_index: usize) -> Option<Piece> {
        let (sharing, seed) = (&self.offer.sharing, self.chunk_seeds.get(chunk_index)?);
        let chunk = &self.data[sharing.get_chunk_range(chunk_index)];
        let data = compute_twice(|| {
            let coefficients = (&Keystream::new(seed.as_chunks().0[0]), self.degree);
            Some(compute_piece(sharing.field, chunk, coefficients, receiver))
        })?;
        (derive_chunk_seed(&self.item_key, (chunk_index, chunk)) == *seed).then(|| Piece {
            item: self.item,
            dealing: self.offer.dealing,
            chunk_index,
            offer: sharing
                .is_pushed(self.item)
                .then(|| self.offer.clone().into()),
            data: Bytes::from_owner(data),
        })
    }
}

enum State {
    Needed,
    Verifying,
    /// `None` if the share did not verify.
    Verified(Option<Arc<Dealing>>),
}

struct RequestedItem {
    urgency: Urgency,
    state: State,
    /// A verified share expires even while it is requested, because the party may replace it.
    expires_at: Timestamp,
    offer_receivers: PartySet,
    /// Those that have got their pieces in place of an offer. A repeated query may have crossed that piece.
    served_receivers: PartySet,
    /// The requested pieces, by receiver and chunk index.
    pieces: BTreeSet<(PartyId, usize)>,
}

/// Serves one successor, whose parties the caller authenticates.
pub(crate) struct Dealer {
    secret: Seed,
    items: BTreeMap<Item, RequestedItem>,
    unsent_offers: BTreeMap<PartyId, Vec<(Item, Option<Offer>)>>,
}

impl Dealer {
    pub(crate) fn new(random: &mut impl CryptoRng) -> Self {
        Self {
            secret: Zeroizing::new(random.random()),
            items: BTreeMap::new(),
            unsent_offers: BTreeMap::new(),
        }
    }

    /// Queues the requests of the new party `receiver`. Returns the items whose earlier offers have not been enough,
    /// perhaps because the old parties have different sharings.
    pub(crate) fn handle_query(
        &mut self,
        now: Timestamp,
        receiver: PartyId,
        query: DealerQuery,
    ) -> Vec<Item> {
        let mut repeated_items = Vec::new();
        for (item, urgency, request) in query.0 {
            let requested = self.items.entry(item).or_insert(RequestedItem {
                urgency,
                state: State::Needed,
                expires_at: now,
                offer_receivers: PartySet::default(),
                served_receivers: PartySet::default(),
                pieces: BTreeSet::new(),
            });
            requested.urgency = requested.urgency.min(urgency);
            if matches!(requested.state, State::Needed) {
                requested.expires_at = now + RESULT_HOLDER_TIMEOUT;
            }
            match request {
                Request::Offer { is_repeated } => {
                    requested.offer_receivers.insert(receiver);
                    repeated_items.extend(is_repeated.then_some(item));
                }
                Request::Piece(index) => _ = requested.pieces.insert((receiver, index)),
            }
        }
        repeated_items
    }

    /// Returns the requested items without a verified share, the most urgent first. The caller answers each with
    /// [`Self::add_share`] or [`Self::deny_item`], or leaves it for a later call.
    pub(crate) fn list_needed_items(&self) -> Vec<(Urgency, Item)> {
        let mut items = self.list_items();
        items.retain(|(_, item)| !matches!(self.items[item].state, State::Verified(_)));
        items
    }

    fn list_items(&self) -> Vec<(Urgency, Item)> {
        let mut items = Vec::from_iter(
            self.items
                .iter()
                .map(|(&item, state)| (state.urgency, item)),
        );
        items.sort_unstable();
        items
    }

    /// Deals the share of `item` with the successor's threshold `degree`. A task calls `verify_share` twice, which
    /// returns `None` for a corrupted share. The call has no effect while such a task runs.
    pub(crate) fn add_share(
        &mut self,
        context: &mut Context,
        (item, degree): (Item, usize),
        verify_share: impl Fn() -> Option<OldShare> + Send + 'static,
    ) {
        if let Some(requested) = self.items.get_mut(&item)
            && matches!(requested.state, State::Needed)
        {
            requested.state = State::Verifying;
            let secret = self.secret.clone();
            (context.outbox).spawn_task(requested.urgency.to_priority(), move || {
                let deal_share = || Some(Dealing::new(&secret, (item, degree), verify_share()?));
                ResharingOutput::Dealing(item, compute_twice(deal_share).map(Arc::new))
            });
        }
    }

    /// Tells the parties that wait for `item` that its loss is proven.
    pub(crate) fn deny_item(&mut self, item: Item) {
        if let Some(requested) = self.items.remove(&item) {
            for receiver in requested.offer_receivers.iter() {
                (self.unsent_offers.entry(receiver).or_default()).push((item, None));
            }
        }
    }

    /// Applies [`ResharingOutput::Dealing`].
    pub(crate) fn add_dealing(
        &mut self,
        now: Timestamp,
        item: Item,
        dealing: Option<Arc<Dealing>>,
    ) {
        if let Some(requested) = self.items.get_mut(&item) {
            if dealing.is_none() {
                tracing::warn!(?item, "a share was corrupted in memory, and is not dealt");
            }
            requested.state = State::Verified(dealing);
            requested.expires_at = now + ANNOUNCEMENT_LIFETIME;
        }
    }

    /// Starts the tasks that compute pieces, and returns the offers to send.
    pub(crate) fn handle_tick(&mut self, context: &mut Context) -> Vec<(PartyId, DealerAnswer)> {
        let (mut batches, mut cached_bytes) = (BTreeMap::<_, PieceBatch>::new(), 0);
        for (urgency, item) in self.list_items() {
            let Some(requested) = self.items.get_mut(&item) else {
                continue;
            };
            if let State::Verified(Some(dealing)) = &requested.state {
                for receiver in std::mem::take(&mut requested.offer_receivers).iter() {
                    if dealing.offer.sharing.is_pushed(item)
                        && !requested.served_receivers.contains(receiver)
                    {
                        requested.served_receivers.insert(receiver);
                        requested.pieces.insert((receiver, 0));
                    } else {
                        let offers = self.unsent_offers.entry(receiver).or_default();
                        offers.push((item, Some(dealing.offer.clone())));
                    }
                }
                for (receiver, index) in std::mem::take(&mut requested.pieces) {
                    let batch = batches.entry((receiver, urgency)).or_default();
                    batch.chunks.push((dealing.clone(), index));
                    batch.size_bytes += dealing
                        .data
                        .len()
                        .min(dealing.offer.sharing.get_chunk_bytes());
                    if batch.size_bytes >= CHUNK_BYTES {
                        std::mem::take(batch).spawn_task(context, (receiver, urgency));
                    }
                }
                if cached_bytes > MAX_CACHED_BYTES {
                    requested.expires_at = context.now;
                }
                cached_bytes += dealing.data.len();
            }
        }
        for (key, batch) in batches {
            batch.spawn_task(context, key);
        }
        self.items.retain(|_, requested| {
            context.now < requested.expires_at || matches!(requested.state, State::Verifying)
        });
        (std::mem::take(&mut self.unsent_offers).into_iter())
            .map(|(receiver, offers)| (receiver, DealerAnswer::Offers(offers)))
            .collect()
    }
}

/// The pieces of one message.
#[derive(Default)]
struct PieceBatch {
    chunks: Vec<(Arc<Dealing>, usize)>,
    size_bytes: usize,
}

impl PieceBatch {
    fn spawn_task(self, context: &mut Context, (receiver, urgency): (PartyId, Urgency)) {
        if !self.chunks.is_empty() {
            context.outbox.spawn_task(urgency.to_priority(), move || {
                let pieces = (self.chunks.iter())
                    .filter_map(|(dealing, index)| dealing.compute_piece(receiver, *index));
                ResharingOutput::Pieces(receiver, pieces.collect())
            });
        }
    }
}
