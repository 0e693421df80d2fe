//! Gives a party its missing share of a degree-t sharing, and nothing else.
//!
//! The receiver names t+1 helpers. Helper `i` sends `w_i * s_i + sum_k ±p_ik`, encrypted to the
//! receiver: `w_i` is its Lagrange weight for the receiver's point, and `p_ik` is a pad that it has
//! in common with helper `k`. The pads cancel in the sum. A coalition that contains the receiver
//! misses at least two helpers, whose pieces are uniform apart from their sum.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{Field, SharingParameters, compute_lagrange_coefficients};
use serde::Serialize;

use super::PairwiseKeys;
use crate::context::Context;
use crate::ids::{Digest, PartyId, PartySet};
use crate::retry::{Backoff, DelayRange};
use crate::time::Timestamp;

const TILE_BYTES: usize = 4096;
const TIMEOUTS: DelayRange = Duration::from_millis(1500)..=Duration::from_secs(12);
/// Each piece counts as at least this size, which bounds the number of requests.
const MIN_PIECE_BYTES: usize = 16 << 10;

/// The recovery of one share from one set of helpers.
#[derive(Clone, Copy)]
pub struct ShareRecovery {
    label: Digest,
    field: Field,
    receiver: PartyId,
    helpers: PartySet,
}

impl ShareRecovery {
    /// Returns `None` unless `helpers` are t+1 parties other than `receiver`. `item` must name one
    /// sharing among all that are ever recovered.
    pub fn new(
        parameters: SharingParameters,
        item: &impl Serialize,
        field: Field,
        receiver: PartyId,
        helpers: PartySet,
    ) -> Option<Self> {
        let candidates = PartySet::with_all(parameters.party_count).without_party(receiver);
        (helpers.len() == parameters.threshold + 1 && (helpers - candidates).is_empty()).then(
            || Self {
                label: Digest::from_value("quorate v1 share recovery", &(item, receiver, helpers)),
                field,
                receiver,
                helpers,
            },
        )
    }

    /// Returns the piece of a helper that holds `share`.
    pub fn compute_piece(&self, keys: &PairwiseKeys, share: &[u8]) -> Bytes {
        let field = self.field;
        let indices: Vec<_> = self.helpers.iter().map(PartyId::to_index).collect();
        let point = field.get_evaluation_point(self.receiver.to_index());
        let mut coefficients = compute_lagrange_coefficients(field, &indices, point);
        let mut pads = Vec::new();
        for (helper, coefficient) in self.helpers.iter().zip(&mut coefficients) {
            pads.push((helper != keys.party).then(|| {
                *coefficient = if helper < keys.party {
                    1
                } else {
                    field.negate_element(1)
                };
                keys.derive_keystream(helper, self.label)
            }));
        }
        let mut piece = vec![0; share.len()];
        let mut buffer = Buffer::new(pads.len() * TILE_BYTES);
        for (index, output) in piece.chunks_mut(TILE_BYTES).enumerate() {
            let start = index * TILE_BYTES;
            let inputs: Vec<_> = (pads.iter().zip(buffer.chunks_exact_mut(TILE_BYTES)))
                .map(|(pad, tile)| match pad {
                    Some(pad) => {
                        pad.write_share(0, start, None, &mut tile[..output.len()]);
                        &tile[..output.len()]
                    }
                    None => &share[start..start + output.len()],
                })
                .collect();
            field.write_combination(output, &coefficients, &inputs);
        }
        keys.derive_keystream(self.receiver, self.label)
            .add_bytes(0, 0, &mut piece);
        piece.into()
    }

    /// Returns the receiver's share, given the equally long `pieces` of all helpers.
    pub fn combine_pieces(&self, keys: &PairwiseKeys, pieces: &BTreeMap<PartyId, Bytes>) -> Buffer {
        let size_bytes = pieces.values().next().map_or(0, Bytes::len);
        let (mut share, mut summand) = (Buffer::new(size_bytes), Buffer::new(size_bytes));
        for (&helper, piece) in pieces {
            keys.derive_keystream(helper, self.label)
                .write_share(0, 0, Some(piece), &mut summand);
            self.field.add_vector(&mut share, &summand);
        }
        share
    }
}

/// Which holders of a share a party prefers as helpers.
pub(crate) struct HelperOrder {
    helper_count: usize,
    /// When each party last failed a request.
    failed_at: Vec<Timestamp>,
}

impl HelperOrder {
    /// Creates the order before any failure.
    pub(crate) fn new(parameters: SharingParameters) -> Self {
        Self {
            helper_count: parameters.threshold + 1,
            failed_at: vec![Timestamp::default(); parameters.party_count],
        }
    }

    /// Returns t+1.
    pub(crate) fn get_helper_count(&self) -> usize {
        self.helper_count
    }

