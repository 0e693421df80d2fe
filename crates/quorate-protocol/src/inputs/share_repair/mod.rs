//! Restores this party's missing shares of inputs from t+1 parties that hold theirs, in chunks.

mod holders;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::dealt_bundle::DealtPart;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::peers::timeouts::{BACKGROUND_REPAIR_DELAY, URGENT_REPAIR_DELAY};
use quorate_component::retry::RequestTable;
use quorate_evaluation::dealing::ShareRecovery;
use quorate_math::{CodedScheme, SharingParameters};
use quorate_transfer::content::{PartialData, Urgency, get_byte_range};
use quorate_types::delivery::Delivery;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use serde::{Deserialize, Serialize};

pub(crate) use self::holders::Holders;
use super::InputOutput;
use super::dealt::PartId;
use super::sharing_check::CheckMessage;
use crate::context::Context;

/// The most parts in one query, if a job waits for them and if none does.
const MAX_QUERIED_PART_COUNTS: [usize; 2] = [256, 32];

/// The initial and the maximum size of the pieces in flight, if a job waits and if none does.
pub(crate) const WINDOW_BYTES: [(u64, u64); 2] = [(48 << 20, 48 << 20), (1 << 20, 32 << 20)];

/// One chunk of this party's share of a part, and the parties that it is recovered from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkId {
    pub(super) part: PartId,
    pub(super) index: u32,
    helpers: PartySet,
}

/// A message about the repair or the check of an input share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks which of these parts the receiver holds.
    Query(Vec<PartId>),
    /// The answer to `Query`. The sender omits the parts about which it is unsure.
    Answer {
        /// The parts of which the sender can read its share.
        stored: Vec<PartId>,
        /// The parts of which it has no share.
        lacking: Vec<PartId>,
    },
    /// Asks the receiver, as one of the helpers, for its piece.
    Request(ChunkId, Urgency),
    /// Withdraws a `Request`.
    Cancel(ChunkId),
    /// The sender cannot answer a `Request` for this part.
    Refusal(PartId),
    /// The answer to `Request`.
    Piece(ChunkId, Bytes),
    /// Belongs to the check of a part that has no proof.
    Check(PartId, CheckMessage),
}

/// The output of a task of the repair.
pub enum RepairOutput {
    /// This party's piece for a peer.
    Piece(PartyId, ChunkId, Urgency, Bytes),
    /// A chunk of this party's share.
    Chunk(ChunkId, Bytes),
    /// The correction of a part with its digest, unless it is wrong.
    Correction(PartId, Option<(Digest, Bytes)>),
}

impl RepairMessage {
    /// Returns one of the parts that the message is about. They all belong to one store.
    pub(super) fn find_part(&self) -> Option<PartId> {
        match self {
            Self::Query(ids) => ids.first().copied(),
            Self::Answer { stored, lacking } => stored.first().or(lacking.first()).copied(),
            Self::Request(id, _) | Self::Cancel(id) | Self::Piece(id, _) => Some(id.part),
            Self::Refusal(id) | Self::Check(id, _) => Some(*id),
        }
    }
}

impl RepairOutput {
    pub(super) fn get_part(&self) -> PartId {
        match self {
            Self::Piece(_, id, ..) | Self::Chunk(id, _) => id.part,
            Self::Correction(id, _) => *id,
        }
    }
}

struct MissingPart {
    part: DealtPart,
    urgency: Urgency,
    missing_since: Timestamp,
    /// When a part that had been missing for about as long last arrived from its bank.
    postponed_at: Timestamp,
    holders: Holders,
    /// `None` while the complete share is verified.
    share: Option<PartialData>,
    /// The helpers of the recovered chunks.
    contributors: PartySet,
    /// Whether a recovered share has not matched its digest, which may repeat without end.
    has_mismatched: bool,
}

pub(super) struct ShareRepair {
    keys: Arc<PairwiseKeys>,
    /// That of the polynomials through all parties' shares.
    degree: usize,
    missing_parts: BTreeMap<PartId, MissingPart>,
    /// The overdue parts that may have unrequested chunks, the most urgent first.
    queue: Vec<PartId>,
    /// By part and chunk index, for each [`Urgency::get_lane_index`].
    requests: [RequestTable<(PartId, u32)>; 2],
    paused_urgency: Option<Urgency>,
}

impl ShareRepair {
    pub(super) fn new(keys: Arc<PairwiseKeys>) -> Self {
        Self::with_degree(keys.parameters.threshold, keys)
    }

    /// Returns the repair of a store that has only the pieces of coded inputs.
    pub(super) fn with_pieces(keys: Arc<PairwiseKeys>) -> Self {
        Self::with_degree(select_piece_degree(keys.parameters), keys)
    }

