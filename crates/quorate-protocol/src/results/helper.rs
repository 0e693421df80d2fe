//! Answers the queries and the requests of peers.

use bytes::Bytes;
use quorate_math::Field;
use quorate_types::ids::{PartyId, PartySet, PlanDigest};

use super::Results;
use super::message::{Holding, PartId, ResultMessage};
use super::window::WINDOW_RESULT_COUNT;
use crate::context::Context;
use quorate_component::retry::get_byte_range;
use quorate_transfer::content::Urgency;
use quorate_types::delivery::Delivery;

impl Results {
    /// Returns what this party has of `plan`, or `None` if it may yet find shares on its disk.
    fn find_holding(&self, plan: PlanDigest) -> Option<Holding> {
        let result = self.queue.get_result(plan);
        let stored =
            (self.files.get_record(plan)).map(|record| (record.sharing, record.run.committee));
        let derived = (result.and_then(|result| Some(result.derived.as_ref()?.0.clone()))).filter(
            |derived| {
                stored
                    .as_ref()
                    .is_none_or(|(sharing, _)| sharing != derived)
            },
        );
        let is_unsure = self.files.is_unchecked(plan)
            || self.files.is_writing(plan)
            || result.is_some_and(|result| {
                result.requirement.has_snapshot && !result.has_failed_derivation
            });
        let is_resharing = (self.window.get(&plan)).is_some_and(|active| active.is_resharing);
        (stored.is_some() || derived.is_some() || !is_unsure).then_some(Holding {
            stored,
            derived,
            is_resharing,
            is_locked: self.files.is_durably_locked(plan),
        })
    }

    pub(super) fn send_holdings(
        &self,
        context: &mut Context,
        receivers: PartySet,
        plans: impl IntoIterator<Item = PlanDigest>,
    ) {
        let holdings = plans
            .into_iter()
            .filter_map(|plan| Some((plan, self.find_holding(plan)?)));
        for holdings in Vec::from_iter(holdings).chunks(WINDOW_RESULT_COUNT) {
            let message = ResultMessage::Holdings(holdings.to_vec()).into();
            (context.outbox).send_message(receivers, message, Delivery::Control);
        }
    }

    /// Computes the piece that `peer` requests, once the shares are in memory.
    pub(super) fn serve_request(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        request @ (part, helpers, urgency): (PartId, PartySet, Urgency),
    ) {
        let share = match part.chunk {
            None => self.find_tag(part),
            Some(_) if !self.files.is_stored(part.plan) => None,
            Some(index) => {
                let Some(shares) =
                    self.files
                        .load_shares(context, part.plan, urgency.to_priority())
                else {
                    self.waiting_requests
                        .entry(part.plan)
                        .or_default()
                        .insert((peer, part), (helpers, urgency));
                    return;
                };
                let (sharing, data) = (&shares.record.sharing, &shares.data);
                let range = get_byte_range(index..index.saturating_add(1), data.len() as u64);
                (sharing.compute_digest() == part.sharing)
                    .then(|| (sharing.format.get_field(), data.slice(range)))
            }
        };
        match share {
            Some(share) => self.recoveries.compute_piece(context, peer, request, share),
            None => self.send_holdings(context, PartySet::from_iter([peer]), [part.plan]),
        }
    }

    /// Serves the requests that have waited for the file of `plan`.
    pub(super) fn serve_waiting_requests(&mut self, context: &mut Context, plan: PlanDigest) {
        for ((peer, part), (helpers, urgency)) in
            self.waiting_requests.remove(&plan).unwrap_or_default()
        {
            self.serve_request(context, peer, (part, helpers, urgency));
        }
    }

    fn find_tag(&self, part: PartId) -> Option<(Field, Bytes)> {
        let stored = (self.files.get_record(part.plan)).map(|record| (record.sharing, record.tag));
        let derived = (self.queue.get_result(part.plan))
            .and_then(|result| result.derived.as_deref().cloned());
        let (sharing, tag) = (stored.into_iter().chain(derived))
            .find(|(sharing, _)| sharing.compute_digest() == part.sharing)?;
        Some((sharing.format.get_field(), Bytes::copy_from_slice(&tag)))
    }
}
