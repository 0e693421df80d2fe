//! Collecting this party's shares of the masks of a peer's snapshot.
//!
//! A share comes from an earlier snapshot, from the segment of its stage, or, at t+1 times its
//! size, from t+1 parties that hold theirs. The certificate verifies all of them together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::machine::Buffer;
use quorate_evaluation::dealing::{Demand, Segment, ShareRecovery};
use quorate_evaluation::evaluation::{Checkpoint, Label, MaskShares, SegmentLayout};
use quorate_math::{Field, SharingParameters};
use quorate_types::continuity::ContinuityValue;
use quorate_types::delivery::{Delivery, SendTag};
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use serde::{Deserialize, Serialize};

use super::pool::SegmentPool;
use crate::engine::context::{Action, Context};
use crate::engine::job::JobState;
use crate::engine::message::{Body, Message};
use crate::engine::progress::Position;
use crate::engine::resources::JobContext;
use crate::engine::round::build_earlier_stage;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::task::JobOutput;
use crate::engine::{Assignment, Attempt};

/// A change of helpers discards the pieces of one chunk, and a link of 1 Mbit/s must carry t+1 of them
/// within the longest timeout.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

/// The unit in which a mask is recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MaskChunk {
    label: Label,
    index: u32,
    /// That of the receiver. After a rollback `label` can name another mask, which needs other pads.
    continuity: ContinuityValue,
    /// See [`Checkpoint::get_masked_digest`].
    masked_digest: Digest,
}

impl MaskChunk {
    fn list_chunks(
        continuity: ContinuityValue,
        checkpoint: &Checkpoint,
        label: Label,
        size_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        let masked_digest = checkpoint.get_masked_digest(label);
        (0..size_bytes.div_ceil(CHUNK_BYTES) as u32).map(move |index| Self {
            label,
            index,
            continuity,
            masked_digest,
        })
    }

    /// Returns the name of the recovered sharing. It has the chunk size, because a release with another
    /// one must not use the same pads for another range.
    fn get_item(self, plan: PlanDigest) -> impl Serialize {
        (plan, self, CHUNK_BYTES)
    }

    fn get_range(self, size_bytes: usize) -> Range<usize> {
        let start = (self.index as usize * CHUNK_BYTES).min(size_bytes);
        start..size_bytes.min(start + CHUNK_BYTES)
    }
}

/// A chunk, and the t+1 helpers that each supply a piece of the receiver's share of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskRequest {
    chunk: MaskChunk,
    helpers: PartySet,
}

impl MaskRequest {
    /// Returns the tag of the answers.
    pub(crate) fn compute_tag(self, plan: PlanDigest) -> SendTag {
        SendTag {
            group: Digest::from_value("quorate v1 mask piece tag", &(plan, self)).to_prefix(),
            sequence: 0,
        }
    }

    /// Returns the recovery for a helper that holds the masks of `checkpoint`.
    ///
    /// After a rollback, helpers can hold different masks under one label, and the sum of their pieces
    /// would disclose the difference. The pads depend on the helper's masked value, so they then do not cancel.
    fn create_helper_recovery(
        self,
        parameters: SharingParameters,
        (plan, checkpoint): (PlanDigest, &Checkpoint),
        field: Field,
        receiver: PartyId,
    ) -> Option<ShareRecovery> {
        let chunk = MaskChunk {
            masked_digest: checkpoint.get_masked_digest(self.chunk.label),
            ..self.chunk
        };
        ShareRecovery::new(
            parameters,
            &chunk.get_item(plan),
            field,
            receiver,
            self.helpers,
        )
    }
}

/// A message about the recovery of masks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryBody {
    /// Asks a helper for its piece.
    RequestMask(MaskRequest),
    /// The payload is the answer to `RequestMask`.
    MaskPiece(MaskRequest),
    /// Withdraws a `RequestMask`.
    CancelMask(MaskRequest),
}

/// The output of a task.
pub enum RecoveryOutput {
    /// This party's share of a chunk.
    Share(MaskRequest, Bytes),
    /// The snapshot with this party's masks, or `None` if they do not match its certificate.
    Completed(Position, Option<Box<CertifiedSnapshot>>),
}

