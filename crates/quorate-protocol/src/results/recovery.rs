//! Recovers this party's shares of results, or only their tags, from t+1 helpers, and helps its peers to.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_math::Field;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};

use super::message::{PartId, ResultMessage, ResultOutput};
use super::shares::{Sharing, TAG_BYTES};
use crate::context::Context;
use crate::inputs::WINDOW_BYTES;
use quorate_component::retry::{PartialData, RequestTable};
use quorate_evaluation::dealing::ShareRecovery;
use quorate_transfer::content::{Urgency, cancel_chunks};
use quorate_types::delivery::Delivery;

/// What is recovered of one result.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Target {
    pub sharing: Sharing,
    pub is_tag_only: bool,
}

struct Recovery {
    target: Target,
    sharing_digest: Digest,
    urgency: Urgency,
    /// `None` once all parts have arrived.
    data: Option<PartialData>,
    contributors: PartySet,
}

pub(super) struct Recoveries {
    keys: Arc<PairwiseKeys>,
    recoveries: BTreeMap<PlanDigest, Recovery>,
    /// For each [`Urgency::get_lane_index`].
    requests: [RequestTable<PartId>; 2],
    /// By helper.
    unsent_requests: BTreeMap<PartyId, Vec<(PartId, PartySet, Urgency)>>,
}

fn create_recovery(
    keys: &PairwiseKeys,
    (part, helpers): (PartId, PartySet),
    field: Field,
    receiver: PartyId,
) -> Option<ShareRecovery> {
    ShareRecovery::new(keys.parameters, &("result", part), field, receiver, helpers)
}

fn compute_send_group(part: PartId, helpers: PartySet) -> u64 {
    Digest::from_value("quorate result piece", &(part, helpers)).to_prefix()
}

/// Queues this party's `piece` for `receiver`.
pub(super) fn send_piece(
    context: &mut Context,
    receiver: PartyId,
    (part, helpers, urgency): (PartId, PartySet, Urgency),
    piece: Bytes,
) {
    context.outbox.send_message(
        PartySet::from_iter([receiver]),
        ResultMessage::Piece(part, helpers, piece).into(),
        urgency.to_delivery(compute_send_group(part, helpers), 0),
    );
}

/// Drops a piece that is still queued for `receiver`.
pub(super) fn cancel_piece(
    context: &mut Context,
    receiver: PartyId,
    part: PartId,
    helpers: PartySet,
) {
    cancel_chunks(context, receiver, compute_send_group(part, helpers), 0..1);
}

impl Recoveries {
    pub(super) fn new(keys: Arc<PairwiseKeys>) -> Self {
        let (party_count, helper_count) =
            (keys.parameters.party_count, keys.parameters.threshold + 1);
        Self {
            keys,
            recoveries: BTreeMap::new(),
            requests: WINDOW_BYTES.map(|sizes| RequestTable::new(party_count, helper_count, sizes)),
            unsent_requests: BTreeMap::new(),
        }
    }

    /// Computes the piece of `share` that `receiver` has requested.
    pub(super) fn compute_piece(
        &self,
        context: &mut Context,
        receiver: PartyId,
        request @ (part, helpers, urgency): (PartId, PartySet, Urgency),
        (field, share): (Field, Bytes),
    ) {
        if let Some(recovery) = create_recovery(&self.keys, (part, helpers), field, receiver)
            && helpers.contains(context.party)
        {
            let keys = self.keys.clone();
            context.outbox.spawn_task(urgency.to_priority(), move || {
                ResultOutput::Piece(
                    receiver,
                    request,
                    recovery.compute_checked_piece(&keys, &share),
                )
            });
        }
    }

    /// Requests as many parts of `target` from `holders` as the windows allow.
    pub(super) fn request_parts(
        &mut self,
        context: &mut Context,
        (plan, target): (PlanDigest, Target),
        urgency: Urgency,
        holders: PartySet,
    ) {
        match self.recoveries.get(&plan) {
            Some(recovery) if recovery.target != target => self.end_recovery(context, plan),
            Some(recovery) if recovery.urgency != urgency => {
                self.cancel_requests(context, |part, _| part.plan == plan)
            }
            _ => {}
        }
        let recovery = self.recoveries.entry(plan).or_insert_with(|| Recovery {
            data: Some(PartialData::new(match target.is_tag_only {
                true => TAG_BYTES as u64,
                false => target.sharing.get_size_bytes() as u64,
            })),
            sharing_digest: target.sharing.compute_digest(),
            target,
            urgency,
            contributors: PartySet::default(),
        });
        recovery.urgency = urgency;
        let requests = &mut self.requests[urgency.get_lane_index()];
        while let Some(data) = (recovery.data.as_mut()).filter(|data| data.has_unrequested_chunk())
        {
            let chunks = data.request_chunks(1);
            let part = PartId {
                plan,
                sharing: recovery.sharing_digest,
                chunk: (!recovery.target.is_tag_only).then_some(chunks.start),
            };
            let size_bytes = data.get_size_bytes(chunks.clone()) as usize;
            let Some(helpers) = requests.start_request(context, part, size_bytes, holders) else {
                return data.release_chunks(chunks);
            };
            for helper in helpers.iter() {
                (self.unsent_requests.entry(helper).or_default()).push((part, helpers, urgency));
            }
        }
    }

