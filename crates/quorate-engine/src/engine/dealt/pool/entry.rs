//! One segment at one party.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_evaluation::dealing::{Segment, SegmentId};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::corrections::Requests;
use super::dealers::Selection;
use super::spooling::Spooling;
use crate::dealer_timers::SlowDealerTimer;
use crate::engine::context::Context;

pub(crate) struct Entry {
    /// The dealers in the segment's claim.
    pub(super) dealers: Option<PartySet>,
    /// Once the segment is claimed, only the parts that it is extracted from.
    pub(super) parts: Vec<Part>,
    /// How many of the first `parts` this party deals and asks for.
    pub(super) active_part_count: usize,
    /// The times at which this party got the first correction, and had the first part of 2t+1 dealings.
    pub(super) collection: Option<Range<Timestamp>>,
    pub(super) is_extracted: bool,
    pub(super) requests: Requests,
    pub(super) selection: Selection,
    pub(super) slow_dealers: SlowDealerTimer,
    pub(super) spooling: Spooling,
    pub segment: Option<Arc<Segment>>,
}

/// One part of all dealings of a segment.
#[derive(Default)]
pub(super) struct Part {
    /// The number of dealers in a claim that ends with this part.
    pub dealer_count: usize,
    /// The dealers whose corrections have arrived or are not needed.
    pub received_dealers: PartySet,
    pub corrections: Corrections,
    /// The dealers whose corrections a full buffer or a spooled entry has dropped, until they are requested again.
    pub dropped_dealers: PartySet,
    /// The dealers whose answer to a query is outstanding.
    pub queried_dealers: PartySet,
    /// When this party first sent corrections.
    pub dealt_at: Option<Timestamp>,
    /// The receivers that this party has dealt to since it started.
    pub served: PartySet,
    /// The receivers that lack this party's correction.
    pub requesters: PartySet,
}

/// Corrections by dealer. Every admission and every tick needs their total size.
#[derive(Default, derive_more::Deref)]
pub(super) struct Corrections {
    #[deref]
    by_dealer: BTreeMap<PartyId, Bytes>,
    size_bytes: usize,
}

impl Corrections {
    pub(super) fn insert(&mut self, dealer: PartyId, correction: Bytes) {
        self.size_bytes += correction.len();
        self.size_bytes -= self
            .by_dealer
            .insert(dealer, correction)
            .map_or(0, |old| old.len());
    }

    pub(super) fn take_all(&mut self) -> BTreeMap<PartyId, Bytes> {
        std::mem::take(self).by_dealer
    }

    fn retain_dealers(&mut self, dealers: PartySet) {
        self.by_dealer.retain(|dealer, _| dealers.contains(*dealer));
        self.size_bytes = self.by_dealer.values().map(Bytes::len).sum();
    }
}

impl Entry {
    pub(super) fn new(keys: &PairwiseKeys, id: SegmentId, dealers: Option<PartySet>) -> Self {
        let parties = PartySet::with_all(keys.parameters.party_count);
        let create_part = |(index, dealer_count)| {
            let is_seeded = |&dealer: &PartyId| {
                (id.get_part(index)).get_correction_size_bytes(keys.parameters, dealer, keys.party)
                    == 0
            };
            Part {
                dealer_count,
                received_dealers: parties.iter().filter(is_seeded).collect(),
                ..Part::default()
            }
        };
        let dealer_counts = id.list_dealer_counts(keys.parameters).into_iter();
        let mut entry = Self {
            dealers: None,
            parts: dealer_counts.enumerate().map(create_part).collect(),
            active_part_count: 1,
            collection: None,
            is_extracted: false,
            requests: Requests::default(),
            selection: Selection::default(),
            slow_dealers: SlowDealerTimer::default(),
            spooling: Spooling::new(id),
            segment: None,
        };
        if let Some(dealers) = dealers {
            entry.set_dealers(dealers);
        }
        entry
    }

    /// Applies the claim of `dealers`, and drops the corrections that it does not use.
    pub(super) fn set_dealers(&mut self, dealers: PartySet) {
        self.dealers = Some(dealers);
        self.active_part_count = self.count_needed_parts(dealers.len());
        self.parts.truncate(self.active_part_count);
        for part in &mut self.parts {
            part.corrections.retain_dealers(dealers);
        }
        self.selection.clear_holdings();
    }

    /// Returns how many parts `dealer_count` dealers have to deliver.
    pub(super) fn count_needed_parts(&self, dealer_count: usize) -> usize {
        let index = (self.parts.iter()).position(|part| part.dealer_count <= dealer_count);
        index.map_or(self.parts.len(), |index| index + 1)
    }

    /// Returns, for each part, the dealers of which this party has it and all earlier parts.
    pub(super) fn list_holdings(&self) -> Vec<PartySet> {
        let intersect = |received: &mut PartySet, part: &Part| {
            *received = *received & part.received_dealers;
            Some(*received)
        };
        (self
            .parts
            .iter()
            .scan(self.parts[0].received_dealers, intersect))
        .collect()
    }

    /// Returns the total size of the corrections.
    pub(super) fn count_correction_bytes(&self) -> usize {
        self.parts
            .iter()
            .map(|part| part.corrections.size_bytes)
            .sum()
    }

    /// Returns whether a peer's correction has arrived or been used.
    pub(super) fn has_received(&self) -> bool {
        self.is_extracted
            || self.spooling.is_spooled()
            || self.parts.iter().any(|part| !part.corrections.is_empty())
    }

    /// Returns the decided dealers of which this party lacks a correction.
    pub(super) fn get_missing_dealers(&self) -> PartySet {
        let dealers = self.dealers.unwrap_or_default();
        dealers
            - (self.parts.iter()).fold(dealers, |received, part| received & part.received_dealers)
    }

    /// Returns whether the decided dealers that this party lacks are all responsive, and not too slow.
    pub(crate) fn is_obtainable(&self, context: &Context) -> bool {
        let missing = self.get_missing_dealers().without_party(context.party);
        missing.is_empty()
            || self.spooling.is_unread()
            || ((missing - context.responsive_peers).is_empty() && !self.slow_dealers.is_expired())
    }
}
