//! Collecting this party's shares of the masks of a peer's snapshot.
//!
//! A share comes from an earlier snapshot, from the segment of its stage, or, at t+1 times its
//! size, from t+1 parties that hold theirs. The certificate verifies all of them together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use serde::{Deserialize, Serialize};

use super::DealtBody;
use crate::context::Context;
use crate::dealing::{Demand, Segment, ShareRecovery};
use crate::engine::Assignment;
use crate::engine::job::Job;
use crate::engine::message::Body;
use crate::engine::round::build_earlier_stage;
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::JobOutput;
use crate::evaluation::{Label, MaskShares, SegmentLayout};
use crate::ids::{PartyId, PartySet};
use crate::register::ContinuityValue;

const CHUNK_BYTES: usize = 256 << 10;
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// The unit in which a mask is recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MaskChunk {
    label: Label,
    index: u32,
    /// That of the receiver. After a rollback `label` can name another mask, which needs other pads.
    continuity: ContinuityValue,
}

impl MaskChunk {
    fn list_chunks(
        continuity: ContinuityValue,
        label: Label,
        size_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        (0..size_bytes.div_ceil(CHUNK_BYTES) as u32).map(move |index| Self {
            label,
            index,
            continuity,
        })
    }

    fn get_range(self, size_bytes: usize) -> Range<usize> {
        let start = (self.index as usize * CHUNK_BYTES).min(size_bytes);
        start..size_bytes.min(start + CHUNK_BYTES)
    }
}

/// Where the masks of a snapshot come from.
#[derive(Default)]
struct Sources {
    /// The pieces of each mask that is at hand.
    shares: BTreeMap<Label, Vec<Bytes>>,
    segments: BTreeMap<u32, (Demand, Arc<Segment>, Vec<Label>)>,
    /// The stages whose segments can still arrive.
    awaited_stages: BTreeSet<u32>,
    /// The chunks to recover, with their sizes.
    missing_chunks: Vec<(MaskChunk, usize)>,
}

impl Sources {
    fn complete_snapshot(
        self,
        assignment: &Assignment,
        certified: &CertifiedSnapshot,
    ) -> Option<CertifiedSnapshot> {
        let join_pieces = |pieces: Vec<Bytes>| match &pieces[..] {
            [share] => share.clone(),
            _ => Bytes::from_owner(Buffer::from(pieces.concat())),
        };
        let shares = self.shares.into_iter();
        let mut masks = MaskShares(
            shares
                .map(|(label, pieces)| (label, join_pieces(pieces)))
                .collect(),
        );
        for (stage_index, (demand, segment, labels)) in self.segments {
            let stage =
                build_earlier_stage(assignment, &certified.snapshot.checkpoint, stage_index)?;
            let layout = Some(SegmentLayout::new(&stage))
                .filter(|layout| demand.covers_demand(layout.demand))?;
            for label in labels {
                masks.0.insert(label, layout.copy_mask(&segment, label)?);
            }
        }
        certified.clone().with_masks(&assignment.randomness, masks)
    }
}

impl Job {
    /// Requests the missing masks of the pending snapshot, or completes it.
    pub(super) fn collect_masks(&mut self, context: &mut Context, shared: &mut Shared) {
        let Some(certified) = (self.dealt.as_mut())
            .and_then(|dealt| dealt.handoff.pending.as_ref())
            .filter(|pending| !pending.is_completing)
            .map(|pending| pending.certified.clone())
        else {
            return;
        };
        let (plan, mark) = (self.assignment.plan, certified.snapshot.mark);
        let sources = self.find_mask_sources(context, &certified);
        let holders = self.find_mask_holders(context, mark);
        let (party_count, quorum_size) =
            (shared.committee_size, shared.parameters.get_quorum_size());
        let has_slack = self
            .committee
            .get_serving_members()
            .without_party(context.party)
            .len()
            > quorum_size + (party_count - quorum_size) / 3;
        let missing_bytes: usize = sources
            .missing_chunks
            .iter()
            .map(|(_, size_bytes)| size_bytes)
            .sum();
        let is_expensive =
            missing_bytes * (shared.parameters.threshold + 1) > shared.config.catch_up_window_bytes;
        let Some(handoff) = self.dealt.as_mut().map(|dealt| &mut dealt.handoff) else {
            return;
        };
        if let Some(pending) = &mut handoff.pending {
            pending.needs_recovery = !sources.missing_chunks.is_empty();
            pending.is_deferred =
                is_expensive && has_slack && mark.attempt == self.attempt && !mark.is_result;
            let next_stage_index = certified.snapshot.checkpoint.revealed.len() as u32;
            pending.needed_stages = sources.awaited_stages.clone();
            pending
                .needed_stages
                .extend((!mark.is_result).then_some(next_stage_index));
        }
        let Some(pending) = handoff
            .get_pending_target()
            .filter(|pending| !pending.is_deferred)
        else {
            return;
        };
        if sources.missing_chunks.is_empty() && sources.awaited_stages.is_empty() {
            pending.is_completing = true;
            let assignment = self.assignment.clone();
            return self.spawn_task(context, move || {
                JobOutput::Completed(mark, sources.complete_snapshot(&assignment, &certified))
            });
        }
        for (chunk, size_bytes) in sources.missing_chunks {
            if let Some(helpers) =
                shared
                    .mask_recovery
                    .start_request(context, (plan, chunk), size_bytes, holders)
            {
                self.send_control(
                    context,
                    helpers,
                    Body::Dealt(DealtBody::RequestMask(chunk, helpers)),
                );
            }
        }
    }

