//! Fills the stock: deals ahead of the computation, collects corrections and extracts segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::stock::Entry;
use super::{Dealt, DealtBody, DealtOutput, REGISTERS_PER_ATTEMPT};
use crate::action::{Delivery, SendTag, TrafficClass};
use crate::context::Context;
use crate::dealing::{Demand, Segment, SegmentId};
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::message::Body;
use crate::engine::round::predict_demands;
use crate::engine::shared::Shared;
use crate::engine::task::JobOutput;
use crate::evaluation::{JobRandomness, SegmentLayout};
use crate::ids::{PartyId, PartySet};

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
