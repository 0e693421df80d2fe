//! The segments of one attempt: dealing ahead of the computation, collecting and extracting.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::dealers::Selection;
use super::{Dealt, DealtBody, DealtOutput, REGISTERS_PER_ATTEMPT};
use crate::action::{Delivery, SendTag, TrafficClass};
use crate::context::Context;
use crate::dealing::{Demand, PairwiseKeys, Segment, SegmentId};
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::message::Body;
use crate::engine::round::predict_demands;
use crate::engine::shared::Shared;
use crate::engine::task::JobOutput;
use crate::evaluation::{JobRandomness, SegmentLayout};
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
    predicted_from: Option<u32>,
    /// One dealing is computed at a time, so that the earliest segment is ready first.
    is_dealing: bool,
    is_changed: bool,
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
    is_predicted: bool,
    /// The decision of the register.
    pub dealers: Option<PartySet>,
    /// The dealers whose corrections have arrived or are not needed.
    pub held: PartySet,
    corrections: BTreeMap<PartyId, Bytes>,
    /// The receivers that this party has dealt to since it started.
    served: PartySet,
    /// The receivers that lack this party's correction.
    requesters: PartySet,
    is_extracted: bool,
    pub segment: Option<Arc<Segment>>,
    pub selection: Selection,
}