    pub(super) fn add_mask_piece(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        sender: PartyId,
        chunk: MaskChunk,
        helpers: PartySet,
        piece: Bytes,
    ) {
        let item = (self.assignment.plan, chunk);
        if let Some(pieces) =
            shared
                .mask_recovery
                .add_piece(context.now, sender, &item, helpers, piece)
            && let Some(dealt) = &mut self.dealt
            && let Some(pending) = &dealt.handoff.pending
            && let field = pending.certified.certificate.claim.field
            && let Some(recovery) =
                ShareRecovery::new(shared.parameters, &item, field, context.party, helpers)
        {
            let share = recovery.combine_pieces(&dealt.keys, &pieces);
            shared.statistics.recovered_share_bytes += share.len() as u64;
            dealt
                .handoff
                .recovered
                .insert(chunk, Bytes::from_owner(share));
            dealt.handoff.helpers = dealt.handoff.helpers | helpers;
        }
    }

    pub(super) fn queue_mask_request(
        &mut self,
        receiver: PartyId,
        chunk: MaskChunk,
        helpers: PartySet,
    ) {
        if let Some(requests) = self
            .dealt
            .as_mut()
            .map(|dealt| &mut dealt.handoff.mask_requests)
            && requests.len() < MAX_QUEUED_REQUEST_COUNT
        {
            requests.push((receiver, chunk, helpers));
        }
    }

    pub(super) fn serve_mask_requests(&mut self, context: &mut Context, shared: &mut Shared) {
        let Some(dealt) = self
            .dealt
            .as_mut()
            .filter(|dealt| !dealt.handoff.mask_requests.is_empty())
        else {
            return;
        };
        if self.commit.get_cache().is_none() && self.commit.get_certified().is_some() {
            return self.read_snapshot(context);
        }
        let (keys, requests) = (
            dealt.keys.clone(),
            std::mem::take(&mut dealt.handoff.mask_requests),
        );
        let Some(certified) = self.commit.use_cache(context.now) else {
            return;
        };
        for (receiver, chunk, helpers) in requests {
            let (item, field) = (
                (self.assignment.plan, chunk),
                certified.certificate.claim.field,
            );
            if let Some(share) = certified.snapshot.masks.0.get(&chunk.label)
                && let Some(recovery) =
                    ShareRecovery::new(shared.parameters, &item, field, receiver, helpers)
                && helpers.contains(context.party)
            {
                let piece = recovery.compute_piece(&keys, &share[chunk.get_range(share.len())]);
                self.send_catch_up(
                    context,
                    shared,
                    receiver,
                    None,
                    Body::Dealt(DealtBody::MaskPiece(chunk, helpers)),
                    piece,
                );
            }
        }
    }

    fn find_mask_sources(&self, context: &Context, certified: &CertifiedSnapshot) -> Sources {
        let (mut sources, snapshot) = (Sources::default(), &certified.snapshot);
        let Some(dealt) = &self.dealt else {
            return sources;
        };
        let is_trusted = !dealt.handoff.distrusts_own_masks;
        let cached = self.commit.get_cache().map(|cache| &cache.snapshot);
        let executed = self.run.as_ref().map(|run| run.execution.get_base());
        for (label, size_bytes) in
            MaskShares::list_masks(&snapshot.checkpoint, snapshot.mark.attempt)
        {
            let mut own_snapshots = cached.into_iter().chain(executed).filter(|_| is_trusted);
            let entry = (dealt.stock.find_claimed_entry(label.stage_index))
                .filter(|_| is_trusted && label.attempt == self.attempt);
            // The dealers of a result have stopped.
            let is_awaited = entry
                .is_some_and(|(_, entry)| entry.is_obtainable(context) && !snapshot.mark.is_result);
            if let Some(share) = own_snapshots.find_map(|own| own.masks.0.get(&label)) {
                sources.shares.insert(label, vec![share.clone()]);
            } else if let Some((demand, segment)) =
                entry.and_then(|(id, entry)| Some((id.demand, entry.segment.clone()?)))
            {
                let source = sources.segments.entry(label.stage_index);
                source
                    .or_insert((demand, segment, Vec::new()))
                    .2
                    .push(label);
            } else if let Some(continuity) = dealt.stock.get_continuity().filter(|_| !is_awaited) {
                let pieces = sources.shares.entry(label).or_default();
                for chunk in MaskChunk::list_chunks(continuity, label, size_bytes) {
                    match dealt.handoff.recovered.get(&chunk) {
                        Some(piece) => pieces.push(piece.clone()),
                        None => sources
                            .missing_chunks
                            .push((chunk, chunk.get_range(size_bytes).len())),
                    }
                }
            } else {
                sources.awaited_stages.insert(label.stage_index);
            }
        }
        sources
    }
}