    fn with_degree(degree: usize, keys: Arc<PairwiseKeys>) -> Self {
        let party_count = keys.parameters.party_count;
        Self {
            degree,
            missing_parts: BTreeMap::new(),
            queue: Vec::new(),
            requests: WINDOW_BYTES.map(|sizes| RequestTable::new(party_count, degree + 1, sizes)),
            paused_urgency: None,
            keys,
        }
    }

    /// Returns whether so many parties have repeatedly denied a share that at most t can have one.
    pub(super) fn is_lost(&self, id: PartId) -> bool {
        (self.missing_parts.get(&id)).is_some_and(|missing| missing.holders.loss_proof.is_lost())
    }

    pub(super) fn restart_loss_proof(&mut self, id: PartId) {
        if let Some(missing) = self.missing_parts.get_mut(&id) {
            missing.holders.loss_proof = Default::default();
        }
    }

    /// Returns whether at most t responsive parties can have a share.
    pub(super) fn is_unavailable(&self, id: PartId) -> bool {
        (self.missing_parts.get(&id))
            .is_some_and(|missing| missing.holders.loss_proof.is_unavailable())
    }

    /// Replaces the parts to repair, and looks for their holders.
    pub(super) fn set_missing_parts(
        &mut self,
        context: &mut Context,
        parts: BTreeMap<PartId, (DealtPart, Urgency)>,
    ) {
        let paused_urgency = self.paused_urgency;
        let is_active = |urgency| paused_urgency.is_none_or(|paused| urgency < paused);
        self.cancel_requests(context, |id, _| {
            parts
                .get(&id)
                .is_none_or(|&(_, urgency)| !is_active(urgency))
        });
        let removed_parts = (self.missing_parts).extract_if(.., |id, _| !parts.contains_key(id));
        let oldest_upload_time = removed_parts
            .filter(|(_, missing)| missing.contributors.is_empty())
            .map(|(_, missing)| missing.missing_since)
            .min();
        // A repair costs t+1 uploads, so a large cluster postpones it while late uploads arrive.
        let party_count = self.keys.parameters.party_count;
        let max_postponement =
            scale_timeout(BACKGROUND_REPAIR_DELAY, party_count) - BACKGROUND_REPAIR_DELAY;
        let mut overdue_parts = Vec::new();
        for (id, (part, urgency)) in parts {
            let missing = self.missing_parts.entry(id).or_insert_with(|| MissingPart {
                part,
                urgency,
                missing_since: context.now,
                postponed_at: context.now,
                holders: Holders::default(),
                share: Some(PartialData::new(part.get_size_bytes() as u64)),
                contributors: PartySet::default(),
                has_mismatched: false,
            });
            let lane_index = urgency.get_lane_index();
            let delay = scale_timeout(
                [URGENT_REPAIR_DELAY, BACKGROUND_REPAIR_DELAY][lane_index],
                party_count,
            );
            // The arrival of a much later upload is no sign that this one is still in flight.
            if oldest_upload_time.is_some_and(|time| time <= missing.missing_since + delay) {
                missing.postponed_at = context.now;
            }
            let waiting_since =
                (missing.postponed_at).min(missing.missing_since + max_postponement);
            if context.now - waiting_since >= delay && is_active(urgency) {
                // Lost parts must not use up the queries of the others.
                overdue_parts.push((missing.holders.loss_proof.is_lost(), urgency, id));
            }
            if std::mem::replace(&mut missing.urgency, urgency).get_lane_index() != lane_index {
                self.cancel_requests(context, |part, _| part == id);
            }
        }
        overdue_parts.sort_unstable();
        self.queue = overdue_parts.into_iter().map(|(.., id)| id).collect();
        self.send_queries(context);
    }

    /// Runs the timeouts. Nothing of `paused_urgency` or a lower one is requested.
    pub(super) fn handle_tick(&mut self, context: &mut Context, paused_urgency: Option<Urgency>) {
        self.paused_urgency = paused_urgency;
        for lane_index in 0..self.requests.len() {
            let requests = self.requests[lane_index].expire_requests(context);
            self.withdraw_requests(context, requests);
        }
        self.send_requests(context);
    }