    /// Sends each helper one message with all its new requests.
    pub(super) fn send_requests(&mut self, context: &mut Context) {
        for (helper, requests) in std::mem::take(&mut self.unsent_requests) {
            (context.outbox).send_control(helper, ResultMessage::Request(requests).into());
        }
    }

    pub(super) fn expire_requests(&mut self, context: &mut Context) {
        let expired = self
            .requests
            .each_mut()
            .map(|table| table.expire_requests(context));
        self.withdraw_requests(context, expired.concat());
    }

    /// Withdraws the requests for which `is_obsolete(part, pending_helpers)`.
    pub(super) fn cancel_requests(
        &mut self,
        context: &mut Context,
        is_obsolete: impl Fn(&PartId, PartySet) -> bool,
    ) {
        let cancelled = (self.requests.each_mut()).map(|table| table.cancel_requests(&is_obsolete));
        self.withdraw_requests(context, cancelled.concat());
    }

    fn withdraw_requests(&mut self, context: &mut Context, requests: Vec<(PartId, PartySet)>) {
        for (part, helpers) in requests {
            let message = ResultMessage::Cancel(part, helpers).into();
            (context.outbox).send_message(helpers, message, Delivery::Control);
            if let Some(Recovery {
                data: Some(data), ..
            }) = self.find_recovery(part)
            {
                data.release_chunks([part.chunk.unwrap_or(0)]);
            }
        }
    }

    fn find_recovery(&mut self, part: PartId) -> Option<&mut Recovery> {
        self.recoveries.get_mut(&part.plan).filter(|recovery| {
            recovery.sharing_digest == part.sharing
                && recovery.target.is_tag_only == part.chunk.is_none()
        })
    }

    /// Applies the piece of `sender`, and combines the pieces of `part` if it was the last.
    pub(super) fn add_piece(
        &mut self,
        context: &mut Context,
        sender: PartyId,
        (part, helpers): (PartId, PartySet),
        piece: Bytes,
    ) -> Option<()> {
        let recovery = self.find_recovery(part)?;
        let (urgency, field) = (recovery.urgency, recovery.target.sharing.format.get_field());
        let requests = &mut self.requests[urgency.get_lane_index()];
        let pieces = requests.add_piece(context.now, &part, (sender, helpers), piece)?;
        let keys = self.keys.clone();
        let recovery = create_recovery(&keys, (part, helpers), field, context.party)?;
        context.outbox.spawn_task(urgency.to_priority(), move || {
            let data = Bytes::from_owner(recovery.combine_pieces(&keys, &pieces));
            ResultOutput::Part(part, helpers, data)
        });
        Some(())
    }

    /// Withdraws the requests of `plan` that wait for `helper`, whose piece was corrupted. Returns whether there were any.
    pub(super) fn reject_helper(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        helper: PartyId,
    ) -> bool {
        let cancelled = self
            .requests
            .each_mut()
            .map(|table| {
                table.demote_sources(context.now, PartySet::from_iter([helper]));
                table.cancel_requests(|part, helpers| part.plan == plan && helpers.contains(helper))
            })
            .concat();
        let was_awaited = !cancelled.is_empty();
        self.withdraw_requests(context, cancelled);
        was_awaited
    }

    /// Returns the target and all its chunks if `part` was the last.
    pub(super) fn add_part(
        &mut self,
        part: PartId,
        helpers: PartySet,
        chunk: Bytes,
    ) -> Option<(Target, Vec<Bytes>)> {
        let recovery = self.find_recovery(part)?;
        let data = recovery.data.as_mut()?;
        recovery.contributors = recovery.contributors | helpers;
        data.add_chunk(part.chunk.unwrap_or(0), chunk);
        let chunks = data.take_complete()?;
        recovery.data = None;
        Some((recovery.target.clone(), chunks))
    }

    /// Ends a recovery whose tag is wrong. The next ones prefer other helpers.
    pub(super) fn reject_recovery(&mut self, context: &Context, plan: PlanDigest) {
        let mut complete =
            (self.recoveries).extract_if(plan..=plan, |_, recovery| recovery.data.is_none());
        if let Some((_, Recovery { contributors, .. })) = complete.next() {
            tracing::warn!(?plan, helpers = ?contributors, "the shares of a result do not match their tag");
            for requests in &mut self.requests {
                requests.demote_sources(context.now, contributors);
            }
        }
    }

    pub(super) fn end_recovery(&mut self, context: &mut Context, plan: PlanDigest) {
        if (self.recoveries.remove(&plan)).is_some_and(|recovery| recovery.data.is_some()) {
            self.cancel_requests(context, |part, _| part.plan == plan);
        }
    }
}
