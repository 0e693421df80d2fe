//! One segment at one party.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::dealers::Selection;
use crate::context::Context;
use crate::dealing::{PairwiseKeys, Segment, SegmentId};
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

pub(crate) struct Entry {
    /// The dealers in the segment's claim.
    pub(super) dealers: Option<PartySet>,
    /// The dealers whose corrections have arrived or are not needed.
    pub(super) held: PartySet,
    pub(super) corrections: BTreeMap<PartyId, Bytes>,
    /// When the last correction of a peer arrived.
    pub(super) received_at: Timestamp,
    /// When this party first sent corrections.
    pub(super) dealt_at: Option<Timestamp>,
    /// The receivers that this party has dealt to since it started.
    pub(super) served: PartySet,
    /// The receivers that lack this party's correction.
    pub(super) requesters: PartySet,
    pub(super) is_extracted: bool,
    /// Whether the statistics count the segment as incomplete.
    pub(super) is_counted: bool,
    pub(super) selection: Selection,
    pub segment: Option<Arc<Segment>>,
}

impl Entry {
    pub(super) fn new(keys: &PairwiseKeys, id: SegmentId, dealers: Option<PartySet>) -> Self {
        let is_seeded = |&dealer: &PartyId| {
            id.get_correction_size_bytes(keys.parameters, dealer, keys.party) == 0
        };
        let parties = PartySet::with_all(keys.parameters.party_count);
        Self {
            dealers,
            held: parties.iter().filter(is_seeded).collect(),
            corrections: BTreeMap::new(),
            received_at: Timestamp::default(),
            dealt_at: None,
            served: PartySet::default(),
            requesters: PartySet::default(),
            is_extracted: false,
            is_counted: false,
            selection: Selection::default(),
            segment: None,
        }
    }

    /// Returns whether a peer's correction has arrived or been used.
    pub(super) fn has_received(&self) -> bool {
        self.is_extracted || !self.corrections.is_empty()
    }

    /// Returns whether the decided dealers that this party lacks are all responsive.
    pub(crate) fn is_obtainable(&self, context: &Context) -> bool {
        let missing = self.dealers.unwrap_or_default() - self.held;
        (missing.without_party(context.party) - context.responsive_peers).is_empty()
    }
}