    /// Returns t+1 responsive `holders`, if there are as many. Each receiver prefers the parties
    /// after it, which spreads the load.
    pub(crate) fn choose_helpers(&self, context: &Context, holders: PartySet) -> Option<PartySet> {
        let mut holders: Vec<_> = (holders & context.responsive_peers).iter().collect();
        holders.sort_by_key(|&party| (self.failed_at[party.to_index()], party < context.party));
        Some(holders.get(..self.helper_count)?.iter().copied().collect())
    }

    /// Makes later requests avoid `helpers`. The times differ, so that those of them that are still
    /// needed vary.
    pub(crate) fn demote_helpers(&mut self, now: Timestamp, helpers: PartySet) {
        for helper in helpers.iter() {
            let jitter =
                Digest::from_value("quorate helper order", &(now, helper)).to_prefix() % 1000;
            self.failed_at[helper.to_index()] = now + Duration::from_micros(jitter);
        }
    }
}

struct Request {
    helpers: PartySet,
    size_bytes: usize,
    pieces: BTreeMap<PartyId, Bytes>,
    active_at: Timestamp,
}

impl Request {
    fn get_silent_helpers(&self) -> PartySet {
        self.helpers - self.pieces.keys().copied().collect()
    }
}

/// The recoveries that a party waits for, within one budget of requested bytes.
pub(crate) struct RecoveryRequests<Item> {
    helper_count: usize,
    window_bytes: usize,
    requests: BTreeMap<Item, Request>,
    backoff: Backoff,
    helper_order: HelperOrder,
}

impl<Item: Ord> RecoveryRequests<Item> {
    /// Creates the state with no requests. One request may exceed `window_bytes`.
    pub(crate) fn new(parameters: SharingParameters, window_bytes: usize) -> Self {
        Self {
            helper_count: parameters.threshold + 1,
            window_bytes,
            requests: BTreeMap::new(),
            backoff: Backoff::default(),
            helper_order: HelperOrder::new(parameters),
        }
    }

    /// Returns whether the window has room for a request.
    pub(crate) fn has_capacity(&self) -> bool {
        let sizes = self
            .requests
            .values()
            .map(|request| request.size_bytes.max(MIN_PIECE_BYTES));
        sizes.sum::<usize>() * self.helper_count < self.window_bytes.max(1)
    }

    /// Returns whether `item` is requested.
    pub(crate) fn is_requested(&self, item: &Item) -> bool {
        self.requests.contains_key(item)
    }

    /// Registers a request and returns the helpers to ask, unless `item` is already requested, the
    /// window is full, or fewer than t+1 `holders` are responsive.
    pub(crate) fn start_request(
        &mut self,
        context: &Context,
        item: Item,
        size_bytes: usize,
        holders: PartySet,
    ) -> Option<PartySet> {
        if self.is_requested(&item) || !self.has_capacity() {
            return None;
        }
        let helpers = self.helper_order.choose_helpers(context, holders)?;
        let request = Request {
            helpers,
            size_bytes,
            pieces: BTreeMap::new(),
            active_at: context.now,
        };
        self.requests.insert(item, request);
        Some(helpers)
    }

    /// Adds the piece of `sender`, and returns all pieces if it was the last one.
    pub(crate) fn add_piece(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        item: &Item,
        helpers: PartySet,
        piece: Bytes,
    ) -> Option<BTreeMap<PartyId, Bytes>> {
        let request = self.requests.get_mut(item)?;
        if request.helpers != helpers
            || !helpers.contains(sender)
            || piece.len() != request.size_bytes
        {
            return None;
        }
        request.pieces.insert(sender, piece);
        let is_complete = request.pieces.len() == self.helper_count;
        // The sender works through the requests in order, so its other pieces are not overdue.
        for request in self.requests.values_mut() {
            if request.helpers.contains(sender) {
                request.active_at = now;
            }
        }
        if is_complete {
            self.backoff.record_success();
        }
        is_complete
            .then(|| self.requests.remove(item))
            .flatten()
            .map(|request| request.pieces)
    }

    /// Makes later requests avoid `helpers`, one of which sent a wrong piece.
    pub(crate) fn demote_helpers(&mut self, now: Timestamp, helpers: PartySet) {
        self.helper_order.demote_helpers(now, helpers);
    }

    /// Forgets the requests for which `is_obsolete`.
    pub(crate) fn cancel_requests(&mut self, is_obsolete: impl Fn(&Item) -> bool) {
        self.requests.retain(|item, _| !is_obsolete(item));
    }

    /// Drops the requests that have timed out or wait for an unresponsive helper.
    pub(crate) fn expire_requests(&mut self, context: &Context) {
        let mut has_timed_out = false;
        self.requests.retain(|_, request| {
            let silent_helpers = request.get_silent_helpers();
            let is_expired = context.now - request.active_at > self.backoff.get_delay(TIMEOUTS);
            if is_expired {
                has_timed_out = true;
                for helper in silent_helpers.iter() {
                    self.helper_order.failed_at[helper.to_index()] = context.now;
                }
            }
            !is_expired && (silent_helpers - context.responsive_peers).is_empty()
        });
        if has_timed_out {
            self.backoff.record_failure(TIMEOUTS);
        }
    }
}