    pub(super) fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.cancel_requests(context, |_, helpers| helpers.contains(peer));
        let proofs = (self.missing_parts.values_mut()).map(|part| &mut part.holders.loss_proof);
        (proofs.filter(|proof| proof.is_lost())).for_each(|proof| proof.discard_denial(peer));
    }

    pub(super) fn handle_offer(&mut self, peer: PartyId, id: PartId) {
        if let Some(missing) = self.missing_parts.get_mut(&id) {
            missing.holders.record_offer(peer);
        }
    }

    /// Handles that `peer` cannot help. With `is_lacking`, it has no share.
    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        id: PartId,
        is_lacking: bool,
    ) {
        if let Some(missing) = self.missing_parts.get_mut(&id) {
            missing.holders.record_refusal(peer, is_lacking);
            self.cancel_requests(context, |part, helpers| {
                part == id && helpers.contains(peer)
            });
        }
    }

    pub(super) fn handle_piece(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        id: ChunkId,
        piece: Bytes,
    ) {
        let Some(piece) = ShareRecovery::verify_piece(&piece) else {
            return self.reject_helper(context, peer, id.part);
        };
        let (key, origin) = ((id.part, id.index), (peer, id.helpers));
        if let Some(missing) = self.missing_parts.get(&id.part)
            && let requests = &mut self.requests[missing.urgency.get_lane_index()]
            && let Some(pieces) = requests.add_piece(context.now, &key, origin, piece)
            && let Some(recovery) = id.to_recovery(&self.keys, missing.part, context.party)
        {
            let keys = self.keys.clone();
            context
                .outbox
                .spawn_task(missing.urgency.to_priority(), move || {
                    let chunk = Bytes::from_owner(recovery.combine_pieces(&keys, &pieces));
                    InputOutput::ShareRepair(RepairOutput::Chunk(id, chunk))
                });
        }
    }

    /// Replaces `helper`, whose piece of the part `id` has not matched its checksum.
    fn reject_helper(&mut self, context: &mut Context, helper: PartyId, id: PartId) {
        let Some(missing) = self.missing_parts.get_mut(&id) else {
            return;
        };
        if !std::mem::replace(&mut missing.has_mismatched, true) {
            tracing::warn!(%helper, "a piece of an input share does not match its checksum");
        }
        for requests in &mut self.requests {
            requests.demote_sources(context.now, PartySet::from_iter([helper]));
        }
        self.cancel_requests(context, |part, helpers| {
            part == id && helpers.contains(helper)
        });
    }

    /// Returns a restored correction with its digest.
    pub(super) fn handle_computed(
        &mut self,
        context: &mut Context,
        output: RepairOutput,
    ) -> Option<(Digest, Bytes)> {
        match output {
            RepairOutput::Piece(receiver, id, urgency, piece) => context.outbox.send_message(
                PartySet::from_iter([receiver]),
                RepairMessage::Piece(id, piece).into(),
                id.select_delivery(urgency),
            ),
            RepairOutput::Chunk(id, chunk) => {
                let missing = self.missing_parts.get_mut(&id.part)?;
                missing.contributors = missing.contributors | id.helpers;
                missing.share.as_mut()?.add_chunk(id.index, chunk);
                let chunks = missing.share.as_mut()?.take_complete()?;
                missing.share = None;
                let (keys, part) = (self.keys.clone(), missing.part);
                context
                    .outbox
                    .spawn_task(missing.urgency.to_priority(), move || {
                        let correction = part.restore_correction(&keys, &chunks.concat());
                        InputOutput::ShareRepair(RepairOutput::Correction(id.part, correction))
                    });
            }
            RepairOutput::Correction(id, Some(correction)) => {
                self.cancel_requests(context, |part, _| part == id);
                return self.missing_parts.remove(&id).map(|_| correction);
            }
            RepairOutput::Correction(id, None) => {
                let missing = self.missing_parts.get_mut(&id)?;
                let helpers = std::mem::take(&mut missing.contributors);
                missing.has_mismatched = true;
                tracing::warn!(
                    ?helpers,
                    "a recovered input share does not match its digest"
                );
                for requests in &mut self.requests {
                    requests.demote_sources(context.now, helpers);
                }
                missing
                    .share
                    .get_or_insert(PartialData::new(missing.part.get_size_bytes() as u64));
            }
        }
        None
    }

    /// Withdraws the requests for which `is_obsolete(part, pending_helpers)`.
    fn cancel_requests(
        &mut self,
        context: &mut Context,
        is_obsolete: impl Fn(PartId, PartySet) -> bool,
    ) {
        for lane_index in 0..self.requests.len() {
            let requests = self.requests[lane_index]
                .cancel_requests(|key, helpers| is_obsolete(key.0, helpers));
            self.withdraw_requests(context, requests);
        }
    }

    fn withdraw_requests(
        &mut self,
        context: &mut Context,
        requests: Vec<((PartId, u32), PartySet)>,
    ) {
        for ((part, index), helpers) in requests {
            let id = ChunkId {
                part,
                index,
                helpers,
            };
            send_message(context, helpers, RepairMessage::Cancel(id));
            let missing = self.missing_parts.get_mut(&part);
            if let Some(share) = missing.and_then(|missing| missing.share.as_mut()) {
                share.release_chunks([index]);
            }
        }
    }

    /// Asks each peer about the most urgent parts that it is not known to hold.
    fn send_queries(&mut self, context: &mut Context) {
        let mut queried_parts = Vec::new();
        for id in &self.queue {
            if let Some(missing) = self.missing_parts.get_mut(id)
                && queried_parts.len() < MAX_QUERIED_PART_COUNTS[missing.urgency.get_lane_index()]
                && missing.holders.poll_query(context, self.degree)
                && !(context.responsive_peers - missing.holders.get_holders()).is_empty()
            {
                queried_parts.push((*id, missing.holders.get_holders()));
            }
        }
        for peer in context.responsive_peers.iter() {
            let unknown_parts = queried_parts
                .iter()
                .filter(|(_, holders)| !holders.contains(peer));
            let ids: Vec<_> = unknown_parts.map(|(id, _)| *id).collect();
            if !ids.is_empty() {
                send_message(
                    context,
                    PartySet::from_iter([peer]),
                    RepairMessage::Query(ids),
                );
            }
        }
    }

    /// Requests chunks in the order of the queue. Background repair yields to the recoveries for jobs.
    fn send_requests(&mut self, context: &mut Context) {
        let mut is_link_needed = false;
        for &part in &self.queue {
            let Some(MissingPart {
                urgency,
                holders,
                share: Some(share),
                has_mismatched,
                ..
            }) = self.missing_parts.get_mut(&part)
            else {
                continue;
            };
            let holders = holders.get_holders() & context.responsive_peers;
            if urgency.get_lane_index() == 0 {
                is_link_needed |= holders.len() > self.degree && !*has_mismatched;
            } else if is_link_needed {
                return;
            }
            while share.has_unrequested_chunk()
                && holders.len() > self.degree
                && self.paused_urgency.is_none_or(|paused| *urgency < paused)
            {
                let chunks = share.request_chunks(1);
                let (index, size_bytes) = (chunks.start, share.get_size_bytes(chunks) as usize);
                let requests = &mut self.requests[urgency.get_lane_index()];
                let Some(helpers) =
                    requests.start_request(context, (part, index), size_bytes, holders)
                else {
                    return share.release_chunks([index]);
                };
                let id = ChunkId {
                    part,
                    index,
                    helpers,
                };
                send_message(context, helpers, RepairMessage::Request(id, *urgency));
            }
        }
    }
}