impl Entry {
    fn new(keys: &PairwiseKeys, demand: Demand) -> Self {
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
    fn update_window(&mut self, first_stage_index: u32) {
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

impl Job {
    /// Returns the size of the extracted segments, and that of the corrections that wait.
    pub fn get_stock_sizes_bytes(&self) -> (usize, usize) {
        self.dealt
            .as_ref()
            .map_or((0, 0), |dealt| dealt.stock.get_sizes_bytes())
    }

    /// Returns the memory of the segments that the job deals now.
    pub(in crate::engine::job) fn get_reserved_bytes(&self) -> usize {
        self.dealt
            .as_ref()
            .map_or(0, |dealt| dealt.stock.reserved_bytes)
    }

    pub(super) fn advance_stock(&mut self, context: &mut Context) -> Result<(), AttemptError> {
        let (Some(dealt), Some(run)) = (&mut self.dealt, &self.run) else {
            return Ok(());
        };
        let (stock, base) = (&mut dealt.stock, run.execution.get_base().clone());
        let stage_index = base.checkpoint.revealed.len() as u32;
        if stage_index >= REGISTERS_PER_ATTEMPT - 1 {
            return Err(AttemptError::from_evaluation("it has too many stages"));
        }
        let has_stage = run.execution.get_stage().is_some();
        if std::mem::take(&mut stock.is_changed) || stock.first_stage_index != stage_index {
            stock.update_window(stage_index);
            self.start_extractions(context);
            self.start_dealing(context);
        }
        let Some(stock) = self
            .dealt
            .as_mut()
            .map(|dealt| &mut dealt.stock)
            .filter(|_| has_stage)
        else {
            return Ok(());
        };
        if stock.window_end == stage_index
            && stock.predicted_from.replace(stage_index) != Some(stage_index)
        {
            let assignment = self.assignment.clone();
            self.spawn_task(context, move || {
                let demands = predict_demands(&assignment, &base.checkpoint);
                JobOutput::Dealt(DealtOutput::Demands(stage_index, demands))
            });
        }
        self.install_segment(stage_index)
    }

    /// Makes the next call of [`Self::advance_stock`] look at every segment.
    pub(super) fn mark_stock_changed(&mut self) {
        if let Some(dealt) = &mut self.dealt {
            dealt.stock.is_changed = true;
        }
    }

    pub(super) fn set_demands(&mut self, first_stage_index: u32, demands: Vec<Demand>) {
        let Some(dealt) = &mut self.dealt else { return };
        for (stage_index, demand) in (first_stage_index..REGISTERS_PER_ATTEMPT - 1).zip(demands) {
            dealt
                .stock
                .open_entry(&dealt.keys, stage_index, demand, true);
            // If the register has another demand, `install_segment` reports it.
            if let Some(entry) = dealt.stock.entries.get_mut(&stage_index) {
                entry.is_predicted = true;
            }
        }
    }

    pub(super) fn add_correction(
        &mut self,
        context: &Context,
        shared: &Shared,
        dealer: PartyId,
        stage_index: u32,
        demand: Demand,
        correction: Bytes,
    ) {
        let id = self.build_segment_id(stage_index, demand);
        let is_over_budget = shared.statistics.buffered_bytes > shared.config.buffer_budget_bytes;
        let is_awaited =
            |dealt: &Dealt| self.is_admitted || dealt.handoff.needs_segment(stage_index);
        if let Some(dealt) = (self.dealt.as_mut())
            .filter(|dealt| !is_over_budget || is_awaited(dealt) || dealer == context.party)
            && correction.len()
                == id.get_correction_size_bytes(shared.parameters, dealer, context.party)
            && let Some(entry) = dealt
                .stock
                .open_entry(&dealt.keys, stage_index, demand, false)
            && entry.dealers.is_none_or(|dealers| dealers.contains(dealer))
            && entry.held.insert(dealer)
        {
            entry.corrections.insert(dealer, correction);
            dealt.stock.active_at = context.now;
        }
    }

    pub(super) fn add_segment(&mut self, id: SegmentId, segment: Segment) {
        if let Some(dealt) = &mut self.dealt
            && let Some(entry) =
                dealt
                    .stock
                    .open_entry(&dealt.keys, id.stage_index, id.demand, false)
        {
            entry.segment = Some(Arc::new(segment));
        }
    }

    /// Deals to `receiver` again, unless its correction is still to come.
    pub(super) fn queue_correction(&mut self, receiver: PartyId, stage_index: u32) {
        let Some(dealt) = &mut self.dealt else { return };
        let entries = &mut dealt.stock.entries;
        if let Some(&(demand, dealers)) = dealt.dealers.get(&(self.attempt, stage_index)) {
            let entry = entries
                .entry(stage_index)
                .or_insert_with(|| Entry::new(&dealt.keys, demand));
            entry.dealers = Some(dealers);
        }
        if let Some(entry) = entries.get_mut(&stage_index)
            && (entry.dealers.is_some() || !entry.served.is_empty())
        {
            dealt.stock.is_changed |= entry.requesters.insert(receiver);
        }
    }

    pub(super) fn send_corrections(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        id: SegmentId,
        corrections: BTreeMap<PartyId, Bytes>,
    ) {
        let Some(dealt) = &mut self.dealt else { return };
        (dealt.stock.is_dealing, dealt.stock.is_changed) = (false, true);
        let decision = dealt.dealers.get(&(id.attempt, id.stage_index));
        if decision.is_some_and(|(_, dealers)| !dealers.contains(context.party)) {
            return;
        }
        // The openings of the job go first.
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: self.get_rank().saturating_add(1),
            tag: Some(self.get_correction_tag(id.stage_index)),
        };
        for (receiver, correction) in corrections {
            if receiver == context.party {
                self.add_correction(
                    context,
                    shared,
                    receiver,
                    id.stage_index,
                    id.demand,
                    correction,
                );
                continue;
            }
            shared.statistics.dealt_sent_bytes += correction.len() as u64;
            let body = Body::Dealt(DealtBody::Correction(id.stage_index, id.demand));
            self.send_body(
                context,
                PartySet::from_iter([receiver]),
                body,
                correction,
                delivery,
            );
        }
    }

    pub(super) fn cancel_corrections(
        &self,
        context: &mut Context,
        receivers: PartySet,
        stage_index: u32,
    ) {
        let sequence = self.get_correction_tag(stage_index).sequence;
        self.cancel_pieces(context, receivers, sequence..sequence + 1);
    }

    /// The sequence is above that of every piece.
    fn get_correction_tag(&self, stage_index: u32) -> SendTag {
        SendTag {
            group: self.assignment.plan.to_prefix(),
            sequence: 1 << 63 | u64::from(self.attempt) << 32 | u64::from(stage_index),
        }
    }

    fn build_segment_id(&self, stage_index: u32, demand: Demand) -> SegmentId {
        SegmentId {
            plan: self.assignment.plan,
            attempt: self.attempt,
            stage_index,
            demand,
        }
    }

    /// Deals the earliest segment that a party lacks. Standbys get it too, so that replacing a dead
    /// or slow member does not depend on that member's dealing.
    fn start_dealing(&mut self, context: &mut Context) {
        let parties = context.peers | PartySet::from_iter([context.party]);
        let Some(dealt) = self.dealt.as_mut().filter(|dealt| !dealt.stock.is_dealing) else {
            return;
        };
        let window_end = if self.is_admitted {
            dealt.stock.window_end
        } else {
            0
        };
        let due = dealt
            .stock
            .entries
            .iter_mut()
            .find_map(|(&stage_index, entry)| {
                let repeated = std::mem::take(&mut entry.requesters);
                let is_open = stage_index < window_end && entry.dealers.is_none();
                let receivers = repeated
                    | if is_open {
                        parties - entry.served
                    } else {
                        PartySet::default()
                    };
                entry.served = entry.served | receivers;
                (!receivers.is_empty()).then_some((stage_index, entry.demand, receivers, repeated))
            });
        let Some((stage_index, demand, receivers, repeated)) = due else {
            return;
        };
        dealt.stock.is_dealing = true;
        let (keys, id) = (
            dealt.keys.clone(),
            self.build_segment_id(stage_index, demand),
        );
        if !(repeated & context.peers).is_empty() {
            self.cancel_corrections(context, repeated & context.peers, stage_index);
        }
        self.spawn_task(context, move || {
            JobOutput::Dealt(DealtOutput::Corrections(
                id,
                id.deal_corrections(&keys, receivers),
            ))
        });
    }

    fn start_extractions(&mut self, context: &mut Context) {
        let Some(dealt) = &mut self.dealt else { return };
        let mut extractions = Vec::new();
        for (&stage_index, entry) in dealt
            .stock
            .entries
            .range_mut(dealt.stock.first_stage_index..)
        {
            if let Some(dealers) = entry
                .dealers
                .filter(|&dealers| (dealers - entry.held).is_empty())
                && !std::mem::replace(&mut entry.is_extracted, true)
            {
                let corrections = std::mem::take(&mut entry.corrections);
                extractions.push((
                    dealt.keys.clone(),
                    stage_index,
                    entry.demand,
                    dealers,
                    corrections,
                ));
            }
        }
        for (keys, stage_index, demand, dealers, corrections) in extractions {
            let id = self.build_segment_id(stage_index, demand);
            self.spawn_task(context, move || {
                JobOutput::Dealt(DealtOutput::Segment(
                    id,
                    id.extract_segment(&keys, dealers, &corrections),
                ))
            });
        }
    }

    /// Gives the execution the randomness of its stage, once the segment is ready.
    fn install_segment(&mut self, stage_index: u32) -> Result<(), AttemptError> {
        if let (Some(dealt), Some(run)) = (&self.dealt, &mut self.run)
            && run.execution.randomness.is_none()
            && !dealt.epoch.lacks_base
            && let Some(stage) = run.execution.get_stage()
            && let Some(entry) = dealt.stock.entries.get(&stage_index)
            && let Some(segment) = entry.segment.clone()
        {
            let (layout, base) = (SegmentLayout::new(stage), run.execution.get_base());
            if layout.demand != entry.demand {
                return Err(AttemptError::TranscriptMismatch {
                    layer: base.mark.layer,
                });
            }
            let (plan, masks) = (self.assignment.plan, base.masks.clone());
            let randomness = JobRandomness::with_dealt_shares(
                plan,
                self.attempt,
                masks,
                Some((layout, segment)),
            );
            run.execution.randomness = Some(Arc::new(randomness));
        }
        Ok(())
    }
}