/// Where the masks of a snapshot come from.
#[derive(Default)]
pub(crate) struct MaskSources {
    /// The pieces of each mask that is available.
    shares: BTreeMap<Label, Vec<Bytes>>,
    segments: BTreeMap<u32, (Demand, Arc<Segment>, Vec<Label>)>,
    /// The stages whose segments can still arrive.
    awaited_stages: BTreeSet<u32>,
    /// The chunks to recover, with their sizes.
    missing_chunks: Vec<(MaskChunk, usize)>,
}

impl MaskSources {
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
            let stage = build_earlier_stage(assignment, &certified.snapshot, stage_index)?;
            let layout = Some(SegmentLayout::new(&stage))
                .filter(|layout| demand.covers_demand(layout.get_mask_demand()))?;
            for label in labels {
                masks.0.insert(label, layout.copy_mask(&segment, label)?);
            }
        }
        certified.clone().with_masks(&*assignment.randomness, masks)
    }

    pub(crate) fn get_missing_bytes(&self) -> usize {
        self.missing_chunks.iter().map(|(_, size)| size).sum()
    }

    pub(crate) fn iter_awaited_stages(&self) -> impl Iterator<Item = u32> {
        self.awaited_stages.iter().copied()
    }

    /// Adds the masks to the `public` part of their snapshot, and verifies them.
    pub(crate) fn start_completion(
        self,
        context: &mut JobContext,
        job: &JobState,
        public: CertifiedSnapshot,
    ) {
        let (assignment, position) = (job.assignment.clone(), public.snapshot.position);
        job.get_channel().spawn_task(context, move || {
            let certified = self.complete_snapshot(&assignment, &public).map(Box::new);
            JobOutput::Recovery(RecoveryOutput::Completed(position, certified))
        });
    }
}

/// The masks that one handoff has recovered from peers.
#[derive(Default)]
pub(crate) struct MaskCollector {
    recovered: BTreeMap<MaskChunk, Bytes>,
    /// The chunks whose pieces have all arrived.
    received: BTreeSet<MaskChunk>,
    helpers: PartySet,
    /// Set after a mismatch with a certificate, which this party's own masks may have caused.
    recovers_all_masks: bool,
}

impl MaskCollector {
    /// Requests as many missing chunks from `holders` as the budget allows.
    pub(crate) fn request_chunks(
        &self,
        context: &mut JobContext,
        job: &JobState,
        sources: MaskSources,
        holders: PartySet,
    ) {
        for (chunk, size_bytes) in sources.missing_chunks {
            if self.received.contains(&chunk) {
                continue;
            }
            let (requests, item) = (
                &mut context.engine.mask_recovery,
                (job.assignment.plan, chunk),
            );
            let previous = requests.get_sources(&item);
            let helpers = requests.start_request(&context.base, item, size_bytes, holders);
            if requests.get_sources(&item) != previous {
                cancel_mask_pieces(context, previous.map(|helpers| (item, helpers)));
            }
            if let Some(helpers) = helpers {
                let body = RecoveryBody::RequestMask(MaskRequest { chunk, helpers });
                (job.get_channel()).send_control(context, helpers, Body::Recovery(body));
            }
        }
    }

    pub(crate) fn record_arrival(&mut self, chunk: MaskChunk) {
        self.received.insert(chunk);
    }

    pub(crate) fn add_share(&mut self, request: MaskRequest, share: Bytes) {
        self.recovered.insert(request.chunk, share);
        self.helpers = self.helpers | request.helpers;
    }

    /// Starts again with other helpers, because the masks do not match their certificate.
    pub(crate) fn discard_masks(&mut self, context: &mut JobContext) {
        let (now, helpers) = (context.now, std::mem::take(self).helpers);
        context.engine.mask_recovery.demote_sources(now, helpers);
        self.recovers_all_masks = true;
    }