impl ChunkId {
    /// Returns the group of the send tags of the pieces.
    pub(super) fn compute_tag_group(&self) -> u64 {
        Digest::from_value("quorate share repair", &(self.part, self.helpers)).to_prefix()
    }

    /// Returns the queue position of a piece.
    fn select_delivery(&self, urgency: Urgency) -> Delivery {
        // The share of the repair class would leave the link to the dealing of open jobs.
        (urgency.min(Urgency::Ahead(u64::MAX))).to_delivery(self.compute_tag_group(), self.index)
    }

    /// Returns this party's piece for `receiver`, which is empty if the request is invalid.
    /// `correction` is the content of [`DealtPart::correction`].
    pub(super) fn compute_piece(
        &self,
        keys: &PairwiseKeys,
        part: DealtPart,
        correction: Option<&[u8]>,
        receiver: PartyId,
    ) -> Bytes {
        let range = get_byte_range(
            self.index..self.index.saturating_add(1),
            part.get_size_bytes() as u64,
        );
        let share = part.decrypt_range(keys, correction, range);
        let recovery = self.to_recovery(keys, part, receiver);
        recovery
            .map(|recovery| recovery.compute_checked_piece(keys, &share))
            .unwrap_or_default()
    }

    /// The label covers the index, so each chunk has pads of its own.
    fn to_recovery(
        self,
        keys: &PairwiseKeys,
        part: DealtPart,
        receiver: PartyId,
    ) -> Option<ShareRecovery> {
        let item = ("input chunk", self.part, self.index);
        let mut parameters = keys.parameters;
        if part.coded_piece.is_some() {
            parameters.threshold = select_piece_degree(parameters);
        }
        ShareRecovery::new(parameters, &item, part.get_field(), receiver, self.helpers)
    }
}

/// Returns the degree with which the pieces of coded inputs are repaired. With dealt randomness they are in one store
/// with the shares of degree t, which every quorum has enough helpers for.
fn select_piece_degree(parameters: SharingParameters) -> usize {
    match parameters.is_dealt {
        true => parameters.threshold,
        false => CodedScheme::compute_dimension(parameters) - 1,
    }
}

pub(super) fn send_message(context: &mut Context, receivers: PartySet, message: RepairMessage) {
    (context.outbox).send_message(receivers, message.into(), Delivery::Control);
}
