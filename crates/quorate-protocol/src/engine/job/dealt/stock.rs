//! The segments of one attempt at one party, and the window of those that are dealt now.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::dealers::Selection;
use crate::context::Context;
use crate::dealing::{Demand, PairwiseKeys, Segment, SegmentId};
use crate::ids::{Digest, PartyId, PartySet};
use crate::time::Timestamp;

/// Segments after the current stage's are dealt while together they stay below this size. A
/// larger next segment is dealt too, unless a large current one is still being collected.
const LOOKAHEAD_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(super) struct Stock {
    pub entries: BTreeMap<u32, Entry>,
    /// The stage that the execution is in. Earlier segments are dropped.
    pub first_stage_index: u32,
    /// The first stage after those that are dealt now.
    pub window_end: u32,
    /// The stage from which the demands were last predicted.
    pub predicted_from: Option<u32>,
    /// One dealing is computed at a time, so that the earliest segment is ready first.
    pub is_dealing: bool,
    pub is_changed: bool,
    /// The memory of the segments in the window, for admission.
    pub reserved_bytes: usize,
    /// When dealing last made progress, here or at a peer.
    pub active_at: Timestamp,
    pub next_announcement_at: Timestamp,
}

/// One segment at one party.
pub(super) struct Entry {
    pub demand: Demand,
    /// Whether this party's own prediction has the stage.
    pub is_predicted: bool,
    /// The decision of the register.
    pub dealers: Option<PartySet>,
    /// The dealers whose corrections have arrived or are not needed.
    pub held: PartySet,
    pub corrections: BTreeMap<PartyId, Bytes>,
    /// The receivers that this party has dealt to since it started.
    pub served: PartySet,
    /// The receivers that lack this party's correction.
    pub requesters: PartySet,
    pub is_extracted: bool,
    pub segment: Option<Arc<Segment>>,
    pub selection: Selection,
}

impl Entry {
    pub fn new(keys: &PairwiseKeys, demand: Demand) -> Self {
        let id = SegmentId {
            plan: Digest::default(),
            attempt: 0,
            stage_index: 0,
            demand,
        };
        let is_seeded = |&dealer: &PartyId| {
            id.get_correction_size_bytes(keys.parameters, dealer, keys.party) == 0
        };
        Self {
            demand,
            is_predicted: false,
            dealers: None,
            held: PartySet::with_all(keys.parameters.party_count)
                .iter()
                .filter(is_seeded)
                .collect(),
            corrections: BTreeMap::new(),
            served: PartySet::default(),
            requesters: PartySet::default(),
            is_extracted: false,
            segment: None,
            selection: Selection::default(),
        }
    }

    /// Returns whether a peer's correction has arrived or been used.
    pub fn has_received(&self) -> bool {
        self.is_extracted || !self.corrections.is_empty()
    }

    /// Returns whether the decided dealers that this party lacks are all responsive.
    pub fn is_obtainable(&self, context: &Context) -> bool {
        let missing = self.dealers.unwrap_or_default() - self.held;
        (missing.without(context.party) - context.responsive_peers).is_empty()
    }
}

impl Stock {
    /// Returns the entry of a stage that has not been passed, if it has `demand`. With
    /// `is_trusted`, an undecided entry with another demand is replaced.
    pub fn open_entry(
        &mut self,
        keys: &PairwiseKeys,
        stage_index: u32,
        demand: Demand,
        is_trusted: bool,
    ) -> Option<&mut Entry> {
        if stage_index < self.first_stage_index {
            return None;
        }
        self.is_changed = true;
        let entry = self
            .entries
            .entry(stage_index)
            .or_insert_with(|| Entry::new(keys, demand));
        if is_trusted && entry.demand != demand && entry.dealers.is_none() {
            *entry = Entry::new(keys, demand);
        }
        (entry.demand == demand).then_some(entry)
    }

    pub fn set_dealers(
        &mut self,
        keys: &PairwiseKeys,
        stage_index: u32,
        demand: Demand,
        dealers: PartySet,
    ) {
        if let Some(entry) = self.open_entry(keys, stage_index, demand, true) {
            entry.dealers = Some(dealers);
            entry
                .corrections
                .retain(|dealer, _| dealers.contains(*dealer));
            entry.selection.clear_holdings();
        }
    }

    /// Makes this party compute its own correction of a decided segment again.
    pub fn request_own_correction(&mut self, party: PartyId, stage_index: u32) {
        if let Some(entry) = self
            .entries
            .get_mut(&stage_index)
            .filter(|entry| !entry.served.contains(party))
        {
            self.is_changed |= entry.requesters.insert(party);
        }
    }

    /// Returns whether this party is computing a dealing or a segment.
    pub fn is_computing(&self) -> bool {
        self.is_dealing
            || self
                .entries
                .values()
                .any(|entry| entry.is_extracted && entry.segment.is_none())
    }

    /// Returns the size of the segments that are ready, and that of the corrections.
    pub fn get_sizes_bytes(&self) -> (usize, usize) {
        let ready = self
            .entries
            .values()
            .filter(|entry| entry.segment.is_some());
        let corrections = self
            .entries
            .values()
            .flat_map(|entry| entry.corrections.values());
        (
            ready.map(|entry| entry.demand.get_size_bytes()).sum(),
            corrections.map(Bytes::len).sum(),
        )
    }

    /// Moves the window to the stage `first_stage_index`.
    pub fn update_window(&mut self, first_stage_index: u32) {
        self.first_stage_index = first_stage_index;
        // An earlier entry remains only to serve a request.
        self.entries
            .retain(|&index, entry| index >= first_stage_index || !entry.requesters.is_empty());
        let (mut lookahead_bytes, mut is_previous_small) = (0, true);
        (self.window_end, self.reserved_bytes) = (first_stage_index, 0);
        while let Some(entry) = self
            .entries
            .get(&self.window_end)
            .filter(|entry| entry.is_predicted)
        {
            let distance = self.window_end - first_stage_index;
            lookahead_bytes += if distance > 0 {
                entry.demand.get_size_bytes()
            } else {
                0
            };
            if lookahead_bytes > LOOKAHEAD_BYTES && !(distance == 1 && is_previous_small) {
                break;
            }
            is_previous_small =
                entry.segment.is_some() || entry.demand.get_size_bytes() <= LOOKAHEAD_BYTES;
            self.reserved_bytes += entry.demand.get_size_bytes();
            self.window_end += 1;
        }
    }
}