    pub(crate) fn find_sources(
        &self,
        context: &JobContext,
        job: &JobState,
        pool: &SegmentPool,
        snapshot: &Snapshot,
    ) -> MaskSources {
        let (mut sources, position) = (MaskSources::default(), snapshot.position);
        let is_trusted = !self.recovers_all_masks;
        let cached = job.commit.get_cache().map(|cache| &cache.snapshot);
        let executed = job.phase.get_run().map(|run| run.executor.get_base());
        for (label, size_bytes) in MaskShares::list_masks(&snapshot.checkpoint, position.attempt) {
            let mut own_snapshots = cached.into_iter().chain(executed).filter(|_| is_trusted);
            let entry = (pool.find_claimed_entry(label.stage_index))
                .filter(|_| is_trusted && label.attempt == job.attempt);
            // The dealers of a result have stopped.
            let is_awaited =
                !position.is_result && entry.is_some_and(|(_, entry)| entry.is_obtainable(context));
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
            } else if let Some(continuity) = pool.get_continuity().filter(|_| !is_awaited) {
                let pieces = sources.shares.entry(label).or_default();
                for chunk in
                    MaskChunk::list_chunks(continuity, &snapshot.checkpoint, label, size_bytes)
                {
                    match self.recovered.get(&chunk) {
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

/// The peers' requests for pieces, which wait while the result is read.
#[derive(Default)]
pub(crate) struct MaskServer {
    requests: Vec<(PartyId, MaskRequest)>,
}

impl MaskServer {
    pub(crate) fn queue_request(&mut self, receiver: PartyId, request: MaskRequest) {
        if self.requests.len() < MAX_QUEUED_REQUEST_COUNT {
            self.requests.push((receiver, request));
        }
    }

    /// Drops the request, or its answer if that is queued.
    pub(crate) fn cancel_request(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        (receiver, request): (PartyId, MaskRequest),
    ) {
        self.requests
            .retain(|queued| *queued != (receiver, request));
        context.outbox.push_action(Action::CancelSends {
            receivers: PartySet::from_iter([receiver]),
            group: request.compute_tag(plan).group,
            sequences: 0..1,
        });
    }

    pub(crate) fn serve_requests(
        &mut self,
        context: &mut JobContext,
        job: &mut JobState,
        keys: &Arc<PairwiseKeys>,
    ) {
        let plan = job.assignment.plan;
        if self.requests.is_empty() {
            return;
        }
        if job.commit.get_cache().is_none() && job.commit.get_certified().is_some() {
            return job.commit.start_read(context, plan);
        }
        let certified = job.commit.use_cache(context.now);
        for (receiver, request) in std::mem::take(&mut self.requests) {
            let MaskRequest { chunk, helpers } = request;
            if let Some(certified) = &certified
                && let Some(share) = certified.snapshot.masks.0.get(&chunk.label)
                && let field = certified.get_mask_field()
                && let Some(recovery) = request.create_helper_recovery(
                    context.parameters,
                    (plan, &certified.snapshot.checkpoint),
                    field,
                    receiver,
                )
                && helpers.contains(context.party)
            {
                let (keys, share) = (keys.clone(), share.slice(chunk.get_range(share.len())));
                let body = Body::Recovery(RecoveryBody::MaskPiece(request));
                job.get_channel().spawn_task(context, move || {
                    JobOutput::Answer(receiver, None, body, recovery.compute_piece(&keys, &share))
                });
            }
        }
    }
}

/// Withdraws dropped `requests` from their helpers, whose pieces would otherwise fill a slow link.
pub(crate) fn cancel_mask_pieces(
    context: &mut Context,
    requests: impl IntoIterator<Item = ((PlanDigest, MaskChunk), PartySet)>,
) {
    for ((plan, chunk), helpers) in requests {
        let message = Message::Job {
            plan,
            attempt: Attempt::default(),
            body: Body::Recovery(RecoveryBody::CancelMask(MaskRequest { chunk, helpers })),
            payload: Bytes::new(),
        };
        message.send_to(context, helpers, Delivery::Control);
    }
}

/// Records the answer of the helper `sender` to `request`, and returns the chunk if a task now
/// combines the pieces of all helpers.
pub(crate) fn add_mask_piece(
    context: &mut JobContext,
    job: &JobState,
    (keys, field): (&Arc<PairwiseKeys>, Option<Field>),
    (sender, request): (PartyId, MaskRequest),
    piece: Bytes,
) -> Option<MaskChunk> {
    let (now, item, helpers) = (
        context.now,
        (job.assignment.plan, request.chunk),
        request.helpers,
    );
    let pieces = (context.engine.mask_recovery).add_piece(now, &item, (sender, helpers), piece)?;
    let item = request.chunk.get_item(job.assignment.plan);
    let recovery = ShareRecovery::new(context.parameters, &item, field?, context.party, helpers)?;
    let keys = keys.clone();
    job.get_channel().spawn_task(context, move || {
        let share = Bytes::from_owner(recovery.combine_pieces(&keys, &pieces));
        JobOutput::Recovery(RecoveryOutput::Share(request, share))
    });
    Some(request.chunk)
}

#[cfg(test)]
mod tests {
    use quorate_circuit::InputKind;
    use quorate_circuit::machine::WireVector;
    use quorate_circuit::stage::VariableId;
    use quorate_types::ids::encode_value;
    use quorate_types::roster::Roster;
    use rand::SeedableRng;

    use super::*;

    const LABEL: Label = Label {
        attempt: crate::engine::Attempt(0),
        stage_index: 0,
        opening_index: 0,
    };

    /// Variable `i` has the opening index `i`, and repeats byte `i` of `masked_bytes`.
    fn build_checkpoint(masked_bytes: [u8; 2]) -> Checkpoint {
        let build_variable = |index: u8| {
            let label = Label {
                opening_index: index.into(),
                ..LABEL
            };
            let data = vec![masked_bytes[usize::from(index)]; 8].into();
            let encoded = encode_value(&(label, WireVector::from_input(InputKind::Bits, data)));
            (
                VariableId(index.into()),
                postcard::from_bytes(&encoded).unwrap(),
            )
        };
        Checkpoint {
            variables: (0..2).map(build_variable).collect(),
            revealed: Vec::new(),
        }
    }

    #[test]
    fn pads_cancel_only_if_all_helpers_have_the_same_masked_value() {
        let (parameters, field) = (SharingParameters::new(4, 1).unwrap(), Field::Binary);
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) = Roster::generate_local(parameters, random);
        let derive_keys =
            |party: PartyId| PairwiseKeys::new(&roster, &identities[party.to_index()], party);
        let (plan, continuity) = (
            PlanDigest(Digest([1; 32])),
            ContinuityValue::from_bytes([1; 16]),
        );
        let (receiver, helpers) = (PartyId(0), PartySet::from_iter([1, 2].map(PartyId)));
        // Every party has this share of a constant polynomial.
        let share = [7; 64];
        let checkpoint = build_checkpoint([1, 1]);
        // No variable has the opening index 2.
        for (opening_index, masked_bytes, is_recovered) in [
            (0, [1, 2], true),
            (0, [2, 1], false),
            (2, [1, 1], true),
            (2, [1, 2], false),
        ] {
            let label = Label {
                opening_index,
                ..LABEL
            };
            let mut chunks = MaskChunk::list_chunks(continuity, &checkpoint, label, share.len());
            let chunk = chunks.next().unwrap();
            let compute_piece = |(helper, checkpoint)| {
                let recovery = MaskRequest { chunk, helpers }.create_helper_recovery(
                    parameters,
                    (plan, checkpoint),
                    field,
                    receiver,
                );
                (
                    helper,
                    recovery
                        .unwrap()
                        .compute_piece(&derive_keys(helper), &share),
                )
            };
            let checkpoints = [&checkpoint, &build_checkpoint(masked_bytes)];
            let pieces = helpers.iter().zip(checkpoints).map(compute_piece).collect();
            let recovery =
                ShareRecovery::new(parameters, &chunk.get_item(plan), field, receiver, helpers);
            let sum = recovery
                .unwrap()
                .combine_pieces(&derive_keys(receiver), &pieces);
            assert_eq!(
                sum[..] == share,
                is_recovered,
                "{label:?}, {masked_bytes:?}"
            );
        }
    }
}
